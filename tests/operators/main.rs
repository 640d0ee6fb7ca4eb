//! The operator's commands, run as a person would run them.

mod access;
mod deployment;
mod elastic;
mod files;
mod loaded;
mod local;
mod rotation;
mod tasks;
mod upgrade;

use std::{
    path::Path,
    process::Output,
    time::{Duration, Instant},
};

use client::{Client, Measurement};
use dap::{Interval, Time};
use drill::local::{Guard, Local, Operator, Options};
use node::setup::TaskSpec;
use serde_json::Value;

const SPLITSUM: &str = env!("CARGO_BIN_EXE_splitsum");
const PATIENCE: Duration = Duration::from_secs(90);

/// The text of a task that sums numbers up to 255.
fn sum_task(name: &str, dap: u8) -> String {
    format!(
        "[[task]]\nname = {name:?}\ndap = {dap}\nvdaf = {{ type = \"sum\", max = 255 }}\n\
         time_precision = \"1h\"\nmin_batch_size = 10\n"
    )
}

/// Runs `splitsum` in `dir`. Arguments are split at spaces.
async fn run(dir: &Path, line: &str) -> Output {
    let mut command = tokio::process::Command::new(SPLITSUM);
    command.args(line.split(' ')).current_dir(dir).env_remove("SPLITSUM_PROFILE").kill_on_drop(true);
    command.output().await.unwrap()
}

async fn succeeds(dir: &Path, line: &str) -> String {
    let Output { status, stdout, stderr } = run(dir, line).await;
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(status.success(), "`{line}` failed:\n{stdout}{stderr}");
    stdout
}

/// Asserts an orderly failure whose output holds each of `parts`.
async fn fails(dir: &Path, line: &str, parts: &[&str]) {
    let Output { status, stdout, stderr } = run(dir, line).await;
    let said = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.code(), Some(1), "`{line}` said:\n{said}");
    assert!(
        parts.iter().all(|part| said.contains(part)),
        "`{line}` should name {parts:?}, and said:\n{said}"
    );
}

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !holds().await {
        assert!(started.elapsed() < PATIENCE, "never happened: {what}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Both clusters, by default with the task `sums`, until this is dropped.
struct Clusters {
    local: Local,
    /// Every report has this timestamp.
    time: Time,
    _kill: Guard,
    _folder: tempfile::TempDir,
}

impl Clusters {
    async fn up() -> Self {
        Self::up_with(Options::default()).await
    }

    async fn up_with(options: Options) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let tasks = Some(TaskSpec::parse(&sum_task("sums", 18), "the test").unwrap());
        let options = Options { tasks: options.tasks.or(tasks), shards: Some(2), ..options };
        let local = Local::up(Path::new(SPLITSUM), folder.path(), &options).await.unwrap();
        Self { _kill: local.kill_on_drop(), local, time: client::now().minus(7200), _folder: folder }
    }

    fn dir(&self) -> &Path {
        &self.local.dir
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
    async fn collect(&self) -> (u64, u128) {
        let collector = self.local.collector("sums").unwrap();
        let batch =
            collector.collect(Interval::of(collector.task().bucket_of(self.time)), PATIENCE).await.unwrap();
        (batch.count, batch.totals[0])
    }
}
