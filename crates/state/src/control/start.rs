//! When an imported task starts.
//!
//! Another server may have released the task's earlier buckets. If the same reports but one were counted and released
//! here, the difference between the two totals would be that one client's measurement. So an imported task has a start,
//! and no report of an earlier bucket ever enters its sums. A batch may still reach back before the start.

use dap::{Task, Time};
use serde::{Deserialize, Serialize};

use super::{AddTask, Declined, Founded, TaskRecord, TaskSettings};
use crate::message::requests;

/// How far past the next bucket's edge a start may lie. It never moves earlier, so a mistyped year would be for good.
const MAX_DAYS_AHEAD: u64 = 31;

requests! {
    since V3;
    190: Command ImportTask => Result<(), Declined>;
}

/// Adds a task that may have run elsewhere, with its start. Asking again changes nothing but the start.
#[derive(Debug, Serialize, Deserialize)]
pub struct ImportTask {
    /// The task.
    pub settings: TaskSettings,
    /// The start that the operator asks for.
    pub start: Start,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// An operator's choice of start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Start {
    /// It is rounded up to a bucket's edge. With `None`, a new task starts at the next edge, and a known one stays.
    pub at: Option<Time>,
    /// Lets the start of a task that has begun move later. The earlier buckets that have no result then expire.
    pub may_expire: bool,
}

impl Founded {
    pub(super) fn import_task(&mut self, command: ImportTask) -> Result<(), Declined> {
        let ImportTask { settings, start, now } = command;
        // The watermark stands in for a time that has been set back.
        let now = now.max(self.metadata.watermark.unwrap_or_default());
        let next_edge = edge_from(&settings.task, now.plus(1));
        let asked = start.at.map(|at| edge_from(&settings.task, at));
        if asked > Some(next_edge.plus(MAX_DAYS_AHEAD * 86_400)) {
            return Err(Declined(format!("starts_at: it is more than {MAX_DAYS_AHEAD} days ahead")));
        }
        let known = self.metadata.tasks.len();
        let key = self.add_task(AddTask(settings))?;
        let is_new = self.metadata.tasks.len() > known;
        let record = self.change_metadata().tasks.get_mut(&key).expect("the task was just added or found");
        if is_new {
            record.starts_at = Some(asked.unwrap_or(next_edge));
            return Ok(());
        }
        let Some(asked) = asked else { return Ok(()) };
        if check_move(record, asked, start.may_expire, now)? {
            let before = record.settings.task.bucket_of(asked);
            record.closed.expire_before(before);
            self.batches.expire(key, before);
        }
        self.metadata.tasks.entry(key).and_modify(|record| record.starts_at = Some(asked));
        Ok(())
    }
}

/// Refuses a start that `record` cannot move to. Otherwise says whether earlier buckets may hold reports.
fn check_move(record: &TaskRecord, to: Time, may_expire: bool, now: Time) -> Result<bool, Declined> {
    let from = record.starts_at.unwrap_or_default();
    let refuse = |cause: &str| Err(Declined(format!("starts_at: {cause}")));
    if to < from {
        refuse("a task's start never moves earlier, since those buckets may have been released elsewhere")
    } else if to == from || from > now.plus(TaskSettings::MAX_LEAD_SECS) {
        Ok(false)
    } else if to > edge_from(&record.settings.task, now.plus(1)) {
        refuse("the task has begun, so its start can move only as far as the next bucket's edge")
    } else if !may_expire {
        refuse(
            "the task has begun, so a later start loses its earlier uncollected buckets: give --expire-earlier",
        )
    } else {
        Ok(true)
    }
}

/// The first edge between buckets that is not before `time`.
fn edge_from(task: &Task, time: Time) -> Time {
    let bucket = task.bucket_of(time);
    if task.start_of(bucket) == time { time } else { task.start_of(bucket.next()) }
}
