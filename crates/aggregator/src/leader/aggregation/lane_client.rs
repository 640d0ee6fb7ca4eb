//! Sends a lane its requests about jobs.

use std::{collections::BTreeMap, sync::Arc};

use dap::{Bucket, JobId, Time};
use futures::future::try_join_all;
use state::{
    Capability, Command, GroupId, Several, Stamped, TaskKey,
    lane::{
        CreateJob, CreateJobWithSizes, FinishJob, Job, NoteRefusal, ReadJob, ReadOldestMany, ReadPending,
        ReadWork, Source, TaskWork, Waiting, WaiveProof, WriteOff,
    },
    usage::Sizes,
};

use crate::{batching::proposals::ProposalBatcher, core::Core, error::TransientError};

/// Which replica of a lane answers.
#[derive(Clone, Copy)]
pub enum Replica {
    /// This node's, which may be behind.
    Local,
    /// One that holds every committed entry.
    Current,
}

/// Typed requests about a lane's jobs.
pub struct LaneClient {
    core: Arc<Core>,
    proposals: ProposalBatcher,
}

impl LaneClient {
    pub(crate) fn new(core: &Arc<Core>) -> Self {
        Self { core: core.clone(), proposals: ProposalBatcher::new(core) }
    }

    async fn ask_replica<Q: state::Query>(
        &self,
        replica: Replica,
        lane: GroupId,
        query: &Q,
    ) -> Result<Q::Reply, TransientError> {
        match replica {
            Replica::Local => self.core.read_stale(lane, query).await,
            Replica::Current => self.core.read(lane, query).await,
        }
    }

    /// The lane's open jobs and waiting runs, by task.
    pub async fn work(
        &self,
        replica: Replica,
        lane: GroupId,
        query: ReadWork,
    ) -> Result<BTreeMap<TaskKey, TaskWork>, TransientError> {
        self.ask_replica(replica, lane, &query).await
    }

    /// Rejects all of a task's reports that wait in `lane` as dropped, whatever the Helper has done with them. It is for a task that
    /// control has forgotten, which no job can finish and no expiry reaches.
    pub async fn drop_waiting(&self, lane: GroupId, task: TaskKey) -> Result<(), TransientError> {
        let query = ReadWork { now: Time(u64::MAX), runs_per_task: 0, asked: Default::default() };
        let jobs = self.work(Replica::Current, lane, query).await?.remove(&task).unwrap_or_default().jobs;
        let waive = async |id| self.core.propose(lane, &WaiveProof { id, task, revision: u64::MAX }).await;
        try_join_all(Vec::from_iter(jobs.iter().map(|job| waive(job.id)))).await?;
        let (waiting, counts) = self.core.read(lane, &ReadPending(task)).await?;
        let runs = waiting.into_iter().filter_map(|one| match one {
            Waiting::Run(stretch) => Some(stretch),
            Waiting::Job(_) => None,
        });
        let reports: u64 = counts.values().sum();
        let all = WriteOff { task, start: u64::MAX, runs: runs.collect(), counts };
        if !self.core.propose(lane, &all).await? && reports > 0 {
            return Err(TransientError::Busy("a forgotten task's reports have just been moved"));
        }
        tracing::warn!(%lane, task = task.0, reports, "a forgotten task's reports are dropped");
        Ok(())
    }

    /// The job with this ID, unless it is not open in `lane`.
    pub async fn open_job(
        &self,
        replica: Replica,
        lane: GroupId,
        id: JobId,
    ) -> Result<Option<Job>, TransientError> {
        self.ask_replica(replica, lane, &ReadJob(id)).await
    }

    /// The `count` runs and jobs that lie furthest back in the log of this node's replica.
    pub(super) async fn oldest_in(&self, lane: GroupId, count: usize) -> Result<Vec<Source>, TransientError> {
        self.core.read_stale(lane, &ReadOldestMany(count)).await
    }

    /// Makes a job. The lane counts its first send only with `counts_send`. For `duplicates`, see [`CreateJobWithSizes`].
    pub(super) async fn create_job(
        &self,
        lane: GroupId,
        command: CreateJob,
        duplicates: BTreeMap<Bucket, Sizes>,
        counts_send: bool,
    ) -> Result<Option<Job>, TransientError> {
        let take_back = (!counts_send).then_some(NoteRefusal { id: command.id, may_have_acted: false });
        if duplicates.is_empty() || !self.core.can(Capability::Format9) {
            return self.propose_before(lane, &command, take_back).await;
        }
        self.propose_before(lane, &CreateJobWithSizes(command, duplicates), take_back).await
    }

    /// Puts `command` and any `refusal` in one entry, so that no crash can part them. A refusal is not safe to
    /// repeat, so such an entry is proposed once.
    async fn propose_before<C: Command>(
        &self,
        lane: GroupId,
        command: &C,
        refusal: Option<NoteRefusal>,
    ) -> Result<C::Reply, TransientError> {
        let Some(refusal) = refusal else { return self.proposals.propose(lane, command).await };
        let both = Several(vec![self.core.encode(command)?.into(), self.core.encode(&refusal)?.into()]);
        C::decode_reply(&self.core.propose(lane, &both).await?[0]).map_err(TransientError::local)
    }

    /// Proposes a command that is safe to repeat, in an entry with others.
    pub(super) async fn propose<C: Command>(
        &self,
        lane: GroupId,
        command: &C,
    ) -> Result<C::Reply, TransientError> {
        self.proposals.propose(lane, command).await
    }

    /// Records a job's outcome. Returns whether the job was still open.
    pub(super) async fn finish_job(
        &self,
        lane: GroupId,
        outcome: &Stamped<FinishJob>,
    ) -> Result<bool, TransientError> {
        self.proposals.propose(lane, outcome).await
    }
}
