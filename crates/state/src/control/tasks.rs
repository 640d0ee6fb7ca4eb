//! Tasks, and the watermark by which a task's IDs and buckets expire.

use dap::{Bucket, HpkeConfig, Interval, Role, Secret, Task, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

use super::{Declined, Founded, TokenHash};
use crate::{Closed, TaskKey, format::StoredLayout, message::requests};

requests! {
    70: Command AddTask => Result<TaskKey, Declined>;
    71: Command SetHelperLink => Result<(), Declined>;
    72: Command Advance => ();
    77: Command EndTask => Result<(), Declined>;
}

/// Adds a task. Asking again for the very same one succeeds and changes nothing.
#[derive(Debug, Serialize, Deserialize)]
pub struct AddTask(pub TaskSettings);

/// Changes how the Leader reaches a task's Helper.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetHelperLink {
    pub task: TaskKey,
    pub link: HelperLink,
}

/// Makes a task take no reports from a time on. An end is only ever brought forward.
#[derive(Debug, Serialize, Deserialize)]
pub struct EndTask {
    pub task: TaskKey,
    pub at: Time,
}

/// Moves the watermark toward cluster time, by at most [`Advance::MAX_STEP_SECS`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Advance {
    pub now: Time,
}

impl Advance {
    /// The driver waits this long between steps, on its monotonic clock.
    pub const EVERY_SECS: u64 = 60;
    pub const MAX_STEP_SECS: u64 = 10 * Self::EVERY_SECS;
}

/// A task as one operator holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskSettings {
    #[serde(with = "As::<StoredLayout>")]
    pub task: Task,
    pub verify_key: Secret,
    #[serde(with = "As::<StoredLayout>")]
    pub collector: HpkeConfig,
    pub max_report_age_secs: u64,
    /// How long after its end a bucket with no result expires.
    pub expire_after_secs: u64,
    /// Lets a batch be sealed before its interval has ended, which refuses the rest of its reports.
    pub collect_early: bool,
    /// On the Leader the collector's tokens, and on the Helper the Leader's.
    pub tokens: Vec<TokenHash>,
    /// On the Leader only.
    pub helper: Option<HelperLink>,
}

/// How the Leader reaches the Helper. Unlike the task, this is local and may change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HelperLink {
    /// The bearer token's text.
    pub token: Secret,
    /// Base URLs that stand for the task's Helper URL, each with the draft's path. If empty, that URL is used.
    pub urls: Vec<String>,
    /// If absent, the system's roots are trusted.
    pub ca_pem: Option<String>,
}

impl TaskSettings {
    pub const DEFAULT_MAX_REPORT_AGE_SECS: u64 = 7 * 86_400;
    pub const DEFAULT_EXPIRE_AFTER_SECS: u64 = 90 * 86_400;
    /// IDs outlive the age limit by this, so that a report that was admitted outlives an outage.
    pub const ID_GRACE_SECS: u64 = 86_400;
    /// How far ahead of cluster time a timestamp may be.
    pub const MAX_LEAD_SECS: u64 = 300;

    fn end_of(&self, bucket: Bucket) -> Time {
        self.task.start_of(bucket.next())
    }

    /// When the Leader stops taking uploads for `bucket`.
    pub fn admits_until(&self, bucket: Bucket) -> Time {
        self.end_of(bucket).plus(self.max_report_age_secs)
    }

    /// The watermark at which the IDs in `bucket` are forgotten, and its reports are too old to count.
    pub fn remembers_until(&self, bucket: Bucket) -> Time {
        self.admits_until(bucket).plus(Self::ID_GRACE_SECS)
    }

    /// The watermark at which `bucket` expires, if it has no result.
    pub fn expires_at(&self, bucket: Bucket) -> Time {
        self.end_of(bucket).plus(self.expire_after_secs)
    }

    /// When `interval` may be sealed: a little after its end, so that reports in flight arrive.
    pub fn seals_at(&self, interval: Interval) -> Time {
        let end = self.task.start_of(interval.end);
        if self.collect_early { Time(0) } else { end.plus(self.task.time_precision_secs / 60) }
    }

    pub(super) fn expired_before(&self, watermark: Time) -> Bucket {
        self.task.bucket_of(watermark.minus(self.expire_after_secs))
    }

    pub(super) fn check(&self, role: Role) -> Result<(), &'static str> {
        self.task.check()?;
        if self.expire_after_secs < self.max_report_age_secs.saturating_add(Self::ID_GRACE_SECS) {
            Err("expire_after must be at least a day longer than max_report_age")
        } else if self.helper.is_some() != (role == Role::Leader) {
            Err("this task was made for the other operator")
        } else {
            Ok(())
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskRecord {
    pub settings: TaskSettings,
    pub closed: Closed,
    /// From then the Leader refuses uploads, and the Helper rejects later timestamps.
    pub ends_at: Option<Time>,
}

impl Founded {
    pub(super) fn add_task(&mut self, AddTask(settings): AddTask) -> Result<TaskKey, Declined> {
        settings.check(self.metadata.identity.role).map_err(|cause| Declined(cause.into()))?;
        let Some(watermark) = self.metadata.watermark else {
            return Err(Declined(
                "the cluster takes tasks once three nodes have joined and caught up".into(),
            ));
        };
        let clashes = |other: &Task| other.id == settings.task.id || other.name == settings.task.name;
        if let Some((&key, other)) =
            self.metadata.tasks.iter().find(|(_, other)| clashes(&other.settings.task))
        {
            let other = &other.settings;
            let taken = || {
                Declined(format!("task {:?} has that name or ID, and a task never changes", other.task.name))
            };
            return other.has_same_parameters(&settings).then_some(key).ok_or_else(taken);
        }
        let key = self.next_task_key();
        let mut closed = Closed::default();
        closed.expire_before(settings.expired_before(watermark));
        self.change_metadata().tasks.insert(key, TaskRecord { settings, closed, ends_at: None });
        Ok(key)
    }

    pub(super) fn next_task_key(&self) -> TaskKey {
        TaskKey(self.metadata.tasks.last_key_value().map_or(1, |(key, _)| key.0 + 1))
    }

    pub(super) fn set_helper_link(
        &mut self,
        SetHelperLink { task, link }: SetHelperLink,
    ) -> Result<(), Declined> {
        let current =
            self.change_metadata().tasks.get_mut(&task).and_then(|record| record.settings.helper.as_mut());
        *current.ok_or_else(|| Declined("this cluster does not lead that task".into()))? = link;
        Ok(())
    }

    pub(super) fn end_task(&mut self, EndTask { task, at }: EndTask) -> Result<(), Declined> {
        let record = self.change_metadata().tasks.get_mut(&task);
        let ends_at = &mut record.ok_or_else(|| Declined("there is no such task".into()))?.ends_at;
        *ends_at = Some(ends_at.map_or(at, |earlier| earlier.min(at)));
        Ok(())
    }

    pub(super) fn advance(&mut self, Advance { now }: Advance) {
        let metadata = self.change_metadata();
        // The first step is free: no task exists before it, so nothing can expire.
        let watermark =
            metadata.watermark.map_or(now, |last| now.clamp(last, last.plus(Advance::MAX_STEP_SECS)));
        metadata.watermark = Some(watermark);
        self.age_keys(watermark, now);
        self.lapse_tokens(now);
        for (&key, record) in &mut self.metadata.tasks {
            let before = record.settings.expired_before(watermark);
            if before > record.closed.expired_before() {
                record.closed.expire_before(before);
                self.batches.expire(key, before);
            }
        }
    }
}
