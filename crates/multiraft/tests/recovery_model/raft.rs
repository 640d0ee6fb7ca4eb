//! Raft as `openraft` 0.10.2 runs it, with one leader a term.
//!
//! A leader sends entries before it has synced them, and counts itself only once it has. A membership is in
//! force as soon as it is in the log. Leases only ever withhold a step, so they are left out. So are pre-votes, but for
//! the vote for nobody to which one may lead.
//!
//! A log here stands for a snapshot and the entries after it. Installing a snapshot is an acknowledged
//! `Append` of a committed prefix: a follower whose log holds that prefix keeps its log, and any other
//! loses it. The recovery rules read only a log's end and its newest membership, which purging preserves.

use crate::log::{Choice, Entry, Id, Log, Membership, Position, Set, Vote};
use crate::rules::{Clause, Rules};
use crate::system::{MAX_REPLICAS, Role, Status, Step, Stray, System};

impl System {
    pub fn raft_steps(&self, rules: Rules, id: Id, steps: &mut Vec<Step>) {
        let replica = &self[id];
        if !replica.takes_part() {
            return;
        }
        if replica.disk.synced < replica.disk.log.len() {
            steps.push(Step::Sync(id));
        }
        if self.stray.as_ref().is_some_and(|stray| stray.vote.choice != Choice::For(id)) {
            steps.push(Step::DeliverStray(id));
        }
        if self.may_stand(rules, id) {
            steps.extend([Step::Stand(id), Step::Skip(id)]);
        }
        let membership = replica.membership();
        match replica.role {
            Role::Follower => {}
            Role::Candidate { votes } => {
                let vote = replica.disk.vote;
                let position = replica.disk.log.position();
                let matters =
                    |to| self.would_grant(rules, to, vote, position) || self[to].disk.vote.term > vote.term;
                let asked = membership
                    .voters()
                    .minus(votes)
                    .iter()
                    .filter(|&to| self[to].takes_part() && matters(to));
                steps.extend(asked.map(|to| Step::RequestVote { from: id, to }));
                let voters = Vec::from_iter(membership.voters().iter());
                let mut pair = voters.iter().cycle().skip(vote.term.into()).take(2);
                if membership.is_quorum(votes)
                    && (rules.has(Clause::AnyQuorumElects) || pair.all(|&it| votes.has(it)))
                {
                    steps.push(Step::Lead(id));
                }
            }
            Role::Leader { matched } => {
                steps.push(Step::Write(id));
                if self.committable(id).is_some() {
                    steps.push(Step::Commit(id));
                }
                for to in membership.members().without(id).iter().filter(|&to| self[to].takes_part()) {
                    self.append_steps(id, to, matched[usize::from(to)], steps);
                }
            }
        }
    }

    fn append_steps(&self, from: Id, to: Id, matched: u8, steps: &mut Vec<Step>) {
        let leader = &self[from].disk;
        let follower = &self[to].disk;
        let common = leader.log.common(&follower.log);
        if follower.vote.term > leader.vote.term {
            return steps.push(Step::Append { from, to, len: leader.log.len(), ack: false });
        }
        if follower.vote != leader.vote || matched < common {
            steps.push(Step::Append { from, to, len: common, ack: true });
        }
        for len in common + 1..=leader.log.len() {
            steps.extend([true, false].map(|ack| Step::Append { from, to, len, ack }));
        }
    }

    /// A voter of the previous membership may stand too, as it may not know that the newest is committed.
    pub fn may_stand(&self, rules: Rules, id: Id) -> bool {
        let replica = &self[id];
        let voters = replica.membership().voters().union(replica.disk.log.previous_membership().voters());
        let fit = replica.status == Status::Ready || (replica.takes_part() && !rules.has(Clause::NeverStand));
        let is_absent = replica.membership().absent.has(id) && rules.has(Clause::AbsentNeverStands);
        fit && !is_absent && !replica.leads() && voters.has(id)
    }

    pub fn stand(&mut self, id: Id) {
        self.adopt(id, Vote { term: self[id].disk.vote.term + 1, choice: Choice::For(id) });
        self[id].role = Role::Candidate { votes: Set::of([id]) };
    }

    pub fn request_vote(&mut self, rules: Rules, from: Id, to: Id) {
        let granted = self.grant(rules, to, self[from].disk.vote, self[from].disk.log.position());
        match &mut self[from].role {
            Role::Candidate { votes } if granted => *votes = votes.with(to),
            _ => self.hear_refusal(from, to),
        }
    }

    fn would_grant(&self, rules: Rules, id: Id, vote: Vote, candidate: Position) -> bool {
        let replica = &self[id];
        let behind_learnt = matches!(replica.status, Status::CatchingUp { learnt } if candidate < learnt);
        !(behind_learnt && rules.has(Clause::RefuseCandidatesBehind))
            && candidate >= replica.disk.log.position()
            && vote.is_at_least(replica.disk.vote)
    }

    fn grant(&mut self, rules: Rules, id: Id, vote: Vote, candidate: Position) -> bool {
        let granted = self.would_grant(rules, id, vote, candidate);
        if granted {
            self.adopt(id, vote);
        }
        granted
    }

    fn hear_refusal(&mut self, id: Id, refuser: Id) {
        let theirs = self[refuser].disk.vote;
        if theirs.term > self[id].disk.vote.term {
            self.adopt(id, theirs);
        }
    }

    pub fn adopt(&mut self, id: Id, vote: Vote) {
        if self[id].disk.vote != vote {
            self.step_down(id);
            self[id].disk.vote = vote;
            self[id].raise_mark();
        }
    }

    /// Forgets every reply, and leaves the last request in flight.
    pub fn step_down(&mut self, id: Id) {
        let replica = &self[id];
        if replica.role != Role::Follower {
            let vote = replica.disk.vote;
            let log = replica.disk.log.clone();
            let shunned = Set::of(self.ids().filter(|&to| self.shuns(Rules::DATA, id, to)));
            self.stray = Some(Stray { vote, log, is_append: replica.leads(), shunned });
            self[id].role = Role::Follower;
        }
    }

    pub fn deliver_stray(&mut self, rules: Rules, to: Id) {
        let Stray { vote, mut log, is_append, shunned } =
            self.stray.take().expect("the step is offered only with a stray");
        if is_append {
            while shunned.has(to) && log.membership().absent.has(to) {
                log.0.pop();
            }
            self.accept(rules, to, vote, &log);
        } else {
            self.grant(rules, to, vote, log.position());
        }
    }

    pub fn lead(&mut self, id: Id) {
        let term = 1 << self[id].disk.vote.term;
        self.term_led_twice |= self.terms_led & term != 0;
        self.terms_led |= term;
        self[id].role = Role::Leader { matched: [0; MAX_REPLICAS] };
        self.write(id, None);
    }

    pub fn write(&mut self, id: Id, membership: Option<Membership>) {
        let disk = &mut self[id].disk;
        disk.log.0.push(Entry { term: disk.vote.term, membership });
    }

    pub fn append(&mut self, rules: Rules, from: Id, to: Id, len: u8, ack: bool) {
        let entries = self[from].disk.log.prefix(len);
        if !self.accept(rules, to, self[from].disk.vote, &entries) {
            return self.hear_refusal(from, to);
        }
        if ack {
            let follower = &mut self[to];
            if rules.has(Clause::SyncBeforeAck) {
                follower.disk.synced = follower.disk.synced.max(len);
            }
            follower.raise_mark();
            if let Role::Leader { matched } = &mut self[from].role {
                matched[usize::from(to)] = matched[usize::from(to)].max(len);
            }
        }
    }

    fn accept(&mut self, rules: Rules, id: Id, leader: Vote, entries: &Log) -> bool {
        if self.halts_for(rules, id, leader.term, entries) || leader.term < self[id].disk.vote.term {
            return false;
        }
        self.adopt(id, leader);
        let disk = &mut self[id].disk;
        let common = disk.log.common(entries);
        if common < entries.len() {
            disk.log = entries.clone();
            if common < disk.synced {
                // The mark falls with a log that is cut back.
                disk.synced = common;
                self[id].raise_mark();
            }
        }
        true
    }

    /// A follower's mark lags its disk until it acknowledges. A leader's sync is its own acknowledgement.
    pub fn sync(&mut self, id: Id) {
        let replica = &mut self[id];
        replica.disk.synced = replica.disk.log.len();
        if replica.role != Role::Follower {
            replica.raise_mark();
        }
    }

    /// Who the leader believes to have synced its first `len` entries.
    pub fn holders(&self, leader: Id, len: u8) -> Set {
        let Role::Leader { mut matched } = self[leader].role else { return Set::NONE };
        matched[usize::from(leader)] = self[leader].disk.synced;
        Set::of(self.ids().filter(|&id| matched[usize::from(id)] >= len))
    }

    /// The most that a replica could have been told is committed.
    pub fn known_committed(&self, id: Id) -> u8 {
        self[id].disk.log.common(&self.committed)
    }

    fn committable(&self, id: Id) -> Option<u8> {
        let disk = &self[id].disk;
        let membership = self[id].membership();
        (self.known_committed(id) + 1..=disk.log.len())
            .rev()
            .take_while(|&len| disk.log.position_at(len).term == disk.vote.term)
            .find(|&len| membership.is_quorum(self.holders(id, len)))
    }

    pub fn commit(&mut self, id: Id) {
        let Some(len) = self.committable(id) else { return };
        if self.known_committed(id) < self.committed.len() {
            self.commits_conflict = true;
        } else {
            self.committed = self[id].disk.log.prefix(len);
            let term = self[id].disk.vote.term;
            self.commit_terms.resize(len.into(), term);
        }
    }
}
