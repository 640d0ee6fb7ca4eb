# `collect` took any Leader of a proposed task for splitsum

**Found by** a model tester of clients, with an unmodified Janus 0.7.135, and by a model from an earlier tester's lead.

**How it showed.** A task that `task propose` had made moved to a Janus Leader. Stopping `collect` then [destroyed a finished batch](../collect/stopped-collect-deletes-a-foreign-result.md),
and `collect --at now` closed the running bucket.

**Cause.** A bound ID counted as proof of a splitsum Leader, though it says only who proposed the task. So did any earlier reply, however long a follower had run since.

**Fix.** A DELETE, or a request for an interval that has not ended, needs the Leader's own word: its headers, or its wording of a refusal. A poll that is answered
without a stage ends that knowledge. A second model tester showed that the ID still kept a follower waiting at hours that Janus hides. So a bare 404 for a new job
has the Leader asked afresh too. So does each job for an interval that has not ended, since that tester also had a waiting `collect` make its job again at Janus.

**Cost.** One more request before such a step, if no reply has named a stage.

**Also tried.** A DAP-18 POST whose reply was lost, at a Leader that showed no sign of splitsum, was sent again and gave the result. The draft has the Leader answer a repeat with the same job.

**Tests.** `giving_up_leaves_a_job_of_a_task_that_has_moved_to_another_leader`,
`a_job_for_a_running_interval_is_not_made_again_at_a_leader_that_the_task_has_moved_to` and `a_leader_that_was_splitsum_can_hide_a_job_only_once_it_no_longer_is`.
