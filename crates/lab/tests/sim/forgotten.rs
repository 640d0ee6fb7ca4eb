//! Batches that some lanes know to be collected, although control has been recovered and has forgotten so.

use aggregator::AlarmKind;
use dap::{Draft, Problem};
use state::{
    GroupId,
    aggregates::{Close, ReadLedger},
};

use crate::harness::*;

/// A collector would take `batchInvalid` for an expiry.
fn assert_is_called_lost(problem: Problem) {
    assert!(problem.status == 410 && !problem.is_dap() && problem.detail.contains("has lost"), "{problem}");
}

/// Counts two reports of one task, and tells the lanes that `picks` chooses, by whether they hold any, that their bucket has
/// been collected. Collecting it must then fail, and raise an alarm.
fn assert_fails_after_forgetting(picks: fn(bool) -> bool) {
    scenario(Setup::new([TaskSpec::new(Draft::V09), TaskSpec::new(Draft::V09)]), async |sim| {
        let (task, other) = (sim.task(0), sim.task(1));
        let (time, interval) = sim.past(&task);
        for task in [&task, &other] {
            sim.store(task, time, 2).await;
            sim.drain(task).await;
        }
        sim.collect(&other, interval).await.unwrap();
        let collected = sim.leader.metadata().tasks[&other.key].closed.clone();
        let close = Close { tasks: vec![(task.key, collected)], watermark: None };
        let node = sim.leader.any_node().unwrap();
        let has_reports =
            |lane| !sim.leader.group(lane, |group| group.ask(&ReadLedger { task: task.key })).is_empty();
        let lanes: Vec<GroupId> =
            sim.leader.lanes().into_iter().filter(|&it| picks(has_reports(it))).collect();
        assert!(!lanes.is_empty(), "no such lane");
        for lane in lanes {
            node.propose(lane, &close).await.unwrap();
        }
        assert_is_called_lost(sim.collect(&task, interval).await.unwrap_err());
        assert!(sim.leader.has_alarm(AlarmKind::BatchRefused));
    });
}

/// That lane may be the only one to know of the first result, from which a second could differ.
#[test]
fn a_forgotten_batch_is_not_released_again_even_if_only_a_lane_that_had_none_of_it_remembers() {
    assert_fails_after_forgetting(|has_reports| !has_reports);
}

#[test]
fn a_forgotten_batch_whose_sums_a_lane_has_deleted_fails_and_raises_an_alarm() {
    assert_fails_after_forgetting(|has_reports| has_reports);
}

#[test]
fn a_batch_that_the_helper_has_forgotten_fails() {
    [None, Some("splitsum")].into_iter().for_each(assert_fails_after_the_helper_forgets);
}

fn assert_fails_after_the_helper_forgets(strips: Option<&'static str>) {
    scenario(Setup::new([TaskSpec::new(Draft::V09), TaskSpec::new(Draft::V09)]), async |sim| {
        let (task, other) = (sim.task(0), sim.task(1));
        let (time, interval) = sim.past(&task);
        for task in [&task, &other] {
            sim.store(task, time, 2).await;
            sim.drain(task).await;
        }
        sim.collect(&other, interval).await.unwrap();
        let metadata = sim.helper.metadata();
        let close =
            Close { tasks: vec![(task.key, metadata.tasks[&other.key].closed.clone())], watermark: None };
        sim.helper.any_node().unwrap().propose(metadata.placement.shards[0], &close).await.unwrap();
        sim.history.record.lock().helper_expired_before.insert(task.key, interval.end);
        *sim.wire.strips.lock() = strips;
        let outcome = tokio::time::timeout(secs(120), sim.collect(&task, interval)).await;
        assert!(sim.leader.has_alarm(AlarmKind::BatchRefused));
        assert_is_called_lost(outcome.expect("the collector still waits").unwrap_err());
        // A Leader of 0.5.0 would take a refusal with a receipt for an expiry.
        let leader = ForeignLeader::new(sim, &task);
        let refusal = leader.send(&leader.share_request(interval, &Default::default())).await;
        assert!(!refusal.headers().contains_key(aggregator::wire::vouching::RECEIPT_HEADER));
        assert_is_called_lost(problem(&refusal));
    });
}
