//! One replica of one group, from when its files are opened until it stops or a fault stops it.

mod admission;
mod applier;
mod compaction;
mod inquiry;
mod liveness;
mod membership;
mod network;
mod recovery;
mod requests;
mod snapshot;
mod succession;

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};

use applier::{Applier, Resources};
pub use applier::{Snapshot, StateMachine};
use liveness::Liveness;
use network::Network;
use openraft::async_runtime::WatchReceiver;
use openraft::{LogIdOptionExt, StorageHelper};
use parking_lot::Mutex;
use recovery::Phase;
pub use succession::awaited;
use tokio::sync::{Notify, Semaphore, watch};

use crate::checkpoint::Checkpoint;
use crate::disk::files::damage;
use crate::disk::{Fault, FaultLatch, Stranded};
use crate::log::{Continuity, Log, RaftLog, Store};
use crate::message::{self, CommittedMembers, RecoveryStatus, Request};
use crate::node::Node;
use crate::raft::{self, Raft, ReplicaId, Types, Vote, is_alone, is_voter, members};
use crate::{GroupId, NodeId, ReplicaStatus, Timing};

/// Proposals that a leader has taken and not yet answered. Past this, new ones wait.
const PROPOSED_BYTES: usize = 128 << 20;
/// A replica that the directory does not want asks whether it was removed after this long without a leader.
const ORPHAN_TICKS: u32 = 20;

pub struct Replica {
    pub group: GroupId,
    pub id: ReplicaId,
    pub log: Arc<Log>,
    pub applier: Arc<Applier>,
    /// Prompts a leader to look at its membership.
    pub nudge: Notify,
    timing: Timing,
    /// Unset until a recovering replica has heard from the others.
    raft: OnceLock<Raft>,
    phase: Mutex<Phase>,
    vote_at_start: Option<Vote>,
    /// The nodes that called before Raft ran.
    callers: Mutex<BTreeSet<NodeId>>,
    liveness: Mutex<Liveness>,
    admission: Semaphore,
    /// Raft has been asked to purge the entries before this index.
    purging: watch::Sender<u64>,
    incoming: tokio::sync::Mutex<Option<snapshot::Incoming>>,
}

/// Why a replica stopped by itself.
pub enum Exit {
    Fault(Fault),
    /// It is to be opened again at once.
    Restart,
    /// It is to stay closed until the others have had time to elect a leader without it.
    StepAside,
    /// It is no longer a member, and is to be deleted.
    Removed,
}

impl Replica {
    pub async fn open(node: &Arc<Node>, group: GroupId, latch: FaultLatch) -> io::Result<Arc<Self>> {
        let (owner, log_latch) = (node.clone(), latch.clone());
        let open = move || {
            let Node { disk, machines, timing, new_term, .. } = &*owner;
            let (store, continuity) = Store::open(disk.clone(), group)?;
            let (id, checkpoints) = (store.meta.id, Checkpoint::list(disk, &store)?);
            let resources = Resources {
                group,
                disk: disk.clone(),
                log: Log::new(store, disk.clone(), log_latch.clone()),
                latch: log_latch,
                machines: machines.clone(),
                checkpoint_bytes: timing.checkpoint_bytes,
                new_term: new_term.clone(),
            };
            Ok((id, continuity, Applier::open(resources, checkpoints)?))
        };
        let (id, continuity, applier) = node.disk.reads.run(open).await?;
        let log = applier.resources.log.clone();
        let (mut raft_log, mut machine) = (RaftLog(log.clone()), StateMachine(applier.clone()));
        let stored = StorageHelper::<Types, _, _>::new(&mut raft_log, &mut machine).get_membership().await;
        let stored = stored.map_err(io::Error::other)?;
        log.note_membership((**stored.committed()).clone());
        log.note_membership((**stored.effective()).clone());
        let phase = match continuity {
            Continuity::Proven => log.write(Store::start_marking).await.map(|()| Phase::Recovered)?,
            _ if stored.effective().log_id().is_none() => {
                return Err(damage("it holds nothing, and has no mark"));
            }
            _ if is_alone(stored.effective(), id) => return Err(io::Error::other(Stranded)),
            _ => log.write(Store::remove_mark).await.map(|()| Phase::Inquiring)?,
        };
        Ok(Arc::new(Self {
            group,
            id,
            vote_at_start: log.position().vote,
            log,
            applier,
            nudge: Notify::new(),
            timing: node.timing.clone(),
            raft: OnceLock::new(),
            phase: Mutex::new(phase),
            callers: Mutex::default(),
            liveness: Mutex::default(),
            purging: watch::Sender::default(),
            admission: Semaphore::new(PROPOSED_BYTES),
            incoming: tokio::sync::Mutex::default(),
        }))
    }

    pub async fn run(&self, node: &Node) -> Exit {
        let latch = &self.applier.resources.latch;
        tokio::select! {
            biased;
            () = latch.tripped() => {}
            () = self.wait_for_removal(node) => return Exit::Removed,
            () = self.wait_until_stuck() => return Exit::StepAside,
            result = self.take_part(node) => if latch.check(result).is_ok() { return Exit::Restart },
        }
        Exit::Fault(latch.silence())
    }

    async fn take_part(&self, node: &Node) -> io::Result<()> {
        let is_recovering = self.is_recovering();
        if is_recovering {
            recovery::begin(node, self).await?;
        }
        let (latch, purging) = (self.applier.resources.latch.clone(), self.purging.subscribe());
        let network =
            Network { net: node.net.clone(), disk: node.disk.clone(), latch, group: self.group, purging };
        let (log, machine) = (RaftLog(self.log.clone()), StateMachine(self.applier.clone()));
        let raft =
            Box::pin(Raft::new(self.id, Arc::new(raft::config(&self.timing)), network, log, machine)).await;
        let raft = raft.map_err(io::Error::other)?;
        let raft = self.raft.get_or_init(|| raft);
        let lead = async {
            if !is_recovering {
                self.begin_following(raft);
            } else if !recovery::finish(node, self).await? {
                return Ok(());
            }
            membership::run(node, self, raft).await;
            Ok(())
        };
        tokio::select! {
            result = Box::pin(lead) => result,
            result = Box::pin(compaction::run(self, raft)) => result,
            error = self.raft_failure(raft) => Err(error),
        }
    }

    /// Raft's metrics change with every entry, so they are polled, not watched.
    async fn raft_failure(&self, raft: &Raft) -> io::Error {
        loop {
            tokio::time::sleep(20 * self.timing.tick).await;
            if let Err(fatal) = &raft.metrics().borrow_watched().running_state {
                return io::Error::other(fatal.to_string());
            }
        }
    }

    async fn wait_for_removal(&self, node: &Node) {
        loop {
            tokio::time::sleep(ORPHAN_TICKS * self.timing.tick).await;
            if self.silent_ticks() < ORPHAN_TICKS {
                continue;
            }
            let wanted = node.directory().wanted(self.group).to_vec();
            if wanted.contains(&node.id) {
                node.seek_directory();
                continue;
            }
            let ask = Request::RecoveryStatus { group: self.group, asker: node.id };
            for other in wanted {
                let answer = message::call::<RecoveryStatus>(&node.net, other, &ask).await;
                if answer.is_ok_and(|status| self.is_removed_by(&status.committed)) {
                    return;
                }
            }
        }
    }

    /// Whether the group went on without this replica. A replica is promoted only once it holds the entry that
    /// added it, so an old committed can condemn a learner at worst.
    pub fn is_removed_by(&self, committed: &CommittedMembers) -> bool {
        let own = self.log.membership();
        let is_newer = committed.at.is_some() && committed.at >= *own.log_id();
        is_newer && !committed.members.contains(&self.id) && self.leader().is_none()
    }

    /// Hands over the lead, if this replica has it and another can take it.
    pub async fn step_down(&self, node: &Node) {
        let Some(raft) = self.raft.get() else { return };
        let membership = self.log.membership();
        let fit = self.followers(raft).into_iter().filter(|one| one.fit_acks > 0);
        let Some(transferee) =
            fit.filter(|one| is_voter(membership.membership(), one.id)).max_by_key(|one| one.matched)
        else {
            return;
        };
        self.resign(node, raft, transferee.id);
        let wait = raft.wait(Some(10 * self.timing.tick));
        _ = wait
            .metrics(|metrics| metrics.current_leader.is_some_and(|leader| leader != self.id), "transferee")
            .await;
    }

    pub async fn close(&self) {
        self.applier.resources.latch.silence();
        if let Some(raft) = self.raft.get() {
            _ = raft.shutdown().await;
        }
        self.applier.close().await;
        self.log.close().await;
    }

    /// Brings what the pulse knows up to date, without counting a tick.
    pub fn refresh(&self) {
        if let Some(raft) = self.raft.get() {
            self.update_leader_state(raft);
        }
    }

    fn term(&self) -> u64 {
        self.log.position().vote.map_or(0, |vote| vote.leader_id.term)
    }

    fn committed_members(&self) -> CommittedMembers {
        let progress = self.applier.progress.lock();
        let membership = progress.membership.membership();
        CommittedMembers { at: progress.applied, members: members(membership).collect() }
    }

    fn recovery_status(&self) -> RecoveryStatus {
        // Read first, so that a replica that says it has recovered also gives the position that it recovered to.
        let recovering = self.is_recovering();
        let (position, membership) = self.log.position_and_membership();
        let leads = |vote: Vote| vote.committed && vote.leader_id.voted_for == self.id;
        let has_led = position.vote != self.vote_at_start && position.vote.is_some_and(leads);
        RecoveryStatus {
            id: self.id,
            term: position.vote.map_or(0, |vote| vote.leader_id.term),
            last: position.last,
            counts: has_led || is_voter(membership.membership(), self.id),
            recovering,
            membership,
            committed: self.committed_members(),
        }
    }

    pub fn status(&self) -> ReplicaStatus {
        let (applied, stored) = {
            let progress = self.applier.progress.lock();
            (progress.applied, progress.membership.clone())
        };
        let votes =
            |id: &ReplicaId| stored.membership().get_joint_config().iter().all(|half| half.contains(id));
        ReplicaStatus {
            group: self.group,
            leader: self.leader(),
            voters: stored.voter_ids().filter(votes).map(|id| id.node).collect(),
            awaited: succession::awaited(&stored).into_iter().collect(),
            term: self.term(),
            applied: applied.index().unwrap_or(0),
            log_bytes: self.log.size_bytes(),
            recovering: self.is_recovering() || !stored.voter_ids().any(|id| id == self.id && votes(&id)),
            halted: None,
        }
    }
}
