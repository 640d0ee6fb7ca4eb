# A page that Firefox had left kept the outbox busy

**Found by** a model tester, on 0.6.0. The page flushed as it was hidden.

**Cause.** Firefox froze the page with its Web Lock.

**Fix.** A flush that finds the lock taken asks its holder over a `BroadcastChannel`, and steals it after two seconds of silence.

**Cost.** `busy` takes a message and its answer.

**Test.** `tests/cases/packages/left-page-keeps-the-outbox-busy`.
