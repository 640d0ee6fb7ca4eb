//! The Leader, in the order that a report meets it: [`upload`], [`intake`], [`lane`], [`batch`], [`collect`].

mod batch;
mod body_limit;
pub(crate) mod collect;
mod contact;
mod intake;
mod lane;
pub(crate) mod peer;
pub(crate) mod probe;
mod refusals;
mod throttle;
pub(crate) mod upload;

pub(crate) use self::{
    batch::drive_batches,
    contact::Contacts,
    intake::{Applied, Intake},
    lane::{Replica, drive_lane, tidy_lane},
    peer::Addresses,
    refusals::{RefusalCounter, keep_writing_refusals},
    throttle::Throttle,
};
