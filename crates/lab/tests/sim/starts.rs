//! Tasks that start later at the Helper than the Leader's first uploads, and nodes that hear late of a change.

use std::sync::Arc;

use aggregator::{AlarmKind, Settings};
use dap::{Draft, HpkeConfig, Interval, Reason, Secret, TaskId, Time};
use state::{
    Format, NodeId, TaskKey,
    control::{
        AddTask, EndTask, FixTask, ImportKey, ImportTask, PauseTask, ReadMetadata, RepairTask, Start,
        StartTask, TaskSettings,
    },
    lane::{FinishJob, Move, MoveMembers},
    shard::Commit,
};
use tokio::time::sleep;

use crate::harness::*;

/// Adds a task to the Leader alone, which cannot reach the Helper until the wire is healed.
async fn propose(sim: &Sim, draft: Draft) -> Arc<TaskInfo> {
    sim.wire.proxy(|_| Act::Unreachable);
    let spec = TaskSpec::new(draft);
    let task = Arc::new(TaskInfo::new(&sim.env, TaskKey(1), &spec, &sim.leader, &sim.helper));
    sim.leader.order(&AddTask(task.leader_settings(&sim.helper))).await.unwrap();
    sim.history.record.lock().tasks.push(task.clone());
    sleep(secs(3)).await;
    task
}

async fn start_at(cluster: &Cluster, settings: &TaskSettings, at: Time, may_expire: bool) {
    let command = StartTask { settings: settings.clone(), at, may_expire, now: cluster.time() };
    cluster.order(&command).await.unwrap();
}

async fn lift(sim: &Sim, task: &TaskInfo) {
    start_at(&sim.helper, &task.settings, StartTask::NEVER_RAN_ELSEWHERE, false).await;
}

#[test]
fn reports_from_before_the_helpers_start_wait_unsent_and_count_once_it_is_lifted() {
    for draft in DRAFTS {
        scenario(Setup::new([]), async |sim| {
            let task = propose(sim, draft).await;
            let (time, batch) = sim.past(&task);
            // Some are in open jobs, and the others in their queue.
            sim.store(&task, time, 6).await;
            sleep(secs(20)).await;
            sim.store(&task, time, 4).await;
            let import = ImportTask {
                settings: task.settings.clone(),
                start: Start::default(),
                now: sim.helper.time(),
            };
            sim.helper.order(&import).await.unwrap();
            let sends = sim.wire.always(|| Act::Pass);
            sleep(secs(120)).await;
            assert_eq!((sim.counts(&sim.leader, &task).await.pending, sends()), (10, 0));
            assert!(sim.leader.has_alarm(AlarmKind::ReportsHeld));
            assert!(!sim.leader.has_alarm(AlarmKind::ReportsRetried));

            lift(sim, &task).await;
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 10);
            assert!(!sim.leader.has_alarm(AlarmKind::ReportsHeld));
            sim.finish().await;
        });
    }
}

#[test]
fn a_job_that_spans_the_helpers_start_counts_its_later_reports_and_keeps_the_others() {
    let stripped = Some(aggregator::wire::test_job::NOT_STARTED_HEADER);
    let paths = [(Format::LATEST, None), (Format::LATEST, stripped), (Format::PREVIOUS, stripped)];
    for (draft, (format, strips)) in DRAFTS.into_iter().flat_map(|draft| paths.map(|path| (draft, path))) {
        scenario(Setup { format, ..Setup::new([]) }, async |sim| {
            *sim.wire.strips.lock() = strips;
            let task = propose(sim, draft).await;
            let (newest, _) = sim.past(&task);
            let [early, late] = [3, 1].map(|back| newest.minus(back * task.dap.time_precision_secs));
            // Once a newer bucket has a report, those of both older ones share a run.
            sim.upload(NodeId(1), &sim.reports(&task, newest, 1)).await;
            let mixed = [sim.reports(&task, early, 5), sim.reports(&task, late, 6)].concat();
            sim.upload(NodeId(1), &mixed).await;
            start_at(&sim.helper, &task.settings, early.plus(1), false).await;
            sim.heal();
            let batch = |time| Interval::of(task.dap.bucket_of(time));
            assert_eq!(sim.collect(&task, batch(late)).await.unwrap().count, 6);
            sleep(secs(300)).await;
            let successors =
                sim.leader.committed::<FinishJob>().into_iter().filter(|(job, _)| job.retry.is_some());
            assert_eq!(successors.count(), 1);
            assert_eq!(sim.counts(&sim.leader, &task).await.pending, 5);

            lift(sim, &task).await;
            assert_eq!(sim.collect(&task, batch(early)).await.unwrap().count, 5);
            sim.finish().await;
        });
    }
}

#[test]
fn held_reports_among_many_that_have_counted_are_not_copied_again_and_again() {
    for (draft, format) in DRAFTS.into_iter().flat_map(|it| [(it, Format::LATEST), (it, Format::PREVIOUS)]) {
        let mut setup = Setup { format, ..Setup::new([]) };
        // The log then has no slack but for the backlog's own multiple.
        setup.settings.job_kb = 0;
        scenario(setup, async |sim| {
            let task = propose(sim, draft).await;
            let (newest, lane) = (sim.past(&task).0, sim.leader.lanes()[0]);
            let [early, late] = [3, 1].map(|back| newest.minus(back * task.dap.time_precision_secs));
            let (node, held) = (sim.leader.leader_of(lane), sim.reports(&task, early, 3));
            sim.upload(node, &sim.reports(&task, newest, 1)).await;
            for report in held.chunks(1) {
                sim.upload(node, &[&sim.reports(&task, late, 20), report].concat()).await;
            }
            start_at(&sim.helper, &task.settings, early.plus(1), false).await;
            sim.heal();
            sleep(secs(120)).await;
            assert_eq!(sim.counts(&sim.leader, &task).await.pending, 3);
            let moves = sim.leader.entries::<Move>() + sim.leader.entries::<MoveMembers>();
            assert!(moves <= 6, "{moves} moves");
            if format == Format::LATEST {
                assert!(sim.leader.group(lane, |it| it.pinned_bytes()) <= 4 * 3 * held[0].bytes.len());
            }
            lift(sim, &task).await;
            assert_eq!(sim.collect(&task, Interval::of(task.dap.bucket_of(early))).await.unwrap().count, 3);
            sim.finish().await;
        });
    }
}

#[test]
fn a_task_that_has_ended_hears_that_the_helpers_start_is_lifted() {
    scenario(Setup::new([]), async |sim| {
        let task = propose(sim, Draft::V18).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 4).await;
        start_at(&sim.helper, &task.settings, sim.helper.time(), false).await;
        sim.heal();
        until("they are held", async || sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        sim.leader.order(&EndTask { task: task.key, at: sim.leader.time() }).await.unwrap();
        sleep(secs(200)).await;
        lift(sim, &task).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn held_reports_show_in_the_ledger_once_their_ids_expire() {
    scenario(Setup::new([]), async |sim| {
        let task = propose(sim, Draft::V18).await;
        let time = sim.past(&task).0;
        // Some are in an open job, and the others in their queue.
        sim.store(&task, time, 6).await;
        sleep(secs(20)).await;
        sim.leader.order(&PauseTask { task: task.key, is_paused: true }).await.unwrap();
        sleep(secs(3)).await;
        sim.store(&task, time, 4).await;
        start_at(&sim.helper, &task.settings, sim.helper.time(), false).await;
        sim.heal();
        sim.leader.order(&PauseTask { task: task.key, is_paused: false }).await.unwrap();
        until("they are held", async || sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        sim.skip(secs(task.settings.max_report_age_secs + DAY_SECS + 3600)).await;
        sim.drain(&task).await;
        assert_eq!(sim.counts(&sim.leader, &task).await.rejected.values().sum::<u64>(), 10);
    });
}

#[test]
fn held_reports_expire_when_the_leaders_operator_takes_the_helpers_start() {
    scenario(Setup::new([]), async |sim| {
        let task = propose(sim, Draft::V18).await;
        sim.store(&task, sim.past(&task).0, 6).await;
        sleep(secs(20)).await;
        let now = sim.helper.time();
        start_at(&sim.helper, &task.settings, now, false).await;
        sim.heal();
        until("they are held", async || sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        start_at(&sim.leader, &task.leader_settings(&sim.helper), now, true).await;
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        sim.drain(&task).await;
        // Their job drops them if its node hears of the start before its lane does.
        let counts = sim.counts(&sim.leader, &task).await;
        assert_eq!(counts.expired + counts.rejected.get(&Reason::ReportDropped).unwrap_or(&0), 6);
    });
}

#[test]
fn a_task_that_format_3_left_without_a_start_raises_an_alarm_until_it_has_one() {
    scenario(Setup { format: Format::V3, ..Setup::new([TaskSpec::new(Draft::V09)]) }, async |sim| {
        let (task, now) = (sim.task(0), sim.helper.time());
        let key = ImportKey { id: 77, secret: Secret::new([7; 32]), replace: false, now };
        sim.helper.order(&key).await.unwrap();
        sim.raise_formats().await;
        until("it has the alarm", async || sim.helper.has_alarm(AlarmKind::TaskWithoutStart)).await;
        assert!(!sim.leader.has_alarm(AlarmKind::TaskWithoutStart));
        assert!(sim.helper.order(&key).await.is_err());
        let mut other = task.settings.clone();
        (other.task.id, other.task.name) = (TaskId([9; 32]), "other".into());
        assert!(sim.helper.order(&AddTask(other)).await.is_err());

        let import = |may_expire| ImportTask {
            settings: task.settings.clone(),
            start: Start { at: None, may_expire },
            now,
        };
        assert!(sim.helper.order(&import(false)).await.is_err());
        sim.helper.order(&import(true)).await.unwrap();
        assert!(sim.helper.metadata().tasks[&task.key].starts_at > Some(now));
        until("the alarm ends", async || !sim.helper.has_alarm(AlarmKind::TaskWithoutStart)).await;
    });
}

#[test]
fn more_held_runs_than_a_lane_lists_do_not_hide_later_reports() {
    // Each entry is then a run of its own.
    let setup = Setup::new([]);
    scenario(Setup { settings: Settings { job_kb: 0, ..setup.settings.clone() }, ..setup }, async |sim| {
        let task = propose(sim, Draft::V18).await;
        let (later, _) = sim.past(&task);
        let early = later.minus(task.dap.time_precision_secs);
        sim.leader.order(&PauseTask { task: task.key, is_paused: true }).await.unwrap();
        sleep(secs(3)).await;
        for time in [vec![early; 520], vec![later]].concat() {
            sim.upload(NodeId(1), &sim.reports(&task, time, 1)).await;
        }
        start_at(&sim.helper, &task.settings, early.plus(1), false).await;
        sim.heal();
        sleep(secs(10)).await;
        sim.leader.order(&PauseTask { task: task.key, is_paused: false }).await.unwrap();
        until("the later one counts", async || sim.counts(&sim.leader, &task).await.aggregated == 1).await;
        assert_eq!(sim.counts(&sim.leader, &task).await.pending, 520);
    });
}

/// Adds a task that starts at the Helper's next edge, and waits until every node knows it.
async fn import_at_helper(sim: &Sim) -> Arc<TaskInfo> {
    let task = propose(sim, Draft::V18).await;
    start_at(&sim.helper, &task.settings, sim.helper.time(), false).await;
    sleep(secs(3)).await;
    task
}

#[test]
fn a_helper_node_that_has_not_heard_of_a_lifted_start_rejects_nothing() {
    scenario(Setup::new([]), async |sim| {
        let task = import_at_helper(sim).await;
        sim.helper.order(&FixTask { task: task.key, repairs: 0 }).await;
        sleep(secs(3)).await;
        let leader = ForeignLeader::new(sim, &task);
        let reads = sim.helper.hold_from::<ReadMetadata>(Leg::Request, NodeId(3));
        reads.caught().await;
        lift(sim, &task).await;
        let job = leader.job(&sim.reports(&task, sim.past(&task).0, 1));
        sim.helper.serve(NodeId(3), job.request.clone()).await;
        drop(reads);
        assert_eq!(leader.verdicts(&job).await, [Ok(())]);
    });
}

#[test]
fn a_report_that_one_node_claims_as_another_calls_it_not_started_counts_in_a_later_job() {
    scenario(Setup::new([]), async |sim| {
        let task = import_at_helper(sim).await;
        let leader = ForeignLeader::new(sim, &task);
        let reports = sim.reports(&task, sim.past(&task).0, 2);
        let job = leader.job(&reports);
        let [rejecting, accepting] =
            [1, 2].map(|id| sim.helper.hold_from::<Commit>(Leg::Request, NodeId(id)));
        let send = |id| {
            let (helper, request) = (sim.helper.clone(), job.request.clone());
            tokio::spawn(async move { helper.serve(NodeId(id), request).await })
        };
        let first = send(1);
        rejecting.caught().await;
        lift(sim, &task).await;
        sim.helper.nodes()[1].refresh().await.unwrap();
        send(2);
        accepting.caught().await;
        drop(rejecting);
        first.await.unwrap();
        drop(accepting);
        assert_eq!(leader.verdicts(&job).await, [Err(Reason::TaskNotStarted); 2]);
        assert_eq!(leader.aggregate(&reports[..1]).await.0, [Ok(())]);
    });
}

#[test]
fn a_helper_node_that_has_not_heard_of_a_repair_encrypts_no_share_to_the_old_collector() {
    scenario(Setup::new([]), async |sim| {
        let task = propose(sim, Draft::V18).await;
        let wrong = TaskSettings { collector: HpkeConfig::x25519(9, [9; 32]), ..task.settings.clone() };
        sim.helper.order(&AddTask(wrong)).await.unwrap();
        sleep(secs(3)).await;
        let reads = sim.helper.hold_from::<ReadMetadata>(Leg::Request, NodeId(3));
        reads.caught().await;
        sim.helper.order(&RepairTask(task.settings.clone())).await.unwrap();
        let (leader, (time, batch)) = (ForeignLeader::new(sim, &task), sim.past(&task));
        let reports = sim.reports(&task, time, 10);
        let (_, aggregation) = leader.aggregate(&reports).await;
        sim.helper.serve(NodeId(3), leader.share_request(batch, &aggregation)).await;
        drop(reads);
        assert_eq!(leader.totals(batch, &aggregation).await, Ok(leader.truth(&reports)));
    });
}

#[test]
fn a_node_that_has_not_heard_of_a_lifted_start_refuses_no_upload_for_it() {
    scenario(Setup::new([]), async |sim| {
        let spec = TaskSpec::new(Draft::V09);
        let task = Arc::new(TaskInfo::new(&sim.env, TaskKey(1), &spec, &sim.leader, &sim.helper));
        sim.history.record.lock().tasks.push(task.clone());
        sim.helper.order(&AddTask(task.settings.clone())).await.unwrap();
        let settings = task.leader_settings(&sim.helper);
        start_at(&sim.leader, &settings, sim.leader.time(), false).await;
        sleep(secs(3)).await;
        let news = sim.leader.hold_from::<ReadMetadata>(Leg::Request, NodeId(2));
        start_at(&sim.leader, &settings, StartTask::NEVER_RAN_ELSEWHERE, false).await;
        let reports = sim.reports(&task, sim.past(&task).0, 1);
        assert_eq!(sim.upload(NodeId(2), &reports).await, [Upload::Unknown]);
        drop(news);
        assert_eq!(sim.deliver(&reports).await, [Upload::Stored]);
    });
}

#[test]
fn an_unused_task_can_be_repaired_after_its_first_reports_have_expired() {
    scenario(Setup::new([]), async |sim| {
        let task = propose(sim, Draft::V18).await;
        let (settings, (time, _)) = (task.leader_settings(&sim.helper), sim.past(&task));
        sim.store(&task, time, 2).await;
        start_at(&sim.leader, &settings, time.plus(60), true).await;
        until("they expire", async || sim.counts(&sim.leader, &task).await.expired == 2).await;
        let verify_key = Secret::new([5; 32]);
        assert_eq!(sim.leader.repair(TaskSettings { verify_key, ..settings }).await, Ok(()));
    });
}
