//! What a node's tasks share, and the life of its replicas: made, opened, reopened after a fault, deleted.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::disk::{Disk, Fault, FaultLatch, files};
use crate::log::Store;
use crate::message::{self, CommittedMembers, RecoveryStatus, Refusal, Request};
use crate::net::Net;
use crate::raft::ReplicaId;
use crate::replica::{Exit, Replica, awaited};
use crate::{Config, Directory, Entry, GroupId, KeyPin, Machines, Need, NodeId, ReplicaStatus, Timing};

/// Long enough for replicas whose disks are full, which stand late, to hold two elections.
const STEP_ASIDE_TICKS: u32 = 50;
/// How long a replica that an error has stopped waits before it is opened again.
const REOPEN_TICKS: u32 = 10;

type Answerer = Box<dyn Fn(Bytes) -> Option<Bytes> + Send + Sync>;
type NeedOf = Box<dyn Fn(GroupId, &Entry) -> Option<Need> + Send + Sync>;

pub struct Node {
    pub id: NodeId,
    pub seeds: Vec<String>,
    pub timing: Timing,
    pub disk: Arc<Disk>,
    pub net: Arc<Net>,
    pub machines: Arc<dyn Machines>,
    pub answerer: OnceLock<Answerer>,
    pub need_of: OnceLock<NeedOf>,
    /// The newest format version that this node agrees to.
    pub offered_format: AtomicU8,
    pub leading: watch::Sender<BTreeSet<GroupId>>,
    /// Where each group's leader was last found.
    pub routes: Mutex<HashMap<GroupId, NodeId>>,
    pub new_term: Arc<Notify>,
    pub directory_changed: Notify,
    pub directory_wanted: Notify,
    /// Whether the directory is at least as new as this process. The one on disk may be part of an old copy.
    pub directory_is_fresh: AtomicBool,
    pub saving_directory: Arc<tokio::sync::Mutex<()>>,
    pub stop: CancellationToken,
    directory: RwLock<Arc<Directory>>,
    slots: RwLock<BTreeMap<GroupId, Slot>>,
    /// Held while a replica is made or deleted.
    pub lifecycle: tokio::sync::Mutex<()>,
}

/// A group that has a directory on this node's disk.
struct Slot {
    state: State,
    stop: CancellationToken,
    stopped: CancellationToken,
}

#[derive(Clone)]
enum State {
    Open(Arc<Replica>),
    /// Opening, or waiting for the disk. It must not be taken for empty.
    Closed,
    /// It answers "empty". Its files stay until a leader orders it rebuilt, as they may be the last copy.
    Damaged,
    /// The same, but its files are whole: it is a sole voter without a mark.
    Stranded,
    /// This process cannot go on with it, for the reason given. It must not be taken for empty.
    Halted(String),
}

impl Node {
    pub fn new(config: Config, machines: Arc<dyn Machines>, disk: Arc<Disk>) -> io::Result<Arc<Self>> {
        let stop = CancellationToken::new();
        Ok(Arc::new(Self {
            net: Net::new(&config, stop.clone())?,
            id: config.node,
            seeds: config.seeds,
            timing: config.timing,
            disk,
            machines,
            answerer: OnceLock::new(),
            need_of: OnceLock::new(),
            offered_format: AtomicU8::new(files::FIRST_FORMAT),
            leading: watch::Sender::default(),
            routes: Mutex::default(),
            new_term: Arc::default(),
            directory_changed: Notify::new(),
            directory_wanted: Notify::new(),
            directory_is_fresh: AtomicBool::new(false),
            saving_directory: Arc::default(),
            stop,
            directory: RwLock::default(),
            slots: RwLock::default(),
            lifecycle: tokio::sync::Mutex::default(),
        }))
    }

    pub fn directory(&self) -> Arc<Directory> {
        self.directory.read().clone()
    }

    pub fn set_directory(&self, new: Directory) {
        let mut current = self.directory.write();
        if new.version < current.version || new == **current {
            return;
        }
        for (node, address) in
            new.nodes.iter().filter(|(node, address)| current.nodes.get(node) != Some(address))
        {
            self.net.set_address(*node, address.clone());
        }
        self.net.exclude(&new.removed);
        self.net.pin(&new.pins);
        *current = Arc::new(new);
        drop(current);
        self.directory_changed.notify_one();
        self.open_replicas().iter().for_each(|replica| replica.nudge.notify_one());
    }

    /// Asks other nodes for their directories, in the background.
    pub fn seek_directory(&self) {
        self.directory_wanted.notify_one();
    }

    pub fn replica(&self, group: GroupId) -> Result<Arc<Replica>, Refusal> {
        match self.state(group) {
            Some(State::Open(replica)) => Ok(replica),
            Some(State::Closed | State::Halted(_)) => Err(Refusal::Unavailable),
            Some(State::Damaged | State::Stranded) | None => Err(Refusal::Empty),
        }
    }

    pub fn replica_named(&self, group: GroupId, id: ReplicaId) -> Result<Arc<Replica>, Refusal> {
        Some(self.replica(group)?).filter(|replica| replica.id == id).ok_or(Refusal::Empty)
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.slots.read().keys().copied().collect()
    }

    pub fn open_replicas(&self) -> Vec<Arc<Replica>> {
        let open =
            |slot: &Slot| if let State::Open(replica) = &slot.state { Some(replica.clone()) } else { None };
        self.slots.read().values().filter_map(open).collect()
    }

    pub fn publish_leading(&self) {
        self.leading.send_if_modified(|before| {
            let leaders = self.open_replicas().into_iter().filter(|replica| replica.is_leading());
            std::mem::replace(before, leaders.map(|replica| replica.group).collect()) != *before
        });
    }

    pub fn status(&self, group: GroupId) -> ReplicaStatus {
        let halted = if let Some(State::Halted(cause)) = self.state(group) { Some(cause) } else { None };
        let closed = ReplicaStatus { group, recovering: true, halted, ..ReplicaStatus::default() };
        self.replica(group).map_or(closed, |replica| replica.status())
    }

    pub fn is_stranded(&self, group: GroupId) -> bool {
        matches!(self.state(group), Some(State::Stranded))
    }

    fn state(&self, group: GroupId) -> Option<State> {
        self.slots.read().get(&group).map(|slot| slot.state.clone())
    }

    fn set_state(&self, group: GroupId, state: State) {
        self.slots.write().get_mut(&group).expect("a slot outlives its task").state = state;
        self.publish_leading();
    }

    /// Runs the replica that is on disk. The future resolves to how the first attempt to open it went.
    pub fn launch(self: &Arc<Self>, group: GroupId) -> impl Future<Output = io::Result<()>> + use<> {
        let (stop, stopped) = (self.stop.child_token(), CancellationToken::new());
        let finished = stopped.clone().drop_guard();
        self.slots.write().insert(group, Slot { state: State::Closed, stop: stop.clone(), stopped });
        let (node, (opened, first_attempt)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            let is_removed = node.supervise(group, &stop, opened).await;
            drop(finished);
            if is_removed {
                let _lifecycle = node.lifecycle.lock().await;
                if !stop.is_cancelled() {
                    _ = node.delete(group).await;
                }
            }
        });
        async { first_attempt.await.map_err(io::Error::other)? }
    }

    /// Returns whether the replica is to be deleted.
    async fn supervise(
        self: &Arc<Self>,
        group: GroupId,
        stop: &CancellationToken,
        opened: oneshot::Sender<io::Result<()>>,
    ) -> bool {
        let mut opened = Some(opened);
        while !stop.is_cancelled() {
            let latch = FaultLatch::new(group, self.disk.clone());
            let replica = latch.check(Box::pin(Replica::open(self, group, latch.clone())).await);
            if let Ok(replica) = &replica {
                self.set_state(group, State::Open(replica.clone()));
            }
            let (replica, result) =
                replica.map_or_else(|error| (None, Err(error)), |open| (Some(open), Ok(())));
            opened.take().map(|opened| opened.send(result));
            let exit = match replica {
                Some(replica) => {
                    let exit = stop.run_until_cancelled(Box::pin(replica.run(self))).await;
                    self.set_state(group, State::Closed);
                    replica.close().await;
                    if matches!(exit, Some(Exit::Fault(Fault::Damage))) {
                        // It is about to answer "empty", so it may never again start without a recovery.
                        _ = fs::remove_file(self.disk.mark_path(group));
                    }
                    exit
                }
                None => Some(Exit::Fault(latch.silence())),
            };
            match exit {
                None | Some(Exit::Restart) => {}
                Some(Exit::StepAside) => {
                    stop.run_until_cancelled(tokio::time::sleep(STEP_ASIDE_TICKS * self.timing.tick)).await;
                }
                Some(Exit::Removed) => return true,
                Some(Exit::Fault(Fault::Failure)) => tokio::select! {
                    () = stop.cancelled() => {}
                    () = self.wait_for_disk() => {}
                    () = self.wait_until_replaced(group) => return true,
                },
                Some(Exit::Fault(Fault::OutOfFiles)) => {
                    let cause = "the process has run out of open files (raise ulimit -n); it keeps trying";
                    self.set_state(group, State::Halted(cause.into()));
                    stop.run_until_cancelled(tokio::time::sleep(REOPEN_TICKS * self.timing.tick)).await;
                }
                Some(Exit::Fault(fault)) => {
                    let state = match fault {
                        Fault::Halted(cause) => State::Halted(cause),
                        Fault::Stranded => State::Stranded,
                        Fault::Damage | Fault::Failure | Fault::OutOfFiles => State::Damaged,
                    };
                    self.set_state(group, state);
                    return stop.run_until_cancelled(self.wait_until_replaced(group)).await.is_some();
                }
            }
        }
        false
    }

    async fn wait_for_disk(&self) {
        loop {
            tokio::time::sleep(REOPEN_TICKS * self.timing.tick).await;
            if self.disk.works() {
                return;
            }
        }
    }

    /// Returns once the group has gone on without any replica on this node.
    async fn wait_until_replaced(&self, group: GroupId) {
        loop {
            tokio::time::sleep(20 * self.timing.tick).await;
            let directory = self.directory();
            let wanted = directory.wanted(group);
            for &other in wanted.iter().filter(|_| !wanted.contains(&self.id)) {
                let Ok(RecoveryStatus { committed, membership, .. }) =
                    self.recovery_status_of(other, group).await
                else {
                    continue;
                };
                let is_settled = committed.members.len() >= wanted.len()
                    && committed.members.iter().all(|member| wanted.contains(&member.node));
                // The group does not settle while it waits for these very files to go.
                let is_awaited = matches!(self.state(group), Some(State::Damaged | State::Stranded))
                    && awaited(&membership).contains(&self.id)
                    && membership.voter_ids().all(|voter| voter.node != self.id);
                if is_settled || is_awaited {
                    return;
                }
            }
        }
    }

    pub async fn recovery_status_of(&self, node: NodeId, group: GroupId) -> Result<RecoveryStatus, Refusal> {
        if node == self.id {
            return Ok(self.replica(group)?.answer_inquiry(self.id));
        }
        message::call(&self.net, node, &Request::RecoveryStatus { group, asker: self.id }).await
    }

    /// Answers whether this node will use a format version, and with `mark` commits its data directory to it.
    pub async fn agree_to(&self, version: u8, mark: bool) -> Result<KeyPin, Refusal> {
        if version > self.offered_format.load(Relaxed) {
            return Err(Refusal::Failed(format!("the node does not offer format {version}")));
        }
        if mark {
            self.mark_format(version).await.map_err(|error| Refusal::Failed(error.to_string()))?;
        }
        Ok(self.net.own_key())
    }

    pub async fn mark_format(&self, version: u8) -> io::Result<()> {
        let (disk, id) = (self.disk.clone(), self.id);
        self.disk.background.run(move || disk.mark_format(id, version)).await
    }

    /// Whether files of the group may be on disk, where the next start would find them.
    pub fn keeps(&self, group: GroupId) -> bool {
        self.state(group).is_some() || self.disk.group_dir(group).try_exists().unwrap_or(true)
    }

    /// Makes an empty learner on a leader's order, in place of a replica that is damaged or no longer a member.
    pub async fn add_learner(
        self: &Arc<Self>,
        group: GroupId,
        committed: CommittedMembers,
    ) -> Result<ReplicaId, Refusal> {
        let _lifecycle = self.lifecycle.lock().await;
        let may_replace = match self.state(group) {
            None | Some(State::Damaged | State::Stranded) => true,
            Some(State::Open(replica)) => replica.is_removed_by(&committed),
            Some(State::Closed | State::Halted(_)) => false,
        };
        if !may_replace
            || !self.disk.healthy()
            || self.stop.is_cancelled()
            || self.directory().retired.contains(&group)
        {
            return Err(Refusal::Unavailable);
        }
        let (id, disk) = (ReplicaId::fresh(self.id), self.disk.clone());
        let create = async {
            self.delete(group).await?;
            self.disk.reads.run(move || Store::create(&disk, group, id)).await?;
            self.launch(group).await
        };
        create.await.map(|()| id).map_err(|error| Refusal::Failed(error.to_string()))
    }

    /// The caller holds `lifecycle`.
    pub async fn delete(&self, group: GroupId) -> io::Result<()> {
        self.halt(group).await;
        let disk = self.disk.clone();
        let discard = move || {
            files::unless_missing(fs::remove_file(disk.mark_path(group)))?;
            files::unless_missing(disk.discard(&disk.group_dir(group)))
        };
        let result = self.disk.reads.run(discard).await;
        if self.slots.write().remove(&group).is_some() {
            tracing::info!(%group, error = ?result.as_ref().err(), "deleted this node's replica");
        }
        result
    }

    pub async fn halt(&self, group: GroupId) {
        let tokens = self.slots.read().get(&group).map(|slot| (slot.stop.clone(), slot.stopped.clone()));
        if let Some((stop, stopped)) = tokens {
            stop.cancel();
            stopped.cancelled().await;
        }
    }
}
