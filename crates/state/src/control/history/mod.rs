//! Going back in time: backups, restores, recoveries and old disks, at this cluster or at a partner.

mod backups;
mod era;
mod forgotten;
pub(super) mod incomplete;
mod losses;
pub(super) mod outdating;
mod recoveries;
mod restores;
mod timeline;

pub(crate) use self::restores::{ExposedCopy, Timelines};
pub use self::{
    backups::{Backups, Coverage, IsBackupOutdated, NoteBackup, ReadSnapshot, RotateKeyOnSchedule},
    era::{BeginEra, SkipNumbers, split_version},
    forgotten::{Blank, HearOfPast, Past},
    incomplete::{
        AgreeOnTime, HearPartnersTime, IsIncomplete, LoseBuckets, NoteRisk, PartnersTime, ReadLostBuckets,
        ReadPartnersTime, UnknownRecovery,
    },
    losses::{DateEra, Generation, HearGeneration, Loss, Losses, Restore, Restored, TaskRestores},
    recoveries::{HearOfLoss, NoteRecoveries, RecallReleases},
    restores::{AcceptRestore, AcceptRestoreOf, BeginEpoch, HearTestimony, ReadTimeline},
    timeline::{EarlyEpochs, Recollection, Testimony, Timeline},
};

pub(super) const HANDLERS: &[super::Handler] = &[
    backups::HANDLER,
    era::HANDLER,
    forgotten::HANDLER,
    incomplete::HANDLER,
    losses::HANDLER,
    recoveries::HANDLER,
    restores::HANDLER,
];
