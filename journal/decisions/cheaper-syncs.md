# Cheaper syncs, fewer checkpoints, and disks with few operations

## The problem
A sync that makes a file longer also writes the file system's metadata. With many tasks, checkpoints wrote 160 MB a second, and cloned
every account on Raft's thread. A disk of 500 operations a second could not take the peak. Every figure below is from shared AMD Zen 4
virtual machines, and every total was exact.

## Writing over zeros
Busy lanes already wrote over purged segments. Shards, new lanes and backlogs did not.

| Option | Verdict |
|---|---|
| Fill each 16 MB segment with zeros first | Not built. A quiet group starts a segment at each checkpoint, and 1,000 nodes have thousands of groups. |
| One log for all groups | Not built. An outside prototype did best at 250 operations a second, but it is a second log engine. |
| Up to 512 KB of zeros after a small batch, in the same write (chosen) | No thread and no new format, so 0.2.0 opens the log. Quiet logs and large batches get none. |
| `O_DSYNC` in place of `fdatasync` | No difference that stood out from the noise. |

A small program made 400 syncs on ext4 with a journal. Requests, flushes among them, and bytes for each sync, as the device counted them:

| Batch | Appending | With zeros ahead |
|---|---|---|
| 4 KB | 3.0, 2.0, 28 KB | 2.1, 1.1, 11 KB |
| 24 KB | 3.0, 2.0, 48 KB | 2.1, 1.1, 48 KB |
| 64 KB | 3.0, 2.0, 88 KB | 2.2, 1.1, 124 KB |

**The expected gain in CPU did not show.** At 3,000 reports/s, three alternating runs took 216, 208 and 215 µs a report before, and 197, 210
and 231 after. That disk has no journal, and writes the inode at every sync anyway. The bytes written doubled, from 5.2 to 10.3 KB a report,
in the first seconds, before lanes have spare segments. At 60,000/s over 500 tasks they rose by 11%.

The rest of the path has little to give. At 100,000/s the syncing threads take 8% of the CPU, a quarter of it in the one copy that direct
I/O needs. A memtable that hashes positions instead of records saved about 0.3%, and was not kept.

## Checkpoints
A checkpoint is now judged by the log that it frees beside its own size, accounts are copied on write, and a node takes one at a time at a
lower priority. With 500 uneven tasks at 60,000/s, CPU went from 84.5, 87.4 and 88.2 µs a report to 83.5, 83.0 and 84.2. In one pair of
30 s runs after a warm-up, with data in memory, the 99th percentile went from 114 to 69 ms. In a new cluster's first seconds it is over a
second in both builds, for a cause that was not found.

A group that barely changes doubles its wait each time, where a fixed ten minutes was the first idea. So whatever it last did leaves the disk soon.

## Capped disks
Separate machines, 60,000/s and 500 operations a second. One run of 30 s each, with every upload accepted at the first try. Each row adds
to those above it.

| | Entries of uploads a second, for each node | p50 | p99 |
|---|--:|--:|--:|
| Before | 65 | | 950 to 1,400 ms |
| Writes of 254 pages, entries of up to 1.9 MB, one folder sync for each purge | 62 | 155 ms | 400 ms |
| A worker cuts an entry at most twice a period | 64 | 175 ms | 820 ms |
| A worker's batch is not taken for a bulk request | 16 to 21 | 140 ms | 450 ms |

The third row was a wrong guess at why the pace had no effect, and the last was the cause. Single runs differ by as much as these rows do.
With all of them, the 99th percentile was 176 ms at 1,000 operations, and 338 ms for 3,000/s at 250. The aims were 150, 75 and 200 ms, so
**all three are missed**. The disks are still saturated. About half of the syncs are now the shards', which come sixteen at a time and
queue ahead of the lanes'. Letting lanes go first is the next thing to try, and then one log for all shards.
