//! The Helper. It has no drivers: every step is the answer to a request from the Leader.

pub(crate) mod job;
mod release;
pub(crate) mod share;
pub(crate) mod test;
