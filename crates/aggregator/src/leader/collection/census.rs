//! Counts a task's reports in every lane, once for all of the batches and pollers that wait on them.
//!
//! One census answers for any interval, so the cost of waiting does not grow with the number of collection jobs.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use dap::{Bucket, Interval, Time};
use futures::future::join_all;
use state::{GroupId, TaskKey, aggregates::ReadLedger};
use tokio::time::{Instant, sleep_until};

use crate::{
    core::{Core, metadata::KnownTask},
    error::TransientError,
    settings::FULL_RATE_POLLERS,
};

/// While callers keep coming, a node counts one task no more often than this.
const CENSUS_GAP: Duration = Duration::from_millis(200);
/// How long after the Leader has stopped admitting an interval's reports the last of them may still be stored. It
/// covers an upload's wait for a lane, and nodes that differ a little on the time or hear late that a task has ended.
const IN_FLIGHT_SECS: u64 = 20;

/// The reports of an interval that count towards its minimum size, or still may.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fill {
    pub aggregated: u64,
    pub pending: u64,
}

impl Fill {
    /// Whether it is below the task's minimum, and has no report left to verify.
    ///
    /// Collectors are told this, so it must not depend on how many reports are pending. Anyone can add to those, with
    /// uploads that will be rejected, and the number that changed the answer would give away the count.
    pub(crate) fn is_short(&self, task: &KnownTask) -> bool {
        self.pending == 0 && self.aggregated < task.dap().min_batch_size
    }
}

/// When every report of `interval` that the Leader will ever acknowledge has been stored.
pub(crate) fn last_report_at(task: &KnownTask, interval: Interval) -> Time {
    let too_old_at = task.settings.admits_until(Bucket(interval.end.0.saturating_sub(1)));
    task.ends_at.map_or(too_old_at, |end| end.min(too_old_at)).plus(IN_FLIGHT_SECS)
}

/// One task's counts, from the lanes that answered. The counts of aggregated reports only grow, so these are a floor.
pub(crate) struct Census {
    /// When the lanes were asked.
    pub began_at: Instant,
    /// Whether every lane that was asked has answered.
    pub is_whole: bool,
    lanes: Vec<GroupId>,
    /// For each bucket with reports, the fill of it and all earlier buckets together.
    running_totals: BTreeMap<Bucket, Fill>,
}

impl Census {
    pub(crate) fn fill(&self, interval: Interval) -> Fill {
        let before =
            |edge| self.running_totals.range(..edge).next_back().map_or(Fill::default(), |(_, &fill)| fill);
        let start = before(interval.start);
        let end = before(interval.end);
        Fill { aggregated: end.aggregated - start.aggregated, pending: end.pending - start.pending }
    }

    /// Checks that no lane is missing, not even one that this node had not heard of. Only then can it show that an
    /// interval is short.
    pub(crate) async fn check_complete(&self, core: &Core) -> Result<(), TransientError> {
        match core.refresh().await?.metadata.placement.lanes().find(|lane| !self.lanes.contains(lane)) {
            Some(lane) => Err(TransientError::local(format!("{lane} has not given its counts"))),
            None => Ok(()),
        }
    }
}

/// The latest census of one task. It is locked while the next is taken.
type Slot = tokio::sync::Mutex<Option<Arc<Census>>>;

/// Lets callers that want a census of one task at about the same time share it (single flight).
pub(crate) struct Censuses {
    core: Arc<Core>,
    slots: parking_lot::Mutex<BTreeMap<TaskKey, Weak<Slot>>>,
}

impl Censuses {
    pub(crate) fn new(core: &Arc<Core>) -> Self {
        Self { core: core.clone(), slots: Default::default() }
    }

    /// A census that began after this call did, so each lane in it has counted every report acknowledged before.
    pub(crate) async fn take(&self, task: TaskKey) -> Result<Arc<Census>, TransientError> {
        let called_at = Instant::now();
        let slot = self.slot(task);
        let mut latest = slot.lock().await;
        match &*latest {
            Some(census) if census.began_at > called_at => return Ok(census.clone()),
            Some(census) => {
                sleep_until(census.began_at + self.core.spaced(CENSUS_GAP, FULL_RATE_POLLERS)).await
            }
            None => {}
        }
        let census = Arc::new(count(&self.core, task).await?);
        *latest = Some(census.clone());
        Ok(census)
    }

    /// A slot lives only while somebody waits on it.
    fn slot(&self, task: TaskKey) -> Arc<Slot> {
        let mut slots = self.slots.lock();
        let held = slots.entry(task).or_default();
        let slot = held.upgrade().unwrap_or_default();
        *held = Arc::downgrade(&slot);
        slot
    }
}

async fn count(core: &Core, task: TaskKey) -> Result<Census, TransientError> {
    let began_at = Instant::now();
    let asked = Vec::from_iter(core.metadata_and_time()?.0.metadata.placement.lanes());
    let query = ReadLedger { task };
    let ledgers = join_all(asked.iter().map(|&lane| core.read(lane, &query))).await;
    let is_whole = ledgers.iter().all(Result::is_ok);
    let mut lanes = Vec::new();
    let mut fills = BTreeMap::<Bucket, Fill>::new();
    for (lane, ledger) in asked.into_iter().zip(ledgers) {
        let Ok(ledger) = ledger else { continue };
        lanes.push(lane);
        for (bucket, counts) in ledger {
            let fill = fills.entry(bucket).or_default();
            fill.aggregated += counts.aggregated;
            fill.pending += counts.pending;
        }
    }
    let mut total = Fill::default();
    for fill in fills.values_mut() {
        total =
            Fill { aggregated: total.aggregated + fill.aggregated, pending: total.pending + fill.pending };
        *fill = total;
    }
    Ok(Census { began_at, is_whole, lanes, running_totals: fills })
}
