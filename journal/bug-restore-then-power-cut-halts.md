# Open: restore then power cut halts

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** One Leader node's data disk stalls, and the two others commit a command for it. One of those is
paused. The other takes one more command, which is not acknowledged, and is then started from an old copy of its disk.
Now the power fails. One disk of three is old, and the paused node has everything that was acknowledged. So the cluster
must heal once all three are back.

**Cause.** `recovery/inquiry.rs:132`. The second may have no safe fix.

**Fix.** None has been tried yet.

**Test.** `tests/cases/restore-then-power-cut-halts`, expected to fail.
