//! A cluster's status, combined from every node's answers, for `splitsum status` and for the status page.

mod alarms;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Result;
use futures::{StreamExt, future::join, stream};
use serde::{Deserialize, Serialize};
use state::{Format, NodeId};

pub use self::alarms::ClusterAlarm;
use crate::{
    Admin,
    api::{self, Health, MemberInfo},
};

/// How many nodes are asked at a time. Each reads control to check the token, so this bounds the load on it.
pub const NODES_AT_ONCE: usize = 64;

/// What to do about groups of whose nodes too few answer, with the safe way first. The status page knows its first sentence.
const LOST_MAJORITY: &str = "a majority is out of reach. Start the nodes that do not answer, or mend the network. \
    That loses nothing. Only if they are gone for good, see `splitsum recover --help`";

/// The state of a whole cluster, and what is wrong with it.
#[derive(Serialize, Deserialize)]
pub struct Status {
    /// Whether it is a Leader or a Helper.
    pub role: dap::Role,
    /// The base URL that its tasks name.
    pub url: String,
    /// Cluster time, if the node that answered knows it.
    pub time: Option<dap::Time>,
    /// The cluster's format version.
    pub format: Format,
    /// True if there are no `problems`.
    pub healthy: bool,
    /// Everything that is wrong. It ends with a line for each of `alarms`.
    pub problems: Vec<String>,
    /// The nodes' alarms, with one for each cause.
    #[serde(default)]
    pub alarms: Vec<ClusterAlarm>,
    /// What an operator should know, though it leaves the cluster healthy.
    pub notes: Vec<String>,
    /// Every member, whether or not it answered.
    pub nodes: Vec<NodeStatus>,
    /// Every Raft group that control has placed.
    pub groups: Vec<GroupStatus>,
    /// What waits in each lane. A Helper has none.
    pub backlog: Vec<api::LaneBacklog>,
    /// The oldest tasks, without their secrets.
    pub tasks: Vec<api::TaskInfo>,
    /// How many more there are.
    #[serde(default)]
    pub more_tasks: usize,
}

/// One member, as control and the node itself describe it.
#[derive(Serialize, Deserialize)]
pub struct NodeStatus {
    /// What control holds about it.
    #[serde(flatten)]
    pub info: MemberInfo,
    /// Its own answer, if it gave one.
    #[serde(flatten)]
    pub health: Option<Health>,
    /// Why it gave no answer.
    pub error: Option<String>,
}

/// One Raft group, as control and its replicas describe it.
#[derive(Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group's ID as people read it.
    pub name: String,
    /// Where control wants it.
    #[serde(flatten)]
    pub info: api::GroupInfo,
    /// The leader of the highest term that any replica reports.
    pub leader: Option<NodeId>,
    /// The nodes that answered, and whose replicas are full members that hear from the leader, if any, and keep up with it.
    pub in_service: Vec<NodeId>,
}

/// Asks one node to gather the whole cluster's status, for a browser that can reach only that node.
#[derive(Serialize, Deserialize)]
pub struct ReadOverview {
    /// The backlog in the caller's last overview, with its [`Overview::read_at`].
    #[serde(default)]
    pub earlier: Option<(Vec<api::LaneBacklog>, Duration)>,
}

/// What the status page shows.
#[derive(Serialize, Deserialize)]
pub struct Overview {
    /// The same as `splitsum status` prints, without the tasks.
    pub status: Status,
    /// The node that gathered it.
    pub answered_by: NodeId,
    /// Recent traffic, summed over the nodes that answered.
    pub recent: Vec<api::Sample>,
    /// When the backlog was read, counted from the answering node's start.
    pub read_at: Duration,
    /// Where the backlog has been heading since the earlier overview. Absent while the lanes keep up.
    pub outlook: Option<String>,
}

impl api::Call for ReadOverview {
    const NAME: &str = "overview";
    type Reply = Overview;
}

impl Status {
    /// Asks one node to describe the cluster, and then every member about itself.
    pub async fn gather(admin: &Admin) -> Result<Self> {
        Self::gather_about(admin, None).await
    }

    /// The same, with only these `tasks` and the alarms that may concern them.
    pub async fn gather_about(admin: &Admin, tasks: Option<api::TaskFilter>) -> Result<Self> {
        let listed = api::TaskFilter {
            limit: Some(api::TaskFilter::USUAL_LIMIT),
            ..tasks.clone().unwrap_or_default()
        };
        let mut cluster = admin.describe_by_any_node(&api::DescribeWith { tasks: listed }).await?;
        let (members, call) = (std::mem::take(&mut cluster.members), api::ReadHealthOf { tasks });
        let (nodes, backlog) =
            join(NodeStatus::ask_each(admin, members, &call), admin.call(&api::ReadBacklog {})).await;
        Ok(Self::new(cluster, nodes, backlog?))
    }

    /// Combines the answers, and works out the problems and notes that follow from them.
    pub fn new(cluster: api::Cluster, nodes: Vec<NodeStatus>, backlog: Vec<api::LaneBacklog>) -> Self {
        let groups: Vec<_> = cluster.groups.into_iter().map(|info| GroupStatus::new(info, &nodes)).collect();

        let (mut problems, copies) = (Vec::new(), cluster.copies);
        if !cluster.fresh {
            problems.push("the node that answered cannot reach a majority of control: what is shown comes from its cache".into());
        }
        if !cluster.formed {
            problems.push(format!(
                "the cluster is still forming: it needs {copies} running nodes, and {} have joined",
                nodes.len()
            ));
        }
        problems.extend(nodes.iter().flat_map(NodeStatus::problems));
        problems.extend(nodes.iter().filter_map(|node| node.lag(&nodes)));
        let replicas =
            nodes.iter().filter_map(|node| node.health.as_ref()).flat_map(|health| &health.replicas);
        let awaited: Vec<_> = replicas.flat_map(|replica| &replica.awaited).map(|id| NodeId(id.0)).collect();
        for node in nodes.iter().filter(|node| {
            node.health.as_ref().is_none_or(|health| !health.disk_healthy) && awaited.contains(&node.info.id)
        }) {
            let name = &node.info.member.name;
            problems.push(format!(
                "control replaces no other voter until {name} is back: if it is gone for good, destroy its data, \
                 then run `splitsum member remove {name}`"
            ));
        }
        problems.extend(nodes.iter().filter_map(|node| node.wait_after_reboot(&nodes)));
        problems.extend(nodes.iter().filter_map(|node| node.wait_after_absence(&nodes)));
        problems.extend(nodes.iter().filter_map(|node| node.remedy_for_old_pins(&groups)));
        let names = |is_listed: &dyn Fn(&GroupStatus) -> bool| {
            groups
                .iter()
                .filter(|group| is_listed(group))
                .map(|group| &*group.name)
                .collect::<Vec<_>>()
                .join(" ")
        };
        for (names, problem) in [
            (names(&|group| group.leader.is_none()), "no leader is known".into()),
            (
                names(&|group| group.leader.is_some() && group.in_service.len() < copies.count()),
                format!("fewer than {copies} replicas are in service"),
            ),
        ] {
            problems.extend((cluster.formed && !names.is_empty()).then(|| format!("{problem}: {names}")));
        }
        if cluster.formed && groups.iter().any(|group| group.lacks_majority(&nodes)) {
            problems.push(LOST_MAJORITY.into());
        }
        let mut alarms = ClusterAlarm::gather(
            nodes.iter().filter_map(|node| Some((&*node.info.member.name, &*node.health.as_ref()?.alarms))),
        );
        alarms.iter_mut().for_each(|alarm| alarm.name_a_task(&cluster.tasks));
        problems.extend(alarms.iter().map(ToString::to_string));
        let notes =
            [note_on_keys(&nodes), note_on_format(cluster.format, &nodes), note_on_zones(&groups, &nodes)];
        let notes = notes.into_iter().flatten().collect();
        Self {
            role: cluster.role,
            url: cluster.url,
            time: cluster.time,
            format: cluster.format,
            healthy: problems.is_empty(),
            problems,
            alarms,
            notes,
            nodes,
            groups,
            backlog,
            tasks: cluster.tasks,
            more_tasks: cluster.more_tasks,
        }
    }
}

/// A size, as a status shows it.
pub fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

/// Explains why a rebooted node waits for the `silent` ones, and gives the ways out, the safe one first.
pub fn waiting_for(silent: &str) -> String {
    format!(
        "it has rebooted, and must hear from {silent} to know that its disk is current. Start what is missing, with \
         an empty data_dir if the disk is lost: that loses nothing. If its keys are gone too, see `splitsum recover`"
    )
}

/// Names the nodes that keep their keys on the same device as their data.
fn note_on_keys(nodes: &[NodeStatus]) -> Option<String> {
    let exposed =
        nodes.iter().filter(|node| node.health.as_ref().is_some_and(|health| health.keys_share_data_device));
    let names: Vec<_> = exposed.map(|node| &*node.info.member.name).collect();
    (!names.is_empty()).then(|| {
        format!(
            "keys and data share a device on {}, so a copy of that disk can be decrypted: move keys_dir to another",
            names.join(", ")
        )
    })
}

/// Names the groups that one zone's loss would stop, in a cluster that has three zones.
fn note_on_zones(groups: &[GroupStatus], nodes: &[NodeStatus]) -> Option<String> {
    let zones = BTreeMap::from_iter(nodes.iter().map(|node| (node.info.id, &node.info.member.zone)));
    let exposed = groups.iter().filter(|group| {
        let voters = &group.info.nodes;
        let beside = |node| voters.iter().filter(|other| zones.get(other) == zones.get(node)).count();
        voters.iter().any(|node| beside(node) > voters.len() / 2)
    });
    let names = Vec::from_iter(exposed.map(|group| &*group.name));
    (BTreeSet::from_iter(zones.values()).len() >= 3 && !names.is_empty()).then(|| {
        format!(
            "the loss of one zone would stop these groups, until the other zones have more running nodes: {}",
            names.join(" ")
        )
    })
}

/// Names the nodes that a rise of the format version waits for.
fn note_on_format(format: Format, nodes: &[NodeStatus]) -> Option<String> {
    let agrees =
        |node: &&NodeStatus| node.health.as_ref().is_some_and(|health| health.offers_format > format);
    let names: Vec<_> =
        nodes.iter().filter(|node| !agrees(node)).map(|node| &*node.info.member.name).collect();
    (format < Format::LATEST && !names.is_empty()).then(|| {
        format!(
            "the format version stays at {format} while these nodes are silent, not upgraded, or run with \
             SPLITSUM_HOLD_FORMAT: {}",
            names.join(", ")
        )
    })
}

impl NodeStatus {
    /// Asks each member for its health, once. A member that does not answer gets an `error`.
    pub async fn ask_all(admin: &Admin, members: Vec<MemberInfo>) -> Vec<Self> {
        Self::ask_each(admin, members, &api::ReadHealthOf::default()).await
    }

    async fn ask_each(admin: &Admin, members: Vec<MemberInfo>, call: &api::ReadHealthOf) -> Vec<Self> {
        let ask = |info: MemberInfo| async move {
            let health = admin.call_node(&info.member.admin_url, call).await.and_then(|health| {
                anyhow::ensure!(health.node == info.id, "its admin address is not reachable from here");
                Ok(health)
            });
            NodeStatus { info, error: health.as_ref().err().map(ToString::to_string), health: health.ok() }
        };
        stream::iter(members).map(ask).buffered(NODES_AT_ONCE).collect().await
    }

    /// Names the groups in which this node, although it answers, is behind its leader.
    fn lag(&self, nodes: &[NodeStatus]) -> Option<String> {
        let replicas = nodes.iter().flat_map(|node| &node.health).flat_map(|health| &health.replicas);
        let lagging = replicas.filter(|replica| replica.behind.iter().any(|id| id.0 == self.info.id.0));
        let names = Vec::from_iter(lagging.map(|replica| state::GroupId(replica.group.0).to_string()));
        (self.health.is_some() && !names.is_empty())
            .then(|| format!("{}: it has yet to catch up in {}", self.info.member.name, names.join(" ")))
    }

    /// Says for whom this node's replicas wait, if they cannot finish their recovery.
    fn wait_after_reboot(&self, nodes: &[NodeStatus]) -> Option<String> {
        let silent =
            Vec::from_iter(self.health.as_ref()?.replicas.iter().flat_map(|replica| &replica.waits_for));
        let awaited = nodes.iter().filter(|node| silent.iter().any(|id| id.0 == node.info.id.0));
        let names = Vec::from_iter(awaited.map(|node| &*node.info.member.name));
        (!names.is_empty())
            .then(|| format!("{}: {}", self.info.member.name, waiting_for(&names.join(" and "))))
    }

    /// Says why this node, although it answers, is no help to groups that have no leader.
    fn wait_after_absence(&self, nodes: &[NodeStatus]) -> Option<String> {
        let replicas = nodes.iter().flat_map(|node| &node.health).flat_map(|health| &health.replicas);
        let mut excused = replicas
            .filter(|it| it.leader.is_none() && it.halted.is_none())
            .flat_map(|replica| &replica.excused);
        let runs = self.health.is_some() || self.error.as_deref() == Some(api::OUT_OF_TOUCH);
        (runs && excused.any(|id| id.0 == self.info.id.0)).then(|| {
            format!(
                "{}: its groups went on without it, and only a majority of the other nodes can take it back. Start those \
                 that are down, with an empty data_dir if the disk is lost. If the keys are gone too, see `splitsum recover`",
                self.info.member.name
            )
        })
    }

    /// A node trusts only the members that it has heard of. So one that was off while its partners were replaced, or
    /// whose keys were restored from before that, may have nobody left to hear of them from. IDs count up, which
    /// shows who joined later.
    fn remedy_for_old_pins(&self, groups: &[GroupStatus]) -> Option<String> {
        let control = groups.iter().find(|group| group.info.id == state::GroupId::CONTROL)?;
        let has_newer_voter = control.info.nodes.iter().any(|&voter| voter > self.info.id);
        let name = &self.info.member.name;
        (has_newer_voter && control.leader.is_some() && self.error.as_deref() == Some(api::OUT_OF_TOUCH)).then(|| {
            format!(
                "{name}: it trusts no node that joined while it was off, or since the backup of its keys: if this \
                 lasts, stop it, delete its folder, and `splitsum join` it again with the same name, host, port and zone"
            )
        })
    }

    fn problems(&self) -> Vec<String> {
        let name = &self.info.member.name;
        let mut problems: Vec<_> = self.error.iter().map(|error| format!("{name}: {error}")).collect();
        if let Some(health) = &self.health {
            // A mark that cannot be written puts the node out of service, as a failing disk does.
            if let Some(dir) = &health.full_mark_dir {
                problems.push(format!(
                    "{name}: its mark_dir {dir} has no room for new marks: free 1 MB there, and 100 inodes"
                ));
            } else if !health.disk_healthy {
                problems.push(format!(
                    "{name}: its disk is full, failing or hung, or it cannot write its witness"
                ));
            }
            problems.extend(health.slow_witness_ms.map(|ms| {
                format!(
                    "{name}: while a node is out of service, acknowledgements wait {ms} ms for its witness: bring that \
                     node back, or put this one's witness_dir on a faster disk"
                )
            }));
            problems.extend((!health.ready).then(|| format!("{name}: it is not ready")));
            problems.extend(health.replicas.iter().filter_map(|replica| {
                let group = state::GroupId(replica.group.0);
                Some(format!("{name}: its replica of {group} has halted: {}", replica.halted.as_ref()?))
            }));
        }
        problems
    }
}

impl GroupStatus {
    fn lacks_majority(&self, nodes: &[NodeStatus]) -> bool {
        let answering =
            nodes.iter().filter(|node| node.health.is_some() && self.info.nodes.contains(&node.info.id));
        self.leader.is_none() && answering.count() <= self.info.nodes.len() / 2
    }

    fn new(info: api::GroupInfo, nodes: &[NodeStatus]) -> Self {
        let replicas = nodes.iter().filter_map(|node| {
            let replica =
                node.health.as_ref()?.replicas.iter().find(|replica| replica.group.0 == info.id.0)?;
            Some((node.info.id, replica))
        });
        let newest = replicas.clone().filter_map(|(_, replica)| Some((replica.term, replica.leader?))).max();
        // A node that is cut off from its peers may still answer here.
        let behind =
            Vec::from_iter(replicas.clone().flat_map(|(_, replica)| &replica.behind).map(|id| NodeId(id.0)));
        let in_service = replicas
            .filter(|(node, _)| !behind.contains(node))
            .filter(|(_, replica)| !replica.recovering && replica.leader.is_some() == newest.is_some())
            .map(|(node, _)| node)
            .collect();
        Self { name: info.id.to_string(), leader: newest.map(|(_, node)| NodeId(node.0)), in_service, info }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_group_whose_majority_shares_a_zone_is_noted_if_the_cluster_has_three() {
        let is_noted = |zones: &str, copies: u32| {
            let node = |(id, zone): (u32, char)| {
                let member = json!({"name": "", "zone": zone, "address": "", "url": "", "admin_url": ""});
                let info = MemberInfo {
                    id: NodeId(id),
                    member: from_value(member).unwrap(),
                    duty: api::Duty::Spare,
                };
                NodeStatus { info, health: None, error: None }
            };
            let (id, nodes) = (state::GroupId::CONTROL, (1..=copies).map(NodeId).collect());
            let info = api::GroupInfo { id, kind: id.kind(), stage: "settled".into(), nodes, dormant: false };
            let nodes = Vec::from_iter((1..).zip(zones.chars()).map(node));
            note_on_zones(&[GroupStatus::new(info, &nodes)], &nodes).is_some()
        };
        assert!(is_noted("abac", 3) && is_noted("aaabc", 5));
        assert!(!is_noted("abca", 3) && !is_noted("abab", 3) && !is_noted("aabbc", 5));
    }
}
