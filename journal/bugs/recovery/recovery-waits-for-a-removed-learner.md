# A recovery waited for a learner that would never answer

**Found by** two model testers, working on nodes and on storage.

**How it showed.** One node was off while a partner was drained and removed. It never recovered, and the next reboot stopped
the cluster with every member running.

**Cause.** A circle. The demoted voter stayed a learner until every voter had caught up, and the rebooted voter could not
catch up until that learner had answered.

**Fix.** Both halves, each put into the recovery model first.

- A node that was removed counts as empty. That also ends the wait in a group with no leader. By itself it is unsafe: a
  demoted leader that was removed and still runs commits on one forgotten acknowledgement and one new one, from a node that has
  not heard of the removal. So only nodes that have shut it out are asked (`Clause::AnswerersShutOutRemoved`). That seemed
  enough, until a walk restored a second disk, which forgot the removal and gave the new acknowledgement. So a recovery also takes
  the directory of each answerer that lists learners (`Clause::LearnOfRemovals`).
- An unwanted learner that is silent is dropped once the membership has been committed once more, even if a voter lags. The
  wait for every voter dates from before the directory's rules, and the model finds nothing without it where those hold. For
  control, the old voter's disk counts as one of the group's until every voter knows of the change, as it always did in effect.

Not asking learners at all was never an option: it elects two leaders.

**Left out of the model.** It takes a node's knowledge of a removal to outlast a crash. The directory is saved just after it is
taken.

**Cost.** One more call to each member in each round, only while a removed node is listed.

**Tests.** `hosts::removal`, and `recovery_model::removal`.
