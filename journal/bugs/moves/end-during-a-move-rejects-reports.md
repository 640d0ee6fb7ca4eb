# An end during a planned move rejected acknowledged reports

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** A move was planned for the next day, and the present Leader could not reach the Helper, which ran `task end`. The future Leader
answered, so the end became final. The present one acknowledged 200 more reports, and all were rejected as `task_expired`.

**Cause.** The Helper took the word of the task's last successor for every Leader's, even while that one's edge was ahead.

**Fix.** None yet.

**Test.** `tests/cases/moves/end-during-a-move-rejects-reports`.
