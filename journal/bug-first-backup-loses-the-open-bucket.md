# Open: first backup loses the open bucket

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A backup made just after `task propose` loses the open bucket, despite a true `--lost-at`.

**Cause.** `losses.rs:305`, `peer/exchange.rs:179`

**Fix.** None has been tried yet.

**Test.** `tests/cases/first-backup-loses-the-open-bucket`, expected to fail.
