# Open: withdrawn name stays taken

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A task is applied with a mistyped minimum, and the Leader withdraws it, which frees its name. The
corrected file must then launch it. It is also right if `task withdraw` refuses, and names `task delete`.

**Cause.** `peer/watch.rs:92`, `partner_watch.rs:221`, `launches.rs:184`

**Fix.** None has been tried yet.

**Test.** `tests/cases/withdrawn-name-stays-taken`, expected to fail.
