//! Machines that are lost for good, and the commands that give them up.

use std::fs;

use lab::local::Options;

use crate::{Clusters, SPLITSUM, eventually, run, succeeds};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "waits for spares to take two places, and for every group to grow again"]
async fn after_two_of_controls_machines_are_lost_recover_gives_a_cluster_that_knows_the_time_and_grows() {
    let clusters = Clusters::up_with(Options { leaders: Some(5), ..Options::default() }).await;
    let (dir, nodes) = (clusters.dir(), &clusters.local.leader.nodes);
    // No node that runs afterwards remembers the time.
    for node in nodes {
        node.kill().await.unwrap();
    }
    nodes[1..3].iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    for node in &nodes[3..] {
        node.start(SPLITSUM.as_ref()).await.unwrap();
    }
    let recover =
        "recover --config leader/leader-1/node.toml --all --lost 2,3 --survivors 1,4,5 --accept-risk";
    succeeds(dir, recover).await;
    nodes[0].start(SPLITSUM.as_ref()).await.unwrap();
    let operator =
        async |line| run(dir, &format!("{line} --profile leader/admin.toml")).await.status.success();
    eventually("an invitation can be dated", async || operator("member invite").await).await;
    succeeds(dir, "member drain leader-2 leader-3 --profile leader/admin.toml").await;
    succeeds(dir, "member remove leader-2 leader-3 --profile leader/admin.toml").await;
    eventually("the cluster is healthy", async || operator("status --check").await).await;
}
