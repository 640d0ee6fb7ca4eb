//! A Leader node's uploads wait for its Helper to say whether the cluster is an old copy.

use std::sync::Arc;

use aggregator::AlarmKind;
use dap::{Draft, Problem};
use state::{GroupId, control::AcceptRestore};
use tokio::time::{Instant, sleep};

use crate::harness::*;

fn story(story: impl AsyncFnOnce(&Arc<Sim>)) {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), story);
}

/// Whether the running nodes store a new report at the first try.
async fn is_any_stored(sim: &Sim) -> bool {
    let mut outcomes = Vec::new();
    for node in sim.leader.nodes() {
        outcomes.extend(sim.upload(node.id, &sim.reports(&sim.task(0), sim.leader.time(), 1)).await);
    }
    outcomes.contains(&Upload::Stored)
}

#[test]
fn old_copies_take_no_upload_while_a_busy_helper_has_yet_to_answer() {
    let troubles: [fn() -> Act; 3] =
        [|| Act::Lose, || Act::Close, || Act::Refuse(Problem::plain(503, "busy"))];
    for trouble in troubles {
        story(async |sim| {
            let leader = &sim.leader;
            let length = leader.group(GroupId::CONTROL, |control| control.length());
            sleep(secs(180)).await;
            leader.destroy();
            leader.group(GroupId::CONTROL, |control| {
                control.recover(&leader.env, length);
                control.recoveries = 0;
            });
            let back_at = Instant::now() + secs(20);
            sim.wire.proxy(move |_| if Instant::now() < back_at { trouble() } else { Act::Pass });
            leader.heal();
            while !leader.has_alarm(AlarmKind::ClusterRestored) {
                assert!(!is_any_stored(sim).await);
                sleep(secs(1) / 4).await;
            }
            assert!(!is_any_stored(sim).await);
            let partners = vec![leader.metadata().tasks[&sim.task(0).key].partner];
            leader.order(&AcceptRestore { partners, expires: false }).await;
            until("uploads go on", async || is_any_stored(sim).await).await;
            sim.history.record.lock().tasks.clear();
        });
    }
}

/// How many seconds pass before a Leader whose nodes have all just started stores a report.
async fn wait_after_power_cut(sim: &Sim) -> u64 {
    sim.leader.destroy();
    sim.leader.heal();
    let began = Instant::now();
    sim.store(&sim.task(0), sim.leader.time(), 1).await;
    began.elapsed().as_secs()
}

#[test]
fn a_helper_that_refuses_every_connection_is_not_waited_for() {
    story(async |sim| {
        *sim.wire.link_fails.lock() = Some(transport::http::REFUSED);
        assert!(wait_after_power_cut(sim).await < 10);
        *sim.wire.link_fails.lock() = None;
    });
}

#[test]
fn a_silent_helper_is_waited_for_once_and_not_by_each_node_that_starts_later() {
    story(async |sim| {
        sim.wire.proxy(|_| Act::Lose);
        let waited = wait_after_power_cut(sim).await;
        assert!((30..45).contains(&waited), "{waited} s");
        for id in sim.leader.ids() {
            sim.leader.restart(id);
            sleep(secs(5)).await;
            let report = sim.reports(&sim.task(0), sim.leader.time(), 1);
            assert_eq!(sim.upload(id, &report).await, [Upload::Stored]);
        }
        sim.wire.heal();
    });
}
