//! Scripted openings, which lead a group to a state worth searching from. Every step must be one that the
//! model allows.

use crate::log::Id;
use crate::members::Change;
use crate::rules::Rules;
use crate::system::{Step, System};

pub struct Script {
    pub rules: Rules,
    pub system: System,
}

impl Script {
    pub fn new(rules: Rules, voters: u8) -> Self {
        Self { rules, system: System::new(voters) }
    }

    pub fn then(mut self, step: Step) -> Self {
        assert!(self.system.try_take(self.rules, step), "{step:?} is not allowed in {:#?}", self.system);
        self
    }

    /// Takes those of the steps that the rules allow.
    pub fn attempt(mut self, steps: &[Step]) -> Self {
        steps.iter().for_each(|&step| _ = self.system.try_take(self.rules, step));
        self
    }

    /// The leader commits a new entry with one follower, if the rules let it.
    pub fn attempt_commit(self, from: Id, to: Id) -> Self {
        let len = self.system[from].disk.log.len() + 1;
        self.attempt(&[
            Step::Write(from),
            Step::Sync(from),
            Step::Append { from, to, len, ack: true },
            Step::Commit(from),
        ])
    }

    /// Followers sync and acknowledge the leader's whole log. The leader itself does not sync.
    pub fn send(self, from: Id, followers: &[Id]) -> Self {
        let len = self.system[from].disk.log.len();
        followers.iter().fold(self, |script, &to| script.then(Step::Append { from, to, len, ack: true }))
    }

    pub fn commit(self, leader: Id, followers: &[Id]) -> Self {
        self.then(Step::Sync(leader)).send(leader, followers).then(Step::Commit(leader))
    }

    pub fn change(self, leader: Id, change: Change, followers: &[Id]) -> Self {
        self.then(Step::Change(leader, change)).commit(leader, followers)
    }

    /// A whole replacement of `old`, which hears nothing of it. The newcomer is the next identity.
    pub fn replace(self, leader: Id, old: Id, staying: Id) -> Self {
        self.swap(leader, old, staying).then(Step::Record)
    }

    /// The same, short of control's record.
    pub fn swap(self, leader: Id, old: Id, staying: Id) -> Self {
        let new = self.system.ids().end;
        [
            Change::AddLearner,
            Change::Swap { old, new },
            Change::LeaveJoint,
            Change::Repeat,
            Change::DropLearners,
        ]
        .into_iter()
        .fold(self, |script, change| script.change(leader, change, &[staying, new]))
    }

    /// The founder grows its group to three voters.
    pub fn grow(self) -> Self {
        self.change(0, Change::AddLearner, &[])
            .change(0, Change::AddLearner, &[])
            .change(0, Change::Grow, &[1, 2])
            .change(0, Change::LeaveJoint, &[1, 2])
            .then(Step::Record)
    }

    /// The replica comes back from its backup, after a reboot.
    pub fn restore(self, id: Id) -> Self {
        self.then(Step::Restart { id, reboot: true, restore: true })
    }

    /// Two rounds of questions to these peers, or one if the rules wait for somebody else.
    pub fn ask(mut self, from: Id, peers: &[Id]) -> Self {
        for &to in peers.iter().chain(peers) {
            self.system.try_take(self.rules, Step::Ask { from, to });
        }
        self
    }

    /// A replica stands, and gets one vote besides its own.
    pub fn canvass(self, from: Id, to: Id) -> Self {
        self.then(Step::Stand(from)).then(Step::RequestVote { from, to })
    }
}
