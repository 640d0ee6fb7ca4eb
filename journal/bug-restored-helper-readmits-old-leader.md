# Open: restored helper readmits old leader

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A restored Helper forgets that a task has a new Leader, so the earlier one can spoil a batch.

**Cause.** A change of Leader does not outdate a backup.

**Fix.** None has been tried yet.

**Test.** `tests/cases/restored-helper-readmits-old-leader`, expected to fail.
