# An unreadable witness counted as none

Found by a model tester, on release 0.6.0.

**How it showed.** With old data disks, and reads of the witnesses failing at the start, an hour gave 100 of 150
acknowledged reports.

**Cause.** Any error of the read gave an empty witness, which was then written over the good one.

**Fix.** Only a missing file is none. After any other error, or if both slots are damaged, the node does not start, and
says how to go on.

**Cost.** A node whose witness has a bad sector needs its operator.

**Test.** `tests/cases/recovery/unreadable-witness-counts-as-none`.
