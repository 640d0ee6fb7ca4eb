# Open: failed disk is never excused

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** In a quiet Leader, one node's data disk fails, so that every operation on it gives EIO, while its
process runs on. Over a minute later another node reboots. Two sound nodes then run, so a new hour must be uploaded and
collected within 30 s. It takes root.

**Cause.** `replica/liveness.rs:87,396`

**Fix.** None has been tried yet.

**Test.** `tests/cases/failed-disk-is-never-excused`, expected to fail.
