# Open: recover counts excused voters

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** `recover` says "is not down" of groups that are down for good.

**Cause.** `recovery/survey.rs:57` counts excused voters.

**Fix.** None has been tried yet.

**Test.** `tests/cases/recover-counts-excused-voters`, expected to fail.
