//! A running drill's rates, latency and backlog, second by second.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use admin::{Admin, api};
use anyhow::Result;
use hdrhistogram::Histogram;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    fleet::{Fleet, Latency},
    local::Local,
};

const STEP: Duration = Duration::from_secs(1);
/// Reading the backlog asks every lane. So it is read once a step for this many nodes, and less often for more.
const NODES_A_STEP: usize = 150;

/// What a drill's fleets saw in about one second.
#[derive(Clone, Copy, Debug)]
pub struct Second {
    /// When it ended, from the start of the load.
    pub at: Duration,
    /// Fresh reports sent, as a rate.
    pub offered: f64,
    /// Fresh reports accepted, as a rate.
    pub accepted: f64,
    /// Of the uploads that got their outcome, from their scheduled time and through all tries. `None` if none did.
    pub latency: Option<Latency>,
    /// The reports that the Leader had stored and not finished at its last answer. `None` if a lane was silent.
    pub backlog: Option<u64>,
}

/// Gives `watcher` each second, until the load has `ended` and the backlog is gone.
pub(super) async fn follow(
    local: &Local,
    fleets: &[Fleet],
    watcher: &dyn Fn(Second),
    ended: &CancellationToken,
) -> Result<()> {
    let (admin, backlog) = (local.leader.admin()?, Cell::new(None));
    let read_backlog = async {
        loop {
            backlog.set(backlog_of(&admin).await);
            sleep(STEP * local.leader.nodes.len().div_ceil(NODES_A_STEP) as u32).await;
        }
    };
    let sample = async {
        let began = Instant::now();
        let mut before = Totals::of(fleets);
        let mut ticks = interval(STEP);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks.reset();
        loop {
            ticks.tick().await;
            let now = Totals::of(fleets);
            let rate = |count: u64| count as f64 / (now.at - before.at).as_secs_f64();
            let mut latencies = now.latencies_us.clone();
            latencies.subtract(&before.latencies_us)?;
            watcher(Second {
                at: now.at - began,
                offered: rate(now.sent.saturating_sub(before.sent)),
                accepted: rate(now.accepted - before.accepted),
                latency: (!latencies.is_empty()).then(|| Latency::of([&latencies].into_iter())),
                backlog: backlog.get(),
            });
            if ended.is_cancelled() && backlog.get() == Some(0) {
                return Ok(());
            }
            before = now;
        }
    };
    tokio::select! {
        never = read_backlog => never,
        outcome = sample => outcome,
    }
}

async fn backlog_of(admin: &Admin) -> Option<u64> {
    let lanes = admin.call(&api::ReadBacklog {}).await.ok()?;
    lanes.into_iter().map(|lane| Some(lane.waiting?.reports)).sum()
}

/// What all the fleets have counted so far.
struct Totals {
    at: Instant,
    sent: u64,
    accepted: u64,
    latencies_us: Histogram<u64>,
}

impl Totals {
    fn of(fleets: &[Fleet]) -> Self {
        let progress = Vec::from_iter(fleets.iter().map(Fleet::progress));
        Self {
            at: Instant::now(),
            sent: progress.iter().map(|fleet| fleet.sent).sum(),
            accepted: progress.iter().map(|fleet| fleet.accepted).sum(),
            latencies_us: fleets.iter().flat_map(Fleet::latencies_us).sum(),
        }
    }
}
