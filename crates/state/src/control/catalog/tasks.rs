//! Tasks: adding, repairing and ending them, and the watermark by which their IDs and buckets expire.

use dap::{Bucket, HpkeConfig, Interval, Role, Secret, Task, Time, Vdaf};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::control::{
    ClusterMetadata, Declined, Founded, Handshake, Partner, PartnerKey, Past, Phase, Standing, TokenHash,
};
use crate::{
    Closed, Format, TaskKey,
    format::{AsSettingsV5, Capability, StoredLayout},
    message::requests,
};

requests! {
    V1 Command AddTask => Result<TaskKey, Declined>;
    V1 Command Advance => ();
    V1 Command EndTask => Result<(), Declined>;
    V2 Command RepairTask => Result<(), Declined>;
    V5 Command EndTaskNow => Result<(), Declined>;
}

handlers! { commands: add_task, repair_task, end_task, end_task_now, advance; }

/// Adds a task that [needs no start](crate::control::ClusterMetadata::needs_start). Asking again for the very same one succeeds and changes nothing.
#[derive(Debug, Serialize, Deserialize)]
pub struct AddTask(#[serde(with = "AsSettingsV5")] pub TaskSettings);

/// Replaces the parameters and the Helper link of the task that has this ID. Its tokens stay.
///
/// The proposer must have made [the checks](TaskRecord::check_repair) that control makes from format 3 on. For an
/// [inherited](Phase::Inherited) task it must also have seen that nothing is counted, or may have been.
#[derive(Debug, Serialize, Deserialize)]
pub struct RepairTask(#[serde(with = "AsSettingsV5")] pub TaskSettings);

/// Makes a task take no reports from a time on. An end is only ever brought forward.
#[derive(Debug, Serialize, Deserialize)]
pub struct EndTask {
    /// The task to end.
    pub task: TaskKey,
    /// See [`TaskRecord::ends_at`].
    pub at: Time,
}

/// Ends a task at the present time. The Leader's lanes then [take no upload](Closed::has_ended), even from a node whose
/// time or cache is behind.
#[derive(Debug, Serialize, Deserialize)]
pub struct EndTaskNow(pub EndTask);

/// Moves the watermark toward cluster time, by at most [`Advance::MAX_STEP_SECS`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Advance {
    /// Cluster time when the request was made.
    pub now: Time,
}

impl Advance {
    /// The driver waits this long between steps, on its monotonic clock.
    pub const EVERY_SECS: u64 = 60;
    /// The longest step. It holds the watermark to ten times real time, so a clock that leaps ahead expires
    /// little.
    pub const MAX_STEP_SECS: u64 = 10 * Self::EVERY_SECS;
}

/// A task as one operator holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskSettings {
    /// The public parameters, which both operators and the clients share.
    #[serde(with = "As::<StoredLayout>")]
    pub task: Task,
    /// The VDAF verify key, which only the two aggregators know.
    pub verify_key: Secret,
    /// The collector's public key, to which aggregate shares are encrypted.
    #[serde(with = "As::<StoredLayout>")]
    pub collector: HpkeConfig,
    /// How long after its end a bucket takes uploads.
    pub max_report_age_secs: u64,
    /// How long after its end a bucket with no result expires.
    pub expire_after_secs: u64,
    /// Lets a batch be sealed before its interval has ended, which refuses the rest of its reports.
    pub collect_early: bool,
    /// On the Leader the collector's tokens, and on the Helper the Leader's, which control moves to the [`Partner`].
    pub tokens: Vec<TokenHash>,
    /// On the Leader only. Control moves it to the [`Partner`].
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
    /// The `max_report_age_secs` of a task that names none, if [its sums allow](Self::default_report_age_secs): a week.
    pub const DEFAULT_MAX_REPORT_AGE_SECS: u64 = 7 * 86_400;
    /// The `expire_after_secs` of a task that names none: 90 days.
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

    /// Whether a report can be released before its bucket has ended.
    pub fn releases_early(&self) -> bool {
        self.collect_early || self.task.is_leader_selected()
    }

    /// When `interval` may be sealed: a little after its end, so that reports in flight arrive.
    pub fn seals_at(&self, interval: Interval) -> Time {
        let end = self.task.start_of(interval.end);
        if self.releases_early() { Time(0) } else { end.plus(self.task.time_precision_secs / 60) }
    }

    /// The first bucket that has not expired by this `watermark`.
    pub fn expired_before(&self, watermark: Time) -> Bucket {
        self.task.bucket_of(watermark.minus(self.expire_after_secs))
    }

    pub(super) fn check_parameters(&self, format: Format) -> Result<(), &'static str> {
        self.check_format(format)?;
        self.task.check()?;
        if self.expire_after_secs < self.max_report_age_secs.saturating_add(Self::ID_GRACE_SECS) {
            return Err("expire_after must be at least a day longer than max_report_age");
        }
        Ok(())
    }

    /// Refuses a task that a node of this `format` could not read.
    pub fn check_format(&self, format: Format) -> Result<(), &'static str> {
        match self.task.vdaf {
            Vdaf::Ping { .. } if !format.has(Capability::Format8) => {
                Err("a ping needs format version 8: upgrade every node first")
            }
            _ => Ok(()),
        }
    }

    fn check(&self, role: Role, format: Format) -> Result<(), &'static str> {
        self.check_parameters(format)?;
        Self::check_held_sums(&self.task, self.max_report_age_secs, format)?;
        (self.helper.is_some() == (role == Role::Leader))
            .then_some(())
            .ok_or("this task was made for the other operator")
    }

    /// Whether both would decrypt, verify, bucket and release reports alike.
    pub fn has_same_parameters(&self, other: &Self) -> bool {
        self.task == other.task
            && self.collector == other.collector
            && self.verify_key.expose() == other.verify_key.expose()
    }

    /// Whether both would take, remember and keep a bucket's reports for equally long.
    pub fn has_same_ages(&self, other: &Self) -> bool {
        self.max_report_age_secs == other.max_report_age_secs
            && self.expire_after_secs == other.expire_after_secs
    }

    /// Whether buckets and sums that were made under one can be used under the other.
    pub(super) fn has_same_aggregates(&self, other: &Self, format: Format) -> bool {
        let is_same_sum = match (&self.task.vdaf, &other.task.vdaf) {
            (Vdaf::Count, Vdaf::Count) | (Vdaf::Sum { .. }, Vdaf::Sum { .. }) => true,
            (Vdaf::SumVec { length, .. }, Vdaf::SumVec { length: other, .. })
            | (Vdaf::Histogram { length, .. }, Vdaf::Histogram { length: other, .. })
            | (Vdaf::Multihot { length, .. }, Vdaf::Multihot { length: other, .. }) => length == other,
            (Vdaf::L1BoundSum { length, .. }, Vdaf::L1BoundSum { length: other, .. })
            | (Vdaf::MultiproofSumVec { length, .. }, Vdaf::MultiproofSumVec { length: other, .. }) => {
                length == other && format.has(Capability::VectorRepairs)
            }
            (Vdaf::Ping { layout, .. }, Vdaf::Ping { layout: other, .. }) => layout == other,
            _ => false,
        };
        is_same_sum && self.task.time_precision_secs == other.task.time_precision_secs
    }

    /// The limits of every repair, however new the task is.
    pub(super) fn check_repair(&self, new: &Self, role: Role, format: Format) -> Result<(), &'static str> {
        new.check(role, format)?;
        new.task.check_id()?;
        if new.task.draft != self.task.draft {
            Err("dap cannot be repaired")
        } else if role == Role::Leader && new.task.options.batch_size != self.task.options.batch_size {
            Err("the Leader's batch_size cannot be repaired: repair the Helper's, or add a new task")
        } else if role == Role::Helper && new.verify_key.expose() != self.verify_key.expose() {
            // Prio3 is private only if the key was fixed before its chooser saw the reports.
            Err("a Helper's verify_key never changes, since the Leader has seen reports: repair the Leader's")
        } else if role == Role::Leader && !self.has_same_aggregates(new, format) {
            Err(
                "the Leader has filed its reports by time_precision and by the vdaf's type and length, so those \
                 cannot be repaired here: repair the Helper's, or add a new task",
            )
        } else {
            Ok(())
        }
    }
}

/// A task's settings, with what has happened to it since it was added.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskRecord {
    /// What the operator gave, without what its [`Partner`] holds.
    pub settings: TaskSettings,
    /// The other operator.
    pub partner: PartnerKey,
    /// The named partner that the operator has [grouped](crate::control::PutTaskIn) it under, if its own has no name.
    pub group: Option<PartnerKey>,
    /// The buckets that take no more reports.
    pub closed: Closed,
    /// When it starts, if it may have run elsewhere. Reports of a bucket that begins earlier are refused.
    pub starts_at: Option<Time>,
    /// When the task ends. From then the Leader refuses uploads, and the Helper rejects later timestamps.
    pub ends_at: Option<Time>,
    /// On the Leader, when the Helper last said that the task ends there. Unlike an end of its own, this can be undone.
    pub helper_ends_at: Option<Time>,
    /// On the Leader, the latest buckets in which the Helper may have counted a report that the Leader has rejected.
    pub spoiled: Vec<dap::Bucket>,
    /// When it was imported, if that was at format 5. Until then clients may have got keys from an earlier server.
    pub imported_at: Option<Time>,
    /// Whether it is in use, in dispute, paused or withdrawn.
    pub standing: Standing,
    /// What the operators have told each other of it.
    pub handshake: Handshake,
    /// How long after its release each result is deleted. With `None` it stays for good.
    pub keep_results_secs: Option<u64>,
}

impl TaskRecord {
    /// Control added it at this time or later. Formats before 7 did not note that.
    pub fn added_at(&self) -> Option<Time> {
        Some(self.handshake.restores.past.added_at).filter(|&time| time > Time(0))
    }

    /// The earlier of the two operators' ends.
    pub fn first_end(&self) -> Option<Time> {
        self.ends_at.into_iter().chain(self.helper_ends_at).min()
    }

    /// Whether either operator's end has come, or the two have agreed on one.
    pub fn has_ended(&self, now: Time) -> bool {
        self.closed.has_ended()
            || self.handshake.is_end_agreed
            || self.first_end().is_some_and(|end| end <= now)
    }
}

impl ClusterMetadata {
    pub(in crate::control) fn task(&self, key: TaskKey) -> Result<&TaskRecord, Declined> {
        self.tasks.get(&key).ok_or_else(|| Declined("there is no such task".into()))
    }

    /// Whether the names of `task` and of an `other` must differ. `partner` is that of `task`, if it has one yet.
    ///
    /// Names are unique within an agreement, and among the other tasks that name one Leader. A withdrawn task has given its up.
    pub fn shares_names(&self, partner: Option<PartnerKey>, task: &Task, other: &TaskRecord) -> bool {
        let is_near = match partner.filter(|it| it.has_agreement()) {
            Some(partner) => other.partner == partner,
            None if self.identity.role == Role::Helper && self.format.has(Capability::Partners) => {
                !other.partner.has_agreement() && task.has_same_leader(&other.settings.task)
            }
            None => !other.partner.has_agreement(),
        };
        is_near && other.standing.phase != Phase::Withdrawn
    }

    /// The task that holds the name of `task`, among those that [share names](Self::shares_names) with it.
    pub(super) fn namesake(&self, partner: Option<PartnerKey>, task: &Task) -> Option<TaskKey> {
        self.tasks.named(&task.name).find(|(_, other)| self.shares_names(partner, task, other)).map(|it| it.0)
    }
}

impl Founded {
    pub(in crate::control) fn add_task(&mut self, AddTask(settings): AddTask) -> Result<TaskKey, Declined> {
        let is_known = self.metadata.tasks.key_of(&settings.task.id).is_some();
        if !is_known
            && self.metadata.needs_start(&settings.task)
            && self.metadata.format.has(Capability::ImportGuards)
        {
            return Err(Declined("the cluster has an imported key, so the task needs a start".into()));
        }
        // A Leader adds only its own proposals in this way, and draws each one's ID at random.
        let has_new_id = self.metadata.identity.role == Role::Leader;
        self.find_or_insert_task(settings, has_new_id).map(|(key, _)| key)
    }

    /// The key of the task that has these settings, and whether this call has added it.
    pub(super) fn find_or_insert_task(
        &mut self,
        settings: TaskSettings,
        has_new_id: bool,
    ) -> Result<(TaskKey, bool), Declined> {
        settings
            .check(self.metadata.identity.role, self.metadata.format)
            .map_err(|cause| Declined(cause.into()))?;
        self.find_or_insert_task_of(None, settings, has_new_id)
    }

    /// The same for checked settings. Every task enters control here. Without a `partner`, a new task gets its own.
    pub(super) fn find_or_insert_task_of(
        &mut self,
        partner: Option<PartnerKey>,
        mut settings: TaskSettings,
        has_new_id: bool,
    ) -> Result<(TaskKey, bool), Declined> {
        let Some(watermark) = self.metadata.watermark else {
            return Err(Declined(
                "the cluster takes tasks once three nodes have joined and caught up".into(),
            ));
        };
        Declined::unless(
            self.metadata.deleted.with_id(&settings.task.id).is_none(),
            "a task with that ID has been deleted, and an ID is never used twice",
        )?;
        let tasks = &self.metadata.tasks;
        let known = tasks.key_of(&settings.task.id);
        let namesake =
            self.metadata.namesake(partner.or(known.map(|key| tasks[&key].partner)), &settings.task);
        if let Some(key) = namesake.into_iter().chain(known).min() {
            let other = &tasks[&key];
            if other.standing.phase == Phase::Withdrawn {
                return Err(Declined(
                    "a task with that ID has been withdrawn, and an ID is never used twice".into(),
                ));
            }
            let other = &other.settings;
            let taken = || {
                Declined(format!("task {:?} has that name or ID, and a task never changes", other.task.name))
            };
            return other.has_same_parameters(&settings).then_some((key, false)).ok_or_else(taken);
        }
        let (starts_at, earliest_start) = self.metadata.start_after_loss(&settings, has_new_id)?.unzip();
        if partner.is_none() {
            self.check_not_replaced(&settings.tokens)?;
        }
        let key = self.new_task_key(partner)?;
        let mut handshake = Handshake::default();
        handshake.restores.earliest_start = earliest_start;
        let mut closed = Closed::default();
        closed.expire_before(settings.expired_before(watermark));
        // Batches' numbers outlast their buckets.
        let has_numbers = self.metadata.identity.role == Role::Leader && settings.task.is_leader_selected();
        let lost = earliest_start
            .map(|edge| settings.task.bucket_of(edge))
            .map(|end| Interval { start: closed.expired_before().min(end), end })
            .filter(|lost| (lost.start < lost.end || has_numbers) && !has_new_id);
        let forgotten = self.metadata.blank().zip(lost);
        if self.metadata.format.has(Capability::Backups) {
            handshake.restores.past = Past { added_at: watermark, forgotten, forgotten_by_helper: None };
        }
        let phase =
            if self.metadata.format.has(Capability::TaskStanding) { Phase::Unused } else { Phase::Inherited };
        let standing = Standing { phase, ..Standing::default() };
        let partner = partner.unwrap_or_else(|| {
            let own = Partner::take_from(&mut settings, self.metadata.identity.role);
            self.metadata.partners.insert(PartnerKey::made_for(key), own);
            PartnerKey::made_for(key)
        });
        self.change_metadata().tasks.insert(
            key,
            TaskRecord {
                settings,
                partner,
                group: None,
                handshake,
                closed,
                starts_at,
                ends_at: None,
                helper_ends_at: None,
                spoiled: Vec::new(),
                imported_at: None,
                keep_results_secs: None,
                standing,
            },
        );
        Ok((key, true))
    }

    pub(super) fn end_task(&mut self, EndTask { task, at }: EndTask) -> Result<(), Declined> {
        let record = self.change_metadata().tasks.get_mut(&task);
        let ends_at = &mut record.ok_or_else(|| Declined("there is no such task".into()))?.ends_at;
        *ends_at = Some(ends_at.map_or(at, |earlier| earlier.min(at)));
        Ok(())
    }

    pub(super) fn end_task_now(&mut self, EndTaskNow(end): EndTaskNow) -> Result<(), Declined> {
        let task = end.task;
        self.end_task(end)?;
        if self.metadata.identity.role == Role::Leader && self.metadata.format.has(Capability::FirmEnds) {
            self.change_task(task).closed.end();
        }
        Ok(())
    }

    pub(super) fn repair_task(&mut self, RepairTask(new): RepairTask) -> Result<(), Declined> {
        let tasks = &self.metadata.tasks;
        let (key, old) = tasks.with_id(&new.task.id).ok_or_else(|| Declined("no task has that ID".into()))?;
        if old.takes_as_new_collector(&new, self.metadata.format) {
            self.replace_collector(key, new.collector);
            return Ok(());
        }
        let role = self.metadata.identity.role;
        let mut standing = old.standing;
        let checked = if self.metadata.format.has(Capability::TaskStanding) {
            standing = Standing { repairs: standing.repairs + 1, is_disputed: true, ..standing };
            old.check_repair(&new, role, self.metadata.format)
        } else if old.settings.has_same_ages(&new) {
            old.settings.check_repair(&new, role, self.metadata.format)
        } else {
            Err("dap, max_report_age and expire_after cannot be repaired")
        };
        checked.map_err(|cause| Declined(cause.into()))?;
        self.metadata.check_repair_against_backups(key, &new)?;
        if self.metadata.namesake(Some(old.partner), &new.task).is_some_and(|other| other != key) {
            return Err(Declined("another task has that name".into()));
        }
        let mut settings = TaskSettings { tokens: old.settings.tokens.clone(), ..new };
        let link = settings.helper.take();
        let keeps_aggregates = old.settings.has_same_aggregates(&settings, self.metadata.format)
            && (role == Role::Leader || old.settings.has_same_ages(&settings));
        // A Helper that has gone back knows of such a batch only from its Leader.
        Declined::unless(
            keeps_aggregates
                || old.closed.end_of_collected().is_none()
                || !self.metadata.format.has(Capability::Format9),
            "it has released a batch, so it can no longer change",
        )?;
        let new_key = (!keeps_aggregates).then(|| self.new_task_key(Some(old.partner))).transpose()?;
        let record = TaskRecord { settings, standing, ..old.clone() };
        self.metadata.partner_of_mut(key).expect("each task has a partner").link = link;
        match new_key {
            None => self.change_metadata().tasks.insert(key, record),
            Some(new_key) => self.start_afresh(key, new_key, record),
        }
        Ok(())
    }

    pub(in crate::control) fn advance(&mut self, Advance { now }: Advance) {
        self.beat();
        let next_version = self.metadata.version + 1;
        let metadata = self.change_metadata();
        if metadata.watermark.is_none() && metadata.format.has(Capability::FoundingTime) {
            metadata.founded_at = Some(now);
        }
        if metadata.format.has(Capability::Timelines) {
            // Nodes pass on the watermark alone only if no version is skipped, and partners' beats are entries too.
            metadata.version = next_version;
        }
        // The first step is free: no task exists before it, so nothing can expire.
        let watermark =
            metadata.watermark.map_or(now, |last| now.clamp(last, last.plus(Advance::MAX_STEP_SECS)));
        let last = metadata.watermark.replace(watermark).unwrap_or(watermark);
        self.collection.grow_older(&self.metadata, watermark.0 - last.0);
        if std::env::var_os("ASK").is_some() && self.metadata.backups.are_in_use && now > last.plus(86_400) {
            self.stop_tasks(now, dap::Task::is_leader_selected);
        }
        self.age_keys(watermark, now);
        self.lapse_tokens(now);
        self.sweep(watermark);
    }
}
