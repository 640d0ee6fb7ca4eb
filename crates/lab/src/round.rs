//! The hourly round: every task's batch is asked for at once, and each total is checked against what a fleet sent.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use client::Collector;
use dap::Interval;
use serde::Serialize;
use tokio::{sync::Semaphore, task::JoinSet};

use crate::{fleet::Summary, local::Local};

/// The longest wait for a result.
const PATIENCE: Duration = Duration::from_secs(600);
/// How many batches are awaited at once. Each takes a connection, and so one of the files that a process may have open.
const AT_ONCE: usize = 4000;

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
    /// When the last had.
    pub last_secs: f64,
}

impl Round {
    /// Collects, as one batch for each task, all the buckets that the fleet sent to. Nobody else may have sent to them.
    pub async fn run(local: &Local, sent: &Summary) -> Result<Self> {
        let entries = HashMap::<_, _>::from_iter(local.tasks.iter().map(|entry| (entry.id, entry)));
        let (mut round, mut pools, mut due) = (Self::default(), BTreeMap::new(), Vec::new());
        for truth in &sent.tasks {
            let (entry, whole) = (entries[&truth.id], truth.whole());
            let task = entry.task(&local.leader.url, &local.helper.url)?;
            let buckets = truth.buckets.iter().map(|bucket| Interval::of(task.bucket_of(bucket.start)));
            let Some(span) =
                buckets.reduce(Interval::spanning).filter(|_| whole.valid >= task.min_batch_size)
            else {
                round.too_small += 1;
                continue;
            };
            if !pools.contains_key(&entry.path) {
                pools.insert(entry.path.clone(), local.leader.aggregator(&entry.path)?);
            }
            due.push((
                Collector::via(task, pools[&entry.path].clone(), entry.credential()?.assume_confirmed())?,
                span,
                whole,
            ));
        }
        ensure!(!due.is_empty(), "no task got enough valid reports to be collected");
        let (began, turns) = (Instant::now(), Arc::new(Semaphore::new(AT_ONCE)));
        let mut results = JoinSet::from_iter(due.into_iter().zip(std::iter::repeat(turns)).map(
            |((collector, span, truth), turns)| async move {
                let _turn = turns.acquire().await;
                let name = &collector.task().name;
                let batch = collector
                    .collect(span, PATIENCE)
                    .await
                    .with_context(|| format!("no result for {name}"))?;
                truth.check(&batch).with_context(|| format!("the total of {name} is wrong"))?;
                anyhow::Ok(batch.count)
            },
        ));
        let half = results.len().div_ceil(2);
        while let Some(count) = results.join_next().await {
            round.reports += count??;
            round.batches += 1;
            round.last_secs = began.elapsed().as_secs_f64();
            if round.batches == half {
                round.median_secs = round.last_secs;
            }
        }
        Ok(round)
    }
}

impl std::fmt::Display for Round {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { batches, reports, too_small, median_secs, last_secs } = self;
        write!(
            f,
            "{batches} batches of {reports} reports in all were collected in {last_secs:.1} s, half of them in \
             {median_secs:.1} s, and every total is exact. {too_small} tasks got too few reports."
        )
    }
}
