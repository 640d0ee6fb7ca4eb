# A standby that is spared finished reports

**The problem.** A report of 1.3 KB cost 3.3 KB between nodes, and traffic between zones costs far more than CPU does. Its third copy was
dead within two seconds of arriving.

| Option | Verdict |
|---|---|
| Send the standby no bodies | Unsafe, since its answer counts towards a commit. It bounds the gain at 0.63 of the bytes. |
| Let it trail the oldest pending report, and send it only finished entries, without bodies | Not built. It would reach that bound with no bursts, and Raft would never elect such a log. But `recover` could force one, whose pending reports would then all be missing. |
| Send it a snapshot every few seconds | Not built. It has the same flaw, and a lane of many tasks has a large state. |
| Keep entries back for 4 s, and send one append with only the pending bodies | Built. A log stores an append whole, so it never has a thin entry without its finisher. |

Jobs overlap, so no prefix of a busy log is free of pending reports. Each append therefore has about a second's worth of them, and the
five seconds that a pending report may wait for its copy set the gain. A quiet lane, a backlog and a group with any trouble are fed as before.

The model has four rules, and loses a body without any one of them. Two are easy to miss: a standby that becomes leader, or that lends
its log, must not end an append between a thin entry and its finisher. Raft cuts appends by size, so the sender extends them. The
receiver refuses one that breaks the rule.

## Figures

Every total was exact. These are three runs of 14 s, two or four builds at a time, each on seven or eight cores of its own, without IFMA.
The uneven load is that of [the pace's entry](asking-senders-to-wait.md). The host stalled during its second run.

| Load | | 0.5.0 | Whole standby | Thin |
|---|---|--:|--:|--:|
| Bulk, 60,000/s | Bytes between nodes | 3,290 | 3,290 | 2,177, 2,203, 2,206 |
| | CPU, µs | 57, 62, 63 | 53, 64, 60 | 53, 60, 59 |
| | p99, ms | 18, 19, 19 | 40, 43, 43 | 40, 45, 44 |
| Pooled and uneven, 60,000/s | Bytes | 3,879 | 3,875 | 2,717, 3,747, 2,685 |
| | CPU | 77, 95, 86 | 80, 91, 85 | 79, 93, 88 |
| | p99 | 36, 167, 39 | 40, 86, 53 | 49, 360, 57 |
| Pooled, 3,000/s | Bytes | 4,315 | 4,300 | 3,261, 3,137, 3,325 |
| | CPU | 176, 193, 172 | 134, 138, 130 | 134, 141, 122 |
| | p99 | 16, 16, 16 | 40, 40, 46 | 40, 46, 40 |

So bytes are 0.67, 0.70 and 0.76 of what they were, and **the aim of 0.65 is missed**. The disks take a quarter less. The gain goes when
commits are late, as in that second run. **It saves no CPU that these runs could show,** though the unsafe bound had suggested 6%.

The next table has the other two nodes' p99 in the 10 s from a fault, with nodes, fleet and recorder on 12 cores. Each row is one drill,
and every promise held. The aim is 250 ms.

| | Killed | Paused | Wiped |
|---|--:|--:|--:|
| Thin, 60,000/s | 131 | 101 | 183 |
| Thin, 72,000/s | 557 | 264 | 2,080 |
| Whole, 72,000/s, at the same time and on the same disk | 415 | 286 | 3,145 |

At the higher rate both miss, and neither is the better at every fault. So the thin standby is always on. Its append is a burst of about
30 MB for a lane of 20,000 reports a second, which has not been tried on a slow network or a capped disk.

## The same runs, for smaller changes

| Change | Gain by itself |
|---|---|
| A lane that stays slow is tried ever more seldom | With one disk at 150 ms a sync and the others at 8, p99 was 66 ms against 0.5.0's 155 (one pair, with the other changes in). |
| The allocator keeps freed pages for 1 s, not 10 | All six nodes: 591 MB for 702 in bulk, and 544 for 721 when uneven. The largest node's peak is 0.5.0's either way. |
| A large job passes the Helper's gate without waiting for a round of claims | 64 µs for 70 in bulk (one pair, within the noise). It is meant to shorten the time that reports are pending. |
| Long frames are read in turns | Not timed by itself |
| Not kept: claims every 100 ms; entries of 256 uploads; 50 ms for 33 at 3,000/s | 2% fewer bytes; no less CPU; 4% less CPU with a p99 of 61 ms (one run each) |

A step from idle to 72,000 a second had a p99 of 108 ms, against 0.5.0's 182.

## What is left

CPU is 0.94, 1.02 and 0.73 of 0.5.0's, so **all three aims are still missed**. Before these changes, on a Zen 5, Raft, Tokio and their
wake-ups were about 13% of bulk and a quarter of 3,000/s, spread over hundreds of functions. One loop for all groups could save part of that,
and **is still not built**. The witness was 3%, page faults 3%, and the job's SHA-256 2%.

The witness's sync cannot overlap the commit. It would then record an entry that may never be committed, and the model's
`WitnessOnlyCommits` is the rule against that.

The thin standby added about 440 lines to the product, and removed 55.
