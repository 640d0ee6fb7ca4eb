# Open: move after old copies is short

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After old copies of a Leader's disks, `task recover --drop-reports` and a repeated `task move`
release a short total with no alarm.

**Cause.** The stop is kept for each partner, so a moved task escapes it.

**Fix.** None has been tried yet.

**Test.** `tests/cases/move-after-old-copies-is-short`, expected to fail.
