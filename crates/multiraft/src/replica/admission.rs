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
        let (position, membership) = self.log.position_and_membership();
        let (own, followers) = (self.applier.resources.disk.room(), self.followers(raft));
        // `None` for a follower that has yet to answer a beat of this leader.
        let has_room = |follower: &Follower| {
            let stored = follower.matched.index().max(Some(follower.applied?)).map_or(0, |index| index + 1);
            let lacking_bytes = self.log.estimate_bytes(stored..position.last.next_index());
            // 0.1.0 does not tell its room. It stores what this node does, so this node's is the best guess.
            Some(follower.room.unwrap_or(own).meets(need, lacking_bytes))
        };
        let is_quorum_of = |own_counts: bool, counts: &dyn Fn(&Follower) -> bool| {
            is_quorum(membership.membership(), |id: &ReplicaId| {
                let follower = followers.iter().find(|follower| follower.id == *id);
                follower.map_or(own_counts, |follower| follower.alive && counts(follower))
            })
        };
        let own_has_room = own.meets(need, 0);
        if !is_quorum_of(own_has_room, &|follower| has_room(follower) == Some(true)) {
            let may_have_room = is_quorum_of(own_has_room, &|follower| has_room(follower) != Some(false));
            // The caller tries again unless it is told that there is no room.
            let is_certain = is_quorum_of(true, &|_| true) && !may_have_room;
            return Err(if is_certain { Refusal::Failed(NO_ROOM.into()) } else { Refusal::NotLeader(None) });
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
            let ((position, membership), applied) =
                (self.log.position_and_membership(), self.applier.applied());
            let is_stuck = applied < position.last && is_quorum(membership.membership(), refuses);
            if is_stuck && stuck_at == Some(applied) {
                tracing::warn!(group = %self.group, "stepping aside, since the followers have no room for the log's end");
                return;
            }
            stuck_at = is_stuck.then_some(applied);
        }
    }
}
