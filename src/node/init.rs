//! `splitsum init`.

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use dap::Role;
use server::setup::ClusterPlan;

use super::{NodeArgs, serve};
use crate::print;

/// Found a cluster: its certificate authority, its admin profile and its first node.
#[derive(clap::Args)]
pub struct Args {
    /// The part that this cluster plays in every task
    #[arg(long, ignore_case = true, value_parser = PossibleValuesParser::new(["leader", "helper"]).map(role))]
    role: Role,
    /// The cluster's public URL, which tasks name and which never changes [default: this node's own]
    #[arg(long)]
    url: Option<String>,
    /// How many groups share the report IDs. It never changes: allow one for each node that you expect
    #[arg(long, default_value_t = ClusterPlan::DEFAULT_SHARDS)]
    shards: u16,
    #[command(flatten)]
    pub node: NodeArgs,
}

fn role(word: String) -> Role {
    if word.eq_ignore_ascii_case("leader") { Role::Leader } else { Role::Helper }
}

pub async fn run(args: Args) -> Result<()> {
    let cluster = ClusterPlan { role: args.role, url: args.url, shards: args.shards };
    let founded = server::setup::init(&args.node.dir, &cluster, &args.node.plan()?).await?;
    print::report(args.node.json, &founded, |founded| {
        let [ca, profile, config] =
            [&founded.ca, &founded.profile, &founded.config].map(|path| path.display());
        format!(
            "Founded a {} cluster at {}\n  {ca} is its authority's certificate, and is public.\n  \
             {profile} is the admin credential: keep it secret.\n\
             Now start the first node, and invite two more:\n  \
             splitsum node --config {config}\n  splitsum member invite --profile {profile}",
            args.role, founded.url
        )
    })?;
    if args.node.run { serve::run(serve::Args { config: founded.config }).await } else { Ok(()) }
}
