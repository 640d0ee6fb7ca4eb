//! `splitsum bench --round`: how long the hourly round of many tasks takes, and what it costs those beside it.
//!
//! One more task has a collector of its own. It takes uploads all the time, and its old buckets are collected one by one
//! during each round.

use std::{
    convert::Infallible,
    fmt,
    time::{Duration, Instant},
};

use admin::status::Status;
use anyhow::{Context, Result, ensure};
use dap::{Interval, Role};
use lab::{
    fleet::{BucketTruth, Fleet, Mode, Plan, Summary, Target, When},
    local::LocalNode,
    round::{Collectors, Round},
};
use serde::Serialize;
use state::GroupId;
use tokio::time::sleep;

use super::{Bench, TIMEOUT};

/// The task that is used beside the rounds.
pub(super) const BYSTANDER: &str = r#"[[task]]
name = "bystander"
dap = 18
time_precision = "1h"
min_batch_size = 2
vdaf = { type = "histogram", length = 32, chunk_length = 6 }
"#;
/// The uploads that it gets each second.
const BYSTANDER_RATE: f64 = 1000.0;
/// How long they are timed before a round.
const CALM: Duration = Duration::from_secs(3);
/// The pause after each of its batches.
const BETWEEN_BATCHES: Duration = Duration::from_secs(1);
/// The reports that even the quietest task gets on average. One task in sixty then misses its minimum.
const LEAST_REPORTS: f64 = 6.0;
/// How many reports fill the batches each second, without `--rate`.
const FILL_RATE: f64 = 15_000.0;

/// What befalls a round, once it has run for a third of the first round's time.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Fault {
    /// Nothing
    None,
    /// The Leader's node that drives the round is killed
    KillDriver,
    /// The node that leads the Helper's control is paused until the round's end
    PauseHelper,
}

/// One round's figures. The fields' names are those of `--json`.
#[derive(Serialize)]
pub(super) struct Figures {
    fault: Fault,
    #[serde(flatten)]
    round: Round,
    /// Of the nodes that outlived the round, less what they used in as long a time before it.
    leader_cpu_ms_per_batch: f64,
    helper_cpu_ms_per_batch: f64,
    /// The longest that the bystander's collector waited for a result.
    lone_collector_secs: f64,
    /// Of the bystander's uploads, before the round and during it.
    upload_p99_ms: [f64; 2],
    peak_memory_bytes: u64,
}

impl Bench<'_> {
    /// Runs a round with no fault, and then one for each of the `faults`.
    pub(super) async fn rounds(&self, faults: &[Fault]) -> Result<Vec<Figures>> {
        let bystander = Plan {
            rate: BYSTANDER_RATE,
            mode: Mode::Http2,
            connections: 12,
            ..self.local.plan(&["bystander"])?
        };
        let past = Fleet::run(Plan { late_share: 1.0, installs: Some(3000), ..bystander.clone() }).await?;
        // The latest may not have ended. From there they go backwards, so no batch gains by a look at the one before.
        let mut old_buckets = past.tasks[0].buckets.iter().rev().skip(2).filter(|it| it.valid >= 2);
        let (mut figures, mut collectors) = (Vec::<Figures>::new(), None);
        for (number, &fault) in [Fault::None].iter().chain(faults).enumerate() {
            let sent = self.fill(number as u64).await?;
            let collectors = match &mut collectors {
                Some(made) => made,
                none => none.insert(Collectors::of(self.local, &sent, lab::round::Polls::Brief).await?),
            };
            let calm = Fleet::start(Plan { duration: Some(CALM), ..bystander.clone() }).await?;
            let before_calm = self.nodes_usage()?;
            let (calm, after_calm) = (calm.finish().await?, self.nodes_usage()?);
            let victim = self.victim(fault).await?;
            let strike_after = figures.first().map_or(0.0, |first| first.round.last_secs / 3.0);
            let (uploads, mut lone_secs) = (Fleet::start(bystander.clone()).await?, 0.0);
            eprintln!("The round begins.");
            let before = self.nodes_usage()?;
            let round = tokio::select! {
                round = collectors.round(&sent) => round?,
                Err(error) = self.collect_alone(&mut old_buckets, &mut lone_secs) => return Err(error),
                Err(error) = strike(fault, victim, Duration::from_secs_f64(strike_after)) => return Err(error),
            };
            let after = self.nodes_usage()?;
            uploads.stop();
            let busy = uploads.finish().await?;
            let cpu_ms_per_batch = |role| {
                let beside = after_calm.since(&before_calm, role).cpu_secs / calm.seconds * round.last_secs;
                1e3 * (after.since(&before, role).cpu_secs - beside) / round.batches as f64
            };
            figures.push(Figures {
                fault,
                leader_cpu_ms_per_batch: cpu_ms_per_batch(Role::Leader),
                helper_cpu_ms_per_batch: cpu_ms_per_batch(Role::Helper),
                round,
                lone_collector_secs: lone_secs,
                upload_p99_ms: [calm, busy].map(|it| it.latency.p99_ms),
                peak_memory_bytes: after.0.values().map(|(_, it)| it.peak_memory_bytes).max().unwrap_or(0),
            });
            eprintln!("It has taken {:.1} s.", figures[number].round.last_secs);
            self.mend(victim).await?;
        }
        Ok(figures)
    }

    /// Fills the batches of the round with this `number`, unevenly, and waits until their reports have been finished.
    async fn fill(&self, number: u64) -> Result<Summary> {
        eprintln!("Filling the batches.");
        let rate = self.args.rate.unwrap_or(FILL_RATE);
        let mut plan = self.args.traffic.apply(self.local.plan(&[""; 0])?, rate)?;
        plan.targets.retain(|it| it.task.name != "bystander");
        let installs = plan.targets.len().max(100) as u64;
        for (rank, Target { share, .. }) in (1..).zip(&mut plan.targets) {
            *share = LEAST_REPORTS / installs as f64 + 1.0 / (LEAST_REPORTS * f64::from(rank));
        }
        // Each round's bucket follows the last one's, and has long ended.
        let when = When::At(self.began.minus(3600).plus(60 * number));
        let sent = Fleet::run(Plan { rate, installs: Some(installs), when, ..plan }).await?;
        ensure!(sent.accepted == sent.sent, "not every upload was accepted: {:?}", sent.failures);
        let began = Instant::now();
        while !self.is_drained().await? {
            ensure!(began.elapsed() < TIMEOUT, "reports are still pending");
            sleep(Duration::from_millis(500)).await;
        }
        Ok(sent)
    }

    /// Collects one bucket after another, and keeps the longest wait up to date. A wait that the round's end cuts short counts too.
    async fn collect_alone(
        &self,
        buckets: impl Iterator<Item = &BucketTruth>,
        longest_secs: &mut f64,
    ) -> Result<Infallible> {
        let collector = self.local.collector("bystander")?;
        for truth in buckets {
            sleep(BETWEEN_BATCHES).await;
            let (began, bucket) = (Instant::now(), collector.task().bucket_of(truth.start));
            let mut batch = std::pin::pin!(collector.collect(Interval::of(bucket), TIMEOUT));
            let batch = loop {
                let outcome = tokio::time::timeout(Duration::from_millis(100), &mut batch).await;
                *longest_secs = longest_secs.max(began.elapsed().as_secs_f64());
                if let Ok(batch) = outcome {
                    break batch?;
                }
            };
            truth.check(&batch).context("the bystander's total is wrong")?;
        }
        anyhow::bail!("the bystander has no more batches")
    }

    /// The node that `fault` strikes.
    async fn victim(&self, fault: Fault) -> Result<Option<&LocalNode>> {
        let operator = match fault {
            Fault::None => return Ok(None),
            Fault::KillDriver => &self.local.leader,
            Fault::PauseHelper => &self.local.helper,
        };
        let status = Status::gather(&operator.admin()?).await?;
        let leader = status.groups.iter().find(|it| it.info.id == GroupId::CONTROL).and_then(|it| it.leader);
        let node =
            status.nodes.iter().find(|it| Some(it.info.id) == leader).context("control has no leader")?;
        self.local.node(&node.info.member.name).map(Some)
    }

    async fn mend(&self, victim: Option<&LocalNode>) -> Result<()> {
        let Some(node) = victim else { return Ok(()) };
        match node.running() {
            Some(_) => node.resume()?,
            None => drop(node.start(&self.args.binary()?).await?),
        }
        node.ready(&self.http).await
    }
}

/// Returns only if it fails.
async fn strike(fault: Fault, victim: Option<&LocalNode>, after: Duration) -> Result<Infallible> {
    if let Some(node) = victim {
        sleep(after).await;
        if fault == Fault::KillDriver { node.kill().await? } else { node.pause()? }
    }
    std::future::pending().await
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heading = match self.fault {
            Fault::None => "With no fault",
            Fault::KillDriver => "With the driving node killed",
            Fault::PauseHelper => "With a node of the Helper paused",
        };
        let (leader, helper) = (self.leader_cpu_ms_per_batch, self.helper_cpu_ms_per_batch);
        let [calm, busy] = self.upload_p99_ms;
        writeln!(f, "{heading}: {}", self.round)?;
        writeln!(f, "  CPU a batch       {:.2} ms: Leader {leader:.2}, Helper {helper:.2}", leader + helper)?;
        writeln!(f, "  A lone collector  waited {:.1} s at most", self.lone_collector_secs)?;
        writeln!(f, "  Uploads' p99      {busy:.0} ms, against {calm:.0} ms before")?;
        write!(f, "  Largest node      {} MB", self.peak_memory_bytes >> 20)
    }
}
