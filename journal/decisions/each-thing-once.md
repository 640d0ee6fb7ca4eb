# What a job does besides cryptography

**Problem.** In a profile of 0.3.0 in bulk, the replay index, the shards, decoding and hashing took 5.1 of 35.5 µs a report. That machine was a
virtual Zen 5 at about half the speed of the best ones, and on it a fresh page and a missed cache line were unusually dear.

| µs a report, both clusters | 0.3.0 | After | What changed |
|---|--:|--:|---|
| Inserting into the memtable, on six replicas | 0.81 | 0.70 | An ordered hash table, whose misses overlap. 0.34 of what is left is fresh pages. |
| Putting it in order for a file | 0.75 | 0.46 | The table is already in order. |
| The shard's own work, and packing claims | 0.46 | 0.15 | One pass, into the bytes that are sent |
| Decoding reports and encoding requests | 1.34 | 0.63 | Below |
| Hashing IDs and bodies | 0.38 | 0.10 | BLAKE3 for sixteen IDs at a time |

These are shares of two profiles, one run each, whose totals were 35.5 and 27.6 µs, so part of each gain is the machine's mood. Side by side
at 45,000 reports a second, all of them together took a report from 42.2 µs to 39.2.

## Decoding
The Leader decoded a job's reports three times, and the Helper twice. But the cost was not the parsing: each length says where the next one
lies, so the decoder waited for one cache miss after another. It now guesses that the next sixteen reports are as long as the last, and loads
their ends in one short loop. That needs no `unsafe`, and a wrong guess costs only time. The Leader reads 32 bytes of each report to claim it,
and decodes it whole once, on the thread that verifies it. The Helper decodes once.

## The memtable
| Option | Verdict |
|---|---|
| The standard map, as before | Two misses for an insert, which cannot be overlapped. It is rehashed as it grows, and copied and sorted for each file. |
| Records appended, under an index by hash (the prototype) | It saved 0.22 µs, and still sorts. |
| Records appended, under an index that is ordered by key | Chosen. Keys are uniform, so a key's top bits are as good as a hash. |

**A wrong guess** was that this would make the index much cheaper. It does while the index is small: `index_bench` took 0.23 µs for each of its
first six million IDs, against 0.38. Over 60 million it took 0.58 against 0.59, because by then a third of the time goes to probing the files'
filters, which no short benchmark of a cluster ever sees. With calls of 1,900 IDs, side by side, 50 million took 0.50 against 0.59.

The probes were then rewritten with half the instructions: small probes on the stack, and four parities folded together. They took 22% *longer*,
and that was undone. Over half of their time is in the loads that wait for memory, so only fewer files, or one filter before a whole tier, can help.

## Tried, with no gain
Page faults were 2.4 µs of the 35.5. Each row is three clusters side by side, at about 42,000 reports a second for 50 s.

| jemalloc | Faults a report | µs a report |
|---|--:|--:|
| As it is; one arena | 0.36; 0.27 | 39.2; 39.5 |
| As it is; one arena that keeps free pages for 30 s; one arena on huge pages | 0.46; 0.27; 0.08 | 40.0; 39.0; 41.5 |

## What binds the rest
- **Probing the filters** of a large index costs about 0.2 µs an ID on each of six replicas, in cache misses.
- **Writing the index's files** through the page cache costs up to 0.7 µs, nearly all of it fresh pages. Direct writes would avoid that. They were
  not tried, because a file of reports that is uploaded twice would then cost a disk read for each, on three replicas.
- **Solving the filters** costs 0.3 µs, half of it in branches that cannot be predicted.
- **The request** is one copy of the Helper's shares, 0.2 µs. Sending them from where they lie would hold the whole job's memory until the reply.
