//! One group's whole state, and the steps that change it.
//!
//! There is no queue of messages. A request takes effect when it is delivered, and its reply is noted at
//! once in the sender's memory. *Acting* on replies (`Lead`, `Commit`) is a later step, so a reply can be
//! arbitrarily late, and can outlive the replica that gave it, but never the one that asked. A request can
//! outlive its sender's role or life as `System::stray`.

use std::ops::{Index, IndexMut};

use crate::absence::Presence;
use crate::log::{Choice, Disk, Entry, Id, Log, Membership, Position, Set, Vote};
use crate::members::Change;
use crate::moving::Travels;
use crate::recovery::{Directory, Inquiry, Mark};
use crate::rules::Rules;

pub const MAX_REPLICAS: usize = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub disk: Disk,
    pub role: Role,
    pub status: Status,
    pub inquiry: Option<Inquiry>,
    pub mark: Option<Mark>,
    /// The mark that its disk was behind, as recorded on that disk.
    pub loss_on_disk: Option<Mark>,
    /// The same, as recorded beside the marks.
    pub loss_beside_marks: Option<Mark>,
    /// The directory that it began to recover with, or was deleted under.
    pub directory: Directory,
    /// The copy that a restore brings back.
    pub backup: Disk,
    /// What an earlier life learnt. Kept only without `Clause::FreshAnswers`.
    pub old_answers: Option<Inquiry>,
    /// The newest committed membership that it has ever synced, by length. Kept only for `Clause::AwaitReplaced`.
    pub confirmed: u8,
    /// The removed replicas that it has heard of.
    pub shut_out: Set,
    /// How far its witness says that it had come. Neither a reboot nor a restore touches that.
    pub witness: Position,
    /// How much of that the witness says that it had synced.
    pub witnessed_sync: Position,
    pub travels: Travels,
    /// The members that have told this life of it that they are empty.
    pub found_empty: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate {
        votes: Set,
    },
    /// `matched` never falls: `openraft` cannot be told to forget a follower's progress.
    Leader {
        matched: [u8; MAX_REPLICAS],
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Status {
    #[default]
    Ready,
    /// Takes no part in Raft yet.
    Asking,
    CatchingUp {
        learnt: Position,
    },
    /// Wiped, damaged or deleted: this identity is gone for good.
    Empty,
}

/// A vote request or an append whose sender no longer waits for the reply.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Stray {
    pub vote: Vote,
    pub log: Log,
    pub is_append: bool,
    /// The members that were sent no entry from their absence on.
    pub shunned: Set,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct System {
    pub replicas: Vec<Replica>,
    pub stray: Option<Stray>,
    /// The membership that control has recorded, with its position.
    pub record: (Position, Membership),
    /// Replicas that the record has left behind.
    pub retired: Set,
    /// Replicas whose nodes the operator has removed from the cluster.
    pub removed: Set,
    // The rest is the observer's: no replica reads it, save to learn that an entry of its own is committed.
    pub faulty: Set,
    /// Old copies that have not recovered, and wiped disks, members or not. Kept only for
    /// `Clause::OneOfThreeRemembers`.
    pub forgetful: Set,
    pub committed: Log,
    /// The term that committed each of those entries.
    pub commit_terms: Vec<u8>,
    /// One bit for each term that has had a leader.
    pub terms_led: u64,
    pub term_led_twice: bool,
    pub commits_conflict: bool,
    pub has_halted_for_fork: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Stand(Id),
    /// It votes for nobody in the next term, whose two named voters do not both back it.
    Skip(Id),
    RequestVote {
        from: Id,
        to: Id,
    },
    Lead(Id),
    Write(Id),
    /// The leader's first `len` entries reach a follower, which may also sync and acknowledge them.
    Append {
        from: Id,
        to: Id,
        len: u8,
        ack: bool,
    },
    Sync(Id),
    Commit(Id),
    DeliverStray(Id),
    Ask {
        from: Id,
        to: Id,
    },
    AskAfresh(Id),
    /// A recovering replica takes the first `len` entries of another's log as its own.
    Borrow {
        from: Id,
        to: Id,
        len: u8,
    },
    Change(Id, Change),
    Record,
    Delete(Id),
    Backup(Id),
    /// The process restarts. A `reboot` clears the mark; a `restore` brings back the backup.
    Restart {
        id: Id,
        reboot: bool,
        restore: bool,
    },
    PowerCut,
    Wipe(Id),
    Remove(Id),
    HearOfRemoval(Id),
    /// Its witness records all that it can know to be committed.
    Witness(Id),
    WitnessPart {
        id: Id,
        len: u8,
    },
    /// It stops, and starts on another machine from a copy of its disk.
    MoveAway(Id),
    /// It stops there, and starts on the disk and the mark that it left behind.
    ComeHome(Id),
    /// A leader changes a member's presence.
    Note {
        by: Id,
        of: Id,
        presence: Presence,
    },
    FindEmpty {
        from: Id,
        to: Id,
    },
    /// It answers "empty", but its files are still there.
    Mislay(Id),
    /// Those files open again.
    Reappear(Id),
}

impl System {
    /// Replica 0 leads `voters` replicas in term 1. Every backup is of this moment.
    pub fn new(voters: u8) -> Self {
        let membership = Membership::uniform(Set::of(0..voters), Set::NONE);
        let log = Log(vec![Entry { term: 1, membership: Some(membership) }]);
        let disk = Disk { vote: Vote { term: 1, choice: Choice::For(0) }, log: log.clone(), synced: 1 };
        let mark = Some(Mark::of(&disk));
        let replica = Replica { backup: disk.clone(), disk, mark, ..Replica::default() };
        let mut system =
            Self { replicas: vec![replica; voters.into()], terms_led: 1 << 1, ..Self::default() };
        system[0].role = Role::Leader { matched: [0; MAX_REPLICAS] };
        if voters > 1 {
            system.record = (log.position(), membership);
        }
        (system.committed, system.commit_terms) = (log, vec![1]);
        system
    }

    pub fn ids(&self) -> std::ops::Range<Id> {
        0..self.replicas.len() as Id
    }

    /// The steps that the protocol and the fault model allow now.
    pub fn steps(&self, rules: Rules, steps: &mut Vec<Step>) {
        for id in self.ids().filter(|&id| self[id].status != Status::Empty) {
            self.raft_steps(rules, id, steps);
            self.recovery_steps(rules, id, steps);
            self.borrowing_steps(id, steps);
            self.change_steps(rules, id, steps);
            self.fault_steps(rules, id, steps);
            self.removal_steps(id, steps);
            self.witness_steps(rules, id, steps);
            self.moving_steps(id, steps);
        }
        self.ids().for_each(|id| self.absence_steps(rules, id, steps));
        steps.retain(|&step| !self.is_withheld(rules, step));
        steps.retain(|&step| !self.is_refused(step) && !self.is_superseded(rules, step));
        if self.can_record(rules) {
            steps.push(Step::Record);
        }
        steps.push(Step::PowerCut);
    }

    /// Takes a step only if it is allowed now.
    pub fn try_take(&mut self, rules: Rules, step: Step) -> bool {
        let mut allowed = Vec::new();
        self.steps(rules, &mut allowed);
        allowed.contains(&step) && {
            self.take(rules, step);
            true
        }
    }

    pub fn take(&mut self, rules: Rules, step: Step) {
        self.pass_on_incarnations(rules, step);
        match step {
            Step::Stand(id) => self.stand(id),
            Step::Skip(id) => {
                self.adopt(id, Vote { term: self[id].disk.vote.term + 1, choice: Choice::Nobody })
            }
            Step::RequestVote { from, to } => self.request_vote(rules, from, to),
            Step::Lead(id) => self.lead(id),
            Step::Write(id) => self.write(id, None),
            Step::Append { from, to, len, ack } => self.append(rules, from, to, len, ack),
            Step::Sync(id) => self.sync(id),
            Step::Commit(id) => self.commit(id),
            Step::DeliverStray(to) => self.deliver_stray(rules, to),
            Step::Ask { from, to } => self.ask(rules, from, to),
            Step::AskAfresh(id) => self.begin_inquiry(rules, id),
            Step::Borrow { from, to, len } => self.borrow(rules, from, to, len),
            Step::Change(id, change) => self.change(rules, id, change),
            Step::Record => self.record(),
            Step::Delete(id) => self.delete(rules, id),
            Step::Backup(id) => self[id].backup = self[id].disk.durable(),
            Step::Restart { id, reboot, restore } => self.restart(rules, id, reboot, restore),
            Step::PowerCut => self.power_cut(rules),
            Step::Wipe(id) => self.wipe(rules, id),
            Step::Remove(id) => self.remove(rules, id),
            Step::HearOfRemoval(id) => self.hear_of_removal(rules, id),
            Step::Witness(id) => self.write_witness(id, self.witnessed(rules, id)),
            Step::WitnessPart { id, len } => self.write_witness(id, self[id].disk.log.position_at(len)),
            Step::MoveAway(id) => self.move_away(rules, id),
            Step::ComeHome(id) => self.come_home(rules, id),
            Step::Note { by, of, presence } => self.note(by, of, presence),
            Step::FindEmpty { from, to } => self[from].found_empty = self[from].found_empty.with(to),
            Step::Mislay(id) => self.mislay(rules, id),
            Step::Reappear(id) => self.restart(rules, id, true, true),
        }
        self.finish_recoveries(rules);
        self.note_confirmations(rules);
    }

    /// No two commits disagree, every leader since the last commit holds all of them, and no replica has thought otherwise.
    pub fn keeps_committed_entries(&self) -> bool {
        let lacks_some = |replica: &Replica| {
            replica.leads()
                && replica.disk.vote.term >= self.committed.position().term
                && replica.disk.log.common(&self.committed) < self.committed.len()
        };
        !self.commits_conflict && !self.has_halted_for_fork && !self.replicas.iter().any(lacks_some)
    }
}

impl Replica {
    pub fn leads(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    pub fn takes_part(&self) -> bool {
        matches!(self.status, Status::Ready | Status::CatchingUp { .. })
    }

    pub fn membership(&self) -> Membership {
        self.disk.log.membership()
    }
}

impl Index<Id> for System {
    type Output = Replica;

    fn index(&self, id: Id) -> &Replica {
        &self.replicas[usize::from(id)]
    }
}

impl IndexMut<Id> for System {
    fn index_mut(&mut self, id: Id) -> &mut Replica {
        &mut self.replicas[usize::from(id)]
    }
}
