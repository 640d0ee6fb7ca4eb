//! A task's settings, as versions 1 to 5 store them and as their commands carry them.

use dap::{Draft, HpkeConfig, Secret, Task, TaskId, Vdaf};
use serde::{Deserialize, Serialize};
use serde_with::{As, FromInto};

use crate::{
    control::{HelperLink, TaskSettings, TokenHash},
    format::StoredLayout,
};

/// Marks a [`TaskSettings`] as having this layout, which has no place for later fields.
pub(crate) type AsSettingsV5 = As<FromInto<TaskSettingsV5>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct TaskSettingsV5 {
    pub task: TaskV5,
    pub verify_key: Secret,
    #[serde(with = "As::<StoredLayout>")]
    pub collector: HpkeConfig,
    pub max_report_age_secs: u64,
    pub expire_after_secs: u64,
    pub collect_early: bool,
    pub tokens: Vec<TokenHash>,
    pub helper: Option<HelperLink>,
}

impl From<TaskSettings> for TaskSettingsV5 {
    fn from(live: TaskSettings) -> Self {
        Self {
            task: live.task.into(),
            verify_key: live.verify_key,
            collector: live.collector,
            max_report_age_secs: live.max_report_age_secs,
            expire_after_secs: live.expire_after_secs,
            collect_early: live.collect_early,
            tokens: live.tokens,
            helper: live.helper,
        }
    }
}

impl From<TaskSettingsV5> for TaskSettings {
    fn from(stored: TaskSettingsV5) -> Self {
        Self {
            task: stored.task.into(),
            verify_key: stored.verify_key,
            collector: stored.collector,
            max_report_age_secs: stored.max_report_age_secs,
            expire_after_secs: stored.expire_after_secs,
            collect_early: stored.collect_early,
            tokens: stored.tokens,
            helper: stored.helper,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TaskV5 {
    pub id: TaskId,
    pub name: String,
    pub draft: Draft,
    #[serde(with = "As::<StoredLayout>")]
    pub vdaf: Vdaf,
    pub leader_url: String,
    pub helper_url: String,
    pub time_precision_secs: u64,
    pub min_batch_size: u64,
}

impl From<Task> for TaskV5 {
    fn from(live: Task) -> Self {
        Self {
            id: live.id,
            name: live.name,
            draft: live.draft,
            vdaf: live.vdaf,
            leader_url: live.leader_url,
            helper_url: live.helper_url,
            time_precision_secs: live.time_precision_secs,
            min_batch_size: live.min_batch_size,
        }
    }
}

impl From<TaskV5> for Task {
    fn from(stored: TaskV5) -> Self {
        Self {
            id: stored.id,
            name: stored.name,
            draft: stored.draft,
            vdaf: stored.vdaf,
            leader_url: stored.leader_url,
            helper_url: stored.helper_url,
            time_precision_secs: stored.time_precision_secs,
            min_batch_size: stored.min_batch_size,
            options: Default::default(),
        }
    }
}
