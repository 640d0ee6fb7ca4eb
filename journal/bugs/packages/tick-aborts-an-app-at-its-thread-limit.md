# A tick aborted an app at its limit of threads

**Found by** a model tester, in release 0.8.0.

**How it showed.** With room for just one more thread, a tick or a flush ended a Python or C app with SIGABRT.

**Cause.** Tokio panics if it cannot start its first thread for blocking work, and both libraries were built with `panic = "abort"`.

**Fix.** They have a profile of their own that unwinds, and a panic is the call's error. So it is in Rust's `tick`.

**Test.** The case of this name, and `a_tick_fails_with_room_for_just_one_thread` in `crates/c/tests/api.c`.
