//! What has happened to a task between the operators: whether it is in use, in dispute, paused or withdrawn.
//!
//! A node *fixes* a task here before it first acts on the task's settings in a way that cannot be undone: the Leader
//! before it sends a report, and the Helper before it accepts one. Control orders that with every
//! [repair](super::repair), so no report meets two sets of settings.

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Declined, EndTask, EndTaskNow, Founded};
use crate::{Capability, TaskKey, message::requests};

requests! {
    V3 Command FixTask => bool;
    V3 Command NoteTest => ();
    V3 Command PauseTask => Result<(), Declined>;
    V3 Command WithdrawTask => Result<(), Declined>;
    V4 Command NoteHelperEnd => ();
    V5 Command PauseTaskUnlessOvertaken => Result<Option<u64>, Declined>;
}

handlers! {
    commands: fix_task, note_test, note_helper_end, pause_task, pause_task_unless_overtaken, withdraw_task;
}

/// Ends all repairs of a task. The reply is false if it has been repaired or withdrawn since the proposer read it.
#[derive(Debug, Serialize, Deserialize)]
pub struct FixTask {
    /// The task to fix.
    pub task: TaskKey,
    /// The [`Standing::repairs`] of the settings that the proposer is about to act on.
    pub repairs: u32,
}

/// Records what a test job has shown the Leader, so that every node acts on it, and a restart does not forget it.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteTest {
    /// The task whose Helper was tested.
    pub task: TaskKey,
    /// The Helper holds it with other parameters.
    pub differs: bool,
    /// See [`Standing::helper_max_report_age_secs`].
    pub helper_max_report_age_secs: Option<u64>,
    /// See [`Standing::helper_starts_at`].
    pub helper_starts_at: Option<Time>,
}

/// Records when a test job has shown the task to end at its Helper.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteHelperEnd {
    /// The task whose Helper was tested.
    pub task: TaskKey,
    /// See [`crate::control::TaskRecord::helper_ends_at`].
    pub at: Option<Time>,
}

/// Stops or restarts the Leader's jobs of a task. Uploads are stored meanwhile.
#[derive(Debug, Serialize, Deserialize)]
pub struct PauseTask {
    /// The task to change.
    pub task: TaskKey,
    /// False to resume.
    pub is_paused: bool,
}

/// A [`PauseTask`] that changes nothing if the task has had one that its caller has not heard of.
///
/// The reply is then the number to give as `seen`. Only a command that still runs can do so, and thus a call that outlives its
/// command undoes nothing.
#[derive(Debug, Serialize, Deserialize)]
pub struct PauseTaskUnlessOvertaken {
    /// The order.
    pub pause: PauseTask,
    /// The reply to the caller's last such command, or zero.
    pub seen: u64,
}

/// Ends a task, and frees its name. Its ID stays taken. The proposer must have seen that it has counted nothing.
///
/// Jobs that are under way may count more, so control itself makes no batch of a withdrawn task.
#[derive(Debug, Serialize, Deserialize)]
pub struct WithdrawTask {
    /// The task to withdraw.
    pub task: TaskKey,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// How far a task's settings have been relied on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It was added before format 3, so nothing records whether a report has been sent or accepted.
    #[default]
    Inherited,
    /// No report has left this Leader, or been accepted by this Helper.
    Unused,
    /// One may have. The settings never change again.
    Fixed,
    /// An operator has given it up. The Leader drops its waiting reports unsent.
    Withdrawn,
}

/// The part of a task's record that these commands keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Whether its settings may still change.
    pub phase: Phase,
    /// How often it has been repaired, or its start put off while it was unused.
    pub repairs: u32,
    /// A test has found a difference, or the task has been repaired. So a report that the Leader cannot read may be
    /// a sign of wrong settings, and not junk.
    pub is_disputed: bool,
    /// The Leader's operator has stopped its jobs.
    pub is_paused: bool,
    /// The Helper's `max_report_age`, if that is shorter than the Leader's.
    pub helper_max_report_age_secs: Option<u64>,
    /// When the task starts at the Helper.
    pub helper_starts_at: Option<Time>,
}

impl Standing {
    /// Whether a repair may still come.
    pub fn is_open_to_repair(&self) -> bool {
        matches!(self.phase, Phase::Inherited | Phase::Unused)
    }

    /// This standing once `test` has been noted.
    pub fn after(self, test: &NoteTest) -> Self {
        let is_disputed = self.is_disputed || test.differs;
        Self {
            is_disputed,
            helper_max_report_age_secs: test.helper_max_report_age_secs,
            helper_starts_at: test.helper_starts_at,
            ..self
        }
    }
}

impl ClusterMetadata {
    /// Whether the task has been withdrawn, in a cluster that then releases nothing of it.
    pub(in crate::control) fn withholds(&self, task: TaskKey) -> bool {
        self.format.has(Capability::HelperEnds)
            && self.tasks.get(&task).is_some_and(|record| record.standing.phase == Phase::Withdrawn)
    }
}

impl Founded {
    /// Changes a task's standing, and returns the new one. Nodes hear of it only if it differs.
    fn change_standing(
        &mut self,
        task: TaskKey,
        change: impl FnOnce(Standing) -> Standing,
    ) -> Result<Standing, Declined> {
        let record =
            self.metadata.tasks.get_mut(&task).ok_or_else(|| Declined("there is no such task".into()))?;
        let new = change(record.standing);
        if std::mem::replace(&mut record.standing, new) != new {
            self.change_metadata();
        }
        Ok(new)
    }

    fn fix_task(&mut self, FixTask { task, repairs }: FixTask) -> bool {
        let standing = self.change_standing(task, |old| {
            if old.is_open_to_repair() && old.repairs == repairs {
                Standing { phase: Phase::Fixed, ..old }
            } else {
                old
            }
        });
        standing.is_ok_and(|standing| standing.phase == Phase::Fixed && standing.repairs == repairs)
    }

    fn note_test(&mut self, test: NoteTest) {
        _ = self.change_standing(test.task, |old| old.after(&test));
    }

    fn note_helper_end(&mut self, NoteHelperEnd { task, at }: NoteHelperEnd) {
        if self.metadata.tasks.get(&task).is_some_and(|record| record.helper_ends_at != at) {
            self.change_task(task).helper_ends_at = at;
        }
    }

    /// Answers every collector that waits for a withdrawn task.
    pub(in crate::control) fn dismiss_withheld(&mut self) {
        for task in
            Vec::from_iter(self.metadata.tasks.keys().copied().filter(|&task| self.metadata.withholds(task)))
        {
            self.collection.dismiss_where(task, |_| true);
        }
    }

    fn pause_task(&mut self, PauseTask { task, is_paused }: PauseTask) -> Result<(), Declined> {
        self.change_standing(task, |old| Standing { is_paused, ..old })?;
        if self.metadata.format.has(Capability::Conditions) {
            self.catalog.last_pause_orders.insert(task, self.metadata.version_at(self.index));
        }
        Ok(())
    }

    fn pause_task_unless_overtaken(
        &mut self,
        PauseTaskUnlessOvertaken { pause, seen }: PauseTaskUnlessOvertaken,
    ) -> Result<Option<u64>, Declined> {
        match self.catalog.last_pause_orders.get(&pause.task) {
            Some(&last) if last != seen => Ok(Some(last)),
            _ => self.pause_task(pause).map(|()| None),
        }
    }

    fn withdraw_task(&mut self, WithdrawTask { task, now }: WithdrawTask) -> Result<(), Declined> {
        if self.metadata.format.has(Capability::HelperEnds) && self.collection.has_batch(task) {
            return Err(Declined("a batch of it has been closed for collection: use `task end`".into()));
        }
        self.change_standing(task, |old| Standing { phase: Phase::Withdrawn, is_paused: false, ..old })?;
        if self.metadata.withholds(task) {
            self.collection.dismiss_where(task, |_| true);
        }
        self.end_task_now(EndTaskNow(EndTask { task, at: now }))
    }
}
