# The replay index: sorted runs of our own, not `fjall`

## The problem
Every report's ID is checked against about eight days of IDs, on six replicas. At 3,000 reports/s that is 2 billion IDs.
With 1 billion on a node, the targets are 1 µs of CPU for a new ID, 2.5 bytes of memory, 32 bytes of disk, and about 90
bytes written. The index is also part of a Raft state machine, so it must go back to a checkpoint exactly.

Three things set this apart from a general store: keys are uniform hashes, nearly every lookup misses, and records
expire in about the order they came.

## The options
- **`fjall` 3.1**: one database, a keyspace for each index, leveled compaction, and a compaction filter for expiry. It
  got pinned 18-bit Bloom filters, 16 MiB memory tables, no compression, and a journal that was not synced. No other
  settings were tried. It is in commit a0ede7d, "Benchmark the replay index against one on fjall" (`--fjall`).
- **Sorted runs**: a table of 50,000 records becomes a file at each checkpoint, and 16 files of like size become one.
  Each has a Ribbon filter in memory. There is no log. A checkpoint is a set of hard links.

## Measurements
`cargo run --release -p splitsum-replay --example index_bench -- --millions 500 --threads 3`, and `--millions 1000
--threads 2`. There are 16 indexes, calls of 500, and seven simulated days. One run each, on 4 cores of a 32-core Zen 5
that other work shared (load average up to 105), so rates and times are rough. CPU is the whole process's, the kernel's
share and the making of IDs included. Every answer is checked: no new ID was refused, and none of 600,000 replays missed.

The 4 GB memory cap is imitated, not enforced by the kernel: once a second, the benchmark evicts the oldest files from
the page cache until the process and the cached files fit.

| | `fjall`, 500 million | Runs, 500 million | Runs, 1 billion |
|---|---|---|---|
| New IDs a second | 296,000 | 3.0 million | 1.6 million |
| CPU a new ID, whole load | 10.9 µs | 0.78 µs | 0.94 µs |
| ... in the last tenth | 14.6 µs | 1.16 µs | 0.92 µs |
| Bytes written an ID | 439 | 83 | 82 |
| Disk an ID | 36.6 | 29.3 | 29.1 |
| Resident memory an ID | 3.87 | 2.76 | 2.38 |
| A replay of any age | 1 read, 46 µs of CPU | 1 read, 28 µs | 1 read, 38 µs |
| Replays a second, one thread | 11,800 | 17,800 | 9,900 |
| Restart, nothing cached | 2.3 s | 2.0 s | 3.7 s |
| Expiry of the older half | 149 s, 9 GB written | 1.9 s, 0.03 GB | 1.9 s, nothing |
| Copying one index to a new replica | 6.6 s (scan and ingest) | 0.7 s (files) | 2.2 s |

- The 500-million column has 16-plane filters. The last column has today's 15, which take 0.14 bytes less.
- `fjall`'s expiry is a forced major compaction. It had not yet deleted the old files when that ended.
- Three threads share `fjall`'s journal. With one thread and only 20 million IDs it still took 4.4 µs and wrote 112 bytes.
- The copy is local, and is of the half that is left after expiry.

## Why the runs
They take a fourteenth of the CPU and write a fifth of the bytes. Six replicas on `fjall` would cost 65 µs and 2.6 KB a
report, where only 0.6 KB is left beside the payload. Leveled files mix all ages, so expiry means rewriting them. And
`fjall` has no call that returns to an earlier state, so each record would have to carry its log index too. It is as good
at replays and restarts, and would be about 1,000 fewer lines to keep.

## Smaller choices
- **Ribbon, not Bloom.** Writing each ID only three times leaves about 20 files to probe. By calculation, a blocked Bloom
  filter of this size passes 1 key in 1,500, so over 1% of new IDs would cost a read. The Ribbon filter with 16 planes
  passed 274 to 486 of 20 million, and each plane fewer doubles that. The billion-ID run made 0.0016 reads an ID, of which
  about 0.0009 are the merges' own.
- **Expiries are stored as offsets** of 0 to 4 bytes. With all four, three writes would come to over 90 bytes.

## Wrong guesses
- *Only the first probe's cache misses matter.* The one probe in 16 that goes on to the other planes took nearly a third
  of the filter's time, until those misses were overlapped too.
- *Memory is the size of the filters.* With one allocation for each filter, the process held 3.58 bytes an ID at 500
  million: large filters did not fit the holes that small ones left. One allocation for each segment made it 2.76.

## What is still weak
- **CPU has little margin.** The tenths of the billion-ID run took 0.5 to 1.35 µs, depending on whether they held the
  large merges; the second half averaged 1.05 µs.
- **glibc does not reuse one thread's freed memory for another.** Reopening all indexes inside the process took it from
  2.4 to 4.0 GB. The same should happen slowly after a restart, as filters that were loaded give way to merged ones. With
  `mimalloc`, at 200 million IDs, reopening did not raise the peak, but the process held about 120 MB more before it.
- **Expired records linger** for up to 23 hours, and so do their filters. The first rule waited for a day after half of a file
  had expired. It was given minutes and took them for seconds, so it waited sixty days, and the benchmark missed that by counting in
  seconds too. It also kept a minority of expired records for as long as the rest lived. Now the first expiry decides. By
  calculation, a file whose expiries span a week, as late reports make them, is then rewritten up to seven times.
- **Merges do not hold inserts back.** If the disk cannot keep up, files pile up and probes with them. An index of
  about 180 million IDs makes a fourth, 5 GB merge that the others wait behind. One such merge
  [filled a disk](../measurements/separate-machines.md#five-billion-ids), so a merge now waits while it would take half of the free space.
- **Old replays are read one at a time**, so a flood of them slows an index to about 10,000 a second.
- Checkpoints of under 16,000 records add a merge or two, and about 28 bytes written for each.
