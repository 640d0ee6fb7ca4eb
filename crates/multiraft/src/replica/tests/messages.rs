//! Single replicas that are sent Raft's messages by hand, in orders that a running group seldom gives them.

use openraft::EntryPayload;
use openraft::raft::{AppendEntriesRequest, StreamAppendResult, VoteRequest};
use tokio::task::JoinHandle;

use super::gate::{Gates, Syncs};
use super::replica_of;
use super::rig::*;
use crate::message::{Append, RaftMessage, Refusal, SnapshotStep, decode_reply};
use crate::raft::{LogEntry, LogId, ReplicaId, TERM_LEAP, Types, Vote, log_id};
use crate::recovery::borrowing;
use crate::replica::compaction;

/// Nodes 2 and 3 of a group whose first node is down. They are cut off from each other, so they elect nobody.
struct Pair {
    rig: Rig,
    gates: Gates,
    /// The last entry of both logs.
    end: LogId,
    /// A term that neither has reached. The tests count their terms from it.
    base: u64,
}

impl Pair {
    fn new() -> Self {
        let (mut rig, gates) = Gates::grown(3, Timing { excuse_after: None, ..timing() });
        let position = |rig: &Rig, node| replica_of(rig, node).unwrap().log.position();
        let is_shared = |rig: &Rig| (1..=3).all(|node| position(rig, node).last == position(rig, 2).synced);
        until("all three have the same log, and nobody can add to it", || {
            let _pauses = [1, 2, 3].map(|node| rig.pause(node));
            let is_shared = is_shared(&rig);
            rig.cut(if is_shared { &[(1, 2), (1, 3), (2, 3)] } else { &[] });
            is_shared
        });
        rig.kill(1);
        let end = position(&rig, 2).synced.min(position(&rig, 3).last).unwrap();
        Self { rig, gates, end, base: end.leader_id.term + 100 }
    }

    /// The entry of this term that is so many places after the shared log.
    fn entry(&self, term: u64, place: u64) -> LogId {
        log_id(self.base + term, self.end.index + place)
    }

    /// Sends a node an append from the leader of `term`, with the shared log and then entries of these `terms`. The leader knows the
    /// entry `committed`. The result is whether the node answers with a success.
    fn send(&self, node: u32, term: u64, terms: &[u64], committed: Option<LogId>) -> JoinHandle<bool> {
        let blank =
            |(place, &term)| LogEntry { log_id: self.entry(term, place), payload: EntryPayload::Blank };
        let (append, blobs) = Append::split(AppendEntriesRequest {
            vote: Vote::new_committed(self.base + term, ReplicaId { node: NodeId(1), nonce: term }),
            prev_log_id: Some(self.end),
            entries: (1..).zip(terms).map(blank).collect(),
            leader_commit: committed,
        });
        let replica = replica_of(&self.rig, node).unwrap();
        self.rig.runtime_of(node).spawn(async move {
            let reply = replica.receive(RaftMessage::Append(append), blobs, || false).await;
            matches!(reply.and_then(|it| decode_reply::<StreamAppendResult<Types>>(&it)), Ok(Ok(Some(_))))
        })
    }

    fn takes(&self, node: u32, term: u64, terms: &[u64], committed: Option<LogId>) -> bool {
        self.rig.runtime.block_on(self.send(node, term, terms, committed)).unwrap()
    }

    /// Node 3 hears from the leader of term 3 that an entry of term 1 is committed. The leader of term 2 never had it.
    fn commit_an_old_entry(&self) {
        assert!(self.takes(3, 3, &[1], Some(self.entry(3, 2))));
        assert_eq!(replica_of(&self.rig, 3).unwrap().log.history().unwrap().last, self.entry(1, 1));
    }

    /// Node 3 still knows of the commit after this, but has yet to apply it again.
    fn restart(&mut self) {
        self.rig.stop(3);
        self.rig.start(3);
    }

    fn witnesses(&self, committed: LogId, term: u64) -> Result<(), Refusal> {
        let (replica, term) = (replica_of(&self.rig, 3).unwrap(), self.base + term);
        self.rig.on(3, |_| async move { replica.witness_for_leader(committed, term).await })
    }

    /// Has node 3 try to borrow the log of node 2, and returns whether it has.
    fn borrows(&self) -> bool {
        let (Some(borrower), Some(lender)) = (replica_of(&self.rig, 3), replica_of(&self.rig, 2)) else {
            return false;
        };
        until("node 2 has no write left to make", || {
            lender.applier.applied() >= lender.log.history().map(|it| it.last)
        });
        // Only a node that is out of service lends. This one's tests of its disk never end.
        self.gates.set(2, Syncs::Held);
        self.rig.cut_calls(&[(2, 3)]);
        until("node 3 reaches it", || {
            self.rig.on(3, |host| async move { host.replies(NodeId(2), TIMEOUT).await })
        });
        self.rig.host(2).context().disk.fail(&std::io::ErrorKind::StorageFull.into());
        let target = lender.log.position().last;
        self.rig.on(3, move |host| async move {
            borrowing::borrow(host.context(), &borrower, target, &[NodeId(2)]).await.unwrap();
            borrower.log.position().last == target
        })
    }

    fn has_halted(&self) -> bool {
        self.rig.host(3).context().replicas.rivals(GROUP).borrow().fork.is_some()
    }
}

#[test]
fn a_vote_for_nobody_releases_no_answer_to_an_append_that_is_not_synced() {
    let pair = Pair::new();
    assert!(pair.takes(3, 1, &[1], None));
    pair.gates.set(3, Syncs::Held);
    let answer = pair.send(3, 1, &[1, 1], None);
    let replica = replica_of(&pair.rig, 3).unwrap();
    let last_log_id = Some(pair.entry(1, 2));
    until("the append is queued", || replica.log.position().last == last_log_id);
    let (raft, vote) = (replica.raft.get().unwrap().clone(), Vote::new(pair.base + 2, ReplicaId::NOBODY));
    let voted = pair.rig.runtime_of(3).spawn(async move {
        while !raft.vote(VoteRequest::new(vote, last_log_id)).await.unwrap().vote_granted {}
    });
    until("the vote waits for the disk, or has passed it", || {
        replica.log.vote_took().is_none() || voted.is_finished()
    });
    assert!(!voted.is_finished() && !answer.is_finished());
    assert_eq!(replica.vouch_for(last_log_id), Err(Refusal::Unavailable));
    pair.gates.set(3, Syncs::Pass);
    assert!(pair.rig.runtime.block_on(answer).unwrap());
}

#[test]
fn a_deposed_leader_that_lacks_a_commit_halts_nothing_but_a_later_one_does() {
    let pair = Pair::new();
    pair.commit_an_old_entry();
    assert!(!pair.takes(3, 2, &[2], None) && !pair.has_halted());
    assert!(!pair.takes(3, 4, &[2, 4], None) && pair.has_halted());
}

#[test]
fn a_follower_witnesses_no_commit_that_it_lacks_though_its_log_ends_in_a_later_term() {
    let pair = Pair::new();
    assert!(pair.takes(3, 2, &[2, 2], None));
    assert!(pair.witnesses(pair.entry(1, 1), 2).is_err());
    assert!(pair.takes(3, 2, &[2, 2, 2], None) && !pair.has_halted());
}

/// The other history's commit would take the place of its own, by which it tells the two apart.
#[test]
fn nor_one_in_the_place_of_an_entry_that_it_has_purged() {
    let pair = Pair::new();
    assert!(pair.takes(3, 1, &[1, 1], Some(pair.entry(1, 2))) && pair.takes(3, 2, &[1, 1], None));
    let log = replica_of(&pair.rig, 3).unwrap().log.clone();
    until("it applies them", || {
        replica_of(&pair.rig, 3).unwrap().applier.applied() == Some(pair.entry(1, 2))
    });
    pair.rig.runtime.block_on(log.purge(pair.entry(1, 2))).unwrap();
    assert_eq!(pair.witnesses(pair.entry(1, 1), 2), Ok(()));
    assert!(pair.witnesses(pair.entry(2, 1), 2).is_err());
    assert!(!pair.takes(3, 2, &[2], None) && pair.has_halted());
}

#[test]
fn nor_one_that_a_leader_whom_it_would_still_follow_may_lack() {
    let pair = Pair::new();
    assert!(pair.takes(3, 1, &[1], None));
    assert!(pair.witnesses(pair.entry(1, 1), 3).is_err());
    assert!(pair.takes(3, 2, &[2], None) && !pair.has_halted());
    assert!(pair.takes(3, 3, &[1, 3], None));
    assert_eq!(pair.witnesses(pair.entry(1, 1), 3), Ok(()));
}

#[test]
fn a_loan_replaces_an_entry_that_is_not_known_to_be_committed() {
    let pair = Pair::new();
    assert!(pair.takes(2, 2, &[2], None) && pair.takes(3, 3, &[1], None));
    until("node 3 borrows", || pair.borrows());
}

#[test]
fn a_loan_that_would_cut_off_a_commit_is_refused_without_a_halt() {
    let mut pair = Pair::new();
    pair.commit_an_old_entry();
    pair.restart();
    assert!(pair.takes(2, 2, &[2], None));
    assert!(!pair.borrows() && !pair.has_halted());
}

#[test]
fn a_lender_whose_commits_differ_halts_the_borrower() {
    let mut pair = Pair::new();
    pair.commit_an_old_entry();
    pair.restart();
    assert!(pair.takes(2, 2, &[2], Some(pair.entry(2, 1))));
    until("node 3 halts", || {
        assert!(!pair.borrows());
        pair.has_halted()
    });
}

#[test]
fn a_snapshot_replaces_a_shorter_log_that_ends_in_a_later_term() {
    let pair = Pair::new();
    let last = pair.entry(1, 3);
    assert!(pair.takes(3, 2, &[2], None) && pair.takes(2, 3, &[1, 1, 1], Some(pair.entry(3, 4))));
    let (sender, receiver) = (replica_of(&pair.rig, 2).unwrap(), replica_of(&pair.rig, 3).unwrap());
    until("node 2 applies them", || sender.applier.applied() == Some(last));
    let vote = sender.log.position().vote.unwrap();
    let checkpoint = pair.rig.on(2, |_| async move {
        compaction::relieve_machine(&sender.applier).await.unwrap();
        sender.applier.progress.lock().checkpoints.last().cloned().unwrap()
    });
    let state = checkpoint.load(&pair.rig.host(2).context().disk).unwrap();
    let steps = [
        (SnapshotStep::Begin(checkpoint.manifest), vec![]),
        (SnapshotStep::State, vec![state]),
        (SnapshotStep::Install(vote), vec![]),
    ];
    for (step, blobs) in steps {
        let (replica, message) = (receiver.clone(), RaftMessage::Snapshot { transfer: 1, step });
        pair.rig.on(3, |_| async move { replica.receive(message, blobs, || false).await }).unwrap();
    }
    assert!(receiver.log.has_synced(last) && receiver.applier.applied() == Some(last));
}

/// A known issue: a term also counts how often its group was forced.
#[test]
#[should_panic = "the group counts as forced"]
fn a_million_terms_do_not_pass_for_the_last_resort() {
    let pair = Pair::new();
    let term = TERM_LEAP - 1 - pair.base;
    assert!([2, 3].iter().all(|&node| pair.takes(node, term, &[term], None)));
    pair.rig.cut(&[]);
    until("they elect a leader", || pair.rig.leads(2) || pair.rig.leads(3));
    let times = pair.rig.on(2, |host| async move { host.times_forced(GROUP, TIMEOUT).await }).unwrap();
    assert_eq!(times, 0, "the group counts as forced");
}

#[test]
fn a_leader_does_without_a_second_witness_only_in_the_term_in_which_its_group_was_whole() {
    let (rig, _) = Gates::grown(3, timing());
    let leader = replica_of(&rig, 1).unwrap();
    until("the group is whole", || leader.wholeness.holds(&leader.log));
    let term = leader.term();
    rig.cut_calls(&[(1, 2), (1, 3)]);
    until("another has been elected", || leader.term() > term);
    assert!(!leader.wholeness.holds(&leader.log));
}
