//! Clusters that grow, shrink and lose a zone while a fleet uploads.

use std::collections::BTreeSet;

use dap::Interval;
use lab::{
    fleet::{Fleet, Plan, When},
    local::{Local, LocalNode, Operator, Options},
};
use serde_json::Value;

use crate::{Clusters, PATIENCE, eventually, fails, succeeds};

async fn six_a_side(settings: &str) -> Clusters {
    let settings = settings.parse().unwrap();
    Clusters::up_with(Options { leaders: Some(6), helpers: Some(6), settings, ..Options::default() }).await
}

fn in_zone_one(local: &Local) -> impl Iterator<Item = &LocalNode> {
    local.leader.nodes.iter().step_by(3).chain(local.helper.nodes.iter().step_by(3))
}

impl Clusters {
    async fn fleet(&self) -> Fleet {
        let plan = self.local.plan(&["sums"]).unwrap();
        let (when, patience) = (When::At(self.time), PATIENCE);
        let plan = Plan { rate: 500.0, duration: None, connections: 64, when, patience, ..plan };
        Fleet::start(Plan { invalid_share: 0.02, repeat_share: 0.02, ..plan }).await.unwrap()
    }

    /// Lets the fleet send some more, and then checks that it lost nothing and that the totals are its own.
    async fn assert_exact(&self, fleet: Fleet) {
        let before = fleet.progress().accepted;
        eventually("uploads go on", async || fleet.progress().accepted > before + 1000).await;
        fleet.stop();
        let summary = fleet.finish().await.unwrap();
        assert_eq!(summary.accepted, summary.sent, "{:?}", summary.failures);
        let collector = Local::load(self.dir()).unwrap().collector("sums").unwrap();
        let bucket = collector.task().bucket_of(self.time);
        let batch = collector.collect(Interval::of(bucket), PATIENCE).await.unwrap();
        summary.truth(collector.task(), bucket).check(&batch).unwrap();
    }

    /// Waits until every group has settled, and its voters are in service, on just these nodes.
    async fn settles_on(&self, operator: &Operator, numbers: impl IntoIterator<Item = u64>) {
        let wanted = BTreeSet::from_iter(numbers);
        eventually(&format!("the groups settle on {wanted:?}"), async || {
            let status = self.json(operator, "status").await;
            let groups = status["groups"].as_array().unwrap();
            let voters = |group: &Value| group["in_service"].as_array().unwrap().clone();
            let holders: BTreeSet<_> =
                groups.iter().flat_map(voters).map(|id| id.as_u64().unwrap()).collect();
            holders == wanted
                && groups.iter().all(|group| group["stage"] == "settled" && voters(group).len() == 3)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "moves every group under load"]
async fn doubling_a_cluster_and_draining_its_first_half_keeps_the_totals_exact() {
    let clusters = Clusters::up().await;
    let (dir, fleet) = (clusters.dir(), clusters.fleet().await);
    fails(dir, "member drain leader-1 --profile leader/admin.toml", &["fewer than three"]).await;
    succeeds(dir, "local up --dir . --leaders 6 --helpers 6").await;
    let local = Local::load(dir).unwrap();
    for operator in [&local.leader, &local.helper] {
        clusters.settles_on(operator, 1..=6).await;
    }
    // The fleet knows only the first Leader nodes, which go on serving it once they hold nothing.
    for (operator, role) in [(&local.leader, "leader"), (&local.helper, "helper")] {
        let drained = clusters.json(operator, &format!("member drain {role}-1 {role}-2 {role}-3")).await;
        assert!(drained.as_array().unwrap().iter().all(|member| member["duty"] == "drained"), "{drained}");
        clusters.settles_on(operator, 4..=6).await;
    }
    clusters.assert_exact(fleet).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "moves every group under load"]
async fn drained_nodes_can_be_destroyed_while_their_lanes_hold_a_backlog() {
    destroy_three_under_a_backlog(&["member drain leader-1 leader-2 leader-3 --no-wait"]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "moves every group under load"]
async fn draining_one_node_moves_its_whole_triple_with_its_backlog() {
    destroy_three_under_a_backlog(&["member drain leader-1", "member drain leader-2 leader-3"]).await;
}

async fn destroy_three_under_a_backlog(drains: &[&str]) {
    let clusters = six_a_side("").await;
    let (local, fleet) = (&clusters.local, clusters.fleet().await);
    let pending = async || clusters.json(&local.leader, "ledger sums").await[0].clone();
    eventually("some reports are summed", async || pending().await["aggregated"].as_u64() > Some(0)).await;
    local.helper.nodes.iter().for_each(|node| node.pause().unwrap());
    eventually("status sees the backlog grow", async || {
        let outlook = &clusters.json(&local.leader, "status").await["outlook"];
        outlook["ends_in_secs"].is_null() && outlook["first_full"]["in_secs"].as_u64() > Some(0)
    })
    .await;

    for drain in drains {
        clusters.json(&local.leader, drain).await;
    }
    clusters.json(&local.leader, "member remove leader-1 leader-2 leader-3 --give-up-url").await;
    for node in &local.leader.nodes[..3] {
        node.kill().await.unwrap();
        std::fs::remove_dir_all(&node.data_dir).unwrap();
    }
    clusters.settles_on(&local.leader, 4..=6).await;
    local.helper.nodes.iter().for_each(|node| node.resume().unwrap());
    clusters.assert_exact(fleet).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "waits for a zone to be replaced, and to return"]
async fn losing_a_whole_zone_keeps_the_totals_exact() {
    let clusters = six_a_side("replace_after_secs = 5").await;
    let (local, fleet) = (&clusters.local, clusters.fleet().await);
    for operator in [&local.leader, &local.helper] {
        clusters.settles_on(operator, 1..=6).await;
    }
    for node in in_zone_one(local) {
        node.kill().await.unwrap();
    }
    let before = fleet.progress().accepted;
    for operator in [&local.leader, &local.helper] {
        clusters.settles_on(operator, [2, 3, 5, 6]).await;
    }
    assert!(fleet.progress().accepted > before);
    succeeds(clusters.dir(), "local up --dir .").await;
    for operator in [&local.leader, &local.helper] {
        clusters.settles_on(operator, 1..=6).await;
    }
    clusters.assert_exact(fleet).await;
}
