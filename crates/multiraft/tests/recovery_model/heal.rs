//! The test for dead ends: once faults stop and every message arrives, does the group come back?

use crate::absence::Presence;
use crate::log::{Id, Set};
use crate::rules::{Clause, Rules};
use crate::system::{Role, Status, Step, System};

/// Each pass lets everyone ask and stand. News of a membership can take one pass, and a vote another.
const PASSES: usize = 4;

impl System {
    /// Whether a fair schedule leads to a new commit, with every member recovered that still has a disk.
    pub fn heals(&self, rules: Rules) -> bool {
        if self.is_scrapped() {
            return true;
        }
        let mut system = self.clone();
        system.finish_removals(rules);
        (0..PASSES).any(|_| {
            system.ids().for_each(|id| system.inquire(rules, id));
            system.ids().for_each(|id| system.borrow_from_absent(rules, id));
            system.find_all_empty(rules);
            system.ids().any(|id| system.elect(rules, id) && system.replicate(rules, id))
        })
    }

    /// Control founds a new group in place of one that loses its founder before it is recorded.
    pub fn is_scrapped(&self) -> bool {
        !self.is_recorded() && self[0].status == Status::Empty
    }

    /// A dead end that is Raft's own. A voter that was meant to stay is lost while
    /// another is being swapped out, so the newcomer's vote is needed. The newcomer has a later leader's
    /// entries but not the joint membership: it refuses the others, and cannot stand itself.
    ///
    /// So that this hides no other dead end, the group must heal once the newcomer is rid of those entries.
    pub fn needs_operator(&self, rules: Rules) -> bool {
        let is_lost = |id: Id| self[id].status == Status::Empty || self.removed.has(id);
        let holders = self.replicas.iter().filter(|holder| holder.membership().new.iter().any(is_lost));
        let newcomers = holders.flat_map(|holder| {
            let joint = holder.membership();
            joint.new.minus(joint.old).iter().map(move |id| (id, &holder.disk.log))
        });
        newcomers
            .filter(|&(id, log)| {
                !self[id].membership().voters().has(id) && self[id].disk.log.position() > log.position()
            })
            .any(|(id, log)| {
                let mut system = self.clone();
                let disk = &mut system[id].disk;
                disk.log = log.prefix(log.common(&disk.log));
                disk.synced = disk.synced.min(disk.log.len());
                system.heals(rules)
            })
    }

    fn inquire(&mut self, rules: Rules, id: Id) {
        if self[id].takes_part() {
            self.take(rules, Step::Sync(id));
        }
        if matches!(self[id].status, Status::Ready | Status::Empty) {
            return;
        }
        self[id].directory = self.directory(rules);
        if self[id].status == Status::Asking || rules.has(Clause::AskAfresh) {
            self.take(rules, Step::AskAfresh(id));
        }
        let contacts =
            |peer: Id| self[peer].role != Role::Follower && self[peer].membership().members().has(id);
        let callers = Set::of(self.ids().filter(|&peer| contacts(peer)));
        while let Some(inquiry) = self[id].inquiry {
            let asked = inquiry.must_answer(rules, id).union(callers).union(inquiry.directory.nodes);
            let unheard = asked.without(id).minus(inquiry.answered(rules, id));
            let Some(to) = unheard.iter().next() else { return };
            self.take(rules, Step::Ask { from: id, to });
            if self[id].inquiry == Some(inquiry) {
                return;
            }
        }
    }

    fn borrow_from_absent(&mut self, rules: Rules, to: Id) {
        for from in self.ids().filter(|_| rules.has(Clause::BorrowFromAbsent)) {
            let lender = &self[from].disk.log;
            let (is_absent, end) = (lender.membership().absent.has(from), lender.position());
            if is_absent && end > self[to].disk.log.position() && self[to].takes_part() {
                self.take(rules, Step::Restart { id: to, reboot: true, restore: false });
                self.inquire(rules, to);
                self.try_take(rules, Step::Borrow { from, to, len: end.len });
            }
        }
    }

    fn elect(&mut self, rules: Rules, id: Id) -> bool {
        if self[id].leads() {
            return true;
        }
        // A demoted voter that has seen its demotion committed no longer stands.
        let (len, membership) = self[id].disk.log.memberships().next().unwrap_or_default();
        if !self.may_stand(rules, id) || (!membership.voters().has(id) && self.known_committed(id) >= len) {
            return false;
        }
        let highest = self.replicas.iter().map(|replica| replica.disk.vote.term).max();
        while Some(self[id].disk.vote.term) <= highest {
            self.take(rules, Step::Stand(id));
        }
        for to in membership.voters().without(id).iter() {
            if self[to].takes_part() && !self.shuns(rules, id, to) {
                self.take(rules, Step::RequestVote { from: id, to });
            }
        }
        let won = matches!(self[id].role, Role::Candidate { votes } if membership.is_quorum(votes));
        if won {
            self.take(rules, Step::Lead(id));
        }
        won
    }

    /// Commits an entry, and makes every member present again.
    fn replicate(&mut self, rules: Rules, from: Id) -> bool {
        while self.commits(rules, from) {
            let membership = self[from].membership();
            let Some(of) = membership.absent.iter().next().filter(|_| self[from].leads()) else {
                let is_done = |id: Id| matches!(self[id].status, Status::Ready | Status::Empty);
                return membership.members().iter().all(is_done);
            };
            self.note(
                from,
                of,
                if membership.excused.has(of) { Presence::Absent } else { Presence::Present },
            );
        }
        false
    }

    fn commits(&mut self, rules: Rules, from: Id) -> bool {
        self.take(rules, Step::Write(from));
        self.take(rules, Step::Sync(from));
        let members = self[from].membership().members();
        let len = self[from].disk.log.len();
        for to in members.without(from).iter() {
            if self[to].status == Status::Asking {
                self.inquire(rules, to);
            }
            if self[to].takes_part() && self[from].leads() && !self.shuns(rules, from, to) {
                self.take(rules, Step::Append { from, to, len, ack: true });
            }
        }
        self.take(rules, Step::Commit(from));
        self.known_committed(from) == len
    }
}
