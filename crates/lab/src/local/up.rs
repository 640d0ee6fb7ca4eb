//! `local up`: founding both clusters, joining their nodes, and agreeing on their tasks.
//!
//! It can be run again on the same folder, to restart nodes or to add nodes and tasks, also after it was
//! killed.

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use admin::{
    Profile,
    api::{LinkTask, TaskFilter, TaskState},
    files,
    setup::{self, CollectorPlan, HelperPlan, Offer, TaskSpec, Terms, VdafSpec},
};
use anyhow::{Context, Result, ensure};
use client::http::Http;
use dap::Role;
use futures::{
    StreamExt,
    future::{try_join, try_join_all},
    stream,
};
use server::{
    config::Config,
    setup::{ClusterPlan, NodePlan},
};
use state::GroupKind;
use tokio_util::task::AbortOnDropHandle;

use super::{
    FILE_NAME, Guard, Local, LocalNode, LocalTask, Operator,
    ports::{Ports, Reservation},
    process::running_nodes,
};

/// The stock task file: a histogram of page-load times and a vector of error counts, each under both drafts.
pub const DEFAULT_TASKS: &str = include_str!("tasks.toml");
/// This file exists while a first `local up` has made folders that `local.json` does not describe yet.
const UNFINISHED: &str = "local.unfinished";
/// The longest wait for one step of the set-up.
const SETUP_TIMEOUT: Duration = Duration::from_secs(120);
/// The most nodes that one local cluster may have.
pub const MAX_NODES: usize = 1000;
/// How many nodes of a large cluster join at the same time.
const JOINS_AT_ONCE: usize = 32;
/// With more nodes than this on each core, the nodes get a longer tick, so that their heartbeats leave time
/// for work.
const NODES_PER_CORE: usize = 12;

/// One of a node's listening addresses, by who connects to it. A drill can put a proxy in front of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Listener {
    /// For the other nodes of its cluster.
    Cluster,
    /// For clients and collectors.
    Dap,
    /// On a Helper node, for the Leader's nodes. It is the DAP port, but may be advertised at another
    /// address.
    Peer,
}

/// A hook that chooses the address that others are told for a listener, so that a proxy can stand in front of
/// it.
///
/// It is given a new node's name, the listener and its real address, and must return an address on 127.0.0.1.
/// It is called once for each listener, but for `Peer` again when tasks or Helper nodes are added.
pub type Advertise = Arc<dyn Fn(&str, Listener, SocketAddr) -> Result<SocketAddr> + Send + Sync>;

/// What to set up. On an existing folder, nodes and tasks that are missing are added.
#[derive(Clone, Default)]
pub struct Options {
    /// How many nodes the Leader has. One for each copy by default.
    pub leaders: Option<usize>,
    /// How many nodes the Helper has. One for each copy by default.
    pub helpers: Option<usize>,
    /// The tasks to agree on. A new folder gets [`DEFAULT_TASKS`] by default.
    pub tasks: Option<Vec<TaskSpec>>,
    /// How many tasks of mixed types to launch under one agreement. A folder with these gets no default tasks.
    pub many_tasks: Option<u32>,
    /// How many agreements to spread those over, if not one.
    pub partners: Option<u32>,
    /// How many groups share each new cluster's report IDs.
    pub shards: Option<u16>,
    /// How many replicas each group of a new cluster has.
    pub copies: state::control::Copies,
    /// The `[settings]` of each new node.
    pub settings: toml::Table,
    /// Further settings, by node name.
    pub node_settings: BTreeMap<String, toml::Table>,
    /// Without this hook, each node is reached where it listens.
    pub advertise: Option<Advertise>,
}

impl Local {
    /// Starts both clusters in `dir`, or whichever of their nodes are not running, with the `splitsum` command
    /// at `binary`. Returns once uploads can succeed. Nodes are started from the calling thread.
    pub async fn up(binary: &Path, dir: &Path, options: &Options) -> Result<Self> {
        let least = options.copies.count();
        for (role, count) in [("Leader", options.leaders), ("Helper", options.helpers)] {
            ensure!(
                count.is_none_or(|count| (least..=MAX_NODES).contains(&count)),
                "a local {role} has from {least} to {MAX_NODES} nodes"
            );
        }
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let dir = dir.canonicalize()?;
        let lock = fs::File::open(&dir)?;
        ensure!(lock.try_lock().is_ok(), "another `local up` is at work in {}", dir.display());
        let builder = Builder { binary, dir: &dir, options };
        if dir.join(FILE_NAME).exists() {
            _ = fs::remove_file(dir.join(UNFINISHED));
            let mut local = Self::load(&dir)?;
            let is_here = local.nodes().all(|node| node.config.starts_with(&dir));
            ensure!(
                is_here,
                "{} describes nodes in another folder: a local cluster cannot be moved",
                local.file().display()
            );
            let outcome = builder.complete(&mut local, options.tasks.as_deref().unwrap_or(&[])).await;
            local.save().and(outcome).map(|()| local)
        } else {
            builder.create().await
        }
    }

    /// Kills the nodes that a first `local up` left when it was itself killed. Returns whether `dir` holds such a set-up.
    pub fn stop_unfinished(dir: &Path) -> bool {
        let is_unfinished = dir.join(UNFINISHED).exists() && !dir.join(FILE_NAME).exists();
        if is_unfinished {
            drop(Guard::new(dir));
        }
        is_unfinished
    }

    /// Starts one node unless it runs, and records its process in `local.json`. It may not be ready yet.
    pub async fn start(&self, binary: &Path, name: &str) -> Result<u32> {
        let pid = self.node(name)?.start(binary).await?;
        let mut saved = Self::load(&self.dir)?;
        for node in saved.leader.nodes.iter_mut().chain(&mut saved.helper.nodes) {
            node.pid = node.running().or(node.pid);
        }
        saved.save().map(|()| pid)
    }

    /// Waits until every node is ready.
    pub async fn ready(&self) -> Result<()> {
        try_join(self.leader.ready(), self.helper.ready()).await.map(drop)
    }
}

impl Operator {
    async fn ready(&self) -> Result<()> {
        let http = Http::new(Some(&self.ca_pem()?))?;
        for node in &self.nodes {
            node.ready(&http).await?;
        }
        Ok(())
    }

    /// Waits until every node of a new Leader that is in a triple has its lane.
    async fn founded(&self) -> Result<()> {
        let admin = self.admin()?;
        let started = Instant::now();
        loop {
            let admin::api::Cluster { groups, copies, .. } = admin.describe(TaskFilter::none()).await?;
            let serving = groups.iter().filter(|group| group.stage != "founding");
            let lanes = serving.filter(|group| group.kind == GroupKind::Lane).count();
            if lanes >= self.nodes.len() / copies.count() * copies.count() {
                return Ok(());
            }
            ensure!(started.elapsed() < SETUP_TIMEOUT, "only {lanes} lanes serve after {SETUP_TIMEOUT:?}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}

/// One run of [`Local::up`].
struct Builder<'a> {
    binary: &'a Path,
    dir: &'a Path,
    options: &'a Options,
}

impl Builder<'_> {
    /// Sets up a folder that has no `local.json` yet.
    async fn create(&self) -> Result<Local> {
        let is_repeat = Local::stop_unfinished(self.dir);
        for folder in ["leader", "helper", "collector"].map(|name| self.dir.join(name)) {
            if is_repeat && folder.exists() {
                fs::remove_dir_all(&folder).with_context(|| format!("cannot delete {}", folder.display()))?;
            }
            ensure!(
                !folder.exists(),
                "{} exists without a {FILE_NAME} beside it: delete it, or use another folder",
                folder.display()
            );
        }
        let defaults = match self.options.many_tasks {
            None => TaskSpec::parse(DEFAULT_TASKS, "the default tasks")?,
            Some(_) => Vec::new(),
        };
        files::parse_toml::<aggregator::Settings>(&self.options.settings.to_string(), "[settings]")?;
        // Without a `local.json`, nothing else could stop the nodes of a set-up that failed or was dropped.
        let guard = Guard::new(self.dir);
        files::write(&self.dir.join(UNFINISHED), "", files::Access::Public)?;
        let (leader, helper) = try_join(self.found(Role::Leader), self.found(Role::Helper)).await?;
        let mut local = Local { leader, helper, tasks: Vec::new(), dir: self.dir.into() };
        self.complete(&mut local, self.options.tasks.as_ref().unwrap_or(&defaults)).await?;
        if local.leader.nodes.len() > 3 {
            local.leader.founded().await?;
        }
        local.save()?;
        std::mem::forget(guard);
        fs::remove_file(self.dir.join(UNFINISHED))?;
        Ok(local)
    }

    /// Starts the nodes, adds those that are missing, and agrees on `tasks`.
    async fn complete(&self, local: &mut Local, tasks: &[TaskSpec]) -> Result<()> {
        let helpers_before = local.helper.nodes.len();
        let leader = self.run(Role::Leader, &mut local.leader, self.options.leaders);
        try_join(leader, self.run(Role::Helper, &mut local.helper, self.options.helpers)).await?;
        let has_grown = local.helper.nodes.len() > helpers_before;
        if tasks.is_empty() && self.options.many_tasks.is_none() && !has_grown {
            return Ok(());
        }
        let helper = self.helper_plan(&local.helper)?;
        for task in local.tasks.iter().filter(|_| has_grown) {
            let task = task.id.to_string();
            let addresses = helper.addresses.clone();
            local.leader.admin()?.call(&LinkTask { task, addresses, ..LinkTask::default() }).await?;
        }
        let out = self.folder(Role::Leader).join("tasks");
        let (slices, tasks): (Vec<_>, Vec<_>) =
            tasks.iter().cloned().partition(|spec| spec.slice().is_some());
        for task in try_join_all(tasks.iter().map(|spec| self.agree(local, &helper, spec, &out))).await? {
            if local.tasks.iter().all(|other| other.id != task.id) {
                local.tasks.push(task);
            }
        }
        if !slices.is_empty() {
            local.launch_slices(&helper, &slices, &out).await?;
        }
        if let Some(count) = self.options.many_tasks {
            local.launch_many(&helper, count, self.options.partners.unwrap_or(1)).await?;
        }
        let leader = local.leader.admin()?.with_patience(SETUP_TIMEOUT);
        let is_awaited = |held: &admin::api::TaskInfo| {
            held.unconfirmed && local.tasks.iter().any(|it| it.id == held.task.id)
        };
        let confirmed = async {
            let unconfirmed = TaskFilter { state: Some(TaskState::Unconfirmed), ..Default::default() };
            while leader.describe(unconfirmed.clone()).await?.tasks.iter().any(is_awaited) {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        tokio::time::timeout(SETUP_TIMEOUT, confirmed)
            .await
            .context("the Helper has not confirmed every task")?
    }

    /// Writes the files of a new cluster and its first node, as `init` does.
    async fn found(&self, role: Role) -> Result<Operator> {
        let (plan, node) = self.plans(role, 1..=1, None)?.remove(0);
        let cluster = ClusterPlan {
            role,
            url: None,
            shards: self.options.shards.unwrap_or(ClusterPlan::DEFAULT_SHARDS),
            copies: self.options.copies,
        };
        let founded = server::setup::init(&self.folder(role), &cluster, &plan).await?;
        Ok(Operator { url: founded.url, ca: founded.ca, profile: founded.profile, nodes: vec![node] })
    }

    /// Starts an operator's nodes, and joins more until there are `count`.
    async fn run(&self, role: Role, operator: &mut Operator, count: Option<usize>) -> Result<()> {
        let running: BTreeMap<_, _> = running_nodes().map(|(pid, config)| (config, pid)).collect();
        let start = async |node: &LocalNode| match running.get(&node.config.canonicalize()?) {
            Some(&pid) => Ok(pid),
            None => node.spawn(self.binary, &[]).await,
        };
        for node in &mut operator.nodes {
            let folder = node.config.parent().context("a node has no configuration")?;
            Ports::lock()?.keep(Config::load(&node.config)?.listen.dap.port(), folder)?;
            node.pid = Some(start(node).await?);
        }
        let missing = operator.nodes.len() + 1..=count.unwrap_or(self.options.copies.count());
        if !missing.is_empty() {
            operator.nodes[0].listening(&Http::new(Some(&operator.ca_pem()?))?).await?;
            let admin = operator.admin()?;
            let invitation =
                setup::invite(&admin, SETUP_TIMEOUT).await.with_context(|| operator.nodes[0].log_tail())?;
            let mut urls = admin.profile().urls.clone();
            let first = Config::load(&operator.nodes[0].config)?;
            let plans = self.plans(role, missing, Some(&first))?;
            // Nodes are numbered as they join, so those of a small cluster join in order.
            let at_once = if plans.len() > JOINS_AT_ONCE { JOINS_AT_ONCE } else { 1 };
            // Each is a task of its own, since it waits for the disk.
            let join = |plan: NodePlan| {
                let folder = self.folder(role);
                let invitation = invitation.clone();
                AbortOnDropHandle::new(tokio::spawn(async move {
                    // A run that was killed may have joined it, without adding it to `local.json`.
                    let has_joined = plan.config_path(&folder).exists();
                    if has_joined {
                        Ok(())
                    } else {
                        server::setup::join(&folder, &invitation, &plan).await.map(drop)
                    }
                }))
            };
            let joins: Vec<_> = plans.iter().map(|(plan, _)| plan.clone()).collect();
            let outcomes: Vec<_> = stream::iter(joins).map(join).buffered(at_once).collect().await;
            let mut failure = None;
            for ((plan, mut node), outcome) in plans.into_iter().zip(outcomes) {
                failure = failure.or(outcome?.err());
                if failure.is_none() {
                    node.pid = Some(start(&node).await?);
                    operator.nodes.push(node);
                    if !urls.contains(&plan.member.admin_url) {
                        urls.push(plan.member.admin_url);
                    }
                }
            }
            Profile::set_urls(&operator.profile, urls).await?;
            failure.map_or(Ok(()), Err)?;
        }
        operator.ready().await
    }

    /// Plans nodes, which take their tick from the cluster's `first` node if it has one.
    fn plans(
        &self,
        role: Role,
        numbers: RangeInclusive<usize>,
        first: Option<&Config>,
    ) -> Result<Vec<(NodePlan, LocalNode)>> {
        let least = self.options.copies.count();
        let nodes = self.options.leaders.unwrap_or(least) + self.options.helpers.unwrap_or(least);
        let cores = aggregator::Settings::default().cores();
        let crowding = (nodes / NODES_PER_CORE / cores).clamp(1, 10);
        let tick_ms = match first {
            Some(first) => toml::Value::try_from(first.settings.tick_ms)?,
            None => toml::Value::Integer(100 * crowding as i64),
        };
        let mut settings = toml::Table::from_iter([("tick_ms".into(), tick_ms)]);
        settings.insert("cores".into(), (cores.div_ceil(nodes) as i64).into());
        settings.extend(self.options.settings.clone());
        let folders: Vec<_> =
            numbers.clone().map(|number| self.folder(role).join(format!("{role}-{number}"))).collect();
        let reservations = Ports::lock()?.reserve(&folders)?;
        numbers.zip(reservations).map(|(number, ports)| self.plan(role, number, ports, &settings)).collect()
    }

    fn plan(
        &self,
        role: Role,
        number: usize,
        reservation: Reservation,
        settings: &toml::Table,
    ) -> Result<(NodePlan, LocalNode)> {
        let name = format!("{role}-{number}");
        let folder = self.folder(role).join(&name);
        let mut plan = NodePlan::new(&name, "127.0.0.1", reservation.port)?;
        plan.member.zone = format!("zone-{}", (number - 1) % 3 + 1);
        plan.member.address = self.advertise(&name, Listener::Cluster, plan.listen.cluster)?.to_string();
        plan.member.url = format!("https://{}/", self.advertise(&name, Listener::Dap, plan.listen.dap)?);
        plan.mark_dir = Some(reservation.mark_dir.clone());
        plan.is_disposable = true;
        plan.settings = settings.clone();
        plan.settings.extend(self.options.node_settings.get(&name).cloned().unwrap_or_default());
        let node = LocalNode {
            url: plan.member.url.clone(),
            metrics_url: format!("http://{}/metrics", plan.listen.metrics),
            pid: None,
            config: plan.config_path(&self.folder(role)),
            data_dir: folder.join("data"),
            mark_dir: reservation.mark_dir,
            log: folder.join("node.log"),
            name,
        };
        Ok((plan, node))
    }

    fn helper_plan(&self, helper: &Operator) -> Result<HelperPlan> {
        let address = |node: &LocalNode| {
            Ok(format!(
                "https://{}/",
                self.advertise(&node.name, Listener::Peer, Config::load(&node.config)?.listen.dap)?
            ))
        };
        let addresses = helper.nodes.iter().map(address).collect::<Result<_>>()?;
        Ok(HelperPlan { url: helper.url.clone(), addresses, ca_pem: Some(helper.ca_pem()?) })
    }

    /// Has the Leader propose a task, and the Helper accept it.
    async fn agree(
        &self,
        local: &Local,
        helper: &HelperPlan,
        spec: &TaskSpec,
        out: &Path,
    ) -> Result<LocalTask> {
        let credential = self.dir.join(format!("collector/{}.json", spec.file_stem()));
        let [leader_admin, helper_admin] = [&local.leader, &local.helper]
            .map(|side| side.admin().map(|admin| admin.with_patience(SETUP_TIMEOUT)));
        let collector = CollectorPlan::Credential(credential.clone());
        let terms = Terms { waive_all: true, ..Terms::default() };
        let leader_admin = leader_admin?;
        let proposal =
            setup::propose(&leader_admin, spec, helper, out, &collector, terms, setup::Forgotten::Refuse)
                .await?;
        spec.set_keep_results(&leader_admin, proposal.task.id).await?;
        setup::accept(&helper_admin?, &Offer::read(&proposal.offer_file)?, terms).await?;
        let task = proposal.task;
        Ok(LocalTask {
            name: task.name,
            id: task.id,
            dap: task.draft,
            path: task.draft.path().into(),
            vdaf: VdafSpec(task.vdaf.clone()),
            time_precision_secs: task.time_precision_secs,
            min_batch_size: task.min_batch_size,
            options: task.options,
            collector_credential: credential,
            task_file: proposal.task_file,
        })
    }

    fn advertise(&self, name: &str, listener: Listener, listen: SocketAddr) -> Result<SocketAddr> {
        self.options.advertise.as_ref().map_or(Ok(listen), |advertise| advertise(name, listener, listen))
    }

    fn folder(&self, role: Role) -> PathBuf {
        self.dir.join(role.to_string())
    }
}
