# Open: power cut in a move needs recover

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A power cut during a change of voters waits for an unrelated spare, and `status` hides why.

**Cause.** `recovery/inquiry.rs:173`. Ask only the move's candidates.

**Fix.** None has been tried yet.

**Test.** `tests/cases/power-cut-in-a-move-needs-recover`, expected to fail.
