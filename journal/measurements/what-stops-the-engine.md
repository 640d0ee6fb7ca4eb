# What stops the engine

**The problem.** The aims were 0.55 of 0.5.0's CPU in bulk, 0.65 with uneven tasks, and 0.45 at 3,000/s. At b80844cf the first two measured
1.10. So both builds were profiled, to find what had grown and what could still go. **No change was kept, and all three aims are missed.**

## The ratios
0.5.0 and a later build with the same data path as b80844cf ran for 12 s under `perf record -g`, on 8 cores of a virtual Zen 3. The loads are those of
[the earlier figures](figures-after-0.5.0.md#method). They ran in turns, but side by side and without `perf` at 3,000/s. Every total was exact.

| µs a report | 0.5.0 | New | Ratios |
|---|--:|--:|--:|
| Bulk, 60,000/s | 54, 57, (81) | 52, 48, (59) | 0.96, 0.85, (0.73) |
| Uneven, 60,000/s | (85), 87, 95 | (104), 87, 87 | (1.22), 1.00, 0.91 |
| Pooled, 3,000/s | (233), 275, 220 | (157), 184, 155 | (0.68), 0.67, 0.70 |

In the rounds in brackets, the cores waited over a minute for the host. **The 1.10 did not come back.** One build's cryptography in bulk took from 26 to
41 µs on this kind of machine, so three runs in turns cannot show a tenth. That is the likely cause, but is not proved.

## The parts
Each column is one run. The last load was profiled on a busy Zen 5. The floors were timed earlier in C on a Zen 5, but for the first.

| µs a report | Bulk: 0.5.0 | New | Uneven: 0.5.0 | New | 3,000/s: new | Floor at 60,000/s |
|---|--:|--:|--:|--:|--:|---|
| A report's cryptography | 34.5 | 34.3 | 40.6 | 39.0 | 16 | About 23, if all of it gained what [the ladder's ports](../decisions/ladder.md) allow |
| Sockets: clients, links and jobs | 2.3 | 1.5 | 14.6 | 14.8 | 34 | 10 for a client's single upload |
| The disk | 2.4 | 1.4 | 3.6 | 3.0 | 15 | 4 with the links, for three whole copies |
| TLS | 2.8 | 2.3 | 5.3 | 5.0 | 9 | Not timed. In bulk it is AWS-LC's AES-GCM. |
| Checksums and digests | 1.1 | 1.1 | 1.5 | 1.4 | 3 | Not timed |
| Raft, Tokio, wake-ups and the rest of the kernel | 5.6 | 4.3 | 9.1 | 8.5 | 67 | Near 0 |
| Page faults, and giving pages back | 0.7 | 2.0 | 1.0 | 3.5 | 9 | 0 |
| Copies and the allocator | 2.3 | 2.3 | 3.9 | 4.0 | 17 | Not timed |
| HTTP, jobs, the replay check and the rest | 2.4 | 2.5 | 7.5 | 7.8 | 37 | Not timed |

- **In bulk, cryptography alone is 0.63 of 0.5.0's cost** without IFMA. An engine that cost nothing would miss 0.55. With IFMA it is a third
  of the cost, and the aim would need two thirds of all the rest to go.
- **With uneven tasks, cryptography, sockets and TLS are 0.68,** against the aim of 0.65.
- **One loop for all groups could save at most its row:** 8% in bulk, 10% with uneven tasks, and 32% at 3,000/s. All of that would give 0.46
  there. No floor stops that aim, but it needs more than the loop.
- **Only the pages have grown.** With a whole standby and freed pages kept for 10 s, they took 1.0 µs in bulk, but a report took 53 and 54.

## Tried, and not kept
These are from the two quieter rounds of each load.

| | CPU outside cryptography, µs | Bytes between nodes | p99, ms | Largest node, MB |
|---|--:|--:|--:|--:|
| Bulk, 0.5.0 | 19.8, 22.9 | 3,296, 3,295 | 17, 19 | 167, 171 |
| As it is | 17.6, 16.9 | 2,216, 2,172 | 40, 37 | 174, 155 |
| Entries of up to 2 MB, not 0.5 | 16.6, 16.6 | 2,260, 2,273 | 59, 60 | 173, 174 |
| Large jobs wait 0.1 s, and claims 125 ms | 18.8, 18.5 | 2,137, 2,154 | 37, 37 | 156, 154 |
| Uneven, 0.5.0 | 46.1, 53.3 | 3,882, 3,905 | 50, 167 | 228, 262 |
| As it is | 48.1, 48.0 | 3,386, 3,089 | 108, 129 | 279, 278 |
| Large jobs wait 0.1 s, and claims 125 ms | 47.2, 46.9 | 2,661, 2,601 | 99, 56 | 174, 185 |

As it is, the uneven load missed the aims for its tail and memory here, and saved fewer bytes than [before](../decisions/thin-standby.md). The shorter waits
helped with all three, and reach 0.65 of the bytes in bulk for 3% more CPU. They are the next thing to try. They also double the shards'
entries, which has not been run on slow disks.

A wrong turn was to run three clusters at once at 60,000/s. That filled their one disk's bandwidth, and almost none sustained its rate. In that state the new
build cost 0.98 to 1.01 of 0.5.0 in five pairs, and 1.09 in one. Huge pages cost 5 to 7% more, and one arena gained nothing.

## A thousand nodes
They and their fleet shared 8 Zen 3 cores, and were offered 60,000/s for 150 s, once. **They took 53,900/s,** so the fleet fell up to 16 s behind.
The nodes cost 100 µs a report and the fleet 49, where 133 is allowed. All 8.2 million uploads were accepted at the first try, and the totals were
exact. The nodes took 8.4 GB.
