//! Deleting tasks and old results, at both operators.

use std::sync::Arc;

use aggregator::leader::Verdict;
use client::follow::{Answer, Entry, Follower, Gap, Position, Step};
use dap::{Bucket, Draft, Interval, Obstacle, TaskOptions};
use state::{
    Closed, GroupId, TaskKey,
    aggregates::{Close, ReadRevisions},
    control::{
        Advance, BatchError, DeleteTasks, IsBackupOutdated, KeepResults, Launch, ListResults, ReadBatch,
    },
    usage::ReadUsage,
};
use tokio::time::sleep;

use crate::harness::*;

fn launch(sim: &Sim, partner: &Partnership, name: &str) -> Launch {
    sim.launch_of(partner, name, &TaskSpec::new(Draft::V09))
}

/// The story gets a task that has released a batch of three reports.
fn with_a_result(story: impl AsyncFnOnce(&Arc<Sim>, &Partnership, &Arc<TaskInfo>, Interval)) {
    scenario(Setup::new([]), async |sim| {
        let partner = sim.agree("a", LIMITS).await;
        let task = sim.launch(&partner, launch(sim, &partner, "old")).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 3).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
        story(sim, &partner, &task, batch).await;
    });
}

fn other_groups(cluster: &Cluster) -> Vec<GroupId> {
    let placement = cluster.metadata().placement;
    placement.lanes().chain(placement.shards.iter().copied()).collect()
}

async fn until_deleted_everywhere(sim: &Sim, task: TaskKey) {
    for cluster in [&sim.leader, &sim.helper] {
        let knows =
            |id| cluster.group(id, |it| it.ask(&ReadRevisions)).tasks.get(&task) == Some(&Closed::DELETED);
        until("the task is deleted", async || {
            cluster.metadata().deleted.contains_key(&task) && other_groups(cluster).into_iter().all(knows)
        })
        .await;
    }
}

/// The count of each batch that the cluster has released, and whether it still has the result.
fn releases(cluster: &Cluster) -> Vec<(u64, bool)> {
    let all = cluster.group(GroupId::CONTROL, |it| it.ask(&ListResults { after: None, with_bodies: true }));
    all.into_iter().map(|(_, it)| (it.request.count, !it.body.is_empty())).collect()
}

async fn assert_never_runs_again(sim: &Sim, partner: &Partnership) {
    let verdicts = sim.launch_all(partner, &[launch(sim, partner, "old")], false).await;
    assert!(
        matches!(&verdicts[..], [Verdict::Refused(cause)] if cause.contains("has deleted it")),
        "{verdicts:?}"
    );
}

#[test]
fn a_task_that_is_deleted_in_an_outage_leaves_only_its_bill_and_the_next_inherits_nothing() {
    with_a_result(async |sim, partner, task, _| {
        let (time, batch) = sim.past(task);
        let earlier = time.minus(3 * task.dap.time_precision_secs);
        sim.store(task, earlier, 2).await;
        sim.drain(task).await;
        *sim.wire.link_fails.lock() = Some("refused");
        sim.store(task, earlier, 4).await;
        let has_alarms =
            || [&sim.leader, &sim.helper].iter().flat_map(|it| it.nodes()).any(|it| !it.alarms().is_empty());
        sleep(secs(120)).await;
        assert!(has_alarms());
        let ids = |cluster: &Cluster| {
            other_groups(cluster).into_iter().map(|id| cluster.group(id, |it| it.report_ids())).sum::<usize>()
        };
        let had = [ids(&sim.leader), ids(&sim.helper)];
        sim.leader.order(&DeleteTasks(vec![task.key])).await;
        sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
        sleep(secs(20)).await;
        *sim.wire.link_fails.lock() = None;
        until_deleted_everywhere(sim, task.key).await;
        until("the alarms end", async || !has_alarms()).await;
        let usage = ReadUsage(vec![(task.key, Interval { start: Bucket(0), end: Bucket(u64::MAX) })]);
        for (cluster, stored, had) in [(&sim.leader, 9, had[0]), (&sim.helper, 5, had[1])] {
            let groups = other_groups(cluster).into_iter();
            assert!(groups.clone().all(|id| cluster.group(id, |it| it.pinned_bytes() == 0)));
            assert!(ids(cluster) + 2 <= had, "the IDs of uncollected reports stay");
            assert_eq!(
                groups.map(|id| cluster.group(id, |it| it.ask(&usage))[0].stored).sum::<u64>(),
                stored
            );
            assert_eq!(releases(cluster), [(3, false)]);
            assert!(cluster.metadata().tasks.is_empty());
        }
        let upload = task.upload_request(&sim.reports(task, earlier, 1));
        let refusal = problem(&sim.leader.serve(sim.leader.any_id(), upload).await.unwrap());
        assert!(refusal.is(dap::ProblemType::UnrecognizedTask));
        assert_never_runs_again(sim, partner).await;

        let mut namesake = launch(sim, partner, "old");
        namesake.task.min_batch_size += 1;
        let next = sim.launch(partner, namesake).await;
        assert!(next.key > task.key);
        sim.store(&next, time, 7).await;
        assert_eq!(sim.collect(&next, batch).await.unwrap().count, 7);
    });
}

#[test]
fn a_helper_that_is_restored_from_before_a_deletion_deletes_the_task_again() {
    with_a_result(async |sim, partner, task, _| {
        sim.launch(partner, launch(sim, partner, "other")).await;
        let backup = sim.helper.back_up(&[]).await;
        sim.leader.order(&DeleteTasks(vec![task.key])).await;
        until_deleted_everywhere(sim, task.key).await;
        assert!(sim.helper.group(GroupId::CONTROL, |it| it.ask(&IsBackupOutdated)));
        sim.helper.destroy();
        sim.restore(&sim.helper, &backup, None).await;
        until_deleted_everywhere(sim, task.key).await;
    });
}

#[test]
fn a_leader_that_is_restored_from_before_a_deletion_ends_the_task_and_one_from_after_still_knows_it() {
    with_a_result(async |sim, partner, task, _| {
        let before = sim.leader.back_up(&[]).await;
        sim.leader.order(&DeleteTasks(vec![task.key])).await;
        until_deleted_everywhere(sim, task.key).await;
        let after = sim.leader.back_up(&[]).await;
        sim.leader.destroy();
        sim.restore(&sim.leader, &before, None).await;
        until("the task ends", async || sim.leader.metadata().tasks[&task.key].closed.has_ended()).await;
        assert_never_runs_again(sim, partner).await;
        sim.leader.destroy();
        sim.restore(&sim.leader, &after, None).await;
        until_deleted_everywhere(sim, task.key).await;
        assert_eq!(releases(&sim.leader), [(3, false)]);
    });
}

#[test]
fn a_helper_that_deletes_a_task_ends_it_at_the_leader_whose_results_stay() {
    with_a_result(async |sim, _, task, batch| {
        sleep(secs(5)).await;
        sim.helper.order(&DeleteTasks(vec![task.key])).await;
        until("the task ends", async || sim.leader.metadata().tasks[&task.key].closed.has_ended()).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
    });
}

#[test]
fn the_alarm_for_reports_of_a_task_that_the_helper_has_deleted_names_the_way_out() {
    scenario(Setup::new([]), async |sim| {
        let partner = sim.agree("a", LIMITS).await;
        let task = sim.launch(&partner, sim.launch_of(&partner, "old", &TaskSpec::new(Draft::V18))).await;
        sim.store(&task, sim.leader.time(), 3).await;
        sim.drain(&task).await;
        sim.wire.script(|_| Act::Lose);
        sim.store(&task, sim.leader.time(), 2).await;
        sleep(secs(5)).await;
        sim.history.record.lock().gone_at_helper = Some(task.key);
        sim.helper.order(&DeleteTasks(vec![task.key])).await;
        sim.wire.heal();
        until("the alarm says what to do", async || {
            let mut alarms = sim.leader.nodes().into_iter().flat_map(|node| node.alarms());
            alarms.any(|alarm| alarm.detail.contains("task delete --drop-reports"))
        })
        .await;
    });
}

#[test]
fn no_partner_deletes_anothers_task_at_the_helper() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let (partner, stranger) = (sim.agree("a", LIMITS).await, sim.task(0).key);
        let own = sim.launch(&partner, launch(sim, &partner, "own")).await.key;
        sim.leader.order(&state::control::MoveTask { task: stranger, to: "a".into() }).await.unwrap();
        sim.leader.order(&DeleteTasks(vec![stranger, own])).await;
        until_deleted_everywhere(sim, own).await;
        assert!(sim.helper.metadata().tasks.contains_key(&stranger));
    });
}

#[test]
fn a_deletion_that_a_recovered_control_has_forgotten_is_made_again_if_one_group_remembers() {
    with_a_result(async |sim, partner, task, _| {
        let (lane, tasks) = (sim.leader.lanes()[0], vec![(task.key, Closed::of_deleted_task())]);
        sim.leader.any_node().unwrap().propose(lane, &Close { tasks, watermark: None }).await.unwrap();
        sim.leader.order(&state::control::BeginEra(1)).await;
        until_deleted_everywhere(sim, task.key).await;
        assert_never_runs_again(sim, partner).await;
    });
}

#[test]
fn each_launch_sets_keep_results_at_both_operators() {
    with_a_result(async |sim, partner, task, _| {
        let launch = |keep_results_secs| [Launch { keep_results_secs, ..launch(sim, partner, "old") }];
        for kept in [Some(86_400), None] {
            sim.launch_all(partner, &launch(kept), false).await;
            assert_eq!(
                [&sim.leader, &sim.helper].map(|it| it.metadata().tasks[&task.key].keep_results_secs),
                [kept; 2]
            );
        }
        assert!(matches!(
            sim.launch_all(partner, &launch(Some(86_399)), false).await[..],
            [Verdict::Refused(_)]
        ));
    });
}

#[test]
fn a_collector_is_told_that_an_old_result_was_deleted_and_its_interval_stays_closed_after_a_restore() {
    with_a_result(async |sim, _, task, batch| {
        for cluster in [&sim.leader, &sim.helper] {
            cluster.order(&KeepResults(task.key, Some(600))).await.unwrap();
        }
        sleep(secs(590)).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        until("the result goes", async || releases(&sim.leader) == [(3, false)]).await;
        sleep(secs(180)).await;
        assert_eq!(
            releases(&sim.helper),
            [(3, true)],
            "the Helper cannot know that the Leader had its share"
        );
        let backup = sim.leader.back_up(&[]).await;
        for _ in 0..2 {
            let refusal = sim.collect(task, batch).await.unwrap_err();
            assert!(refusal.status == 410 && refusal.detail.contains("keep_results"), "{refusal}");
            let [start, end] = [batch.start, batch.end].map(|edge| task.dap.start_of(edge));
            assert_eq!(refusal.obstacle.as_deref(), Some(&Obstacle::Collected { start, end }));
            let late = sim.deliver(&sim.reports(task, task.dap.start_of(batch.start), 1)).await;
            assert!(matches!(late[..], [Upload::Refused(_)]));
            let wider = ReadBatch { task: task.key, interval: Interval { end: batch.end.next(), ..batch } };
            for cluster in [&sim.leader, &sim.helper] {
                assert_eq!(cluster.group(GroupId::CONTROL, |it| it.ask(&wider)), Err(BatchError::Overlap));
            }
            sim.leader.destroy();
            sim.restore(&sim.leader, &backup, None).await;
        }
    });
}

#[test]
fn a_helper_keeps_its_share_until_the_batch_would_have_expired_and_then_deletes_it() {
    let spec =
        TaskSpec { max_age_secs: 3600, expire_after_secs: 3600 + DAY_SECS, ..TaskSpec::new(Draft::V18) };
    scenario(Setup { shards: [1; 2], ..Setup::new([spec]) }, async |sim| {
        let task = &sim.task(0);
        sim.helper.order(&KeepResults(task.key, Some(600))).await.unwrap();
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        sim.collect(task, batch).await.unwrap();
        sim.leader.destroy();
        for (wait_secs, is_kept) in [(spec.expire_after_secs, true), (1200, false)] {
            // A longer step of the watermark would add no more to the share's age.
            for _ in 0..wait_secs / Advance::EVERY_SECS {
                let before = sim.helper.watermark();
                tokio::time::advance(secs(Advance::EVERY_SECS)).await;
                until("the watermark moves", async || sim.helper.watermark() != before).await;
            }
            assert_eq!(releases(&sim.helper), [(3, is_kept)]);
        }
    });
}

#[test]
fn a_follower_goes_past_a_selected_batch_whose_result_was_deleted() {
    let mut spec = TaskSpec::new(Draft::V18);
    spec.options = |_| TaskOptions { batch_size: Some(5), ..Default::default() };
    scenario(Setup::new([spec]), async |sim| {
        let task = &sim.task(0);
        sim.store(task, sim.leader.time(), 10).await;
        sim.drain(task).await;
        sim.ask_for_batch(task, 1).await.unwrap();
        sim.leader.order(&KeepResults(task.key, Some(60))).await.unwrap();
        sleep(secs(240)).await;
        let (refusal, interval) = (sim.ask_for_batch(task, 1).await.unwrap_err(), Interval::of(Bucket(1)));
        let mut follower = Follower::new(task.dap.clone(), Default::default(), Position::at(interval.start));
        let step = follower.hear(Answer::Refused(refusal.into(), None), sim.leader.time());
        assert_eq!(step, Step::Record(Entry { interval, result: Err(Gap::Deleted) }));
        assert_eq!(sim.ask_for_batch(task, 2).await.unwrap().count, 5);
    });
}
