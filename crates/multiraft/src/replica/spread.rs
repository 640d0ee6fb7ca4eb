//! Holds back the reply to an entry that [another party will act on](crate::Machines::is_shared_outside), until every voter
//! that keeps up has stored it.
//!
//! A majority is enough for Raft. But if the group is then forced to go on from one of the others, it must not have forgotten
//! what that party has been told. A voter that is silent or behind is not waited for, so this never stops a group.

use std::collections::BTreeMap;

use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::liveness::Follower;
use super::{Raft, Replica};
use crate::raft::ReplicaId;

/// The longest wait for a voter.
const PATIENCE_TICKS: u32 = 10;
/// How many times in a tick the standby is called meanwhile. Each call ends one rest.
const CALLS_A_TICK: u32 = 4;

/// For each voter that a reply has gone without, that entry's index. The voter is waited for again once it has that.
#[derive(Default)]
pub(crate) struct Stragglers(Mutex<BTreeMap<ReplicaId, u64>>);

impl Stragglers {
    fn keeps_up(&self, voter: &Follower) -> bool {
        voter.alive && !voter.is_behind && voter.matched.index() >= self.0.lock().get(&voter.id).copied()
    }
}

impl Replica {
    /// Returns once the voters that keep up have the committed entry at `index`, and well before the `deadline`.
    pub(super) async fn spread(&self, raft: &Raft, index: u64, deadline: Instant) {
        let (now, tick) = (Instant::now(), self.timing.tick);
        let end = now + (PATIENCE_TICKS * tick).min(deadline.saturating_duration_since(now) / 2);
        let voters = Vec::from_iter(self.log.membership().voter_ids());
        loop {
            let mut awaited = self.followers(raft);
            awaited.retain(|one| {
                voters.contains(&one.id) && one.matched.index() < Some(index) && self.stragglers.keeps_up(one)
            });
            let Some(first) = awaited.first().map(|one| one.id) else { return };
            if Instant::now() >= end {
                return self.stragglers.0.lock().extend(awaited.iter().map(|one| (one.id, index)));
            }
            self.standby.call();
            let wait = raft.wait(Some(tick / CALLS_A_TICK));
            let stored = wait.metrics(
                |metrics| {
                    let matched = metrics.replication.as_ref().and_then(|all| *all.get(&first)?);
                    matched.index() >= Some(index)
                },
                "stored by a voter",
            );
            if let Err(openraft::metrics::WaitError::ShuttingDown) = stored.await {
                return;
            }
        }
    }
}
