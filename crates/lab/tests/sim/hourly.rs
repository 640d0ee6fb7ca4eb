//! The hourly round, in which the batches of many tasks are asked for at once.

use std::time::Duration;

use dap::Draft;
use futures::future::join_all;
use state::{Commands, GroupId, Queries, aggregates::Close};
use tokio::time::sleep;

use crate::harness::*;

const TASKS: usize = 300;

/// Collects every task's batch. With `crash_after`, control's leader crashes that long into the round, at both operators.
fn round(crash_after: Option<Duration>) {
    scenario(Setup::new([TaskSpec::new(Draft::V18); TASKS]), async |sim| {
        let tasks = sim.tasks();
        let ((time, batch), count) = (sim.past(&tasks[0]), |task: &TaskInfo| 2 + task.key.0 % 5);
        join_all(tasks.iter().map(|task| sim.store(task, time, count(task) as usize))).await;
        join_all(tasks.iter().map(|task| sim.drain(task))).await;
        let sent =
            || [sim.leader.sent::<Close>(), sim.leader.sent::<Commands>(), sim.leader.sent::<Queries>()];
        let before = sent();
        let crash = async {
            sleep(crash_after?).await;
            [&sim.leader, &sim.helper].into_iter().for_each(|it| it.crash(it.leader_of(GroupId::CONTROL)));
            Some(())
        };
        let (results, _) = tokio::join!(join_all(tasks.iter().map(|task| sim.collect(task, batch))), crash);
        assert!(
            results.into_iter().map(|it| it.unwrap().count).eq(tasks.iter().map(|it| u64::from(count(it))))
        );
        let [closes, commands, queries] = [0, 1, 2].map(|at| sent()[at] - before[at]);
        assert!(closes < TASKS as u64 && commands > 0 && queries > 0, "{closes}, {commands}, {queries}");
        sim.finish().await;
    });
}

#[test]
fn many_batches_share_their_messages_and_entries() {
    round(None);
}

#[test]
fn each_is_exact_though_both_leaders_of_control_crash_meanwhile() {
    for millis in [300, 1000, 1700] {
        round(Some(Duration::from_millis(millis)));
    }
}
