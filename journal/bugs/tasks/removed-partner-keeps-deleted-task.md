# `partner remove` left deleted tasks at the Helper

**Found by.** A model that tested release 0.6.0.

**How it showed.** A Leader deleted its tasks and removed the partner. The Helper kept them.

**Cause.** Deletions are told in the background, and the removal stopped that.

**Fix.** The removal first tells the Helper of every deletion, and is refused unless the Helper confirms.

**Cost.** A Helper that is gone, or has removed the agreement first, cannot confirm. The refusal names
`--helper-is-gone` for that.

**Test.** `tests/cases/tasks/removed-partner-keeps-deleted-task`, also with `--outage` and `--gone`.
