//! Sends a lane its requests about jobs, in the newest format that the cluster has reached.
//!
//! Everything else in the driver works with the current types. At format 1 the lane lists each queue apart, so the
//! jobs that are cut from its answer have one bucket, and convert to the requests of that format.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use dap::JobId;
use state::{
    Command, Format, GroupId, Several, TaskKey,
    lane::{
        Backlog, CreateJob, FinishJob, Job, Move, NoteRefusal, ReadJob, ReadOldest, ReadWork, Source,
        TaskWork,
        v1::{self, NeedsLaterFormat},
    },
};

use crate::{batching::proposals::ProposalBatcher, core::Core, error::TransientError};

impl From<NeedsLaterFormat> for TransientError {
    fn from(_: NeedsLaterFormat) -> Self {
        Self::NotRaised(Format::V2)
    }
}

/// Which replica of a lane answers.
#[derive(Clone, Copy)]
pub enum Replica {
    /// This node's, which may be behind.
    Local,
    /// One that holds every committed entry.
    Current,
}

/// Typed requests about a lane's jobs, which hide the difference between format versions.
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
        if self.core.format() > Format::V1 {
            return self.ask_replica(replica, lane, &query).await;
        }
        let ReadWork { now, runs_per_task, asked } = query;
        let work = self.ask_replica(replica, lane, &v1::ReadWork { now, runs_per_task, asked }).await?;
        Ok(work.into_iter().map(|(task, work)| (task, work.into())).collect())
    }

    /// The job with this ID, unless it is not open in `lane`.
    pub async fn open_job(
        &self,
        replica: Replica,
        lane: GroupId,
        id: JobId,
    ) -> Result<Option<Job>, TransientError> {
        if self.core.format() > Format::V1 {
            return self.ask_replica(replica, lane, &ReadJob(id)).await;
        }
        Ok(self.ask_replica(replica, lane, &v1::ReadJob(id)).await?.map(Job::from))
    }

    /// What lies furthest back in the log of this node's replica, whose backlog is given.
    pub(super) async fn oldest_in(
        &self,
        lane: GroupId,
        backlog: &Backlog,
    ) -> Result<Option<Source>, TransientError> {
        if self.core.format() > Format::V1 {
            return self.core.read_stale(lane, &ReadOldest).await;
        }
        Ok(backlog.oldest.map(Source::from))
    }

    /// Makes a job. The lane counts its first send only with `counts_send`.
    pub(super) async fn create_job(
        &self,
        lane: GroupId,
        command: &CreateJob,
        counts_send: bool,
    ) -> Result<Option<Job>, TransientError> {
        let take_back = (!counts_send).then_some(NoteRefusal { id: command.id, may_have_acted: false });
        if self.core.format() > Format::V1 {
            return self.propose_before(lane, command, take_back).await;
        }
        Ok(self.propose_before(lane, &v1::CreateJob::try_from(command)?, take_back).await?.map(Job::from))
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

    /// Records a job's outcome. Returns whether the job was still open.
    pub(super) async fn finish_job(
        &self,
        lane: GroupId,
        outcome: &FinishJob,
    ) -> Result<bool, TransientError> {
        if self.core.format() > Format::V1 {
            return self.proposals.propose(lane, outcome).await;
        }
        self.proposals.propose(lane, &v1::FinishJob::try_from(outcome)?).await
    }

    /// Copies pending reports to the end of the log. Returns whether the lane took the copy.
    pub(super) async fn move_reports(
        &self,
        lane: GroupId,
        command: Move,
        body: Bytes,
    ) -> Result<bool, TransientError> {
        if self.core.format() > Format::V1 {
            return self.core.propose_with(lane, &command, body).await;
        }
        let Move { source, sections } = command;
        self.core.propose_with(lane, &v1::Move { source: source.try_into()?, sections }, body).await
    }
}
