# Open: retry after a deployment counts twice

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** An `upload` counts twice if a symbolic link in its file's path moves before the retry.

**Cause.** The unfinished upload's state is found by the file's path.

**Fix.** None has been tried yet.

**Test.** `tests/cases/retry-after-a-deployment-counts-twice`, expected to fail.
