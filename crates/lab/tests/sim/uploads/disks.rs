//! Disks that are down to their reserve.

use std::time::Duration;

use aggregator::Readiness::{self, Full, Ready};
use dap::Draft;
use state::{
    NodeId,
    lane::{Resend, Store},
};
use tokio::time::{Instant, sleep};

use crate::harness::*;

fn with_leaders(count: u32) -> Setup {
    Setup { nodes: [count, 3], ..Setup::new([]) }
}

fn set_full(sim: &Sim, nodes: impl IntoIterator<Item = u32>, is_full: bool) {
    nodes.into_iter().for_each(|id| sim.leader.host(NodeId(id), |host| host.disk_is_full = is_full));
}

async fn readiness(sim: &Sim) -> Vec<Readiness> {
    // A verdict is reused for a moment.
    sleep(Duration::from_secs(1)).await;
    futures::future::join_all(sim.leader.nodes().iter().map(|node| node.readiness())).await
}

#[test]
fn one_full_disk_stops_no_upload_even_on_its_own_node() {
    scenario(with_leaders(3), async |sim| {
        let task = sim.add_task(&TaskSpec::new(Draft::V18)).await;
        let (time, batch) = sim.past(&task);
        set_full(sim, [1], true);
        for id in sim.leader.ids() {
            assert_eq!(sim.upload(id, &sim.reports(&task, time, 1)).await, [Upload::Stored]);
        }
        assert_eq!(readiness(sim).await, [Ready; 3]);
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
        sim.finish().await;
    });
}

#[test]
fn two_full_disks_defer_uploads_at_once_on_every_node_while_the_backlog_drains() {
    scenario(with_leaders(4), async |sim| {
        let task = sim.add_task(&TaskSpec::new(Draft::V09)).await;
        let (time, batch) = sim.past(&task);
        sim.wire.script(|_| Act::Lose);
        sim.store(&task, time, 3).await;
        set_full(sim, [1, 2], true);
        for id in sim.leader.ids() {
            let sent = Instant::now();
            assert_eq!(sim.upload(id, &sim.reports(&task, time, 1)).await, [Upload::Unknown]);
            assert!(sent.elapsed() < Duration::from_secs(1), "{id:?} kept its client waiting");
        }
        assert_eq!(readiness(sim).await, [Full; 4]);
        sim.wire.script(|_| Act::Pass);
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);

        let offers = sim.leader.sent::<Store>();
        set_full(sim, [2], false);
        assert_eq!(readiness(sim).await, [Ready; 4]);
        assert_eq!(sim.leader.sent::<Store>(), offers, "readiness needs no upload, and writes nothing");
        sim.finish().await;
    });
}

#[test]
fn uploads_that_keep_coming_to_full_disks_reach_no_lane_and_are_taken_as_soon_as_there_is_room() {
    scenario(with_leaders(3), async |sim| {
        let task = sim.add_task(&TaskSpec::new(Draft::V09)).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 2).await;
        let report = sim.reports(&task, time, 1);
        let upload = async || {
            sleep(Duration::from_millis(20)).await;
            sim.upload(NodeId(1), &report).await
        };
        set_full(sim, 1..=3, true);
        assert_eq!(upload().await, [Upload::Unknown]);
        let offers = sim.leader.sent::<Store>();
        for _ in 0..100 {
            assert_eq!(upload().await, [Upload::Unknown]);
        }
        assert_eq!(sim.leader.sent::<Store>(), offers);

        set_full(sim, 1..=3, false);
        let freed = Instant::now();
        while upload().await != [Upload::Stored] {
            assert!(freed.elapsed() < Duration::from_millis(250), "it still refuses");
        }
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
        sim.finish().await;
    });
}

#[test]
fn uploads_to_a_full_triple_go_to_the_lanes_of_another() {
    scenario(with_leaders(6), async |sim| {
        let task = sim.add_task(&TaskSpec::new(Draft::V18)).await;
        let (time, batch) = sim.past(&task);
        let has_six_lanes =
            |node: &aggregator::Node| node.cache().unwrap().metadata.placement.lanes().count() == 6;
        until("both triples serve", async || sim.leader.nodes().iter().all(|node| has_six_lanes(node))).await;
        set_full(sim, 1..=3, true);
        // The lane that light traffic shares changes every ten seconds.
        for _ in 0..6 {
            for id in sim.leader.ids() {
                assert_eq!(sim.upload(id, &sim.reports(&task, time, 1)).await, [Upload::Stored]);
            }
            sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(readiness(sim).await, [Ready; 6]);
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 36);
        sim.finish().await;
    });
}

#[test]
fn a_job_that_keeps_failing_is_resent_ever_more_slowly_while_the_disks_are_full() {
    scenario(with_leaders(3), async |sim| {
        let task = sim.add_task(&TaskSpec::new(Draft::V09)).await;
        let (time, batch) = sim.past(&task);
        // Test jobs still pass.
        sim.wire.script(|_| Act::Refuse(dap::Problem::plain(400, "no")));
        sim.store(&task, time, 3).await;
        set_full(sim, 1..=3, true);
        sleep(Duration::from_secs(1200)).await;
        let resends = sim.leader.committed::<Resend>().len();
        sleep(Duration::from_secs(600)).await;
        let more = sim.leader.committed::<Resend>().len() - resends;
        assert!((1..=6).contains(&more), "{more} resends in ten minutes");
        sim.wire.heal();
        set_full(sim, 1..=3, false);
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
        sim.finish().await;
    });
}
