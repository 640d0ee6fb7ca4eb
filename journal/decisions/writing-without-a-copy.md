# What the disk costs a report, and writing without a copy

## The problem

A report is 4.1 KB on disk, over all its copies. That costs 0.27 µs at the floor, and cost 1.3 to 1.8 µs in 0.3.0. Each of three replicas copied
it into an aligned buffer for direct I/O. Every figure here is from shared AMD Zen 5 virtual machines.

A small program overwrote a file and synced, on ext4 over virtio. CPU for each write and sync, in µs, two runs:

| Batch | Copy, small pages | Copy, a huge page | No copy, small pages | No copy, huge pages |
|---|--:|--:|--:|--:|
| 8 KB | 68, 110 | 68, 69 | 66, 66 | 70, 65 |
| 256 KB | 74, 88 | 84, 84 | 68, 71 | 66, 59 |
| 1.9 MB | 272, 277 | 234, 259 | 108, 125 | 85, 87 |

So a sync costs as much as copying 800 KB, and the copy matters only for large entries. `O_DSYNC` in place of the sync gained nothing.

## The options

| Option | Verdict |
|---|---|
| A pool of aligned buffers, from the socket to the log | A prototype saved 0.42 µs with it. But the front door, the entry and the frames between nodes must all take their memory from the pool. |
| Copy into a huge page | One request fewer for a 1.9 MB write, and a tenth of its CPU. Not worth 2 MB a thread on a machine with 1,000 nodes. |
| **Move the record to suit the memory** | Chosen. Direct I/O needs the file offset and the address to be aligned together, and it does not care which one moves. A gap of under a page before the body does it, for any buffer at all. |

The gap takes 2 KB on average, as aligning the body would, so only bodies of 64 KB or more get one. Its length fits in spare bits of the record's header.

## What it gained

In bulk at 140,000 reports/s, with a yardstick of about 340 µs, the syncing threads went from 0.185 of the verifying threads' CPU to 0.168. That is about
0.25 µs of 30.8. Whole runs cannot resolve it: two pairs side by side gave 41.9 against 42.1, and 39.4 against 38.3.

**The floor is missed by far.** Those threads still take 8% of the nodes' CPU. Of that, the write's system call is a third, the sync a sixth and the
checksum a ninth, which now takes the cache misses that the copy took. Copying is 2%. What binds is the number of syncs: an entry of 256 reports has its
own on each replica, and in a cluster's first seconds each also makes its file longer. A least gap of 10 ms between a busy log's writes might halve them. It was
not built, since it would hold a sender that sends one bulk request at a time to 100 requests a second.
