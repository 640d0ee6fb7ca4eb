# Open: removed partner keeps deleted task

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Leader winds an agreement up: it ends and deletes its collected task, and then runs `partner
remove`. The Helper must delete the task too, or else `partner remove` must refuse until it has.

**Cause.** `peer/watch.rs:92`, `partner_watch.rs:221`, `launches.rs:184`

**Fix.** None has been tried yet.

**Test.** `tests/cases/removed-partner-keeps-deleted-task`, expected to fail.
