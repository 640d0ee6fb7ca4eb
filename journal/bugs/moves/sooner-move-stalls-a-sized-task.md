# A move that was brought forward stalled a task with a `batch_size`

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** The new Leader had imported the task for a move in two weeks. After the sooner edge it acknowledged uploads, but sent no job,
and `status` showed nothing.

**Cause.** `ResumeTask` skipped the batch numbers up to the first edge. Skipped numbers never come back, and none may be ahead of the clock.

**Fix.** From format 9 on, numbers are skipped only as a batch is to begin, and at most five minutes ahead. Lowering them instead would
be wrong: a follower that had been sent to the higher number would pass over every batch below it. So numbers that were skipped at
format 8 stay skipped.

**Test.** `tests/cases/moves/sooner-move-stalls-a-sized-task`, and
`a_leader_that_comes_back_sooner_than_planned_numbers_its_batches_from_the_sooner_edge`.
