//! What version 7 stores beyond version 6. Each of its layouts is that of version 6, followed by one of these.
//!
//! Version 6 has no place for them, so each must keep its default until its group has reached version 7.

use serde::{Deserialize, Serialize};

/// Follows the metadata, and so comes whole with each page of the feed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AddedToMetadata {}

/// Follows control's state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AddedToControl {
    /// Each collector's token that a rotation has replaced.
    pub(crate) replaced_tokens: std::collections::BTreeSet<crate::control::TokenHash>,
}

/// Follows the state of a lane or a shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AddedToAggregates {}
