//! Watches the intervals that collectors wait for. It runs on control's leader.
//!
//! Each task has one watcher, which judges all of its intervals by one [census](super::census). An interval with
//! enough reports gets a [`BatchDriver`]. One that can never have enough is given up. The others cost a comparison
//! each.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use dap::{Interval, Time};
use state::{
    GroupId, TaskKey,
    control::{GiveUp, ReadPendingCollections},
};
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    batch_driver::{BatchContext, BatchDriver, Limits, wait_since},
    census::last_report_at,
};
use crate::{
    core::metadata::KnownTask, error::TransientError, failure_watch::FailureWatch,
    leader::peer::prober::Prober,
};

/// How often the list of pending collections is read, while it is short.
const PENDING_TICK: Duration = Duration::from_millis(100);
/// What each pending interval adds to that wait. It keeps the reads below a hundredth of a core.
const TICK_PER_INTERVAL: Duration = Duration::from_micros(50);
/// How often a watcher looks at the time while none of its intervals has ended.
const CLOCK_TICK: Duration = Duration::from_millis(500);
/// The time between two readings of the Helper's clock, and the time that each has.
const ASK_TIME_EVERY: Duration = Duration::from_secs(2);
/// How many batches, of all tasks, may be sealing or reading their lanes at once.
const LANE_STEPS_AT_ONCE: usize = 32;

/// Keeps one [`Watcher`] running for each task that has pending collections.
pub(crate) async fn drive_batches(context: Arc<BatchContext>) {
    let core = &context.core;
    let mut watchers = BTreeMap::new();
    let lane_steps = Arc::new(Semaphore::new(LANE_STEPS_AT_ONCE));
    let mut failures = FailureWatch::new(core, "read what collectors wait for");
    loop {
        let pending = failures.note(core.read_stale(GroupId::CONTROL, &ReadPendingCollections).await);
        let tick =
            PENDING_TICK + TICK_PER_INTERVAL * pending.as_ref().map_or(0, |pending| pending.len() as u32);
        if let Some(pending) = pending {
            let mut by_task = BTreeMap::<TaskKey, Vec<Interval>>::new();
            pending.into_iter().for_each(|(task, interval)| by_task.entry(task).or_default().push(interval));
            watchers.retain(|task, _| by_task.contains_key(task));
            for (task, intervals) in by_task {
                let (asked, _) =
                    watchers.entry(task).or_insert_with(|| Watcher::spawn(&context, task, &lane_steps));
                if **asked.borrow() != intervals {
                    asked.send_replace(intervals.into());
                }
            }
        }
        sleep(tick).await;
    }
}

/// One task's pending intervals, in order.
type Intervals = Arc<[Interval]>;

/// Watches one task's intervals, and owns their drivers.
struct Watcher {
    context: Arc<BatchContext>,
    task: TaskKey,
    limits: Arc<Limits>,
    drivers: BTreeMap<Interval, AbortOnDropHandle<()>>,
    /// The intervals that the last census was taken for.
    due: BTreeSet<Interval>,
    /// When the latest of them fell due.
    since: Instant,
    /// A time that both operators' clocks have passed, and when the Helper was last asked.
    agreed: Option<(Time, Instant)>,
}

impl Watcher {
    fn spawn(
        context: &Arc<BatchContext>,
        task: TaskKey,
        lane_steps: &Arc<Semaphore>,
    ) -> (watch::Sender<Intervals>, AbortOnDropHandle<()>) {
        let (sender, receiver) = watch::channel(Intervals::default());
        let watcher = Self {
            context: context.clone(),
            task,
            limits: Arc::new(Limits::new(lane_steps.clone())),
            drivers: BTreeMap::new(),
            due: BTreeSet::new(),
            since: Instant::now(),
            agreed: None,
        };
        (sender, AbortOnDropHandle::new(tokio::spawn(watcher.run(receiver))))
    }

    async fn run(mut self, mut pending: watch::Receiver<Intervals>) {
        let mut failures =
            FailureWatch::new(&self.context.core, format!("judge the batches of task {}", self.task.0));
        loop {
            let asked = pending.borrow_and_update().clone();
            self.drivers.retain(|interval, _| asked.binary_search(interval).is_ok());
            failures.note(self.judge(&asked).await);
            let wait =
                if self.due.is_empty() { CLOCK_TICK } else { wait_since(&self.context.core, self.since) };
            if let Ok(Err(_closed)) = timeout(wait, pending.changed()).await {
                return;
            }
        }
    }

    /// Starts a driver for each interval that is ready for one, and gives up those that never will be.
    async fn judge(&mut self, asked: &[Interval]) -> Result<(), TransientError> {
        let task = self.context.core.task(self.task).await?;
        // The time is read before the census, so that the census holds every report stored until then.
        let (_, now) = self.context.core.metadata_and_time()?;
        let proven = self.context.core.clock.proven().ok_or(TransientError::Starting)?;
        let has_ended = |interval| now >= task.settings.seals_at(interval);
        let is_final = |interval| proven >= last_report_at(&task, interval);

        let mut due = Vec::new();
        for &interval in asked {
            if self.drivers.contains_key(&interval) {
                continue;
            } else if !task.closed.is_open(interval.start) {
                self.drive(interval, None);
            } else if has_ended(interval) || is_final(interval) {
                due.push(interval);
            }
        }
        if due.iter().any(|interval| !self.due.contains(interval)) {
            self.since = Instant::now();
        }
        self.due = due.iter().copied().collect();
        if due.is_empty() {
            return Ok(());
        }

        let census = self.context.censuses.take(self.task).await?;
        let mut hopeless = Vec::new();
        for interval in due {
            let fill = census.fill(interval);
            if fill.aggregated >= task.dap().min_batch_size && has_ended(interval) {
                // A seal cannot be undone, so a step of this cluster's clocks needs the Helper's word.
                let seals_at = task.settings.seals_at(interval);
                if proven >= seals_at || self.agreed_time(&task, now).await >= seals_at {
                    self.drive(interval, Some(fill.aggregated));
                }
            } else if fill.is_short(&task) && is_final(interval) {
                hopeless.push(interval);
            }
        }
        if !hopeless.is_empty() {
            census.check_complete(&self.context.core).await?;
            self.context
                .core
                .propose(GroupId::CONTROL, &GiveUp { task: self.task, intervals: hopeless })
                .await?;
            // One of them may be asked for again before the list is next read, and is then as new.
            self.since = Instant::now();
        }
        Ok(())
    }

    /// A time that both operators' clocks have passed. It is zero if the Helper does not give its own.
    async fn agreed_time(&mut self, task: &KnownTask, now: Time) -> Time {
        if let Some((agreed, at)) = self.agreed
            && at.elapsed() < ASK_TIME_EVERY
        {
            return agreed;
        }
        let client = &*self.context.helper;
        let prober = Prober { client, task, now, timeout: ASK_TIME_EVERY };
        let (called, _) = client.at_any_address(task, |base| prober.examine(base)).await;
        let helper_time = called.outcome.ok().and_then(|finding| finding.helper_time);
        let agreed = helper_time.unwrap_or_default().min(now);
        self.agreed = Some((agreed, Instant::now()));
        agreed
    }

    fn drive(&mut self, interval: Interval, aggregated: Option<u64>) {
        let driver = BatchDriver::new(self.context.clone(), self.task, interval, aggregated);
        self.drivers.insert(interval, AbortOnDropHandle::new(tokio::spawn(driver.run(self.limits.clone()))));
    }
}
