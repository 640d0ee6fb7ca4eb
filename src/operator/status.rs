//! `splitsum status`: prints a cluster's health, as its nodes report it.

use admin::{
    api::{self, Health},
    forecast::Forecast,
    status::{NodeStatus, Status, megabytes},
};
use anyhow::{Result, ensure};
use serde::Serialize;
use state::GroupKind;

use crate::{
    operator::{Operator, task::filter::Conditions},
    print,
};

/// Show a cluster's nodes, groups, backlog and alarms.
///
/// With conditions on tasks, it leaves out the other tasks, and the alarms that concern only those.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    operator: Operator,
    #[command(flatten)]
    tasks: Conditions,
    /// Exit with 1 unless the cluster is healthy
    #[arg(long)]
    check: bool,
}

/// What `--json` prints.
#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: Status,
    /// Where the backlog is heading. Absent while the lanes keep up.
    #[serde(rename = "outlook")]
    forecast: Option<Forecast>,
}

pub(crate) async fn run(Args { operator, tasks, check }: Args) -> Result<()> {
    let admin = operator.admin()?;
    let tasks = tasks.into_filter();
    let status = Status::gather_about(&admin, tasks.clone()).await?;
    // A mistyped name would hide every task's alarms.
    ensure!(
        tasks.is_none() || !status.tasks.is_empty(),
        "no task meets these conditions: see `splitsum task list`"
    );
    let forecast = Forecast::measure(&admin, &status).await?;
    operator.outgrow_founder(&admin).await;
    let is_healthy = status.healthy;
    operator.report(&Report { status, forecast }, describe)?;
    ensure!(is_healthy || !check, "the cluster is not healthy");
    Ok(())
}

fn describe(Report { status, forecast }: &Report) -> String {
    let count = |kind| status.groups.iter().filter(|group| group.info.kind == kind).count();
    let moving = status.groups.iter().filter(|group| group.info.stage == "moving").count();
    let mut text = format!(
        "{} cluster at {}: {}\n\n{}\ngroups   control, {} lanes and {} shards; {moving} moving\ntasks    {}\n",
        status.role,
        status.url,
        if status.healthy { "healthy" } else { "NEEDS ATTENTION" },
        print::table(
            ["node", "zone", "url", "state", "version", "replicas", "leads", "log", "room"],
            status.nodes.iter().map(|node| cells(status, node))
        ),
        count(GroupKind::Lane),
        count(GroupKind::Shard),
        describe_tasks(status),
    );
    if status.role == dap::Role::Leader {
        text += &format!("backlog  {}\n", describe_backlog(status));
    }
    if let Some(forecast) = forecast {
        text += &format!("outlook  {forecast}\n");
    }
    for note in &status.notes {
        text += &format!("note     {note}\n");
    }
    text += "\n";
    for problem in &status.problems[..status.problems.len() - status.alarms.len()] {
        text += &format!("! {problem}\n");
    }
    for alarm in &status.alarms {
        text += &format!("! {}\n  where   {}\n", alarm.summary(), alarm.heading());
        text += &format!("  detail  {}\n  to do   {}\n", alarm.detail, alarm.advice);
    }
    text
}

fn cells(status: &Status, NodeStatus { info, health, .. }: &NodeStatus) -> [String; 9] {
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
        status.groups.iter().filter(|group| group.leader == Some(info.id)).count().to_string(),
        of(|health| megabytes(health.replicas.iter().map(|replica| replica.log_bytes).sum())),
        of(|health| health.room_bytes.map_or("-".into(), |bytes| format!("{:.1} GB", bytes as f64 / 1e9))),
    ]
}

fn describe_tasks(status: &Status) -> String {
    const MOST_NAMED: usize = 20;
    let whole = |info: &admin::api::TaskInfo| dap::SliceName::of(&info.task.name).whole();
    let runs = Vec::from_iter(
        status.tasks.chunk_by(|a, b| a.task.name != b.task.name && whole(a) == whole(b)).take(MOST_NAMED),
    );
    let names = Vec::from_iter(runs.iter().map(|run| match run {
        [only] => only.task.name.clone(),
        slices => format!("{} ({} slices)", whole(&slices[0]), slices.len()),
    }));
    match status.tasks.len() + status.more_tasks - runs.iter().map(|run| run.len()).sum::<usize>() {
        0 => names.join(", "),
        more => format!("{} and {more} more", names.join(", ")),
    }
}

fn describe_backlog(status: &Status) -> String {
    let known = || status.backlog.iter().filter_map(|lane| lane.waiting);
    let reports: u64 = known().map(|waiting| waiting.reports).sum();
    let mut text = format!("{reports} reports, {}", megabytes(known().map(|waiting| waiting.bytes).sum()));
    if let Some((since, now)) = known().filter_map(|waiting| waiting.since).min().zip(status.time) {
        text += &format!("; the oldest has waited {} s", now.0.saturating_sub(since.0));
    }
    match status.backlog.len() - known().count() {
        0 => text,
        silent => format!("{text}; {silent} lanes did not answer"),
    }
}
