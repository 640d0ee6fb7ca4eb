//! Holds back a reply, while the group lacks a voter, until a follower's witness has recorded the entry too.
//!
//! The leader's machine may be put back from a snapshot, witness and all, and go on with the voter that was away. Only the follower
//! then knows of the commit, and must still know after a power cut or without its data, or the [fork](crate::recovery::fork) goes
//! unnoticed. A whole group needs none of this, since each of its voters would notice the [rollback](crate::rollback).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::Replica;
use crate::log::Log;
use crate::message::{Refusal, Request, decode_reply};
use crate::net::{ConnectionClass, Packet};
use crate::raft::{LogId, ReplicaId, is_alone};

/// How many times in a tick a voter that has refused is asked again.
const TRIES_A_TICK: u32 = 4;

/// Whether a leader has found its group *whole*: with as many voters as it should have, and none silent or empty.
#[derive(Default)]
pub(crate) struct Wholeness {
    /// The term after the one in which it last did so, unless it has found otherwise since.
    until_term: AtomicU64,
}

impl Wholeness {
    pub(super) fn note(&self, term: u64, is_whole: bool) {
        self.until_term.store(if is_whole { term + 1 } else { 0 }, Relaxed);
    }

    /// The finding lapses with its term.
    pub(super) fn holds(&self, log: &Log) -> bool {
        log.term() < self.until_term.load(Relaxed)
    }
}

impl Replica {
    /// Returns once another voter has witnessed this `committed` entry, if one must. The proposal's deadline ends the wait.
    pub(super) async fn await_second_witness(&self, committed: LogId) {
        if self.wholeness.holds(&self.log) {
            return;
        }
        let membership = self.log.membership();
        if !is_alone(&membership, self.id) {
            let others = membership.voter_ids().filter(|&id| id != self.id);
            FuturesUnordered::from_iter(others.map(|to| self.ask_to_witness(to, committed))).next().await;
        }
    }

    async fn ask_to_witness(&self, to: ReplicaId, committed: LogId) {
        // If this replica has been deposed, a later term than the entry's own may have committed it.
        let request = (Request::Witness { group: self.group, to, committed }, self.term());
        let ask = async || {
            let request = Packet::new(&request, Vec::new());
            decode_reply::<()>(&self.net.call(to.node, ConnectionClass::Urgent, request).await?)
        };
        while ask().await.is_err() {
            tokio::time::sleep(self.timing.tick / TRIES_A_TICK).await;
        }
    }

    /// A follower's part, for an entry that was committed by `term`. It refuses one that it has not synced, for which its witness would
    /// accuse its own disk. It also refuses until it has reached that term, since it may yet follow a leader that rightly lacks the entry.
    pub(crate) async fn witness_for_leader(&self, committed: LogId, term: u64) -> Result<(), Refusal> {
        if self.term() < term {
            return Err(Refusal::Unavailable);
        }
        self.vouch_for(Some(committed))?;
        self.log.note_committed(Some(committed));
        let began = Instant::now();
        let witnessed = self.log.witness(committed).await;
        self.applier.resources.disk.witness.note_wait(began.elapsed());
        witnessed.map_err(|_| Refusal::Unavailable)
    }
}
