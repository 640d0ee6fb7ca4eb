//! What the two operators have told each other of a task: that it may begin, who leads it, and that it is to end.
//!
//! A rejection by the Helper is final. So the Leader takes no upload until the Helper has confirmed the task, and the Helper
//! rejects no report as too late until the Leader has agreed to the end.

use dap::{Role, Time};
use serde::{Deserialize, Serialize};

use super::{Bearer, ClusterMetadata, Declined, EndTask, Founded, Phase, TaskRecord, TokenHash};
use crate::{Capability, TaskKey, message::requests};

requests! {
    since V6;
    Command ConfirmTasks => ();
    Command NoteDifference => ();
    Command NoteNamed => ();
    Command NoteSuccessor => ();
    Command AskForEnd => Result<(), Declined>;
    Command AgreeToEnd => ();
}

requests! {
    since V7;
    Command TakeOverByToken => ();
}

handlers! {
    take_over_by_token,
    confirm_tasks,
    note_difference,
    note_named,
    note_successor,
    ask_for_end,
    agree_to_end,
}

/// The part of a task's record that these commands keep. A task from before format 6 has the default, and so is confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handshake {
    /// On the Leader, the Helper has yet to confirm the task as it now is. Uploads get 503, and no job is sent.
    pub awaits_helper: bool,
    /// On the Leader, a test has shown a difference, and none has passed since.
    pub helper_differs: bool,
    /// On the Leader, the Helper knows it as the task's [`Successor`], so its jobs must name it.
    pub is_named: bool,
    /// On the Helper, the Leader that has taken the task over from another.
    pub successor: Option<Successor>,
    /// On the Helper, the end that its operator has asked the Leader for.
    pub asked_end: Option<Time>,
    /// On the Helper, the Leader has answered that it takes no more uploads.
    pub is_end_agreed: bool,
    /// What either has told the other of its restores.
    pub restores: super::TaskRestores,
}

impl Handshake {
    /// When the task has ended for this `leader`, because another has taken it over.
    pub fn end_for(&self, leader: Option<LeaderId>) -> Option<Time> {
        self.successor.filter(|it| Some(it.id) != leader).map(|it| it.from)
    }
}

impl TaskRecord {
    /// Whether the Helper takes its Leader's word for the task's end: once it has asked for one, and always under an agreement.
    pub fn awaits_end(&self) -> bool {
        (self.handshake.asked_end.is_some() || self.partner.has_agreement()) && !self.handshake.is_end_agreed
    }
}

impl ClusterMetadata {
    /// Whether tokens tell a task's Leaders apart, which is from a rotation until the older tokens lapse.
    pub fn ranks_leaders_by_token(&self, task: TaskKey) -> bool {
        self.added.shared_tokens.contains_key(&task)
    }

    /// Whether one of a task's tokens is newer than its [`Successor`]. Whoever was given that token leads the task.
    pub fn outranks_successor(&self, task: TaskKey, token: TokenHash) -> bool {
        self.added.shared_tokens.get(&task).is_some_and(|shared| !shared.contains(&token))
            && self.tokens(Bearer::Task(task)).contains(&token)
    }
}

/// Tells a Leader's cluster from any other that has the same task and token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderId(pub [u8; 8]);

/// A Leader that a task has moved to. If an earlier one's reports counted in its buckets, their sums would never match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// Which Leader it is.
    pub id: LeaderId,
    /// Its start. From then on, the task has ended for every other Leader.
    pub from: Time,
}

/// Lets a Leader's tasks take uploads. Each comes with the [`super::Standing::repairs`] of the settings that the Helper has
/// confirmed, and is skipped if it has been repaired since.
#[derive(Debug, Serialize, Deserialize)]
pub struct ConfirmTasks(pub Vec<(TaskKey, u32)>);

/// Sets [`Handshake::helper_differs`].
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteDifference(pub TaskKey, pub bool);

/// Sets [`Handshake::is_named`].
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteNamed(pub TaskKey, pub bool);

/// Sets [`Handshake::successor`].
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteSuccessor(pub TaskKey, pub Option<Successor>);

/// Makes a Leader the task's [`Successor`], if it has shown a token that [outranks](ClusterMetadata::outranks_successor) the
/// present one.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeOverByToken {
    /// The task.
    pub task: TaskKey,
    /// The token. Its jobs need not name their Leader, so none that is under way is rejected.
    pub token: TokenHash,
    /// The Leader, and from when the task has ended for all others.
    pub successor: Successor,
}

/// Has a Helper ask its Leader to end a task. An end is only ever brought forward.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskForEnd(pub EndTask);

/// Ends a Helper's task at the time from which its Leader has no report, if it [awaits](TaskRecord::awaits_end) that.
#[derive(Debug, Serialize, Deserialize)]
pub struct AgreeToEnd(pub EndTask);

impl Founded {
    /// Changes the handshake of a task, if there is one. Nodes hear of it only if it differs.
    pub(super) fn change_handshake(&mut self, task: TaskKey, change: impl FnOnce(&mut Handshake)) {
        let Some(record) = self.metadata.tasks.get_mut(&task) else { return };
        let old = record.handshake;
        change(&mut record.handshake);
        if record.handshake != old {
            self.change_metadata();
        }
    }

    /// Keeps the tasks paused that may be paused when the cluster enters format 6.
    pub(super) fn inherit_differences(&mut self) {
        if self.metadata.identity.role == Role::Leader {
            self.metadata.tasks.change_all(|task| {
                task.handshake.helper_differs =
                    task.standing.is_disputed && task.standing.phase == Phase::Unused;
            });
        }
    }

    fn confirm_tasks(&mut self, ConfirmTasks(tasks): ConfirmTasks) {
        for (task, repairs) in tasks {
            if self.metadata.tasks.get(&task).is_some_and(|record| record.standing.repairs == repairs) {
                self.change_handshake(task, |it| it.awaits_helper = false);
            }
        }
    }

    fn note_difference(&mut self, NoteDifference(task, differs): NoteDifference) {
        self.change_handshake(task, |it| it.helper_differs = differs);
    }

    fn note_named(&mut self, NoteNamed(task, is_named): NoteNamed) {
        self.change_handshake(task, |it| it.is_named = is_named);
    }

    fn note_successor(&mut self, NoteSuccessor(task, successor): NoteSuccessor) {
        let known = self.metadata.tasks.get(&task).and_then(|record| record.handshake.successor);
        if known.map(|it| it.id) != successor.map(|it| it.id) {
            self.metadata.added.shared_tokens.remove(&task);
        }
        self.change_handshake(task, |it| it.successor = successor);
    }

    fn take_over_by_token(&mut self, TakeOverByToken { task, token, successor }: TakeOverByToken) {
        if self.metadata.outranks_successor(task, token) {
            let tokens = self.metadata.tokens(Bearer::Task(task));
            let older = tokens.iter().copied().take_while(|&it| it != token).collect();
            self.change_metadata().added.shared_tokens.insert(task, older);
            self.change_handshake(task, |it| it.successor = Some(successor));
        }
    }

    /// A task has a new token. An earlier Leader has the `older` ones, so it stays shut out until those have lapsed.
    pub(super) fn outrank_successor(&mut self, task: TaskKey, older: &[TokenHash]) {
        if !self.metadata.format.has(Capability::LossesByTask) {
            self.change_handshake(task, |it| it.successor = None);
        } else if self.metadata.tasks.get(&task).is_some_and(|record| record.handshake.successor.is_some()) {
            self.change_metadata().added.shared_tokens.entry(task).or_insert_with(|| older.into());
        }
    }

    /// Forgets each successor whose token no earlier Leader has any longer.
    pub(super) fn forget_sole_leaders(&mut self) {
        for (task, shared) in self.metadata.added.shared_tokens.clone() {
            if !self.metadata.tokens(Bearer::Task(task)).iter().any(|token| shared.contains(token)) {
                self.note_successor(NoteSuccessor(task, None));
            }
        }
    }

    fn ask_for_end(&mut self, AskForEnd(EndTask { task, at }): AskForEnd) -> Result<(), Declined> {
        if !self.metadata.tasks.contains_key(&task) {
            return Err(Declined("there is no such task".into()));
        }
        self.change_handshake(task, |it| {
            it.asked_end = Some(it.asked_end.map_or(at, |earlier| earlier.min(at)))
        });
        Ok(())
    }

    fn agree_to_end(&mut self, AgreeToEnd(end): AgreeToEnd) {
        if self.metadata.tasks.get(&end.task).is_some_and(TaskRecord::awaits_end) {
            self.change_handshake(end.task, |it| it.is_end_agreed = true);
            _ = self.end_task(end);
        }
    }
}
