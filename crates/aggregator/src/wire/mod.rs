//! What two splitsum operators say to each other, beyond DAP.

pub mod agreement;
pub mod bundle;
pub mod collector_key;
pub(crate) mod generations;
pub mod lost_keys;
pub mod status;
pub mod test_job;
pub mod vouching;
