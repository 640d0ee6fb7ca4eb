//! Judges results and ledgers against the history, and at the end of a run demands progress.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use aggregator::{AlarmKind, LedgerRow};
use bytes::Bytes;
use client::Batch;
use crypto::Forgery;
use dap::{Bucket, Interval, Problem, ProblemType, Reason};
use futures::future::join_all;
use state::{
    BucketState,
    aggregates::Counts,
    control::{Advance, TaskSettings},
};
use tokio::time::{Instant, sleep};

use super::{
    Cluster, Mark, Sim, TaskInfo, Weather,
    history::{Fate, Record},
    keeping::Asked,
    until,
};

impl Sim {
    /// Ends every fault, demands that all work finishes, and checks where each report ended.
    pub async fn finish(&self) {
        self.finish_after(Duration::ZERO).await;
    }

    /// Like [`Self::finish`], after faults that may have held the Leader's watermark back for this long.
    pub async fn finish_after(&self, outage: Duration) {
        self.heal();
        until("every node is ready", async || self.leader.is_ready() && self.helper.is_ready()).await;
        let unsure = |fate: &&Fate| fate.open_uploads > 0 && !fate.acknowledged;
        let unsure = Vec::from_iter(
            self.history.record.lock().fates.values().filter(unsure).map(|it| [it.report.clone()]),
        );
        join_all(unsure.iter().map(|report| self.deliver(report))).await;
        join_all(self.tasks().iter().map(|task| self.finish_task(task))).await;
        // A batch that has expired at the Helper alone is refused until it expires here too.
        let lasting = [AlarmKind::JobRefused, AlarmKind::HelperUnavailable, AlarmKind::BatchRefused];
        let have_ended = |kinds: &[AlarmKind]| !kinds.iter().any(|&kind| self.leader.has_alarm(kind));
        // After an outage the Leader's watermark trails. That alarm alone gets the time to catch up at full pace.
        let lag = self.helper.watermark().min(self.leader.time()).minus(self.leader.watermark().0).0;
        let steps = lag.min(outage.as_secs()) / (Advance::MAX_STEP_SECS - Advance::EVERY_SECS);
        let all_end = async {
            for _ in (0..steps).take_while(|_| !have_ended(&lasting)) {
                sleep(super::secs(Advance::EVERY_SECS)).await;
            }
            until("alarms end with their causes", async || have_ended(&lasting)).await;
        };
        futures::future::join(
            until("jobs' alarms end with their causes", async || have_ended(&lasting[..2])),
            all_end,
        )
        .await;
        let results = self.history.record.lock().results.clone();
        for ((key, interval), body) in results {
            self.check_result(&self.task(key.0 as usize - 1), interval, &body);
        }
    }

    pub fn heal(&self) {
        *self.env.weather.lock() = Weather::default();
        self.wire.heal();
        self.leader.heal();
        self.helper.heal();
    }

    async fn finish_task(&self, task: &Arc<TaskInfo>) {
        self.drain(task).await;
        if task.dap.is_leader_selected() {
            self.collect_every_batch(task).await;
        } else {
            self.collect_every_interval(task).await;
        }
        let ledgers = until("the ledgers stand still", async || {
            let before = self.drain(task).await;
            let helpers = self.ledger(&self.helper, task).await;
            (before == self.ledger(&self.leader, task).await).then_some([before, helpers])
        });
        self.check_ledgers(task, ledgers.await);
        self.check_refusals(task).await;
    }

    async fn collect_every_interval(&self, task: &Arc<TaskInfo>) {
        // Nobody is asking now, and some have deleted their jobs.
        until("every sealed batch has a result", async || {
            let waits = |row: &LedgerRow| {
                row.state == BucketState::Sealed && !self.may_have_expired(task, bucket(task, row))
            };
            !self.ledger(&self.leader, task).await.iter().any(waits)
        })
        .await;
        let intervals: BTreeSet<_> = {
            let record = self.history.record.lock();
            let asked =
                record.asked.iter().filter(|(key, _)| *key == task.key).map(|(_, interval)| *interval);
            let used = record.fates.keys().filter(|key| key.0 == task.key).map(|key| Interval::of(key.2));
            asked
                .chain(used)
                .filter(|&interval| record.accepted_in(task.key, interval) >= task.dap.min_batch_size)
                .collect()
        };
        join_all(intervals.into_iter().map(async |interval| {
            if let Err(problem) = self.collect(task, interval).await {
                self.check_failure(task, interval, &problem);
            }
        }))
        .await;
    }

    /// Waits until no report of the task is pending, and returns the Leader's ledger.
    pub async fn drain(&self, task: &Arc<TaskInfo>) -> Vec<LedgerRow> {
        let mut prompted = Instant::now();
        until("nothing is pending", async || {
            let ledger = self.ledger(&self.leader, task).await;
            if ledger.iter().all(|row| row.counts.pending == 0) {
                return Some(ledger);
            }
            // A report that is refused alone stays until the Helper accepts another job.
            if !self.wire.poison.lock().is_empty() && prompted.elapsed() > Duration::from_secs(12) {
                prompted = Instant::now();
                // A report that is too early for the Helper would itself stay pending.
                let time = self.leader.time().min(self.helper.time().plus(TaskSettings::MAX_LEAD_SECS / 2));
                for id in self.leader.ids() {
                    self.upload(id, &self.reports(task, time, 1)).await;
                }
            }
            sleep(Duration::from_millis(300)).await;
            None
        })
        .await
    }

    pub async fn ledger(&self, cluster: &Cluster, task: &TaskInfo) -> Vec<LedgerRow> {
        let rows = until("a ledger is read", async || cluster.any_node()?.ledger(task.key).await.ok()).await;
        for LedgerRow { counts, .. } in &rows {
            let Counts { stored, aggregated, rejected, duplicate, expired, pending } = counts;
            let placed = aggregated + rejected.values().sum::<u64>() + duplicate + expired + pending;
            assert_eq!(*stored, placed, "the {}'s ledger does not balance: {counts:?}", cluster.role);
        }
        rows
    }

    /// A cluster's ledger for the task, over all buckets.
    pub async fn counts(&self, cluster: &Cluster, task: &TaskInfo) -> Counts {
        let mut total = Counts::default();
        self.ledger(cluster, task).await.iter().for_each(|row| total.add(&row.counts));
        total
    }

    pub(super) fn may_have_expired(&self, task: &TaskInfo, bucket: Bucket) -> bool {
        self.latest_time() >= task.settings.expires_at(bucket)
    }

    fn may_be_forgotten(&self, task: &TaskInfo, bucket: Bucket) -> bool {
        self.latest_time() >= task.settings.remembers_until(bucket)
    }

    /// A collection fails only if its interval overlaps another batch, has expired, is short for good, or has outlived
    /// `keep_results`.
    pub fn check_failure(&self, task: &TaskInfo, interval: Interval, problem: &Problem) {
        let record = self.history.record.lock();
        let overlaps =
            |&(key, other): &(_, Interval)| key == task.key && other != interval && other.overlaps(&interval);
        let is_too_old = self.latest_time() >= task.settings.admits_until(Bucket(interval.end.0 - 1));
        // A Helper forgets its verdicts with their bucket, so a Leader that has missed them drops those reports.
        let is_kept = |fate: &&Fate| self.helper.watermark() < task.settings.expires_at(fate.report.bucket());
        let accepted = record.fates_in(task.key, interval).filter(|fate| fate.is_accepted());
        let is_short = (accepted.filter(is_kept).count() as u64) < task.dap.min_batch_size;
        if problem.is(ProblemType::InvalidBatchSize) && is_too_old && is_short {
            self.env.mark(Mark::BatchGivenUp);
        } else if problem.is(ProblemType::BatchOverlap) && record.asked.iter().any(overlaps) {
            self.env.mark(Mark::BatchOverlapped);
        } else if problem.is(ProblemType::BatchInvalid) && self.may_have_expired(task, interval.start) {
            self.env.mark(Mark::BatchExpired);
        } else if !self.is_rightly_deleted(task, Asked::Interval(interval), problem) {
            panic!("collecting {interval:?} fails without cause: {problem}");
        }
    }

    pub(super) fn check_result(&self, task: &TaskInfo, interval: Interval, body: &Bytes) -> Batch {
        let (batch, mut record) = (task.open(interval, body), self.history.record.lock());
        let first = record.results.entry((task.key, interval)).or_insert(body.clone());
        assert!(first == body, "P3: {interval:?} has two results");
        let overlaps =
            |&(key, other): &(_, Interval)| key == task.key && other != interval && other.overlaps(&interval);
        assert!(!record.results.keys().any(overlaps), "P1: {interval:?} overlaps another batch");
        assert!(batch.count >= task.dap.min_batch_size, "P3: a batch of {} is released", batch.count);
        let grace_ends = task.dap.start_of(interval.end).plus(task.dap.time_precision_secs / 60);
        assert!(task.settings.collect_early || self.latest_time() >= grace_ends, "R11: a batch closed early");

        let mut truth = Batch { count: 0, totals: vec![0; task.addends(0).len()], ..batch };
        let mut buckets = BTreeSet::new();
        for fate in record.fates_in(task.key, interval) {
            self.check_not_lost(&record, fate);
            if fate.is_accepted() {
                truth.count += 1;
                truth
                    .totals
                    .iter_mut()
                    .zip(task.addends(fate.report.counter))
                    .for_each(|(total, it)| *total += it);
                buckets.insert(fate.report.bucket());
            }
        }
        truth.span = buckets.into_iter().map(Interval::of).reduce(Interval::spanning).unwrap_or(interval);
        if let Some(scales) = task.dap.noise_scales() {
            let is_near =
                |at: usize| batch.totals[at].abs_diff(truth.totals[at]) as f64 <= 20.0 * scales[at].stddev();
            assert!((0..truth.totals.len()).all(is_near), "P2: no noise explains {batch:?}");
            truth.totals.clone_from(&batch.totals);
        }
        assert_eq!(batch, truth, "P2: the result for {interval:?} is not the sum of its reports");
        batch
    }

    /// An acknowledged report has the Helper's verdict, unless the Leader had cause to reject it.
    fn check_not_lost(&self, record: &Record, Fate { report, acknowledged, verdict, .. }: &Fate) {
        let has_cause = report.forgery == Some(Forgery::LeaderUndecryptable)
            || record.abandons_keyless && record.keyless.contains(&report.id)
            || record.destroyed.contains(&report.id)
            || self.wire.poison.lock().contains(&report.id)
            || self.may_be_forgotten(&report.task, report.bucket())
            || record.twins(report).any(Fate::may_be_stored);
        // "Too early" is no final verdict.
        let has_verdict = verdict.is_some_and(|verdict| verdict != Err(Reason::ReportTooEarly));
        assert!(!acknowledged || has_verdict || has_cause, "P1: acknowledged report {} is lost", report.id);
    }

    fn check_ledgers(&self, task: &TaskInfo, ledgers: [Vec<LedgerRow>; 2]) {
        let record = self.history.record.lock();
        let made = record.fates.keys().filter(|key| key.0 == task.key).map(|key| key.2);
        let listed = ledgers.iter().flatten().map(|row| bucket(task, row));
        let ended = self.batches_that_may_have_ended(&record, task);
        for this in made.chain(listed).collect::<BTreeSet<_>>() {
            let [leader, helper] = ledgers.each_ref().map(|rows| {
                let row = rows.iter().find(|row| bucket(task, row) == this);
                row.map_or_else(Counts::default, |row| row.counts.clone())
            });
            let fates = Vec::from_iter(record.fates_in(task.key, Interval::of(this)));
            fates.iter().for_each(|fate| self.check_not_lost(&record, fate));
            let count =
                |which: &dyn Fn(&Fate) -> bool| fates.iter().filter(|fate| which(fate)).count() as u64;
            let is_alone = |fate: &Fate| !record.twins(&fate.report).any(Fate::may_be_stored);
            let (distinct, what) =
                (leader.stored - leader.duplicate, format!("{this:?}: {leader:?}, {helper:?}"));
            assert!(
                leader.stored >= count(&|fate| fate.acknowledged),
                "P1: an upload is in no count. {what}"
            );
            assert!(
                distinct >= count(&|fate| fate.acknowledged && is_alone(fate)),
                "P1: a false duplicate. {what}"
            );
            if self.may_have_expired(task, this) {
                continue;
            }
            let of_ended = count(&|it| it.is_accepted() && it.batch().is_some_and(|id| ended.contains(&id)));
            assert!(leader.expired.max(helper.expired) <= of_ended, "R10: expired early. {what}");
            let own = u64::from(record.own_reports.get(&task.key).is_some_and(|it| it.1 == this));
            assert_eq!(
                [&leader, &helper].map(|counts| counts.aggregated + counts.expired),
                [0, own].map(|more| count(&Fate::is_accepted) + more),
                "P1, P2: {what}"
            );
            if self.may_be_forgotten(task, this) {
                continue;
            }
            assert!(distinct <= count(&Fate::may_be_stored), "P1, R2: more reports than uploads. {what}");
            for reason in Reason::ALL {
                let listed = leader.rejected.get(&reason).copied().unwrap_or(0);
                let by_helper = count(&|fate| fate.verdict == Some(Err(reason)));
                let by_leader =
                    count(&|fate| fate.verdict.is_none() && self.leaders_reason(fate) == Some(reason));
                assert!((by_helper..=by_helper + by_leader).contains(&listed), "P1: {reason}. {what}");
            }
        }
    }

    fn leaders_reason(&self, Fate { report, .. }: &Fate) -> Option<Reason> {
        match report.forgery {
            Some(Forgery::LeaderUndecryptable) => Some(Reason::HpkeDecryptError),
            _ => self.wire.poison.lock().contains(&report.id).then_some(Reason::InvalidMessage),
        }
    }
}

fn bucket(task: &TaskInfo, row: &LedgerRow) -> Bucket {
    task.dap.bucket_of(row.start)
}
