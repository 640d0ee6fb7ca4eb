//! Clusters that are lost whole, and restored from a backup.

use std::sync::Arc;

use aggregator::AlarmKind;
use dap::{Draft, Interval, Privacy, Problem, Reason, TaskOptions, Time};
use state::{
    GroupId, Machine, NodeId, Request,
    control::{
        BatchError, BeginEpoch, BeginEra, CreateCollectionJob, HearTestimony, Key, KeyState, NoteBackup, Put,
        PutTask, ReadTimeline, Recollection, ScheduleKeys, Software, StartTask,
    },
};
use tokio::time::{sleep, timeout};

use crate::harness::*;

pub const BUCKET_SECS: u64 = 600;

pub fn long_buckets(task: &mut TaskSpec) {
    task.precision_secs = BUCKET_SECS;
}

/// Waits until a bucket has just begun, and returns the time and that bucket.
pub async fn next_bucket(sim: &Sim, task: &TaskInfo) -> (Time, Interval) {
    sim.skip(secs(BUCKET_SECS - sim.leader.time().0 % BUCKET_SECS)).await;
    (sim.leader.time(), Interval::of(task.dap.bucket_of(sim.leader.time())))
}

pub async fn counted(sim: &Sim, task: &Arc<TaskInfo>, time: Time, count: usize) -> Vec<Arc<Report>> {
    let reports = sim.store(task, time, count).await;
    sim.drain(task).await;
    reports
}

pub fn assert_lost<T: std::fmt::Debug>(outcome: Result<T, Problem>) {
    let problem = outcome.unwrap_err();
    assert!(problem.status == 410 && !problem.is_dap() && problem.detail.contains("has lost"), "{problem}");
}

#[test]
fn a_restored_helper_counts_what_waited_at_the_leader_and_that_drops_what_had_counted() {
    each_draft_with(long_buckets, async |sim, task| {
        let backup = sim.helper.back_up(&[]).await;
        let (before, ended) = next_bucket(sim, task).await;
        counted(sim, task, before, 2).await;
        let (now, open) = next_bucket(sim, task).await;
        let dropped = counted(sim, task, now, 3).await;
        let lost_at = sim.helper.destroy();
        sim.expect_dropped(&dropped);
        sim.store(task, now, 4).await;
        let (later, waiting) = next_bucket(sim, task).await;
        sim.store(task, later, 5).await;
        sim.restore(&sim.helper, &backup, Some(lost_at)).await;
        let ledger = sim.drain(task).await;
        let rows =
            ledger.iter().map(|row| (row.lost, row.unknown, row.counts.expired, row.counts.aggregated));
        assert_eq!(Vec::from_iter(rows), [(true, false, 2, 0), (false, false, 3, 4), (false, false, 0, 5)]);
        assert_lost(sim.collect(task, ended).await);
        assert_eq!(sim.collect(task, open).await.unwrap().count, 4);
        assert_eq!(sim.collect(task, waiting).await.unwrap().count, 5);
        assert!(!sim.helper.has_alarm(AlarmKind::ClusterRestored));
    });
}

#[test]
fn a_restored_cluster_of_five_copies_has_five_again_and_counts_without_two_nodes() {
    let spec = TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V18) };
    scenario(
        Setup { nodes: [5; 2], copies: state::control::Copies::Five, ..Setup::new([spec]) },
        async |sim| {
            let (task, backup) = (&sim.task(0), sim.helper.back_up(&[]).await);
            next_bucket(sim, task).await;
            let lost_at = sim.helper.destroy();
            sim.restore(&sim.helper, &backup, Some(lost_at)).await;
            next_bucket(sim, task).await;
            for cluster in [&sim.leader, &sim.helper] {
                [1, 2].into_iter().for_each(|id| cluster.crash(NodeId(id)));
            }
            let (now, bucket) = next_bucket(sim, task).await;
            counted(sim, task, now, 3).await;
            next_bucket(sim, task).await;
            assert_eq!(sim.collect(task, bucket).await.unwrap().count, 3);
        },
    );
}

#[test]
fn a_restored_leader_keeps_its_results_and_its_helper_drops_its_sums_but_not_its_ids() {
    each_draft_with(long_buckets, async |sim, task| {
        let (time, kept) = sim.past(task);
        counted(sim, task, time, 2).await;
        let result = sim.collect(task, kept).await.unwrap();
        let backup = sim.leader.back_up(&[]).await;
        let newer = Interval::of(kept.end);
        counted(sim, task, time.plus(BUCKET_SECS), 2).await;
        sim.collect(task, newer).await.unwrap();
        let (now, open) = next_bucket(sim, task).await;
        let dropped = counted(sim, task, now, 3).await;
        let replayer = ForeignLeader::new(sim, task);
        let (job, lost_at) = (replayer.job(&sim.reports(task, now, 1)), sim.leader.destroy());
        assert_eq!(replayer.verdicts(&job).await, [Ok(())]);
        sim.expect_dropped(&dropped);
        sim.restore(&sim.leader, &backup, Some(lost_at)).await;
        counted(sim, task, now, 5).await;

        assert_eq!(
            replayer.verdicts(&job).await,
            [Err(Reason::ReportReplayed)],
            "its verdicts outlast its sums"
        );
        assert_eq!(sim.collect(task, kept).await.unwrap(), result);
        assert_lost(sim.collect(task, newer).await);
        assert_eq!(sim.collect(task, open).await.unwrap().count, 5);
        assert_eq!(sim.counts(&sim.helper, task).await.expired, 4);
        let rows = sim.ledger(&sim.leader, task).await;
        assert_eq!(
            Vec::from_iter(rows.iter().map(|row| (row.lost, row.unknown))),
            [(true, true), (false, true)]
        );
    });
}

#[test]
fn a_restored_leader_seals_at_once_however_long_the_lost_clusters_log_was() {
    each_draft_with(long_buckets, async |sim, task| {
        for _ in 0..500 {
            sim.leader.order(&NoteBackup::Stopped).await.unwrap();
        }
        let (time, past) = sim.past(task);
        counted(sim, task, time, 2).await;
        sim.collect(task, past).await.unwrap();
        let backup = sim.leader.back_up(&[]).await;
        let lost_at = sim.leader.destroy();
        sim.restore(&sim.leader, &backup, Some(lost_at)).await;
        let (now, batch) = next_bucket(sim, task).await;
        counted(sim, task, now, 3).await;
        next_bucket(sim, task).await;
        let result = timeout(secs(30), sim.collect(task, batch)).await.expect("the polls count");
        assert_eq!(result.unwrap().count, 3);
    });
}

#[test]
fn one_backup_can_be_restored_twice_and_both_clusters_at_once() {
    each_draft_with(long_buckets, restore_each_twice);
}

#[test]
fn so_they_can_under_an_agreement_and_a_task_that_is_launched_again_starts_after_the_restore() {
    scenario(Setup::new([]), async |sim| {
        let (partnership, spec) = (
            sim.agree("p", LIMITS).await,
            TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V09) },
        );
        restore_each_twice(sim, &sim.launch(&partnership, sim.launch_of(&partnership, "first", &spec)).await)
            .await;
        let again = sim.launch(&partnership, sim.launch_of(&partnership, "missed", &spec)).await;
        for metadata in [sim.leader.metadata(), sim.helper.metadata()] {
            assert!(metadata.tasks[&again.key].starts_at > metadata.restored_at());
        }
    });
}

#[test]
fn a_task_that_a_backup_lacks_has_lost_its_earlier_buckets_and_a_new_one_has_not() {
    for sides in [&[0][..], &[1], &[0, 1]] {
        scenario(Setup::new([]), async |sim| {
            let (partnership, clusters) = (sim.agree("p", LIMITS).await, [&sim.leader, &sim.helper]);
            let spec = TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V18) };
            let launch = |name| sim.launch_of(&partnership, name, &spec);
            let backups = [sim.leader.back_up(&[]).await, sim.helper.back_up(&[]).await];
            let missed = sim.launch(&partnership, launch("missed")).await;
            let (time, bucket) = next_bucket(sim, &missed).await;
            sim.expect_dropped(&counted(sim, &missed, time, 3).await);
            next_bucket(sim, &missed).await;
            let lost_at = sides.iter().map(|&side| clusters[side].destroy()).max();
            for &side in sides {
                sim.restore(clusters[side], &backups[side], lost_at).await;
            }
            sleep(secs(5)).await;
            // The history knows a task by one key, and the clusters now give it two.
            sim.history.record.lock().tasks.clear();
            sim.launch_all(&partnership, &["missed", "new"].map(launch), false).await;
            // So does `task apply` wait.
            until("both are confirmed", async || {
                let tasks = sim.leader.metadata().tasks;
                tasks.values().all(|it| {
                    !it.handshake.awaits_helper
                        && it.standing.helper_starts_at.is_some() == sides.contains(&1)
                })
            })
            .await;
            let ledger = async |cluster: &Cluster, name| {
                let key = cluster.metadata().tasks.named(name).next().unwrap().0;
                let rows = cluster.any_node().unwrap().ledger(key).await.unwrap();
                let row = rows.iter().find(|it| it.start == missed.dap.start_of(bucket.start));
                (key, row.map(|it| (it.lost, it.unknown)))
            };
            for (name, is_lost) in [("missed", true), ("new", sides.len() == 2)] {
                let (task, row) = ledger(&sim.leader, name).await;
                assert_eq!(row, is_lost.then_some((true, sides.contains(&0))), "{name} {sides:?}");
                let ask = CreateCollectionJob { task, job: dap::JobId([1; 16]), interval: bucket };
                assert_eq!(sim.leader.order(&ask).await.err(), is_lost.then_some(BatchError::Forgotten));
                if sides.contains(&1) {
                    assert_eq!(ledger(&sim.helper, name).await.1, is_lost.then_some((true, true)));
                }
            }
        });
    }
}

#[test]
fn the_reports_that_wait_for_a_task_that_the_helpers_backup_lacks_expire_as_their_buckets_end() {
    scenario(Setup::new([]), async |sim| {
        let (partnership, backup) = (sim.agree("p", LIMITS).await, sim.helper.back_up(&[]).await);
        let spec = TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V18) };
        let launch = || sim.launch_of(&partnership, "missed", &spec);
        let task = &sim.launch(&partnership, launch()).await;
        let (earlier, _) = next_bucket(sim, task).await;
        counted(sim, task, earlier, 3).await;
        let (running, _) = next_bucket(sim, task).await;
        let lost_at = sim.helper.destroy();
        sim.store(task, earlier, 2).await;
        sim.store(task, running, 4).await;
        // The history judges only the answers of a Helper that has the task.
        sim.wire.proxy(|_| Act::Unreachable);
        sim.restore(&sim.helper, &backup, Some(lost_at)).await;
        sleep(secs(5)).await;
        sim.launch_all(&partnership, &[launch()], false).await;
        sim.wire.heal();
        let rows = async || {
            let rows = sim.ledger(&sim.leader, task).await.into_iter().filter(|row| row.counts.stored > 0);
            Vec::from_iter(rows.map(|row| (row.lost, row.counts.expired, row.counts.pending)))
        };
        until("the earlier bucket expires", async || rows().await == [(true, 5, 0), (true, 0, 4)]).await;
        next_bucket(sim, task).await;
        until("so does the other", async || rows().await == [(true, 5, 0), (true, 4, 0)]).await;
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
    });
}

#[test]
fn a_recovered_leader_may_have_forgotten_a_task_that_it_imports_but_not_one_that_it_proposes() {
    scenario(Setup::new([]), async |sim| {
        let now = sim.leader.time();
        sim.leader.order(&BeginEra(1)).await;
        let typed = Put::Start { at: StartTask::NEVER_RAN_ELSEWHERE, may_expire: false, now };
        for (number, how) in (1..).zip([Put::Add, Put::Import { start: Default::default(), now }, typed]) {
            let spec = TaskSpec::new(Draft::V18);
            let info = TaskInfo::new(&sim.env, state::TaskKey(number), &spec, &sim.leader, &sim.helper);
            let put = PutTask { settings: info.leader_settings(&sim.helper), software: Software::Other, how };
            let task = until("it is added", async || sim.leader.order(&put).await.ok()).await;
            let interval = Interval::of(info.dap.bucket_of(now));
            let asked =
                sim.leader.order(&CreateCollectionJob { task, job: dap::JobId([1; 16]), interval }).await;
            assert_eq!(asked.err(), (number > 1).then_some(BatchError::Forgotten));
        }
    });
}

#[test]
fn a_helper_that_has_forgotten_a_task_calls_a_batch_lost_only_if_the_leader_has_other_reports() {
    scenario(Setup::new([]), async |sim| {
        sim.leader.destroy();
        let spec = TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V09) };
        let task = &Arc::new(TaskInfo::new(&sim.env, state::TaskKey(1), &spec, &sim.leader, &sim.helper));
        let (backup, leader) = (sim.helper.back_up(&[]).await, ForeignLeader::new(sim, task));
        let add = state::control::AddTask(task.settings.clone());
        sim.helper.order(&add).await.unwrap();
        let time = sim.helper.time();
        let (_, sums) = leader.aggregate(&sim.reports(task, time, 3)).await;
        sleep(secs(BUCKET_SECS)).await;
        sim.helper.destroy();
        sim.restore(&sim.helper, &backup, None).await;
        sim.helper.order(&add).await.unwrap();
        let lost = Interval::of(task.dap.bucket_of(time));
        assert_lost(leader.totals(lost, &sums).await);
        sleep(secs(3 * BUCKET_SECS)).await;
        let now = sim.helper.time();
        let reports = sim.reports(task, now.minus(BUCKET_SECS), 3);
        let (_, sums) = leader.aggregate(&reports).await;
        let rest = Interval { start: lost.end, end: task.dap.bucket_of(now) };
        assert_eq!(leader.totals(rest, &sums).await.unwrap(), leader.truth(&reports));
    });
}

async fn restore_each_twice(sim: &Arc<Sim>, task: &Arc<TaskInfo>) {
    sleep(secs(5)).await;
    let clusters = [&sim.leader, &sim.helper];
    let backups = [sim.leader.back_up(&[]).await, sim.helper.back_up(&[]).await];
    let (now, open) = next_bucket(sim, task).await;
    for sides in [&[0][..], &[1], &[0], &[1], &[0, 1]] {
        let dropped = counted(sim, task, now, 2).await;
        let lost_at = sides.iter().map(|&side| clusters[side].destroy()).max();
        sim.expect_dropped(&dropped);
        for &side in sides {
            sim.restore(clusters[side], &backups[side], lost_at).await;
        }
    }
    counted(sim, task, now, 3).await;
    assert_eq!(sim.collect(task, open).await.unwrap().count, 3);
    assert!(!clusters.iter().any(|it| it.has_alarm(AlarmKind::ClusterRestored)));
}

#[test]
fn the_helper_takes_no_job_of_a_leader_that_has_since_been_restored() {
    each_draft_with(long_buckets, async |sim, task| {
        let (now, _) = next_bucket(sim, task).await;
        let backup = sim.leader.back_up(&[]).await;
        let (sender, stray) = std::sync::mpsc::channel();
        sim.wire.script(move |sent| (sender.send(sent.request.clone()), Act::Lose).1);
        sim.store(task, now, 1).await;
        let stray = until("a job is sent", async || stray.try_recv().ok()).await;
        let lost_at = sim.leader.destroy();
        sim.wire.heal();
        sim.restore(&sim.leader, &backup, Some(lost_at)).await;
        counted(sim, task, now, 2).await;
        sleep(secs(5)).await;
        assert_eq!(sim.helper.serve(NodeId(1), stray).await.unwrap().status(), 503);
        assert_eq!(sim.counts(&sim.helper, task).await.aggregated, 2);
    });
}

/// Has a Leader of other software count three reports, and returns them with their totals.
async fn released(sim: &Arc<Sim>, task: &Arc<TaskInfo>, time: Time) -> (Vec<Arc<Report>>, Vec<i128>) {
    let (leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, time, 3));
    let (_, sums) = leader.aggregate(&reports).await;
    (reports, leader.totals(Interval::of(task.dap.bucket_of(time)), &sums).await.unwrap())
}

#[test]
fn a_leader_that_replays_reports_or_offers_a_task_again_gets_no_bucket_twice() {
    for (tells_time, founder_error_secs) in [(true, 0), (false, 0), (false, -3600)] {
        each_draft_with(long_buckets, async |sim, task| {
            let backup = sim.helper.back_up(&[]).await;
            let missed = sim
                .add_task(&TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(task.dap.draft) })
                .await;
            next_bucket(sim, task).await;
            let (time, batch) = next_bucket(sim, task).await;
            next_bucket(sim, task).await;
            let reports = [released(sim, task, time).await.0, released(sim, &missed, time).await.0];
            let lost_at = sim.helper.destroy();
            sim.leader.destroy();
            sim.helper.host(NodeId(1), |host| host.clock_error_secs = founder_error_secs);
            sim.restore(&sim.helper, &backup, tells_time.then_some(lost_at)).await;
            let offer =
                PutTask { settings: missed.settings.clone(), software: Software::Other, how: Put::Add };
            sim.helper.order(&offer).await.unwrap();
            let (settings, at) = (missed.settings.clone(), StartTask::NEVER_RAN_ELSEWHERE);
            sim.helper.order(&StartTask { settings, at, may_expire: false, now: lost_at }).await.unwrap();
            for (task, reports) in [task, &missed].into_iter().zip(reports) {
                let leader = ForeignLeader::new(sim, task);
                let (verdicts, sums) = leader.aggregate(&reports[1..]).await;
                assert!(
                    verdicts
                        .iter()
                        .all(|it| matches!(it, Err(Reason::ReportDropped | Reason::TaskNotStarted)))
                );
                assert_eq!(
                    leader.totals(batch, &sums).await.unwrap_err().status == 410,
                    task.key != missed.key
                );
            }
            let (later, _) = next_bucket(sim, task).await;
            let (verdicts, _) =
                ForeignLeader::new(sim, &missed).aggregate(&sim.reports(&missed, later, 1)).await;
            assert_eq!(verdicts, [Ok(())]);
        });
    }
}

#[test]
fn the_operator_can_start_a_task_that_the_backup_missed_as_early_as_the_loss_allows() {
    scenario(Setup::new([]), async |sim| {
        let backup = sim.helper.back_up(&[]).await;
        let task =
            &sim.add_task(&TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V18) }).await;
        next_bucket(sim, task).await;
        let lost_at = sim.helper.destroy();
        let (later, waiting) = next_bucket(sim, task).await;
        sim.store(task, later, 3).await;
        next_bucket(sim, task).await;
        sim.restore(&sim.helper, &backup, Some(lost_at)).await;
        let (settings, at) = (task.settings.clone(), StartTask::NEVER_RAN_ELSEWHERE);
        sim.helper.order(&StartTask { settings, at, may_expire: false, now: later }).await.unwrap();
        let starts = Vec::from_iter(sim.helper.metadata().tasks.values().map(|it| it.starts_at));
        assert_eq!(starts, [Some(task.dap.start_of(waiting.start))]);
        assert_eq!(sim.collect(task, waiting).await.unwrap().count, 3);
    });
}

#[test]
fn a_task_that_a_recovered_helper_admits_starts_after_the_recovery() {
    scenario(Setup::new([]), async |sim| {
        let recovered_at = sim.helper.time();
        sim.helper.order(&BeginEra(1)).await;
        let task =
            TaskInfo::new(&sim.env, state::TaskKey(1), &TaskSpec::new(Draft::V18), &sim.leader, &sim.helper);
        let offer = PutTask { settings: task.settings, software: Software::Other, how: Put::Add };
        let key = until("it is admitted", async || sim.helper.order(&offer).await.ok()).await;
        assert!(sim.helper.metadata().tasks[&key].starts_at > Some(recovered_at.plus(300)));
    });
}

/// `recover` may forget the task, which then starts five minutes later.
#[test]
fn a_helper_holds_back_a_bucket_whose_reports_only_a_fast_clock_has_let_in() {
    each_draft_with(long_buckets, async |sim, task| {
        sim.helper.crash(NodeId(3));
        sim.helper.host(NodeId(2), |host| host.clock_error_secs = 1800);
        sleep(secs(90)).await;
        let ahead = sim.leader.time().plus(1800);
        let (leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, ahead, 3));
        let (verdicts, sums) = leader.aggregate(&reports).await;
        assert_eq!(verdicts, [Ok(()); 3]);
        let batch = Interval::of(task.dap.bucket_of(ahead));
        assert!(timeout(secs(60), leader.totals(batch, &sums)).await.is_err());
        sim.helper.host(NodeId(2), |host| host.clock_error_secs = 0);
        sim.helper.start(NodeId(3));
        sleep(secs(1500)).await;
        assert_eq!(leader.totals(batch, &sums).await.unwrap(), leader.truth(&reports));
    });
}

#[test]
fn a_helper_with_backups_releases_early_only_what_a_restore_would_close_for_a_day() {
    each_draft_with(long_buckets, async |sim, task| {
        sim.helper.back_up(&[]).await;
        let (now, batch) = next_bucket(sim, task).await;
        let (leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, now, 3));
        let (_, sums) = leader.aggregate(&reports).await;
        assert!(timeout(secs(30), leader.totals(batch, &sums)).await.is_err());
        let refusal = sim.helper.order(&NoteBackup::Begun { allow_early: vec![task.key] }).await.unwrap_err();
        assert!(refusal.0.contains("backup stop"), "the first backup could still be restored");
        sim.helper.order(&NoteBackup::Stopped).await.unwrap();
        let backup = sim.helper.back_up(&[task.key]).await;
        assert_eq!(
            timeout(secs(30), leader.totals(batch, &sums)).await.unwrap().unwrap(),
            leader.truth(&reports)
        );
        let lost_at = sim.helper.destroy();
        sim.restore(&sim.helper, &backup, Some(lost_at)).await;
        let is_open = |ahead| {
            sim.helper.metadata().tasks[&task.key].closed.is_open(task.dap.bucket_of(lost_at.plus(ahead)))
        };
        assert_eq!([DAY_SECS + 300, DAY_SECS + 900].map(is_open), [false, true]);
    });
}

#[test]
fn with_a_partner_that_keeps_its_sums_the_bucket_of_the_loss_fails_and_later_ones_count() {
    scenario(Setup::new([]), async |sim| {
        sim.leader.destroy();
        let spec = TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V09) };
        let task = &Arc::new(TaskInfo::new(&sim.env, state::TaskKey(1), &spec, &sim.leader, &sim.helper));
        sim.helper.order(&state::control::AddTask(task.settings.clone())).await.unwrap();
        let (backup, leader) = (sim.helper.back_up(&[]).await, ForeignLeader::new(sim, task));
        sleep(secs(BUCKET_SECS + 5 - sim.helper.time().0 % BUCKET_SECS)).await;
        let (_, sums) = leader.aggregate(&sim.reports(task, sim.helper.time(), 2)).await;
        let lost_at = sim.helper.destroy();
        sleep(secs(2 * BUCKET_SECS)).await;
        sim.restore(&sim.helper, &backup, Some(lost_at)).await;
        assert_lost(leader.totals(Interval::of(task.dap.bucket_of(lost_at)), &sums).await);
        let (reports, totals) = released(sim, task, lost_at.plus(BUCKET_SECS)).await;
        assert_eq!(totals, leader.truth(&reports));
    });
}

/// Only an operator who gives too early a time lets a bucket be released again. Fresh noise could then be averaged away.
#[test]
fn the_same_sum_gets_the_same_noise_after_a_restore() {
    let options =
        |_| TaskOptions { privacy: Some(Privacy { epsilon: 0.1.try_into().unwrap() }), ..Default::default() };
    scenario(Setup::new([TaskSpec { options, ..TaskSpec::new(Draft::V18) }]), async |sim| {
        let task = &sim.task(0);
        let (backup, time) = (sim.helper.back_up(&[]).await, sim.helper.time());
        let (reports, first) = released(sim, task, time).await;
        sim.helper.destroy();
        sim.restore(&sim.helper, &backup, Some(time)).await;
        let leader = ForeignLeader::new(sim, task);
        let (_, sums) = leader.aggregate(&reports).await;
        assert_ne!(first, leader.truth(&reports));
        assert_eq!(leader.totals(Interval::of(task.dap.bucket_of(time)), &sums).await.unwrap(), first);
    });
}

#[test]
fn a_new_task_or_scheduled_key_raises_an_alarm_and_the_key_waits_until_a_backup_holds_it() {
    scenario(Setup::new([]), async |sim| {
        let helper = &sim.helper;
        let is_outdated = async || (sleep(secs(5)).await, helper.has_alarm(AlarmKind::BackupOutdated)).1;
        let newest = || helper.metadata().newest_key().state;
        assert!(!is_outdated().await);
        helper.back_up(&[]).await;
        assert!(!is_outdated().await);
        sim.add_task(&TaskSpec::new(Draft::V18)).await;
        assert!(is_outdated().await);
        helper.back_up(&[]).await;
        assert!(!is_outdated().await);
        helper.order(&ScheduleKeys { every_secs: Some(Key::CACHE_SECS) }).await.unwrap();
        sim.skip(secs(Key::CACHE_SECS + 3600)).await;
        assert!(is_outdated().await && newest() == KeyState::Pending);
        helper.back_up(&[]).await;
        until("the key is advertised", async || newest() == KeyState::Advertised).await;
        assert!(!is_outdated().await);
    });
}

#[test]
fn restores_of_one_backup_give_their_next_keys_other_ids() {
    scenario(Setup::new([]), async |sim| {
        let (backup, mut ids) = (sim.helper.back_up(&[]).await, std::collections::BTreeSet::new());
        for _ in 0..4 {
            sim.helper.destroy();
            sim.restore(&sim.helper, &backup, None).await;
            sim.helper.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
            ids.insert(sim.helper.metadata().newest_key().id);
        }
        assert!(ids.len() > 1 && !ids.contains(&1), "{ids:?}");
    });
}

/// `task recover --drop-reports` expires every bucket up to that date.
#[test]
fn one_clock_that_is_weeks_ahead_dates_the_discovery_of_old_disks_at_most_a_day_ahead() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (helper, partner) = (&sim.helper, sim.helper.metadata().tasks[&sim.task(0).key].partner);
        helper.crash(NodeId(3));
        helper.host(NodeId(2), |host| host.clock_error_secs = 30 * DAY_SECS as i64);
        sleep(secs(30)).await;
        let shown_at = expose_old_copy(sim, partner).await;
        assert!(shown_at > helper.time() && shown_at <= helper.time().plus(DAY_SECS), "{shown_at:?}");
    });
}

/// Has the Leader remember an epoch that the Helper's disks lack. Returns when the Helper is shown that.
pub async fn expose_old_copy(sim: &Sim, partner: state::control::PartnerKey) -> Time {
    let helper = &sim.helper;
    let testimony = testimony_of_another_history(helper, partner);
    sim.leader.order(&HearTestimony { partner, testimony, now: helper.time() }).await;
    until("it is shown", async || helper.metadata().partners[&partner].showed_restore_at).await
}

/// What the Helper would say if it had begun an epoch that it lacks.
pub fn testimony_of_another_history(
    helper: &Cluster,
    partner: state::control::PartnerKey,
) -> state::control::Testimony {
    let (_, snapshot) =
        helper.group(GroupId::CONTROL, |it| it.ask(&state::control::ReadSnapshot { now: Time(0) })).unwrap();
    let mut original: state::control::Control = state::load(&snapshot).unwrap();
    let cluster = helper.group(GroupId::CONTROL, |it| it.committed::<BeginEpoch>().next()).unwrap().0.cluster;
    original.apply(1, &BeginEpoch { cluster, id: [9; 8] }.encode()).unwrap();
    let (timeline, _) =
        ReadTimeline::decode_reply(&original.query(&ReadTimeline(partner).encode()).unwrap()).unwrap();
    Recollection::default().testimony(&timeline)
}
