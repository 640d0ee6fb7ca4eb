//! Which operator must mend a difference that has paused a task.
//!
//! A test shows only that the two differ. The waiting reports show which of them differs from the clients.

use state::control::Phase;

use super::finding::Difference;
use crate::{
    core::{Core, metadata::KnownTask},
    leader::sample::{Tally, try_settings},
    wire::test_job::VERIFY_KEY,
};

/// What the alarm tells the operator to do.
#[derive(Clone, Copy, Default, PartialEq, Eq, thiserror::Error, Debug)]
pub(super) enum Remedy {
    #[default]
    #[error("Reports wait until `splitsum task repair` mends the side that differs from the clients")]
    Unknown,
    #[error("The waiting reports fit our parameters, so repair the Helper's with `splitsum task repair`")]
    RepairHelper,
    #[error(
        "The waiting reports do not fit our parameters, so repair the Leader's with `splitsum task repair`"
    )]
    RepairLeader,
    #[error("No report has been sent yet, so repair the Leader's verify_key with `splitsum task repair`")]
    RepairKey,
    #[error(
        "Reports may have been sent under our key, so it can no longer change: the Helper would learn their \
         measurements. Unless the Helper can take our key, this needs a new task"
    )]
    NewTask,
}

impl Remedy {
    /// The remedy for `difference`, given that this was the last one. The reports are sampled until some are found.
    pub(super) async fn review(self, core: &Core, task: &KnownTask, difference: &Difference) -> Self {
        if difference.comparison.differing.iter().any(|&(name, _)| name == VERIFY_KEY) {
            return if task.standing.phase == Phase::Unused { Self::RepairKey } else { Self::NewTask };
        }
        if matches!(self, Self::RepairHelper | Self::RepairLeader) {
            return self;
        }
        // This is only advice, and every node works it out. So each looks no further than its nearest lanes.
        let Some(cache) = core.cache() else { return Self::Unknown };
        match try_settings(core, cache.lanes.iter().copied(), &task.settings).await {
            Ok(Tally { total: 0, .. }) | Err(_) => Self::Unknown,
            Ok(Tally { total, readable_now, .. }) if 2 * readable_now >= total => Self::RepairHelper,
            Ok(_) => Self::RepairLeader,
        }
    }
}
