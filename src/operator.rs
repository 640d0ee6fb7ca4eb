//! The commands with which an operator administers a running cluster, through its admin API.
//!
//! This module holds what they share: the options `--profile` and `--json`, and the code that keeps the
//! profile's addresses current.

pub(crate) mod backup;
pub(crate) mod key;
pub(crate) mod ledger;
mod meant;
pub(crate) mod member;
pub(crate) mod partner;
pub(crate) mod records;
pub(crate) mod status;
pub(crate) mod task;
pub(crate) mod token;

use std::path::PathBuf;

use admin::{Admin, Profile, api};
use anyhow::{Context, Result};

use crate::print;

/// The options of every command that administers a cluster.
#[derive(clap::Args)]
pub(crate) struct Operator {
    /// The cluster's admin.toml
    #[arg(long, global = true, value_name = "FILE", env = "SPLITSUM_PROFILE")]
    profile: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

// A command whose subcommands all take the operator's options. Its help text is that of `C`.
#[derive(clap::Args)]
pub(crate) struct CommandGroup<C: clap::Subcommand> {
    #[command(flatten)]
    pub operator: Operator,
    #[command(subcommand)]
    pub command: Option<C>,
}

impl Operator {
    /// The path of the cluster's `admin.toml`.
    pub(crate) fn profile(&self) -> Result<&PathBuf> {
        self.profile.as_ref().context("give --profile FILE: the admin.toml that `init` or `local up` wrote")
    }

    /// A client for the admin API of the profile's cluster.
    pub(crate) fn admin(&self) -> Result<Admin> {
        Admin::open(self.profile()?)
    }

    /// Prints `value` as JSON if that was asked for, or else what `text` makes of it.
    pub(crate) fn report<T: serde::Serialize>(
        &self,
        value: &T,
        text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        print::report(self.json, value, text)
    }

    /// Adds members' addresses to the profile, so that it still works when the first node is down.
    pub(crate) async fn learn_members(&self, admin: &Admin) -> Result<Vec<api::MemberInfo>> {
        self.complete_profile(admin, admin.profile().urls.clone()).await
    }

    /// The same in passing, if the profile names only the oldest node, as a founder's does. A command that runs unattended
    /// may have a profile that cannot be written, and is no worse off for that.
    async fn outgrow_founder(&self, admin: &Admin) {
        if let [only] = &admin.profile().urls[..]
            && let Ok(cluster) =
                admin.call_node(only, &api::DescribeWith { tasks: api::TaskFilter::none() }).await
            && cluster.members.first().is_some_and(|info| info.member.admin_url == *only)
        {
            _ = self.list_in_profile(admin, vec![only.clone()], &cluster.members).await;
        }
    }

    /// Makes the profile list `urls`, and then some of the members that are staying.
    pub(crate) async fn complete_profile(
        &self,
        admin: &Admin,
        urls: Vec<String>,
    ) -> Result<Vec<api::MemberInfo>> {
        let members = describe(admin, api::TaskFilter::none()).await?.members;
        if let Err(error) = self.list_in_profile(admin, urls, &members).await {
            print::say!("warning: the profile does not list every node: {error:#}");
        }
        Ok(members)
    }

    async fn list_in_profile<'a>(
        &self,
        admin: &Admin,
        mut urls: Vec<String>,
        members: impl IntoIterator<Item = &'a api::MemberInfo>,
    ) -> Result<()> {
        /// A profile lists at most this many members besides `urls`, which is plenty to find one that is up.
        const ENOUGH: usize = 9;
        let staying =
            members.into_iter().filter(|info| matches!(info.duty, api::Duty::Placed | api::Duty::Spare));
        for api::MemberInfo { member, .. } in staying.take(ENOUGH) {
            if !urls.contains(&member.admin_url) {
                urls.push(member.admin_url.clone());
            }
        }
        if urls == admin.profile().urls { Ok(()) } else { Profile::set_urls(self.profile()?, urls).await }
    }
}

/// The cluster, for a command that only shows it. It warns if no node could read control.
async fn describe(admin: &Admin, tasks: api::TaskFilter) -> Result<api::Cluster> {
    let cluster = admin.describe_even_in_an_outage(tasks).await?;
    if !cluster.fresh {
        print::say!("warning: no node can reach a majority of control, so this comes from a cache");
    }
    Ok(cluster)
}
