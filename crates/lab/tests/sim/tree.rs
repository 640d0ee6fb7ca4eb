//! How the cluster metadata reaches the members of a large cluster.

use dap::Draft;
use state::{GroupId, NodeId, control::ClusterMetadata, format};
use tokio::time::sleep;

use crate::harness::*;

/// Its parents are nodes 3 to 5.
const LAST: NodeId = NodeId(54);

fn large() -> Setup {
    Setup { nodes: [LAST.0, 3], ..Setup::new([TaskSpec::new(Draft::V09)]) }
}

/// Whether the last node, unprompted, learns of a new task within 10 seconds.
async fn last_node_hears(sim: &Sim) -> bool {
    let task = sim.add_task(&TaskSpec::new(Draft::V09)).await;
    sleep(secs(10)).await;
    sim.leader.nodes().pop().unwrap().cache().unwrap().metadata.tasks.contains_key(&task.key)
}

#[test]
fn a_member_below_the_top_follows_control_without_reaching_it() {
    scenario(large(), async |sim| {
        for voter in sim.leader.metadata().placement.nodes(GroupId::CONTROL) {
            sim.leader.cut(voter, LAST);
        }
        assert!(last_node_hears(sim).await);
    });
}

#[test]
fn a_new_watermark_goes_down_the_tree_without_the_rest_of_the_metadata() {
    // A bucket that expires changes the metadata too, so these are an hour long.
    let hourly = TaskSpec { precision_secs: 3600, ..TaskSpec::new(Draft::V09) };
    scenario(Setup { tasks: vec![hourly], ..large() }, async |sim| {
        for voter in sim.leader.metadata().placement.nodes(GroupId::CONTROL) {
            sim.leader.cut(voter, LAST);
        }
        sleep(secs(30)).await;
        let (before, sent_before) = (sim.leader.watermark(), sim.leader.machines.lock().long_answers);
        until("the watermark moves", async || sim.leader.watermark() > before).await;
        sleep(secs(10)).await;
        let encoded = |metadata: &ClusterMetadata| format::append(metadata, Vec::new());
        let last = sim.leader.nodes().pop().unwrap().cache().unwrap();
        assert!(encoded(&last.metadata) == encoded(&sim.leader.metadata()));
        assert_eq!(sim.leader.machines.lock().long_answers, sent_before);
    });
}

#[test]
fn a_member_whose_parents_have_only_old_news_asks_control() {
    scenario(large(), async |sim| {
        let voters = sim.leader.metadata().placement.nodes(GroupId::CONTROL);
        let leader = sim.leader.leader_of(GroupId::CONTROL);
        for parent in (3..=5).map(NodeId).filter(|&parent| parent != leader) {
            voters.iter().for_each(|&voter| sim.leader.cut(voter, parent));
        }
        assert!(!(3..=5).contains(&leader.0));
        assert!(last_node_hears(sim).await);
    });
}

#[test]
fn a_lost_member_of_a_large_cluster_is_replaced_as_soon_as_one_of_a_small_cluster() {
    // Control's leader takes half a minute to poll them all. The last is a spare, and so is each that comes back.
    scenario(Setup { nodes: [121, 3], ..Setup::new([]) }, async |sim| {
        // These are in the spare's zone.
        for lost in [49, 109, 19].map(NodeId) {
            sim.leader.crash(lost);
            sleep(secs(45)).await;
            assert!(!sim.leader.metadata().placement.is_placed(lost));
            sim.leader.start(lost);
            sleep(secs(10)).await;
        }
    });
}
