# A move that was brought forward stalled a task with a `batch_size`

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** The new Leader had imported the task for a move in two weeks. After the sooner edge it acknowledged uploads, but sent no job,
and `status` showed nothing.

**Cause.** `ResumeTask` skipped the batch numbers up to the first edge. Skipped numbers never come back, and none may be ahead of the clock.

**Fix.** None yet.

**Test.** `tests/cases/moves/sooner-move-stalls-a-sized-task`.
