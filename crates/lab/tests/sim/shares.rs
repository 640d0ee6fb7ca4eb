//! The request for the Helper's share, over a path that damages it or its reply.

use std::sync::{Arc, OnceLock, atomic::Ordering::Relaxed};

use aggregator::leader::refetch;
use client::Stage;
use dap::{Draft, Interval, Problem, ProblemType};
use state::{
    Format, GroupId,
    control::{Batch, FindResult, Finish, Finished, KeepShare, ReadBatch, SetSecondCopy},
};

use crate::harness::*;

fn damage() -> Act {
    Act::Rewrite(Box::new(|share| {
        let mut share = share.to_vec();
        *share.last_mut().unwrap() ^= 1;
        share.into()
    }))
}

#[test]
fn a_splitsum_helpers_share_that_is_damaged_on_its_way_is_not_stored() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        sim.drain(task).await;
        let mut first = Some(damage());
        sim.wire.script(move |_| first.take().unwrap_or(Act::Pass));
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
    });
}

/// Has a foreign Helper's share of three reports stored with damage. Returns the result.
async fn store_damaged(sim: &Sim, task: &Arc<TaskInfo>) -> Finished {
    sim.make_helper_foreign().await;
    let (time, batch) = sim.past(task);
    sim.store(task, time, 3).await;
    sim.drain(task).await;
    _ = sim.wire.always(|| Act::Unreachable);
    sim.keeps_waiting(&mut sim.collection(task, batch), secs(10)).await;
    _ = sim.wire.always(damage);
    let result = stored(sim, task, batch).await;
    sim.heal();
    result
}

async fn stored(sim: &Sim, task: &TaskInfo, interval: Interval) -> Finished {
    let read = ReadBatch { task: task.key, interval };
    until("it has a result", async || {
        match sim.leader.group(GroupId::CONTROL, |control| control.ask(&read)) {
            Ok(Some(Batch::Finished(result))) => Some(result),
            _ => None,
        }
    })
    .await
}

#[test]
fn a_foreign_helpers_damaged_share_is_fetched_again_and_the_first_copy_is_kept() {
    each_draft(async |sim, task| {
        let first = store_damaged(sim, task).await;
        let (node, interval) = (sim.leader.any_node().unwrap(), first.request.batch);
        for (bucket, found) in [(interval.start, Some(interval)), (interval.end, None)] {
            assert_eq!(
                node.read(GroupId::CONTROL, &FindResult { task: task.key, bucket }).await.unwrap(),
                found
            );
        }
        let known = node.task(task.key).await.unwrap();
        let body = refetch(node.leader().unwrap().helper_client(), &known, &first, secs(5)).await.unwrap();
        assert_ne!(body, first.body);
        sim.leader.order(&SetSecondCopy { task: task.key, interval, body: Some(body) }).await;
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        assert_eq!(sim.collect(task, interval).await.unwrap().count, 3);
        sim.leader.order(&SetSecondCopy { task: task.key, interval, body: None }).await;
        assert_eq!(stored(sim, task, interval).await, first);
    });
}

/// A limit: nobody then has a sound copy.
#[test]
fn a_damaged_share_stays_if_the_helper_gives_it_only_once() {
    each_draft(async |sim, task| {
        let first = store_damaged(sim, task).await;
        _ = sim.wire.always(|| Act::Refuse(Problem::plain(409, "only once")));
        let node = sim.leader.any_node().unwrap();
        let known = node.task(task.key).await.unwrap();
        let outcome = refetch(node.leader().unwrap().helper_client(), &known, &first, secs(5)).await;
        assert!(outcome.unwrap_err().to_string().contains("only once"));
    });
}

#[test]
fn no_lasting_damage_to_a_share_is_stored_if_a_receipt_or_an_inquiry_gets_through() {
    for strips_receipts in [true, false] {
        each_draft(async |sim, task| {
            *sim.wire.strips.lock() = strips_receipts.then_some("splitsum");
            sim.wire.hides_inquiries.store(!strips_receipts, Relaxed);
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            _ = sim.wire.always(damage);
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        });
    }
}

#[test]
fn no_refusal_or_outage_settles_a_share_that_a_helper_that_vouches_has_not_confirmed() {
    for status in [403, 503] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            *sim.wire.strips.lock() = Some("splitsum");
            let mut first = Some(damage());
            sim.wire.proxy(move |sent| {
                let first = first.take_if(|_| sent.request.uri().path().ends_with("aggregate_shares"));
                first.unwrap_or(Act::Refuse(Problem::plain(status, "no")))
            });
            let mut job = sim.collection(task, batch);
            sim.keeps_waiting(&mut job, secs(700)).await;
            sim.heal();
            assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
        });
    }
}

#[test]
fn a_share_that_a_slow_helper_must_vouch_for_is_waited_for() {
    for strips in [None, Some("splitsum")] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            *sim.wire.strips.lock() = strips;
            sim.wire.proxy(|_| Act::Delay(secs(30)));
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        });
    }
}

#[test]
fn a_foreign_helper_is_asked_for_its_share_only_once_though_storing_the_result_fails_at_first() {
    for format in [Format::PREVIOUS, Format::LATEST] {
        scenario(Setup { format, ..Setup::new([TaskSpec::new(Draft::V09)]) }, async |sim| {
            let task = &sim.task(0);
            sim.make_helper_foreign().await;
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            let asks = sim.wire.always(|| Act::Pass);
            let _lost = sim.leader.hold_next::<Finish>(Leg::Request);
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
            sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
            assert_eq!((sim.collect(task, batch).await.unwrap().count, asks()), (3, 1));
        });
    }
}

#[test]
fn a_copy_that_an_earlier_release_has_kept_is_used_if_the_helper_gives_no_second() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let ((time, interval), copy) = (sim.past(task), Arc::new(OnceLock::new()));
        sim.store(task, time, 3).await;
        sim.drain(task).await;
        let taken = copy.clone();
        let mut first = Some(Act::Rewrite(Box::new(move |share| taken.get_or_init(|| share).slice(..1))));
        sim.wire.script(move |_| first.take().unwrap_or(Act::Refuse(Problem::plain(409, "again"))));
        let mut job = sim.collection(task, interval);
        sim.keeps_waiting(&mut job, secs(20)).await;
        let share = copy.get().unwrap().clone();
        sim.leader.order(&KeepShare { task: task.key, interval, share }).await;
        sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
    });
}

#[test]
fn a_passing_refusal_reaches_no_collector_and_a_lasting_one_is_marked_as_the_helpers() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        sim.drain(task).await;
        let invalid = Problem::new(task.dap.draft, ProblemType::BatchInvalid, "no");
        sim.wire.script(move |_| Act::Refuse(invalid.clone()));
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(8)).await;
        assert!(sim.wait(&mut job).await.unwrap_err().is(ProblemType::BatchInvalid));
        assert_eq!(job.stage, Some(Stage::Closed));
    });
}

/// A known issue.
#[test]
#[should_panic = "the result stays damaged"]
fn a_damaged_share_that_other_software_gives_only_once_can_be_mended() {
    each_draft(async |sim, task| {
        let first = store_damaged(sim, task).await;
        _ = sim.wire.always(|| Act::Refuse(Problem::plain(409, "only once")));
        let node = sim.leader.any_node().unwrap();
        let known = node.task(task.key).await.unwrap();
        let outcome = refetch(node.leader().unwrap().helper_client(), &known, &first, secs(5)).await;
        assert!(outcome.is_ok(), "the result stays damaged");
    });
}
