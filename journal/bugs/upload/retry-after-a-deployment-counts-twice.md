# A retry under another path counted twice

**Found by.** A model that tested release 0.6.0.

**How it showed.** A symbolic link in a file's path moved between a failed `upload` and its retry, and 150 lines counted
as 300.

**Cause.** The unfinished upload was found only by the file's absolute path.

**Fix.** An upload from a file looks at all of its task's unfinished files. One with the same path, as typed or with
links resolved, is the same input. One that only has the same lines and time may be a copy, so the command sends nothing
and names both ways on.

**Cost.** Of two files with equal lines, the second is refused while the first is unfinished. States that 0.6.0 wrote
are still found only by their path.

**Test.** `tests/cases/upload/retry-after-a-deployment-counts-twice`, also with `--respelled` and `--copied`.
