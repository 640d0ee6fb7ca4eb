//! Conditions that need an operator. Each is logged when it begins and ends, and listed while it lasts.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Only this many alarms of one kind are logged and listed. One outage of a Helper can raise one for each task.
const MOST_SHOWN: usize = 20;
/// An alarm's detail is cut off at this length.
const MAX_DETAIL_CHARS: usize = 400;

/// What an alarm is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlarmKind {
    /// The Helper does not answer, or says that it is unavailable.
    HelperUnavailable,
    /// The Helper refuses a job. The job is kept, and resent slowly.
    JobRefused,
    /// The Helper accepted a report that the Leader cannot, or answered for other reports. Lasts until a restart.
    HelperDisagrees,
    /// The Helper refuses to release a sealed batch.
    BatchRefused,
    /// In the last hour, the Leader has deleted a job that this Helper had counted.
    JobAbandoned,
    /// Uploads are refused, because the disk is down to its reserve.
    DiskLow,
    /// A port has no place, memory or valid certificate for new clients, or had no room in the last half minute.
    ClientsTurnedAway,
    /// This node has not been able to read control for some time, so it works from its cache.
    ControlUnreadable,
    /// Some background work keeps failing. The detail says which, and why.
    WorkStalled,
    /// This node answers a noticeable share of its requests with 503.
    RequestsDeferred,
    /// This node refuses most uploads of a task for good, or its gateway refuses many relayed requests.
    UploadsRefused,
    /// Most of a task's reports are rejected when they are verified.
    ReportsRejected,
    /// The Helper calls reports too early, so the operators' clocks disagree. They are kept, and sent later.
    ReportsRetried,
    /// This node's log of a lane lacks reports that the lane's state lists.
    LogIncomplete,
    /// The Helper has not confirmed a new task, so its uploads get 503.
    TaskUnconfirmed,
    /// A test has shown that the Helper holds the task with other parameters. Its reports wait.
    TaskPaused,
    /// The Helper holds a working task with other parameters, which costs some reports or batches.
    TaskDiffers,
    /// Reports wait, because clients spell an operator's URL otherwise than the task does, or because they are from
    /// before the task starts at the Helper.
    ReportsHeld,
    /// The Helper's time is over a minute from this cluster's.
    HelperClock,
    /// The wall clocks of this cluster's nodes disagree.
    ClocksDisagree,
    /// The other operator has shown that this whole cluster was restored from an old copy.
    ClusterRestored,
    /// Backups are in use, and a task, a key or a token is newer than the latest.
    BackupOutdated,
    /// A task has no start although a key is imported, so it could release again what another server has released.
    TaskWithoutStart,
}

impl AlarmKind {
    /// Every kind. Each has a series in the metrics, and a row in the manual's table of alarms.
    pub const ALL: &[Self] = &[
        Self::HelperUnavailable,
        Self::JobRefused,
        Self::HelperDisagrees,
        Self::BatchRefused,
        Self::JobAbandoned,
        Self::DiskLow,
        Self::ClientsTurnedAway,
        Self::ControlUnreadable,
        Self::WorkStalled,
        Self::RequestsDeferred,
        Self::UploadsRefused,
        Self::ReportsRejected,
        Self::ReportsRetried,
        Self::LogIncomplete,
        Self::TaskUnconfirmed,
        Self::TaskPaused,
        Self::TaskDiffers,
        Self::ReportsHeld,
        Self::HelperClock,
        Self::ClocksDisagree,
        Self::ClusterRestored,
        Self::BackupOutdated,
        Self::TaskWithoutStart,
    ];

    /// The kind as metrics and JSON spell it, such as `disk_low`.
    pub fn name(self) -> String {
        serde_json::json!(self).as_str().expect("a kind is written as its name").into()
    }
}

/// An alarm that is raised, as the admin API lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    /// What it is about.
    pub kind: AlarmKind,
    /// The name of the task that it concerns, if any.
    pub task: Option<String>,
    /// The cause and its remedy, for a person to read.
    pub detail: String,
}

/// The details of one kind's alarms, by their task and by the source that tells each from others of that task.
type OfKind = BTreeMap<(Option<String>, String), String>;

/// The alarms that are raised on one node.
#[derive(Default)]
pub struct Alarms(Mutex<BTreeMap<AlarmKind, OfKind>>);

impl Alarms {
    /// Raises an alarm, or updates its detail if it is raised already.
    pub fn raise(&self, kind: AlarmKind, task: Option<&str>, detail: impl ToString) {
        self.raise_for(kind, task, "", detail);
    }

    /// Raises an alarm that only [`Self::clear_for`] with the same `source` ends.
    pub fn raise_for(&self, kind: AlarmKind, task: Option<&str>, source: &str, detail: impl ToString) {
        // A peer wrote part of the detail, and may have written a great deal.
        let detail: String = detail.to_string().chars().take(MAX_DETAIL_CHARS).collect();
        let mut alarms = self.0.lock();
        let of_kind = alarms.entry(kind).or_default();
        let is_new = of_kind.insert((task.map(Into::into), source.into()), detail.clone()).is_none();
        if is_new && of_kind.len() <= MOST_SHOWN {
            tracing::warn!(?kind, task, detail, "alarm");
        }
    }

    /// Ends the alarm that [`Self::raise`] raised, if it did.
    pub fn clear(&self, kind: AlarmKind, task: Option<&str>) {
        self.clear_for(kind, task, "");
    }

    /// Ends the alarm that `source` raised.
    pub fn clear_for(&self, kind: AlarmKind, task: Option<&str>, source: &str) {
        if let Some(of_kind) = self.0.lock().get_mut(&kind)
            && of_kind.remove(&(task.map(Into::into), source.into())).is_some()
            && of_kind.len() < MOST_SHOWN
        {
            tracing::info!(?kind, task, "alarm over");
        }
    }

    /// How many alarms of this kind are raised.
    pub fn count(&self, kind: AlarmKind) -> usize {
        self.0.lock().get(&kind).map_or(0, BTreeMap::len)
    }

    /// The alarms that are raised, by kind and then by task. If a kind has many, one stands for all but the first.
    pub fn list(&self) -> Vec<Alarm> {
        let mut list = Vec::new();
        for (&kind, of_kind) in &*self.0.lock() {
            let shown = of_kind.iter().take(MOST_SHOWN);
            list.extend(shown.map(|((task, _), detail)| Alarm {
                kind,
                task: task.clone(),
                detail: detail.clone(),
            }));
            if let more @ 1.. = of_kind.len().saturating_sub(MOST_SHOWN) {
                list.push(Alarm { kind, task: None, detail: format!("and {more} more of this kind") });
            }
        }
        list
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_one_kind_is_counted_in_full_but_listed_in_part_and_hides_no_other() {
        let alarms = Alarms::default();
        (0..5000)
            .for_each(|task| alarms.raise(AlarmKind::HelperUnavailable, Some(&task.to_string()), "down"));
        alarms.raise(AlarmKind::DiskLow, None, "low");
        let last = Vec::from_iter(alarms.list().into_iter().skip(MOST_SHOWN).map(|alarm| alarm.detail));
        assert_eq!(last, ["and 4980 more of this kind", "low"]);
        assert_eq!(alarms.count(AlarmKind::HelperUnavailable), 5000);
    }
}
