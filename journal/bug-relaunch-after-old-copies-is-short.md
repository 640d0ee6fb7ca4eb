# Open: relaunch after old copies is short

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After old copies, the manual's `task recover` and `task apply` release 100 of 150, with no mark.

**Cause.** No era is dated (`losses.rs:187`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/relaunch-after-old-copies-is-short`, expected to fail.
