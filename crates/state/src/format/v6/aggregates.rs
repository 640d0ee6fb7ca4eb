//! Sums and counts, as versions 6 and 7 store them in lanes and shards.

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    Format,
    aggregates::Aggregates,
    books::Books,
    past::Past,
    refusals::Refusals,
    shard::{Cohorts, Retention},
};

/// A shard's state.
#[derive(Serialize, Deserialize)]
pub struct AccountsV6(pub(crate) AggregatesV6, pub(crate) Retention);

#[derive(Serialize, Deserialize)]
pub(crate) struct AggregatesV6 {
    format: Format,
    tasks: Books,
    watermark: Option<Time>,
    refusals: Refusals,
    cohorts: Cohorts,
    past: Past,
}

impl From<Aggregates> for AggregatesV6 {
    fn from(live: Aggregates) -> Self {
        Self {
            format: live.format,
            tasks: live.tasks,
            watermark: live.watermark,
            refusals: live.refusals,
            cohorts: live.cohorts,
            past: live.past,
        }
    }
}

impl From<AggregatesV6> for Aggregates {
    fn from(stored: AggregatesV6) -> Self {
        Self {
            format: stored.format,
            tasks: stored.tasks,
            watermark: stored.watermark,
            refusals: stored.refusals,
            cohorts: stored.cohorts,
            past: stored.past,
            sizes: Default::default(),
        }
    }
}
