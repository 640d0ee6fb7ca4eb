//! What a restore lets go on, and when: buckets, selected batches and tokens.

use std::sync::Arc;

use aggregator::{AlarmKind, token_hash};
use dap::{BatchId, Draft, Time};
use state::{
    Format,
    control::{AskHelper, Bearer, KeepTokens, Put, PutTask, RotateToken, Software, SuspendTokens},
};
use tokio::time::sleep;

use crate::{
    harness::*,
    selected::{count, of_five, share_request},
};

fn is_open(cluster: &Cluster, task: &TaskInfo, time: Time) -> bool {
    cluster.metadata().tasks[&task.key].closed.is_open(task.dap.bucket_of(time))
}

fn sized_at(format: Format) -> Setup {
    let mut spec = TaskSpec::new(Draft::V18);
    of_five(&mut spec);
    Setup { format, ..Setup::new([spec]) }
}

/// Loses a cluster and restores it. Returns the time of the loss.
async fn replace(sim: &Sim, cluster: &Arc<Cluster>, backup: &Backup) -> Time {
    let lost_at = cluster.destroy();
    sim.restore(cluster, backup, Some(lost_at)).await;
    lost_at
}

#[test]
fn a_leader_that_is_told_too_early_a_time_of_its_loss_opens_no_bucket_that_it_has_released() {
    each_draft(async |sim, task| {
        let (backup, too_early) = (sim.leader.back_up(&[]).await, sim.leader.time());
        sim.skip(secs(600)).await;
        let (time, released) = sim.past(task);
        sim.store(task, time, 3).await;
        sim.drain(task).await;
        sim.collect(task, released).await.unwrap();
        sim.leader.destroy();
        sim.restore(&sim.leader, &backup, Some(too_early)).await;
        assert_eq!([time, sim.leader.time()].map(|time| is_open(&sim.leader, task, time)), [false, true]);
    });
}

/// Nothing in that backup shows the fast clocks, so only the day that a restore closes covers the batch.
#[test]
fn a_backup_from_before_hours_of_fast_clocks_opens_no_bucket_of_a_batch_that_they_released() {
    for restores_leader in [true, false] {
        each_draft_with(of_five, async |sim, task| {
            let cluster = if restores_leader { &sim.leader } else { &sim.helper };
            let set_clocks = |error| [&sim.leader, &sim.helper].map(|cluster| sim.set_clocks(cluster, error));
            let backup = cluster.back_up(&[]).await;
            set_clocks(3 * 3600);
            sleep(secs(30)).await;
            let ahead = sim.leader.time();
            count(sim, task, 5).await;
            assert_eq!(sim.ask_for_batch(task, 1).await.unwrap().count, 5);
            set_clocks(0);
            sleep(secs(30)).await;
            let lost_at = replace(sim, cluster, &backup).await;
            assert!(lost_at.plus(3600) < ahead);
            let times = [ahead, lost_at.plus(DAY_SECS), lost_at.plus(DAY_SECS + 900)];
            assert_eq!(times.map(|time| is_open(cluster, task, time)), [false, false, true]);
        });
    }
}

/// A known issue: nothing in the backup bounds the dates that clocks so far ahead have let in.
#[test]
#[should_panic = "the batch is released again"]
fn nor_does_one_from_before_days_of_fast_clocks() {
    each_draft_with(of_five, async |sim, task| {
        let backup = sim.helper.back_up(&[]).await;
        sim.leader.destroy();
        sim.set_clocks(&sim.helper, 2 * DAY_SECS as i64);
        sleep(secs(900)).await;
        let (mut leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, sim.helper.time(), 5));
        leader.batch = Some(BatchId([1; 32]));
        let first = share_request(task, 1, 1, &leader.aggregate(&reports).await.1);
        assert!(leader.send(&first).await.status().is_success());
        sim.set_clocks(&sim.helper, 0);
        replace(sim, &sim.helper, &backup).await;
        // The reports' time comes.
        sim.set_clocks(&sim.helper, 2 * DAY_SECS as i64);
        sleep(secs(900)).await;
        let (verdicts, sums) = leader.aggregate(&reports[1..]).await;
        let is_released = verdicts == [Ok(()); 4]
            && leader.send(&share_request(task, 1, 1, &sums)).await.status().is_success();
        assert!(!is_released, "the batch is released again");
    });
}

#[test]
fn a_leader_gets_no_second_total_of_reports_that_a_lost_helpers_fast_clocks_let_into_a_selected_batch() {
    each_draft_with(of_five, async |sim, task| {
        let backup = sim.helper.back_up(&[]).await;
        sim.set_clocks(&sim.helper, 1800);
        sleep(secs(90)).await;
        let ahead = sim.leader.time().plus(1800);
        let (mut leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, ahead, 5));
        leader.batch = Some(BatchId([1; 32]));
        let (verdicts, sums) = leader.aggregate(&reports).await;
        assert_eq!(verdicts, [Ok(()); 5]);
        for node in sim.helper.ids() {
            assert_eq!(sim.helper.serve(node, share_request(task, 1, 1, &sums)).await.unwrap().status(), 503);
        }
        sim.helper.destroy();
        sim.set_clocks(&sim.helper, 0);
        replace(sim, &sim.helper, &backup).await;
        assert!(!is_open(&sim.helper, task, ahead));
    });
}

#[test]
fn a_leader_asks_for_no_selected_batch_whose_reports_only_a_step_of_the_clocks_has_let_in() {
    each_draft_with(of_five, async |sim, task| {
        let set_clocks = |error| [&sim.leader, &sim.helper].map(|cluster| sim.set_clocks(cluster, error));
        set_clocks(3600);
        sleep(secs(30)).await;
        sim.store(task, sim.leader.time(), 5).await;
        sleep(secs(120)).await;
        assert!(sim.ask_for_batch(task, 1).await.is_err());
        assert_eq!(sim.leader.entries::<AskHelper>(), 0);
        sim.drain(task).await;
        assert_eq!(sim.ask_for_batch(task, 1).await.unwrap().count, 5);
    });
}

#[test]
fn nor_does_it_ask_for_a_full_batch_while_that_is_ahead_of_its_clocks() {
    each_draft_with(of_five, async |sim, task| {
        count(sim, task, 5).await;
        sim.set_clocks(&sim.leader, -3600);
        sleep(secs(30)).await;
        let meanwhile = async {
            sleep(secs(120)).await;
            assert_eq!(sim.leader.entries::<AskHelper>(), 0);
            sim.set_clocks(&sim.leader, 0);
        };
        assert_eq!(tokio::join!(sim.ask_for_batch(task, 1), meanwhile).0.unwrap().count, 5);
    });
}

#[test]
fn a_report_that_both_operators_fast_clocks_let_in_holds_up_no_selected_batch() {
    for before in [0, 3] {
        each_draft_with(of_five, async |sim, task| {
            let set_clocks = |error| [&sim.leader, &sim.helper].map(|cluster| sim.set_clocks(cluster, error));
            if before > 0 {
                count(sim, task, before).await;
            }
            set_clocks(3 * 3600);
            sleep(secs(30)).await;
            sim.store(task, sim.leader.time(), 1).await;
            sleep(secs(30)).await;
            set_clocks(0);
            sleep(secs(30)).await;
            sim.store(task, sim.leader.time(), 5 - before).await;
            let first = tokio::time::timeout(secs(60), sim.ask_for_batch(task, 1)).await;
            assert_eq!(first.expect("the batch waits for no later date").unwrap().count, 5);
            sim.skip(secs(3 * 3600)).await;
            sim.drain(task).await;
        });
    }
}

#[test]
fn a_sized_task_that_is_in_a_backup_gets_no_longer_buckets() {
    scenario(sized_at(Format::LATEST), async |sim| {
        let mut settings = sim.task(0).settings.clone();
        sim.helper.back_up(&[]).await;
        settings.task.time_precision_secs *= 60;
        let repair = PutTask { settings, software: Software::Splitsum, how: Put::Repair };
        assert!(sim.helper.order(&repair).await.unwrap_err().0.contains("backup stop"));
    });
}

#[test]
fn a_suspended_token_works_again_only_where_it_has_been_kept_and_not_replaced() {
    scenario(Setup::new([Draft::V18; 2].map(TaskSpec::new)), async |sim| {
        let (leader, old) = (&sim.leader, token_hash(COLLECTOR_TOKEN.as_bytes()));
        let [replaced, kept] = [0, 1].map(|number| Bearer::Task(sim.task(number).key));
        let accepted = async || {
            let node = leader.any_node().unwrap();
            let cache = node.refresh().await.unwrap();
            [replaced, kept].map(|bearer| node.accepts_token(&cache, bearer, old).unwrap())
        };
        let rotate = async |token| {
            leader
                .order(&RotateToken { bearer: replaced, token, now: leader.time(), overlap_secs: DAY_SECS })
                .await
        };
        leader.order(&SuspendTokens).await;
        assert_eq!(accepted().await, [false, false]);
        assert!(rotate(old).await.unwrap_err().0.contains("keep-tokens"));
        rotate(token_hash(b"new")).await.unwrap();
        sim.skip(secs(600)).await;
        assert_eq!(accepted().await, [false, false]);
        assert!(leader.has_alarm(AlarmKind::TokensSuspended));
        leader.order(&KeepTokens {}).await;
        assert_eq!(accepted().await, [false, true]);
        until("the alarm ends", async || !leader.has_alarm(AlarmKind::TokensSuspended)).await;
    });
}

/// A known issue: the Helper's backup, commands and clocks are the same as if it had been lost then.
#[test]
#[should_panic(expected = "the bucket's reports count again")]
fn a_helper_that_is_told_too_early_a_time_of_its_loss_gives_a_lying_leader_no_bucket_twice() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, backup, too_early) = (&sim.task(0), sim.helper.back_up(&[]).await, sim.helper.time());
        sim.skip(secs(1200)).await;
        let (time, batch) = sim.past(task);
        let (leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, time, 4));
        leader.totals(batch, &leader.aggregate(&reports).await.1).await.unwrap();
        _ = (sim.leader.destroy(), sim.helper.destroy());
        sim.restore(&sim.helper, &backup, Some(too_early)).await;
        let (verdicts, _) = ForeignLeader::new(sim, task).aggregate(&reports[1..]).await;
        assert!(verdicts.iter().all(Result::is_err), "the bucket's reports count again");
    });
}

async fn twice(sim: &Arc<Sim>, task: &Arc<TaskInfo>, lasts: u64, steps: u64) {
    let backup = sim.helper.back_up(&[]).await;
    sim.leader.destroy();
    for step in 1..=steps {
        sim.set_clocks(&sim.helper, (2 * DAY_SECS * step / steps) as i64);
        sleep(secs(lasts)).await;
    }
    let (mut leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, sim.helper.time(), 5));
    leader.batch = Some(BatchId([1; 32]));
    let first = share_request(task, 1, 1, &leader.aggregate(&reports).await.1);
    if !sim.helper.serve(sim.helper.ids()[0], first).await.unwrap().status().is_success() {
        return println!("HELD");
    }
    sim.set_clocks(&sim.helper, 0);
    replace(sim, &sim.helper, &backup).await;
    println!("RELEASED, open after the restore: {}", is_open(&sim.helper, task, sim.helper.time().plus(2 * DAY_SECS - 600)));
}
#[test]
fn exp_short() { scenario(sized_at(Format::LATEST), async |sim| twice(sim, &sim.task(0), 900, 1).await); }
#[test]
fn exp_long() { scenario(sized_at(Format::LATEST), async |sim| twice(sim, &sim.task(0), 5 * 3600, 1).await); }
#[test]
fn exp_steps() { scenario(sized_at(Format::LATEST), async |sim| twice(sim, &sim.task(0), 3 * 3600, 3).await); }
#[test]
fn exp_outage() {
    scenario(sized_at(Format::LATEST), async |sim| {
        let task = &sim.task(0);
        sim.helper.back_up(&[]).await;
        sim.leader.destroy();
        sim.helper.destroy();
        tokio::time::advance(secs(2 * DAY_SECS)).await;
        sim.helper.heal();
        sleep(secs(900)).await;
        let (mut leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, sim.helper.time(), 5));
        leader.batch = Some(BatchId([1; 32]));
        let first = share_request(task, 1, 1, &leader.aggregate(&reports).await.1);
        for at in 0..60 {
            if sim.helper.serve(sim.helper.ids()[0], first.clone()).await.unwrap().status().is_success() {
                return println!("RELEASED after {} minutes", 15 + at * 5);
            }
            sleep(secs(300)).await;
        }
        println!("HELD for five hours");
    });
}
