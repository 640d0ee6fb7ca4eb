use admin::api::ReadBacklog;
use dap::{Interval, Role};
use lab::fleet::{Fleet, Plan};

use crate::{Clusters, PATIENCE, SPLITSUM, eventually};

const TASKS: [&str; 2] = ["page-load", "errors-09"];

#[tokio::test(flavor = "multi_thread")]
async fn totals_are_exact_after_a_node_is_killed_on_each_side() {
    let clusters = Clusters::up().await;
    let fleet = Fleet::start(clusters.plan(&TASKS, 20_000, 6_000.0)).await.unwrap();
    eventually("the load is well under way", async || fleet.progress().accepted > 15_000).await;
    // The first node of each side also leads control.
    for role in [Role::Leader, Role::Helper] {
        clusters.local.operator(role).nodes[0].kill().await.unwrap();
    }
    let summary = fleet.finish().await.unwrap();
    for name in TASKS {
        clusters.assert_exact(name, &summary).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "the outage lasts a minute"]
async fn uploads_succeed_and_totals_are_exact_when_the_whole_helper_is_down_for_a_minute() {
    let clusters = Clusters::up().await;
    let fleet = Fleet::start(clusters.plan(&TASKS, 105_000, 3_000.0)).await.unwrap();
    eventually("the load is under way", async || fleet.progress().accepted > 10_000).await;
    for node in &clusters.local.helper.nodes {
        node.kill().await.unwrap();
    }
    let went_down = fleet.progress().elapsed.as_secs();
    eventually("a minute has passed", async || fleet.progress().elapsed.as_secs() > went_down + 60).await;
    assert!(clusters.ledger(Role::Leader, TASKS[0]).await.counts.pending > 60_000);
    for node in &clusters.local.helper.nodes {
        clusters.local.start(SPLITSUM.as_ref(), &node.name).await.unwrap();
    }
    let summary = fleet.finish().await.unwrap();
    assert_eq!(summary.first_try_acceptance, 1.0, "{:?}", summary.failures);
    for name in TASKS {
        clusters.assert_exact(name, &summary).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "the outage lasts 45 seconds"]
async fn a_backlog_drains_while_late_reports_keep_coming() {
    let clusters = Clusters::up().await;
    let plan = Plan { installs: None, late_share: 3.0 / 8.0, ..clusters.plan(&TASKS[..1], 0, 8_000.0) };
    let (fleet, admin) = (Fleet::start(plan).await.unwrap(), clusters.local.leader.admin().unwrap());
    let pending = async || {
        let lanes = admin.call(&ReadBacklog {}).await.unwrap();
        lanes.iter().map(|lane| Some(lane.waiting?.reports)).sum::<Option<u64>>()
    };
    eventually("the load is under way", async || fleet.progress().accepted > 10_000).await;
    for node in &clusters.local.helper.nodes {
        node.kill().await.unwrap();
    }
    eventually("45 seconds of reports are waiting", async || pending().await > Some(360_000)).await;
    for node in &clusters.local.helper.nodes {
        clusters.local.start(SPLITSUM.as_ref(), &node.name).await.unwrap();
    }
    eventually("the backlog has drained", async || pending().await.is_some_and(|reports| reports < 24_000))
        .await;
    fleet.stop();
    let (summary, task) = (fleet.finish().await.unwrap(), clusters.task(TASKS[0]).0);
    let span = summary.buckets(&task).map(|(bucket, _)| Interval::of(bucket)).reduce(Interval::spanning);
    let batch = clusters.local.collector(&task.name).unwrap().collect(span.unwrap(), PATIENCE).await;
    summary.tasks[0].whole().check(&batch.unwrap()).unwrap();
}
