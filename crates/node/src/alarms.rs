//! Conditions that need an operator. Each is logged when it begins and ends, and listed while it lasts.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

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
    /// Uploads are refused, because the disk is down to its reserve.
    DiskLow,
}

impl AlarmKind {
    pub const ALL: [Self; 5] =
        [Self::HelperUnavailable, Self::JobRefused, Self::HelperDisagrees, Self::BatchRefused, Self::DiskLow];

    pub fn name(self) -> String {
        serde_json::json!(self).as_str().expect("a kind is written as its name").into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    pub kind: AlarmKind,
    /// The name of the task that it concerns, if any.
    pub task: Option<String>,
    pub detail: String,
}

#[derive(Default)]
pub(crate) struct Alarms(Mutex<BTreeMap<(AlarmKind, Option<String>), String>>);

impl Alarms {
    pub fn raise(&self, kind: AlarmKind, task: Option<&str>, detail: impl ToString) {
        // A peer wrote part of the detail, and may have written a great deal.
        let detail: String = detail.to_string().chars().take(400).collect();
        if self.0.lock().insert((kind, task.map(Into::into)), detail.clone()).is_none() {
            tracing::warn!(?kind, task, detail, "alarm");
        }
    }

    pub fn clear(&self, kind: AlarmKind, task: Option<&str>) {
        if self.0.lock().remove(&(kind, task.map(Into::into))).is_some() {
            tracing::info!(?kind, task, "alarm over");
        }
    }

    pub fn list(&self) -> Vec<Alarm> {
        let alarms = self.0.lock().clone();
        alarms.into_iter().map(|((kind, task), detail)| Alarm { kind, task, detail }).collect()
    }
}
