# Collection jobs that wait, and that pile up

Figures are from 3 + 3 nodes on a shared machine that was also compiling. 0.1.0 is its release build, and the new code a
debug build.

## The problems
Both were reproduced on 0.1.0. After 100,000 jobs for a DAP-09 task, every further one got 409. And 8,640 jobs for short
five-minute batches took the Leader's nodes from 0.09 to 1.4 cores, since each had a driver that read every lane.

## Which job to forget
A DAP-09 collector names its jobs, so the Leader cannot derive a job's interval from its ID, and must forget some.

| Option | Why not |
|---|---|
| Forget a job once its result has been fetched | A reply can be lost, and jobs that are made and never polled would still pile up. |
| Forget by age, and refuse while full | A fast collector is still refused for as long as that age. |
| One queue, oldest first | A dashboard's finished jobs push out another collector's waiting one. |
| Evict from the interval with the most jobs | Once history has one job for each interval, two live pollers of a new one are the largest crowd. |
| **Two pools, least recently used first, a flooding interval before the others** | Chosen. |

These were reasoned about, not built. A poll renews a waiting job only when its pool is over half full. Without that
condition, more than 5,000 pollers would age one another, and every poll would write an entry.

A task that 0.1.0 had filled took 150,000 more jobs after the upgrade, each polled once for its result. A job that 0.1.0 had
left waiting still got 202, and each node stayed between 58 and 106 MB.

## One census for all waiting intervals
The first idea was a longer sleep for each driver, but that delays a batch that fills, and the cost still follows the number
of jobs. A lane's ledger has `aggregated` and `pending` for every bucket, and 0.1.0 answers that query too. So one read of each
lane judges all of a task's intervals, in a mixed cluster as well. With over 8,640 jobs waiting, the Leader's nodes used 0.08
cores, which is what they use when idle.

The price is that a ledger grows with a task's history, by a row for each bucket. The query should take a range once history
moves to disk.

A wrong guess: that separate limits for first tries and for retries would keep stuck batches out of the way. A first try at a
Helper that hangs goes through every address, which took a minute in the simulator, and 64 such batches delayed a healthy one
by 59 s. A first try now gives up its place after 2 s.

## Giving up
DAP-18 lets a Leader give up on a short batch, with `invalidBatchSize`, and lets the collector ask again. DAP-09 only says
that a Leader should wait. Giving up closes nothing, so being early loses no report. It would still be a wrong answer, so the
Leader waits 20 s past its last admission, reads the time before the counts, and needs an answer from every lane.

## The follower cannot guess
DAP gives the same 202 for a short batch and for a full one behind a Helper outage. Asking for the narrow and the wide interval
at once needs no extension, but after an outage the wide one can fill first, and two full hours are joined for good. So the
Leader says which it is in a header. With other Leaders the follower joins after a timeout, which at worst costs detail.

Printing and saving a position cannot be one step. A file can be read back, so there the restart is exact. For a pipe the gap
is one `rename`.

## Evicting without a search

To find an interval that floods a pool, each eviction searched all intervals. One entry can answer 30,000 waiting jobs and
so evict as many, which stopped control, and with it uploads, for two minutes. At most ten intervals can flood a pool,
so an index of those gives the same choice at once. It is rebuilt and not stored, so the format did not change.

The other applies were read for the same fault, and none multiplies two sizes that a client or a collector chooses.
Placement is polynomial in the members. A seal is linear in its task's waiting intervals, and closing a batch in a lane
or a shard is linear in the task's unexpired buckets.
