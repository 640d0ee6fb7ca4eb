# Open: new collector asks for no backup

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** `partner collectors` does not outdate a backup, so a restore brings a removed collector back.

**Cause.** What outdates a backup is listed by hand.

**Fix.** None has been tried yet.

**Test.** `tests/cases/new-collector-asks-for-no-backup`, expected to fail.
