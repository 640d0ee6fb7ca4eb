# Open: flush in a signal handler

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** `flush` in a SIGTERM handler aborts the Python program.

**Cause.** `python/lib.rs:44` runs handlers inside the runtime, and the wheel aborts on a panic.

**Fix.** None has been tried yet.

**Test.** `tests/cases/flush-in-a-signal-handler`, expected to fail.
