//! The test harness: a cluster whose hosts can be killed, paused and cut off.
//!
//! Each host has its own runtime, so dropping that kills it. Each is reached through a relay, which can drop
//! what one node sends to another.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io};

use bytes::Bytes;
use futures::future::BoxFuture;
pub use multiraft::{Config, Directory, Entry, Error, GroupId, Host, NodeId, ReplicaStatus, Timing};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
pub(crate) use splitsum_multiraft as multiraft;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use super::machine::Diaries;

pub const GROUP: GroupId = GroupId(7);
/// How long a test waits for what must happen.
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// Time for several elections, when a test shows that none succeeds.
pub const A_WHILE: Duration = Duration::from_millis(1500);

pub struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub fn new() -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, "test authority");
        Self(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    /// A certificate and its key.
    pub fn issue(&self, name: String) -> (String, String) {
        let key = KeyPair::generate().unwrap();
        (CertificateParams::new([name]).unwrap().signed_by(&key, &self.0).unwrap().pem(), key.serialize_pem())
    }
}

type Cuts = BTreeSet<(u32, u32)>;

/// What the relays do to the traffic between pairs of nodes.
#[derive(Default)]
struct Links {
    cuts: Cuts,
    narrows: Cuts,
    stalls: Cuts,
    delay: Duration,
    dial_jitter: Duration,
}

pub struct Rig {
    running: BTreeMap<u32, (Host, Runtime)>,
    pub runtime: Runtime,
    pub configs: BTreeMap<u32, Config>,
    pub authority: Authority,
    pub directory: Directory,
    /// The format version with which each node marks its directory. From 4 on it has a shared log.
    format: u8,
    /// Starts a host.
    pub launch: Box<dyn Fn(Config) -> BoxFuture<'static, io::Result<Host>> + Send + Sync>,
    links: watch::Sender<Links>,
    pub root: tempfile::TempDir,
}

fn runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

pub fn timing() -> Timing {
    Timing { tick: Duration::from_millis(30), ..Timing::default() }
}

impl Rig {
    /// Nodes 1 to `nodes`, not yet started.
    pub fn new(nodes: u32, timing: Timing) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let mut rig = Self {
            running: BTreeMap::new(),
            runtime: runtime(),
            configs: BTreeMap::new(),
            authority: Authority::new(),
            // Like control, the group has to heal with no fresh directory.
            directory: Directory { source: Some(GROUP), ..Directory::default() },
            format: 6,
            launch: Box::new(|config| Box::pin(Host::start(config, Arc::new(Diaries)))),
            links: watch::Sender::default(),
            root: tempfile::tempdir().unwrap(),
        };
        // A loopback address of its own keeps others off a stopped node's port.
        let ip = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
        let bind = |rig: &Rig| rig.runtime.block_on(TcpListener::bind(SocketAddr::from((ip, 0)))).unwrap();
        let sockets: Vec<_> = (1..=nodes).map(|node| (node, bind(&rig), bind(&rig))).collect();
        for (node, relay, own) in sockets {
            let address = relay.local_addr().unwrap().to_string();
            let listen = own.local_addr().unwrap();
            rig.runtime.spawn(run_relay(relay, node, listen, rig.links.subscribe()));
            rig.directory.nodes.insert(NodeId(node), address.clone());
            let (cert_pem, key_pem) = rig.authority.issue(multiraft::node_name(NodeId(node)));
            let config = Config {
                node: NodeId(node),
                listen,
                address,
                seeds: Vec::new(),
                data_dir: rig.root.path().join(format!("data-{node}")),
                witness_file: rig.root.path().join(format!("witness-{node}")),
                earlier_witness_file: None,
                mark_dir: rig.root.path().join(format!("marks-{node}")),
                storage_key: [node as u8; 32],
                ca_pem: rig.authority.0.pem(),
                cert_pem,
                key_pem,
                pins: Default::default(),
                timing: timing.clone(),
            };
            rig.configs.insert(node, config);
        }
        rig
    }

    /// All nodes running, and the group grown to 1, 2 and 3, with 1 leading.
    pub fn grown(nodes: u32, timing: Timing) -> Self {
        Self::new(nodes, timing).grow(&[1, 2, 3])
    }

    /// The same with no shared log, for a test that must find each entry in its group's own segments.
    pub fn grown_unshared(nodes: u32, timing: Timing) -> Self {
        Self { format: 3, ..Self::new(nodes, timing) }.grow(&[1, 2, 3])
    }

    /// Starts all nodes, and grows the group from node 1 to these voters.
    pub fn grow(mut self, voters: &[u32]) -> Self {
        (1..=self.configs.len() as u32).for_each(|node| self.start(node));
        self.on(1, |host| async move { host.found(GROUP).await }).unwrap();
        self.place(voters);
        self.await_voters(voters);
        self.await_leader(1);
        self
    }

    pub fn try_start(&mut self, node: u32) -> io::Result<()> {
        let runtime = runtime();
        let host = runtime.block_on((self.launch)(self.configs[&node].clone()))?;
        runtime.block_on(host.mark_format(self.format))?;
        self.running.insert(node, (host, runtime));
        Ok(())
    }

    pub fn start(&mut self, node: u32) {
        self.try_start(node).unwrap();
    }

    pub fn stop(&mut self, node: u32) {
        self.on(node, |host| async move { host.shutdown().await });
        self.kill(node);
    }

    pub fn kill(&mut self, node: u32) {
        self.running.remove(&node).unwrap();
        let lock = fs::File::open(self.configs[&node].data_dir.join("lock")).unwrap();
        until("the killed node's last write ends", || lock.try_lock().is_ok());
    }

    /// Kills a node that may lead, and waits until `survivor` reaches a leader. A proposal that is sent to a leader as it
    /// dies has no known outcome, whereas a read is tried again.
    pub fn kill_and_fail_over(&mut self, node: u32, survivor: u32) {
        self.kill(node);
        self.read(survivor);
    }

    /// The node stands still until the guard is dropped.
    pub fn pause(&self, node: u32) -> mpsc::Sender<()> {
        let (guard, resumed) = mpsc::channel();
        let (paused, has_paused) = mpsc::channel();
        self.running[&node].1.spawn(async move { (paused.send(()), resumed.recv()) });
        has_paused.recv().unwrap();
        guard
    }

    /// Nothing passes between the two nodes of any of these pairs. An empty list heals.
    pub fn cut(&self, pairs: &[(u32, u32)]) {
        self.links.send_modify(|links| links.cuts = both_ways(pairs));
    }

    /// The first node of each pair cannot call the second, but answers its calls.
    pub fn cut_calls(&self, pairs: &[(u32, u32)]) {
        self.links.send_modify(|links| links.cuts = pairs.iter().copied().collect());
    }

    /// A connection between the two nodes of any of these pairs hangs in its first large request, as if large packets were dropped.
    pub fn cut_large_calls(&self, pairs: &[(u32, u32)]) {
        self.links.send_modify(|links| links.narrows = both_ways(pairs));
    }

    /// What the first node of each pair sends to the second, calls and replies alike, waits until the pair is no longer listed.
    #[allow(dead_code, reason = "only the crate's own tests use it")]
    pub fn stall(&self, pairs: &[(u32, u32)]) {
        self.links.send_modify(|links| links.stalls = pairs.iter().copied().collect());
    }

    /// Every reply between nodes is held up for this long.
    pub fn delay(&self, delay: Duration) {
        self.links.send_modify(|links| links.delay = delay);
    }

    /// Each new connection takes a random time to be made, up to this long. So one may overtake another.
    #[allow(dead_code, reason = "only the crate's own tests use it")]
    pub fn jitter_dials(&self, most: Duration) {
        self.links.send_modify(|links| links.dial_jitter = most);
    }

    pub fn place(&mut self, voters: &[u32]) {
        self.directory.groups.insert(GROUP, voters.iter().copied().map(NodeId).collect());
        self.publish();
    }

    pub fn publish(&mut self) {
        self.directory.version += 1;
        self.running.values().for_each(|(host, _)| host.set_directory(self.directory.clone()));
    }

    pub fn stopped(&self) -> Vec<u32> {
        self.configs.keys().copied().filter(|node| !self.running.contains_key(node)).collect()
    }

    pub fn host(&self, node: u32) -> &Host {
        &self.running[&node].0
    }

    pub fn runtime_of(&self, node: u32) -> &Runtime {
        &self.running[&node].1
    }

    /// Those of the running nodes, and that of the relays.
    pub fn runtimes(&self) -> impl Iterator<Item = &Runtime> {
        self.running.values().map(|(_, runtime)| runtime).chain([&self.runtime])
    }

    pub fn on<F: Future<Output: Send> + Send + 'static>(
        &self,
        node: u32,
        call: impl FnOnce(Host) -> F,
    ) -> F::Output {
        let (host, runtime) = &self.running[&node];
        self.runtime.block_on(runtime.spawn(call(host.clone()))).unwrap()
    }

    /// Returns the entry's index.
    pub fn try_propose(&self, node: u32, head: &str, body: Vec<u8>, timeout: Duration) -> Result<u64, Error> {
        let entry = Entry { head: head.to_owned().into(), body: body.into() };
        let reply = self.on(node, |host| async move { host.propose(GROUP, entry, timeout).await })?;
        Ok(str::from_utf8(&reply).unwrap().parse().unwrap())
    }

    pub fn propose(&self, node: u32, head: &str) -> u64 {
        self.try_propose(node, head, Vec::new(), TIMEOUT).unwrap()
    }

    pub fn try_read(&self, node: u32, timeout: Duration) -> Result<String, Error> {
        self.on(node, |host| async move { host.read(GROUP, Bytes::new(), timeout).await }).map(text)
    }

    pub fn read(&self, node: u32) -> String {
        self.try_read(node, TIMEOUT).unwrap()
    }

    pub fn read_stale(&self, node: u32) -> Option<String> {
        self.on(node, |host| async move { host.read_stale(GROUP, Bytes::new()).await }).ok().map(text)
    }

    pub fn entry(&self, node: u32, index: u64) -> io::Result<Option<Entry>> {
        self.on(node, |host| async move { host.entry(GROUP, index).await })
    }

    pub fn status(&self, node: u32) -> Option<ReplicaStatus> {
        self.host(node).replicas().into_iter().find(|status| status.group == GROUP)
    }

    pub fn leads(&self, node: u32) -> bool {
        self.host(node).leading().borrow().contains(&GROUP)
    }

    #[track_caller]
    pub fn await_leader(&self, node: u32) {
        until("the node leads", || self.leads(node));
    }

    #[track_caller]
    pub fn await_state(&self, node: u32, heads: &str) {
        until("the replica catches up", || self.read_stale(node).as_deref() == Some(heads));
    }

    #[track_caller]
    pub fn await_voters(&self, voters: &[u32]) {
        let expected: Vec<_> = voters.iter().copied().map(NodeId).collect();
        let agrees =
            |&node: &u32| self.status(node).is_some_and(|it| it.voters == expected && !it.recovering);
        until("all voters agree on who votes", || voters.iter().all(agrees));
    }

    /// Waits for a checkpoint that covers `index`.
    #[track_caller]
    pub fn await_checkpoint(&self, node: u32, index: u64) {
        let covers = |dir: fs::DirEntry| dir.file_name().to_str().unwrap().parse::<u64>().unwrap() >= index;
        let checkpoints =
            || fs::read_dir(self.group_dir(node).join("checkpoints")).into_iter().flatten().flatten();
        until("a checkpoint is taken", || checkpoints().any(covers));
    }

    /// Copies a node's data directory. The node must be stopped or idle.
    pub fn back_up(&self, node: u32) {
        copy_dir(&self.configs[&node].data_dir, &self.root.path().join(format!("backup-{node}")));
    }

    pub fn restore(&self, node: u32) {
        copy_dir(&self.root.path().join(format!("backup-{node}")), &self.configs[&node].data_dir);
    }

    /// What a reboot does to a stopped node.
    pub fn clear_marks(&self, node: u32) {
        fs::remove_dir_all(&self.configs[&node].mark_dir).unwrap();
    }

    pub fn mark_path(&self, node: u32) -> PathBuf {
        self.configs[&node].mark_dir.join(format!("group-{GROUP}.mark"))
    }

    pub fn group_dir(&self, node: u32) -> PathBuf {
        self.configs[&node].data_dir.join("groups").join(GROUP.to_string())
    }

    /// Hangs the replica's log at its next purge or vote, until the closure is called. Both write this file, and
    /// opening a pipe that nobody reads never returns.
    pub fn hang_log(&self, node: u32) -> impl FnOnce() + use<> {
        let pipe = self.group_dir(node).join("meta.next");
        let aside = self.root.path().join("pipe");
        let make = || rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).is_ok();
        until("no other write is under way", make);
        move || {
            fs::rename(pipe, &aside).unwrap();
            fs::read(aside).unwrap();
        }
    }

    /// The file that holds a node's newest entries, if they are small.
    pub fn newest_segment(&self, node: u32) -> PathBuf {
        let shared = files_under(&self.configs[&node].data_dir.join("shared/log")).pop();
        shared.or_else(|| self.segments(node).pop()).unwrap()
    }

    pub fn segments(&self, node: u32) -> Vec<PathBuf> {
        files_under(&self.group_dir(node).join("log"))
    }
}

fn both_ways(pairs: &[(u32, u32)]) -> Cuts {
    pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect()
}

fn text(bytes: Bytes) -> String {
    String::from_utf8(bytes.to_vec()).unwrap()
}

#[track_caller]
pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|file| file.path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// No test starts a process: until its `exec`, a child would hold other tests' ports and locks.
pub fn copy_dir(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if file.path().is_dir() {
            copy_dir(&file.path(), &to.join(file.file_name()));
        } else {
            fs::copy(file.path(), to.join(file.file_name())).unwrap();
        }
    }
}

pub fn flip_byte(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 0x55;
    fs::write(path, bytes).unwrap();
}

async fn run_relay(listener: TcpListener, node: u32, target: SocketAddr, links: watch::Receiver<Links>) {
    while let Ok((mut caller, _)) = listener.accept().await {
        let links = links.clone();
        tokio::spawn(async move {
            let wait_until = |holds: Box<dyn Fn(&Links) -> bool + Send>| {
                let mut links = links.clone();
                async move { _ = links.wait_for(holds).await }
            };
            // A node's first 16 bytes end with its ID.
            let mut preamble = [0; 16];
            caller.read_exact(&mut preamble).await?;
            let pair = (u32::from_le_bytes(*preamble.last_chunk().unwrap()), node);
            let jitter = links.borrow().dial_jitter;
            if !jitter.is_zero() {
                tokio::time::sleep(jitter.mul_f64(rand::random())).await;
            }
            let mut callee = TcpStream::connect(target).await?;
            caller.set_nodelay(true)?;
            callee.set_nodelay(true)?;
            callee.write_all(&preamble).await?;
            let ((mut calls, mut to_caller), (mut replies, mut to_callee)) = (caller.split(), callee.split());
            let there = async {
                let mut bytes = vec![0; 8 << 10];
                while let length @ 1.. = calls.read(&mut bytes).await? {
                    let is_large = length == bytes.len();
                    let waits =
                        move |it: &Links| it.stalls.contains(&pair) || is_large && it.narrows.contains(&pair);
                    wait_until(Box::new(move |it| !waits(it))).await;
                    to_callee.write_all(&bytes[..length]).await?;
                }
                to_callee.shutdown().await
            };
            // Replies wait side by side, as on a long link, so that their delays do not add up.
            let (hold, mut held) = tokio::sync::mpsc::channel(64);
            let read = async {
                let (hold, mut bytes) = (hold, vec![0; 8 << 10]);
                while let length @ 1.. = replies.read(&mut bytes).await? {
                    let due = Instant::now() + links.borrow().delay;
                    _ = hold.send((due, bytes[..length].to_vec())).await;
                }
                Ok(())
            };
            let back = async {
                while let Some((due, bytes)) = held.recv().await {
                    if due > Instant::now() {
                        tokio::time::sleep_until(due.into()).await;
                    }
                    wait_until(Box::new(move |it| !it.stalls.contains(&(node, pair.0)))).await;
                    to_caller.write_all(&bytes).await?;
                }
                to_caller.shutdown().await
            };
            tokio::select! {
                biased;
                () = wait_until(Box::new(move |it| it.cuts.contains(&pair))) => {}
                ended = futures::future::try_join3(there, read, back) => return ended.map(drop),
            }
            // A cut is silent.
            wait_until(Box::new(move |it| !it.cuts.contains(&pair))).await;
            Ok(())
        });
    }
}
