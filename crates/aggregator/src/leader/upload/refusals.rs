//! Counts the uploads that this node turns away, and writes the counts to a lane for the ledger.
//!
//! The reply to a final refusal [waits](RefusalCounter::settle) until its count is written, so a crash loses none that a
//! client has seen. Counts of 503s wait in memory for about a second. While the lanes' disks are down to their reserve,
//! all counts wait for room, and no reply waits for them. None is written twice: see [`state::refusals`].

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use dap::{Bucket, Reason, Time};
use futures::future::join_all;
use parking_lot::Mutex;
use state::{
    GroupId, TaskKey,
    control::TaskSettings,
    refusals::{CountRefusals, RefusalCounts, RefusalReason},
};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    core::{Core, metadata::KnownTask},
    error::TransientError,
};

/// Clients choose their timestamps, so a refusal gets a ledger row of its own only this many buckets before the
/// oldest that the task admits, and [`BUCKETS_AHEAD`] after the newest.
const BUCKETS_BEHIND: u64 = 1000;
/// See [`BUCKETS_BEHIND`].
const BUCKETS_AHEAD: u64 = 24;
/// Nor does it get one further back than this many buckets, however short they are.
const MAX_BUCKETS_BACK: u64 = 20_000;
/// With this many counts unwritten, a refusal joins another bucket's count for its task and reason. That bounds
/// the node's memory and the size of an entry.
const MAX_UNWRITTEN: usize = 16_384;
/// The least time between two writes that replies wait for. Anybody can cause refusals, so many must share one.
const SETTLE_GAP: Duration = Duration::from_millis(10);
/// The longest that a reply waits for its count to be written.
const SETTLE_WITHIN: Duration = Duration::from_secs(1);

/// This node's counts of refused uploads that no lane is known to hold yet.
pub struct RefusalCounter {
    core: Arc<Core>,
    unwritten: Mutex<RefusalCounts>,
    /// The last write has failed.
    is_behind: AtomicBool,
    /// How many writes have begun.
    writes_begun: AtomicU64,
    /// The number of the last write that replies have waited for, and when it began. Held during the next.
    settled: tokio::sync::Mutex<Option<(u64, Instant)>>,
    /// Held during a write, so that there is one at a time.
    outbox: tokio::sync::Mutex<Outbox>,
}

/// Counts on their way to lanes. Each lot has a sender and a number, so a lane can ignore a repeat.
#[derive(Default)]
struct Outbox {
    sender: Option<[u8; 16]>,
    lots_made: u64,
    /// The lot that each lane has not yet answered. It may have been added there, so it goes nowhere else.
    unanswered: BTreeMap<GroupId, CountRefusals>,
}

impl RefusalCounter {
    pub(super) fn new(core: &Arc<Core>) -> Self {
        Self {
            core: core.clone(),
            unwritten: Mutex::default(),
            is_behind: AtomicBool::new(false),
            writes_begun: AtomicU64::new(0),
            settled: Default::default(),
            outbox: Default::default(),
        }
    }

    /// Counts one refused upload. `time` is its report's timestamp, if the body was read that far.
    pub fn count(&self, task: &KnownTask, time: Option<Time>, reason: RefusalReason) {
        // A node that has just started may know its tasks before it knows the time.
        let now = self.core.now().or_else(|| self.core.cache()?.metadata.watermark).unwrap_or_default();
        let is_junk = time.is_none() && reason == RefusalReason::Report(Reason::InvalidMessage);
        self.core.losses.note_refused(task.key, reason, is_junk);
        self.add(task.key, ledger_bucket(&task.settings, time, now), reason);
    }

    /// Counts one refused upload in a bucket that the task has admitted.
    pub(crate) fn count_in(&self, task: TaskKey, bucket: Bucket, reason: RefusalReason) {
        self.core.losses.note_refused(task, reason, false);
        self.add(task, bucket, reason);
    }

    fn add(&self, task: TaskKey, bucket: Bucket, reason: RefusalReason) {
        let mut counts = self.unwritten.lock();
        let mut key = (task, reason, bucket);
        if counts.len() >= MAX_UNWRITTEN && !counts.contains_key(&key) {
            let mut similar = counts.range((task, reason, Bucket(0))..=(task, reason, Bucket(u64::MAX)));
            key = similar.next_back().map_or(key, |(&other, _)| other);
        }
        *counts.entry(key).or_default() += 1;
    }

    /// Waits until every count so far has been written, unless writes are failing. Callers share one write (group commit).
    pub async fn settle(&self) {
        let too_early = self.writes_begun.load(SeqCst);
        let write = async {
            let mut settled = self.settled.lock().await;
            match *settled {
                Some((number, _)) if number > too_early => return,
                Some((_, began)) => sleep_until(began + SETTLE_GAP).await,
                None => {}
            }
            let next = (self.writes_begun.load(SeqCst) + 1, Instant::now());
            _ = self.write().await;
            *settled = Some(next);
        };
        if !self.is_behind() {
            _ = timeout(SETTLE_WITHIN, write).await;
        }
    }

    /// Writes every count so far to the ledger.
    pub(crate) async fn write(&self) -> Result<(), TransientError> {
        let mut outbox = self.outbox.lock().await;
        self.writes_begun.fetch_add(1, SeqCst);
        self.fill_outbox(&mut outbox);
        let sends =
            outbox.unanswered.iter().map(async |(&lane, lot)| (lane, self.core.propose(lane, lot).await));
        let mut outcome = Ok(());
        for (lane, reply) in join_all(sends.collect::<Vec<_>>()).await {
            match reply {
                Ok(is_counted) => {
                    if !is_counted {
                        tracing::warn!(%lane, "counts of refused uploads waited too long to be written");
                    }
                    outbox.unanswered.remove(&lane);
                }
                Err(error) => outcome = Err(error),
            }
        }
        self.is_behind.store(outcome.is_err(), Relaxed);
        outcome
    }

    /// Whether the ledger lacks some of this node's counts for longer than the usual second.
    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Relaxed)
    }

    /// Gives the unwritten counts to a lane that owes no answer, if possible one that this node leads.
    fn fill_outbox(&self, outbox: &mut Outbox) {
        if self.unwritten.lock().is_empty() {
            return;
        }
        let Some(cache) = self.core.cache() else { return };
        let leading = self.core.env.groups.leading();
        let free = cache.lanes.iter().filter(|lane| !outbox.unanswered.contains_key(lane));
        let lane = free.min_by_key(|lane| !leading.contains(lane));
        let Some((&lane, made_at)) = lane.zip(cache.metadata.watermark) else { return };
        let sender = *outbox.sender.get_or_insert_with(|| self.core.env.platform.random());
        let counts = std::mem::take(&mut *self.unwritten.lock());
        outbox.unanswered.insert(lane, CountRefusals { sender, number: outbox.lots_made, made_at, counts });
        outbox.lots_made += 1;
    }
}

/// The report's own bucket, unless its timestamp is unknown or wild. Then it is the bucket in which it arrived.
pub(super) fn ledger_bucket(settings: &TaskSettings, time: Option<Time>, now: Time) -> Bucket {
    let span = |buckets: u64| buckets.saturating_mul(settings.task.time_precision_secs);
    let earliest = now.minus(settings.max_report_age_secs).minus(span(BUCKETS_BEHIND));
    let earliest = earliest.max(now.minus(span(MAX_BUCKETS_BACK)));
    let latest = now.plus(TaskSettings::MAX_LEAD_SECS).plus(span(BUCKETS_AHEAD));
    settings.task.bucket_of(time.filter(|time| (earliest..=latest).contains(time)).unwrap_or(now))
}
