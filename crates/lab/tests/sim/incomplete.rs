//! The mark on results that may lack reports, and the buckets that a rollback has left without any.

use std::sync::Arc;

use aggregator::AlarmKind;
use dap::{Draft, Interval, Obstacle, Privacy, Problem, ProblemType, TaskOptions, Time};
use state::{
    BucketState, GroupId, GroupKind,
    control::{NoteRecoveries, NoteRisk},
};
use tokio::time::sleep;

use crate::{
    harness::*,
    recovering::{go_on, lengths, put_back, recover},
    restoring::{BUCKET_SECS, assert_lost, counted, long_buckets, next_bucket},
    selected::{count, obstacle_of, of_five},
};

/// The count of a batch, and whether it has the mark.
async fn result(sim: &Sim, task: &Arc<TaskInfo>, batch: Interval) -> (u64, bool) {
    sim.collect(task, batch).await.map(|it| (it.count, it.incomplete)).unwrap()
}

/// Has `count` reports counted in a bucket that began over five minutes after now.
async fn later_bucket(sim: &Sim, task: &Arc<TaskInfo>, count: usize) -> Interval {
    next_bucket(sim, task).await;
    let (time, bucket) = next_bucket(sim, task).await;
    counted(sim, task, time, count).await;
    next_bucket(sim, task).await;
    bucket
}

/// Three buckets in a row that have ended, each with its start.
fn three_past(sim: &Sim, task: &TaskInfo) -> [(Time, Interval); 3] {
    let first = sim.leader.time().minus(4 * BUCKET_SECS);
    [0, 1, 2].map(|at| first.plus(at * BUCKET_SECS)).map(|it| (it, Interval::of(task.dap.bucket_of(it))))
}

fn everything(cluster: &Cluster) -> Vec<(GroupId, usize)> {
    [GroupKind::Control, GroupKind::Lane, GroupKind::Shard].map(|kind| lengths(cluster, kind)).concat()
}

fn assert_obstacle_is_lost<T: std::fmt::Debug>(outcome: Result<T, Problem>, first: Option<Time>) {
    assert_eq!(outcome.as_ref().unwrap_err().obstacle.as_deref(), Some(&Obstacle::Lost { first }));
    assert_lost(outcome);
}

fn with_noise(task: &mut TaskSpec) {
    long_buckets(task);
    task.options =
        |_| TaskOptions { privacy: Some(Privacy { epsilon: 1.0.try_into().unwrap() }), ..Default::default() };
}

#[test]
fn a_recovered_lane_marks_only_the_results_that_it_may_have_shortened() {
    for adjust in [long_buckets, with_noise] {
        each_draft_with(adjust, async |sim, task| {
            let [(before, earlier), (time, short), _] = three_past(sim, task);
            counted(sim, task, before, 3).await;
            assert_eq!(result(sim, task, earlier).await, (3, false));
            counted(sim, task, time, 4).await;
            let kept = lengths(&sim.leader, GroupKind::Lane);
            sim.wire.script(|_| Act::Lose);
            sim.expect_dropped(&sim.store(task, time, 2).await);
            recover(&sim.leader, &kept).await;
            sim.wire.heal();

            let first = sim.collect(task, short).await.unwrap();
            assert_eq!((first.count, first.incomplete), (4, true));
            assert_eq!(result(sim, task, earlier).await, (3, false));
            assert_eq!(result(sim, task, later_bucket(sim, task, 5).await).await, (5, false));

            let backup = sim.leader.back_up(&[]).await;
            sim.restore(&sim.leader, &backup, Some(sim.leader.destroy())).await;
            assert_eq!(sim.collect(task, short).await.unwrap(), first);
            assert_eq!(result(sim, task, earlier).await, (3, false));
        });
    }
}

#[test]
fn a_result_is_marked_although_no_lane_has_told_control_of_its_recovery() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        counted(sim, task, time, 4).await;
        let kept = lengths(&sim.leader, GroupKind::Lane);
        let _unheard =
            Vec::from_iter(kept.iter().map(|_| sim.leader.hold_next::<NoteRecoveries>(Leg::Request)));
        recover(&sim.leader, &kept).await;
        assert_eq!(result(sim, task, batch).await, (4, true));
    });
}

#[test]
fn no_counted_report_is_called_uncounted_although_no_shard_has_told_control_of_its_recovery() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        counted(sim, task, time, 40).await;
        let kept = lengths(&sim.leader, GroupKind::Shard);
        let ids = Vec::from_iter(counted(sim, task, time, 4).await.iter().map(|report| report.id));
        assert_eq!(result(sim, task, batch).await, (44, false));
        let _unheard =
            Vec::from_iter(kept.iter().map(|_| sim.leader.hold_next::<NoteRecoveries>(Leg::Request)));
        recover(&sim.leader, &kept).await;
        let ask =
            async || aggregator::leader::uncounted(&*sim.leader.any_node()?, task.key, time, &ids).await.ok();
        assert_eq!(until("the Leader answers", ask).await, [false; 4]);
    });
}

#[test]
fn a_task_that_is_added_after_a_recovery_has_no_mark() {
    scenario(Setup::new([]), async |sim| {
        recover(&sim.leader, &lengths(&sim.leader, GroupKind::Lane)[..1]).await;
        until("control has heard", async || sim.leader.metadata().rolled_back_at().is_some()).await;
        let task = &sim.add_task(&TaskSpec::new(Draft::V18)).await;
        let (time, batch) = sim.past(task);
        counted(sim, task, time, 4).await;
        assert_eq!(result(sim, task, batch).await, (4, false));
    });
}

#[test]
fn an_accepted_risk_marks_only_its_buckets() {
    each_draft_with(long_buckets, async |sim, task| {
        let buckets = three_past(sim, task);
        sim.leader.order(&NoteRisk(task.key, vec![buckets[1].1])).await;
        for ((time, bucket), is_marked) in buckets.into_iter().zip([false, true, false]) {
            counted(sim, task, time, 4).await;
            assert_eq!(result(sim, task, bucket).await, (4, is_marked));
        }
    });
}

#[test]
fn the_helpers_recovery_marks_the_leaders_result() {
    each_draft_with(long_buckets, async |sim, task| {
        let (time, batch) = sim.past(task);
        counted(sim, task, time, 4).await;
        recover(&sim.helper, &lengths(&sim.helper, GroupKind::Shard)).await;
        assert_eq!(result(sim, task, batch).await, (4, true));
        assert_eq!(result(sim, task, later_bucket(sim, task, 5).await).await, (5, false));
    });
}

#[test]
fn a_restore_of_either_operator_marks_the_bucket_whose_counted_reports_it_drops() {
    for restores_leader in [false, true] {
        each_draft_with(long_buckets, async |sim, task| {
            let cluster = if restores_leader { &sim.leader } else { &sim.helper };
            let backup = cluster.back_up(&[]).await;
            let (now, open) = next_bucket(sim, task).await;
            sim.expect_dropped(&counted(sim, task, now, 3).await);
            sim.restore(cluster, &backup, Some(cluster.destroy())).await;
            counted(sim, task, now, 4).await;
            let later = later_bucket(sim, task, 5).await;
            assert_eq!(result(sim, task, open).await, (4, true));
            assert_eq!(result(sim, task, later).await, (5, false));
        });
    }
}

#[test]
fn a_selected_batch_is_marked_if_it_has_a_report_from_before_the_recovery() {
    for recovers_leader in [false, true] {
        each_draft_with(of_five, async |sim, task| {
            let mark = async |number| sim.ask_for_batch(task, number).await.unwrap().incomplete;
            count(sim, task, 7).await;
            assert!(!mark(1).await);
            let cluster = if recovers_leader { &sim.leader } else { &sim.helper };
            recover(cluster, &lengths(cluster, GroupKind::Shard)[..1]).await;
            go_on(cluster, task, false).await;
            sim.skip(secs(300 + 2 * task.dap.time_precision_secs)).await;
            count(sim, task, 3).await;
            count(sim, task, 5).await;
            assert_eq!([mark(1).await, mark(2).await, mark(3).await], [false, true, false]);
        });
    }
}

/// Counts reports in three buckets, and recovers the groups that hold one operator's sums to before the middle one's last.
async fn lose_jobs_of_middle(sim: &Sim, task: &Arc<TaskInfo>, at_leader: bool, kept: usize) -> [Interval; 3] {
    let (cluster, kind) =
        if at_leader { (&sim.leader, GroupKind::Lane) } else { (&sim.helper, GroupKind::Shard) };
    let buckets = three_past(sim, task);
    for ((time, _), count) in buckets.into_iter().zip([4, kept, 4]).filter(|&(_, count)| count > 0) {
        counted(sim, task, time, count).await;
    }
    let before = lengths(cluster, kind);
    let forgotten = counted(sim, task, buckets[1].0, 3).await;
    recover(cluster, &before).await;
    if !at_leader {
        sim.expect_dropped(&forgotten);
    }
    buckets.map(|(_, bucket)| bucket)
}

#[test]
fn only_the_bucket_of_which_a_recovery_has_lost_jobs_is_lost() {
    for at_leader in [false, true] {
        each_draft_with(long_buckets, async |sim, task| {
            let [first, middle, last] = lose_jobs_of_middle(sim, task, at_leader, 4).await;
            assert_obstacle_is_lost(
                sim.collect(task, first.spanning(last)).await,
                Some(task.dap.start_of(middle.start)),
            );
            let rows = sim.ledger(&sim.leader, task).await;
            assert_eq!(Vec::from_iter(rows.iter().map(|row| row.lost)), [false, true, false]);
            assert_obstacle_is_lost(sim.collect(task, middle).await, None);
            for sound in [first, last] {
                assert_eq!(result(sim, task, sound).await, (4, true));
            }
            assert!(!sim.leader.has_alarm(AlarmKind::BatchRefused));
        });
    }
}

#[test]
fn a_bucket_that_only_looks_short_after_a_recovery_is_lost() {
    each_draft_with(long_buckets, async |sim, task| {
        let [_, middle, _] = lose_jobs_of_middle(sim, task, true, 0).await;
        // The Helper has enough reports, and the Leader calls the interval short until it has compared.
        sim.history.record.lock().fates.retain(|_, fate| fate.report.bucket() != middle.start);
        assert_obstacle_is_lost(sim.collect(task, middle).await, None);
        assert!(sim.ledger(&sim.leader, task).await[1].lost);
    });
}

#[test]
fn a_selected_batch_of_which_the_helper_has_lost_jobs_is_lost() {
    each_draft_with(of_five, async |sim, task| {
        count(sim, task, 3).await;
        let before = lengths(&sim.helper, GroupKind::Shard);
        let forgotten = counted(sim, task, sim.leader.time(), 2).await;
        recover(&sim.helper, &before).await;
        sim.history.forget_jobs(&forgotten);
        go_on(&sim.helper, task, false).await;
        assert_eq!(obstacle_of(sim, task, 1).await, Some(Obstacle::Lost { first: None }));
    });
}

#[test]
fn a_selected_batch_whose_id_the_helper_has_forgotten_is_lost() {
    each_draft_with(of_five, async |sim, task| {
        count(sim, task, 5).await;
        let before = everything(&sim.helper);
        let forgotten = counted(sim, task, sim.leader.time(), 5).await;
        recover(&sim.helper, &before).await;
        sim.history.forget_jobs(&forgotten);
        go_on(&sim.helper, task, false).await;
        assert_eq!(obstacle_of(sim, task, 2).await, Some(Obstacle::Lost { first: None }));
        assert!(!sim.leader.has_alarm(AlarmKind::BatchRefused));
    });
}

#[test]
fn a_refusal_that_the_helper_does_not_confirm_loses_no_bucket() {
    each_draft_with(long_buckets, async |sim, task| {
        let (time, batch) = sim.past(task);
        counted(sim, task, time, 4).await;
        recover(&sim.leader, &lengths(&sim.leader, GroupKind::Lane)).await;
        sim.wire.proxy(|sent| match sent.request.uri().path().ends_with("aggregate_shares") {
            true => Act::Refuse(Problem::new(sent.task.dap.draft, ProblemType::BatchMismatch, "no")),
            false => Act::Pass,
        });
        assert!(sim.collect(task, batch).await.unwrap_err().is(ProblemType::BatchMismatch));
        assert!(!sim.ledger(&sim.leader, task).await[0].lost);
        sim.wire.heal();
        let healed = until("the batch is released", async || sim.collect(task, batch).await.ok()).await;
        assert_eq!((healed.count, healed.incomplete), (4, true));
    });
}

#[test]
fn a_recovered_helper_releases_nothing_twice_and_hears_from_its_leader_what_it_has_released() {
    each_draft_with(long_buckets, async |sim, task| {
        let [(time, released), (later, waiting), _] = three_past(sim, task);
        counted(sim, task, later, 3).await;
        let before = everything(&sim.helper);
        let reports = counted(sim, task, time, 5).await;
        assert_eq!(result(sim, task, released).await, (5, false));

        // The Leader holds back what it knows, and asks for all the reports but one.
        sim.wire.proxy(|_| Act::Lose);
        recover(&sim.helper, &before).await;
        let liar = ForeignLeader::new(sim, task);
        let all_but_one = liar.share_request(released, &liar.aggregate(&reports[1..]).await.1);
        for _ in 0..20 {
            assert_eq!(
                sim.helper.serve(sim.helper.any_id(), all_but_one.clone()).await.unwrap().status(),
                503
            );
            sleep(secs(1)).await;
        }

        sim.wire.heal();
        let state = || sim.helper.metadata().tasks[&task.key].closed.state(released.start);
        until("the Helper has closed the bucket", async || state() == BucketState::Collected).await;
        go_on(&sim.helper, task, false).await;
        assert_eq!(liar.send(&all_but_one).await.status(), 410);
        assert_eq!(result(sim, task, released).await, (5, false));
        assert_eq!(result(sim, task, waiting).await, (3, true));
    });
}

#[test]
fn a_recovered_helper_hears_of_a_selected_batch_whose_number_it_has_forgotten() {
    each_draft_with(of_five, async |sim, task| {
        let before = everything(&sim.helper);
        count(sim, task, 5).await;
        sim.ask_for_batch(task, 1).await.unwrap();
        recover(&sim.helper, &before).await;
        let query = state::control::ListResults { after: None, with_bodies: false };
        let listed = || sim.helper.group(GroupId::CONTROL, |it| it.ask(&query));
        assert!(listed().is_empty());
        assert_eq!(until("the Helper lists it", async || listed().pop()).await.1.request.count, 5);
    });
}

#[test]
fn a_recovery_on_clocks_that_are_behind_is_dated_by_the_other_operators() {
    const BEHIND_SECS: u64 = 3 * BUCKET_SECS;
    for recovers_leader in [false, true] {
        each_draft_with(long_buckets, async |sim, task| {
            let cluster = if recovers_leader { &sim.leader } else { &sim.helper };
            let kept = everything(cluster);
            sim.skip(secs(BEHIND_SECS)).await;
            let (time, running) = next_bucket(sim, task).await;
            sim.set_clocks(cluster, -(BEHIND_SECS as i64));
            recover(cluster, &kept).await;
            until("it is dated", async || cluster.metadata().rolled_back_at().is_some()).await;
            assert!(cluster.metadata().rolled_back_at() < Some(time.minus(BUCKET_SECS)));
            if !recovers_leader {
                go_on(cluster, task, false).await;
            }
            sleep(secs(10)).await;
            sim.set_clocks(cluster, 0);
            sim.skip(secs(900)).await;
            counted(sim, task, time, 4).await;
            let later = later_bucket(sim, task, 5).await;
            assert_eq!(result(sim, task, running).await, (4, true));
            assert_eq!(result(sim, task, later).await, (5, false));
        });
    }
}

#[test]
fn a_leaders_recovery_marks_every_result_until_other_software_gives_its_time() {
    each_draft_with(long_buckets, async |sim, task| {
        sim.make_helper_foreign().await;
        *sim.wire.strips.lock() = Some("splitsum");
        recover(&sim.leader, &everything(&sim.leader)).await;
        let unknown = later_bucket(sim, task, 4).await;
        assert_eq!(result(sim, task, unknown).await, (4, true));

        *sim.wire.date_error_secs.lock() = Some(0);
        sleep(secs(120)).await;
        let later = later_bucket(sim, task, 5).await;
        assert_eq!(result(sim, task, later).await, (5, false));
    });
}

#[test]
fn a_recovery_on_clocks_that_are_ahead_marks_no_bucket_that_begins_once_both_operators_agree_on_the_time() {
    for recovers_leader in [false, true] {
        each_draft_with(long_buckets, async |sim, task| {
            let cluster = if recovers_leader { &sim.leader } else { &sim.helper };
            let (time, running) = next_bucket(sim, task).await;
            counted(sim, task, time, 4).await;
            sim.set_clocks(cluster, 86_400);
            recover(cluster, &everything(cluster)).await;
            until("it is dated", async || cluster.metadata().rolled_back_at() > Some(time.plus(80_000)))
                .await;
            sim.set_clocks(cluster, 0);
            if !recovers_leader {
                go_on(cluster, task, false).await;
            }
            sleep(secs(700)).await;
            let later = later_bucket(sim, task, 5).await;
            assert_eq!(result(sim, task, running).await, (4, true));
            assert_eq!(result(sim, task, later).await, (5, false));

            let (time, running) = next_bucket(sim, task).await;
            counted(sim, task, time, 3).await;
            let kind = if recovers_leader { GroupKind::Lane } else { GroupKind::Shard };
            recover(cluster, &lengths(cluster, kind)).await;
            next_bucket(sim, task).await;
            assert_eq!(result(sim, task, running).await, (3, true), "a later recovery has its own date");
        });
    }
}

#[test]
fn old_copies_that_one_partner_has_exposed_mark_the_results_of_another_that_could_not_tell() {
    let mut spec = TaskSpec::new(Draft::V18);
    long_buckets(&mut spec);
    scenario(Setup::new([spec, TaskSpec::new(Draft::V18)]), async |sim| {
        let (leader, task) = (&sim.leader, &sim.task(0));
        let [(time, short), ..] = three_past(sim, task);
        counted(sim, task, time, 4).await;
        let unaware = task.key;
        sim.wire.proxy(move |sent| if sent.task.key == unaware { Act::Lose } else { Act::Pass });
        let copies = everything(leader);
        let lost = sim.store(task, time, 2).await;
        sleep(secs(180)).await;
        sim.expect_dropped(&lost);
        sim.wire.heal();
        put_back(leader, &copies).await;
        until("the operator is called", async || leader.has_alarm(AlarmKind::ClusterRestored)).await;
        assert_eq!(result(sim, task, short).await, (4, true));
        go_on(leader, &sim.task(1), false).await;
    });
}

#[test]
fn a_short_bucket_before_a_lost_one_is_short_for_good() {
    for at_leader in [false, true] {
        each_draft_with(long_buckets, async |sim, task| {
            let (cluster, kind) =
                if at_leader { (&sim.leader, GroupKind::Lane) } else { (&sim.helper, GroupKind::Shard) };
            let [(_, empty), (time, lost), _] = three_past(sim, task);
            let before = lengths(cluster, kind);
            let forgotten = counted(sim, task, time, 4).await;
            recover(cluster, &before).await;
            match at_leader {
                true => sim.history.record.lock().fates.retain(|_, it| it.report.bucket() != lost.start),
                false => sim.expect_dropped(&forgotten),
            }
            assert_obstacle_is_lost(sim.collect(task, empty.spanning(lost)).await, Some(time_of(task, lost)));
            let refusal = sim.collect(task, empty).await.unwrap_err();
            assert_eq!(refusal.obstacle.as_deref(), Some(&Obstacle::Short));
        });
    }
}

fn time_of(task: &TaskInfo, interval: Interval) -> Time {
    task.dap.start_of(interval.start)
}

#[test]
fn a_release_that_a_recovered_leader_has_forgotten_is_lost_whole_if_it_differs() {
    each_draft_with(long_buckets, async |sim, task| {
        let [(early, same), (time, first), (late, second)] = three_past(sim, task);
        counted(sim, task, early, 4).await;
        counted(sim, task, time, 4).await;
        let before = everything(&sim.leader);
        counted(sim, task, late, 3).await;
        let both = first.spanning(second);
        assert_eq!(result(sim, task, both).await, (7, false));
        recover(&sim.leader, &before).await;

        assert_obstacle_is_lost(sim.collect(task, same.spanning(second)).await, Some(time_of(task, first)));
        let rows = sim.ledger(&sim.leader, task).await;
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.lost)), [false, true, true]);
        assert_obstacle_is_lost(sim.collect(task, first).await, None);
        assert_eq!(result(sim, task, same).await, (4, true));
        assert!(!sim.leader.has_alarm(AlarmKind::BatchRefused));
    });
}
