# Open: deleted tasks use up the limit

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A partner with `--max-tasks 1` launches, ends and deletes one task after another, and so never has
two. The 101st must be taken too.

**Cause.** `peer/watch.rs:92`, `partner_watch.rs:221`, `launches.rs:184`

**Fix.** None has been tried yet.

**Test.** `tests/cases/deleted-tasks-use-up-the-limit`, expected to fail.
