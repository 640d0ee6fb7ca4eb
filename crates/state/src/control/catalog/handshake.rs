//! What the two operators have told each other of a task: that it may begin, and that it is to end.
//!
//! A rejection by the Helper is final. So the Leader takes no upload until the Helper has confirmed the task, and the Helper
//! rejects no report as too late until the Leader has agreed to the end.

use dap::{Role, Time};
use serde::{Deserialize, Serialize};

use crate::control::{Declined, EndTask, Founded, Phase, Successor, TaskRecord};
use crate::{TaskKey, message::requests};

requests! {
    V6 Command ConfirmTasks => ();
    V6 Command NoteDifference => ();
    V6 Command NoteNamed => ();
    V6 Command AskForEnd => Result<(), Declined>;
    V6 Command AgreeToEnd => ();
}

handlers! { commands: confirm_tasks, note_difference, note_named, ask_for_end, agree_to_end; }

/// The part of a task's record that these commands keep. A task from before format 6 has the default, and so is confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handshake {
    /// On the Leader, the Helper has yet to confirm the task as it now is. Uploads get 503, and no job is sent.
    pub awaits_helper: bool,
    /// On the Leader, a test has shown a difference, and none has passed since.
    pub helper_differs: bool,
    /// On the Leader, its jobs must name it, so that the Helper can tell a [`Successor`] from an earlier Leader.
    pub is_named: bool,
    /// On the Helper, the Leader that has taken the task over from another.
    pub successor: Option<Successor>,
    /// On the Helper, the end that its operator has asked the Leader for.
    pub asked_end: Option<Time>,
    /// On the Helper, the Leader has answered that it takes no more uploads.
    pub is_end_agreed: bool,
    /// What either has told the other of its restores.
    pub restores: crate::control::TaskRestores,
}

impl TaskRecord {
    /// Whether the Helper takes its Leader's word for the task's end: once it has asked for one, and always under an agreement.
    pub fn awaits_end(&self) -> bool {
        (self.handshake.asked_end.is_some() || self.partner.has_agreement()) && !self.handshake.is_end_agreed
    }
}

/// Lets a Leader's tasks take uploads. Each comes with the [`crate::control::Standing::repairs`] of the settings that the Helper has
/// confirmed, and is skipped if it has been repaired since.
#[derive(Debug, Serialize, Deserialize)]
pub struct ConfirmTasks(pub Vec<(TaskKey, u32)>);

/// Sets [`Handshake::helper_differs`].
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteDifference(pub TaskKey, pub bool);

/// Sets [`Handshake::is_named`].
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteNamed(pub TaskKey, pub bool);

/// Has a Helper ask its Leader to end a task. An end is only ever brought forward.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskForEnd(pub EndTask);

/// Ends a Helper's task at the time from which its Leader has no report, if it [awaits](TaskRecord::awaits_end) that.
#[derive(Debug, Serialize, Deserialize)]
pub struct AgreeToEnd(pub EndTask);

impl Founded {
    /// Changes the handshake of a task, if there is one. Nodes hear of it only if it differs.
    pub(in crate::control) fn change_handshake(
        &mut self,
        task: TaskKey,
        change: impl FnOnce(&mut Handshake),
    ) {
        let Some(record) = self.metadata.tasks.get_mut(&task) else { return };
        let old = record.handshake;
        change(&mut record.handshake);
        if record.handshake != old {
            self.change_metadata();
        }
    }

    /// Keeps the tasks paused that may be paused when the cluster enters format 6.
    pub(in crate::control) fn inherit_differences(&mut self) {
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

    fn ask_for_end(&mut self, AskForEnd(EndTask { task, at }): AskForEnd) -> Result<(), Declined> {
        self.metadata.task(task)?;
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
