//! What collectors wait for, as a lane's leader knows it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use dap::{Interval, JobId};
use state::{
    GroupId, TaskKey,
    control::{PendingCollections, ReadPendingCollections},
    lane::{AwaitedBuckets, join_touching},
};
use tokio::{task::JoinSet, time::Instant};

use super::{attempt::JobContext, lane_client::Replica};
use crate::{core::Core, error::TransientError, settings::FULL_RATE_POLLERS};

/// How often it is read.
const READ_EVERY: Duration = Duration::from_secs(1);
/// A lane that has not needed to ask for this long has caught up, and forgets what it heard.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The intervals that collectors wait for, as last read from control.
///
/// A batch is sealed only once enough of it is aggregated, so a lane that is behind must take those buckets before
/// older ones. A lane in which no report waits never asks.
#[derive(Default)]
pub(super) struct CollectorDemand {
    pending: PendingCollections,
    reads: JoinSet<Option<PendingCollections>>,
    next_read: Option<Instant>,
    /// The buckets of open jobs, as far as they have been needed.
    buckets: BTreeMap<JobId, Vec<Interval>>,
}

impl CollectorDemand {
    pub(super) fn current(&mut self) -> PendingCollections {
        if let Some(Ok(Some(pending))) = self.reads.try_join_next() {
            self.pending = pending;
        }
        if self.next_read.is_some_and(|due| due.elapsed() > FORGET_AFTER) {
            self.pending.clear();
        }
        self.pending.clone()
    }

    /// Those of these open `jobs` that collectors wait for. The lane lists only the urgency of reports that are in no job yet.
    pub(super) async fn awaited_among(
        &mut self,
        context: &JobContext,
        lane: GroupId,
        jobs: Vec<(TaskKey, JobId)>,
    ) -> Result<BTreeSet<JobId>, TransientError> {
        let (mut known, mut awaited) = (std::mem::take(&mut self.buckets), BTreeSet::new());
        for (task, id) in jobs {
            let asked = AwaitedBuckets::asked(task, &self.pending);
            if asked.is_empty() {
                continue;
            }
            let buckets = match known.remove(&id) {
                Some(buckets) => buckets,
                None => {
                    let job = context.lanes.open_job(Replica::Local, lane, id).await?;
                    job.iter().flat_map(|job| &job.stretches).map(|it| it.buckets).collect()
                }
            };
            if buckets.iter().any(|&held| asked.overlaps(held)) {
                awaited.insert(id);
            }
            self.buckets.insert(id, buckets);
        }
        Ok(awaited)
    }

    /// Reads control in the background, so that jobs go on while it has no leader.
    pub(super) fn update(&mut self, core: &Arc<Core>) {
        if self.reads.is_empty() && self.next_read.is_none_or(|due| due <= Instant::now()) {
            self.next_read = Some(Instant::now() + core.spaced(READ_EVERY, FULL_RATE_POLLERS));
            let core = core.clone();
            self.reads.spawn(async move {
                core.read(GroupId::CONTROL, &ReadPendingCollections).await.ok().map(join_touching)
            });
        }
    }
}
