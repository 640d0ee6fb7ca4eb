//! Raising the cluster's format version.

use dap::Draft;
use state::{Format, GroupId, aggregates::ReadFormat};
use tokio::time::sleep;

use crate::harness::*;

fn before_the_raise(story: impl AsyncFn(&Sim)) {
    for draft in DRAFTS {
        let setup = Setup { format: Format::PREVIOUS, ..Setup::new([TaskSpec::new(draft)]) };
        scenario(setup, async |sim| story(sim).await);
    }
}

/// The version that each lane and shard has switched to.
fn formats(cluster: &Cluster) -> Vec<Format> {
    let groups = cluster.group_ids().into_iter().filter(|&group| group != GroupId::CONTROL);
    groups.map(|group| cluster.group(group, |group| group.ask(&ReadFormat))).collect()
}

fn marks(cluster: &Cluster) -> Vec<Format> {
    cluster.ids().into_iter().map(|id| cluster.host(id, |host| host.marked_format)).collect()
}

#[test]
fn one_node_holds_the_version_back_and_nothing_is_marked_or_switched_meanwhile() {
    before_the_raise(async |sim| {
        let (task, leader) = (sim.task(0), &sim.leader);
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 10).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 10);
        sleep(secs(120)).await;
        assert_eq!(leader.metadata().format, Format::PREVIOUS);
        assert!([formats(leader), marks(leader)].concat().iter().all(|&format| format <= Format::PREVIOUS));
        sim.finish().await;
    });
}

#[test]
fn the_raise_waits_for_a_node_that_is_down_and_then_every_group_switches() {
    before_the_raise(async |sim| {
        let (task, leader) = (sim.task(0), &sim.leader);
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 10).await;
        let holder = leader.ids()[0];
        leader.crash(holder);
        leader.host(holder, |host| host.holds_format = None);
        sleep(secs(60)).await;
        assert_eq!(leader.metadata().format, Format::PREVIOUS);
        assert!(!marks(leader).contains(&Format::LATEST));

        leader.start(holder);
        for cluster in [leader, &sim.helper] {
            cluster.raise_format().await;
            assert_eq!(marks(cluster), [Format::LATEST; 3]);
            until("every group has switched", async || {
                formats(cluster).iter().all(|&it| it == Format::LATEST)
            })
            .await;
        }
        sim.store(&task, time, 5).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 15);
        sim.finish().await;
    });
}

#[test]
fn a_cluster_of_an_older_format_takes_no_work_until_it_has_been_raised() {
    scenario(Setup { format: Format::V1, ..Setup::new([TaskSpec::new(Draft::V18)]) }, async |sim| {
        let task = sim.task(0);
        let (time, batch) = sim.past(&task);
        sleep(secs(60)).await;
        assert_eq!(sim.upload(sim.leader.any_id(), &sim.reports(&task, time, 1)).await, [Upload::Unknown]);
        sim.raise_formats().await;
        sim.store(&task, time, 10).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 10);
        sim.finish().await;
    });
}

#[test]
fn jobs_whose_replies_were_lost_before_the_raise_count_once_after_it() {
    before_the_raise(async |sim| {
        let task = sim.task(0);
        let (time, batch) = sim.past(&task);
        sim.wire.script(|sent| if sent.reports.is_empty() { Act::Pass } else { Act::LoseReply });
        sim.store(&task, time, 10).await;
        until("the Helper has jobs", async || sim.counts(&sim.helper, &task).await.aggregated > 0).await;
        sim.raise_formats().await;
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        sim.heal();
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 10);
        sim.finish().await;
    });
}

#[test]
fn a_raise_waits_for_a_node_that_fails_just_after_it_agreed() {
    before_the_raise(async |sim| {
        let (leader, late) = (&sim.leader, sim.leader.ids()[2]);
        leader.host(late, |host| host.cannot_mark = true);
        leader.ids().into_iter().for_each(|id| leader.host(id, |host| host.holds_format = None));
        sleep(secs(120)).await;
        assert_eq!(leader.metadata().format, Format::PREVIOUS);
        let task = sim.task(0);
        let (time, interval) = sim.past(&task);
        sim.store(&task, time, 2).await;
        sim.collect(&task, interval).await.unwrap();
        leader.host(late, |host| host.cannot_mark = false);
        leader.raise_format().await;
    });
}
