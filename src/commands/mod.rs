//! One module for each command, with its arguments and what it prints, and after them what commands share.

pub mod bench;
pub mod collect;
pub mod demo;
pub mod drill;
pub mod fleet;
pub mod init;
pub mod join;
pub mod key;
pub mod ledger;
pub mod local;
pub mod member;
pub mod recover;
pub mod serve;
pub mod status;
pub mod task;
pub mod upload;

mod new_node;
pub mod print;
mod scratch;
mod signals;
mod source;
mod times;

use std::path::PathBuf;

use node::admin::Admin;

/// The options of every command that administers a cluster.
#[derive(clap::Args)]
pub struct Operator {
    /// The cluster's admin.toml
    #[arg(long, global = true, value_name = "FILE", env = "SPLITSUM_PROFILE")]
    profile: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

impl Operator {
    fn profile(&self) -> anyhow::Result<&PathBuf> {
        self.profile.as_ref().ok_or_else(|| {
            anyhow::anyhow!("give --profile FILE: the admin.toml that `init` or `local up` wrote")
        })
    }

    fn admin(&self) -> anyhow::Result<Admin> {
        Admin::open(self.profile()?)
    }

    /// Prints `value` as JSON if that was asked for, or else what `text` makes of it.
    fn report<T: serde::Serialize>(&self, value: &T, text: impl FnOnce(&T) -> String) -> anyhow::Result<()> {
        print::report(self.json, value, text)
    }
}
