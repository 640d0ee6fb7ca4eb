//! A drill's collectors. They race the uploads, collect again, ask for overlapping batches and send late
//! reports.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use admin::api;
use anyhow::Result;
use client::{Aggregator, Client, Collector, Error, Measurement, SealedReport, http::Http};
use dap::{Bucket, Interval, Role, Task, Vdaf};
use futures::{FutureExt, StreamExt, stream};
use rand::seq::IndexedRandom;
use state::BucketState;
use tokio::{task::JoinSet, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    fleet::Content,
    history::{Collection, Event, Promise, Recorder, Released, Reply, Sent, TryKind, Upload},
    local::Local,
};

/// The time between two looks for new buckets, or at the ledger.
const POLL: Duration = Duration::from_millis(200);
/// How long a batch is waited for while the fleets run. One that takes longer is left for the end.
const LIVE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a batch that should not be released is asked for: one below its minimum size, or one that
/// overlaps another.
const SHORT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long after a bucket's end its last reports may be sent, since fleets make them ahead of time.
const STRAGGLER_SECS: u64 = 2;
/// How many batches are collected at the same time at the end.
const AT_ONCE: usize = 32;

/// The collectors of one task.
pub(super) struct Collectors {
    /// The task's position in the history.
    pub position: usize,
    task: Task,
    /// Each begins at another node.
    collectors: Vec<Collector>,
    pub client: Client,
    recorder: Arc<Recorder>,
}

impl Collectors {
    pub(super) async fn new(local: &Local, position: usize, recorder: Arc<Recorder>) -> Result<Arc<Self>> {
        let task = recorder.header.tasks[position].clone();
        let entry = local.entry(&task.name)?;
        let http = Http::new(Some(&local.leader.ca_pem()?))?;
        let mut urls: Vec<_> = local.leader.node_urls().map(|url| url + &entry.path).collect();
        let mut collectors = Vec::new();
        for _ in 0..urls.len() {
            let leader = Aggregator::new(http.clone(), &urls)?;
            collectors.push(Collector::via(task.clone(), leader, entry.credential()?.assume_confirmed())?);
            urls.rotate_left(1);
        }
        let client = local.client(&task.name)?;
        client.sharder().await?;
        Ok(Arc::new(Self { position, task, collectors, client, recorder }))
    }

    /// Collects each bucket that the fleets send to, or each selected batch, until `stop`.
    pub(super) async fn follow(self: Arc<Self>, race: f64, stop: CancellationToken) {
        if self.task.is_leader_selected() {
            let mut number = Bucket(1);
            while self.examine(number, Duration::MAX, &stop).await {
                number = number.next();
            }
            return;
        }
        let mut next = Bucket(0);
        let mut batches = JoinSet::new();
        while stop.run_until_cancelled(sleep(POLL)).await.is_some() {
            for bucket in self.recorder.buckets(self.position, next) {
                next = bucket.next();
                let this = self.clone();
                let stop = stop.clone();
                batches.spawn(async move {
                    if !rand::random_bool(race) {
                        stop.run_until_cancelled(this.uploads_ended(bucket)).await;
                    }
                    this.examine(bucket, LIVE_TIMEOUT, &stop).await;
                });
            }
            while batches.try_join_next().is_some() {}
        }
        batches.join_all().await;
    }

    async fn uploads_ended(&self, bucket: Bucket) {
        let end = self.task.start_of(bucket.next()).plus(STRAGGLER_SECS);
        while client::now() < end || self.recorder.has_uploads_under_way(self.position, bucket) {
            sleep(POLL).await;
        }
    }

    /// Once the clusters are whole: waits for `buckets` to drain, collects each, and records the ledgers.
    pub(super) async fn settle(&self, local: &Local, buckets: Interval, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        let never = CancellationToken::new();
        let ledger = async |role| {
            let admin = local.operator(role).admin()?.with_patience(patience);
            let mut rows = admin.call(&api::Ledger { task: self.task.id.to_string() }).await?;
            rows.retain(|row| buckets.contains(self.task.bucket_of(row.start)));
            anyhow::Ok(rows)
        };
        let drained = async || loop {
            let rows = ledger(Role::Leader).await?;
            if rows.iter().all(|row| row.counts.pending == 0) || Instant::now() >= deadline {
                return anyhow::Ok(rows);
            }
            sleep(POLL).await;
        };
        let rows = drained().await?;
        if let Some(size) = self.task.options.batch_size {
            // No client knows which batch has its report. With the last one filled, all of them together must hold every report.
            let valid: u64 = rows.iter().map(|row| row.counts.aggregated).sum();
            let fill = |_| self.send_late(Bucket(buckets.end.0 - 1));
            stream::iter(valid..valid.next_multiple_of(size)).for_each_concurrent(AT_ONCE, fill).await;
            drained().await?;
            let examine = async |number| _ = self.examine(Bucket(number), patience, &never).await;
            stream::iter(1..=valid.div_ceil(size)).for_each_concurrent(AT_ONCE, examine).await;
        } else {
            self.examine_buckets(rows, deadline, &never).await;
        }
        for role in [Role::Leader, Role::Helper] {
            match ledger(role).await {
                Ok(rows) => {
                    self.recorder.record(Event::ledger(
                        self.recorder.now(),
                        role,
                        self.position,
                        &self.task,
                        rows,
                    ));
                }
                Err(error) => {
                    self.recorder.breach(Promise::P5, format!("the {role} has no ledger: {error:#}"))
                }
            }
        }
        Ok(())
    }

    async fn examine_buckets(&self, rows: Vec<api::LedgerRow>, deadline: Instant, never: &CancellationToken) {
        let deadline =
            deadline.max(Instant::now()) + Duration::from_secs(self.task.time_precision_secs.min(600));
        let is_due = |row: &api::LedgerRow| {
            row.counts.aggregated >= self.task.min_batch_size || row.state != BucketState::Open
        };
        let (due, short): (Vec<_>, Vec<_>) = rows.into_iter().partition(is_due);
        let rows = short.into_iter().take(AT_ONCE / 2).chain(due);
        let examine = |row: api::LedgerRow| {
            let is_due = is_due(&row);
            let left = deadline.saturating_duration_since(Instant::now()).max(SHORT_TIMEOUT);
            self.examine(self.task.bucket_of(row.start), if is_due { left } else { SHORT_TIMEOUT }, never)
                .map(drop)
        };
        stream::iter(rows).for_each_concurrent(AT_ONCE, examine).await;
    }

    /// Collects a bucket, or the selected batch with its number, and then tries in each way to change or widen its result.
    /// Returns whether it has one.
    async fn examine(&self, bucket: Bucket, patience: Duration, stop: &CancellationToken) -> bool {
        let batch = Interval::of(bucket);
        let is_released = self.collect(batch, patience, stop).await;
        if is_released {
            if !self.task.is_leader_selected() {
                self.send_late(bucket).await;
                self.collect(Interval { end: batch.end.next(), ..batch }, SHORT_TIMEOUT, stop).await;
            }
            self.collect(batch, patience, stop).await;
        }
        is_released
    }

    /// Returns whether the batch was released.
    async fn collect(&self, interval: Interval, patience: Duration, stop: &CancellationToken) -> bool {
        let collector = self.collectors.choose(&mut rand::rng()).expect("a Leader has nodes");
        let began = self.recorder.now();
        let request = match self.task.is_leader_selected() {
            true => collector.collect_batch(interval.start.0, patience).left_future(),
            false => collector.collect(interval, patience).right_future(),
        };
        let reply = match stop.run_until_cancelled(request).await {
            Some(Ok(client::Batch { count, span, totals, .. })) => {
                Reply::Released(Released { count, span, totals })
            }
            Some(Err(Error::Reply(cause))) => Reply::Unusable(cause),
            Some(Err(error)) if !error.is_transient() => Reply::Refused(error.to_string()),
            _ => Reply::Waiting,
        };
        let is_released = matches!(reply, Reply::Released(_));
        let task = self.position;
        let ended = self.recorder.now();
        self.recorder.record(Event::Collection(Collection { task, interval, began, ended, reply }));
        is_released
    }

    async fn send_late(&self, bucket: Bucket) {
        let measurement = match self.task.vdaf {
            Vdaf::Ping { ref layout, .. } => {
                Measurement::Ping(vec![dap::Reading::Absent; layout.parts().len()])
            }
            Vdaf::Count => Measurement::Count(true),
            Vdaf::Sum { max } => Measurement::Sum(max),
            Vdaf::L1BoundSum { length, max, .. } => {
                Measurement::SumVec((0..length).map(|at| if at == 0 { max } else { 0 }).collect())
            }
            Vdaf::SumVec { length, max, .. } | Vdaf::MultiproofSumVec { length, max, .. } => {
                Measurement::SumVec(vec![max; length as usize])
            }
            Vdaf::Histogram { .. } => Measurement::Histogram(0),
            Vdaf::Multihot { length, .. } => Measurement::Multihot((0..length).map(|at| at == 0).collect()),
        };
        let sealed = self.client.seal(std::slice::from_ref(&measurement), self.task.start_of(bucket)).await;
        if let Ok(mut reports) = sealed {
            self.send(reports.remove(0), bucket, &Content::valid(&self.task.vdaf, measurement)).await;
            self.recorder.count("late reports sent", 1);
        }
    }

    /// Uploads one report, and records its outcome over all tries.
    pub(super) async fn send(&self, report: SealedReport, bucket: Bucket, content: &Content) {
        let scheduled = self.recorder.now();
        let id = report.id;
        let outcome = self.client.send(&[report]).await.remove(0);
        let sent = Sent::new(id, bucket, content, outcome.as_ref().err());
        self.recorder.touch(self.position, bucket);
        self.recorder.record(Event::Upload(Upload {
            task: self.position,
            node: None,
            kind: TryKind::First,
            scheduled,
            waited_us: 0,
            took_us: self.recorder.now() - scheduled,
            status: None,
            has_retry_after: false,
            reports: vec![sent],
        }));
    }
}
