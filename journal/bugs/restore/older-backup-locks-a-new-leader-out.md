# Partly open: a Helper's backup from before a hand-over locks the new Leader out

- **Found by** a model, while it designed [the hand-over](../../decisions/hand-over.md).
- **How it shows.** The operator restores an older backup than the one that the hand-over asked for. The new Leader's token is unknown,
  so its jobs wait, and it goes on acknowledging uploads. A second hand-over gave it only later buckets.
- **The first fix asked the wrong Leader.** The earlier Leader keeps the edge at which it left, and names it as it answers the second
  hand-over. That failed whenever it was not asked (`--drop-reports`), had not yet heard of the restore, or had been given a rotated token,
  which made it forget the edge. It is kept only for a new Leader that can say nothing itself: one of 0.7.0, or of other software.
- **The rule now.** The Leader that holds the reports is the one that is sure to be there. It keeps what the Helper told it of its buckets:
  the hand-over's edge, and their start and end. As it claims a later hand-over, it gets those buckets back. Until then it holds their
  reports, since a rotated token would only get them rejected. The earlier Leader stays away until a hand-over brings it back.
- **Why that is not 0.7.0's guess again.** There a Leader's word gave it the task for the future, and so undid later moves. Here it gives only
  buckets before an edge that the operator has just set for that very Leader, and none from the first in which another's report has counted.
  A Leader that lies can take buckets in which nothing has counted, but only once it has been handed the task. No release depends on it.
- **Options that were weighed by reading, and not built.**

  | Option | Why not |
  |---|---|
  | A token that proves itself to a restored Helper, so that no second hand-over is needed | A restore suspends tokens because it forgets revocations. It forgets later moves too. |
  | Give the buckets back to any token, as after a rotation | A Leader that missed a move back would take the task for good, as in `returning-leader-undoes-a-move-back`. |
  | Refuse the status exchange of a Leader whose hand-over is forgotten | It could not release its last batches, or learn that another has the task. |
  | Stop acknowledging once the token is refused | It saves nothing that came during the outage, and each rotation would refuse uploads. |
  | Drop the sums of the earlier Leader's later reports, and give back every bucket | The operator may have gone on with that Leader for a week. |

- **What stays open, and why.** An earlier Leader that never heard of the move can acknowledge a report after the edge, and the restored Helper
  counts it: nothing that either holds differs from a task that never moved. Two Leaders have then acknowledged reports of one bucket, and a
  bucket's total can hold only one's. The one that has counted keeps it, and the later ones too, since it may be taking uploads for them.
  If its job is under way at the very moment of the claim, that bucket gives no total. Leaders of 0.7.0 or other software keep no record.
- **Tests.** `older-backup-locks-a-new-leader-out`, which is expected to fail with `--unaware`, and `--older` of
  `restored-helper-rejects-a-returned-leaders-backlog`, `restored-helper-hears-old-leader-first` and `restored-helper-readmits-old-leader`.
