# Quiet tasks' jobs go in bundles

Where the nth of 100,000 tasks got 1/n of the first's reports, a report cost 830 to 980 µs, against 100 with one task, and
5,000 a second got through. Nearly every job held one or two reports and cost 2 ms, and the lane listed every task at each step.

| Option | Why or why not |
|---|---|
| One job with the reports of many tasks | Not built. Resending, cancelling, pausing and expiry all go by one task's job, and each would need a second form. |
| Batch only the HTTP requests | Not built. Each task would still need its test, window, listing and reading of the log. |
| Wait a whole minute at any rate | Not built. At 60,000 a second that is over a gigabyte of each lane's log, to hold in memory or read many times. |
| Sweep a span of the log, and take its jobs through the usual steps side by side | Built. Jobs keep their bytes and gates, so any trouble is handed to the code for single jobs. |

A span is twice the memory for jobs, and is read at most six times. Sweeps begin at 64 tasks under agreements, by the metadata
and not by the traffic, so that a lane never swings between two ways. A bundle carries a hash of each task's parameters, which
takes the place of the test before a first job.

## What it gave

Release builds from before and after ran at once, each with 3,000 uneven tasks and 3,000 reports a second. In four pairs a report
cost 866, 616, 561 and 577 µs before, and 313, 273, 279 and 267 µs after. The first pair includes each task's first use. The later build
also has the other changes of its time.

With 100,000 tasks, the guess was that a bundled job would cost 60 µs. These are single runs with 3 + 3 nodes on 8 cores, while the
machine's load was 100 to 300. Those marked * shared 16 or 24 busy cores. Every batch that was collected had its exact total.

| Aim | Measured | What stops it |
|---|---|---|
| Agreed on in 5 minutes | 231 and 266 s* | |
| 1,000 more in 10 s, with a node down | 5.4 s | |
| Others' p99 at most doubles meanwhile | Missed: from 60 to 128 ms | Not looked into |
| Idle: 0.3 cores | 0.09 | |
| Idle: 1 GB a node | 530 to 610 MB unused. Missed after load: 830 to 1,040 MB, and 1,360 after rounds | Each group has a row for every task |
| 25,000 batches in 60 s | Missed: 29,337 in 109 s, and 31,663 in 84 s with two nodes killed. 4,000 were awaited at a time | One thread of one node spends 2.2 ms on each batch, which makes 55 s |
| A lone result in 15 s meanwhile | 1.7 s | |
| A batch at 1.5 times its cost among 100 tasks | 8 to 10 ms, against 21 to 31 ms in rounds of 100. Both include the last reports' jobs | |
| 60,000 reports a second | Missed: 19,500, and 25,700 to 29,300 on a calmer machine | Each node's main thread. Those have 57% of the CPU |
| At 1.5 times one task's cost | Missed: 239* to 290 µs, against 75 to 87 | The profile is flat: no function has 3%. Each report walks several trees of all tasks in each replica |
| `status` and `ledger` in 1 s | 0.2 to 0.6 s*, also filtered | |
| `task list` in 1 s | 0.3 s* for 1,000 or a filter. Missed for all as JSON: 1.8 to 3.0 s* | It is 82 MB, and takes the command itself 1 s of CPU |

Asking for 20 pages at once, and streaming the JSON, took that list from 3.1, 4.0 and 3.6 s to 2.0, 3.0 and 2.9 s in alternate runs.

## An outage's memory

Nearly every waiting report of a quiet task is a run of its own, on each of the Leader's nodes.

| Option | Why or why not |
|---|---|
| Let a backlog's runs grow across a whole span | Not built. By our estimate it saves four fifths, but one task's job would then read the whole span, and memory would still have no bound. |
| Keep runs in a list, and defer a partner's uploads at a quarter of the memory | Built. |

With trees, 900,000 reports of 20,000 tasks added 320 to 400 MB a node. With lists, about 800,000 of 100,000 tasks added 290 to 360 MB,
which includes each task's first use. The two runs cannot be compared, so the lists' gain is not measured. While that backlog waited,
the three nodes took 2.1 cores, probably because sweeps list it again and again.

Sweeps added 1,670 lines to the product, and deleted 154.
