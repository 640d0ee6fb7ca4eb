//! The Helper: the operator that verifies and adds up its shares when the Leader asks.
//!
//! It has no drivers. Every step is the answer to a request, and any node can answer any request:
//!
//! 1. `aggregation` verifies a job's reports, claims their IDs, and commits verdicts and sums together.
//! 2. `release` frees the IDs of reports that were too early, for a later job.
//! 3. `gate` tells the Leader what has become of a job, or cancels it.
//! 4. `aggregate_share` checks a batch, seals it, and encrypts its sum to the collector.

mod aggregate_share;
mod aggregation;
mod gate;
mod release;

use std::sync::Arc;

use tokio::sync::Mutex;

use self::aggregate_share::release_share;
use crate::{
    batching::rounds::Rounds,
    core::{
        Core,
        metadata::{KnownTask, MetadataCache},
    },
    error::RequestError,
    readiness::{Readiness, ShardProbes},
};

pub use self::{
    aggregate_share::AggregateShare,
    aggregation::{AggregationJobs, JobResponse},
};

/// The state that only a Helper node has.
pub struct Helper {
    /// Verifies and adds up the reports that the Leader sends.
    pub aggregation_jobs: AggregationJobs,
    core: Arc<Core>,
    probes: Mutex<ShardProbes>,
}

impl Helper {
    pub(crate) fn new(core: &Arc<Core>) -> Self {
        Self { aggregation_jobs: AggregationJobs::new(core), core: core.clone(), probes: Mutex::default() }
    }

    /// Answers the Leader's request for this operator's share of a batch, and seals the batch.
    pub async fn aggregate_share(
        &self,
        task: &Arc<KnownTask>,
        body: &[u8],
    ) -> Result<AggregateShare, RequestError> {
        release_share(&self.core, task, body).await
    }

    pub(crate) fn rounds(&self) -> &Rounds {
        self.aggregation_jobs.claims.rounds()
    }

    /// Whether the shards would take a job's entries now.
    pub(crate) async fn readiness(&self, cache: &MetadataCache) -> Readiness {
        self.probes.lock().await.readiness(&self.core, cache).await
    }
}
