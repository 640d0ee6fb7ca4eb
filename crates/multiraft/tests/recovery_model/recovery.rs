//! The recovery rules: what a replica does when it starts (R16).
//!
//! Two rounds of answers are enough. Whatever a replica acknowledged or voted for before it restarted, it
//! told a leader or candidate, who is a member. If that member still leads when it answers the first round,
//! its position covers every such acknowledgement. If not, it has made its last commit, and the second round
//! reaches another replica of that commit's quorum. A candidate's term is on its disk either way.

use crate::log::{Choice, Disk, Id, Membership, Position, Set, Vote};
use crate::rules::{Clause, Rules};
use crate::system::{Replica, Status, Step, System};

/// What a replica has promised, kept where a restore does not reach and a reboot clears it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Mark {
    vote: Vote,
    synced: Position,
}

impl Mark {
    pub fn of(disk: &Disk) -> Self {
        Self { vote: disk.vote, synced: disk.synced_position() }
    }

    fn is_met_by(self, disk: &Disk) -> bool {
        disk.vote.is_at_least(self.vote) && disk.synced_position() >= self.synced
    }
}

/// What a node knows of control's placement. Each replica stands for a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Directory {
    version: u8,
    /// The recorded voters, unless a change has begun since.
    settled: Option<Set>,
    /// If one has, the replicas that the group has been placed on since that record.
    movers: Option<Set>,
    pub nodes: Set,
}

/// One attempt to learn where the group stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inquiry {
    first_round: Set,
    second_round: Set,
    empty: Set,
    /// Those who answered while recovering. Kept only where the rules look at it.
    recovering: Set,
    /// Those whose latest answer was that they are behind their marks, and the furthest of those marks.
    lost: (Set, Position),
    term: u8,
    learnt: Position,
    /// The furthest log heard of, and the membership in force at its end.
    furthest: (Position, Membership),
    pub directory: Directory,
}

impl Inquiry {
    pub fn must_answer(&self, rules: Rules, asker: Id) -> Set {
        let membership = self.furthest.1;
        let all = if rules.has(Clause::AskLearners) { membership.members() } else { membership.voters() };
        all.without(asker)
    }

    /// The members that need not answer, given those that have.
    fn skipped(&self, rules: Rules, asker: Id, answered: Set) -> Set {
        let membership = self.furthest.1;
        let sound = answered.minus(self.empty).minus(self.recovering).with(asker).minus(membership.absent);
        let is_enough = membership.is_quorum(sound) || !rules.has(Clause::RecoveredQuorum);
        if is_enough && rules.has(Clause::SkipExcused) { membership.excused } else { Set::NONE }
    }

    fn is_round_complete(&self, rules: Rules, asker: Id, answered: Set) -> bool {
        let membership = self.furthest.1;
        let present = answered.minus(self.empty);
        if !rules.has(Clause::AskEveryone) && membership.is_quorum(present.minus(self.recovering)) {
            return true;
        }
        membership.members() != Set::NONE
            && answered.union(self.skipped(rules, asker, answered)).covers(self.must_answer(rules, asker))
            && (membership.is_quorum(present.with(asker)) || !rules.has(Clause::QuorumPresent))
            && (self.is_borne_out(rules, answered.with(asker)) || !rules.has(Clause::HeedDirectory))
    }

    fn is_borne_out(&self, rules: Rules, answered: Set) -> bool {
        let voters = self.furthest.1.voters();
        voters.minus(self.empty).minus(self.recovering) == voters
            || self.directory.settled.is_some_and(|settled| voters.covers(settled))
            || self.directory.movers.is_some_and(|movers| {
                movers.covers(voters) && (answered.covers(movers) || !rules.has(Clause::AskMovers))
            })
            || answered.covers(self.directory.nodes)
    }

    fn is_complete(&self, rules: Rules, asker: Id) -> bool {
        self.is_round_complete(rules, asker, self.first_round)
            && (self.is_round_complete(rules, asker, self.second_round) || !rules.has(Clause::SecondRound))
    }

    /// Who has answered the round that is under way.
    pub fn answered(&self, rules: Rules, asker: Id) -> Set {
        if self.is_round_complete(rules, asker, self.first_round) {
            self.second_round
        } else {
            self.first_round
        }
    }

    fn hear_loss(&mut self, id: Id, loss: Option<Mark>) {
        let (lost, furthest) = self.lost;
        self.lost = match loss {
            Some(mark) => (lost.with(id), furthest.max(mark.synced)),
            None => (lost.without(id), furthest),
        };
        self.term = self.term.max(loss.map_or(0, |mark| mark.vote.term));
    }

    /// The position to reach.
    fn target(&self, rules: Rules) -> Position {
        let (lost, marked) = self.lost;
        let counts =
            self.furthest.1.is_quorum(lost.union(self.empty)) || !rules.has(Clause::OnlyIfAQuorumHasLost);
        if counts && rules.has(Clause::CountLosses) { self.learnt.max(marked) } else { self.learnt }
    }

    /// A witness that is ahead of its disk tells of committed entries, and of a loss if the disk had synced them.
    fn hear_witness(&mut self, rules: Rules, id: Id, replica: &Replica) {
        let is_ahead = replica.status != Status::Ready && replica.witness > replica.disk.synced_position();
        if is_ahead && rules.has(Clause::CountWitness) {
            if replica.witnessed_sync > replica.disk.synced_position()
                || !rules.has(Clause::WitnessTellsSynced)
            {
                self.lost.0 = self.lost.0.with(id);
            }
            self.learnt = self.learnt.max(replica.witness);
            self.term = self.term.max(replica.witness.term);
        }
    }

    fn hear_of(&mut self, log: (Position, Membership)) {
        if log.0 > self.furthest.0 {
            self.furthest = log;
        }
    }

    fn hear(&mut self, rules: Rules, id: Id, peer: &Replica) {
        if peer.status == Status::Empty {
            if !rules.has(Clause::FreshDirectory) && peer.directory.version > self.directory.version {
                self.directory = peer.directory;
            }
            if rules.has(Clause::EmptyTellsWitness) && self.furthest.1.members().has(id) {
                self.hear_witness(rules, id, peer);
            }
            self.empty = self.empty.with(id);
            return;
        }
        if peer.status != Status::Ready
            && (rules.has(Clause::HeedDirectory) || !rules.has(Clause::AskEveryone))
        {
            self.recovering = self.recovering.with(id);
        }
        self.hear_loss(id, peer.loss());
        self.hear_witness(rules, id, peer);
        let disk = &peer.disk;
        let position =
            if rules.has(Clause::ReportUnsynced) { disk.log.position() } else { disk.synced_position() };
        self.term = self.term.max(disk.vote.term);
        let counted = peer.membership().voters().union(peer.membership().absent);
        if peer.leads() || counted.has(id) || !rules.has(Clause::IgnoreLearnerPositions) {
            self.learnt = self.learnt.max(position);
        }
        if rules.has(Clause::AdoptMembership) {
            self.hear_of((position, peer.membership()));
        }
    }
}

impl Replica {
    /// The mark that its disk is known to have been behind.
    pub fn loss(&self) -> Option<Mark> {
        self.loss_on_disk.or(self.loss_beside_marks)
    }

    /// Takes away the mark, and records the loss that it or an earlier start has shown.
    fn record_loss(&mut self, rules: Rules) {
        let is_unmet =
            |mark: &Mark| self.disk.vote.term < mark.vote.term || self.disk.synced_position() < mark.synced;
        let earlier = self.loss().filter(is_unmet);
        let loss = self.mark.take().or(earlier);
        self.loss_on_disk = loss.filter(|_| rules.has(Clause::RecordLossOnDisk));
        self.loss_beside_marks = loss.filter(|_| rules.has(Clause::RecordLossBesideMarks));
    }

    pub fn raise_mark(&mut self) {
        if self.mark.is_some() {
            self.mark = Some(Mark::of(&self.disk));
        }
    }
}

impl System {
    /// A replica may ask anyone, since it asks whoever has sent it something.
    pub fn recovery_steps(&self, rules: Rules, id: Id, steps: &mut Vec<Step>) {
        if let Some(inquiry) = self[id].inquiry {
            let unheard = Set::of(self.ids()).without(id).minus(inquiry.answered(rules, id));
            steps.extend(unheard.iter().map(|to| Step::Ask { from: id, to }));
        } else if self[id].status != Status::Ready && rules.has(Clause::AskAfresh) {
            steps.push(Step::AskAfresh(id));
        }
    }

    pub fn start(&mut self, rules: Rules, id: Id) {
        let replica = &mut self[id];
        (replica.inquiry, replica.found_empty) = (None, Set::NONE);
        let is_behind_witness =
            replica.witness > replica.disk.synced_position() && rules.has(Clause::RecoverBehindWitness);
        let is_marked = replica.mark.is_some_and(|mark| mark.is_met_by(&replica.disk));
        if is_marked && is_behind_witness {
            // The mark shows no loss.
            replica.mark = None;
        }
        if is_marked && !is_behind_witness || !rules.has(Clause::Recover) {
            replica.status = Status::Ready;
        } else if replica.membership().voters() == Set::of([id]) && rules.has(Clause::SoleVoterResigns) {
            self.erase(id);
        } else {
            replica.status = Status::Asking;
            replica.travels.is_superseded = false;
            replica.record_loss(rules);
            if rules.has(Clause::FreshDirectory) {
                self[id].directory = self.directory(rules);
            } else if rules.has(Clause::HeedDirectory) && replica.shut_out == Set::NONE {
                // News of a removal is saved only as part of the directory that brought it.
                let own = replica.membership();
                replica.directory =
                    Directory { version: 0, settled: Some(own.new), movers: None, nodes: own.members() };
            }
            self.begin_inquiry(rules, id);
        }
    }

    /// Control orders a change before it begins, so the real directory says "settled" no longer than this does.
    pub fn directory(&self, rules: Rules) -> Directory {
        if !rules.has(Clause::HeedDirectory) {
            return Directory::default();
        }
        let (position, recorded) = self.record;
        let is_moving = self.committed.membership().with_all_present() != recorded.with_all_present();
        Directory {
            version: 2 * position.len + u8::from(is_moving),
            settled: (!is_moving).then_some(recorded.new),
            movers: is_moving.then(|| Set::of(self.ids()).minus(self.retired)),
            nodes: Set::of(self.ids()),
        }
    }

    pub fn begin_inquiry(&mut self, rules: Rules, id: Id) {
        let mut inquiry = self[id].old_answers.unwrap_or_default();
        inquiry.hear_of((self[id].disk.log.position(), self[id].membership()));
        inquiry.hear_loss(id, self[id].loss());
        inquiry.hear_witness(rules, id, &self[id]);
        inquiry.directory = self[id].directory;
        self.advance(rules, id, inquiry);
    }

    pub fn ask(&mut self, rules: Rules, from: Id, to: Id) {
        let mut inquiry = self[from].inquiry.expect("only a replica with an inquiry asks");
        if self[to].found_empty.has(from) && rules.has(Clause::SyncAfterRecall) {
            self.sync(to);
        }
        if rules.has(Clause::AskerIsNotEmpty) {
            self[to].found_empty = self[to].found_empty.without(from);
        }
        let is_removed = self[from].shut_out.has(to);
        let has_news = !self[from].shut_out.with(from).covers(self[to].shut_out);
        if !is_removed
            && has_news
            && self[to].membership().learners != Set::NONE
            && rules.has(Clause::LearnOfRemovals)
        {
            return self.hear_of_removal(rules, from);
        }
        let answers = if is_removed {
            rules.has(Clause::RemovedIsEmpty)
        } else if self[to].status == Status::Empty {
            rules.has(Clause::EmptyAnswers)
        } else {
            self[to].shut_out.covers(self[from].shut_out) || !rules.has(Clause::AnswerersShutOutRemoved)
        };
        if !answers {
            return;
        }
        if inquiry.is_round_complete(rules, from, inquiry.first_round) {
            if inquiry.second_round == Set::NONE && !rules.has(Clause::KeepFirstRound) {
                inquiry.learnt = Position::default();
            }
            inquiry.second_round = inquiry.second_round.with(to);
        } else {
            inquiry.first_round = inquiry.first_round.with(to);
        }
        if !rules.has(Clause::AnswerAtOnce) {
            self.sync(to);
        }
        if is_removed {
            inquiry.empty = inquiry.empty.with(to);
        } else {
            inquiry.hear(rules, to, &self[to]);
        }
        // An answer may name a member that the first round has missed.
        if !inquiry.is_round_complete(rules, from, inquiry.first_round) {
            inquiry.second_round = Set::NONE;
        }
        self.advance(rules, from, inquiry);
    }

    fn advance(&mut self, rules: Rules, id: Id, inquiry: Inquiry) {
        if !inquiry.is_complete(rules, id) {
            self[id].inquiry = Some(inquiry);
            return;
        }
        if inquiry.term > self[id].disk.vote.term {
            let choice = if rules.has(Clause::SpendLearntTerm) { Choice::Nobody } else { Choice::Open };
            self.adopt(id, Vote { term: inquiry.term, choice });
        } else if self[id].status == Status::Asking && rules.has(Clause::SpendOwnTerm) {
            self.adopt(id, Vote { choice: Choice::Nobody, ..self[id].disk.vote });
        }
        let replica = &mut self[id];
        replica.inquiry = None;
        replica.status = Status::CatchingUp { learnt: inquiry.target(rules) };
        replica.old_answers = (!rules.has(Clause::FreshAnswers)).then_some(inquiry);
    }

    /// Ends each recovery at the first moment allowed, which lets the next fault come soonest.
    pub fn finish_recoveries(&mut self, rules: Rules) {
        for id in self.ids() {
            let replica = &mut self[id];
            if let Status::CatchingUp { learnt } = replica.status {
                if replica.disk.synced_position() >= learnt {
                    replica.status = Status::Ready;
                    replica.inquiry = None;
                    if replica.shut_out == Set::NONE {
                        replica.directory = Directory::default();
                    }
                }
                if replica.status == Status::Ready || !rules.has(Clause::NoMarkWhileRecovering) {
                    replica.mark = Some(Mark::of(&replica.disk));
                }
            }
            if replica.status == Status::Ready {
                (replica.loss_on_disk, replica.loss_beside_marks) = (None, None);
            }
            if replica.status == Status::Ready && !replica.travels.is_superseded && !self.removed.has(id) {
                (self.faulty, self.forgetful) = (self.faulty.without(id), self.forgetful.without(id));
            }
        }
    }
}
