# Open: step forward stops rotation

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After a brief step forward, rotation stops with no alarm.

**Cause.** `control/keys.rs:299,551`

**Fix.** None has been tried yet.

**Test.** `tests/cases/step-forward-stops-rotation`, expected to fail.
