//! Tasks that start later at the Helper than the Leader's first uploads, and nodes that hear late of a change.

use aggregator::AlarmKind;
use dap::{Draft, Secret, Time};
use state::{
    Format,
    control::{AddTask, ImportKey, ImportTask, Start, StartTask},
    lane::FinishJob,
};
use tokio::time::sleep;

use crate::harness::*;

/// Adds a task to the Leader alone.
async fn propose(sim: &Sim, draft: Draft) -> std::sync::Arc<TaskInfo> {
    let spec = TaskSpec::new(draft);
    let task =
        std::sync::Arc::new(TaskInfo::new(&sim.env, state::TaskKey(1), &spec, &sim.leader, &sim.helper));
    sim.leader.order(&AddTask(task.leader_settings(&sim.helper))).await.unwrap();
    sim.history.record.lock().tasks.push(task.clone());
    sleep(secs(3)).await;
    task
}

async fn start_at(cluster: &Cluster, settings: &state::control::TaskSettings, at: Time, may_expire: bool) {
    let command = StartTask { settings: settings.clone(), at, may_expire, now: cluster.time() };
    cluster.order(&command).await.unwrap();
}

async fn lift(sim: &Sim, task: &TaskInfo) {
    start_at(&sim.helper, &task.settings, StartTask::NEVER_RAN_ELSEWHERE, false).await;
}

#[test]
fn reports_from_before_the_helpers_start_wait_unsent_and_count_once_it_is_lifted() {
    for draft in Draft::ALL {
        scenario(Setup::new([]), async |sim| {
            sim.wire.proxy(|_| Act::Unreachable);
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
    for draft in Draft::ALL {
        scenario(Setup::new([]), async |sim| {
            sim.wire.proxy(|_| Act::Unreachable);
            let task = propose(sim, draft).await;
            let (newest, _) = sim.past(&task);
            let [early, late] = [3, 1].map(|back| newest.minus(back * task.dap.time_precision_secs));
            // Once a newer bucket has a report, those of both older ones share a run.
            sim.upload(state::NodeId(1), &sim.reports(&task, newest, 1)).await;
            let mixed = [sim.reports(&task, early, 5), sim.reports(&task, late, 6)].concat();
            sim.upload(state::NodeId(1), &mixed).await;
            start_at(&sim.helper, &task.settings, early.plus(1), false).await;
            sim.heal();
            let batch = |time| dap::Interval::of(task.dap.bucket_of(time));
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
fn held_reports_expire_when_the_leaders_operator_takes_the_helpers_start() {
    scenario(Setup::new([]), async |sim| {
        sim.wire.proxy(|_| Act::Unreachable);
        let task = propose(sim, Draft::V18).await;
        sim.store(&task, sim.past(&task).0, 6).await;
        sleep(secs(20)).await;
        let now = sim.helper.time();
        start_at(&sim.helper, &task.settings, now, false).await;
        sim.heal();
        until("they are held", async || sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        start_at(&sim.leader, &task.leader_settings(&sim.helper), now, true).await;
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        until("they expire", async || sim.counts(&sim.leader, &task).await.expired == 6).await;
    });
}

#[test]
fn a_task_that_the_last_release_left_without_a_start_raises_an_alarm_until_it_has_one() {
    scenario(Setup { format: Format::PREVIOUS, ..Setup::new([TaskSpec::new(Draft::V09)]) }, async |sim| {
        let (task, now) = (sim.task(0), sim.helper.time());
        let key = ImportKey { id: 77, secret: Secret::new([7; 32]), replace: false, now };
        sim.helper.order(&key).await.unwrap();
        sim.raise_formats().await;
        until("it has the alarm", async || sim.helper.has_alarm(AlarmKind::TaskWithoutStart)).await;
        assert!(!sim.leader.has_alarm(AlarmKind::TaskWithoutStart));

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
