# Open: tasks are confirmed slowly

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Seen once: without an agreement, at most ten tasks a second are confirmed. Each upload to the others
is held for 5 s before its 503.

**Cause.** `peer/watch.rs:201,262`, `upload/handler.rs:59`

**Fix.** None has been tried yet.

**Test.** There is none yet.
