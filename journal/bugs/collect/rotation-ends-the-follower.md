# Rotating the record ended the follower

**Found by** a model tester, before 0.7.0. A loader renamed the record within 5 ms of its appearing, and the follower exited.

**Cause.** The record was made empty, synced, checked and opened in separate steps.

**Fix.** If there is no record, the line is written to `FILE.beginning`, the position says so, and that file is renamed.
After a kill, its absence shows that the line is recorded.

**What did not work.** Trying again was ruled out. A sync lies between making the record and appending to it, so a quick
loader could take an empty file every time.

**Test.** `tests/cases/collect/rotation-ends-the-follower`.
