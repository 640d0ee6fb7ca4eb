//! Faults, all from outside the nodes: signals, files, mounts, a preloaded clock and proxies.
//!
//! Faults begin in order of time, and may overlap. One waits while another has its node. A bad disk or a
//! wrong clock also waits until the last in its cluster has been recovered from, so that a drill stays within
//! what the promises cover.

mod clock;
mod disk;
mod draw;
mod net;
mod proxy;
mod rig;
mod tap;

use std::{
    cell::Cell,
    collections::BTreeMap,
    convert::Infallible,
    time::{Duration, Instant},
};

use admin::api;
use anyhow::{Context, Result, ensure};
use dap::{Role, Task};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::{
    sync::{Mutex, MutexGuard},
    time::{sleep, sleep_until, timeout},
};

pub use self::{clock::start_skewed, draw::schedule, proxy::serve_relay, rig::Rig};
use crate::{
    fleet::Fleet,
    history::{Event, Promise, Recorder},
    local::{Local, LocalNode, role_of},
    scenario::{Fault, Kind, Scenario},
};

/// How often the injector looks for nodes that have ended by themselves.
const WATCH_EVERY: Duration = Duration::from_millis(500);
/// How often it reads how many reports the Leader has finished, which asks every lane.
const COUNT_EVERY: Duration = Duration::from_secs(3);
/// For how long the Leader may accept no upload, or finish no report, while at most one node has a fault, unless the scenario has less patience.
const MAX_STALL: Duration = Duration::from_secs(60);
/// How often a full disk is filled again, since its node frees space.
const FILL_EVERY: Duration = Duration::from_millis(250);

/// Carries out a schedule of faults, and records each in the history.
pub struct Injector<'a> {
    scenario: &'a Scenario,
    rig: Option<&'a Rig>,
    fleets: &'a [Fleet],
    recorder: &'a Recorder,
    progress: &'a dyn Fn(&str),
    /// Held by the fault that controls a node's process.
    nodes: BTreeMap<&'a str, Mutex<()>>,
    /// Held while one of a cluster's nodes has a bad disk or clock.
    minority: BTreeMap<Role, Mutex<()>>,
    rate: Mutex<()>,
    /// How many nodes have a fault. One in the network, or a command, counts as two, since it may reach any.
    struck: Cell<usize>,
}

/// A fault that may begin, with the locks that keep conflicting faults waiting.
struct Admitted<'a> {
    fault: &'a Fault,
    during: Vec<MutexGuard<'a, ()>>,
    until_recovered: Vec<MutexGuard<'a, ()>>,
}

impl<'a> Injector<'a> {
    /// An injector that tells `progress` of each fault. Without a `rig`, it can cause only bursts and run
    /// commands.
    pub fn new(
        scenario: &'a Scenario,
        rig: Option<&'a Rig>,
        fleets: &'a [Fleet],
        recorder: &'a Recorder,
        progress: &'a dyn Fn(&str),
    ) -> Self {
        let nodes = rig.iter().flat_map(|rig| rig.local.nodes());
        let nodes = nodes.map(|node| (node.name.as_str(), Mutex::default())).collect();
        let minority = [Role::Leader, Role::Helper].map(|role| (role, Mutex::default())).into();
        Self {
            scenario,
            rig,
            fleets,
            recorder,
            progress,
            nodes,
            minority,
            rate: Mutex::default(),
            struck: Cell::new(0),
        }
    }

    /// Returns once every fault has ended. A fault that has to wait puts off the later ones too.
    pub async fn inject(&self, schedule: &[Fault]) -> Result<()> {
        let admitted = stream::unfold((schedule.iter(), Instant::now()), async |(mut faults, began)| {
            let fault = faults.next()?;
            sleep_until((began + fault.at).into()).await;
            let admitted = self.admit(fault).await;
            Some((admitted, (faults, Instant::now() - fault.at)))
        });
        let carry_out = async |admitted: Admitted<'_>| {
            let Fault { kind, nodes, .. } = admitted.fault;
            let reach = if kind.is_network() || *kind == Kind::Command { 2 } else { nodes.len() };
            self.struck.update(|struck| struck + reach);
            self.carry_out(admitted).await.map(|()| self.struck.update(|struck| struck - reach))
        };
        admitted.map(Ok).try_for_each_concurrent(None, carry_out).await
    }

    /// Notes a stall of uploads, and notes and restarts any node that ends by itself. Returns only if that fails.
    pub async fn watch(&self) -> anyhow::Error {
        let (mut last, mut stalled_since) = ([0; 2], Instant::now());
        loop {
            sleep(WATCH_EVERY).await;
            let [sent, accepted, in_flight] =
                self.fleets.iter().map(Fleet::progress).fold([0; 3], |sum, fleet| {
                    [sum[0] + fleet.sent, sum[1] + fleet.accepted, sum[2] + fleet.in_flight]
                });
            let is_stalled =
                accepted == last[1] && (sent > last[0] || in_flight > 0) && self.struck.get() <= 1;
            last = [sent, accepted];
            if !is_stalled {
                stalled_since = Instant::now();
            } else if stalled_since.elapsed() > MAX_STALL.min(self.scenario.patience) {
                let since = std::mem::replace(&mut stalled_since, Instant::now());
                self.breach(format!("no upload was accepted for {:.0?}", since.elapsed()));
            }
            let Some(rig) = self.rig else { continue };
            for node in rig.local.nodes() {
                let Ok(_held) = self.nodes[node.name.as_str()].try_lock() else { continue };
                if node.running().is_none() {
                    self.ended_by_itself(node);
                    if let Err(error) = node.start(&rig.binary).await {
                        return error;
                    }
                }
            }
        }
    }

    /// Notes a stall of counting: reports are accepted, and the ledgers show no more of them aggregated. Other outcomes
    /// are no progress, since a Leader reaches some without its Helper. Returns only if the Leader's profile cannot be used.
    pub async fn watch_counting(&self, local: &Local) -> Result<Infallible> {
        let (admin, limit) = (local.leader.admin()?, MAX_STALL.min(self.scenario.patience));
        let finished_in = async |task: &Task| {
            let rows = admin.call(&api::Ledger { task: task.id.to_string() }).await?;
            anyhow::Ok(rows.iter().map(|row| row.counts.aggregated).sum::<u64>())
        };
        let accepted = || self.fleets.iter().map(|fleet| fleet.progress().accepted).sum::<u64>();
        let (mut most, mut stalled_since) = (0, Instant::now());
        loop {
            let before = accepted();
            sleep(COUNT_EVERY).await;
            let is_excused = self.struck.get() > 1 || accepted() == before;
            let ledgers =
                timeout(limit / 2, try_join_all(self.recorder.header.tasks.iter().map(finished_in)));
            let finished = ledgers.await.ok().and_then(Result::ok).map(|tasks| tasks.iter().sum());
            // A ledger that cannot be read shows no progress.
            if finished > Some(most) || is_excused {
                (most, stalled_since) = (most.max(finished.unwrap_or(0)), Instant::now());
            } else if stalled_since.elapsed() > limit {
                let since = std::mem::replace(&mut stalled_since, Instant::now());
                self.breach(format!("no report was finished for {:.0?}", since.elapsed()));
            }
        }
    }

    fn ended_by_itself(&self, node: &LocalNode) {
        self.breach(format!("{} ended by itself. {}", node.name, node.log_tail()));
    }

    fn breach(&self, what: String) {
        (self.progress)(&what);
        self.recorder.breach(Promise::P5, format!("at {:.1} s: {what}", self.recorder.now() as f64 / 1e6));
    }

    /// Waits until no other fault conflicts with this one.
    async fn admit<'t>(&'t self, fault: &'t Fault) -> Admitted<'t> {
        let mut admitted = Admitted { fault, during: Vec::new(), until_recovered: Vec::new() };
        for (role, minority) in self.minority.iter().filter(|_| fault.kind.is_minority_only()) {
            if fault.nodes.iter().any(|name| role_of(name) == *role) {
                admitted.until_recovered.push(minority.lock().await);
            }
        }
        for name in fault.nodes.iter().filter(|_| !fault.kind.is_network()) {
            admitted.during.push(self.nodes[name.as_str()].lock().await);
        }
        if fault.kind == Kind::Burst {
            admitted.during.push(self.rate.lock().await);
        }
        admitted
    }

    async fn carry_out(&self, Admitted { fault, during, until_recovered }: Admitted<'_>) -> Result<()> {
        (self.progress)(&fault.to_string());
        self.recorder.record(Event::Fault { at: self.recorder.now(), what: fault.to_string() });
        self.recorder.count(&format!("faults: {}", fault.kind), 1);
        let rig = match (fault.kind, self.rig) {
            (Kind::Burst, _) => return self.burst(fault).await,
            (Kind::Command, _) => return command(fault).await,
            (kind, Some(rig)) if kind.is_network() => return rig.impose(fault).await,
            (_, rig) => rig.expect("only the drill's own clusters are scheduled other faults"),
        };
        let nodes = fault.nodes.iter().map(|name| rig.local.node(name)).collect::<Result<Vec<_>>>()?;
        let struck = try_join_all(nodes.iter().map(|node| self.strike(rig, node, fault))).await;
        struck.with_context(|| fault.to_string())?;
        drop(during);
        for node in nodes.iter().filter(|_| !until_recovered.is_empty()) {
            let began = Instant::now();
            match rig.recovered(node, self.scenario.patience).await {
                Ok(()) => (self.progress)(&format!("{} recovered in {:.1?}", node.name, began.elapsed())),
                Err(error) => {
                    self.breach(format!("{} did not recover from {fault}: {error:#}", node.name));
                    // Another bad disk would now be one too many.
                    anyhow::bail!("{} did not recover from {fault}: {error:#}", node.name);
                }
            }
        }
        Ok(())
    }

    /// Applies a fault to one node, and leaves the node running.
    async fn strike(&self, rig: &Rig, node: &LocalNode, fault: &Fault) -> Result<()> {
        let kill = async || {
            if node.running().is_none() {
                self.ended_by_itself(node);
            }
            node.kill().await?;
            let reboots = fault.reboot || matches!(fault.kind, Kind::Reboot | Kind::PowerCut);
            if reboots { disk::empty(&node.mark_dir) } else { Ok(()) }
        };
        match fault.kind {
            Kind::Pause => {
                node.pause()?;
                sleep(fault.lasts).await;
                return node.resume();
            }
            Kind::FullDisk => {
                let began = Instant::now();
                while began.elapsed() <= fault.lasts {
                    disk::fill(&node.data_dir).await?;
                    sleep(FILL_EVERY).await;
                }
                return disk::release(&node.data_dir).await;
            }
            Kind::OldDisk => {
                node.pause()?;
                let copy = disk::Backup::of(&node.data_dir).await;
                node.resume()?;
                sleep(fault.lasts).await;
                kill().await?;
                copy?.restore().await?;
                if fault.reboot && fault.nodes.len() > 1 {
                    // As when whole machines are restored, nothing then shows that their disks are old.
                    server::config::Config::load(&node.config)?.make_witness()?;
                }
            }
            Kind::DamagedDisk => {
                kill().await?;
                let damage = disk::Damage::inflict(&node.data_dir)?;
                (self.progress)(&format!("{} is damaged in {damage}", node.name));
                node.start(&rig.binary).await?;
                sleep(fault.lasts).await;
                // Damage that nothing has read would otherwise stay, and add to the next bad disk.
                return damage.undo();
            }
            Kind::FastClock | Kind::SlowClock => {
                kill().await?;
                let pid = start_skewed(node, &rig.binary, fault.kind == Kind::FastClock, fault.by).await?;
                sleep(fault.lasts).await;
                kill().await?;
                clock::clean_up(pid);
            }
            Kind::Stop => {
                node.stop().await?;
                sleep(fault.lasts).await;
            }
            kind => {
                kill().await?;
                if kind == Kind::EmptyDisk {
                    disk::empty(&node.data_dir)?;
                }
                sleep(fault.lasts).await;
            }
        }
        node.start(&rig.binary).await.map(drop)
    }

    async fn burst(&self, fault: &Fault) -> Result<()> {
        let fleets = || self.fleets.iter().zip(&self.scenario.fleet);
        fleets().for_each(|(fleet, load)| fleet.set_rate(load.rate * fault.times.unwrap_or(1.0)));
        sleep(fault.lasts).await;
        fleets().for_each(|(fleet, load)| fleet.set_rate(load.rate));
        Ok(())
    }
}

async fn command(fault: &Fault) -> Result<()> {
    for (line, pause) in [(&fault.run, fault.lasts), (&fault.undo, Duration::ZERO)] {
        if let Some(line) = line {
            run(tokio::process::Command::new("sh").args(["-c", line])).await?;
        }
        sleep(pause).await;
    }
    Ok(())
}

async fn run(command: &mut tokio::process::Command) -> Result<()> {
    let output = command.kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run {:?}", command.as_std()))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{:?} ended in {}: {}",
        command.as_std(),
        output.status,
        complaint.trim()
    );
    Ok(())
}
