//! More tasks than a command shows at once.

use lab::local::Options;

use crate::{Clusters, fails, run, succeeds};

#[tokio::test]
async fn many_uneven_tasks_are_collected_at_once_and_commands_show_those_that_are_asked_for() {
    let options = Options { many_tasks: Some(1100), shards: Some(2), ..Options::default() };
    let clusters = Clusters::start(&options).await;
    let (leader, dir) = (&clusters.local.leader, clusters.dir());
    // It must fetch the tasks anew.
    leader.nodes[0].kill().await.unwrap();
    succeeds(dir, "local up --dir .").await;
    let fleet = format!(
        "fleet --dir . --uneven --installs 200 --connections 60 --at {} --collect --json",
        clusters.time.0
    );
    let round: serde_json::Value = succeeds(dir, &fleet).await.lines().last().unwrap().parse().unwrap();
    assert!(round["batches"].as_u64() > Some(100), "{round}");

    clusters.json(leader, "task pause metrics/metric-1050").await;
    for (filter, count) in [("", 1100), (" METRIC-109", 11), (" --state paused", 1), (" --partner other", 0)]
    {
        let tasks = clusters.json(leader, &format!("task list{filter}")).await;
        assert_eq!(tasks.as_array().unwrap().len(), count, "{filter}");
    }
    let list = run(dir, "task list --profile leader/admin.toml").await;
    assert!(String::from_utf8_lossy(&list.stderr).contains("100 more tasks are left out"));
    assert!(succeeds(dir, "status --profile leader/admin.toml").await.contains("metric-20 and 1080 more"));
    assert_eq!(clusters.json(leader, "status --state paused").await["tasks"][0]["name"], "metric-1050");
    fails(dir, "status metirc --profile leader/admin.toml", &["no task meets"]).await;
    for (from, rows) in [(clusters.time.minus(60), 1), (clusters.time.plus(1), 0)] {
        let ledger = clusters.json(leader, &format!("ledger metric-1 --from {}", from.0)).await;
        assert_eq!(ledger.as_array().unwrap().len(), rows);
    }
    fails(dir, "ledger metric-0 --profile leader/admin.toml", &["no task has the name"]).await;
}
