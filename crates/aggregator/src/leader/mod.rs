//! The Leader: the operator that takes uploads, and drives aggregation and collection with the Helper.
//!
//! A report meets its modules in this order:
//!
//! 1. `upload` checks it and stores it in a lane's log. Any node does this, and then answers the client.
//! 2. `aggregation` puts it in a job, verifies it together with the Helper, and adds it to its bucket's sum. This
//!    runs on the lane's leader.
//! 3. `collection` seals the batch that a collector asks for, and stores both operators' shares of its sum. This
//!    runs on control's leader.
//!
//! The last two reach the Helper through `peer`. Stored reports are read back by `log_reader`, for jobs and for a
//! `sample`. `witness` asks the Helpers for their time, when the cluster's own is in doubt.

pub(crate) mod aggregation;
pub(crate) mod collection;
mod deadlines;
mod log_reader;
pub(crate) mod peer;
pub(crate) mod sample;
pub(crate) mod upload;
mod witness;

use std::sync::Arc;

use state::{GroupId, GroupKind};
use tokio::{task::JoinSet, time::Instant};

use self::{
    aggregation::{
        attempt::JobContext, lane_driver::drive_lane, places::settle_after_jobs, write_off::write_off_missing,
    },
    collection::{batch_driver::BatchContext, census::Censuses, watcher::drive_batches_of_all_lanes},
};
use crate::{batching::rounds::Rounds, core::Core, limits::throttle::Throttles};

pub use self::{
    aggregation::lane_client::{LaneClient, Replica},
    collection::{helper_share::NoShare, jobs::CollectionJobs, progress::CollectionState, refetch::refetch},
    peer::{
        client::{Call, CallResult, HelperClient, PeerError, Purpose, addresses_of},
        finding::{Agreement, Difference, Finding},
        launch::{Launcher, Offered, Verdict},
        prober::{Prober, usable_key},
    },
    upload::{
        handler::{CheckedUpload, PendingWrite, UploadOutcome, Uploads},
        refusals::RefusalCounter,
        uncounted::uncounted,
    },
};
pub use crate::limits::throttle::UploadCredit;

/// The state that only a Leader node has.
pub struct Leader {
    /// Takes reports from clients.
    pub uploads: Uploads,
    /// Takes requests from collectors.
    pub collection_jobs: CollectionJobs,
    /// Offers tasks to the Helpers that have an agreement.
    pub launcher: Launcher,
    jobs: Arc<JobContext>,
    batches: Arc<BatchContext>,
    started_at: Instant,
}

impl Leader {
    pub(crate) fn new(core: &Arc<Core>) -> Self {
        let throttles = Arc::new(Throttles::default());
        let helper = Arc::new(HelperClient::new(core));
        core.spawn(peer::greeting::greet_helpers(helper.clone()));
        core.spawn(witness::ask_while_in_doubt(helper.clone()));
        let censuses = Arc::new(Censuses::new(core));
        Self {
            uploads: Uploads::new(core, &throttles),
            collection_jobs: CollectionJobs::new(&helper, &censuses),
            launcher: Launcher::new(&helper),
            jobs: Arc::new(JobContext::new(core, &helper, &throttles)),
            batches: Arc::new(BatchContext::new(helper, censuses)),
            started_at: Instant::now(),
        }
    }

    /// Reads the aggregation jobs that are open in the lanes.
    pub fn lanes(&self) -> &LaneClient {
        &self.jobs.lanes
    }

    /// Sends requests to the tasks' Helpers.
    pub fn helper_client(&self) -> &HelperClient {
        &self.jobs.helper
    }

    pub(crate) fn rounds(&self) -> &Rounds {
        self.jobs.claims.rounds()
    }

    /// Starts the drivers that run while this node leads `group`. They end when the set is dropped.
    pub(crate) fn drive(&self, group: GroupId) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        match group.kind() {
            GroupKind::Control => {
                let bulk = self.jobs.core.env.platform.bulk_runtime();
                tasks.spawn_on(drive_batches_of_all_lanes(self.batches.clone(), self.started_at), &bulk);
                tasks.spawn_on(peer::watch::watch_helpers(self.jobs.helper.clone()), &bulk);
            }
            GroupKind::Lane => {
                tasks.spawn(deadlines::warn_of_deadlines(self.jobs.core.clone(), group));
                tasks.spawn(drive_lane(self.jobs.clone(), group));
                tasks.spawn(settle_after_jobs(self.jobs.clone(), group));
                tasks.spawn(write_off_missing(self.jobs.core.clone(), group));
            }
            GroupKind::Shard => {}
        }
        tasks
    }
}
