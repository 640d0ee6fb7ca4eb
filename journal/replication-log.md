# The log: how entries reach the disk

## The problem
A report's whole budget is 35 µs of CPU, and replication should take about 4 of them, for three copies and TLS. The log is
also the report queue, so it can grow to hundreds of GB without costing memory or restart time. Every figure here is from a
shared Zen 5 virtual machine with a load average of 17 to 80, on ext4 without a journal.

## How to write
One thread writing and syncing 400 times, in a throwaway C program. CPU for each write and sync, in µs, two runs:

| | 4 KB | 160 KB |
|---|---|---|
| Buffered append | 68, 79 | 120, 124 |
| Direct append (chosen) | 62, 50 | 75, 90 |
| Direct append, `O_DSYNC` | 85, 80 | 66, 95 |
| Direct, after `fallocate` | 58, 56 | 64, 94 |
| Direct, overwriting | 33, 48 | 53, 64 |

In the `cost` example, with 500 KB entries and the `O_DIRECT` flag as the only change, three alternating runs took 1,800,
1,990 and 1,710 µs an entry with it, and 3,630, 3,940 and 2,270 without.

`fallocate` gains nothing, since each write still converts an extent. Overwriting saves about 20 µs a sync, or 60 of an entry's
400. It needs either zeroing first, which doubles the bytes written, or reused segments, which keep finished reports on disk.
It was not built at first, and then was, for another reason.

## Reusing segments
Uploads at 50,000/s on a machine that ran nothing else had a median of 6 ms and a 99th percentile of 120 to 160 ms. With the
data in memory that was 10 ms, so the disk was the cause. A trace showed `unlink` calls of 20 to 90 ms, from all replicas at
once, with every sync waiting behind them. The filesystem was mounted with `discard`; without it the percentile was 12 to
21 ms. Cloud images commonly mount that way, so a mount option is no answer.

A busy log now writes over its purged segments. On three 8-core Zen 5 machines, 25 s each, the 99th percentile in ms:

| | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| Delete | 375 | 173 | 54 |
| Write over | 36 | 18 | 16 |

CPU did not change measurably, though the table above promised 60 µs an entry. The price is that finished reports, still
encrypted as their clients sent them, stay on disk until they are overwritten or the log goes quiet. Segments went from
64 MB to 16, so that a lane at 1,000 reports/s counts as busy.

## Where the CPU goes
With 1 KB entries, 47% is the kernel under the three syncs, 19% the kernel under sockets and wake-ups, and 22% our code and
`openraft`'s, in which no function passes 1.2%. With 500 KB entries, the largest items are `memmove` (12%; `rustls` copies, and
so does the aligned buffer), AES-GCM (7%), pinning pages (5%) and the checksum (3%).

## Other choices
- **Batches are padded to a block.** That wastes 2 KB a sync on average. In return a torn write cannot touch a synced entry,
  and a bad batch followed by a good one is certainly damage.
- **Truncation starts a new segment**, so no file is ever rewritten.
- **The committed index is not stored.** A restart applies from its checkpoint once a leader tells it what is committed.
- **Each sealed message has its own key.** At 2,000 entries a second, one AES-GCM key would reach the 2^32 messages that
  random nonces allow in 25 days.
- **A damaged replica keeps its files** until a leader orders it rebuilt. If a bug made every replica call itself damaged,
  deleting at once would destroy the group.

## Wrong guesses
- That bytes would dominate. The fixed cost of an entry equals that of 200 KB, and doubles on idle cores, where each wake-up is
  dear. Replication reaches 4 µs a report only with about 300 reports in an entry.
- That deleting segments had nothing to do with the stalls on this disk. A first trial on a busy machine showed no difference
  (60, 196 and 32 ms without deletion, against 75, 98 and 428 with it). The noise hid it.
- That purged segments could be unlinked in the background under their own names. A property test reopened the log during
  that, and the vanishing file read as damage. They are now renamed away first.
