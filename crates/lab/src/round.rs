//! The hourly round: every task's batch is asked for at once, and each total is checked against what a fleet sent.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use client::{Backoff, Batch, CollectionJob, Collector, Error, Progress};
use dap::{Interval, TaskId};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::{sync::Semaphore, task::JoinSet};

use crate::{fleet::Summary, local::Local};

/// The longest wait for a result.
const PATIENCE: Duration = Duration::from_secs(600);
/// How many collectors are made at once. Each checks its task's ID, which takes a millisecond.
const MADE_AT_ONCE: usize = 32;

/// How a round asks for its results.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Polls {
    /// As separate collectors do: the Leader holds each poll, so that nearly every batch keeps a connection.
    Held,
    /// As one collector of many tasks does: the Leader answers each at once.
    Brief,
}

impl Polls {
    /// How many are under way. Each takes a connection, and so one of the files that a process may have open.
    fn at_once(self) -> usize {
        match self {
            Self::Held => 4000,
            Self::Brief => std::env::var("POLLS").map_or(1000, |it| it.parse().unwrap()),
        }
    }
}

/// A collector for each task that a fleet has sent to. As with `collect --all`, they share their connections.
pub struct Collectors(HashMap<TaskId, Arc<Collector>>, Polls);

/// What a round found. Every total in it was exact.
#[derive(Debug, Default, Serialize)]
pub struct Round {
    /// How many batches were collected.
    pub batches: usize,
    /// The reports in them.
    pub reports: u64,
    /// How many tasks were left out, since they got fewer valid reports than their minimum.
    pub too_small: usize,
    /// When half of the results had come.
    pub median_secs: f64,
    /// When nine in ten had.
    pub p90_secs: f64,
    /// When the last had.
    pub last_secs: f64,
}

impl Collectors {
    /// Makes those for the tasks in a fleet's summary.
    pub async fn of(local: &Local, sent: &Summary, polls: Polls) -> Result<Self> {
        let entries = HashMap::<_, _>::from_iter(local.tasks.iter().map(|entry| (entry.id, entry)));
        let mut pools = BTreeMap::new();
        for path in local.tasks.iter().map(|entry| &entry.path) {
            if !pools.contains_key(path) {
                pools.insert(path, local.leader.aggregator(path)?);
            }
        }
        let make = async |id: TaskId| {
            let (entry, leader) = (entries[&id].clone(), pools[&entries[&id].path].clone());
            let task = entry.task(&local.leader.url, &local.helper.url)?;
            let make =
                move || anyhow::Ok(Collector::via(task, leader, entry.credential()?.assume_confirmed())?);
            let made = tokio::task::spawn_blocking(make).await??;
            anyhow::Ok((id, Arc::new(if polls == Polls::Held { made } else { made.without_long_polls() })))
        };
        let ids = Vec::from_iter(sent.tasks.iter().map(|truth| truth.id));
        Ok(Self(stream::iter(ids).map(make).buffer_unordered(MADE_AT_ONCE).try_collect().await?, polls))
    }

    /// Collects, as one batch for each task, all the buckets that the fleet sent to. Nobody else may have sent to them.
    pub async fn round(&self, sent: &Summary) -> Result<Round> {
        let due = Vec::from_iter(sent.tasks.iter().filter_map(|truth| {
            let (collector, whole) = (&self.0[&truth.id], truth.whole());
            let buckets =
                truth.buckets.iter().map(|bucket| Interval::of(collector.task().bucket_of(bucket.start)));
            let span = buckets.reduce(Interval::spanning)?;
            (whole.valid >= collector.task().min_batch_size).then(|| (collector.clone(), span, whole))
        }));
        ensure!(!due.is_empty(), "no task got enough valid reports to be collected");
        let (began, turns) = (Instant::now(), Arc::new(Semaphore::new(self.1.at_once())));
        let results = JoinSet::from_iter(due.into_iter().zip(std::iter::repeat(turns)).map(
            |((collector, span, truth), turns)| async move {
                let name = &collector.task().name;
                let batch = collect(&collector, span, &turns).await;
                let batch = batch.with_context(|| format!("no result for {name}"))?;
                truth.check(&batch).with_context(|| format!("the total of {name} is wrong"))?;
                anyhow::Ok((began.elapsed(), batch.count))
            },
        ));
        let mut results = results.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        results.sort();
        let secs_until = |tenths: usize| results[(results.len() * tenths).div_ceil(10) - 1].0.as_secs_f64();
        Ok(Round {
            batches: results.len(),
            reports: results.iter().map(|(_, count)| count).sum(),
            too_small: sent.tasks.len() - results.len(),
            median_secs: secs_until(5),
            p90_secs: secs_until(9),
            last_secs: secs_until(10),
        })
    }
}

/// Waits for a batch, and has one of the `turns` only during each poll.
async fn collect(collector: &Collector, span: Interval, turns: &Semaphore) -> Result<Batch> {
    let (mut job, mut backoff) = (CollectionJob::new(span), Backoff::new(PATIENCE));
    loop {
        let turn = turns.acquire().await;
        let (cause, after) = match collector.poll(&mut job).await {
            Ok(Progress::Ready(batch)) => return Ok(batch),
            Ok(Progress::Waiting { reason, retry_after }) => (reason.unwrap_or_default(), retry_after),
            Err(Error::Retry { cause, after } | Error::Unknown { cause, after, .. }) => (cause, after),
            Err(error) => return Err(error.into()),
        };
        drop(turn);
        ensure!(backoff.pause(after).await, "it still waits: {cause}");
    }
}

impl std::fmt::Display for Round {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { batches, reports, too_small, median_secs, p90_secs, last_secs } = self;
        write!(
            f,
            "{batches} batches of {reports} reports in all were collected in {last_secs:.1} s, half of them in \
             {median_secs:.1} s and nine in ten in {p90_secs:.1} s, and every total is exact. {too_small} tasks got too \
             few reports."
        )
    }
}
