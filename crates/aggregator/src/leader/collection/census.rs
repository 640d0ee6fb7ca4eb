//! Counts a task's reports in every lane, once for all of the batches and pollers that wait on them.
//!
//! One census answers for every interval that somebody waits on, and reads no other buckets. So its cost grows neither
//! with the number of pollers nor with the task's history.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use dap::{Bucket, Interval, Time};
use futures::future::try_join_all;
use state::{
    GroupId, TaskKey,
    aggregates::{Fill, ReadFills},
    lane::{ReadWaiting, Run, Waiting},
};
use tokio::time::{Instant, sleep, sleep_until};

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

/// When every report of `interval` that the Leader will ever acknowledge has been stored.
pub(crate) fn last_report_at(task: &KnownTask, interval: Interval) -> Time {
    let too_old_at = task.settings.admits_until(Bucket(interval.end.0.saturating_sub(1)));
    last_report_of(task).into_iter().fold(too_old_at.plus(IN_FLIGHT_SECS), Time::min)
}

/// The same for all of a task's reports, if it has an end that cannot be put off.
pub(crate) fn last_report_of(task: &KnownTask) -> Option<Time> {
    let too_old_at =
        task.dap().options.task_interval.map(|it| it.end.plus(task.settings.max_report_age_secs));
    Some(task.lasting_end.into_iter().chain(too_old_at).min()?.plus(IN_FLIGHT_SECS))
}

/// One task's counts, from the lanes that answered. The counts of aggregated reports only grow, so these are a floor.
pub(crate) struct Census {
    /// When the lanes were asked.
    pub began_at: Instant,
    /// Whether every lane that was asked has answered.
    pub is_whole: bool,
    lanes: Vec<GroupId>,
    /// The intervals that were counted.
    intervals: BTreeSet<Interval>,
    /// For each of their edges, the fill of all counted buckets before it.
    running_totals: BTreeMap<Bucket, Fill>,
}

impl Census {
    pub(crate) fn covers(&self, interval: Interval) -> bool {
        self.intervals.contains(&interval)
    }

    /// The fill of an interval that it [covers](Self::covers).
    pub(crate) fn fill(&self, interval: Interval) -> Fill {
        let [start, end] = [interval.start, interval.end].map(|edge| self.running_totals[&edge]);
        Fill {
            stored: end.stored - start.stored,
            aggregated: end.aggregated - start.aggregated,
            pending: end.pending - start.pending,
        }
    }

    /// Whether such an interval is below the task's minimum, and has no report left to verify.
    ///
    /// Collectors are told this, so it must not depend on how many reports are pending. Anyone can add to those, with
    /// uploads that will be rejected, and the number that changed the answer would give away the count.
    pub(crate) fn is_short(&self, task: &KnownTask, interval: Interval) -> bool {
        let fill = self.fill(interval);
        fill.pending == 0 && fill.aggregated < task.dap().min_batch_size
    }

    /// Returns once every report of `interval` that is pending now has ended, whatever comes meanwhile. The caller sets a
    /// limit. It fails before format 5.
    pub(crate) async fn outlast_pending(
        &self,
        core: &Core,
        task: TaskKey,
        interval: Interval,
    ) -> Result<(), TransientError> {
        let outlast = |lane| async move {
            let mut runs = pending_runs(core, lane, task, interval).await?;
            let last = runs.iter().map(|run| run.last).max().unwrap_or(0);
            // A run that was moved no longer shows where its reports were first stored.
            while runs.iter().any(|run| run.first <= last || run.moved) {
                sleep(CENSUS_GAP).await;
                runs = pending_runs(core, lane, task, interval).await?;
            }
            Ok(())
        };
        try_join_all(self.lanes.iter().copied().map(outlast)).await.map(drop)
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

/// A lane's runs, queued or in jobs, that may hold reports of `interval`.
async fn pending_runs(
    core: &Core,
    lane: GroupId,
    task: TaskKey,
    interval: Interval,
) -> Result<Vec<Run>, TransientError> {
    let stretches =
        core.read(lane, &ReadWaiting(task)).await?.into_iter().flat_map(|waiting| match waiting {
            Waiting::Run(stretch) => vec![stretch],
            Waiting::Job(job) => job.stretches,
        });
    Ok(stretches.filter(|it| it.buckets.overlaps(&interval)).map(|it| it.run).collect())
}

/// What the callers that want a census of one task share.
#[derive(Default)]
struct Slot {
    /// The intervals that the next census is to count.
    wanted: parking_lot::Mutex<BTreeSet<Interval>>,
    /// The latest census. It is locked while the next is taken.
    latest: tokio::sync::Mutex<Option<Arc<Census>>>,
}

/// Lets callers that want a census of one task at about the same time share it (single flight).
pub(crate) struct Censuses {
    core: Arc<Core>,
    slots: parking_lot::Mutex<BTreeMap<TaskKey, Weak<Slot>>>,
}

impl Censuses {
    pub(crate) fn new(core: &Arc<Core>) -> Self {
        Self { core: core.clone(), slots: Default::default() }
    }

    /// A census of `intervals` that began after this call did, so each lane in it has counted every report acknowledged
    /// before.
    pub(crate) async fn take(
        &self,
        task: TaskKey,
        intervals: &[Interval],
    ) -> Result<Arc<Census>, TransientError> {
        let called_at = Instant::now();
        let slot = self.slot(task);
        slot.wanted.lock().extend(intervals);
        let mut latest = slot.latest.lock().await;
        let covers_all = |census: &Census| intervals.iter().all(|&interval| census.covers(interval));
        match &*latest {
            Some(census) if census.began_at > called_at && covers_all(census) => return Ok(census.clone()),
            Some(census) => {
                sleep_until(census.began_at + self.core.spaced(CENSUS_GAP, FULL_RATE_POLLERS)).await
            }
            None => {}
        }
        let mut wanted = slot.wanted.lock().clone();
        wanted.extend(intervals);
        let census = Arc::new(count(&self.core, task, wanted).await?);
        slot.wanted.lock().retain(|&interval| !census.covers(interval));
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

async fn count(core: &Core, task: TaskKey, intervals: BTreeSet<Interval>) -> Result<Census, TransientError> {
    let began_at = Instant::now();
    let asked = Vec::from_iter(core.metadata_and_time()?.0.metadata.placement.lanes());
    let query = ReadFills { task, intervals: pieces(&intervals) };
    let answers = core.read_each(&asked, &query).await?;
    let is_whole = answers.iter().all(Result::is_ok);
    let (lanes, answers): (Vec<_>, Vec<_>) =
        asked.into_iter().zip(answers).filter_map(|(lane, fills)| Some((lane, fills.ok()?))).unzip();
    let (mut total, mut running_totals) = (Fill::default(), BTreeMap::new());
    for (at, piece) in query.intervals.iter().enumerate() {
        running_totals.insert(piece.start, total);
        total = answers.iter().fold(total, |total, fills| total.plus(fills[at]));
        running_totals.insert(piece.end, total);
    }
    Ok(Census { began_at, is_whole, lanes, intervals, running_totals })
}

/// The buckets of `intervals` in order, cut at every edge, so that none is read twice however they overlap.
fn pieces(intervals: &BTreeSet<Interval>) -> Vec<Interval> {
    let mut changes = BTreeMap::<Bucket, i64>::new();
    for interval in intervals {
        *changes.entry(interval.start).or_default() += 1;
        *changes.entry(interval.end).or_default() -= 1;
    }
    let mut depth = 0;
    let between = changes.iter().zip(changes.keys().skip(1)).filter_map(|((&start, change), &end)| {
        depth += change;
        (depth > 0).then_some(Interval { start, end })
    });
    between.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_buckets_that_somebody_waits_on_are_read_and_each_once() {
        let interval = |(start, end)| Interval { start: Bucket(start), end: Bucket(end) };
        let wanted = [(1, 5), (3, 7), (7, 8), (1000, 1001)].map(interval);
        assert_eq!(pieces(&wanted.into()), [(1, 3), (3, 5), (5, 7), (7, 8), (1000, 1001)].map(interval));
    }
}
