//! Clients and collectors against running clusters: Janus's own, unmodified, and this project's commands.

mod commands;
#[path = "../common/mod.rs"]
mod common;
mod helper;
mod janus;
mod janus_0_9;
mod oblivious;
mod relay;
mod taskprov;

use std::time::Duration;

use self::common::{Clusters, serving};

const PATIENCE: Duration = Duration::from_secs(90);
