#![doc = include_str!("../README.md")]
#![warn(missing_docs, unreachable_pub)]

mod credential;
mod dial;
mod headers;
pub mod http;
pub mod oblivious;
mod stage;

pub use self::{
    credential::CollectorCredential,
    headers::{BadLocation, resolve_location, retry_after},
    stage::Stage,
};
