# Open: deleted first tasks keep time in doubt

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After a stop, a Leader doubts the time without end if its partner's first eight tasks are deleted. It
also waits with no alarm for a Helper that sends no `Date`.

**Cause.** `leader/witness.rs:80`

**Fix.** None has been tried yet.

**Test.** `tests/cases/deleted-first-tasks-keep-time-in-doubt`, expected to fail.
