//! When a task that may have run elsewhere starts.
//!
//! Another server may have released the task's earlier buckets. If the same reports but one were counted and released
//! here, the difference between the two totals would be that one client's measurement. So such a task has a start,
//! and no report of an earlier bucket ever enters its sums. A batch may still reach back before the start.
//!
//! Control keeps two rules as it applies each command, so that they hold in any order and from any node's cache:
//!
//! - No command leaves a task [exposed](ClusterMetadata::exposed_tasks), which is to have no start beside an imported key.
//! - Only [`StartTask`] gives a start before the next bucket's edge. It carries what this cluster's operator has typed,
//!   whereas [`ImportTask`] carries a file that the other operator may have written.
//!
//! The operator's word that a task never ran elsewhere is kept as a start at the epoch.

use dap::{Role, Task, Time};
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Declined, Founded, Phase, TaskRecord, TaskSettings};
use crate::{Capability, TaskKey, format::AsSettingsV5, message::requests};

/// How far past the next bucket's edge a start may lie. Putting one off expires buckets, so a mistyped year would be
/// for good.
const MAX_DAYS_AHEAD: u64 = 31;

requests! {
    V3 Command ImportTask => Result<(), Declined>;
    V4 Command StartTask => Result<(), Declined>;
}

handlers! { commands: import_task, start_task; }

/// Adds a task that may have run elsewhere. Asking again changes nothing, unless it puts the start off.
#[derive(Debug, Serialize, Deserialize)]
pub struct ImportTask {
    /// The task.
    #[serde(with = "AsSettingsV5")]
    pub settings: TaskSettings,
    /// The start that its file asks for.
    pub start: Start,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// The start that an import asks for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Start {
    /// It is rounded up to a bucket's edge. The default, and the earliest, is the next edge.
    pub at: Option<Time>,
    /// Lets a known task's start be put off, or gives one to a task that has none. The earlier buckets that have no
    /// result then expire.
    pub may_expire: bool,
}

/// Gives a task the start that this cluster's operator has typed, which may be earlier than the one it has. It adds
/// the task if that is new. No bucket that is closed opens again.
#[derive(Debug, Serialize, Deserialize)]
pub struct StartTask {
    /// The task.
    #[serde(with = "AsSettingsV5")]
    pub settings: TaskSettings,
    /// It is rounded up to a bucket's edge.
    pub at: Time,
    /// See [`Start::may_expire`].
    pub may_expire: bool,
    /// Cluster time when the request was made.
    pub now: Time,
}

impl StartTask {
    /// The start of a task that has never run on another server.
    pub const NEVER_RAN_ELSEWHERE: Time = Time(0);
}

impl ClusterMetadata {
    /// Whether `task` needs a start here, because its old reports could be decrypted with an imported key.
    pub fn needs_start(&self, task: &Task) -> bool {
        self.keys.iter().any(|key| key.usage.is_imported) && self.may_have_moved(task)
    }

    /// The tasks that need a start and have none. Only an earlier release can have left them so.
    pub fn exposed_tasks(&self) -> impl Iterator<Item = &TaskRecord> {
        self.tasks_without_start().filter(|record| self.needs_start(&record.settings.task))
    }

    /// The tasks that an imported key would expose.
    pub fn tasks_without_start(&self) -> impl Iterator<Item = &TaskRecord> {
        self.tasks.values().filter(|record| {
            record.starts_at.is_none()
                && record.standing.phase != Phase::Withdrawn
                && self.may_have_moved(&record.settings.task)
        })
    }

    /// A Leader gets a salted ID from its own proposal, or else with a start. A Helper cannot tell whether an offer is new.
    fn may_have_moved(&self, task: &Task) -> bool {
        !(self.identity.role == Role::Leader && task.id.is_salted())
    }
}

impl Founded {
    pub(super) fn import_task(&mut self, command: ImportTask) -> Result<(), Declined> {
        let ImportTask { settings, start: Start { at, may_expire }, now } = command;
        let now = self.no_earlier_than_watermark(now);
        let next_edge = edge_after(&settings.task, now);
        let asked = at.map(|at| round_up(&settings.task, at, now)).transpose()?;
        let (key, is_new) = self.find_or_import_task(settings, now)?;
        if !self.metadata.format.has(Capability::ImportGuards) {
            return self.import_task_v3(key, is_new, asked, may_expire, now);
        }
        if is_new {
            let starts_at = &mut self.change_task(key).starts_at;
            *starts_at = asked.max(Some(next_edge)).max(*starts_at);
            return Ok(());
        }
        let record = &self.metadata.tasks[&key];
        let from = record.starts_at.unwrap_or(StartTask::NEVER_RAN_ELSEWHERE);
        match asked {
            Some(to) if to < next_edge && (to > from || may_expire) => Err(Declined(
                "starts_at: a file cannot give a past start: type it, with `splitsum task start`".into(),
            )),
            Some(to) if to > from => self.put_off(key, to, may_expire, now),
            None if may_expire && from == StartTask::NEVER_RAN_ELSEWHERE => {
                self.put_off(key, next_edge, may_expire, now)
            }
            _ if record.starts_at.is_none() && self.metadata.needs_start(&record.settings.task) => Err(Declined(
                "the cluster has this task with no start, so it could release again what another server has \
                 released: give it one with `splitsum task start`"
                    .into(),
            )),
            _ => Ok(()),
        }
    }

    pub(super) fn start_task(&mut self, command: StartTask) -> Result<(), Declined> {
        let StartTask { settings, at, may_expire, now } = command;
        let now = self.no_earlier_than_watermark(now);
        let to = round_up(&settings.task, at, now)?;
        let (key, is_new) = self.find_or_import_task(settings, now)?;
        if let Some(Time(edge)) = self.metadata.earliest_start(key).filter(|&edge| to < edge) {
            return Err(Declined(format!(
                "the Helper has handed this Leader the task from the time {edge} on, and earlier buckets are another's"
            )));
        }
        // After a loss, the operator repeats the commands that control lacks, with the starts that were right at first.
        let to = to.max(self.metadata.tasks[&key].handshake.restores.earliest_start.unwrap_or_default());
        if !is_new && to > self.metadata.tasks[&key].starts_at.unwrap_or(StartTask::NEVER_RAN_ELSEWHERE) {
            return self.put_off(key, to, may_expire, now);
        }
        self.change_task(key).starts_at = Some(to);
        Ok(())
    }

    /// Like [`Self::find_or_insert_task`], and records when a new task has come.
    fn find_or_import_task(
        &mut self,
        settings: TaskSettings,
        now: Time,
    ) -> Result<(TaskKey, bool), Declined> {
        let (key, is_new) = self.find_or_insert_task(settings, false)?;
        if is_new && self.metadata.format.has(Capability::HelperKeys) {
            self.change_task(key).imported_at = Some(now);
        }
        Ok((key, is_new))
    }

    /// Moves a start later. A node that has yet to hear of it may still take earlier reports, so the log must keep
    /// those from being released: either their buckets expire, or that node fails to [fix](crate::control::FixTask) the task.
    fn put_off(&mut self, key: TaskKey, to: Time, may_expire: bool, now: Time) -> Result<(), Declined> {
        let record = &self.metadata.tasks[&key];
        let has_begun = has_begun(record, now);
        if has_begun && to > edge_after(&record.settings.task, now) {
            return Err(Declined(ONLY_TO_NEXT_EDGE.into()));
        }
        // A Leader acknowledges uploads before it fixes the task.
        if !has_begun && self.metadata.identity.role == Role::Helper && record.standing.phase == Phase::Unused
        {
            self.change_task(key).standing.repairs += 1;
        } else if may_expire {
            self.expire_before(key, to)?;
            self.collection.skip_numbers(&self.metadata, key, to);
        } else {
            return Err(Declined(
                "a later start expires the task's earlier uncollected buckets: give --expire-earlier".into(),
            ));
        }
        self.change_task(key).starts_at = Some(to);
        Ok(())
    }

    /// What an import means in format 3, where a file may give any start and none moves earlier.
    fn import_task_v3(
        &mut self,
        key: TaskKey,
        is_new: bool,
        asked: Option<Time>,
        may_expire: bool,
        now: Time,
    ) -> Result<(), Declined> {
        let record = self.change_task(key);
        let next_edge = edge_after(&record.settings.task, now);
        if is_new {
            record.starts_at = Some(asked.unwrap_or(next_edge));
            return Ok(());
        }
        let Some(to) = asked else { return Ok(()) };
        let from = record.starts_at.unwrap_or_default();
        let refuse = |cause: &str| Err(Declined(format!("starts_at: {cause}")));
        if to < from {
            return refuse(
                "a task's start never moves earlier, since those buckets may have been released elsewhere",
            );
        }
        if to > from && has_begun(record, now) {
            if to > next_edge {
                return refuse(ONLY_TO_NEXT_EDGE);
            }
            if !may_expire {
                return refuse(
                    "the task has begun, so a later start loses its earlier uncollected buckets: give --expire-earlier",
                );
            }
            self.expire_before(key, to)?;
        }
        self.change_task(key).starts_at = Some(to);
        Ok(())
    }

    /// Refuses to import a key that would expose a task.
    pub(in crate::control) fn require_starts(&self) -> Result<(), Declined> {
        let names =
            Vec::from_iter(self.metadata.tasks_without_start().map(|record| &record.settings.task.name));
        if names.is_empty() || !self.metadata.format.has(Capability::ImportGuards) {
            return Ok(());
        }
        Err(Declined(format!(
            "the tasks {names:?} have no start, so with this key they could release again what another server has \
             released: give them one with `splitsum task start`, or say --no-task-moved"
        )))
    }

    /// The watermark stands in for a time that has been set back.
    pub(in crate::control) fn no_earlier_than_watermark(&self, now: Time) -> Time {
        now.max(self.metadata.watermark.unwrap_or_default())
    }

    /// A task that exists, for a change that nodes must hear of.
    pub(in crate::control) fn change_task(&mut self, key: TaskKey) -> &mut TaskRecord {
        self.change_metadata().tasks.get_mut(&key).expect("the task was just added or found")
    }

    fn expire_before(&mut self, key: TaskKey, edge: Time) -> Result<(), Declined> {
        let task = &self.metadata.tasks[&key].settings.task;
        let before = task.bucket_of(edge);
        if let Some(batch) = self.collection.asked_across(&self.metadata, key, before) {
            let [start, end] = [batch.start, batch.end].map(|edge| task.start_of(edge).0);
            return Err(Declined(format!(
                "the Helper may have released the batch from {start} to {end}, whose later buckets would then be \
                 lost too: collect it or those buckets first, or give a start that is outside it"
            )));
        }
        self.change_metadata();
        self.expire_buckets(key, before);
        Ok(())
    }
}

const ONLY_TO_NEXT_EDGE: &str =
    "the task has begun, so its start can move only as far as the next bucket's edge";

/// Whether a report that is not too early can be of a bucket since the task's start.
fn has_begun(record: &TaskRecord, now: Time) -> bool {
    record.starts_at.unwrap_or_default() <= now.plus(TaskSettings::MAX_LEAD_SECS)
}

/// The start that `time` stands for, unless that is too far ahead.
pub(super) fn round_up(task: &Task, time: Time, now: Time) -> Result<Time, Declined> {
    let edge = edge_from(task, time);
    if edge > edge_after(task, now).plus(MAX_DAYS_AHEAD * 86_400) {
        return Err(Declined(format!("starts_at: it is more than {MAX_DAYS_AHEAD} days ahead")));
    }
    Ok(edge)
}

/// The first edge between buckets that is no earlier than `time`.
pub(super) fn edge_from(task: &Task, time: Time) -> Time {
    if task.start_of(task.bucket_of(time)) == time { time } else { edge_after(task, time) }
}

/// The first edge between buckets that is later than `time`.
pub(super) fn edge_after(task: &Task, time: Time) -> Time {
    task.start_of(task.bucket_of(time).next())
}
