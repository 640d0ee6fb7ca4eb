# Draining many tasks, and a costly task beside a cheap one

All runs had 3 + 3 nodes on 8 cores of a shared Zen 4, with their data in memory, while other cores ran builds.

## The drain

**Problem.** With 500 tasks of uneven load, an entry of 200 reports holds sections of about 150 queues. Each task's jobs read
the entry for themselves. That is cheap while it is in the log's tail, and a read from disk for nearly every report once a
backlog has pushed it out.

The runs below stored about 1.5 million reports, a fifth of them late, with the Helper stopped, and timed the drain.

| | Reports/s | CPU a report, µs |
|---|--:|--:|
| One task, three runs | 324,000, 324,000 and 339,000 | 23 to 24 |
| 500 tasks in 926003d, one run | 29,000 | 262 |
| 500 tasks by blocks, two runs | 181,000 and 183,000 | 34 |
| The same, with a backlog's small jobs charged 64 KB instead of 128, two runs | 225,000 and 219,000 | 33 and 34 |

With the larger charge, one block's jobs filled the memory for jobs, and the cores idled while those waited for claims.

A cache alone cannot help, since a rare task's job reaches across gigabytes. So the log is divided into blocks of 48 MB, and no
job in a backlog, nor any run, crosses the end of one. The question was how to keep the tasks in the same block.

| Option | Outcome |
|---|---|
| Only the oldest block is open | Not built. One paused or slow task would stop all others. |
| A job waits while one in the block before could start | 89,000 reports/s, with a third of the Leader's CPU in reads. After an outage the tasks' back-offs end at different moments, so they spread over many blocks, and nothing brings them together again. The commit is "Cache entries for all tasks, and have jobs wait for the block behind". |
| A task's turn starts every job in its block, or in the one before | 181,000 reports/s. Chosen. Tasks that meet stay together, so the groups merge. A task on its own is scheduled as before. |

The lane also listed up to 512 runs of every task at each tick. It now lists two blocks of each, once the tasks are many.

## The slow uploads
With 500 tasks, upload p99 was over half a second. The suspects were the burst of jobs every two seconds, and test reports being
made on the Raft thread. Moving those to other threads did not cure it, and was undone. Counting samples for each kind of thread
in steps of 100 ms showed the cause: every replica took its checkpoint in the same second, and those threads then had four to
seven of the eight cores, at the usual priority. Checkpoints now go one at a time, at a lower one. In one run of 12 s
at 60,000 reports/s, p99 was then 40 ms. It is still over 200 ms in a cluster's first seconds, while every task is tested.

## A costly task
SumVec(1,000) was offered at 9,000 reports/s, of which the nodes stored about 4,100, beside 1,000 short reports a second. Jobs
were already fair. Uploads were not: a short one waited behind up to 64 MB of long ones in the lane.

| | The cheap task's p50 and p99 | The costly task's rate |
|---|--:|--:|
| One queue | 375 and 1,679 ms | 3,971/s |
| A window of 1 MB for large uploads, with the cheap task starting in mid-flood | 15 and 123 ms | 4,144/s |
| The same, with the cheap task already running | 16 and 37 ms | 4,132/s |

These are one run each. The window applies only while small uploads are arriving, since on a slow disk it would limit bulk
uploads for nobody's gain. One that followed the measured delay was not built: its floor drifts up under a standing queue, and it
would need probing of its own. A cheap task that uploads in bulk still waits with the costly one.

## A distant Helper
Bulk uploads were offered at 290,000 reports/s, with a proxy before each of the Helper's nodes. Each figure is 7 s of one run.

| Round trip | `jobs_memory_mb` | Reports/s, in thousands |
|---|--:|--:|
| None | 96 | 261, 252 and 227 |
| 100 ms | 96 | 261, 230 and 216 |
| 100 ms | 192 | 280 and 276 |

So the delay cost up to 9%, and the memory for jobs limits the rate even without it, since a job holds its memory while it waits
for claims on both sides. The limit binds only at over three times the peak load, and a larger one raises every node's worst
case. The default became 192 all the same, once [the pace](pace.md) had a Leader's jobs wait twice as long for their claims.

## After a real outage, on a real disk
The runs above kept their data in memory, where reading an entry again is cheap. These had it on a virtual disk, on 8 cores of a Zen 5. The
Helper was killed under load, 2 to 2.8 million reports were stored, a fifth of them late, and the middle 94% of the drain was timed. Each figure is one
run, and one build's runs differ by a quarter. Totals were not collected.

| | Reports/s, in thousands | CPU a report, µs |
|---|--:|--:|
| 0.3.0, one task | 280 | 24 |
| 0.3.0, 500 uneven tasks | 51 | 136 |
| Now, one task | 384 | 19 |
| Now, 500 tasks, but for the turns below | 60 | 119 |
| With blocks taking turns | 175 | 38 |
| And three blocks listed, not two (kept) | 200, 159 and 155 | 36, 43 and 41 |
| And jobs that span two blocks | 199 and 183 | 35 and 36 |

Nearly two thirds of 0.3.0's CPU went to reading the log. The memory for jobs holds three or four blocks, and the cache one and a half. Jobs of several
blocks read at the same time and pushed each other's entries out, which made reading slower, which kept more blocks reading. Now one block reads at a
time. Listing a third block gained 14% within one build, which is inside the noise.

- **A wrong guess:** that the tasks scatter over the log because each resumes with a window of one job. Keeping half of the window through an outage gave
  175,000 a second, against 193,000 without it, and was removed.
- **Jobs that span two blocks** gain about a fifth, but need a larger cache. The largest node took up to 1,015 MB, against about 890, and 808 in 0.3.0. They were left out.

So 500 tasks drain at 40 to 50% of one task's rate. What binds them is the size of a job, which is 79 reports on average and under 20 for most tasks. Each
costs a request, three commands and half-empty vector lanes, and each late report has a sum of its own, which is written six times.

With a proxy that added 100 ms before each of the Helper's nodes, one task drained at 352,000 a second, against 374,000 with the same proxy and no delay.
The proxy delays bytes, and so does not show TCP's slow start.
