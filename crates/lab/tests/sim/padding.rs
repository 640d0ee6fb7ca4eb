//! What a collector can learn by uploading reports of its own, and how noise hides it.
//!
//! Nothing tells the collector's reports from a real client's: they are made by the same code, for the same public keys.

use std::sync::Arc;

use crypto::BatchAggregation;
use dap::{Ciphertext, Interval, Privacy, Role, TaskOptions, collect::Collection};
use state::{
    GroupId, TaskKey,
    control::{AddTask, Put, PutTask, Software},
};

use crate::harness::*;

/// How many clients the collector tries to read.
const VICTIMS: u64 = 40;
/// A guess among 48 counters is right at most e^epsilon times as often as a blind one, which is for 1.4 of the victims. More than
/// this many has a chance below one in a million.
const LUCKY_GUESSES: u64 = 10;

fn noisy(task: &mut TaskSpec) {
    task.min_batch_size = 10;
    task.options = |_| TaskOptions {
        privacy: Some(Privacy { epsilon: 0.5.try_into().unwrap() }),
        ..TaskOptions::default()
    };
}

/// How many victims' measurements the collector guesses, from the `totals` that it gets for each one's padded batch.
async fn right_guesses(
    sim: &Sim,
    task: &Arc<TaskInfo>,
    totals: impl AsyncFn(&[Arc<Report>], Interval) -> Vec<i128>,
) -> u64 {
    let (latest, mut right) = (sim.past(task).0, 0);
    for age in 0..VICTIMS {
        let reports = sim.reports(task, latest.minus(age * task.dap.time_precision_secs), 11);
        let (victim, padding) = reports.split_first().unwrap();
        let mut totals = totals(&reports, Interval::of(victim.bucket())).await;
        padding.iter().for_each(|report| totals[report.counter] -= 1);
        right += u64::from((0..totals.len()).max_by_key(|&at| totals[at]) == Some(victim.counter));
    }
    right
}

async fn guess_as_the_collector(sim: &Sim, task: &Arc<TaskInfo>) -> u64 {
    right_guesses(sim, task, async |reports, batch| {
        sim.deliver(reports).await;
        sim.collect(task, batch).await.unwrap().totals
    })
    .await
}

#[test]
fn without_noise_a_padded_batch_shows_its_one_measurement() {
    each_draft_with(
        |task| task.min_batch_size = 10,
        async |sim, task| assert_eq!(guess_as_the_collector(sim, task).await, VICTIMS),
    );
}

#[test]
fn a_collector_that_pads_a_short_batch_learns_no_measurement() {
    each_draft_with(noisy, async |sim, task| {
        let right = guess_as_the_collector(sim, task).await;
        assert!(right <= LUCKY_GUESSES, "the collector has read {right} measurements");
    });
}

#[test]
fn nor_does_it_with_a_leader_that_adds_no_noise() {
    each_draft_with(noisy, async |sim, task| {
        let leader = ForeignLeader::new(sim, task);
        let right = right_guesses(sim, task, async |reports, batch| {
            leader.totals(batch, &leader.aggregate(reports).await.1).await.unwrap()
        })
        .await;
        assert!(right <= LUCKY_GUESSES, "the Leader has read {right} measurements");
    });
}

#[test]
fn each_operator_adds_its_own_noise_and_a_failover_draws_no_other() {
    each_draft_with(noisy, async |sim, task| {
        let (time, batch) = sim.past(task);
        let reports = sim.store(task, time, 12).await;
        let first = sim.collect(task, batch).await.unwrap();
        assert!(first.totals.iter().any(|&total| total < 0), "{first:?}");
        for cluster in [&sim.leader, &sim.helper] {
            cluster.crash(cluster.leader_of(GroupId::CONTROL));
        }
        assert_eq!(sim.collect(task, batch).await.unwrap(), first);

        // The Leader's share follows from its sum and its cluster's secret, so no node and no try can give another.
        let leader = ForeignLeader::new(sim, task);
        let sum: BatchAggregation = leader.job(&reports).aggregation(&vec![Ok(()); reports.len()]);
        let body = sim.history.record.lock().results[&(task.key, batch)].clone();
        let Collection { leader_share, helper_share, .. } = Collection::decode(&task.dap, &body).unwrap();
        let released = task.open_share(Role::Leader, batch, &leader_share);
        assert_ne!(released, sum.expose_share());
        assert_eq!(
            released,
            sum.share_to_release(&task.dap, Some(batch), &sim.leader.metadata().identity.secret)
        );

        let again = leader.send(&leader.share_request(batch, &sum)).await;
        assert_eq!(Ciphertext::decode(again.body()).unwrap(), helper_share);
        assert_ne!(leader.totals(batch, &sum).await.unwrap(), leader.truth(&reports));
    });
}

/// Release 0.5.0 has no place for noise, and neither has its command.
#[test]
fn a_helper_that_holds_a_task_without_its_noise_gets_no_report() {
    for mut spec in DRAFTS.map(TaskSpec::new) {
        noisy(&mut spec);
        scenario(Setup::new([]), async |sim| {
            let task = Arc::new(TaskInfo::new(&sim.env, TaskKey(1), &spec, &sim.leader, &sim.helper));
            sim.history.record.lock().tasks.push(task.clone());
            sim.helper.order(&AddTask(task.settings.clone())).await.unwrap();
            let (settings, software) = (task.leader_settings(&sim.helper), Software::Splitsum);
            sim.leader.order(&PutTask { settings, software, how: Put::Add }).await.unwrap();
            let (time, batch) = sim.past(&task);
            let reports = sim.reports(&task, time, 10);
            sim.upload(sim.leader.any_id(), &reports).await;
            tokio::time::sleep(secs(300)).await;
            assert_eq!(sim.counts(&sim.helper, &task).await.stored, 0);

            sim.helper
                .order(&PutTask { settings: task.settings.clone(), software, how: Put::Repair })
                .await
                .unwrap();
            sim.deliver(&reports).await;
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 10);
        });
    }
}
