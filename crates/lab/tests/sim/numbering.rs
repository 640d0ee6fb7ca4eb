//! A number names one selected batch, whichever Leaders its task has had.

use std::sync::Arc;

use dap::{Draft, Time};
use state::control::{BeginEra, Put, PutTask, Software, StartTask};
use tokio::time::sleep;

use crate::{
    harness::*,
    selected::{count, obstacle_of, of_five, successor_of},
};

fn spec(draft: Draft) -> TaskSpec {
    let mut spec = TaskSpec::new(draft);
    of_five(&mut spec);
    short_lived(&mut spec);
    spec
}

/// Fills a batch, for which a collector that is at `position` must be sent on. Returns its next position.
async fn collect_past(sim: &Sim, task: &Arc<TaskInfo>, position: u64) -> u64 {
    count(sim, task, 5).await;
    let number = successor_of(sim, task, position).await;
    assert_eq!(obstacle_of(sim, task, number + 1).await, None, "a later number takes no batch");
    assert_eq!(sim.ask_for_batch(task, number).await.unwrap().count, 5);
    number + 1
}

async fn collect_first(sim: &Sim, task: &Arc<TaskInfo>) {
    count(sim, task, 5).await;
    assert_eq!(sim.ask_for_batch(task, 1).await.unwrap().count, 5);
}

async fn start_at(sim: &Sim, task: &TaskInfo, at: Time) {
    let (settings, now) = (task.leader_settings(&sim.helper), sim.leader.time());
    let how = Put::Start { at, may_expire: true, now };
    sim.leader.order(&PutTask { settings, software: Software::Splitsum, how }).await.unwrap();
}

async fn import(sim: &Sim, spec: &TaskSpec, start: Time) -> Arc<TaskInfo> {
    let task = Arc::new(TaskInfo::new(&sim.env, state::TaskKey(1), spec, &sim.leader, &sim.helper));
    sim.history.record.lock().tasks.push(task.clone());
    let add = PutTask { settings: task.settings.clone(), software: Software::Splitsum, how: Put::Add };
    sim.helper.order(&add).await.unwrap();
    start_at(sim, &task, start).await;
    task
}

/// Results that are newer than the backup are lost with the Leader.
async fn restore_leader(sim: &Sim, backup: &Backup, wait_secs: u64) {
    let lost_at = sim.leader.destroy();
    sim.history.record.lock().keys.clear();
    sim.restore(&sim.leader, backup, Some(lost_at)).await;
    sim.skip(secs(wait_secs)).await;
}

#[test]
fn a_task_that_moves_here_or_moves_back_skips_the_other_leaders_numbers() {
    for draft in DRAFTS {
        scenario(Setup::new([]), async |sim| {
            let task = &import(sim, &spec(draft), sim.leader.time()).await;
            sleep(secs(120)).await;
            let position = collect_past(sim, task, 1).await;
            assert_eq!(successor_of(sim, task, 57).await, position - 1);

            sim.skip(secs(1800)).await;
            start_at(sim, task, sim.leader.time()).await;
            sleep(secs(120)).await;
            collect_past(sim, task, position).await;
        });
    }
}

#[test]
fn so_does_one_that_began_here_when_it_moves_back() {
    scenario(Setup::new([spec(Draft::V18)]), async |sim| {
        let task = &sim.task(0);
        collect_first(sim, task).await;
        start_at(sim, task, sim.leader.time()).await;
        sleep(secs(120)).await;
        collect_past(sim, task, 2).await;
    });
}

#[test]
fn a_task_whose_distant_start_is_lifted_as_it_never_ran_elsewhere_begins_with_batch_1_at_once() {
    scenario(Setup::new([]), async |sim| {
        let task = &import(sim, &spec(Draft::V18), sim.leader.time().plus(30 * DAY_SECS)).await;
        sleep(secs(60)).await;
        assert_eq!(obstacle_of(sim, task, 1).await, None);
        start_at(sim, task, StartTask::NEVER_RAN_ELSEWHERE).await;
        sleep(secs(5)).await;
        collect_first(sim, task).await;
    });
}

#[test]
fn a_task_that_a_backup_lacks_skips_its_numbers_even_once_its_buckets_have_expired() {
    let spec = spec(Draft::V18);
    for wait_secs in [5, spec.expire_after_secs + DAY_SECS + 7200] {
        scenario(Setup::new([]), async |sim| {
            let partnership = sim.agree("p", LIMITS).await;
            let (backup, launch) =
                (sim.leader.back_up(&[]).await, || sim.launch_of(&partnership, "missed", &spec));
            let task = &sim.launch(&partnership, launch()).await;
            sleep(secs(10)).await;
            collect_first(sim, task).await;
            restore_leader(sim, &backup, wait_secs).await;
            sim.launch_all(&partnership, &[launch()], false).await;
            sim.skip(secs((DAY_SECS + 7200).saturating_sub(wait_secs) + 10)).await;
            collect_past(sim, &sim.with_leaders_key(task), 1).await;
        });
    }
}

#[test]
fn so_does_one_that_is_imported_again_as_it_was_at_first() {
    scenario(Setup::new([]), async |sim| {
        let backup = sim.leader.back_up(&[]).await;
        let task = &import(sim, &spec(Draft::V09), StartTask::NEVER_RAN_ELSEWHERE).await;
        sleep(secs(10)).await;
        collect_first(sim, task).await;
        restore_leader(sim, &backup, DAY_SECS + 7200).await;
        start_at(sim, task, StartTask::NEVER_RAN_ELSEWHERE).await;
        sleep(secs(10)).await;
        collect_past(sim, &sim.with_leaders_key(task), 1).await;
    });
}

#[test]
fn a_task_that_is_new_to_a_recovered_leader_begins_with_batch_1() {
    scenario(Setup::new([]), async |sim| {
        let partnership = sim.agree("p", LIMITS).await;
        sim.leader.order(&BeginEra(1)).await;
        sim.skip(secs(DAY_SECS + 7200)).await;
        let task = &sim.launch(&partnership, sim.launch_of(&partnership, "new", &spec(Draft::V18))).await;
        sleep(secs(10)).await;
        collect_first(sim, &sim.with_leaders_key(task)).await;
    });
}

#[test]
fn no_number_is_used_again_when_a_restored_leaders_backup_is_restored_twice() {
    scenario(Setup::new([spec(Draft::V18)]), async |sim| {
        let task = &sim.task(0);
        restore_leader(sim, &sim.leader.back_up(&[]).await, DAY_SECS + 1200).await;
        let mut position = collect_past(sim, task, 1).await;
        let backup = sim.leader.back_up(&[]).await;
        for _ in 0..2 {
            restore_leader(sim, &backup, DAY_SECS + 1200).await;
            position = collect_past(sim, task, position).await;
        }
    });
}

#[test]
fn a_burst_of_batches_does_not_take_the_numbers_that_a_later_leader_begins_with() {
    const START_OF_2026: u64 = 1_767_225_600;
    scenario(Setup::new([]), async |sim| {
        let task = &import(sim, &spec(Draft::V18), sim.leader.time().plus(100)).await;
        sleep(secs(10)).await;
        let start = sim.leader.metadata().tasks[&task.key].starts_at.unwrap();
        sim.store(task, start, 100).await;
        sim.drain(task).await;
        let last = successor_of(sim, task, 1).await + 19;
        assert!(last <= sim.leader.time().0 - START_OF_2026);
        assert_eq!(sim.ask_for_batch(task, last).await.unwrap().count, 5);
    });
}
