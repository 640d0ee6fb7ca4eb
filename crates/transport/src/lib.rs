#![doc = include_str!("../README.md")]
#![warn(missing_docs, unreachable_pub)]

mod clock;
mod credential;
#[cfg(not(target_family = "wasm"))]
mod dial;
#[cfg(not(target_family = "wasm"))]
pub mod fingerprint;
mod headers;
pub mod http;
pub mod incomplete;
pub mod long_poll;
#[cfg(not(target_family = "wasm"))]
mod meter;
pub mod oblivious;
pub mod probe;
#[cfg(not(target_family = "wasm"))]
mod proxy;
pub mod random;
pub mod receipt;
mod secrecy;
mod stage;

pub use self::{
    clock::since_epoch,
    credential::CollectorCredential,
    headers::{BadLocation, interval_name, resolve_job_location, resolve_location, retry_after, server_time},
    secrecy::{shown_name, without_secrets},
    stage::Stage,
};
