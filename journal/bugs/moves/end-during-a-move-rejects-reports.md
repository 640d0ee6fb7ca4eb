# An end during a planned move rejected acknowledged reports

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** A move was planned for the next day, and the present Leader could not reach the Helper, which ran `task end`. The future Leader
answered, so the end became final. The present one acknowledged 200 more reports, and all were rejected as `task_expired`.

**Cause.** The Helper took the word of the task's last successor for every Leader's, even while that one's edge was ahead.

**Fix.** An answer brings the end forward only as far as another Leader's buckets. The end is agreed once no such bucket is left between
the answer and the end. Leaders repeat their answers until then, so the Helper need not store who has answered, and no format changes.

**Cost.** If the earlier Leader is gone or runs other software, an end before the edge stays pending until the edge, or until
`--drop-reports`.

**Test.** `tests/cases/moves/end-during-a-move-rejects-reports`, and
`a_task_ends_only_if_the_helper_has_asked_and_each_leader_of_the_later_buckets_has_answered`.
