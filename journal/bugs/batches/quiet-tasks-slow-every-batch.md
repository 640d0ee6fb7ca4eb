# Following quiet tasks slowed every batch

**Found by** a model tester, on 0.6.0. After 64 quiet tasks had been followed through twelve hours, each batch of another task took
seconds longer.

**Cause.** Each time that a follower joined a short bucket to the next, it forgot its old request. The Leader watched them all.

**Fix.** The next poll, or giving up, first withdraws a request that a splitsum Leader has called short. Other software's is left,
since it may discard a result with its job.

**Cost.** One more request for each join. A follower that is killed just then, or whose withdrawal fails, still leaves one request.

**Test.** `tests/cases/batches/quiet-tasks-slow-every-batch`.
