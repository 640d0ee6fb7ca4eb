//! x

pub(crate) mod body_limit;
pub(crate) mod client;
pub(crate) mod contact;
pub(crate) mod prober;
