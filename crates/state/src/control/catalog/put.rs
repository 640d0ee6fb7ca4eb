//! The one command by which a task's settings enter control.
//!
//! The commands of earlier formats have no place for later settings, and remain so that old logs replay.

use dap::{Role, Time};
use serde::{Deserialize, Serialize};

use crate::control::{
    AddTask, Declined, Founded, ImportTask, RepairTask, Software, Start, StartTask, TaskSettings,
};
use crate::{TaskKey, message::requests};

requests! {
    V6 Command PutTask => Result<TaskKey, Declined>;
}

handlers! { commands: put_task; }

/// Adds a task and its partner, or changes the task that has this ID.
#[derive(Debug, Serialize, Deserialize)]
pub struct PutTask {
    /// The task.
    pub settings: TaskSettings,
    /// What its partner runs. A known partner's is never lowered by this.
    pub software: Software,
    /// What to do with it.
    pub how: Put,
}

/// What a [`PutTask`] does. Each follows the rules of the earlier command that it names.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Put {
    /// See [`AddTask`].
    Add,
    /// See [`ImportTask`].
    Import {
        /// The start that its file asks for.
        start: Start,
        /// Cluster time when the request was made.
        now: Time,
    },
    /// See [`StartTask`].
    Start {
        /// The start that the operator has typed.
        at: Time,
        /// See [`Start::may_expire`].
        may_expire: bool,
        /// Cluster time when the request was made.
        now: Time,
    },
    /// See [`RepairTask`].
    Repair,
}

impl Founded {
    pub(super) fn put_task(
        &mut self,
        PutTask { settings, software, how }: PutTask,
    ) -> Result<TaskKey, Declined> {
        let id = settings.task.id;
        let find = |state: &Self| state.metadata.tasks.key_of(&id);
        // No other change can make the Helper reject a report that it would have counted.
        let is_changed = find(self).map(|key| &self.metadata.tasks[&key].settings).is_none_or(|old| {
            old.task != settings.task || old.verify_key.expose() != settings.verify_key.expose()
        });
        match how {
            Put::Add => self.add_task(AddTask(settings)).map(drop),
            Put::Import { start, now } => self.import_task(ImportTask { settings, start, now }),
            Put::Start { at, may_expire, now } => {
                self.start_task(StartTask { settings, at, may_expire, now })
            }
            Put::Repair => self.repair_task(RepairTask(settings)),
        }?;
        let key = find(self).expect("the task was just added or found");
        self.raise_software(key, software);
        if is_changed && self.metadata.identity.role == Role::Leader {
            self.change_handshake(key, |it| it.awaits_helper = true);
        }
        Ok(key)
    }
}
