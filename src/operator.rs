//! The options of every command that administers a cluster, and the profile that they name.

pub mod key;
pub mod ledger;
pub mod member;
pub mod status;
pub mod task;

use std::path::PathBuf;

use admin::{Admin, Profile, api};
use anyhow::{Context, Result};

use crate::print;

#[derive(clap::Args)]
pub struct Operator {
    /// The cluster's admin.toml
    #[arg(long, global = true, value_name = "FILE", env = "SPLITSUM_PROFILE")]
    profile: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

// A command whose subcommands all take the operator's options. Its help text is that of `C`.
#[derive(clap::Args)]
pub struct CommandGroup<C: clap::Subcommand> {
    #[command(flatten)]
    pub operator: Operator,
    #[command(subcommand)]
    pub command: Option<C>,
}

impl Operator {
    pub fn profile(&self) -> Result<&PathBuf> {
        self.profile.as_ref().context("give --profile FILE: the admin.toml that `init` or `local up` wrote")
    }

    pub fn admin(&self) -> Result<Admin> {
        Admin::open(self.profile()?)
    }

    /// Prints `value` as JSON if that was asked for, or else what `text` makes of it.
    pub fn report<T: serde::Serialize>(&self, value: &T, text: impl FnOnce(&T) -> String) -> Result<()> {
        print::report(self.json, value, text)
    }

    /// Adds members' addresses to the profile, so that it still works when the first node is down.
    pub async fn learn_members(&self, admin: &Admin) -> Result<Vec<api::MemberInfo>> {
        self.complete_profile(admin, admin.profile().urls.clone()).await
    }

    /// Makes the profile list `urls`, and then some of the members that are staying.
    pub async fn complete_profile(
        &self,
        admin: &Admin,
        mut urls: Vec<String>,
    ) -> Result<Vec<api::MemberInfo>> {
        const ENOUGH: usize = 9;
        let members = admin.call(&api::Describe {}).await?.members;
        let staying = members.iter().filter(|info| matches!(info.duty, api::Duty::Placed | api::Duty::Spare));
        for api::MemberInfo { member, .. } in staying.take(ENOUGH) {
            if !urls.contains(&member.admin_url) {
                urls.push(member.admin_url.clone());
            }
        }
        if urls != admin.profile().urls
            && let Err(error) = Profile::set_urls(self.profile()?, urls).await
        {
            eprintln!("warning: the profile does not list every node: {error:#}");
        }
        Ok(members)
    }
}
