//! Going back in time: backups, restores, recoveries and old disks, at this cluster or at a partner.

mod backups;
mod era;
mod forgotten;
mod incomplete;
mod losses;
pub(super) mod outdating;
mod recoveries;
mod restores;
mod rollback;
mod timeline;

use std::collections::BTreeMap;

pub use self::{
    backups::*, era::*, forgotten::*, incomplete::*, losses::*, recoveries::*, restores::*, timeline::*,
};
use crate::{TaskKey, control::PartnerKey};

handlers! { backups, era, forgotten, incomplete, losses, recoveries, restores }

part! {
    /// What only control knows of its own past, and of its partners'.
    History {
        timelines: Timelines,
        /// The pieces so far of the snapshot that a new cluster is being restored from.
        restoring: Vec<bytes::Bytes>,
        /// The version of the metadata that a backup must have reached.
        backups_outdated_at: u64,
        /// The epochs that the timeline no longer has.
        early_epochs: EarlyEpochs,
        /// The latest old copy that each partner has exposed, once the cluster has gone on from it.
        exposed_copies: BTreeMap<PartnerKey, ExposedCopy>,
        /// The latest restore of each cluster for which a task's sums were reset, before the one in the task's record.
        generations: BTreeMap<TaskKey, BTreeMap<[u8; 8], dap::Time>>,
        incomplete: Incomplete,
    }
}

impl History {
    pub(super) fn forget_task(&mut self, task: TaskKey) {
        self.generations.remove(&task);
        self.incomplete.risked.remove(&task);
        self.incomplete.lost.remove(&task);
    }

    pub(super) fn rekey_task(&mut self, old: TaskKey, new: TaskKey) {
        super::catalog::afresh::rekey(&mut self.generations, old, new);
    }

    pub(super) fn forget_partner(&mut self, partner: PartnerKey) {
        self.timelines.partners.remove(&partner);
        self.incomplete.partners_times.remove(&partner);
        self.exposed_copies.remove(&partner);
    }
}
