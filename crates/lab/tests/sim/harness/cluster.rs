//! One operator's machines, with the production node on each, and what can go wrong with them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use aggregator::{AlarmKind, Node, Settings, env::Env as NodeEnv, token_hash};
use bytes::Bytes;
use crypto::hpke::PrivateKey;
use dap::{Role, Secret, Time};
use http::{Request, Response};
use http_body_util::Full;
use parking_lot::Mutex;
use server::DapEndpoint;
use state::{
    Command, Format, GroupId, NodeId,
    control::{
        Authority, ClusterMetadata, Copies, Declined, Found, Identity, Invite, Join, JoinWithKey, KeyPin,
        Member, Placement, ReadMetadata, RepairTask, SetCopies, TaskSettings,
    },
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    Env, Mark,
    group::{Group, Links},
    seams::{Seams, Snare},
    until,
    wire::Wire,
};

const TICK: Duration = Duration::from_millis(100);
const INVITATION: &[u8] = b"invitation";

/// One process's life. Dropping it is a crash.
struct Life {
    node: Arc<Node>,
    endpoint: Arc<DapEndpoint>,
    ended: CancellationToken,
    _end: DropGuard,
}

impl Drop for Life {
    fn drop(&mut self) {
        self.node.stop();
    }
}

#[derive(Default)]
pub struct Host {
    life: Option<Life>,
    /// How often its process has started.
    pub starts: u64,
    pub paused_until: Option<Instant>,
    pub clock_error_secs: i64,
    pub disk_is_full: bool,
    pub has_spent_reserve: bool,
    /// Its logs have left only this much room.
    pub room_bytes: Option<u64>,
    /// The size of each of those logs, unless it is huge.
    pub lane_log_bytes: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub cannot_found: bool,
    /// It agrees to a format, and then fails to mark its data directory.
    pub cannot_mark: bool,
    /// The version at which it keeps the cluster, if any.
    pub holds_format: Option<Format>,
    /// The version that its data directory is marked with.
    pub marked_format: Format,
    /// Where control wanted each group, when this node last heard.
    pub directory: Option<Placement>,
}

#[derive(Default)]
pub struct Machines {
    pub hosts: BTreeMap<NodeId, Host>,
    pub links: Links,
    pub groups: BTreeMap<GroupId, Group>,
    pub snares: Vec<Snare>,
    /// If this is set, computing threads take work and never finish it.
    pub stalled_work: Option<Vec<Box<dyn FnOnce() + Send>>>,
    /// How many of the messages that each node has sent to groups held each tag.
    pub requests: BTreeMap<(NodeId, u8), u64>,
    /// How many bytes nodes have read from their own replicas, by the query's tag.
    pub stale_bytes: BTreeMap<u8, usize>,
    /// How many answers to one node's calls of another have been over a kilobyte long.
    pub long_answers: u64,
    /// How far all of this operator's clocks are from the true time.
    pub clock_error_secs: i64,
    pub disputes: super::disputes::Disputes,
    pub copies: Copies,
}

pub struct Cluster {
    pub role: Role,
    pub env: Arc<Env>,
    pub key: PrivateKey,
    pub machines: Mutex<Machines>,
    /// Only the Leader makes requests of the other operator.
    pub wire: Option<Arc<Wire>>,
    settings: Settings,
}

impl Cluster {
    pub fn new(role: Role, env: &Arc<Env>, settings: &Settings, wire: Option<Arc<Wire>>) -> Arc<Self> {
        let key = PrivateKey::new(dap::KeyKind::X25519, &Secret::new(env.bytes::<32>())).unwrap();
        let (env, settings, machines) = (env.clone(), settings.clone(), Mutex::default());
        Arc::new(Self { role, env, key, machines, wire, settings })
    }

    /// Does what the set-up commands do, and returns once control has all its voters.
    pub async fn found(self: &Arc<Self>, setup: &super::Setup, side: usize) {
        let (shards, format) = (setup.shards[side], setup.format);
        self.machines.lock().copies = setup.copies;
        let first = self.boot();
        self.host(first, |host| {
            host.clock_error_secs = setup.founder_error_secs[side];
            host.holds_format = Some(format);
        });
        tokio::spawn(self.clone().replicate());
        let (url, secret) = (format!("https://{}/", self.role), Secret::new(self.env.bytes::<32>()));
        self.found_control(Identity { role: self.role, url, secret, shards }, format).await;
        if setup.copies != Copies::Three {
            assert!(self.order(&SetCopies(setup.copies)).await);
        }
        self.invite().await;
        for _ in 1..setup.nodes[side] {
            self.add_node().await;
        }
        until("control has all its voters", async || {
            self.group(GroupId::CONTROL, |it| it.voters().len() == setup.copies.count())
        })
        .await;
    }

    pub(super) async fn found_control(&self, identity: Identity, format: Format) {
        let first = NodeId(1);
        let control = Group::found(&self.env, GroupId::CONTROL, first);
        self.machines.lock().groups.insert(GroupId::CONTROL, control);
        let found = Found {
            identity,
            admin_token: token_hash(b"admin"),
            authority: Authority { cert_pem: String::new(), key_pem: Secret::new([]) },
            member: self.member(first),
            hpke_key: self.key.to_secret(),
        };
        assert!(self.order(&found).await);
        until("the cluster has its format version", async || self.metadata().format == format).await;
    }

    pub(super) async fn invite(&self) {
        self.order(&Invite { token: token_hash(INVITATION), until: Time(u64::MAX) }).await;
    }

    /// Lets the format version rise, and waits until control has raised it. Other nodes and groups follow.
    pub async fn raise_format(&self) {
        self.ids().into_iter().for_each(|id| self.host(id, |host| host.holds_format = None));
        until("the format version is raised", async || self.metadata().format == Format::LATEST).await;
    }

    pub async fn add_node(self: &Arc<Self>) {
        self.join(self.boot()).await;
    }

    pub(super) async fn join(&self, id: NodeId) {
        // A join that meets the raise is told to try again.
        loop {
            let format = self.metadata().format;
            let join = Join { token: token_hash(INVITATION), now: self.time(), member: self.member(id) };
            let joined = match format {
                Format::V1 => self.order(&join).await,
                _ => self.order(&JoinWithKey(join, KeyPin([id.0 as u8; 32]))).await,
            };
            if joined.is_ok() || self.metadata().format == format {
                return assert_eq!(joined, Ok(id));
            }
        }
    }

    fn boot(self: &Arc<Self>) -> NodeId {
        let id = NodeId(self.ids().len() as u32 + 1);
        self.machines.lock().hosts.insert(id, Host::default());
        self.start(id);
        id
    }

    fn member(&self, id: NodeId) -> Member {
        let (name, url) = (format!("{}-{}", self.role, id.0), self.url(id));
        Member { zone: (id.0 % 3).to_string(), address: name.clone(), name, admin_url: url.clone(), url }
    }

    pub fn url(&self, id: NodeId) -> String {
        format!("https://{}-{}/", self.role, id.0)
    }

    /// Gives control an operator's command, as often as it takes.
    pub async fn order<C: Command>(&self, command: &C) -> C::Reply {
        until("control takes a command", async || {
            self.any_node()?.propose(GroupId::CONTROL, command).await.ok()
        })
        .await
    }

    /// Does what `task repair` does.
    pub async fn repair(&self, settings: TaskSettings) -> Result<(), Declined> {
        until("a repair is judged", async || self.any_node()?.check_repair(&settings).await.ok()).await?;
        self.order(&RepairTask(settings)).await
    }

    async fn replicate(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            let Machines { hosts, links, groups, .. } = &mut *self.machines.lock();
            for (&id, host) in hosts.iter_mut() {
                if host.paused_until.take_if(|until| *until <= Instant::now()).is_some() {
                    links.running.insert(id);
                }
            }
            for (&id, group) in groups.iter_mut() {
                let directory = group.leader().and_then(|leader| hosts[&leader].directory.as_ref());
                // A group that has been scrapped is in no directory, and stays as it is.
                group.tick(&self.env, links, &directory.map(|placed| placed.nodes(id)).unwrap_or_default());
            }
        }
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.machines.lock().hosts.keys().copied().collect()
    }

    pub fn any_id(&self) -> NodeId {
        self.env.pick(self.ids()).expect("a cluster has nodes")
    }

    /// The nodes whose processes exist.
    pub fn nodes(&self) -> Vec<Arc<Node>> {
        self.machines
            .lock()
            .hosts
            .values()
            .flat_map(|host| &host.life)
            .map(|life| life.node.clone())
            .collect()
    }

    pub fn any_node(&self) -> Option<Arc<Node>> {
        self.env.pick(self.nodes())
    }

    pub fn host<T>(&self, id: NodeId, with: impl FnOnce(&mut Host) -> T) -> T {
        with(self.machines.lock().hosts.get_mut(&id).expect("the node exists"))
    }

    pub fn group<T>(&self, id: GroupId, with: impl FnOnce(&mut Group) -> T) -> T {
        with(self.machines.lock().groups.get_mut(&id).expect("the group was founded"))
    }

    pub fn group_ids(&self) -> Vec<GroupId> {
        self.machines.lock().groups.keys().copied().collect()
    }

    /// Each `R` that any group has committed, with its reply.
    pub fn committed<R: state::Request>(&self) -> Vec<(R, R::Reply)> {
        self.machines.lock().groups.values().flat_map(Group::committed).collect()
    }

    /// How many entries of all groups are one `R`.
    pub fn entries<R: state::Request>(&self) -> usize {
        self.machines.lock().groups.values().map(Group::entries::<R>).sum()
    }

    /// What most of this operator's clocks show.
    pub fn time(&self) -> Time {
        Time(self.env.true_time().as_secs().saturating_add_signed(self.machines.lock().clock_error_secs))
    }

    pub fn is_founded(&self) -> bool {
        self.group_ids().contains(&GroupId::CONTROL)
            && self.group(GroupId::CONTROL, |control| control.ask(&ReadMetadata { known: 0 })).is_some()
    }

    /// The cluster metadata, as control has it at its commit point.
    pub fn metadata(&self) -> ClusterMetadata {
        self.group(GroupId::CONTROL, |control| control.ask(&ReadMetadata { known: 0 }))
            .expect("control is founded")
    }

    pub fn watermark(&self) -> Time {
        self.metadata().watermark.unwrap_or_default()
    }

    pub fn lanes(&self) -> Vec<GroupId> {
        self.metadata().placement.lanes().collect()
    }

    pub fn leader_of(&self, group: GroupId) -> NodeId {
        self.group(group, |group| group.leader()).expect("the group has a leader")
    }

    pub fn has_alarm(&self, kind: AlarmKind) -> bool {
        self.nodes().iter().flat_map(|node| node.alarms()).any(|alarm| alarm.kind == kind)
    }

    /// Has a node answer a request. There is no answer if it is down, or crashes first.
    pub async fn serve(&self, id: NodeId, request: Request<Bytes>) -> Option<Response<Bytes>> {
        self.resumed(id).await;
        let (endpoint, ended) =
            self.host(id, |host| host.life.as_ref().map(|it| (it.endpoint.clone(), it.ended.clone())))?;
        let (method, path) = (request.method().clone(), request.uri().path().to_owned());
        let reply = ended.run_until_cancelled(endpoint.handle(request.map(Full::new))).await?;
        self.env.note(("answer", self.role, id, method, path, reply.status(), reply.body().len()));
        if reply.status().is_server_error() {
            assert_eq!(reply.status(), 503, "a node's own trouble is a 503");
            assert!(reply.headers().contains_key("retry-after"), "a 503 says when to come back");
        }
        Some(reply)
    }

    pub async fn resumed(&self, id: NodeId) {
        while self.host(id, |host| host.paused_until.is_some()) {
            sleep(TICK).await;
        }
    }

    /// Starts the node's process, unless it is running.
    pub fn start(self: &Arc<Self>, id: NodeId) {
        if self.host(id, |host| host.life.is_some()) {
            return;
        }
        self.env.note(("start", self.role, id));
        self.host(id, |host| host.starts += 1);
        let (seams, ended) = (Arc::new(Seams { cluster: self.clone(), me: id }), CancellationToken::new());
        let env = NodeEnv { groups: seams.clone(), peer: seams.clone(), platform: seams };
        let node = Node::start(id, self.settings.clone(), env);
        let endpoint = Arc::new(DapEndpoint::new(node.clone()));
        self.host(id, |host| {
            host.life = Some(Life { node, endpoint, _end: ended.clone().drop_guard(), ended })
        });
        self.machines.lock().links.running.insert(id);
    }

    pub fn crash(&self, id: NodeId) {
        self.env.note(("crash", self.role, id));
        self.host(id, |host| (host.life, host.paused_until, host.directory) = (None, None, None));
        let mut machines = self.machines.lock();
        machines.links.running.remove(&id);
        machines.groups.values_mut().for_each(|group| group.crash(&self.env, id));
    }

    pub fn restart(self: &Arc<Self>, id: NodeId) {
        self.crash(id);
        self.start(id);
    }

    /// Crashes the node, and gives it an empty disk that its groups then fill from snapshots.
    pub fn wipe(&self, id: NodeId) {
        self.crash(id);
        for group in self.machines.lock().groups.values_mut().filter(|group| group.voters().contains(&id)) {
            group.install_snapshot(&self.env, id);
            self.env.mark(Mark::SnapshotInstalled);
        }
    }

    /// Stops the node at its next step. It goes on from there, with whatever it then believed.
    pub fn pause(&self, id: NodeId, time: Duration) {
        self.env.note(("pause", self.role, id, time));
        if self.machines.lock().links.running.remove(&id) {
            self.host(id, |host| host.paused_until = Some(Instant::now() + time));
        }
    }

    /// Cuts every link between `side` and the other nodes.
    pub fn partition(&self, side: &BTreeSet<NodeId>) {
        self.env.note(("partition", self.role, side));
        for (a, b) in side.iter().flat_map(|&a| self.ids().into_iter().map(move |b| (a, b))) {
            if !side.contains(&b) {
                self.cut(a, b);
            }
        }
    }

    pub fn cut(&self, a: NodeId, b: NodeId) {
        if a != b {
            self.machines.lock().links.cuts.insert((a.min(b), a.max(b)));
        }
    }

    pub fn mend_links(&self) {
        self.machines.lock().links.cuts.clear();
    }

    /// Ends every fault but wrong clocks, which the cluster must be able to live with.
    pub fn heal(self: &Arc<Self>) {
        self.mend_links();
        for id in self.ids() {
            self.host(id, |host| {
                host.disk_is_full = false;
                host.paused_until = host.paused_until.map(|_| Instant::now());
            });
            self.start(id);
        }
    }

    /// Whether every node can serve.
    pub fn is_ready(&self) -> bool {
        self.nodes().iter().all(|node| node.is_ready())
    }
}
