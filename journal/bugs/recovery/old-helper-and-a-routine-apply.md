# `task apply` at an exposed Helper expires a sized task's batches

**Open.** Found by a model tester, who tried to break the fix that keeps a rollback's choice open. Release 0.8.0 passes with old copies, for
a reason that nobody has traced, and fails after a `recover`.

**How it showed.** The Helper ran on old copies that lacked a `batch_size` task. The Leader's alarm advised `task apply`, which launched it
again. All 200 counted reports expired, and stayed so when the Helper's newest disks were back. A task with time intervals keeps them.

**Cause, by reading.** `end_of_loss` in `leader/peer/exchange.rs` takes what a relaunched task's Helper has forgotten for a final loss. It does
not ask whether the Helper was restored, as `forgotten.rs` now does.

**To try.** A Helper whose rollback is not yet accepted could refuse to launch that partner's tasks. Or the Leader could only mark those
batches until the Helper says that it has accepted. The second must still keep new reports out of a batch that the Helper has lost.

**Test.** `old-helper-and-a-routine-apply`, which is expected to fail.
