//! Decides when a recovering replica has heard enough, and what it must catch up to. It does no I/O.
//!
//! It needs two complete rounds of answers in a row, and both count. Whatever this replica acknowledged
//! before it restarted, it acknowledged to a leader. If that leader still leads when it answers the first
//! round, its position covers the acknowledgement. If not, it has made its last commit, and the second round
//! reaches the rest of that commit's quorum.
//!
//! The replica may also have forgotten a change of membership, and so be asking the wrong nodes. A majority
//! of the old voters acknowledged any such change, so one of them would tell of it, unless that one is now
//! empty or an old copy itself. So if a voter is empty or recovering, the membership is *in doubt*: the rest
//! may be replicas that were removed long ago. Then the directory must have the group settled on these very
//! voters, or else every node in it must answer. If it has the group moving among nodes that include these voters, only those must.
//!
//! A replica whose disk is behind its mark also tells how far it had come. What it knew to be committed always
//! counts as a position. What it had merely synced may never have been committed, and waiting for that would stop
//! a group for one bad disk. So that counts only if the voters that are known to have lost entries make a quorum.
//! Otherwise every commit has reached some other voter too. An empty member tells what its node's witness knew to be
//! committed, which always counts as well. A leader's witness may tell of a commit that its own disk had yet to sync when
//! the power failed. That disk has lost nothing.
//!
//! A member that the group has excused is part of no commit, so it need not answer. But it may have been recalled for the sake
//! of voters that were empty. So the asker and the voters that have recovered must make a quorum without it.
//!
//! `tests/recovery_model` checks these rules against Raft.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::{Directory, GroupId, NodeId};
use crate::log::Loss;
use crate::message::RecoveryStatus;
use crate::raft::{LogId, Presence, ReplicaId, is_quorum, members, presence};

/// One round's answers: each answering node's status, or `None` for "empty".
pub(crate) type Round = BTreeMap<NodeId, Option<RecoveryStatus>>;

/// What one recovery has heard so far.
pub(crate) struct Inquiry {
    group: GroupId,
    own: RecoveryStatus,
    /// The furthest log heard of. Its membership says who must answer.
    best: RecoveryStatus,
    previous: Round,
    /// What the witnesses of empty nodes say that their replicas had committed.
    pub witnessed: BTreeMap<ReplicaId, LogId>,
}

/// What to do after a round.
#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    /// Needed answers are missing, so ask again after a pause.
    Incomplete,
    /// This round was complete, and one more must be.
    AskAgain,
    /// Two rounds in a row were complete.
    Done(Target),
}

/// Upper bounds on what the replica may have forgotten.
#[derive(Debug, PartialEq)]
pub(crate) struct Target {
    /// The highest term that it may have voted in.
    pub term: u64,
    /// The furthest entry that may have been committed with its acknowledgement.
    pub position: Option<LogId>,
    /// Whether only a mark tells of that entry, and no log reaches it.
    pub is_out_of_reach: bool,
}

impl Inquiry {
    /// Starts from the replica's own status, whose membership says whom to ask first.
    pub(crate) fn new(group: GroupId, own: RecoveryStatus) -> Self {
        Self { group, best: own.clone(), own, previous: Round::new(), witnessed: BTreeMap::new() }
    }

    /// The nodes that the next round should ask.
    pub(crate) fn to_ask(&self, directory: Option<&Directory>) -> BTreeSet<NodeId> {
        let lacks_only_witnesses = self.is_complete(&self.previous) && self.is_in_doubt(&self.previous);
        let witnesses = directory.filter(|_| lacks_only_witnesses).map(|directory| self.witnesses(directory));
        self.members().chain(witnesses.into_iter().flatten()).collect()
    }

    /// The nodes whose answers may not be needed.
    pub(crate) fn excused(&self) -> BTreeSet<NodeId> {
        let members = self.best.membership.membership().nodes();
        members.filter(|(_, info)| info.presence == Presence::Excused).map(|(id, _)| id.node).collect()
    }

    /// Takes a round that was sent after the previous one ended. `directory` is `None` until one can be relied on.
    pub(crate) fn take(&mut self, round: Round, directory: Option<&Directory>) -> Verdict {
        let informed = round.values().flatten().filter(|answer| answer.membership.log_id().is_some());
        if let Some(further) =
            informed.filter(|answer| answer.last > self.best.last).max_by_key(|answer| answer.last)
        {
            self.best = further.clone();
        }
        let is_in_doubt = self.is_in_doubt(&round) || self.is_in_doubt(&self.previous);
        let suffices = |round: &Round| {
            let bears_out = |directory| self.have_answered(round, self.witnesses(directory));
            self.is_complete(round) && (!is_in_doubt || directory.is_some_and(bears_out))
        };
        let verdict = if !suffices(&round) {
            Verdict::Incomplete
        } else if !suffices(&self.previous) {
            Verdict::AskAgain
        } else {
            Verdict::Done(self.target(&round))
        };
        self.previous = round;
        verdict
    }

    /// The target, given the second of two complete rounds.
    fn target(&self, round: &Round) -> Target {
        let answers = self.previous.values().chain(round.values()).flatten();
        let losses = round.values().flatten().chain([&self.own]).filter_map(|answer| answer.loss);
        // A replica that is no member may be of a history that the operator has given up.
        let witnessed = members(self.best.membership.membership()).filter_map(|id| self.witnessed.get(&id));
        let losses = losses.chain(witnessed.max().map(|&committed| Loss::witnessed(committed, None)));
        let terms = answers.clone().map(|answer| answer.term).chain(losses.clone().map(|loss| loss.term));
        let held = answers.filter(|answer| answer.counts).filter_map(|answer| answer.last).max();
        let has_quorum_lost = is_quorum(self.best.membership.membership(), |&id| self.has_lost(round, id));
        let marked = losses
            .filter_map(|loss| if has_quorum_lost { loss.synced.max(loss.committed) } else { loss.committed })
            .max();
        Target {
            term: terms.max().unwrap_or(0),
            position: held.max(marked),
            is_out_of_reach: marked > held.max(self.own.last),
        }
    }

    /// Whether a member is known to have lost what it had synced: it is empty, or was behind its mark.
    fn has_lost(&self, round: &Round, id: ReplicaId) -> bool {
        let mut answers = round.values().flatten().chain([&self.own]);
        let has_answered = self.have_answered(round, [id.node].into_iter());
        answers
            .find(|answer| answer.id == id)
            .map_or(has_answered, |answer| answer.loss.is_some_and(Loss::is_of_synced_entries))
    }

    /// The nodes of voters and of learners, who may still lead.
    fn members(&self) -> impl Iterator<Item = NodeId> {
        members(self.best.membership.membership()).map(|id| id.node)
    }

    /// Every other member has answered or is excused, and those that are not empty make a quorum with the asker.
    fn is_complete(&self, round: &Round) -> bool {
        let is_there =
            |id: &ReplicaId| *id == self.own.id || round.values().flatten().any(|answer| answer.id == *id);
        let membership = self.best.membership.membership();
        let is_sound = |id: &ReplicaId| {
            let has_recovered = round.values().flatten().any(|answer| answer.id == *id && !answer.recovering);
            (*id == self.own.id || has_recovered) && presence(membership, *id) == Presence::Present
        };
        let excuses_hold = is_quorum(membership, is_sound);
        let needed =
            members(membership).filter(|&id| !excuses_hold || presence(membership, id) != Presence::Excused);
        self.have_answered(round, needed.map(|id| id.node)) && is_quorum(membership, is_there)
    }

    fn have_answered(&self, round: &Round, mut nodes: impl Iterator<Item = NodeId>) -> bool {
        nodes.all(|node| node == self.own.id.node || round.contains_key(&node))
    }

    /// Whether some voter may have forgotten a later membership.
    fn is_in_doubt(&self, round: &Round) -> bool {
        let may_have_forgotten = |id: ReplicaId| match round.get(&id.node) {
            Some(Some(answer)) => answer.id != id || answer.recovering,
            Some(None) => true,
            None => id.node == self.own.id.node && id != self.own.id,
        };
        self.best.membership.voter_ids().any(may_have_forgotten)
    }

    /// The nodes that must answer too while the membership is in doubt.
    fn witnesses<'a>(&self, directory: &'a Directory) -> impl Iterator<Item = NodeId> + use<'a> {
        let votes = |node: &NodeId| self.best.membership.voter_ids().any(|id| id.node == *node);
        let agrees =
            directory.settled.contains(&self.group) && directory.wanted(self.group).iter().all(votes);
        let mut voters = self.best.membership.voter_ids();
        let movers =
            directory.moves.get(&self.group).filter(|nodes| voters.all(|id| nodes.contains(&id.node)));
        let is_needed = move |node: &NodeId| !agrees && movers.is_none_or(|nodes| nodes.contains(node));
        directory.nodes.keys().copied().filter(is_needed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::CommittedMembers;
    use crate::raft::{MemberInfo, Membership, StoredMembership, log_id};

    fn id(node: u32) -> ReplicaId {
        ReplicaId { node: NodeId(node), nonce: 1 }
    }

    fn status(node: u32, last: u64, voters: &[u32], learners: &[u32]) -> RecoveryStatus {
        let ids = |nodes: &[u32]| nodes.iter().copied().map(id).collect::<BTreeSet<_>>();
        let membership = Membership::new_with_defaults(vec![ids(voters)], ids(learners));
        RecoveryStatus {
            id: id(node),
            term: last,
            last: Some(log_id(1, last)),
            membership: StoredMembership::new(Some(log_id(1, 0)), membership),
            counts: voters.contains(&node),
            recovering: false,
            committed: CommittedMembers { at: None, members: Vec::new() },
            loss: None,
            hold: None,
            cannot_recover: false,
            fork: None,
        }
    }

    fn voter(node: u32, last: u64) -> RecoveryStatus {
        status(node, last, &[1, 2, 3], &[])
    }

    const GROUP: GroupId = GroupId(1);

    /// Five nodes.
    fn directory(wanted: [u32; 3], is_settled: bool) -> Directory {
        Directory {
            nodes: (1..=5).map(|node| (NodeId(node), String::new())).collect(),
            groups: [(GROUP, wanted.map(NodeId).into())].into(),
            settled: is_settled.then_some(GROUP).into_iter().collect(),
            ..Directory::default()
        }
    }

    fn round(answers: &[RecoveryStatus], empty: &[u32]) -> Round {
        let answers = answers.iter().map(|answer| (answer.id.node, Some(answer.clone())));
        answers.chain(empty.iter().map(|&node| (NodeId(node), None))).collect()
    }

    fn take(inquiry: &mut Inquiry, answers: &[RecoveryStatus], empty: &[u32]) -> Verdict {
        inquiry.take(round(answers, empty), Some(&directory([1, 2, 3], true)))
    }

    fn target(term: u64, index: u64) -> Verdict {
        Verdict::Done(Target { term, position: Some(log_id(1, index)), is_out_of_reach: false })
    }

    #[test]
    fn two_complete_rounds_in_a_row_are_needed_and_both_count() {
        for (first, second) in [(9, 5), (5, 9)] {
            let mut inquiry = Inquiry::new(GROUP, voter(1, 1));
            assert_eq!(take(&mut inquiry, &[voter(2, 5)], &[]), Verdict::Incomplete);
            assert_eq!(take(&mut inquiry, &[voter(2, first), voter(3, 5)], &[]), Verdict::AskAgain);
            assert_eq!(take(&mut inquiry, &[voter(2, second), voter(3, 5)], &[]), target(9, 9));
        }
    }

    /// A voter whose log ends at 2, and whose mark was further on.
    fn restored(node: u32, committed: u64, synced: u64) -> RecoveryStatus {
        let loss = Loss { term: 20, synced: Some(log_id(1, synced)), committed: Some(log_id(1, committed)) };
        RecoveryStatus { recovering: true, loss: Some(loss), ..voter(node, 2) }
    }

    /// The index that replica 1 must reach, and whether no log does.
    fn aim(own: RecoveryStatus, answers: &[RecoveryStatus], empty: &[u32]) -> (u64, bool) {
        let mut inquiry = Inquiry::new(GROUP, own);
        take(&mut inquiry, answers, empty);
        let Verdict::Done(target) = take(&mut inquiry, answers, empty) else { panic!("it is not done") };
        assert_eq!(target.term, 20);
        (target.position.unwrap().index, target.is_out_of_reach)
    }

    #[test]
    fn what_one_old_disk_had_only_synced_is_not_waited_for_and_what_it_knew_as_committed_is() {
        assert_eq!(aim(restored(1, 4, 9), &[voter(2, 5), voter(3, 3)], &[]), (5, false));
        assert_eq!(aim(voter(1, 5), &[restored(2, 4, 9), voter(3, 3)], &[]), (4, false));
        assert_eq!(aim(voter(1, 2), &[restored(2, 4, 9), voter(3, 2)], &[]), (4, true));
    }

    #[test]
    fn all_that_was_synced_is_waited_for_once_a_quorum_has_lost_entries() {
        assert_eq!(aim(restored(1, 4, 9), &[restored(2, 4, 7), voter(3, 5)], &[]), (9, true));
        assert_eq!(aim(restored(1, 4, 7), &[restored(2, 4, 9), voter(3, 9)], &[]), (9, false));
        assert_eq!(aim(voter(1, 5), &[restored(2, 4, 9)], &[3]), (9, true));
    }

    #[test]
    fn a_disk_that_had_yet_to_sync_a_witnessed_commit_has_lost_nothing() {
        let hasty = RecoveryStatus { loss: Some(Loss::witnessed(log_id(1, 5), None)), ..restored(2, 0, 0) };
        assert_eq!(aim(restored(1, 4, 9), &[hasty, voter(3, 5)], &[]), (5, false));
    }

    /// The same answer, from a log that gives voter 3 this presence.
    fn with_third(presence: Presence, answer: RecoveryStatus) -> RecoveryStatus {
        let info = |node| MemberInfo {
            presence: if node == 3 { presence } else { Presence::Present },
            ..<_>::default()
        };
        let nodes = BTreeMap::from([1, 2, 3].map(|node| (id(node), info(node))));
        let membership = Membership::new(vec![nodes.keys().copied().collect()], nodes).unwrap();
        RecoveryStatus { membership: StoredMembership::new(Some(log_id(1, 0)), membership), ..answer }
    }

    #[test]
    fn only_an_excused_voter_is_skipped_and_only_beside_one_that_has_recovered() {
        let verdict = |own, presence, recovering| {
            let answer = RecoveryStatus { recovering, ..with_third(presence, voter(2, 5)) };
            take(&mut Inquiry::new(GROUP, with_third(own, voter(1, 1))), &[answer], &[])
        };
        assert_eq!(verdict(Presence::Present, Presence::Excused, false), Verdict::AskAgain);
        assert_eq!(verdict(Presence::Excused, Presence::Excused, true), Verdict::Incomplete);
        assert_eq!(verdict(Presence::Excused, Presence::Absent, false), Verdict::Incomplete);
    }

    #[test]
    fn an_excused_voter_is_not_taken_to_have_lost_entries() {
        assert_eq!(aim(restored(1, 4, 9), &[with_third(Presence::Excused, voter(2, 5))], &[]), (5, false));
    }

    #[test]
    fn an_answer_that_ends_before_the_loss_tells_of_none() {
        let bytes = postcard::to_stdvec(&voter(1, 1)).unwrap();
        assert!(postcard::from_bytes::<RecoveryStatus>(&bytes[..bytes.len() - 2]).unwrap().loss.is_none());
    }

    #[test]
    fn empty_is_an_answer_but_no_part_of_a_quorum() {
        let mut inquiry = Inquiry::new(GROUP, voter(1, 1));
        let reborn = RecoveryStatus { id: ReplicaId { nonce: 2, ..id(2) }, ..voter(2, 1) };
        assert_eq!(take(&mut inquiry, &[reborn], &[3]), Verdict::Incomplete);
        assert_eq!(take(&mut inquiry, &[voter(2, 5)], &[3]), Verdict::AskAgain);
        assert_eq!(take(&mut inquiry, &[voter(2, 5)], &[3]), target(5, 5));
    }

    #[test]
    fn the_furthest_logs_learners_must_answer_but_their_positions_do_not_count() {
        let mut inquiry = Inquiry::new(GROUP, voter(1, 1));
        let answers = [voter(2, 4), status(3, 5, &[1, 2, 3], &[4]), status(4, 8, &[1, 2, 3], &[4])];
        assert_eq!(take(&mut inquiry, &answers[..2], &[]), Verdict::Incomplete);
        assert!(inquiry.members().any(|node| node == NodeId(4)));
        assert_eq!(take(&mut inquiry, &answers, &[]), Verdict::AskAgain);
        assert_eq!(take(&mut inquiry, &answers, &[]), target(8, 5));
    }

    #[test]
    fn voters_that_are_all_there_and_recovered_need_no_directory() {
        let mut inquiry = Inquiry::new(GROUP, voter(1, 1));
        let mut take = || inquiry.take(round(&[voter(2, 5), voter(3, 5)], &[]), None);
        assert_eq!([take(), take()], [Verdict::AskAgain, target(5, 5)]);
    }

    #[test]
    fn during_a_move_only_its_nodes_must_answer_if_the_voters_are_among_them() {
        let recovering = RecoveryStatus { recovering: true, ..voter(3, 5) };
        let verdict = |movers: [u32; 4], empty: &[u32]| {
            let moves = [(GROUP, movers.map(NodeId).into())].into();
            let directory = Directory { moves, ..directory([1, 2, 4], false) };
            Inquiry::new(GROUP, voter(1, 1))
                .take(round(&[voter(2, 5), recovering.clone()], empty), Some(&directory))
        };
        assert_eq!(verdict([1, 2, 3, 4], &[4]), Verdict::AskAgain);
        assert_eq!(verdict([1, 2, 3, 4], &[5]), Verdict::Incomplete);
        assert_eq!(verdict([1, 2, 4, 6], &[4]), Verdict::Incomplete);
    }

    #[test]
    fn beside_an_empty_or_recovering_voter_the_directory_must_agree_or_every_node_answer() {
        let recovering = RecoveryStatus { recovering: true, ..voter(3, 5) };
        for doubtful in [round(&[voter(2, 5)], &[3]), round(&[voter(2, 5), recovering], &[])] {
            for directory in [directory([1, 4, 5], true), directory([1, 2, 3], false)] {
                let mut inquiry = Inquiry::new(GROUP, voter(1, 1));
                let everyone: Round = doubtful.clone().into_iter().chain(round(&[], &[4, 5])).collect();
                assert_eq!(inquiry.take(everyone.clone(), None), Verdict::Incomplete);
                assert_eq!(inquiry.take(doubtful.clone(), Some(&directory)), Verdict::Incomplete);
                assert_eq!(inquiry.to_ask(Some(&directory)).len(), 5);
                assert_eq!(inquiry.take(everyone.clone(), Some(&directory)), Verdict::AskAgain);
                assert_eq!(inquiry.take(everyone, Some(&directory)), target(5, 5));
            }
        }
    }
}
