# Open: many proposals crawl

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** 32 commands at once take two minutes, where 0.5.0 took 6 s. One has failed.

**Cause.** They starve each other for one revision (`admin/change.rs:21`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/many-proposals-crawl`, expected to fail.

**Still open.** One of the 32 commands failed with no message, in one of three runs of CI. The cause is not known, and the case is marked as one that may fail.
