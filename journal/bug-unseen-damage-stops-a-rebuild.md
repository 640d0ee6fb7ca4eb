# Open: unseen damage stops a rebuild

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Unseen damage stops a group when another disk is replaced.

**Cause.** Only history is scrubbed.

**Fix.** None has been tried yet.

**Test.** `tests/cases/unseen-damage-stops-a-rebuild`, expected to fail.
