//! What a task's public file says of its Leader. None of it is a parameter of the task, so it can change when the task moves.

use serde::Deserialize;

/// The members of a task's public file that describe its Leader.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct LeaderTraits {
    /// What it runs. Files from before release 0.6.0 do not say.
    #[serde(rename = "leader_software")]
    pub software: Option<LeaderSoftware>,
    /// The age at which a Leader of other software lets reports expire.
    #[serde(rename = "leader_expiry_secs")]
    pub expiry_secs: Option<u64>,
    /// How long splitsum keeps a bucket that has no result. Files from before release 0.6.0 do not say.
    pub expire_after_secs: Option<u64>,
    /// The task was added at this time or later, by its operator's clocks. Files of release 0.7.0 and earlier do not say.
    pub added_at: Option<dap::Time>,
    /// The task takes no uploads from this time on. Only `task apply` of release 0.9.0 or later says so.
    pub ends_at: Option<dap::Time>,
    /// How old a report may be when it is uploaded. Only a file with slices says.
    pub max_report_age_secs: Option<u64>,
}

impl LeaderTraits {
    /// How soon a bucket that has no result can expire, if the file says.
    pub fn shortest_expiry_secs(&self) -> Option<u64> {
        self.expiry_secs.into_iter().chain(self.expire_after_secs).min()
    }
}

/// What a Leader runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LeaderSoftware {
    /// It gives a receipt for each upload, so a success without one is not believed.
    Splitsum,
    /// Any empty success is believed, as DAP has it.
    Other,
}
