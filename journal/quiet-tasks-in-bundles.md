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

These are single runs of a release build, with 3 + 3 nodes on 8 cores of an overloaded machine. No change was timed by itself,
and there is no paired run. Every total was exact.

| Run | Taken | CPU |
|---|---|---|
| 30,000 a second, machine load about 80 | 29,300 a second | |
| 60,000 a second, straight afterwards | 25,700 a second | 486 s for both runs and the round, or 270 µs a report |
| 19,130 batches | 27 s | |
| 30,000 a second, load 250 to 350 and syncs of 24 ms | 6,000 a second | 302 µs a report |
| 20,735 batches, likewise | 127 s | 13.5 ms a batch |

The aim of 1.5 times one task's cost is missed. The guess was that a bundled job would cost 60 µs. The profile is now flat:
half is on the two async threads, where no function has 3%, and a tenth on the thread that writes checkpoints. Each report
still walks several trees of 100,000 tasks in each replica, and each job stores a gate and a verdict until its buckets expire.

Sweeps added 1,670 lines to the product, and deleted 154.
