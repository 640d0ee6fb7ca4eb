//! `splitsum member`.

use std::time::Duration;

use anyhow::{Context, Result};
use node::{
    admin::{Admin, Profile, api},
    files, setup,
};

use super::{Operator, print};

/// Invite, list and remove nodes.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: Operator,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the nodes, and add their addresses to the profile. This is the default.
    List,
    /// Print a token with which `splitsum join` adds nodes. Whoever holds it can become a member.
    Invite {
        /// How long the token works
        #[arg(long, value_name = "SPAN", value_parser = files::duration::parse, default_value = "1h")]
        valid_for: Duration,
    },
    /// Forget a node that has been replaced, or that holds no group. Its certificates stay valid.
    Remove { name: String },
}

pub async fn run(Args { operator, command }: Args) -> Result<()> {
    let admin = operator.admin()?;
    match command.unwrap_or(Command::List) {
        Command::Invite { valid_for } => {
            let token = setup::invite(&admin, valid_for).await?.expose();
            operator.report(&serde_json::json!({ "token": token }), |_| token.clone())
        }
        Command::Remove { name } => {
            let members = admin.call(&api::Describe {}).await?.members;
            let gone = members.iter().find(|info| info.member.name == name);
            let gone = gone.with_context(|| format!("no node is named {name:?}"))?;
            admin
                .call(&api::RemoveMember { id: gone.id })
                .await
                .with_context(|| format!("cannot remove {name}"))?;
            operator.report(gone, |_| format!("{name} is no longer a member. Destroy its keys and its data."))
        }
        Command::List => operator.report(&learn_members(&operator, &admin).await?, |members| {
            let rows = members.iter().map(|api::MemberInfo { id, member }| {
                [
                    id.0.to_string(),
                    member.name.clone(),
                    member.zone.clone(),
                    member.address.clone(),
                    member.url.clone(),
                ]
            });
            print::table(["id", "name", "zone", "address", "url"], rows)
        }),
    }
}

/// Adds members' addresses to the profile, so that it still works when the first node is down.
pub(super) async fn learn_members(operator: &Operator, admin: &Admin) -> Result<Vec<api::MemberInfo>> {
    const ENOUGH: usize = 9;
    let members = admin.call(&api::Describe {}).await?.members;
    let mut urls = admin.profile().urls.clone();
    for api::MemberInfo { member, .. } in &members {
        if urls.len() < ENOUGH && !urls.contains(&member.admin_url) {
            urls.push(member.admin_url.clone());
        }
    }
    if urls != admin.profile().urls
        && let Err(error) = (Profile { urls, ..admin.profile().clone() }).write(operator.profile()?)
    {
        eprintln!("warning: the profile does not list every node: {error:#}");
    }
    Ok(members)
}
