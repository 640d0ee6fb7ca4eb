# The threads that wait for the disk

## The problem
Each node has three small pools for blocking work: three threads that sync, two that read, and two for checkpoints. Each pool is a
Tokio runtime of which only the blocking pool is used (`crates/multiraft/src/disk/pool.rs`). That looks odd, and `rayon` is the usual
library for a pool. A replacement must meet three needs:

1. **Few threads.** A test cluster runs 1,000 nodes on a machine that allows 32,768 threads.
2. **Strict order.** A log makes one write and then queues itself again, so that logs take turns at the disk.
3. **A hang is noticed.** The pool times each running job, and the disk's health check is queued among the writes.

## Measured
A small program built the three pools each way, with Tokio 1 and `rayon-core` 1.13. Three jobs stood for busy logs on the three
sync threads: each slept for 1 ms and queued itself again, 1,000 times. A fourth was then queued from outside. One run of each:

| | Tokio's blocking pool | `rayon`, with `spawn_fifo` |
|---|--:|--:|
| Threads once built | 0 | 7 |
| Threads after about 12 s idle | 0 | 7 |
| Open files | 0 | 0 |
| Writes that finished while the fourth job waited | 1 | 2,800 |

## The choice
The pools stay on Tokio. `rayon` starts every thread at once and keeps it, which is 7,000 threads for 1,000 nodes whether they
write or not. Worse, a `rayon` worker runs the jobs that it queued itself before any from outside. Three busy logs would shut out
every other log, every vote and the health check for as long as they stayed busy.

A runtime that is built without its I/O and time drivers holds no thread and no file, so the oddness costs nothing. Tokio is
already a dependency, and a pool written on plain threads would be more code that does the same.
