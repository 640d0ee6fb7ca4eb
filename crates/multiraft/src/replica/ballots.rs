//! Keeps a machine that was put back from a snapshot from winning one term twice, with different voters.
//!
//! Its entries would have the same names in both histories, and the [fork](crate::recovery::fork) would go unnoticed. So each term
//! names two voters, and nobody wins it without both. One of them is not that machine, and remembers the first election.
//!
//! The two are neighbours in a ring of the voters, and every majority has such a pair. A candidate whose majority lacks the term's
//! pair skips to the next term whose pair it has. All of this only withholds votes from Raft, so voters need know nothing of it.

use std::collections::BTreeMap;
use std::time::Duration;

use openraft::raft::VoteResponse;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Raft;
use crate::raft::{Membership, ReplicaId, Types, Vote, is_quorum};

/// How long a candidate that has a majority waits for the votes of the term's pair, besides as long again as that took.
const PAIR_TICKS: u32 = 2;
/// How long Raft has to take up the term before the one that is skipped to.
const SKIP_TICKS: u32 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Round {
    PreVote,
    Vote,
}

/// The votes that one replica has been given.
pub(crate) struct Ballots {
    tick: Duration,
    /// The last round in which each voter has backed it.
    grants: watch::Sender<BTreeMap<ReplicaId, (u64, Round)>>,
    /// The last term that it has skipped to.
    aim: watch::Sender<u64>,
}

/// Whether both voters that `term` names are backers.
fn has_pair(membership: &Membership, term: u64, backs: impl Fn(&ReplicaId) -> bool) -> bool {
    let Some(voters) = membership.get_joint_config().last() else { return true };
    let first = term.checked_rem(voters.len() as u64).unwrap_or(0);
    voters.iter().cycle().skip(first as usize).take(2).all(backs)
}

impl Ballots {
    pub(super) fn new(tick: Duration) -> Self {
        Self { tick, grants: watch::Sender::default(), aim: watch::Sender::default() }
    }

    /// Forgets what `voter` said, since it is asked again.
    pub(super) fn ask(&self, voter: ReplicaId) {
        self.grants.send_modify(|grants| _ = grants.remove(&voter));
    }

    /// What Raft is told of the answer that `voter` gave to the candidate with this `vote`, and which `took` so long.
    pub(super) async fn count(
        &self,
        membership: &Membership,
        (vote, round): (Vote, Round),
        took: Duration,
        voter: ReplicaId,
        answer: VoteResponse<Types>,
    ) -> VoteResponse<Types> {
        if !answer.vote_granted {
            return answer;
        }
        let (term, own) = (vote.leader_id.term, vote.leader_id.voted_for);
        self.grants.send_modify(|grants| {
            let last = grants.entry(voter).or_insert((term, round));
            *last = (term, round).max(*last);
        });
        let backs =
            |grants: &BTreeMap<_, _>, id: &ReplicaId| *id == own || grants.get(id) == Some(&(term, round));
        let may_count = |grants: &BTreeMap<_, _>| {
            !is_quorum(membership, |id| backs(grants, id))
                || has_pair(membership, term, |id| backs(grants, id))
        };
        let patience = if round == Round::Vote { took + PAIR_TICKS * self.tick } else { Duration::ZERO };
        let mut grants = self.grants.subscribe();
        _ = timeout(patience, grants.wait_for(may_count)).await;
        let grants = grants.borrow().clone();
        let is_won = |next: &u64| has_pair(membership, *next, |id| backs(&grants, id));
        let aim = if may_count(&grants) { Some(term) } else { (term..).find(is_won) };
        let Some(aim) = aim.filter(|&aim| aim > term) else { return answer };
        self.aim.send_if_modified(|last| std::mem::replace(last, aim) != aim);
        VoteResponse { vote: Vote::new(aim - 1, ReplicaId::NOBODY), vote_granted: false, ..answer }
    }

    /// Has Raft stand at once in each term that is skipped to. It never returns.
    pub(crate) async fn run(&self, raft: &Raft) {
        let mut aims = self.aim.subscribe();
        while aims.changed().await.is_ok() {
            let aim = *aims.borrow_and_update();
            let wait = raft.wait(Some(SKIP_TICKS * self.tick));
            let reached = wait.metrics(|it| it.current_term + 1 >= aim, "the term before").await;
            if reached.is_ok_and(|it| it.current_term + 1 == aim && it.current_leader.is_none()) {
                _ = raft.trigger().elect(false).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::api::NodeId;

    #[test]
    fn every_majority_soon_wins_a_term_and_two_that_share_one_voter_never_win_the_same() {
        for size in 2..=7_u32 {
            let voters =
                BTreeSet::from_iter((0..size).map(|node| ReplicaId { node: NodeId(node), nonce: 1 }));
            let membership = Membership::new_with_defaults(vec![voters], []);
            let wins = |set: u32, term| has_pair(&membership, term, |id| set >> id.node.0 & 1 == 1);
            let majorities = Vec::from_iter((0..1_u32 << size).filter(|set| 2 * set.count_ones() > size));
            for &one in &majorities {
                assert!((0..size.into()).any(|term| wins(one, term)));
                for &other in majorities.iter().filter(|&&other| (one & other).count_ones() == 1) {
                    assert!(!(0..size.into()).any(|term| wins(one, term) && wins(other, term)));
                }
            }
        }
    }
}
