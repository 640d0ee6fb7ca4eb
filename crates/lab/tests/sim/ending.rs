//! Tasks that one operator ends or withdraws.

use dap::{Draft, Reason, Time};
use state::{
    GroupId, NodeId,
    control::{
        BatchError, CreateCollectionJob, EndTask, EndTaskNow, ReadMetadata, ReadPendingCollections, Seal,
        WithdrawTask,
    },
};
use tokio::time::sleep;

use crate::harness::*;

/// Uploads one report to each of the Leader's nodes, and returns how many of them were stored.
async fn stored_of_one_each(sim: &Sim, task: &std::sync::Arc<TaskInfo>, time: Time) -> u64 {
    let before = sim.counts(&sim.leader, task).await.stored;
    for id in sim.leader.ids() {
        sim.leader.serve(id, task.upload_request(&sim.reports(task, time, 1))).await.unwrap();
    }
    sim.counts(&sim.leader, task).await.stored - before
}

#[test]
fn the_leader_refuses_uploads_once_the_helper_has_ended_the_task_and_drains_the_earlier_ones() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let jobs = sim.wire.always(|| Act::Unreachable);
        sim.store(task, time, 4).await;
        until("a job fails", async || jobs() > 0).await;
        sim.helper.order(&EndTask { task: task.key, at: sim.helper.time().plus(5) }).await.unwrap();
        sleep(secs(5)).await;
        assert_eq!(stored_of_one_each(sim, task, sim.leader.time()).await, 0);
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
        assert_eq!(sim.counts(&sim.leader, task).await.rejected, [].into());
    });
}

#[test]
fn a_leader_with_no_traffic_hears_that_the_helper_has_withdrawn_the_task() {
    each_draft(async |sim, task| {
        sim.helper.order(&WithdrawTask { task: task.key, now: sim.helper.time() }).await.unwrap();
        sleep(secs(5)).await;
        assert_eq!(stored_of_one_each(sim, task, sim.past(task).0).await, 0);
    });
}

#[test]
fn a_task_that_was_withdrawn_while_a_job_was_under_way_releases_nothing() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        let (time, interval) = sim.past(&task);
        let finishes = sim.leader.hold::<state::lane::FinishJob>(Leg::Request, None);
        sim.upload(NodeId(1), &sim.reports(&task, time, 4)).await;
        finishes.caught().await;
        let request = CreateCollectionJob { task: task.key, job: dap::JobId([1; 16]), interval };
        sim.leader.order(&request).await.unwrap();
        sim.leader.order(&WithdrawTask { task: task.key, now: sim.leader.time() }).await.unwrap();
        drop(finishes);
        sleep(secs(60)).await;
        let counts = sim.counts(&sim.leader, &task).await;
        assert_eq!((counts.aggregated, counts.rejected.get(&Reason::TaskExpired)), (4, None));
        assert!(sim.leader.committed::<Seal>().iter().all(|(_, is_sealed)| !is_sealed));
        assert!(
            sim.leader.group(GroupId::CONTROL, |control| control.ask(&ReadPendingCollections)).is_empty()
        );
        assert_eq!(sim.leader.order(&request).await, Err(BatchError::Expired));
    });
}

#[test]
fn a_task_with_a_batch_is_not_withdrawn() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 4).await;
        sim.collect(task, batch).await.unwrap();
        for cluster in [&sim.leader, &sim.helper] {
            assert!(cluster.order(&WithdrawTask { task: task.key, now: cluster.time() }).await.is_err());
        }
    });
}

#[test]
fn a_task_that_is_ended_or_withdrawn_just_after_an_outage_takes_no_upload() {
    for is_withdrawn in [false, true] {
        each_draft(async |sim, task| {
            let (time, _) = sim.past(task);
            sim.leader.ids().into_iter().for_each(|id| sim.leader.crash(id));
            sleep(secs(600)).await;
            sim.heal();
            let (key, now) = (task.key, sim.leader.time());
            match is_withdrawn {
                true => sim.leader.order(&WithdrawTask { task: key, now }).await.unwrap(),
                false => sim.leader.order(&EndTaskNow(EndTask { task: key, at: now })).await.unwrap(),
            }
            sleep(secs(5)).await;
            assert_eq!(stored_of_one_each(sim, task, time).await, 0);
        });
    }
}

#[test]
fn a_short_batch_fails_soon_after_an_end_that_was_dated_by_clocks_a_month_ahead() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 1).await;
        let (before, month) = (sim.leader.time(), 30 * 86_400);
        sim.set_clocks(&sim.leader, month as i64);
        sim.leader.order(&EndTaskNow(EndTask { task: task.key, at: before.plus(month) })).await.unwrap();
        sleep(secs(150)).await;
        sim.set_clocks(&sim.leader, 0);
        sleep(secs(150)).await;
        let end = sim.leader.nodes()[0].cache().unwrap().metadata.tasks[&task.key].ends_at.unwrap();
        assert!((before..=sim.leader.time()).contains(&end), "the end is {} s late", end.0 - before.0);
        assert!(sim.collect(task, batch).await.unwrap_err().is(dap::ProblemType::InvalidBatchSize));
    });
}

#[test]
fn a_node_that_has_not_heard_of_a_withdrawal_stores_no_upload() {
    each_draft(async |sim, task| {
        let news = sim.leader.hold_from::<ReadMetadata>(Leg::Request, NodeId(2));
        sim.leader.order(&WithdrawTask { task: task.key, now: sim.leader.time() }).await.unwrap();
        sim.leader.nodes()[0].close_lanes(&[task.key]).await.unwrap();
        sim.leader
            .serve(NodeId(2), task.upload_request(&sim.reports(task, sim.past(task).0, 1)))
            .await
            .unwrap();
        drop(news);
        assert_eq!(sim.counts(&sim.leader, task).await.stored, 0);
    });
}

#[test]
fn a_planned_end_that_passed_in_an_outage_refuses_uploads() {
    each_draft(async |sim, task| {
        let (time, _) = sim.past(task);
        sim.leader.order(&EndTask { task: task.key, at: sim.leader.time().plus(100) }).await.unwrap();
        sim.leader.ids().into_iter().for_each(|id| sim.leader.crash(id));
        sleep(secs(300)).await;
        sim.heal();
        sleep(secs(15)).await;
        assert_eq!(stored_of_one_each(sim, task, time).await, 0, "uploads are stored after the end");
    });
}

#[test]
fn a_step_past_a_planned_end_refuses_nothing_and_defers_uploads_only_while_no_helper_answers() {
    each_draft(async |sim, task| {
        let (time, _) = sim.past(task);
        sim.leader.order(&EndTask { task: task.key, at: sim.leader.time().plus(3600) }).await.unwrap();
        sim.wire.proxy(|_| Act::Unreachable);
        sim.set_clocks(&sim.leader, 7200);
        sleep(secs(15)).await;
        assert_eq!(sim.upload(NodeId(1), &sim.reports(task, time, 1)).await, [Upload::Unknown]);
        sim.wire.proxy(|_| Act::Pass);
        sleep(secs(15)).await;
        for id in sim.leader.ids() {
            assert_eq!(sim.upload(id, &sim.reports(task, time, 1)).await, [Upload::Stored]);
        }
        sim.set_clocks(&sim.leader, 0);
    });
}

#[test]
fn an_end_is_not_dated_by_clocks_that_have_just_stepped_back() {
    each_draft(async |sim, _| {
        let before = sim.helper.time();
        sim.set_clocks(&sim.helper, -7200);
        assert!(sim.helper.nodes()[0].undisputed_time().await.unwrap() >= Some(before.minus(2)));
        sim.set_clocks(&sim.helper, 0);
    });
}
