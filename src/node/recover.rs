//! `splitsum recover`: forces a group that has lost its majority to go on from one replica.

use std::{os::unix::fs::MetadataExt, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use multiraft::{NodeId, Objection, Survivors, Traces};
use server::config::Config;
use state::{GroupId, GroupKind, control::split_version};

use crate::print;

/// The last resort for a group that has lost its majority for good. It can lose or repeat reports.
///
/// It makes one stopped node's replica the group's only voter. When that node starts, the group grows again.
/// Leave every other node running: a group is left alone if it is up, or if another node holds more of it.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The configuration of the node that survives. It must be stopped, unless `splitsum start` runs it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The groups, as `splitsum status` names them: control, lane-1, shard-8
    #[arg(required_unless_present = "all", value_parser = parse_group)]
    groups: Vec<GroupId>,
    /// Every group of which this node has a replica
    #[arg(long, conflicts_with = "groups")]
    all: bool,
    /// The IDs of nodes that are gone for good, such as 2,3. Nothing is changed unless every other node answers
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    lost: Vec<u32>,
    /// The IDs of all the cluster's nodes that are not lost. Control needs this, since it may not know of them all
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    survivors: Vec<u32>,
    /// Go ahead. Without this, the command only says what it risks
    #[arg(long)]
    accept_risk: bool,
}

pub(super) fn parse_group(word: &str) -> Result<GroupId> {
    let word = word.to_lowercase();
    let group = GroupId(word.rsplit('-').next().and_then(|number| number.parse().ok()).unwrap_or(0));
    (group.to_string() == word).then_some(group).context("expected a name such as control, lane-1 or shard-8")
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    check_user(&config)?;
    let paused = if args.accept_risk { server::pause(&config).await? } else { None };
    let groups = if args.all { stored_groups(&config)? } else { args.groups };
    eprintln!("Whatever these groups committed that {} lacks will be lost:", config.name);
    for group in &groups {
        eprintln!("  {group}: {}", risk(group.kind()));
    }
    if args.all {
        eprintln!("Any of them that is up loses nothing, and stays as it is.");
    }
    if groups.iter().any(|&group| group != GroupId::CONTROL) {
        eprintln!("Tasks with a batch_size then stop, until you run `splitsum task recover`.");
    }
    eprintln!(
        "The lost nodes must never run again with their data. If one does, and holds more, the group halts.\n\
         If they can come back, wait instead: the cluster then heals by itself and loses nothing."
    );
    if !args.accept_risk {
        bail!("nothing was changed: add --accept-risk to go ahead");
    }
    let asked = Vec::from_iter(groups.iter().map(|group| multiraft::GroupId(group.0)));
    let called_lost = args.lost.into_iter().map(NodeId).collect();
    let survivors =
        multiraft::ask_survivors(&config.cluster()?, &server::env::Machines, &asked, &called_lost).await;
    let survivors = survivors.with_context(|| format!("cannot recover {} on {}", groups[0], config.name))?;
    let Survivors { members, lost, silent, version, times_forced, objections, .. } = &survivors;
    let name = |node: &NodeId| format!("node {node} ({})", members[node]);
    let list = |nodes: Vec<&NodeId>| {
        let names = Vec::from_iter(nodes.into_iter().map(name));
        if names.is_empty() { "no other node".into() } else { names.join(", ") }
    };
    let running = members.keys().filter(|node| !lost.contains(node) && !silent.contains(node));
    eprintln!("Running: {}\nTaken to be lost: {}", list(running.collect()), list(lost.iter().collect()));
    if !silent.is_empty() {
        eprintln!(
            "Silent: {}\nA silent node may run and hold more. Mend the way to it, or name it with --lost ID if it is gone for good.",
            list(silent.iter().collect())
        );
    }
    let control = multiraft::GroupId(GroupId::CONTROL.0);
    ensure!(
        !args.survivors.is_empty() || !asked.contains(&control) || objections.contains_key(&control),
        "nothing was changed: control would leave out the reports of any node that joined without this one's knowledge. \
         Add --survivors with the ID of every node that is not lost, from your own records or each node.toml. This \
         one's is {}",
        config.id
    );
    for node in args.survivors.into_iter().filter(|&id| id != config.id).map(NodeId) {
        ensure!(!lost.contains(&node), "nothing was changed: node {node} is in both --lost and --survivors");
        ensure!(
            members.contains_key(&node),
            "nothing was changed: no node that runs has heard of node {node}. Start it, copy its keys/members.json to \
             this node, and try again"
        );
    }
    for group in groups.into_iter().filter(|group| !objections.contains_key(&multiraft::GroupId(group.0))) {
        let (id, cluster) = (multiraft::GroupId(group.0), config.cluster()?);
        let mut traces = Traces { times_forced: times_forced[&id], ..Traces::default() };
        if group == GroupId::CONTROL {
            // Nodes hold what control decided, under versions that it must not use again.
            let (era, index) = split_version(*version);
            let commands = server::env::recall(cluster.node, &survivors)?;
            let members = members.keys().copied().collect();
            traces = Traces { times_forced: traces.times_forced.max(era.into()), index, commands, members };
        }
        let forced = multiraft::force_beyond(&cluster, id, traces, &called_lost);
        let forced = forced.with_context(|| format!("cannot recover {group} on {}", config.name))?;
        print::text(format!(
            "{group} goes on from entry {} of term {}",
            forced.last_index, forced.last_term
        ))?;
        for node in forced.given_up {
            print::text(format!("{group} gives up what node {node} came back with"))?;
        }
    }
    if paused.is_some() {
        print::text(format!("{} now starts again by itself.", config.name))?;
    } else if objections.len() < asked.len() {
        print::text(format!("Now start the node:\n  splitsum node --config {}", args.config.display()))?;
    }
    let left = Vec::from_iter(objections.iter().map(|(group, &objection)| match objection {
        Objection::IsUp => format!("{} is not down", GroupId(group.0)),
        Objection::IsFurtherOn(node) => {
            format!("node {node} holds more of {}: recover it there", GroupId(group.0))
        }
        Objection::IsDamaged(node) => format!(
            "this replica of {} is damaged: recover it on {}, with this node stopped",
            GroupId(group.0),
            name(&node)
        ),
        Objection::IsUnheard(node) => format!(
            "{} runs, but did not say what it holds of {}: try again, upgrade that node if it runs an older release, or stop it to go on without it",
            name(&node),
            GroupId(group.0)
        ),
        Objection::IsSilent(node) => format!("{} is silent, and may hold more of {}", name(&node), GroupId(group.0)),
        Objection::WasRemoved => format!("{} went on without this node, which was removed", GroupId(group.0)),
    }));
    ensure!(left.is_empty(), "these groups were left alone:\n  {}", left.join("\n  "));
    Ok(())
}

/// Fails if root would leave files that the node's own user could not open.
pub(super) fn check_user(config: &Config) -> Result<()> {
    let owner = config.data_dir.join("groups").metadata().map_or(0, |groups| groups.uid());
    ensure!(
        owner == 0 || !rustix::process::geteuid().is_root(),
        "nothing was changed: run this as the node's own user, with `sudo -u '#{owner}'`"
    );
    Ok(())
}

fn stored_groups(config: &Config) -> Result<Vec<GroupId>> {
    let stored = multiraft::stored_groups(&config.cluster()?);
    let stored = stored.with_context(|| format!("cannot list the groups on {}", config.name))?;
    ensure!(!stored.is_empty(), "{} has no replica in {}", config.name, config.data_dir.display());
    Ok(stored.into_iter().map(|group| GroupId(group.0)).collect())
}

/// What can go wrong if a group of this kind loses entries that it had committed.
fn risk(kind: GroupKind) -> &'static str {
    match kind {
        GroupKind::Control => {
            "tasks, keys and members may vanish, and a batch may be released a second time with another total"
        }
        GroupKind::Lane => {
            "acknowledged reports may vanish, and a bucket may be lost because the two sides disagree"
        }
        GroupKind::Shard => {
            "a repeated report may count twice, and a bucket may be lost because the two sides disagree"
        }
    }
}
