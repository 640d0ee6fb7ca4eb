//! A leader's check that its group's disks have room for an entry.
//!
//! It comes before the entry is proposed and never while it is applied, so replicas cannot differ over it.

use openraft::LogIdOptionExt;

use super::Replica;
use super::liveness::Follower;
use crate::disk::{NO_ROOM, Need};
use crate::message::Refusal;
use crate::raft::{ReplicaId, is_quorum};

/// How often a leader looks whether it is stuck behind entries that its followers refuse.
const STUCK_CHECK_TICKS: u32 = 30;

impl Replica {
    /// Refuses unless this replica leads, its own disk is in service, and a quorum of its voters meets `need`.
    pub fn admit(&self, need: Need) -> Result<(), Refusal> {
        let leads = |_: &_| self.leader() == Some(self.id.node);
        let raft = self.raft.get().filter(leads).ok_or_else(|| self.redirect())?;
        let (position, membership) = self.log.standing();
        let (own, followers) = (self.applier.setting.disk.room(), self.followers(raft));
        let has_room = |follower: &Follower| match follower.room {
            Some(room) => {
                let stored = follower.matched.index().max(follower.applied).map_or(0, |index| index + 1);
                room.meets(need, self.log.estimate_bytes(stored..position.last.next_index()))
            }
            // It has yet to answer a beat, or runs 0.1.0, which does not tell. It stores what this node does.
            None => own.meets(need, 0),
        };
        let follower = |id: &ReplicaId| followers.iter().find(|follower| follower.id == *id);
        if !is_quorum(membership.membership(), |id| follower(id).is_none_or(|follower| follower.alive)) {
            return Err(Refusal::NotLeader(None));
        }
        let counts = |id: &ReplicaId| match follower(id) {
            Some(follower) => follower.alive && has_room(follower),
            None => own.meets(need, 0),
        };
        if !is_quorum(membership.membership(), counts) {
            return Err(Refusal::Failed(NO_ROOM.into()));
        }
        // The others have room, and one of them is about to take over.
        if own.is_healthy { Ok(()) } else { Err(self.redirect()) }
    }

    /// Returns once this replica leads, and its log ends in entries that its followers are too full to take.
    ///
    /// The entries that would free their disks can then never commit. But if this replica steps aside, they elect one
    /// of themselves, which cuts those entries off. None of them was acknowledged.
    pub(super) async fn wait_until_stuck(&self) {
        let mut stuck_at = None;
        loop {
            tokio::time::sleep(STUCK_CHECK_TICKS * self.timing.tick).await;
            let followers = self.raft.get().map(|raft| self.followers(raft)).unwrap_or_default();
            let refuses = |id: &ReplicaId| {
                let is_too_full =
                    |one: &Follower| one.alive && one.room.is_some_and(|room| room.refuses_bodies);
                followers.iter().any(|one| one.id == *id && is_too_full(one))
            };
            let ((position, membership), applied) = (self.log.standing(), self.applier.applied());
            let is_stuck = applied < position.last && is_quorum(membership.membership(), refuses);
            if is_stuck && stuck_at == Some(applied) {
                tracing::warn!(group = %self.group, "stepping aside, since the followers have no room for the log's end");
                return;
            }
            stuck_at = is_stuck.then_some(applied);
        }
    }
}
