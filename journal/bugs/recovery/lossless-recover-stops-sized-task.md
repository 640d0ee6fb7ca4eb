# Open: after a `recover` that lost nothing, no batch begins for five minutes

Found by a model tester, on release 0.6.0.

**How it showed.** Reports waited with no alarm, and `collect --next` called the skipped numbers lost.

**Cause.** Control skips every number that the lost voters could have used, by a clock that may have been five minutes
ahead.

**Fix.** The wait now raises `reports_held`, with the time at which it ends. The wait itself, and the 410, remain.

**What was turned down, or remains.** A lone survivor cannot tell a quiet cluster from one that cut it off and released
another batch. So it can neither keep its numbers nor say that none was lost. Letting numbers run ahead of the clock
after a recovery would end the wait. But a move, or an old copy, in that time would skip too few, and a number would
name two batches.

**Cost.** One more read of control for a job that gets no place after a recovery.

**Test.** `tests/cases/recovery/lossless-recover-stops-sized-task`, expected to fail. It passes with `--alarm`.
