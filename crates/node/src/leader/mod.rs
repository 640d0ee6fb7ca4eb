//! The Leader, in the order that a report meets it: [`upload`], [`intake`], [`lane`], [`batch`], [`collect`].

mod batch;
pub(crate) mod collect;
mod intake;
mod lane;
pub(crate) mod peer;
mod throttle;
pub(crate) mod upload;

pub(crate) use self::{
    batch::drive_batches,
    intake::{Applied, Intake},
    lane::{drive_lane, tidy_lane},
    peer::Addresses,
    throttle::Throttle,
};
