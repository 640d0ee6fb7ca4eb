//! Keeps a machine that was put back from a snapshot from winning one term twice, with different voters.
//!
//! Its entries would have the same names in both histories, and the [fork](crate::recovery::fork) would go unnoticed. So each term
//! names two voters, and nobody wins it without both. One of them is not that machine, and remembers the first election.
//!
//! The two are neighbours in a ring of the voters, and every majority has such a pair. A candidate whose majority lacks the term's
//! pair skips to the next term whose pair it has. Raft is told that the voter has refused, and has voted for nobody in the term before
//! that. So voters need know nothing of it.

use std::collections::BTreeMap;
use std::time::Duration;

use openraft::metrics::WaitError;
use openraft::raft::VoteResponse;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Raft;
use crate::log::Log;
use crate::raft::{Membership, ReplicaId, Types, Vote, is_quorum};

/// How long a candidate that has a majority waits for the votes of the term's pair, besides as long again as that took.
const PAIR_TICKS: u32 = 2;
/// How long Raft has to take up the term before the one that is skipped to, unless its disk is still storing that.
const SKIP_TICKS: u32 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Round {
    PreVote,
    Vote,
}

/// The votes that one replica has been given.
pub(crate) struct Ballots {
    tick: Duration,
    /// The last term in which each voter has backed it, in either round. Raft may canvass for the next term while its candidate
    /// still stands, and every vote that it has counted for that one must be here.
    grants: watch::Sender<BTreeMap<(ReplicaId, Round), u64>>,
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

    /// Forgets the pre-vote of `voter`, which promised nothing, since it is asked again.
    pub(super) fn ask(&self, voter: ReplicaId) {
        self.grants.send_modify(|grants| _ = grants.remove(&(voter, Round::PreVote)));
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
            let last = grants.entry((voter, round)).or_default();
            *last = term.max(*last);
        });
        let backs =
            |grants: &BTreeMap<_, _>, id: &ReplicaId| *id == own || grants.get(&(*id, round)) == Some(&term);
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
    pub(crate) async fn run(&self, raft: &Raft, log: &Log) {
        let mut aims = self.aim.subscribe();
        while aims.changed().await.is_ok() {
            let aim = *aims.borrow_and_update();
            let wait = raft.wait(Some(SKIP_TICKS * self.tick));
            let reached = loop {
                let reached = wait.metrics(|it| it.current_term + 1 >= aim, "the term before").await;
                if !matches!(reached, Err(WaitError::Timeout(..))) || log.vote_took().is_some() {
                    break reached;
                }
            };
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

    fn id(node: u32) -> ReplicaId {
        ReplicaId { node: NodeId(node), nonce: 1 }
    }

    /// Whether Raft is told that `voter` has backed replica 0, which stands among so many voters.
    async fn counts(ballots: &Ballots, size: u32, (term, round): (u64, Round), voter: u32) -> bool {
        let membership = Membership::new_with_defaults(vec![(0..size).map(id).collect()], []);
        let vote = Vote::new(term, id(0));
        ballots.ask(id(voter));
        let answer = VoteResponse { vote, vote_granted: true, last_log_id: None };
        ballots.count(&membership, (vote, round), Duration::ZERO, id(voter), answer).await.vote_granted
    }

    /// Of three voters, term 4 names replicas 1 and 2. Of five, term 3 names replicas 3 and 4.
    #[tokio::test(start_paused = true)]
    async fn the_next_pre_vote_lets_no_candidate_win_without_its_terms_pair() {
        let ballots = Ballots::new(Duration::from_secs(1));
        let both = tokio::join!(
            counts(&ballots, 3, (4, Round::Vote), 1),
            counts(&ballots, 3, (5, Round::PreVote), 1)
        );
        assert_eq!(both, (false, false));
        let ballots = Ballots::new(Duration::from_secs(1));
        assert!(
            counts(&ballots, 5, (3, Round::Vote), 1).await
                && counts(&ballots, 5, (4, Round::PreVote), 1).await
        );
        assert!(!counts(&ballots, 5, (3, Round::Vote), 2).await);
    }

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
