# A Leader could not repair two vector types

**Found by.** A model that tested release 0.6.0.

**How it showed.** A mistyped verify key of an `l1-bound-sum` or `multiproof-sumvec` task could not be corrected.

**Cause.** The comparison of two tasks' sums did not list those types.

**Fix.** From format 7 on it does.

**Cost.** None.

**Test.** `tests/cases/tasks/leader-cannot-repair-new-types`.
