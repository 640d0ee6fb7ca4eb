//! The Leader, in the order that a report meets it: [`upload`], [`intake`], [`lane`], [`batch`], [`collect`].

mod batch;
mod body_limit;
pub(crate) mod collect;
mod contact;
mod intake;
mod lane;
pub mod peer;
pub mod probe;
mod refusals;
mod throttle;
pub(crate) mod upload;

pub use self::lane::Replica;
pub(crate) use self::{
    batch::drive_batches,
    contact::Contacts,
    intake::{Applied, Intake},
    lane::{drive_lane, tidy_lane},
    peer::Addresses,
    refusals::{RefusalCounter, keep_writing_refusals},
    throttle::Throttle,
};
