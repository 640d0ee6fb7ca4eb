//! `splitsum status`.

mod outlook;

use anyhow::Result;
use futures::{StreamExt, future::join, stream};
use node::admin::{
    Admin,
    api::{self, Health, MemberInfo},
};
use serde::Serialize;
use state::{GroupKind, NodeId};

use self::outlook::Outlook;
use super::{Operator, print};

/// Each node that is asked reads control.
const NODES_AT_ONCE: usize = 64;

/// Show a cluster's nodes, groups, backlog and alarms.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: Operator,
}

#[derive(Serialize)]
struct Status {
    role: dap::Role,
    url: String,
    time: Option<dap::Time>,
    healthy: bool,
    /// Everything that is wrong, alarms included.
    problems: Vec<String>,
    nodes: Vec<NodeStatus>,
    groups: Vec<GroupStatus>,
    backlog: Vec<api::LaneBacklog>,
    /// Where the backlog is heading. Absent while the lanes keep up.
    outlook: Option<Outlook>,
    tasks: Vec<api::TaskInfo>,
}

#[derive(Serialize)]
struct NodeStatus {
    #[serde(flatten)]
    info: MemberInfo,
    #[serde(flatten)]
    health: Option<Health>,
    /// Why it gave no answer.
    error: Option<String>,
}

#[derive(Serialize)]
struct GroupStatus {
    name: String,
    #[serde(flatten)]
    info: api::GroupInfo,
    leader: Option<NodeId>,
    /// The nodes that answered, and whose replicas are full members.
    in_service: Vec<NodeId>,
}

pub async fn run(Args { operator }: Args) -> Result<()> {
    operator.report(&Status::gather(&operator.admin()?).await?, Status::describe)
}

impl Status {
    async fn gather(admin: &Admin) -> Result<Self> {
        let cluster = admin.call(&api::Describe {}).await?;
        let ask = |info: MemberInfo| async move {
            let health =
                admin.call_node(&info.member.admin_url, &api::ReadHealth {}).await.and_then(|health| {
                    anyhow::ensure!(health.node == info.id, "its admin address is not reachable from here");
                    Ok(health)
                });
            NodeStatus { info, error: health.as_ref().err().map(ToString::to_string), health: health.ok() }
        };
        let (nodes, backlog) = join(
            stream::iter(cluster.members).map(ask).buffered(NODES_AT_ONCE).collect::<Vec<_>>(),
            admin.call(&api::ReadBacklog {}),
        )
        .await;
        let groups: Vec<_> = cluster.groups.into_iter().map(|info| GroupStatus::new(info, &nodes)).collect();

        let backlog = backlog?;
        let outlook = Outlook::measure(admin, cluster.time, &backlog, &nodes, &groups).await?;

        let mut problems = Vec::new();
        if !cluster.fresh {
            problems.push("control has no majority: what is shown comes from one node's cache".into());
        }
        if !cluster.formed {
            problems.push(format!(
                "the cluster is still forming: it needs three running nodes, and {} have joined",
                nodes.len()
            ));
        }
        problems.extend(nodes.iter().flat_map(NodeStatus::problems));
        let names = |is_listed: fn(&GroupStatus) -> bool| {
            groups
                .iter()
                .filter(|group| is_listed(group))
                .map(|group| &*group.name)
                .collect::<Vec<_>>()
                .join(" ")
        };
        for (names, problem) in [
            (names(|group| group.leader.is_none()), "no leader is known"),
            (
                names(|group| group.leader.is_some() && group.in_service.len() < 3),
                "fewer than three replicas are in service",
            ),
        ] {
            problems.extend((cluster.formed && !names.is_empty()).then(|| format!("{problem}: {names}")));
        }
        let (role, url, time, tasks) = (cluster.role, cluster.url, cluster.time, cluster.tasks);
        Ok(Self {
            role,
            url,
            time,
            healthy: problems.is_empty(),
            problems,
            nodes,
            groups,
            backlog,
            outlook,
            tasks,
        })
    }

    fn describe(&self) -> String {
        let count = |kind| self.groups.iter().filter(|group| group.info.kind == kind).count();
        let moving = self.groups.iter().filter(|group| group.info.stage == "moving").count();
        let mut text = format!(
            "{} cluster at {}: {}\n\n{}\ngroups   control, {} lanes and {} shards; {moving} moving\ntasks    {}\n",
            self.role,
            self.url,
            if self.healthy { "healthy" } else { "NEEDS ATTENTION" },
            print::table(
                ["node", "zone", "url", "state", "version", "replicas", "leads", "log", "room"],
                self.nodes.iter().map(|node| self.cells(node))
            ),
            count(GroupKind::Lane),
            count(GroupKind::Shard),
            self.tasks.iter().map(|info| &*info.task.name).collect::<Vec<_>>().join(", "),
        );
        if self.role == dap::Role::Leader {
            text += &format!("backlog  {}\n", self.describe_backlog());
        }
        if let Some(outlook) = &self.outlook {
            text += &format!("outlook  {outlook}\n");
        }
        self.problems.iter().fold(text + "\n", |text, problem| format!("{text}! {problem}\n"))
    }

    fn cells(&self, NodeStatus { info, health, .. }: &NodeStatus) -> [String; 9] {
        let of = |cell: fn(&Health) -> String| health.as_ref().map_or("-".into(), cell);
        let state = match (health, info.duty) {
            (None, _) => "no answer",
            (Some(health), _) if !health.ready => "not ready",
            (_, api::Duty::Draining) => "draining",
            (_, api::Duty::Drained) => "drained",
            _ => "ready",
        };
        [
            info.member.name.clone(),
            info.member.zone.clone(),
            info.member.url.clone(),
            state.into(),
            of(|health| health.version.clone()),
            of(|health| health.replicas.len().to_string()),
            self.groups.iter().filter(|group| group.leader == Some(info.id)).count().to_string(),
            of(|health| megabytes(health.replicas.iter().map(|replica| replica.log_bytes).sum())),
            of(|health| {
                health.room_bytes.map_or("-".into(), |bytes| format!("{:.1} GB", bytes as f64 / 1e9))
            }),
        ]
    }

    fn describe_backlog(&self) -> String {
        let known = || self.backlog.iter().filter_map(|lane| lane.waiting);
        let reports: u64 = known().map(|waiting| waiting.reports).sum();
        let mut text =
            format!("{reports} reports, {}", megabytes(known().map(|waiting| waiting.bytes).sum()));
        if let Some((since, now)) = known().filter_map(|waiting| waiting.since).min().zip(self.time) {
            text += &format!("; the oldest has waited {} s", now.0.saturating_sub(since.0));
        }
        match self.backlog.len() - known().count() {
            0 => text,
            silent => format!("{text}; {silent} lanes did not answer"),
        }
    }
}

impl NodeStatus {
    fn problems(&self) -> Vec<String> {
        let name = &self.info.member.name;
        let mut problems: Vec<_> = self.error.iter().map(|error| format!("{name}: {error}")).collect();
        if let Some(health) = &self.health {
            problems
                .extend((!health.disk_healthy).then(|| format!("{name}: its disk is full, failing or hung")));
            problems.extend(health.alarms.iter().map(|alarm| {
                let task = alarm.task.as_ref().map_or(String::new(), |task| format!(" for {task}"));
                let kind = serde_json::json!(alarm.kind);
                // The other operator wrote part of the detail.
                let detail = alarm.detail.replace(char::is_control, " ");
                format!("{name}: alarm {}{task}: {detail}", kind.as_str().unwrap_or_default())
            }));
        }
        problems
    }
}

impl GroupStatus {
    fn new(info: api::GroupInfo, nodes: &[NodeStatus]) -> Self {
        let replicas = nodes.iter().filter_map(|node| {
            let replica =
                node.health.as_ref()?.replicas.iter().find(|replica| replica.group.0 == info.id.0)?;
            Some((node.info.id, replica))
        });
        let newest = replicas.clone().filter_map(|(_, replica)| Some((replica.term, replica.leader?))).max();
        let in_service = replicas.filter(|(_, replica)| !replica.recovering).map(|(node, _)| node).collect();
        Self { name: info.id.to_string(), leader: newest.map(|(_, node)| NodeId(node.0)), in_service, info }
    }
}

fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}
