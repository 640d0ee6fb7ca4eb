//! Closing a batch, with reports, lanes and other collectors racing it.

use std::time::Duration;

use crypto::Forgery;
use dap::{Draft, Interval, JobId, ProblemType, Vdaf};
use state::{
    BucketState, GroupId, NodeId,
    aggregates::Close,
    control::{Finish, ReadMetadata, Settled, TakeOrder},
    lane::Store,
};
use tokio::time::sleep;

use crate::harness::*;

async fn is_in(state: BucketState, sim: &Sim, task: &TaskInfo) -> bool {
    sim.ledger(&sim.leader, task).await[0].state == state
}

#[test]
fn a_report_that_races_the_seal_through_an_empty_lane_is_in_both_shares_or_neither() {
    for store_wins in [true, false] {
        each_draft(async |sim, task| {
            let ((time, batch), lanes) = (sim.past(task), sim.leader.lanes());
            let (busy, empty) = (sim.leader.leader_of(lanes[0]), sim.leader.leader_of(lanes[1]));
            sim.upload(busy, &sim.reports(task, time, 2)).await;
            sim.drain(task).await;
            let stores = sim.leader.hold::<Store>(Leg::Request, None);
            let seal = sim.leader.hold::<Close>(Leg::Request, Some(lanes[1]));
            let (racer, mut job) = (sim.reports(task, time, 1), sim.collection(task, batch));
            let race = async {
                sim.keeps_waiting(&mut job, secs(2)).await;
                let order = if store_wins { [stores, seal] } else { [seal, stores] };
                for held in order {
                    drop(held);
                    sleep(Duration::from_millis(100)).await;
                }
            };
            tokio::join!(sim.upload(empty, &racer), race);
            assert_eq!(sim.wait(&mut job).await.unwrap().count, if store_wins { 3 } else { 2 });
            sim.finish().await;
        });
    }
}

#[test]
fn a_collection_during_a_backlog_includes_every_acknowledged_report() {
    for draft in DRAFTS {
        let mut setup = Setup::new([TaskSpec { vdaf: &Vdaf::Count, ..TaskSpec::new(draft) }]);
        (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (1, 1);
        scenario(setup, async |sim| {
            let task = sim.task(0);
            let (time, batch) = sim.past(&task);
            sim.store(&task, time, 2).await;
            sim.drain(&task).await;
            sim.wire.script(|_| Act::Lose);
            for _ in 1..150 {
                sim.store(&task, time, 2).await;
            }
            sim.heal();
            let counts = sim.counts(&sim.leader, &task).await;
            assert!(counts.pending > 100 && counts.aggregated >= 2, "{counts:?}");
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 300);
            sim.finish().await;
        });
    }
}

#[test]
fn neither_operator_releases_9999_valid_and_500_invalid_reports_with_a_minimum_of_10000() {
    let spec = TaskSpec { vdaf: &Vdaf::Count, min_batch_size: 10_000, ..TaskSpec::new(Draft::V18) };
    scenario(Setup::new([spec]), async |sim| {
        let task = sim.task(0);
        let (time, batch) = sim.past(&task);
        let valid = sim.store(&task, time, 9999).await;
        sim.deliver(&Vec::from_iter((0..500).map(|_| sim.forged(&task, time, Forgery::OutOfRange)))).await;
        sim.drain(&task).await;
        let mut job = sim.collection(&task, batch);
        sim.keeps_waiting(&mut job, secs(20)).await;

        let leader = ForeignLeader::new(sim, &task);
        let aggregation = leader.job(&valid).aggregation(&vec![Ok(()); 9999]);
        assert!(leader.totals(batch, &aggregation).await.unwrap_err().is(ProblemType::InvalidBatchSize));

        // Neither request closed anything.
        sim.store(&task, time, 1).await;
        assert_eq!(sim.wait(&mut job).await.unwrap().totals, [10_000]);
    });
}

#[test]
fn a_request_that_waits_for_its_minimum_or_its_end_closes_nothing() {
    each_draft_with(
        |task| task.precision_secs = 600,
        async |sim, task| {
            let (time, (past, small)) = (sim.leader.time(), sim.past(task));
            let current = Interval::of(task.dap.bucket_of(time));
            sim.store(task, time, 2).await;
            sim.store(task, past, 1).await;
            sim.deliver(&[sim.forged(task, past, Forgery::OutOfRange)]).await;
            let mut jobs = [current, small].map(|interval| sim.collection(task, interval));
            for job in &mut jobs {
                sim.keeps_waiting(job, secs(5)).await;
            }
            sim.store(task, past, 1).await;
            assert_eq!(sim.wait(&mut jobs[1]).await.unwrap().count, 2);
            // The interval has ended, and its ten seconds of grace have not.
            sim.skip(secs(task.dap.start_of(current.end).0 - sim.leader.time().0 + 3)).await;
            sim.store(task, time, 1).await;
            assert_eq!(sim.wait(&mut jobs[0]).await.unwrap().count, 3);
        },
    );
}

#[test]
fn of_two_overlapping_requests_one_gets_a_result() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        let wider = Interval { end: batch.end.next(), ..batch };
        let (first, second) = tokio::join!(sim.collect(task, batch), sim.collect(task, wider));
        let refusals = Vec::from_iter([first, second].into_iter().filter_map(Result::err));
        assert!(refusals.len() == 1 && refusals[0].is(ProblemType::BatchOverlap), "{refusals:?}");
        sim.finish().await;
    });
}

#[test]
fn a_sealed_batch_is_driven_on_after_a_failure_and_a_delete() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        sim.drain(task).await;
        sim.wire.script(|_| Act::Refuse(dap::Problem::new(Draft::V09, ProblemType::BatchMismatch, "no")));
        let mut job = sim.collection(task, batch);
        let seals = sim.leader.hold::<Close>(Leg::Request, None);
        sim.keeps_waiting(&mut job, secs(2)).await;
        drop(seals);
        assert!(sim.wait(&mut job).await.unwrap_err().is(ProblemType::BatchMismatch));
        sim.delete(&mut job).await;
        sleep(secs(2)).await;
        sim.heal();
        until("the batch has a result", async || is_in(BucketState::Collected, sim, task).await).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
    });
}

#[test]
fn a_result_from_a_former_leader_replaces_nothing() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        let first = sim.leader.hold_next::<Finish>(Leg::Request);
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(3)).await;
        first.caught().await;
        sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
        sim.wait(&mut job).await.unwrap();
        // Two elections in a row make two successors, and each may offer a result.
        sleep(secs(2)).await;
        let offered = || sim.leader.committed::<Finish>().len();
        let by_successors = offered();
        drop(first);
        until("the first entry lands", async || offered() == by_successors + 1).await;
        sim.delete(&mut job).await;
        // The audit compares the bytes.
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
    });
}

#[test]
fn a_lane_that_is_added_after_a_seal_takes_no_report_for_it() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        sim.drain(task).await;
        let founding = sim.leader.hold::<Settled>(Leg::Request, None);
        for _ in 0..3 {
            sim.leader.add_node().await;
        }
        founding.caught().await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
        let first_copies = sim.leader.hold::<Close>(Leg::Request, None);
        drop(founding);
        until("the new lanes serve", async || sim.leader.lanes().len() == 6).await;

        // A node that has not heard of the seal would offer a new lane this entry.
        let (lane, queue) = (sim.leader.lanes()[5], sim.leader.committed::<Store>()[0].0.sections[0].queue);
        let sections = vec![state::lane::Section { queue, count: 0, bytes: 0 }];
        let (store, node) = (Store { now: time, run_bytes: 0, sections }, sim.leader.any_node().unwrap());
        assert!(node.propose(lane, &store).await.unwrap().is_err());
        drop(first_copies);
        let states = until("the lane starts", async || node.propose(lane, &store).await.ok()?.ok()).await;
        assert_eq!(states, [BucketState::Collected]);

        sim.upload(sim.leader.leader_of(lane), &sim.reports(task, time.plus(60), 2)).await;
        assert_eq!(sim.collect(task, Interval::of(batch.end)).await.unwrap().count, 2);
        sim.finish().await;
    });
}

#[test]
fn a_batch_includes_lanes_that_its_driver_had_not_heard_of() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        for _ in 0..3 {
            sim.leader.add_node().await;
        }
        let driver = sim.leader.leader_of(GroupId::CONTROL);
        until("the new lanes are ordered", async || sim.leader.metadata().placement.groups.len() == 10).await;
        let views = sim.leader.hold_from::<ReadMetadata>(Leg::Request, driver);
        until("the new lanes serve", async || sim.leader.lanes().len() == 6).await;
        sleep(secs(2)).await;
        sim.upload(NodeId(5), &sim.reports(task, time, 3)).await;
        let mut job = sim.collection(task, batch);
        // A request to that node would wait with its metadata.
        job.avoids = Some(driver);
        sim.keeps_waiting(&mut job, secs(3)).await;
        assert!(is_in(BucketState::Sealed, sim, task).await);
        drop(views);
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 5);
    });
}

#[test]
fn a_group_whose_founding_is_lost_is_scrapped_and_no_seal_waits_for_it() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        let _lost_order = sim.leader.hold_next::<TakeOrder>(Leg::Reply);
        for _ in 0..3 {
            sim.leader.add_node().await;
        }
        until("the other lanes serve", async || sim.leader.lanes().len() == 5).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
        assert!(sim.leader.metadata().placement.scrapped.is_empty());
        until("a new lane takes its place", async || sim.leader.lanes().len() == 6).await;
        assert_eq!(sim.leader.metadata().placement.scrapped.len(), 1);
        sim.finish().await;
    });
}

#[test]
fn a_lost_node_is_replaced_and_the_cluster_then_outlives_the_loss_of_another() {
    scenario(Setup { nodes: [4; 2], ..Setup::new([TaskSpec::new(Draft::V09)]) }, async |sim| {
        let task = sim.task(0);
        for lost in [NodeId(1), NodeId(2)] {
            let (time, batch) = sim.past(&task);
            sim.upload(lost, &sim.reports(&task, time, 2)).await;
            for cluster in [&sim.leader, &sim.helper] {
                cluster.crash(lost);
            }
            sim.store(&task, time, 2).await;
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
            sleep(secs(620)).await;
        }
    });
}

#[test]
fn a_spare_replaces_a_silent_node_within_a_minute_and_a_busy_node_only_after_ten() {
    for (nodes, placed_for_secs) in [(4, 25..50), (6, 590..620)] {
        scenario(Setup { nodes: [nodes, 3], ..Setup::new([]) }, async |sim| {
            sim.leader.crash(NodeId(2));
            let is_placed = || sim.leader.metadata().placement.is_placed(NodeId(2));
            sleep(secs(placed_for_secs.start)).await;
            assert!(is_placed());
            sleep(secs(placed_for_secs.end - placed_for_secs.start)).await;
            assert!(!is_placed());
        });
    }
}

#[test]
fn a_job_that_another_collector_deletes_while_it_is_being_made_is_no_refusal() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        let batch = sim.past(&task).1;
        let mut other = sim.collection(&task, batch);
        sim.keeps_waiting(&mut other, secs(3)).await;
        let made = sim.leader.serve(sim.leader.any_id(), task.collect_request(JobId([0; 16]), batch));
        let (made, ()) = tokio::join!(made, async {
            sleep(secs(1) / 2).await;
            sim.delete(&mut other).await;
        });
        let made = made.unwrap();
        assert!(made.status().is_success() && made.headers().contains_key("location"), "{made:?}");
    });
}
