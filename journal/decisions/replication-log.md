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

## Finer points, as of format 6

Control's files are *packs* of old results, encrypted under a key that follows from the cluster's secret. Its state holds each
result's place and hash, and every read checks that. A replica reads all its packs when it opens, and a little of them at each
checkpoint, so that damage is found within a day, while the others can still rebuild it.

The log uses group commit: all the appends that are waiting share one direct write and one sync. Each write is padded to
a whole block, so a synced block is never written again. A block is 4 KB, or the disk's sector if that is larger. Records carry CRC-32C checksums. If the last write is bad, a crash tore
it, and it is cut off. If a bad write has another after it, the disk is damaged. Only the newest segment is checked at
start, so damage in an older one is found when it is read. A body of 64 KB or more is written from the memory in which
it arrived, without a copy.

| Piece | Is checked against | When |
|---|---|---|
| An entry, in a segment or in the shared log | The table in `meta` of where each term starts. A term and an index name one entry and all before it, so entries that agree with the table are one log. | Whenever it is read |
| A checkpoint's manifest | Its folder's name, its group, and the log's entry at its index | At each start |
| A checkpoint's state | A checksum in the manifest | Whenever it is loaded or sent |
| A replay index's file | Checksums that the state names | Each page when it is read. All of it before a snapshot is sent, and again before it is installed. |

A log from 0.4.0 or earlier gets its table at the first start, from its own entries. It is damaged if its terms fall, or
if one does not begin with a leader's first entry. Such a release's checkpoints get their checksums then too.

A group takes a checkpoint after about 128 MB of log or 30 s. One with a large state waits up to 90 s, and an idle one
up to ten minutes. A state of over 16 MB is saved again only once its log is as large, or after a day, unless that would free
reports or files of IDs.

Within 384 MB of its disk's reserve, a group takes checkpoints sixteen times as often, so that its log is freed in small steps.

During a backlog, a replica keeps its snapshot, the checkpoint after that and the newest, and others only while they
take under an eighth of the log.

Segments are 16 MB. Deleting a file can stall a whole disk, so a busy log keeps up to 24 of its purged segments for a
minute or so, and writes over them. A sync is cheaper if it does not make the file longer, so a log also writes up to
512 KB of zeros ahead of small batches, and the shared log up to 4 MB, unless its disk is down to its reserve.

### Followers that fall behind

A follower can catch up from the log or from a snapshot, and the leader keeps log for it only while that is the cheaper
way. It keeps as much as the snapshot's size, but at least 16 MB and at most 1 GB. Even then it waits only 15 s for a
silent follower, and 10 minutes for a live one.
