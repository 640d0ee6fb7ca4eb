//! `splitsum member`: lists the cluster's nodes, invites new ones, and drains and removes old ones.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use admin::{Admin, api, files, setup, status::Status};
use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish};
use state::control::{Member, STILL_MOVING, STILL_PLACED};
use tokio::time::sleep;

use super::CommandGroup;
use crate::print;

/// The time between two looks at a drain that is under way.
const POLL: Duration = Duration::from_millis(500);
/// After this long with one group left to move, a drain asks whether that waits for the operator.
const STUCK_AFTER: Duration = Duration::from_secs(10);

pub(crate) type Args = CommandGroup<Command>;

/// Invite, list, drain and remove nodes.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the nodes, and add their addresses to the profile. This is the default.
    List,
    /// Print a token with which `splitsum join` adds nodes. Whoever holds it can become a member.
    Invite {
        /// How long the token works
        #[arg(long, value_name = "SPAN", value_parser = files::duration::parse, default_value = "1h")]
        valid_for: Duration,
    },
    /// Move every group off some nodes, while they go on serving, and wait until that is done.
    Drain {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Return at once; `member list` shows how far it has come
        #[arg(long)]
        no_wait: bool,
        /// Let the nodes hold groups again
        #[arg(long)]
        undo: bool,
    },
    /// Shut out nodes that have been drained or replaced, once a drain under way has ended. Each stops when it hears of it.
    Remove {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Go ahead although one of them serves the cluster's public URL. Something else must then answer at that address
        #[arg(long)]
        give_up_url: bool,
    },
}

pub(crate) async fn run(Args { operator, command }: Args) -> Result<()> {
    let admin = operator.admin()?;
    match command.unwrap_or(Command::List) {
        Command::Invite { valid_for } => {
            operator.outgrow_founder(&admin).await;
            let token = setup::invite(&operator.admin()?, valid_for).await?.expose();
            print::make_private()?;
            operator.report(&serde_json::json!({ "token": token }), |_| token.clone())
        }
        Command::Drain { names, no_wait, undo } => {
            let ids = named(&admin, &names).await?.iter().map(|info| info.id).collect();
            admin.call(&api::DrainMembers { ids, undo }).await.context("cannot drain")?;
            operator.learn_members(&admin).await?;
            if !no_wait && !undo {
                wait_until_drained(&admin, &names).await?;
            }
            operator.report(&named(&admin, &names).await?, |members| table(members))
        }
        Command::Remove { names, give_up_url } => {
            // Some names are unknown if an earlier run was cut short. But a name alone may be mistyped.
            let (gone, unknown) = look_up(&admin, &names).await?;
            ensure!(!gone.is_empty(), "no node is named {:?}", unknown[0]);
            for name in unknown {
                print::say!("no node is named {name:?}, or none any longer");
            }
            check_keeps_url(&admin, &gone, give_up_url).await?;
            remove(&admin, &gone).await?;
            let names = Vec::from_iter(gone.iter().map(|info| &*info.member.name));
            let is_gone = |url: &String| gone.iter().any(|info| info.member.admin_url == *url);
            let urls = admin.profile().urls.iter().filter(|url| !is_gone(url)).cloned().collect();
            operator.complete_profile(&admin, urls).await?;
            operator.report(&gone, |_| {
                format!("Removed {}. Destroy the keys and the data of each.", names.join(", "))
            })
        }
        Command::List => operator.report(&operator.learn_members(&admin).await?, |members| table(members)),
    }
}

fn table(members: &[api::MemberInfo]) -> String {
    let rows = members.iter().map(|api::MemberInfo { id, member, duty }| {
        let Member { name, zone, address, url, .. } = member.clone();
        [id.0.to_string(), name, zone, format!("{duty:?}").to_lowercase(), address, url]
    });
    print::table(["id", "name", "zone", "duty", "address", "url"], rows)
}

/// The members with these names, and the names that no member has.
async fn look_up<'a>(admin: &Admin, names: &'a [String]) -> Result<(Vec<api::MemberInfo>, Vec<&'a String>)> {
    let mut members = admin.describe(api::TaskFilter::none()).await?.members;
    members.retain(|info| names.contains(&info.member.name));
    let unknown = names.iter().filter(|name| members.iter().all(|info| info.member.name != **name)).collect();
    Ok((members, unknown))
}

/// The members with these names. It fails if one does not exist.
async fn named(admin: &Admin, names: &[String]) -> Result<Vec<api::MemberInfo>> {
    let (members, unknown) = look_up(admin, names).await?;
    unknown.first().map_or(Ok(members), |name| bail!("no node is named {name:?}"))
}

/// Refuses to remove a running node whose own address is the cluster's public URL, which every task names for good.
async fn check_keeps_url(admin: &Admin, gone: &[api::MemberInfo], may_give_up: bool) -> Result<()> {
    let api::Cluster { url, members, .. } = admin.describe(api::TaskFilter::none()).await?;
    let stays = |info: &api::MemberInfo| info.member.url == url && gone.iter().all(|it| it.id != info.id);
    let Some(info) = gone.iter().find(|it| it.member.url == url && !members.iter().any(stays)) else {
        return Ok(());
    };
    let need = format!(
        "{} has the cluster's public URL, {url}, at which clients, collectors and partners look for it. Put a proxy or a new \
         node at that address",
        info.member.name
    );
    let health = admin.call_node(&info.member.admin_url, &api::ReadHealth {}).await;
    ensure!(may_give_up || !health.is_ok_and(|it| it.node == info.id), "{need}, and add --give-up-url");
    print::say!("warning: {need}");
    Ok(())
}

/// Removes members. One that is still draining is tried again after the others, since its groups may be waiting for
/// one of those to go.
async fn remove(admin: &Admin, members: &[api::MemberInfo]) -> Result<()> {
    let mut left = VecDeque::from_iter(members);
    while let Some(info) = left.pop_front() {
        if is_leaving_balancer(admin, info).await? {
            left.push_back(info);
            sleep(POLL).await;
            continue;
        }
        let Err(error) = admin.call(&api::RemoveMember { id: info.id }).await else { continue };
        let is_early = [STILL_PLACED, STILL_MOVING].iter().any(|why| error.to_string().contains(why));
        let is_leaving = |now: &api::MemberInfo| matches!(now.duty, api::Duty::Draining | api::Duty::Drained);
        if !is_early || !named(admin, std::slice::from_ref(&info.member.name)).await?.iter().all(is_leaving) {
            return Err(error.context(format!("cannot remove {}", info.member.name)));
        }
        left.push_back(info);
        sleep(POLL).await;
    }
    Ok(())
}

/// Whether a member's removal should wait for its load balancer, since a removed node fails its uploads at once. Only a node
/// that is drained leaves the balancer, so this drains a spare.
async fn is_leaving_balancer(admin: &Admin, info: &api::MemberInfo) -> Result<bool> {
    let health = admin.call_node(&info.member.admin_url, &api::ReadHealth {}).await;
    if !health.is_ok_and(|health| health.node == info.id && health.in_balancer) {
        return Ok(false);
    }
    let (now, _) = look_up(admin, std::slice::from_ref(&info.member.name)).await?;
    Ok(match now.first().map(|now| now.duty) {
        Some(api::Duty::Draining | api::Duty::Drained) => true,
        // If that is declined, so is the removal.
        Some(api::Duty::Spare) => {
            admin.call(&api::DrainMembers { ids: vec![info.id], undo: false }).await.is_ok()
        }
        Some(api::Duty::Placed) | None => false,
    })
}

/// A drained member that control waits for before it moves another vote.
async fn awaited_by_control(admin: &Admin) -> Result<Option<String>> {
    let nodes = Status::gather(admin).await?.nodes;
    let replicas = nodes.iter().flat_map(|node| &node.health).flat_map(|health| &health.replicas);
    let awaited = Vec::from_iter(replicas.flat_map(|replica| &replica.awaited).map(|id| id.0));
    let mut drained = nodes.iter().map(|node| &node.info).filter(|info| info.duty == api::Duty::Drained);
    Ok(drained.find(|info| awaited.contains(&info.id.0)).map(|info| info.member.name.clone()))
}

async fn wait_until_drained(admin: &Admin, names: &[String]) -> Result<()> {
    let bar = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let mut moved_at = Instant::now();
    loop {
        let cluster = admin.describe_even_in_an_outage(api::TaskFilter::none()).await?;
        let members = cluster.members.iter().filter(|info| names.contains(&info.member.name));
        let left: Vec<_> = members.filter(|info| info.duty != api::Duty::Drained).collect();
        if let Some(info) = left.iter().find(|info| cluster.fresh && info.duty != api::Duty::Draining) {
            bail!("the drain of {} has been undone", info.member.name);
        } else if left.is_empty() {
            return Ok(());
        }
        let moving = cluster.groups.iter().filter(|group| group.stage == "moving").count();
        // A member is drained while a group still moves only if it is gone.
        if moving > 1 || cluster.members.iter().all(|info| info.duty != api::Duty::Drained) {
            moved_at = Instant::now();
        } else if moved_at.elapsed() > STUCK_AFTER {
            if let Some(name) = awaited_by_control(admin).await? {
                bail!(
                    "control moves no further until {name} is back: if it is gone for good, destroy its data, run \
                     `splitsum member remove {name}`, and then this command for the others"
                );
            }
            moved_at = Instant::now();
        }
        bar.set_message(format!("{} nodes are draining, and {moving} groups are moving", left.len()));
        sleep(POLL).await;
    }
}
