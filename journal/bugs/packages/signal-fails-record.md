# A harmless signal failed `record`

**Found by** a model tester, on 0.6.0. A timer's signal gave `InterruptedError`.

**Cause.** The wait for the queue's lock was not retried after `EINTR`.

**Fix.** It is retried.

**Cost.** None.

**Test.** `tests/cases/packages/signal-fails-record`.
