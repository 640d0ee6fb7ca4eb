//! `splitsum demo`: uploads, a crash on each side, and a collection, with the result shown beside the truth.
//!
//! With `--story` it plays a longer [`story`], as a drill.

mod page;
mod plot;
mod story;

use std::time::Duration;

use admin::setup::TaskSpec;
use client::{Batch, metric::Metric};
use dap::Task;
use indicatif::HumanCount;
use lab::{
    fleet::{BucketTruth, Fleet, Plan, Summary, When},
    local::{DEFAULT_TASKS, Local, Options},
};

use super::with_clusters;
use crate::clients::collect::output::{cells, labels};

/// Enough for the stock tasks' minimum batch of 10,000, once the invalid reports are gone.
const INSTALLS: u64 = 12_000;
/// The tasks that each install reports for: two of the stock ones, and a ping.
const TASKS: [&str; 3] = ["page-load", "errors", "usage"];
const PING: &str = r#"
[[task]]
name = "usage"
dap = 18
time_precision = "1h"
min_batch_size = 10000
metric = [
  { name = "start-up", buckets = [250, 500, 1000, 2000], unit = "ms" },
  { name = "theme", labels = ["light", "dark", "system"] },
  { name = "searches", labels = ["address-bar", "new-tab"], mean = { max = 255 } },
  { name = "open-tabs", mean = { max = 100 }, optional = true },
]
"#;
/// Reports a second. At this rate the uploads take twelve seconds.
const RATE: f64 = 3000.0;
/// The longest wait for a result.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(90);

/// Start both clusters, run a fleet, kill a node on each side, and compare the result with the truth.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// Play a whole day: the usual traffic, a burst, a crash in mid-job on each side, and a Helper outage
    #[arg(long)]
    story: bool,
    #[command(flatten)]
    staging: story::Args,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    if args.story {
        return story::play(args.staging).await;
    }
    eprintln!("Starting a Leader cluster and a Helper cluster, of three nodes each.");
    let tasks = TaskSpec::parse(&format!("{DEFAULT_TASKS}{PING}"), "the demo's tasks")?;
    let options = Options { tasks: Some(tasks), ..Options::default() };
    with_clusters(&std::env::temp_dir(), &options, demonstrate).await?;
    println!("Every total is exact, with a node dead on each side.");
    Ok(())
}

async fn demonstrate(local: &Local) -> anyhow::Result<()> {
    // Only an hour that has ended can be collected.
    let time = client::now().minus(2 * 3600);
    let plan = Plan {
        rate: RATE,
        installs: Some(INSTALLS),
        when: When::At(time),
        connections: 192,
        invalid_share: 0.02,
        repeat_share: 0.01,
        workers: 2,
        ..local.plan(&TASKS)?
    };
    eprintln!(
        "{} installs each report a page-load time, their error counts, and four more metrics in one ping.",
        HumanCount(INSTALLS)
    );
    let fleet = Fleet::start(plan).await?;
    let (summary, ()) = tokio::try_join!(super::fleet::watch(&fleet), crash_midway(local, &fleet))?;
    let Summary { accepted, first_try_acceptance, .. } = summary;
    eprintln!(
        "{} reports were accepted, {:.2}% at the first try.",
        HumanCount(accepted),
        100.0 * first_try_acceptance
    );

    eprintln!("Collecting.");
    for name in TASKS {
        let collector = local.collector(name)?;
        let task = collector.task();
        let hour = collector.task().bucket_of(time);
        let batch = collector.collect(dap::Interval::of(hour), COLLECTION_TIMEOUT).await?;
        let truth = summary.truth(task, hour);
        draw(task, &batch, &truth)?;
        truth.check(&batch)?;
    }
    Ok(())
}

async fn crash_midway(local: &Local, fleet: &Fleet) -> anyhow::Result<()> {
    while fleet.progress().sent < INSTALLS * TASKS.len() as u64 / 3 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let leader = &local.leader.nodes[0];
    let helper = &local.helper.nodes[0];
    tokio::try_join!(leader.kill(), helper.kill())?;
    eprintln!("\r{:<72}", format!("Killed {} and {} with SIGKILL, under load.", leader.name, helper.name));
    Ok(())
}

fn draw(task: &Task, batch: &Batch, truth: &BucketTruth) -> anyhow::Result<()> {
    let counts = [batch.count, truth.valid, truth.invalid.values().sum(), truth.repeated];
    let [collected, valid, invalid, repeated] = counts.map(HumanCount);
    println!("\n{}: {collected} reports collected", task.name);
    println!("The fleet sent {valid} valid reports, {invalid} invalid ones and {repeated} repeats.\n");
    for group in Metric::of(task)?.groups(batch) {
        if let Some(part) = group.part {
            println!("{}, in {} reports:", part.metric, HumanCount(group.count as u64));
        }
        let labels = labels(&group);
        let [collected, sent] = [&batch.totals, &truth.totals]
            .map(|totals| Vec::from_iter(group.cells.iter().map(|cell| totals[cell.index])));
        let (left, right) = (cells(&collected, 26), cells(&sent, 26));
        let width = left.first().map_or(0, |cell| cell.chars().count());
        println!("{}  {:<width$}    true", " ".repeat(labels[0].len()), "collected");
        for (index, (left, right)) in left.iter().zip(&right).enumerate() {
            let sign = if collected[index] == sent[index] { '=' } else { '≠' };
            println!("{}  {left} {sign}  {}", labels[index], right.trim_end());
        }
        println!();
    }
    Ok(())
}
