//! The fault model. Any replica may crash or lose power at any time. A minority at a time may have an old
//! or empty disk. Being down, paused or cut off needs no step: such a replica is just not scheduled.

use crate::log::{Id, Set};
use crate::rules::{Clause, Rules};
use crate::system::{Replica, Status, Step, System};

impl System {
    pub fn fault_steps(&self, rules: Rules, id: Id, steps: &mut Vec<Step>) {
        let replica = &self[id];
        let may_fail = self.may_fail(id);
        let removed_lingers =
            self.retired.len() > 1 && self.retired.iter().any(|id| self[id].status != Status::Empty);
        let may_restore = may_fail && !(removed_lingers && rules.has(Clause::NoRestoreBesideRemoved));
        for reboot in [true, false].into_iter().filter(|&reboot| reboot || replica.mark.is_some()) {
            steps.push(Step::Restart { id, reboot, restore: false });
            if may_restore && rules.has(Clause::OneBadDisk) {
                steps.push(Step::Restart { id, reboot, restore: true });
            }
        }
        let leaves_proof =
            replica.mark.is_some() || replica.loss().is_some() && replica.status == Status::Asking;
        if leaves_proof && !rules.has(Clause::OneBadDisk) {
            steps.push(Step::Restart { id, reboot: false, restore: true });
        }
        if may_fail {
            steps.push(Step::Wipe(id));
        }
        if replica.backup.vote != replica.disk.vote
            || replica.backup.log.position() != replica.disk.synced_position()
        {
            steps.push(Step::Backup(id));
        }
    }

    pub fn may_fail(&self, id: Id) -> bool {
        let is_minority =
            self.retired.has(id) || self.faulty.without(id).len() < (self.record.1.new.len() / 2).max(1);
        self.is_recorded() && is_minority && !self.is_last_to_remember(id)
    }

    fn is_last_to_remember(&self, id: Id) -> bool {
        let mut triples =
            self.committed.memberships().map(|(_, each)| each.new).filter(|voters| voters.len() >= 3);
        triples.any(|voters| self.forgetful.with(id).covers(voters))
    }

    pub fn restart(&mut self, rules: Rules, id: Id, reboot: bool, restore: bool) {
        self.step_down(id);
        if restore {
            self.blame(rules, id);
        }
        let replica = &mut self[id];
        replica.disk = if restore { replica.backup.clone() } else { replica.disk.durable() };
        if restore {
            (replica.loss_on_disk, replica.shut_out) = (None, Set::NONE);
        }
        if reboot {
            (replica.mark, replica.loss_beside_marks) = (None, None);
            replica.travels.forget(id);
        }
        self.start(rules, id);
    }

    pub fn power_cut(&mut self, rules: Rules) {
        for id in self.ids() {
            if self[id].status != Status::Empty {
                self.restart(rules, id, true, false);
            }
        }
    }

    pub fn wipe(&mut self, rules: Rules, id: Id) {
        self.blame(rules, id);
        self.erase(id);
    }

    pub fn erase(&mut self, id: Id) {
        self.step_down(id);
        self[id] = Replica { status: Status::Empty, witness: self[id].witness, ..Replica::default() };
    }

    pub fn blame(&mut self, rules: Rules, id: Id) {
        if rules.has(Clause::OneOfThreeRemembers) {
            self.forgetful = self.forgetful.with(id);
        }
        self.faulty = self.faulty.with(id).minus(self.retired);
    }
}
