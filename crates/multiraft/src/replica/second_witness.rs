//! Holds back a reply, while the group lacks a voter, until a follower's witness has recorded the entry too.
//!
//! The leader's machine may be put back from a snapshot, witness and all, and go on with the voter that was away. Only the follower
//! then knows of the commit, and must still know after a power cut or without its data, or the [fork](crate::recovery::fork) goes
//! unnoticed. A whole group needs none of this, since each of its voters would notice the [rollback](crate::rollback).

use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::Replica;
use crate::message::{self, Refusal, Request};
use crate::raft::{LogId, ReplicaId, is_alone};

/// How many times in a tick a voter that has refused is asked again.
const TRIES_A_TICK: u32 = 4;

impl Replica {
    /// Returns once another voter has witnessed this `committed` entry, if one must. The proposal's deadline ends the wait.
    pub(super) async fn await_second_witness(&self, committed: LogId) {
        if self.is_whole.load(Relaxed) {
            return;
        }
        let membership = self.log.membership();
        if !is_alone(&membership, self.id) {
            let others = membership.voter_ids().filter(|&id| id != self.id);
            FuturesUnordered::from_iter(others.map(|to| self.ask_to_witness(to, committed))).next().await;
        }
    }

    async fn ask_to_witness(&self, to: ReplicaId, committed: LogId) {
        let request = Request::Witness { group: self.group, to, committed };
        // `Failed` is how release 0.7.0 answers, and it will never do better.
        while !matches!(message::call(&self.net, to.node, &request).await, Ok(()) | Err(Refusal::Failed(_))) {
            tokio::time::sleep(self.timing.tick / TRIES_A_TICK).await;
        }
    }

    /// A follower's part. It refuses an entry that it has not synced, for which its witness would accuse its own disk.
    pub(crate) async fn witness_for_leader(&self, committed: LogId) -> Result<(), Refusal> {
        if self.log.position().synced < Some(committed) {
            return Err(Refusal::Unavailable);
        }
        self.log.note_committed(Some(committed));
        self.log.witness(committed).await.map_err(|_| Refusal::Unavailable)
    }
}
