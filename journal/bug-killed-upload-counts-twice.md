# Open: killed upload counts twice

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** An `upload` that is killed as it ends counts twice when it is run again.

**Cause.** It has deleted its state.

**Fix.** None has been tried yet.

**Test.** `tests/cases/killed-upload-counts-twice`, expected to fail.
