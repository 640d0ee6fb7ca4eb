//! Known issues: counts that a cluster of a great age would reach.

use dap::{Draft, Time};
use state::control::{Generation, HearGeneration, KeyState};
use tokio::time::sleep;

use crate::harness::*;

/// The Leader is told of all but the last of its Helper's restores, which is a real one.
fn count_after_restores(restores: u64) {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, backup) = (&sim.task(0), sim.helper.back_up(&[]).await);
        let lost_at = sim.helper.destroy();
        for since in (1..restores).map(Time) {
            let generation = Some(Generation { cluster: [1; 8], since });
            sim.leader.order(&HearGeneration { task: task.key, generation, lost_before: None }).await;
        }
        sim.restore(&sim.helper, &backup, Some(lost_at)).await;
        sleep(secs(60)).await;
        sim.store(task, sim.leader.time(), 3).await;
        sim.drain(task).await;
        assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 3);
    });
}

#[test]
fn a_task_outlasts_127_restores_of_its_partner() {
    count_after_restores(127);
}

#[test]
#[should_panic(expected = "never true that nothing is pending")]
fn a_task_outlasts_128_restores_of_its_partner() {
    count_after_restores(128);
}

#[test]
#[should_panic(expected = "the cluster holds 200 keys")]
fn rotation_goes_on_beyond_200_keys() {
    scenario(Setup::new([]), async |sim| {
        let newest = || sim.helper.metadata().newest_key().clone();
        for _ in 0..200 {
            sim.helper.any_node().unwrap().rotate_key(newest().id).await.unwrap().unwrap();
            until("the key is advertised", async || newest().state == KeyState::Advertised).await;
        }
    });
}
