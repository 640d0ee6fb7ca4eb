//! The operator's commands, run as a person would run them.

mod access;
mod accountability;
mod agreeing;
mod answers;
#[path = "../common/mod.rs"]
mod common;
mod deployment;
mod elastic;
mod files;
mod ignoring;
mod keys;
mod loaded;
mod local;
mod many_tasks;
mod members;
mod moving;
mod options;
mod outbox;
mod partners;
mod peer;
mod pings;
mod races;
mod recorder;
mod restarts;
mod restoring;
mod rotation;
mod seeing;
mod selected;
mod suites;
mod taskprov;
mod tasks;
mod upgrade;

use std::time::Duration;

use client::{Client, Measurement};
use dap::Interval;
use lab::local::{Operator, Options};
use serde_json::Value;

use self::common::{Clusters, SPLITSUM, eventually, fails, run, serving, succeeds};

const PATIENCE: Duration = Duration::from_secs(90);

/// The text of a task that sums numbers up to 255.
fn sum_task(name: &str, dap: u8) -> String {
    format!(
        "[[task]]\nname = {name:?}\ndap = {dap}\nvdaf = {{ type = \"sum\", max = 255 }}\n\
         time_precision = \"1h\"\nmin_batch_size = 10\n"
    )
}

impl Clusters {
    async fn up() -> Self {
        Self::up_with(Options::default()).await
    }

    /// By default they serve the task `sums`.
    async fn up_with(options: Options) -> Self {
        let tasks = options.tasks.or(serving(&sum_task("sums", 18)).tasks);
        Self::start(&Options { tasks, shards: Some(2), ..options }).await
    }

    /// Runs an operator's command, and reads what it reports.
    async fn json(&self, operator: &Operator, line: &str) -> Value {
        let line = format!("{line} --json --profile {}", operator.profile.display());
        serde_json::from_str(&succeeds(self.dir(), &line).await).unwrap()
    }

    /// Uploads ten reports of `value`.
    async fn upload(&self, client: &Client, value: u64) {
        for outcome in client.upload_all(&vec![Measurement::Sum(value); 10], self.time).await.unwrap() {
            outcome.unwrap();
        }
    }

    /// The count and the total of `sums`.
    async fn collect(&self) -> (u64, i128) {
        let collector = self.local.collector("sums").unwrap();
        let batch =
            collector.collect(Interval::of(collector.task().bucket_of(self.time)), PATIENCE).await.unwrap();
        (batch.count, batch.totals[0])
    }
}
