# Deleted tasks used up a partner's limit

**Found by.** A model that tested release 0.6.0.

**How it showed.** With `--max-tasks 1`, the 101st task was refused although all others were deleted.

**Cause.** A deleted ID is kept for good, so each counted as a tenth of a held task for good.

**Fix.** From format 7 on, a partner's first 10,000 deleted tasks count for nothing, and nor do 100 more for each day
since the cluster was founded. No ID is forgotten.

**Cost.** A partner can take that much more memory.

**What is left.** A partner that deletes faster still comes to need a higher `--max-tasks`. A cluster founded before
format 6 has no founding time, and gets only the 10,000.

**Test.** `tests/cases/tasks/deleted-tasks-use-up-the-limit`.
