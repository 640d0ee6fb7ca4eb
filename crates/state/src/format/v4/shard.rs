//! A shard's state in format 4.

use serde::Deserialize;

use crate::format::v5::aggregates::AggregatesV5;

/// It keeps no IDs of collected batches.
#[derive(Deserialize)]
pub struct AccountsV4(pub(crate) AggregatesV5);
