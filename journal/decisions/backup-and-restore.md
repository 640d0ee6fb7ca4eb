# Backup and restore

**The problem.** A lost Helper took every partner's keys, tasks and waiting reports with it, and a copy of its disks was worse than nothing:
it could release a bucket twice.

**The choice.** Back up control alone. Report IDs and sums change thousands of times a second, so any copy of them is stale. Without the IDs, a
restored cluster must close every bucket that may have been released. Without the sums, its partner must drop its own.

| Question | Chosen | Also weighed |
|---|---|---|
| What carries control | Its own checkpoint without the results, and then pages of results | A list of fields would miss the next one that is added. |
| How it enters the new control | Through the log, in pieces of 8 MB | A checkpoint that is planted on one disk is not in the log that followers replay. |
| Who dates the restore | Three voters' clocks, before any work | The founder's clock. One that is an hour behind reopens released buckets, as the simulator shows. |
| What tells two restores apart | That date | A count repeats when one backup is restored twice. |
| A surviving Leader's open jobs | They go to the restored Helper, which has no trace of them. | Dropping them loses every job that was made during the outage. |
| Batches before their end | A task's first backup allows or forbids them for good. | Refusing always would stop every existing task with `collect_early`, since an offer does not tell the Helper of it. Going by the latest backup let an older one release a bucket twice, which the model missed while it restored only the latest. Always closing the bucket of the loss needs no permission, but drops the reports that wait for it. |
| Encryption | One HPKE context with X-Wing, from the crate that is in use already | `age` would let other tools open the file, but none could read what is inside. |

**A wrong guess.** Stamping each job's outcome with its task's resets seemed to be enough. The model found that it is not: control hears of
the restore, the job goes to the new Helper, and the lost Helper's answer then finishes it in a lane that has yet to reset. A job now waits for its lane.

**Times,** of a debug build on a busy machine, three runs each. The large clusters have 10,001 tasks, and 120 results of 4,000 counters.

| Cluster | File | `backup` | `restore` |
|---|--:|--:|--:|
| Leader with one task | 4 KB | 0.56 to 0.65 s | 0.17 to 0.36 s |
| Helper with one task | 3 KB | 0.60 to 0.61 s | 0.51 to 0.55 s |
| Large Leader | 18 MB | 1.15 to 1.30 s | 0.71 to 1.00 s |
| Large Helper | 10 MB | 0.94 to 1.20 s | 0.48 to 0.71 s |

In one run each, a large cluster counted reports again 8 and 9 s after `restore` began. Millions of results were not tried.

Nothing was deleted. The product grew by about 1800 lines, with its unit tests.
