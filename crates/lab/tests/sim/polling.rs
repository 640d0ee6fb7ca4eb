//! Only a collector that is still there closes a batch.

use std::sync::Arc;

use dap::Draft;
use state::{BucketState, Format, aggregates::ReadFills};
use tokio::time::sleep;

use crate::harness::*;

async fn stays_open(sim: &Sim, task: &Arc<TaskInfo>) {
    sleep(secs(60)).await;
    assert_eq!(sim.ledger(&sim.leader, task).await[0].state, BucketState::Open);
}

#[test]
fn a_job_that_nobody_polls_closes_nothing_even_after_a_restart_and_can_be_taken_up_again() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(5)).await;
        sleep(secs(2)).await;
        sim.store(task, time, 2).await;
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        stays_open(sim, task).await;
        sim.store(task, time, 1).await;
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
    });
}

#[test]
fn one_poll_that_arrives_late_closes_nothing_and_nor_do_any_number_of_new_jobs() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(5)).await;
        sleep(secs(2)).await;
        sim.store(task, time, 2).await;
        sim.drain(task).await;
        assert!(sim.poll(&mut job).await.is_none());
        for _ in 0..3 {
            assert!(sim.poll(&mut sim.collection(task, batch)).await.is_none());
        }
        stays_open(sim, task).await;
    });
}

#[test]
fn a_collector_that_leaves_during_a_rush_closes_nothing_when_it_has_passed() {
    for restarts in [false, true] {
        let hourly = |task: &mut TaskSpec| (task.precision_secs, task.max_age_secs) = (3600, 86_400);
        each_draft_with(hourly, async |sim, task| {
            let (time, batch) = sim.past(task);
            let mut job = sim.collection(task, batch);
            tokio::join!(sim.keeps_waiting(&mut job, secs(8)), async {
                for _ in 0..60 {
                    sim.store(task, time, 1).await;
                    sleep(secs(1) / 5).await;
                }
            });
            sim.leader.ids().into_iter().filter(|_| restarts).for_each(|id| sim.leader.restart(id));
            stays_open(sim, task).await;
        });
    }
}

#[test]
fn a_collector_that_polls_every_five_minutes_has_its_result_by_the_third_request() {
    for (draft, format) in
        [(Draft::V09, Format::LATEST), (Draft::V18, Format::LATEST), (Draft::V18, Format::PREVIOUS)]
    {
        scenario(Setup { format, ..Setup::new([TaskSpec::new(draft)]) }, async |sim| {
            let task = &sim.task(0);
            let (time, batch) = sim.past(task);
            sim.store(task, time, 2).await;
            sim.drain(task).await;
            let mut job = sim.collection(task, batch);
            // The lanes answer the first request only after it has had its reply.
            let mut slow = Some(sim.leader.hold::<ReadFills>(Leg::Request, None));
            for _ in 0..2 {
                assert!(sim.poll(&mut job).await.is_none_or(|result| result.is_ok()));
                slow.take();
                sleep(secs(300)).await;
            }
            assert_eq!(sim.poll(&mut job).await.expect("it has its result").unwrap().count, 2);
        });
    }
}
