//! Decides when a recovering replica has heard enough, and what it has learnt.
//!
//! It needs two complete rounds in a row, and both count. Whatever an earlier life acknowledged, it told a leader.
//! If that leader still leads when it answers the first round, its position covers the acknowledgement. If not, it
//! has made its last commit, and the second round reaches the rest of that commit's quorum.
//! `tests/recovery_model` checks these rules against Raft.

use std::collections::{BTreeMap, BTreeSet};

use crate::NodeId;
use crate::message::Standing;
use crate::raft::{LogId, ReplicaId, is_alone, is_quorum, members};

/// Each answering node's standing, or `None` for "empty".
pub type Round = BTreeMap<NodeId, Option<Standing>>;

pub struct Inquiry {
    me: ReplicaId,
    /// The furthest log heard of. Its membership says who must answer.
    best: Standing,
    previous: Round,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Incomplete,
    AskAgain,
    Learnt(Learnt),
}

#[derive(Debug, PartialEq)]
pub struct Learnt {
    pub term: u64,
    pub position: Option<LogId>,
}

impl Inquiry {
    pub fn new(own: Standing) -> Self {
        Self { me: own.id, best: own, previous: Round::new() }
    }

    /// The nodes that must answer the next round: those of voters and of learners, who may still lead.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        members(self.best.membership.membership()).map(|id| id.node)
    }

    /// Takes a round that was sent after the previous one ended. `hinted` nodes may hold the group too.
    pub fn take(&mut self, round: Round, hinted: &BTreeSet<NodeId>) -> Verdict {
        let informed = round.values().flatten().filter(|answer| answer.membership.log_id().is_some());
        if let Some(further) =
            informed.filter(|answer| answer.last > self.best.last).max_by_key(|answer| answer.last)
        {
            self.best = further.clone();
        }
        let verdict = if !self.is_complete(&round, hinted) {
            Verdict::Incomplete
        } else if !self.is_complete(&self.previous, hinted) {
            Verdict::AskAgain
        } else {
            let answers = self.previous.values().chain(round.values()).flatten();
            Verdict::Learnt(Learnt {
                term: answers.clone().map(|answer| answer.term).max().unwrap_or(0),
                position: answers.filter(|answer| answer.counts).filter_map(|answer| answer.last).max(),
            })
        };
        self.previous = round;
        verdict
    }

    /// Every other member has answered, and those that are not empty make a quorum with the asker.
    fn is_complete(&self, round: &Round, hinted: &BTreeSet<NodeId>) -> bool {
        // A sole voter has nobody to vouch for it but the hinted nodes.
        let witnesses = hinted.iter().copied().filter(|_| is_alone(&self.best.membership, self.me));
        let is_there =
            |id: &ReplicaId| *id == self.me || round.values().flatten().any(|answer| answer.id == *id);
        self.members().chain(witnesses).all(|node| node == self.me.node || round.contains_key(&node))
            && is_quorum(self.best.membership.membership(), is_there)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Roster;
    use crate::raft::{Membership, StoredMembership, log_id};

    fn id(node: u32) -> ReplicaId {
        ReplicaId { node: NodeId(node), nonce: 1 }
    }

    fn standing(node: u32, last: u64, voters: &[u32], learners: &[u32]) -> Standing {
        let ids = |nodes: &[u32]| nodes.iter().copied().map(id).collect::<BTreeSet<_>>();
        let membership = Membership::new_with_defaults(vec![ids(voters)], ids(learners));
        Standing {
            id: id(node),
            term: last,
            last: Some(log_id(1, last)),
            membership: StoredMembership::new(Some(log_id(1, 0)), membership),
            counts: voters.contains(&node),
            roster: Roster { at: None, members: Vec::new(), voters: 0 },
        }
    }

    fn voter(node: u32, last: u64) -> Standing {
        standing(node, last, &[1, 2, 3], &[])
    }

    fn take(inquiry: &mut Inquiry, answers: &[Standing], empty: &[u32]) -> Verdict {
        let answers = answers.iter().map(|answer| (answer.id.node, Some(answer.clone())));
        inquiry
            .take(answers.chain(empty.iter().map(|&node| (NodeId(node), None))).collect(), &BTreeSet::new())
    }

    fn learnt(term: u64, index: u64) -> Verdict {
        Verdict::Learnt(Learnt { term, position: Some(log_id(1, index)) })
    }

    #[test]
    fn two_complete_rounds_in_a_row_are_needed_and_both_count() {
        for (first, second) in [(9, 5), (5, 9)] {
            let mut inquiry = Inquiry::new(voter(1, 1));
            assert_eq!(take(&mut inquiry, &[voter(2, 5)], &[]), Verdict::Incomplete);
            assert_eq!(take(&mut inquiry, &[voter(2, first), voter(3, 5)], &[]), Verdict::AskAgain);
            assert_eq!(take(&mut inquiry, &[voter(2, second), voter(3, 5)], &[]), learnt(9, 9));
        }
    }

    #[test]
    fn empty_is_an_answer_but_no_part_of_a_quorum() {
        let mut inquiry = Inquiry::new(voter(1, 1));
        let reborn = Standing { id: ReplicaId { nonce: 2, ..id(2) }, ..voter(2, 1) };
        assert_eq!(take(&mut inquiry, &[reborn], &[3]), Verdict::Incomplete);
        assert_eq!(take(&mut inquiry, &[voter(2, 5)], &[3]), Verdict::AskAgain);
        assert_eq!(take(&mut inquiry, &[voter(2, 5)], &[3]), learnt(5, 5));
    }

    #[test]
    fn the_furthest_logs_learners_must_answer_but_their_positions_do_not_count() {
        let mut inquiry = Inquiry::new(voter(1, 1));
        let answers = [voter(2, 4), standing(3, 5, &[1, 2, 3], &[4]), standing(4, 8, &[1, 2, 3], &[4])];
        assert_eq!(take(&mut inquiry, &answers[..2], &[]), Verdict::Incomplete);
        assert!(inquiry.members().any(|node| node == NodeId(4)));
        assert_eq!(take(&mut inquiry, &answers, &[]), Verdict::AskAgain);
        assert_eq!(take(&mut inquiry, &answers, &[]), learnt(8, 5));
    }

    #[test]
    fn a_sole_voter_waits_for_every_hinted_node() {
        let mut inquiry = Inquiry::new(standing(1, 1, &[1], &[]));
        let hinted = BTreeSet::from([NodeId(1), NodeId(2)]);
        assert_eq!(inquiry.take(Round::new(), &hinted), Verdict::Incomplete);
        assert_eq!(inquiry.take([(NodeId(2), None)].into(), &hinted), Verdict::AskAgain);
    }
}
