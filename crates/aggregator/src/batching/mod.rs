//! Group commit for the Raft groups.
//!
//! A log entry costs a round of replication and a disk sync, whatever it holds. So the requests of all of a node's
//! jobs are buffered for a moment, and go in one entry for each group. [`batcher`] is the mechanism, [`claims`]
//! uses it for report IDs, and [`proposals`] for any command that is safe to repeat. In [`rounds`], one node does the
//! same for the claims of all. The Leader's uploads use it too.

pub(crate) mod batcher;
pub(crate) mod claims;
pub(crate) mod proposals;
pub(crate) mod rounds;
