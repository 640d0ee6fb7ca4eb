# One voter's slow disk slows a `batch_size` task (open)

Found by a model tester, before 0.7.0. It is new since 0.6.0. No total was wrong.

**How it shows.** With syncs of 0.4 s on one node, 22 of 40 batches fill in 46 s. The tester saw all fill in 17 s with that
node dead, so stopping the node is a way out.

**Cause.** It is a cost of [keeping totals right after `recover`](../recovery/recover-under-load-withholds-hours.md). Each entry that
lets a job out waits for every voter that keeps up, and such a task takes those steps in series.

**Tried.** Control's entries were let out with no wait at all (`is_shared_outside`), which is the most that the second option below could
gain. On a busy machine 29 of 40 batches then filled in 46 s, against 21, and 26 with the slow disk at the Helper. Each is one run. The case
still failed, so that was reverted.

**Why it is open.** The others were weighed by reading.

| Option | Verdict |
|---|---|
| Do not wait for a sick voter | `recover` on it would then forget jobs that the partner has counted, where today it forgets none. Sickness is a guess from timers, on which only speed may depend. |
| Wait only before the send, for control and the lane at once | It keeps the guarantee, but gains too little. It needs a new call between nodes, since the job's driver need not lead control. It does not help at a Helper, which was nearly as slow. |
| Fill several batches at once | It changes how control gives out places. |

While batches fill one after another and the slow disk must hold each job before it leaves, that disk bounds their rate.

**Test.** `tests/cases/batches/one-slow-disk-throttles-a-sized-task`, which is expected to fail.
