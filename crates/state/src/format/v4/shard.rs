//! A shard's state in format 4.

use serde::Deserialize;

use crate::aggregates::Aggregates;

/// It keeps no IDs of collected batches.
#[derive(Deserialize)]
pub struct AccountsV4(pub(crate) Aggregates);
