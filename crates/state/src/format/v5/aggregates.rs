//! Sums and counts, as versions 3 to 5 store them in lanes and shards. They have no archive.

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    Format,
    aggregates::Aggregates,
    books::Books,
    refusals::Refusals,
    shard::{Cohorts, Retention},
};

#[derive(Serialize, Deserialize)]
pub(crate) struct AggregatesV5 {
    pub format: Format,
    pub tasks: Books,
    pub watermark: Option<Time>,
    pub refusals: Refusals,
    pub cohorts: Cohorts,
}

/// A shard's state.
#[derive(Serialize, Deserialize)]
pub struct AccountsV5(pub(crate) AggregatesV5, pub(crate) Retention);

impl From<Aggregates> for AggregatesV5 {
    fn from(Aggregates { format, tasks, watermark, refusals, cohorts, .. }: Aggregates) -> Self {
        Self { format, tasks, watermark, refusals, cohorts }
    }
}

impl From<AggregatesV5> for Aggregates {
    fn from(AggregatesV5 { format, tasks, watermark, refusals, cohorts }: AggregatesV5) -> Self {
        Self { format, tasks, watermark, refusals, cohorts, ..Self::default() }
    }
}
