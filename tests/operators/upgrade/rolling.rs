//! A rolling upgrade from the last release, which is built from this repository's history.
//!
//! `SPLITSUM_RELEASED` names a binary to use instead, and `SPLITSUM_RATE` sets the reports a second.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::LazyLock,
    time::Duration,
};

use admin::{api, status::Status};
use dap::{Interval, Role, Time};
use futures::future::{join_all, try_join_all};
use lab::{
    fleet::{Fleet, Mode, Plan, Summary, When},
    local::{Local, LocalNode, Operator},
};
use rustix::process::{Pid, Signal, kill_process};
use state::{Format, GroupKind};

use crate::{Clusters, PATIENCE, SPLITSUM, common, eventually};

const TASKS: [&str; 2] = ["page-load", "errors-09"];

/// The last release's binary.
static RELEASED: LazyLock<PathBuf> =
    LazyLock::new(|| std::env::var_os("SPLITSUM_RELEASED").map_or_else(build_release, PathBuf::from));

/// What a node runs.
#[derive(Clone, Copy)]
enum Build {
    Released,
    /// Today's code, holding the format version back.
    Holding,
    Current,
}

struct Upgrade {
    clusters: Clusters,
    released: PathBuf,
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "builds the last release, and takes minutes"]
async fn the_leader_and_then_the_helper_upgrade_under_load_and_lose_nothing() {
    go_forward_back_and_forward_again(Role::Leader).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "builds the last release, and takes minutes"]
async fn the_helper_and_then_the_leader_upgrade_under_load_and_lose_nothing() {
    go_forward_back_and_forward_again(Role::Helper).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "builds the last release, and takes a minute"]
async fn a_collect_that_is_stopped_leaves_no_request_and_one_that_is_killed_closes_nothing_before_the_raise()
{
    let upgrade = Upgrade::from_release().await;
    let leader = &upgrade.clusters.local.leader;
    let leaves_none = async |task: &str, hour: Time| {
        let list = api::ListRequests { task: task.into() };
        let requests = async || leader.admin().unwrap().call(&list).await.unwrap().len();
        let before = requests().await;
        let is_listed = async || requests().await > before;
        let follow = format!("--at {} --follow {task}.position", client::now().minus(3600).0);
        let once = format!("--at {} --json", hour.0);
        for (options, signal) in [(&once, Signal::TERM), (&follow, Signal::TERM), (&once, Signal::KILL)] {
            let line = format!("collect --dir . {task} {options}");
            let mut collect = tokio::process::Command::from(common::command(upgrade.clusters.dir(), &line));
            let mut collect = collect.kill_on_drop(true).spawn().unwrap();
            eventually("the request is listed", is_listed).await;
            kill_process(Pid::from_raw(collect.id().unwrap().cast_signed()).unwrap(), signal).unwrap();
            collect.wait().await.unwrap();
            assert!(signal == Signal::KILL || !is_listed().await, "`{line}` has left its request");
        }
    };
    let closes_nothing = async |hour: Time| {
        join_all(TASKS.map(|task| leaves_none(task, hour))).await;
        // The first reports fill the batch that the killed command has asked for, and the later ones must still be taken.
        for pause in [10, 5] {
            tokio::time::sleep(Duration::from_secs(pause)).await;
            let fleet =
                Fleet::start(Plan { installs: Some(100), ..plan(&upgrade.clusters.local, hour) }).await;
            let summary = fleet.unwrap().finish().await.unwrap();
            assert_eq!(summary.accepted, summary.sent, "{:?}", summary.failures);
        }
    };
    closes_nothing(client::now().minus(2 * 3600)).await;
    for node in &leader.nodes {
        upgrade.restart(leader, node, Build::Holding).await;
    }
    closes_nothing(client::now().minus(3 * 3600)).await;
}

async fn go_forward_back_and_forward_again(first: Role) {
    let upgrade = Upgrade::from_release().await;
    let local = &upgrade.clusters.local;
    let [collected_hour, open_hour] = [48, 2].map(|hours| client::now().minus(hours * 3600));
    let early = Fleet::start(Plan { installs: Some(2000), ..plan(local, collected_hour) }).await.unwrap();
    let early = early.finish().await.unwrap();
    let old_results = collect(local, &early).await;

    // Late reports give the backlog many buckets, none of which is the collected one.
    let steady = Plan { late_share: 0.1, late_span: Duration::from_secs(86_400), ..plan(local, open_hour) };
    let steady = Fleet::start(steady).await.unwrap();
    let mut sides = [(&local.leader, &local.helper), (&local.helper, &local.leader)];
    if first == Role::Helper {
        sides.reverse();
    }
    for (side, other) in sides {
        // Each build reads what the other wrote: log entries, checkpoints, and snapshots for an empty disk.
        for node in &side.nodes {
            upgrade.restart(side, node, Build::Holding).await;
        }
        await_checkpoints(side).await;
        upgrade.restart(side, &side.nodes[0], Build::Released).await;
        side.nodes[1].stop().await.unwrap();
        fs::remove_dir_all(&side.nodes[1].data_dir).unwrap();
        upgrade.restart(side, &side.nodes[1], Build::Released).await;
        upgrade.restart(side, &side.nodes[2], Build::Released).await;

        // The released build makes the backlog and the open jobs, and the version is raised with them in place.
        let is_leader = side.url == local.leader.url;
        if is_leader {
            other.nodes.iter().for_each(|node| node.pause().unwrap());
            eventually("every task has open jobs", async || has_open_jobs(side).await).await;
        }
        for node in &side.nodes {
            assert_eq!(status(side).await.format, Format::PREVIOUS);
            upgrade.restart(side, node, Build::Current).await;
        }
        eventually("the version is raised", async || status(side).await.format == Format::LATEST).await;
        if is_leader {
            assert!(has_open_jobs(side).await);
            other.nodes.iter().for_each(|node| node.resume().unwrap());
        }
        upgrade.cannot_go_back(side, &side.nodes[2]).await;
    }

    steady.stop();
    let steady = steady.finish().await.unwrap();
    eprintln!(
        "{} reports; {:.2}% accepted at the first try",
        steady.sent,
        100.0 * steady.first_try_acceptance
    );
    collect(local, &steady).await;
    assert_eq!(collect(local, &early).await, old_results);
}

#[test]
#[ignore = "builds the last release, and takes a minute"]
fn a_control_that_is_recovered_before_the_format_is_raised_uses_no_number_again() {
    assert_case_passes("recover-forgets-tasks", "held");
}

#[test]
#[ignore = "builds the last release, and takes a minute"]
fn a_control_that_is_recovered_before_the_format_is_raised_goes_on_collecting() {
    assert_case_passes("recover-forgets-tasks", "seals");
}

#[test]
#[ignore = "builds the last release, and takes minutes"]
fn a_checkpoint_that_was_harmed_under_the_last_release_changes_no_total() {
    assert_case_passes("harmed-before-the-upgrade", "released");
}

#[test]
#[ignore = "builds the last release"]
fn a_loan_between_upgraded_nodes_leaves_the_way_back_open() {
    assert_case_passes("way-back-after-a-loan", "released");
}

#[test]
#[ignore = "builds the last release"]
fn a_node_of_the_last_release_lends_to_an_upgraded_one() {
    assert_case_passes("way-back-after-a-loan", "old-lender");
}

#[test]
#[ignore = "builds the last release"]
fn a_node_of_the_last_release_borrows_from_an_upgraded_one() {
    assert_case_passes("way-back-after-a-loan", "old-borrower");
}

#[test]
#[ignore = "builds the last release"]
fn recover_does_not_overrule_a_survivor_of_the_last_release_that_has_rebooted() {
    assert_case_passes("recover-rebooted-survivor", "released");
}

#[test]
#[ignore = "builds the last release"]
fn a_control_that_is_recovered_beside_the_last_release_uses_no_number_again() {
    assert_case_passes("recover-forgets-tasks", "mixed");
}

#[test]
#[ignore = "builds the last release"]
fn a_leader_of_the_last_release_is_asked_early_for_an_imported_task() {
    assert_case_passes("collect-early-is-never-asked", "released");
}

#[test]
#[ignore = "builds the last release"]
fn the_join_of_the_last_release_is_refused_once_the_format_is_raised() {
    assert_case_passes("old-join-is-refused", "released");
}

#[test]
#[ignore = "builds the last release"]
fn the_join_of_the_last_release_is_refused_if_the_format_is_raised_while_it_is_under_way() {
    assert_case_passes("old-join-is-refused", "during");
}

#[test]
#[ignore = "builds the last release, and takes a minute"]
fn a_node_that_was_presumed_lost_keeps_its_replicas_beside_the_last_release() {
    assert_case_passes("presumed-in-a-mixed-cluster", "released");
}

#[test]
#[ignore = "builds the last release, and takes a minute"]
fn the_last_releases_backups_positions_and_unfinished_uploads_carry_on() {
    assert_case_passes("files-of-the-last-release", "released");
}

#[test]
#[ignore = "builds the last release, and takes minutes"]
fn a_prune_that_needs_room_replaces_a_task_at_the_last_release() {
    assert_case_passes("prune-finds-no-room-before-the-upgrade", "released");
}

#[test]
#[ignore = "builds the last release, and takes minutes"]
fn a_leader_hears_the_end_of_a_helper_of_the_last_release() {
    assert_case_passes("end-unheard-without-control", "released");
}

#[test]
#[ignore = "builds the last release, and takes a minute"]
fn an_end_at_a_half_upgraded_helper_loses_no_acknowledged_report() {
    assert_case_passes("end-in-a-mixed-helper-drops-reports", "released");
}

#[test]
#[ignore = "builds the last release"]
fn an_upgraded_helper_ends_a_task_at_a_leader_of_the_last_release() {
    assert_case_passes("upgraded-helper-cannot-end-a-task", "released");
}

#[test]
#[ignore = "builds the last release"]
fn a_command_of_the_last_release_that_fails_at_the_new_format_changes_nothing() {
    assert_case_passes("old-command-fails-but-acts", "released");
}

#[test]
#[ignore = "builds the last release, and takes a minute"]
fn a_leader_of_the_last_release_gives_up_a_bucket_that_its_restored_helper_has_lost() {
    assert_case_passes("old-leader-waits-for-a-lost-bucket", "released");
}

#[test]
#[ignore = "builds the last release, and takes two minutes"]
fn a_move_that_began_before_the_upgrade_is_called_off_without_a_loss() {
    assert_case_passes("old-restore-wipes-sums-after-an-upgrade", "released");
}

#[test]
#[ignore = "builds the last release, and takes two minutes"]
fn a_move_of_0_7_0_holds_and_its_leaders_can_be_handed_the_task() {
    assert_case_passes("move-outlasts-an-upgrade", "released");
}

#[test]
#[ignore = "builds the last release, and takes a minute"]
fn a_task_that_had_an_end_before_the_upgrade_can_be_handed_over() {
    assert_case_passes("ending-task-cannot-be-handed-over", "released");
}

#[test]
#[ignore = "builds the last release, and takes minutes"]
fn a_machines_snapshot_from_before_its_upgrade_undoes_no_commit() {
    assert_case_passes("snapshot-from-before-the-upgrade", "released");
}

#[test]
#[ignore = "builds the last release, and takes minutes"]
fn a_task_that_is_over_the_limit_on_open_sums_goes_on_after_an_upgrade() {
    assert_case_passes("proposal-skips-the-limit-on-sums", "released");
}

/// Runs a script of `tests/cases`, in a mode that needs the last release.
fn assert_case_passes(name: &str, mode: &str) {
    let mut run = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases/run"));
    run.args([SPLITSUM, "--passing", name, mode]).env("SPLITSUM_RELEASED", &*RELEASED);
    // The output is not captured, so that a second try shows even if it passes.
    assert!(run.status().unwrap().success(), "{name} {mode} did not pass");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "builds the last release, and uploads half a million reports"]
async fn a_ledger_that_is_too_long_for_one_reply_is_read_whole() {
    const ROWS: u64 = 600_000;
    // No new task may have so many buckets open at once, but one from release 0.7.0 keeps them.
    let task = crate::sum_task("sums", 18).replace("\"1h\"", "\"1s\"");
    let clusters = &Upgrade::with_tasks(RELEASED.with_file_name("splitsum-0.7.0"), &task).clusters;
    let sides = [&clusters.local.leader, &clusters.local.helper];
    let nodes = || sides.iter().flat_map(|side| &side.nodes);
    try_join_all(nodes().map(LocalNode::stop)).await.unwrap();
    try_join_all(nodes().map(|node| node.start(SPLITSUM.as_ref()))).await.unwrap();
    let http = common::http(&clusters.local);
    try_join_all(nodes().map(|node| node.ready(&http))).await.unwrap();
    let client = clusters.local.client("sums").unwrap();
    let sharder = crypto::Sharder::for_keys(client.task(), client.sharder().await.unwrap().keys()).unwrap();
    let now = client::now();
    for ages in Vec::from_iter(0..ROWS).chunks(10_000) {
        let item = |&age| (dap::ReportId(rand::random()), now.minus(age), client::Measurement::Sum(1));
        let items = Vec::from_iter(ages.iter().map(item));
        let reports = items.iter().zip(sharder.reports(&items).unwrap());
        let reports = reports.map(|(&(id, ..), bytes)| client::SealedReport { id, bytes: bytes.into() });
        assert!(client.send(&Vec::from_iter(reports)).await.iter().all(Result::is_ok));
    }
    let serde_json::Value::Array(rows) = clusters.json(&clusters.local.leader, "ledger sums").await else {
        panic!()
    };
    assert!(rows.iter().map(|row| row["start"].as_u64().unwrap()).eq(now.0 + 1 - ROWS..=now.0));
}

impl Upgrade {
    async fn from_release() -> Self {
        // The stock tasks as the release has them.
        let tasks = [
            ("page-load", 18, "'histogram', length = 32, chunk_length = 6"),
            ("errors", 18, "'sumvec', length = 8, max = 255, chunk_length = 10"),
            ("page-load-09", 9, "'histogram', length = 32"),
            ("errors-09", 9, "'sumvec', length = 8, max = 255"),
        ];
        let rest = "time_precision = '1h'\nmin_batch_size = 1\n";
        let tasks = String::from_iter(tasks.map(|(name, dap, vdaf)| {
            format!("[[task]]\nname = '{name}'\ndap = {dap}\nvdaf = {{ type = {vdaf} }}\n{rest}")
        }));
        Self::with_tasks(RELEASED.clone(), &tasks)
    }

    fn with_tasks(released: PathBuf, tasks: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, tasks).unwrap();
        let mut up = Command::new(&released);
        succeed(up.args(["local", "up", "--dir"]).arg(folder.path()).arg("--tasks").arg(file.path()));
        Self { clusters: Clusters::adopt(folder), released }
    }

    /// Follows the manual: one node at a time, and the next only when every group is whole again.
    async fn restart(&self, side: &Operator, node: &LocalNode, build: Build) {
        node.stop().await.unwrap();
        match build {
            Build::Released => node.start(&self.released).await,
            Build::Holding => {
                node.start_with(SPLITSUM.as_ref(), &[("SPLITSUM_HOLD_FORMAT", "1".into())]).await
            }
            Build::Current => node.start(SPLITSUM.as_ref()).await,
        }
        .unwrap();
        node.ready(&common::http(&self.clusters.local)).await.unwrap();
        eventually("every group has three replicas", async || {
            status(side)
                .await
                .groups
                .iter()
                .all(|group| group.leader.is_some() && group.in_service.len() == 3)
        })
        .await;
    }

    async fn cannot_go_back(&self, side: &Operator, node: &LocalNode) {
        node.stop().await.unwrap();
        let mut start = Command::new(&self.released);
        start.args(["node", "--config"]).arg(&node.config);
        let refusal = tokio::time::timeout(PATIENCE, common::output(start)).await.expect("it does not run");
        let said = String::from_utf8_lossy(&refusal.stderr);
        let why =
            format!("is in format {}, and this release reads format {}", Format::LATEST, Format::PREVIOUS);
        assert!(said.contains(&why), "{said}");

        // With an empty disk it starts, and the members shut it out.
        let aside = node.data_dir.with_extension("aside");
        fs::rename(&node.data_dir, &aside).unwrap();
        node.start(&self.released).await.unwrap();
        let says_why = |member: &LocalNode| {
            fs::read_to_string(&member.log).unwrap().contains("too old for this cluster")
        };
        eventually("a member refuses it", async || side.nodes.iter().any(says_why)).await;
        node.kill().await.unwrap();
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(&aside, &node.data_dir).unwrap();
        self.restart(side, node, Build::Current).await;
    }
}

fn build_release() -> PathBuf {
    let mut build = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("tools/release/build-last.sh"));
    let built = build.arg(env!("CARGO_TARGET_TMPDIR")).stderr(Stdio::inherit()).output().unwrap();
    assert!(built.status.success(), "the last release does not build");
    String::from_utf8(built.stdout).unwrap().trim_end().into()
}

fn succeed(command: &mut Command) {
    assert!(command.stdout(Stdio::null()).status().unwrap().success(), "{command:?} failed");
}

fn plan(local: &Local, time: Time) -> Plan {
    let rate = std::env::var("SPLITSUM_RATE").map_or(1000.0, |rate| rate.parse().unwrap());
    Plan {
        rate,
        when: When::At(time),
        invalid_share: 0.01,
        repeat_share: 0.01,
        workers: Mode::Pooled.default_workers(rate),
        ..local.plan(&TASKS).unwrap()
    }
}

/// Collects every bucket that the fleet used, and checks each against the truth.
async fn collect(local: &Local, summary: &Summary) -> Vec<client::Batch> {
    assert_eq!(summary.accepted, summary.sent, "{:?}", summary.failures);
    let mut batches = Vec::new();
    for task in TASKS {
        let collector = local.collector(task).unwrap();
        for (bucket, truth) in summary.buckets(collector.task()) {
            batches.push(collector.collect(Interval::of(bucket), 2 * PATIENCE).await.unwrap());
            truth.check(batches.last().unwrap()).unwrap();
        }
    }
    assert!(batches.len() >= TASKS.len());
    batches
}

async fn status(side: &Operator) -> Status {
    Status::gather(&side.admin().unwrap()).await.unwrap()
}

async fn has_open_jobs(leader: &Operator) -> bool {
    let admin = leader.admin().unwrap();
    let jobs = TASKS.map(async |task| admin.call(&api::ListJobs { task: task.into() }).await);
    futures::future::join_all(jobs).await.into_iter().all(|jobs| jobs.is_ok_and(|jobs| !jobs.is_empty()))
}

/// Waits until every node has written a new checkpoint of each kind of group that it holds.
async fn await_checkpoints(side: &Operator) {
    let list = |node: &LocalNode| -> BTreeSet<(u64, PathBuf)> {
        let groups = fs::read_dir(node.data_dir.join("groups")).unwrap().flatten();
        let of_group = |group: fs::DirEntry| {
            let id = group.file_name().to_str().unwrap().parse().unwrap();
            let checkpoints = fs::read_dir(group.path().join("checkpoints")).into_iter().flatten().flatten();
            checkpoints.map(move |checkpoint| (id, checkpoint.path()))
        };
        groups.flat_map(of_group).collect()
    };
    let kinds = |checkpoints: &BTreeSet<(u64, PathBuf)>| {
        let has = |kind| checkpoints.iter().any(|&(id, _)| state::GroupId(id).kind() == kind);
        [GroupKind::Control, GroupKind::Shard, GroupKind::Lane].map(has)
    };
    let wanted = [true, true, status(side).await.role == dap::Role::Leader];
    for (node, before) in side.nodes.iter().map(|node| (node, list(node))).collect::<Vec<_>>() {
        eventually("it takes checkpoints", async || kinds(&(&list(node) - &before)) == wanted).await;
    }
}
