//! Collecting: batches, the requests for them, and their results.

mod ages;
mod batches;
mod collection_jobs;
mod demands;
mod overlap;
mod requests;
mod results;
mod second_copies;
mod selected_past;
pub(super) mod selection;
mod sweep;

pub(crate) use self::{ages::Ages, batches::Batches, requests::Holds, selection::Selection};
pub use self::{
    ages::KeepResults,
    batches::{
        AskHelper, Batch, BatchError, CreateCollectionJob, DeleteCollectionJob, Fail, Finish, Finished,
        GiveUp, IsJobAging, KeepShare, NoteSpoiled, PendingCollections, Progress, ReadBatch,
        ReadPendingCollections, ReadProgress, RenewJob, ResultKey, Seal,
    },
    demands::{Confirmation, Demands, IsDemanded, NoteDemand, ReadDemands},
    requests::{CancelRequests, HoldSeal, ReadHolds, ReadRenewals},
    results::{ListReleasesOf, ListResults, ReadFirstResult, ReadResultAges, Release, ResultBody},
    second_copies::{FindResult, SetSecondCopy},
    selection::{
        AbandonBatch, AssignBatch, FindBatch, FindSuccessor, ListEndedBatches, MayHaveExpired, NumberBatch,
        Occupancy, Places, ReadNumberDue, ReadPlaces, ReadSelector, ReturnPlaces, TakePlaces,
        TakeTimelyPlaces,
    },
};

pub(super) const HANDLERS: &[super::Handler] = &[
    ages::HANDLER,
    batches::HANDLER,
    demands::HANDLER,
    requests::HANDLER,
    second_copies::HANDLER,
    selection::HANDLER,
];
