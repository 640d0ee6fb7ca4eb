//! The calls about partners, and about the tasks that are launched under their agreements.

use dap::{HpkeConfig, TaskId, Time};
use serde::{Deserialize, Serialize};
use state::{
    TaskKey,
    control::{ClusterMetadata, Launch, Limits, Room},
};

pub use aggregator::leader::Verdict;
pub use state::control::{AddPartner, ChangePartner};

use super::{Call, LinkTask};

calls! {
    "add-partner": AddPartner => ();
    "change-partner": ChangePartner => ();
    "abandon-partner": AbandonPartner => ();
    "link-partner": LinkPartner => ();
    "list-partners": ListPartners => Partners;
    "list-partner-tasks": ListPartnerTasks => Vec<PartnerTask>;
    "launch-tasks": LaunchTasks => Launched;
    "judge-tasks": JudgeTasks => Launched;
    "retire-tasks": RetireTasks => ();
    "usage": ReadUsage => Vec<TaskUsage>;
    "move-task": MoveTask => ();
}

/// Removes a partner that has no task, although its Helper may not have heard that they were deleted.
#[derive(Serialize, Deserialize)]
pub struct AbandonPartner {
    /// Its name.
    pub partner: String,
}

/// Asks for the partners that have a name.
#[derive(Serialize, Deserialize)]
pub struct ListPartners {
    /// Only the one with this name, which must exist.
    pub name: Option<String>,
}

/// A cluster's side of its agreements.
#[derive(Debug, Serialize, Deserialize)]
pub struct Partners {
    /// Whether the cluster is a Leader or a Helper.
    pub role: dap::Role,
    /// The base URL that its tasks name.
    pub url: String,
    /// The oldest first.
    pub partners: Vec<PartnerInfo>,
}

/// How a partner's tasks come about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PartnerKind {
    /// A splitsum Leader launches them.
    Agreement,
    /// Its Leader names each in the header of a job.
    Taskprov,
    /// The operator accepts or imports each. It has no fingerprint, URLs or collectors of its own.
    Group,
}

/// One partner, without its secrets.
#[derive(Debug, Serialize, Deserialize)]
pub struct PartnerInfo {
    /// What this cluster's operator calls it.
    pub name: String,
    /// The number by which control knows it.
    pub number: state::control::PartnerKey,
    /// How its tasks come about.
    pub kind: PartnerKind,
    /// The hash that the two operators compare to know that they hold the same agreement.
    pub fingerprint: String,
    /// The URL of the Leader's cluster.
    pub leader_url: String,
    /// That of the Helper's.
    pub helper_url: String,
    /// The keys to which a new task's results may be encrypted.
    pub collectors: Vec<HpkeConfig>,
    /// On the Helper, the limits on its new tasks.
    pub limits: Option<Limits>,
    /// How many tasks it has.
    pub tasks: usize,
    /// How many of them have not ended.
    pub running: usize,
    /// On the Leader, how many of those the Helper has yet to confirm.
    pub unconfirmed: usize,
    /// On the Leader, how many have ended without the Helper's having heard so.
    pub untold_ends: usize,
}

/// Changes how a Leader reaches a partner.
#[derive(Serialize, Deserialize)]
pub struct LinkPartner {
    /// The partner's name.
    pub partner: String,
    /// What to change. Its task and software are ignored.
    pub link: LinkTask,
}

/// Asks for the next page of a partner's tasks. The last page is empty.
#[derive(Serialize, Deserialize)]
pub struct ListPartnerTasks {
    /// The partner's name.
    pub partner: String,
    /// The last [`PartnerTask::number`] of the page before, or zero.
    pub after: u32,
}

/// What `task apply` needs to know of a task that the cluster has.
#[derive(Debug, Serialize, Deserialize)]
pub struct PartnerTask {
    /// Later tasks have higher ones.
    pub number: u32,
    /// Its ID.
    pub id: TaskId,
    /// Its name.
    pub name: String,
    /// Whether either operator's end has come.
    pub has_ended: bool,
    /// How long it is until the earlier of those ends, by cluster time.
    pub ends_in_secs: Option<u64>,
    /// When that end is, or was. A node of 0.8.0 does not say.
    pub ends_at: Option<Time>,
    /// How long each of its results is kept, unless that is for good.
    pub keep_results_secs: Option<u64>,
    /// See [`TaskInfo::added_at`](super::TaskInfo::added_at).
    pub added_at: Option<Time>,
    /// How long after its end a bucket takes uploads.
    pub max_report_age_secs: u64,
    /// The later of their starts, if that is still to come.
    pub starts_at: Option<Time>,
    /// The fingerprint of its collector's key.
    pub collector: String,
    /// The time from its launch to the end that this cluster has given it.
    pub lifetime_secs: Option<u64>,
    /// Whether an earlier slice of its version has been deleted.
    #[serde(default)]
    pub follows_deleted: bool,
    /// Whether it is known to count towards the Helper's limit on running tasks.
    pub takes_room: bool,
    /// Whether it is meant to run, and the Helper has yet to confirm it.
    pub is_unconfirmed: bool,
}

impl PartnerTask {
    /// The tasks with these keys, at the time `now`.
    pub fn list(metadata: &ClusterMetadata, keys: impl Iterator<Item = TaskKey>, now: Time) -> Vec<Self> {
        let version = |partner, name: &str| {
            Some(dap::SliceName::of(name)).filter(|it| it.is_slice()).map(|it| (partner, it.whole()))
        };
        let mut first_deleted = std::collections::BTreeMap::new();
        for (&key, deleted) in metadata.deleted.iter() {
            if let Some(version) = version(deleted.label.partner, &deleted.label.name) {
                first_deleted.entry(version).or_insert(key);
            }
        }
        let describe = |key| {
            let record = &metadata.tasks[&key];
            let first =
                version(record.owner(), &record.settings.task.name).and_then(|it| first_deleted.get(&it));
            Self::of(metadata, key, first.is_some_and(|&first| first < key), now)
        };
        keys.map(describe).collect()
    }

    fn of(metadata: &ClusterMetadata, key: TaskKey, follows_deleted: bool, now: Time) -> Self {
        let record = &metadata.tasks[&key];
        Self {
            number: key.0,
            id: record.settings.task.id,
            name: record.settings.task.name.clone(),
            has_ended: record.has_ended(now),
            keep_results_secs: record.keep_results_secs,
            max_report_age_secs: record.settings.max_report_age_secs,
            ends_in_secs: record.first_end().map(|end| end.minus(now.0).0),
            ends_at: record.first_end(),
            added_at: metadata.task_added_at(key),
            starts_at: record.starts_at.max(record.standing.helper_starts_at).filter(|&start| start > now),
            collector: crate::setup::collector_fingerprint(&record.settings.collector),
            lifetime_secs: record.ends_at.map(|end| end.minus(record.handshake.restores.past.added_at.0).0),
            follows_deleted,
            is_unconfirmed: record.handshake.awaits_helper && !record.has_ended(now),
            takes_room: !record.handshake.awaits_helper
                && record.helper_ends_at.is_none()
                && record.settings.task.options.task_interval.is_none_or(|it| it.end > now),
        }
    }
}

/// Has a Leader launch tasks at its Helper, and then add them itself.
#[derive(Serialize, Deserialize)]
pub struct LaunchTasks {
    /// The partner's name.
    pub partner: String,
    /// At most [`aggregator::wire::agreement::MAX_TASKS`]. Their IDs are ignored.
    pub tasks: Vec<Launch>,
    /// How many slices each sliced task is to have once every call has been made, by the name and version that they share.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub slices: std::collections::BTreeMap<String, u64>,
}

/// Asks what a launch would do if the Helper had room. It changes nothing, so it gets in no other call's way.
#[derive(Serialize, Deserialize)]
pub struct JudgeTasks(pub LaunchTasks);

/// What has become of a [`LaunchTasks`].
#[derive(Serialize, Deserialize)]
pub struct Launched {
    /// One for each task.
    pub verdicts: Vec<Verdict>,
    /// The [new](Verdict::New) ones that only the Leader lacked, as after a lost reply or a restore. A node of 0.8.0 does not say.
    #[serde(default)]
    pub helper_had: std::collections::BTreeSet<TaskId>,
    /// How many more the Helper takes.
    pub room: Room,
}

impl Launched {
    /// Whether the task with this one of a trial's verdicts has yet to take its room at the Helper.
    pub fn needs_room(&self, verdict: &Verdict) -> bool {
        matches!(verdict, Verdict::New(id) if !self.helper_had.contains(id))
    }
}

/// Ends some of a Leader's tasks at once.
#[derive(Serialize, Deserialize)]
pub struct RetireTasks {
    /// Those that this partner no longer has are skipped.
    pub partner: String,
    /// The tasks to end.
    pub tasks: Vec<TaskId>,
}

/// Gives a task to another partner.
#[derive(Serialize, Deserialize)]
pub struct MoveTask {
    /// The task's name or ID.
    pub task: String,
    /// The partner's name.
    pub to: String,
}

/// Asks what the next page of tasks has used in the buckets that begin in a range of time. The last page is empty.
#[derive(Serialize, Deserialize)]
pub struct ReadUsage {
    /// Only the tasks of the partner with this name.
    pub partner: Option<String>,
    /// The range's start.
    pub from: Time,
    /// Its end, which is not part of it.
    pub to: Time,
    /// The last [`TaskUsage::number`] of the page before, or zero.
    pub after: u32,
}

/// What one task has used.
#[derive(Serialize, Deserialize)]
pub struct TaskUsage {
    /// Later tasks have higher ones.
    pub number: u32,
    /// Its partner's name, or without an agreement the other operator's URL.
    pub partner: String,
    /// Its name.
    pub task: String,
    /// What it has used.
    pub usage: Usage,
}

/// What some tasks have used.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The reports that the ledger has as stored. A Leader leaves out duplicates, since it makes some itself.
    pub reports: u64,
    /// Those of them that were rejected, or were duplicates.
    pub rejected: u64,
    /// What they took as uploads. A Helper never sees the Leader's share, and counts it as one under X25519.
    pub bytes: u64,
    /// The batches that have a result.
    pub batches: u64,
    /// The cluster has been restored since some of these buckets began, so the figures may be too low.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

impl Usage {
    /// Adds another task's.
    pub fn add(&mut self, other: Self) {
        self.reports += other.reports;
        self.rejected += other.rejected;
        self.bytes += other.bytes;
        self.batches += other.batches;
        self.incomplete |= other.incomplete;
    }
}
