//! The calls that list a task's open jobs, and split or settle one.

use admin::api;
use aggregator::{
    TransientError,
    leader::{Leader, Replica},
};
use dap::JobId;
use futures::future::try_join_all;
use http::StatusCode;
use state::{Capability, GroupId, TaskKey, control::NoteRisk, lane};

use super::{ApiError, Outcome, Session};

/// The most jobs that are listed from one lane.
const LISTED_A_LANE: usize = 100;

impl Session<'_> {
    /// The node's Leader, for calls that have checked its role.
    pub(super) fn leader(&self) -> Outcome<&Leader> {
        Ok(self.node.leader().ok_or(TransientError::Starting)?)
    }

    pub(super) async fn jobs(&self, api::ListJobs { task }: api::ListJobs) -> Outcome<Vec<api::JobInfo>> {
        let (task, _) = self.led_task(&task)?;
        let lanes: Vec<_> = self.cache.metadata.placement.lanes().collect();
        let mut jobs: Vec<_> =
            try_join_all(lanes.into_iter().map(|lane| self.jobs_in(lane, task))).await?.concat();
        jobs.sort_by_key(|job| job.since);
        Ok(jobs)
    }

    async fn jobs_in(&self, lane: GroupId, task: TaskKey) -> Outcome<Vec<api::JobInfo>> {
        let query = lane::ReadWork { now: self.now()?, runs_per_task: 0, asked: Default::default() };
        let mut work = self.leader()?.lanes().work(Replica::Current, lane, query).await?;
        let jobs = work.remove(&task).unwrap_or_default().jobs;
        let jobs =
            try_join_all(jobs.into_iter().take(LISTED_A_LANE).map(|job| self.job(lane, job.id))).await?;
        Ok(jobs.into_iter().flatten().map(|(_, info)| info).collect())
    }

    async fn job(&self, lane: GroupId, id: JobId) -> Outcome<Option<(TaskKey, api::JobInfo)>> {
        Ok(self.leader()?.lanes().open_job(Replica::Current, lane, id).await?.map(|job| {
            let since = job.waiting_since();
            let refused = job.is_refused;
            let in_doubt = job.sends_in_doubt > 0;
            (job.task, api::JobInfo { id, lane, reports: job.count(), since, refused, in_doubt })
        }))
    }

    async fn find_job(&self, task: TaskKey, id: JobId) -> Outcome<Option<api::JobInfo>> {
        let lanes: Vec<_> = self.cache.metadata.placement.lanes().collect();
        let found = try_join_all(lanes.into_iter().map(|lane| self.job(lane, id))).await?;
        Ok(found.into_iter().flatten().find(|(of, _)| *of == task).map(|(_, info)| info))
    }

    /// Has the results of a job's buckets marked as incomplete, before its reports are put at risk.
    async fn note_risk(&self, lane: GroupId, id: JobId) -> Outcome<()> {
        let job = self.leader()?.lanes().open_job(Replica::Current, lane, id).await?;
        if let Some(job) = job.filter(|_| self.cache.metadata.format.has(Capability::Format8)) {
            let buckets = job.stretches.iter().map(|stretch| stretch.buckets).collect();
            self.propose_as_admin(&NoteRisk(job.task, buckets)).await?;
        }
        Ok(())
    }

    pub(super) async fn settle(&self, api::SettleJob { task, job }: api::SettleJob) -> Outcome<bool> {
        let (task, _) = self.led_task(&task)?;
        let Some(info) = self.find_job(task, job).await? else { return Ok(false) };
        self.note_risk(info.lane, job).await?;
        let revision =
            super::tasks::record_of(&self.confirm_admin().await?.metadata, task)?.closed.revision();
        let is_open = self.node.propose(info.lane, &lane::WaiveProof { id: job, task, revision }).await?;
        Ok(is_open.ok_or(TransientError::Busy("the task has just changed"))?)
    }

    pub(super) async fn halve(
        &self,
        api::HalveJob { task, job, accept_risk }: api::HalveJob,
    ) -> Outcome<bool> {
        let (task, _) = self.led_task(&task)?;
        let Some(info) = self.find_job(task, job).await? else { return Ok(false) };
        if !info.refused {
            let cause = format!(
                "the Helper has not refused job {job}, so it may have counted it: splitting could lose the batch"
            );
            return Err(ApiError(StatusCode::CONFLICT, cause));
        }
        // The lane marks a job as refused also when it found no connection, and halves would find none either.
        if !self.reaches_helper(task).await? {
            let cause =
                format!("the Helper has not refused job {job}: it cannot be reached (see `task check`)");
            return Err(ApiError(StatusCode::CONFLICT, cause));
        }
        if info.reports < 2 {
            return Err(ApiError(StatusCode::CONFLICT, format!("job {job} has only one report")));
        }
        if accept_risk && info.in_doubt {
            self.note_risk(info.lane, job).await?;
        }
        let halves = [(); 2].map(|()| JobId(rand::random()));
        let split = lane::SplitJob { id: job, halves, even_in_doubt: accept_risk };
        // A lane knows no tokens, and the steps above may have taken seconds.
        let revision =
            super::tasks::record_of(&self.confirm_admin().await?.metadata, task)?.closed.revision();
        let order = lane::SplitJobUnlessRevised { split, task, revision };
        let is_halved = self
            .node
            .propose(info.lane, &order)
            .await?
            .ok_or(TransientError::Busy("the task has just changed"))?;
        if !is_halved && self.job(info.lane, job).await?.is_some() {
            let cause = format!(
                "job {job} has been sent, so the Helper may have counted it: splitting could lose the batch. Ask the \
                 Helper's operator, and pass --accept-risk only if the Helper cannot have taken the job"
            );
            return Err(ApiError(StatusCode::CONFLICT, cause));
        }
        Ok(is_halved)
    }
}
