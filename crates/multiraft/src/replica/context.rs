//! What the replicas of one node share, and the table in which they are found.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Replica, Rivals};
use crate::api::{Directory, GroupId, Machines, NodeId, ReplicaStatus, Timing};
use crate::directory::DirectoryCache;
use crate::disk::Disk;
use crate::health::Health;
use crate::log::SharedLog;
use crate::message::Refusal;
use crate::net::Net;
use crate::raft::{LogId, ReplicaId};
use crate::rollback::Rollbacks;

/// What the operator is told of a stranded replica.
const STRANDED: &str = "it was its group's only voter, and its node has rebooted: if `splitsum recover` made it that, \
                        run that on this node again";

/// All that a replica can reach outside itself. It is lent to each call that needs it, and no replica keeps it.
pub(crate) struct Context {
    /// This node.
    pub node: NodeId,
    pub timing: Timing,
    pub disk: Arc<Disk>,
    pub shared: Arc<SharedLog>,
    pub net: Arc<Net>,
    pub machines: Arc<dyn Machines>,
    pub directory: DirectoryCache,
    pub health: Mutex<Health>,
    /// How many calls of other members have reached this node.
    pub calls: AtomicU64,
    pub replicas: ReplicaTable,
    pub rollbacks: Arc<Rollbacks>,
    /// The groups that may need a newer copy of this node's disk. `None` until every replica has been opened.
    pub behind: watch::Sender<Option<BTreeSet<GroupId>>>,
    /// Notified when any replica applies a leader's first entry.
    pub new_term: Arc<Notify>,
}

impl Context {
    /// A context with no replicas and an empty directory.
    pub(crate) fn new(
        node: NodeId,
        timing: Timing,
        shared: Arc<SharedLog>,
        net: Arc<Net>,
        machines: Arc<dyn Machines>,
    ) -> Self {
        Self {
            node,
            health: Health::new(node, timing.clone()).into(),
            timing,
            disk: shared.disk.clone(),
            rollbacks: Rollbacks::open(shared.disk.clone()).into(),
            behind: watch::Sender::default(),
            shared,
            net,
            machines,
            directory: DirectoryCache::default(),
            calls: AtomicU64::default(),
            replicas: ReplicaTable::default(),
            new_term: Arc::default(),
        }
    }

    /// Takes a directory unless it is older or the same, and has each leader compare its membership with it.
    pub(crate) fn set_directory(&self, new: Directory) {
        let own = self.directory.get();
        let is_forgotten =
            new.version > own.version && own.nodes.contains_key(&self.node) && !new.has_heard_of(self.node);
        if is_forgotten && !self.replicas.groups().is_empty() {
            self.directory.set_aside(new, &self.net);
        } else if self.directory.update(new, &self.net) {
            self.replicas.all_open().iter().for_each(|replica| replica.reconcile.notify_one());
        }
    }
}

/// A node's replicas, by group. Every group that has a folder on the node's disk has a slot here, open or not.
#[derive(Default)]
pub(crate) struct ReplicaTable {
    slots: RwLock<BTreeMap<GroupId, Slot>>,
    leading: watch::Sender<BTreeSet<GroupId>>,
}

struct Slot {
    state: SlotState,
    /// Where the log of a stranded replica ends.
    stranded_at: Option<LogId>,
    /// Kept here, since a replica stands still by being opened again.
    rivals: watch::Sender<Rivals>,
    /// Tells the replica's task to stop.
    stop: CancellationToken,
    /// Cancelled once it has.
    stopped: CancellationToken,
}

/// Whether a replica runs, and if not, why. This decides whether the node answers that it is empty, which other nodes
/// take to mean that it has forgotten its votes and entries for good.
#[derive(Clone)]
pub(crate) enum SlotState {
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

impl ReplicaTable {
    /// The group's replica if it is open, or else the refusal that its requests get.
    pub(crate) fn get(&self, group: GroupId) -> Result<Arc<Replica>, Refusal> {
        match self.state(group) {
            Some(SlotState::Open(replica)) if !replica.rolled_back.is_cancelled() => Ok(replica),
            Some(SlotState::Open(_) | SlotState::Closed | SlotState::Halted(_)) => Err(Refusal::Unavailable),
            Some(SlotState::Damaged | SlotState::Stranded) | None => Err(Refusal::Empty),
        }
    }

    /// As [`Self::get`], but a replica with another identity counts as none.
    pub(crate) fn get_by_id(&self, group: GroupId, id: ReplicaId) -> Result<Arc<Replica>, Refusal> {
        Some(self.get(group)?).filter(|replica| replica.id == id).ok_or(Refusal::Empty)
    }

    /// The groups that have a slot.
    pub(crate) fn groups(&self) -> Vec<GroupId> {
        self.slots.read().keys().copied().collect()
    }

    /// The replicas that are open now.
    pub(crate) fn all_open(&self) -> Vec<Arc<Replica>> {
        let open = |slot: &Slot| match &slot.state {
            SlotState::Open(replica) => Some(replica.clone()),
            _ => None,
        };
        self.slots.read().values().filter_map(open).collect()
    }

    /// What the operator is told of a replica, open or not.
    pub(crate) fn status(&self, group: GroupId) -> ReplicaStatus {
        let halted = match self.state(group) {
            Some(SlotState::Halted(cause)) => Some(cause),
            Some(SlotState::Stranded) => Some(STRANDED.into()),
            _ => None,
        };
        let closed = ReplicaStatus { group, recovering: true, halted, ..ReplicaStatus::default() };
        self.get(group).map_or(closed, |replica| replica.status())
    }

    /// `None` if the group has no slot.
    pub(crate) fn state(&self, group: GroupId) -> Option<SlotState> {
        self.slots.read().get(&group).map(|slot| slot.state.clone())
    }

    /// Notes where the log ends of a replica that has turned out to be stranded.
    pub(crate) fn note_stranded(&self, group: GroupId, last: Option<LogId>) {
        self.slots.write().entry(group).and_modify(|slot| slot.stranded_at = last);
    }

    /// Where the group's log ends, if its replica is stranded.
    pub(crate) fn stranded_at(&self, group: GroupId) -> Option<LogId> {
        self.slots.read().get(&group)?.stranded_at
    }

    /// What other nodes have told the group's replica of other histories.
    pub(super) fn rivals(&self, group: GroupId) -> watch::Sender<Rivals> {
        self.slots.read()[&group].rivals.clone()
    }

    /// Only the replica's own task calls this.
    pub(crate) fn set_state(&self, group: GroupId, state: SlotState) {
        self.slots.write().get_mut(&group).expect("a slot outlives its task").state = state;
        self.publish_leading();
    }

    /// Adds a closed slot, whose task obeys `stop`. The task drops the guard once it has stopped.
    pub(crate) fn insert(&self, group: GroupId, stop: CancellationToken) -> DropGuard {
        let stopped = CancellationToken::new();
        let running = stopped.clone().drop_guard();
        self.slots.write().insert(
            group,
            Slot {
                state: SlotState::Closed,
                stranded_at: None,
                rivals: watch::Sender::default(),
                stop,
                stopped,
            },
        );
        running
    }

    /// Stops the replica's task, if there is one, and waits for it. The slot stays.
    pub(crate) async fn stop(&self, group: GroupId) {
        let tokens = self.slots.read().get(&group).map(|slot| (slot.stop.clone(), slot.stopped.clone()));
        if let Some((stop, stopped)) = tokens {
            stop.cancel();
            stopped.cancelled().await;
        }
    }

    /// Removes a slot whose task has stopped. Returns whether there was one.
    pub(crate) fn remove(&self, group: GroupId) -> bool {
        self.slots.write().remove(&group).is_some()
    }

    /// The groups that this node leads, as last published.
    pub(crate) fn watch_leading(&self) -> watch::Receiver<BTreeSet<GroupId>> {
        self.leading.subscribe()
    }

    /// Works out which groups this node leads, and wakes the watchers if that has changed.
    pub(crate) fn publish_leading(&self) {
        self.leading.send_if_modified(|before| {
            let leaders =
                self.all_open().into_iter().filter(|replica| replica.is_leading() && replica.is_trusted());
            std::mem::replace(before, leaders.map(|replica| replica.group).collect()) != *before
        });
    }

    /// Tells the watchers that this node, which is stopping, leads no group.
    pub(crate) fn publish_leading_nothing(&self) {
        self.leading.send_replace(BTreeSet::new());
    }
}
