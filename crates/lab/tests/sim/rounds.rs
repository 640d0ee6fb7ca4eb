//! The node that gathers the claims of all others.

use std::{sync::Arc, time::Duration};

use dap::{Draft, Time};
use futures::future::join_all;
use state::{Format, NodeId, Several};
use tokio::time::Instant;

use crate::harness::*;

/// Has each of these nodes of the Helper answer a job at the same moment.
async fn answer_jobs(sim: &Arc<Sim>, time: Time, nodes: &[NodeId]) {
    let task = sim.task(0);
    let leader = ForeignLeader::new(sim, &task);
    let jobs =
        nodes.iter().map(|&id| sim.helper.serve(id, leader.job(&sim.reports(&task, time, 30)).request));
    for reply in join_all(jobs).await {
        assert!(reply.unwrap().status().is_success());
    }
}

#[test]
fn the_claims_of_all_nodes_share_one_entry_in_each_shard() {
    for format in [Format::PREVIOUS, Format::LATEST] {
        scenario(Setup { format, nodes: [3, 6], ..Setup::new([TaskSpec::new(Draft::V18)]) }, async |sim| {
            let time = sim.past(&sim.task(0)).0;
            answer_jobs(sim, time, &[NodeId(1)]).await;
            tokio::time::sleep(secs(5)).await;
            let before = sim.helper.entries::<Several>();
            answer_jobs(sim, time, &sim.helper.ids()).await;
            let shards = sim.helper.metadata().placement.shards.len();
            // One round takes the jobs' gates, and the next their reports.
            assert_eq!(sim.helper.entries::<Several>() - before, 2 * shards);
        });
    }
}

#[test]
fn a_gatherer_that_hangs_delays_one_job_of_each_node_and_fails_none() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, placement) = (sim.task(0), sim.helper.metadata().placement);
        let time = sim.past(&task).0;
        let [gatherer, others @ ..] = &placement.nodes(placement.shards[0])[..] else { unreachable!() };
        answer_jobs(sim, time, others).await;
        sim.helper.pause(*gatherer, secs(30));
        for limit in [secs(4), Duration::from_millis(600)] {
            let began = Instant::now();
            answer_jobs(sim, time, others).await;
            assert!(began.elapsed() < limit, "{:?}", began.elapsed());
        }
        tokio::time::sleep(secs(30)).await;
        assert_eq!(sim.counts(&sim.helper, &task).await.aggregated, 3 * 2 * 30);
    });
}
