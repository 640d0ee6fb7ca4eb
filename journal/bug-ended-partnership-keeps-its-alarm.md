# Open: ended partnership keeps its alarm

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A partner's only task has ended, and its last batch is collected. The Helper is then switched off for
good. The Leader, which keeps the task for its results, needs nothing more of it, and must be healthy.

**Cause.** `peer/watch.rs:92`, `partner_watch.rs:221`, `launches.rs:184`

**Fix.** None has been tried yet.

**Test.** `tests/cases/ended-partnership-keeps-its-alarm`, expected to fail.
