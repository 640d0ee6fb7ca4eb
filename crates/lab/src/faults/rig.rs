//! Both clusters on this machine, with proxies between their nodes.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use admin::{api, setup::TaskSpec};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use server::config::Config;
use tokio_util::sync::DropGuard;

use super::{
    disk::OwnDisk,
    net::{Change, Impairment, Network},
    proxy::Relays,
    tap::{self, Traffic},
};
use crate::{
    history::Recorder,
    local::{Guard, Listener, Local, LocalNode, Options, role_of},
    scenario::{Fault, Scenario},
};

/// How many nodes are asked at the same time whether they have recovered.
const ASKED_AT_ONCE: usize = 64;
/// The time between two such questions to one node.
const POLL: Duration = Duration::from_millis(200);
/// How long a node must look healthy to count as recovered. A replica that was replaced is faulty until
/// control has recorded the replacement, which its node cannot show.
const STEADY: Duration = Duration::from_secs(1);

/// The clusters that a drill starts for itself, with their proxies and file systems. Dropping it kills the
/// nodes.
pub struct Rig {
    /// The clusters' description. Its addresses between nodes lead through the proxies.
    pub local: Local,
    pub(super) binary: PathBuf,
    network: Arc<Network>,
    traffic: Arc<Traffic>,
    _nodes: Guard,
    _disks: Vec<OwnDisk>,
    relays: Arc<Relays>,
    _taps: DropGuard,
}

impl Rig {
    /// Starts the clusters in `dir`, and waits until they have formed. `planted` are further tasks, whose
    /// messages between the operators are kept.
    pub async fn up(scenario: &Scenario, planted: &[TaskSpec], binary: &Path, dir: &Path) -> Result<Self> {
        let network = Arc::<Network>::default();
        let traffic = Arc::<Traffic>::default();
        let clusters = &scenario.clusters;
        let taps = network.closed.clone().drop_guard();
        let least = clusters.copies.count();
        let size = clusters.leaders.unwrap_or(least) + clusters.helpers.unwrap_or(least);
        let relays = Arc::new(Relays::new(binary, size.max(1)));
        let shared = (network.clone(), relays.clone(), traffic.clone(), dir.join("helper"));
        let is_direct = clusters.is_direct;
        let advertise = move |name: &str, listener, listen| {
            let (network, relays, traffic, helper) = &shared;
            match listener {
                Listener::Dap => Ok(listen),
                Listener::Cluster if is_direct => Ok(listen),
                Listener::Cluster => relays.proxy(name, listen),
                Listener::Peer => {
                    tap::open(network, traffic.clone(), &Config::load(&helper.join(name).join("node.toml"))?)
                }
            }
        };
        let options = Options {
            leaders: clusters.leaders,
            helpers: clusters.helpers,
            tasks: Some([&scenario.task, planted].concat()),
            many_tasks: clusters.many_tasks,
            shards: clusters.shards,
            copies: clusters.copies,
            settings: clusters.settings.clone(),
            advertise: Some(Arc::new(advertise)),
            ..Options::default()
        };
        ensure!(!dir.join("local.json").exists(), "{} already holds clusters", dir.display());
        let local = Local::up(binary, dir, &options).await?;
        let nodes = local.kill_on_drop();
        let named =
            |node: &LocalNode| Ok(((role_of(&node.name), Config::load(&node.config)?.id), node.name.clone()));
        relays.apply(Change::Name(local.nodes().map(named).collect::<Result<_>>()?))?;
        let path = |spec: &TaskSpec| Ok(format!("/tasks/{}/", local.entry(&spec.name)?.id));
        traffic.keep(planted.iter().map(path).collect::<Result<_>>()?);
        let mut rig = Self {
            local,
            binary: binary.into(),
            network,
            traffic,
            _nodes: nodes,
            _disks: Vec::new(),
            relays,
            _taps: taps,
        };
        for node in rig.local.nodes() {
            if clusters
                .own_disks
                .iter()
                .any(|word| *word == node.name || *word == role_of(&node.name).to_string())
            {
                node.stop().await?;
                rig._disks.push(OwnDisk::mount(&node.data_dir).await?);
                node.start(binary).await?;
            }
        }
        let steady: Vec<_> = rig.local.nodes().map(|node| rig.recovered(node, scenario.patience)).collect();
        let steady = futures::stream::iter(steady).buffer_unordered(ASKED_AT_ONCE).try_collect::<()>();
        steady.await.context("the clusters did not form")?;
        Ok(rig)
    }

    /// Begins a network fault, and returns once it has ended.
    pub async fn impose(&self, fault: &Fault) -> Result<()> {
        let apply = |change: Change| {
            self.network.apply(change.clone());
            self.relays.apply(change)
        };
        let impairment = Impairment::from(fault);
        apply(Change::Begin(impairment.clone()))?;
        tokio::time::sleep(fault.lasts).await;
        apply(Change::End(impairment))
    }

    /// Waits until a node is a full member of every group that it should be in, and no group is moving.
    pub(super) async fn recovered(&self, node: &LocalNode, patience: Duration) -> Result<()> {
        let admin = self.local.operator(role_of(&node.name)).admin()?;
        let url = format!("https://{}/", Config::load(&node.config)?.listen.admin);
        let examine = async || {
            let health = admin.call_node(&url, &api::ReadHealth {}).await?;
            let cluster =
                admin.call_node(&url, &api::DescribeWith { tasks: api::TaskFilter::none() }).await?;
            ensure!(health.ready && cluster.fresh && cluster.formed, "it is not ready");
            // A group that is moving away from the node may still count its lost replica as a voter.
            if let Some(group) = cluster.groups.iter().find(|group| group.stage != "settled") {
                bail!("{group:?} has not settled");
            }
            for group in cluster.groups.iter().filter(|group| group.nodes.contains(&health.node)) {
                let replica = health.replicas.iter().find(|replica| replica.group.0 == group.id.0);
                let is_whole = replica.is_some_and(|replica| {
                    !replica.recovering && replica.voters.len() == cluster.copies.count()
                });
                ensure!(is_whole, "{group:?} has {replica:?}");
            }
            Ok(())
        };
        let began = Instant::now();
        let mut good_since = None;
        loop {
            match examine().await {
                Ok(()) if good_since.get_or_insert_with(Instant::now).elapsed() >= STEADY => return Ok(()),
                Ok(()) => {}
                Err(error) if began.elapsed() > patience => return Err(error),
                Err(_) => good_since = None,
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// The bodies that passed between the operators for the planted tasks.
    pub fn kept_messages(&self) -> Vec<Bytes> {
        self.traffic.kept()
    }

    /// Fails if a proxy has failed by itself, or if a network fault in `schedule` touched no call. The drill then did not
    /// test what it was meant to. A random fault may well strike a node that is down, so one that works is enough for them all.
    pub fn check_proxies(&self, schedule: &[Fault]) -> Result<()> {
        let mut accounts = self.relays.accounts()?;
        accounts.push(self.network.account());
        if let Some(failure) = accounts.iter().find_map(|account| account.failure.as_ref()) {
            bail!("the drill's own proxies failed: {failure}");
        }
        let has_worked = |fault: &Fault| {
            let impairment = Impairment::from(fault);
            accounts.iter().any(|account| account.effective.contains(&impairment))
        };
        let (drawn, written): (Vec<_>, Vec<_>) =
            schedule.iter().filter(|fault| fault.kind.is_network()).partition(|fault| fault.is_drawn);
        if let Some(fault) = written.into_iter().find(|fault| !has_worked(fault)) {
            bail!("the fault at {:?} touched no call between nodes: {fault}", fault.at);
        }
        ensure!(
            drawn.is_empty() || drawn.into_iter().any(has_worked),
            "the drill's random network faults touched no call between nodes"
        );
        Ok(())
    }

    /// Records what the proxies saw.
    pub fn report(&self, recorder: &Recorder) {
        self.traffic.report(recorder);
    }
}
