# A retry beside a running orphan still counted twice

**Found by** a model tester, who tried to break the fix of `orphaned-upload-counts-twice`.

**How it showed.** 150 lines counted as 300 if the retry read another temporary file or a grown pipe, if the shell was killed
before the upload had its input, or if `timeout` stood between them.

**Cause.** Only an upload that would have been resumed was looked at, its parent was noted late, and no other ancestor is.

**Fix.** One that would have been doubted is looked at too, and the parent is noted first.

**Still open:** the wrapper. Comparing every ancestor was not coded, since it would refuse the parallel uploads of any
script whose terminal has closed.

**Test.** `tests/cases/upload/orphan-goes-unseen`. With `--wrapped` it is expected to fail.

**Fixed by [tickets](../../decisions/upload-tickets.md),** which look at no process. `--wrapped` passes.
