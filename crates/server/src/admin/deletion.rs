//! The calls that delete a task, or its old results.

use admin::api;
use dap::Role;
use state::{
    BucketState, Capability, Format, TaskKey,
    control::{Declined, DeleteTasks, EndTask, EndTaskNow, KeepResults},
};

use super::{Outcome, Session};

impl Session<'_> {
    pub(super) async fn delete_task(&self, call: api::DeleteTask) -> Outcome<()> {
        if call.task.parse().is_ok_and(|id| self.cache.metadata.deleted.with_id(&id).is_some()) {
            return Ok(());
        }
        let (task, _) = self.task(&call.task)?;
        if !self.node.can(Capability::Archives) {
            return Err(aggregator::TransientError::NotRaised(Format::V6).into());
        }
        let (is_leader, at) = (self.cache.role() == Role::Leader, self.node.time_bounds()?.earliest.0);
        if !call.drop_reports {
            self.judge_deletion(api::JudgeDeletion { task: call.task }).await?;
        }
        if is_leader {
            // Until every lane has heard of the end, a node that is behind can still store an upload.
            self.propose_as_admin(&EndTaskNow(EndTask { task, at })).await??;
            self.node.close_lanes(&[task]).await?;
        }
        if !call.drop_reports {
            self.check_is_collected(task).await?;
        }
        self.propose_as_admin(&DeleteTasks(vec![task])).await
    }

    pub(super) async fn judge_deletion(&self, call: api::JudgeDeletion) -> Outcome<()> {
        self.require_fresh()?;
        let ((task, record), now) = (self.task(&call.task)?, self.node.time_bounds()?.earliest.0);
        Declined::unless(
            self.cache.role() == Role::Leader,
            "any reports that wait at the Leader would be lost, and a Helper cannot see them: give --drop-reports",
        )?;
        Declined::unless(
            record.closed.has_ended() || record.first_end().is_some_and(|end| end <= now),
            "it still takes reports: run `task end` and collect what is left, or give --drop-reports",
        )?;
        self.check_is_collected(task).await
    }

    async fn check_is_collected(&self, task: TaskKey) -> Outcome<()> {
        let ledger = self.node.ledger(task).await?;
        let (is_open, mut left) = (|state| matches!(state, BucketState::Open | BucketState::Sealed), 0);
        for row in ledger.iter().filter(|row| is_open(row.state)) {
            // A selected batch closes no bucket.
            let closed: u64 =
                row.batches.iter().filter(|it| !is_open(it.state)).map(|it| it.aggregated).sum();
            left += row.counts.pending + row.counts.aggregated - closed;
        }
        let cause = format_args!(
            "its reports that are not yet collected ({left}) would be lost: collect them, or give --drop-reports"
        );
        Ok(Declined::unless(left == 0, cause)?)
    }

    pub(super) async fn keep_results(
        &self,
        api::KeepResults { task, secs }: api::KeepResults,
    ) -> Outcome<()> {
        let (task, record) = self.task(&task)?;
        KeepResults::check(secs)?;
        Declined::unless(
            self.cache.metadata.partners[&record.partner].agreement.as_ref().is_none_or(|it| it.is_taskprov),
            "the task is under an agreement, so the Leader's task file says this: set keep_results there, and run `task apply`",
        )?;
        Ok(self.propose_as_admin(&KeepResults(task, secs)).await??)
    }
}
