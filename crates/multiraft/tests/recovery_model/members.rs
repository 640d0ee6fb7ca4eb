//! Growing a group and replacing its members (R15).
//!
//! A replacement is five membership entries: add a learner, joint, new voters with the old one as a learner,
//! the same again, and drop the learner. Control then records it. Under `Clause::HeedDirectory` the old replica
//! may be deleted before that, as it is in the crate.

use crate::log::{Id, Membership, Set};
use crate::recovery::Mark;
use crate::rules::{Clause, Rules};
use crate::system::{MAX_REPLICAS, Replica, Status, Step, System};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    AddLearner,
    /// The founder and its two learners become joint.
    Grow,
    Swap {
        old: Id,
        new: Id,
    },
    LeaveJoint,
    Repeat,
    DropLearners,
}

impl System {
    pub fn change_steps(&self, rules: Rules, id: Id, steps: &mut Vec<Step>) {
        if self.retired.has(id) || rules.has(Clause::HeedDirectory) && self.dropped().has(id) {
            steps.push(Step::Delete(id));
        }
        let log = &self[id].disk.log;
        let Some((len, membership)) = log.memberships().next() else { return };
        if !self[id].leads() || self.known_committed(id) < len {
            return;
        }
        let mut offer = |change| steps.push(Step::Change(id, change));
        if membership.is_joint() {
            return offer(Change::LeaveJoint);
        }
        let voters = membership.voters();
        let learners = membership.learners;
        if voters.len() == 1 && learners.len() == 2 {
            return offer(Change::Grow);
        }
        if self.replicas.len() < MAX_REPLICAS {
            offer(Change::AddLearner);
        }
        if voters.len() == 1 {
            return;
        }
        let newcomers = log.memberships().fold(learners, |rest, (_, earlier)| rest.minus(earlier.voters()));
        for new in newcomers.minus(self.removed).iter().filter(|_| self.is_last_swap_confirmed(rules, id)) {
            let keeps_quorum = |&old: &Id| {
                let next = voters.without(old).with(new);
                next.minus(membership.absent).is_majority_of(next) && !membership.absent.has(new)
            };
            voters.iter().filter(keeps_quorum).for_each(|old| offer(Change::Swap { old, new }));
        }
        if learners == Set::NONE {
            return;
        }
        if log.previous_membership() != membership && rules.has(Clause::RepeatBeforeDrop) {
            offer(Change::Repeat);
        } else if voters.has(id)
            && (self.holders(id, len).covers(voters)
                || !rules.has(Clause::AllSyncedBeforeDrop)
                || rules.has(Clause::HeedDirectory))
        {
            offer(Change::DropLearners);
        }
    }

    fn is_last_swap_confirmed(&self, rules: Rules, leader: Id) -> bool {
        let last = self[leader].disk.log.memberships().find(|(_, each)| each.is_joint());
        let Some((len, joint)) = last.filter(|_| rules.has(Clause::AwaitReplaced)) else { return true };
        let awaited = if rules.has(Clause::AwaitStayers) { joint.old } else { joint.old.minus(joint.new) };
        awaited.iter().all(|id| self[id].confirmed > len || self[id].status == Status::Empty)
    }

    /// A confirmation counts from the first moment possible, and outlives the disk that gave it.
    pub fn note_confirmations(&mut self, rules: Rules) {
        for id in self.ids().filter(|_| rules.has(Clause::AwaitReplaced)) {
            let held = self.known_committed(id).min(self[id].disk.synced);
            let newest = self.committed.memberships().map(|(len, _)| len).find(|&len| len <= held);
            self[id].confirmed = self[id].confirmed.max(newest.unwrap_or(0));
        }
    }

    pub fn change(&mut self, rules: Rules, id: Id, change: Change) {
        let current = self[id].membership();
        let Membership { old: voters, learners, .. } = current;
        let next = match change {
            Change::AddLearner => Membership::uniform(voters, learners.with(self.create_replica())),
            Change::Grow => Membership { new: current.members(), learners: Set::NONE, ..current },
            Change::Swap { old, new } => {
                Membership { new: voters.without(old).with(new), learners: learners.without(new), ..current }
            }
            Change::LeaveJoint if rules.has(Clause::DemoteFirst) => {
                Membership::uniform(current.new, current.members().minus(current.new))
            }
            Change::LeaveJoint => Membership::uniform(current.new, learners),
            Change::Repeat => current,
            Change::DropLearners => Membership::uniform(voters, Set::NONE),
        };
        let [absent, excused] = [current.absent, current.excused].map(|set| set.among(next.members()));
        self.write(id, Some(Membership { absent, excused, ..next }));
    }

    /// A new identity has promised nothing, so its first start is no recovery.
    fn create_replica(&mut self) -> Id {
        let mut replica = Replica::default();
        replica.mark = Some(Mark::of(&replica.disk));
        self.replicas.push(replica);
        self.ids().end - 1
    }

    /// With no fresh directory, a replaced voter's disk still matters until every voter knows of the change.
    pub fn can_record(&self, rules: Rules) -> bool {
        let mut memberships = self.committed.memberships();
        let Some((len, membership)) = memberships.next() else { return false };
        let repeated = memberships.next().map_or(0, |(len, _)| len);
        let knows = |id: Id| self.known_committed(id).min(self[id].disk.synced) >= repeated;
        let is_unaided = rules.has(Clause::HeedDirectory) && !rules.has(Clause::FreshDirectory);
        len > self.record.0.len
            && (!is_unaided || membership.new.iter().all(knows))
            && membership.with_all_present() == Membership::uniform(membership.new, Set::NONE)
            && membership.new.len() >= 3
    }

    /// A replica that was lost stops counting as faulty here, and no sooner.
    pub fn record(&mut self) {
        let (len, membership) =
            self.committed.memberships().next().expect("a group begins with a membership");
        self.record = (self.committed.position_at(len), membership);
        self.retired = self.dropped();
        self.faulty = self.faulty.minus(self.retired);
    }

    fn dropped(&self) -> Set {
        let ever = self.committed.memberships().fold(Set::NONE, |ever, (_, each)| ever.union(each.members()));
        ever.minus(self.committed.membership().members())
    }

    pub fn delete(&mut self, rules: Rules, id: Id) {
        self.erase(id);
        if !rules.has(Clause::FreshDirectory) {
            self[id].directory = self.directory(rules);
        }
    }

    pub fn is_recorded(&self) -> bool {
        self.record.0.len > 0
    }
}
