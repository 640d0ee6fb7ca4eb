//! Random runs with the faults that [`seeds`](crate::seeds) leaves out, since they need promises of their own: the loss of a
//! cluster that is at work, the loss of a key, a Helper that is always slow, a selected batch that expires as it fills, and
//! launches that are refused.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use aggregator::leader::Verdict;
use crypto::Forgery;
use dap::{Draft, Interval, JobId, Opaque};
use state::{NodeId, control::Launch};
use tokio::time::{sleep, timeout};

use crate::{harness::*, seeds::seeds_or, selected::of_five};

const BUCKET_SECS: u64 = 600;

fn each_seed(story: impl AsyncFnOnce(Arc<Env>) + Copy) {
    let failure = |seed| Some(format!("seed {seed}: {}", run(seed, story).err()?.replace('\n', " ")));
    let failures = Vec::from_iter(seeds_or("0..30").filter_map(failure));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn draw_task(env: &Env) -> TaskSpec {
    TaskSpec {
        precision_secs: BUCKET_SECS,
        ..TaskSpec::new(env.one_of([Draft::V09, Draft::V18, Draft::V21]))
    }
}

/// With one shard at the Helper, a run replays exactly.
async fn start(env: &Arc<Env>, is_foreign: bool) -> Arc<Sim> {
    let sim = Sim::start(env, &Setup { shards: [3, 1], ..Setup::new([]) }).await;
    sim.wire.is_foreign.store(is_foreign, Relaxed);
    sim
}

async fn await_confirmation(sim: &Sim, task: &TaskInfo) {
    until("the task is confirmed", async || !sim.leader.metadata().tasks[&task.key].handshake.awaits_helper)
        .await;
}

async fn skip_to_next_bucket(sim: &Sim) {
    sim.skip(secs(BUCKET_SECS - sim.leader.time().0 % BUCKET_SECS)).await;
}

/// The Leader asks for buckets whether or not they have ended, and after the restore sends all of their reports but one again.
#[test]
fn a_helper_that_is_lost_at_work_releases_no_bucket_twice_and_leaves_none_mismatched() {
    each_seed(async |env| {
        let is_foreign = env.chance(0.5);
        let sim = &start(&env, is_foreign).await;
        let task = &sim.add_task(&draw_task(&env)).await;
        sleep(secs(10)).await;
        let (backup, leader) = (sim.helper.back_up(&[]).await, ForeignLeader::new(sim, task));
        sim.skip(secs(BUCKET_SECS + env.number(0..BUCKET_SECS))).await;
        sim.set_clocks(&sim.helper, env.one_of([0, 900, 7200]));
        sleep(secs(env.number(0..120))).await;
        let (now, mut batches) = (sim.leader.time(), Vec::new());
        for bucket in
            BTreeSet::from([now.minus(BUCKET_SECS), now, now.plus(290)].map(|it| task.dap.bucket_of(it)))
        {
            let (batch, reports) = (Interval::of(bucket), sim.reports(task, task.dap.start_of(bucket), 3));
            let (verdicts, sums) = leader.aggregate(&reports).await;
            assert_eq!(verdicts, [Ok(()); 3]);
            let is_released = env.chance(0.7)
                && timeout(secs(5), leader.totals(batch, &sums)).await.is_ok_and(|it| it.is_ok());
            batches.push((batch, reports, sums, is_released));
        }
        sim.helper.destroy();
        sim.set_clocks(&sim.helper, 0);
        let lost_at = sim.leader.destroy();
        sim.restore(&sim.helper, &backup, env.chance(0.7).then_some(lost_at)).await;
        sleep(secs(2 * BUCKET_SECS)).await;
        for (batch, reports, sums, is_released) in batches {
            if is_released {
                let (_, sums) = leader.aggregate(&reports[1..]).await;
                assert!(leader.totals(batch, &sums).await.is_err(), "P3: a bucket is released twice");
            } else if is_foreign {
                // Such a Leader keeps its sums.
                let problem = leader.totals(batch, &sums).await.unwrap_err();
                assert_eq!(problem.status, 410, "a bucket is left open without its sums: {problem}");
            }
        }
    });
}

#[test]
fn a_restored_helper_counts_what_waited_for_it_however_early_its_backup_was() {
    each_seed(async |env| {
        let sim = &start(&env, false).await;
        let task = &match env.chance(0.5) {
            true => sim.add_task(&draw_task(&env)).await,
            false => {
                let partnership = sim.agree("p", LIMITS).await;
                sim.launch(&partnership, sim.launch_of(&partnership, "t", &draw_task(&env))).await
            }
        };
        sleep(env.millis(0..env.one_of([1, 1000, 20_000]))).await;
        let backup = sim.helper.back_up(&[]).await;
        skip_to_next_bucket(sim).await;
        let now = sim.leader.time();
        let counted = sim.store(task, now, 3).await;
        sim.drain(task).await;
        let lost_at = sim.helper.destroy();
        sim.expect_dropped(&counted);
        sim.store(task, now, 4).await;
        sleep(secs(env.number(0..BUCKET_SECS))).await;
        sim.restore(&sim.helper, &backup, Some(lost_at)).await;
        let result = sim.collect(task, Interval::of(task.dap.bucket_of(now))).await;
        assert_eq!(result.expect("P1: the bucket of the loss is closed").count, 4);
    });
}

/// Other software makes a key, and is restored from a backup that lacks it. It may be slow, and one of its addresses may answer
/// everything with `status`.
async fn lose_a_key(env: Arc<Env>, status: u16) {
    let sim = &start(&env, true).await;
    let task = &sim.add_task(&draw_task(&env)).await;
    await_confirmation(sim, task).await;
    let backup = sim.helper.back_up(&[]).await;
    sleep(secs(30)).await;
    let delay = secs(env.one_of([0, 3, 6]));
    sim.wire.proxy(move |_| Act::Delay(delay));
    *sim.wire.refusing.lock() = env.chance(0.5).then_some((NodeId(2), status));
    sim.helper.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
    sleep(secs(300)).await;
    task.use_newest_keys(&sim.leader, &sim.helper);
    let lost_at = sim.helper.destroy();
    sleep(secs(2 * BUCKET_SECS)).await;
    sim.store(task, sim.leader.time(), 4).await;
    sleep(secs(env.number(0..60))).await;
    sim.restore(&sim.helper, &backup, Some(lost_at)).await;
    until("the reports are held", async || sim.leader.has_alarm(aggregator::AlarmKind::ReportsHeld)).await;
    sleep(secs(120)).await;
    assert_eq!(sim.counts(&sim.leader, task).await.pending, 4);
}

#[test]
fn no_acknowledged_report_is_rejected_for_a_key_that_other_software_has_lost() {
    each_seed(async |env| lose_a_key(env, 502).await);
}

#[test]
fn nor_is_one_if_its_dead_address_answers_404() {
    let story = async |env| lose_a_key(env, 404).await;
    // The last two once found a key that no poll had shown.
    for seed in seeds_or("0..10").chain([290, 294]) {
        run(seed, story).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

#[test]
fn a_job_ends_however_long_other_software_takes_over_each_send() {
    each_seed(async |env| {
        let sim = &start(&env, true).await;
        let task = &sim.add_task(&draw_task(&env)).await;
        await_confirmation(sim, task).await;
        let takes = secs(env.number(1..env.one_of([20, 200])));
        sim.wire.script(move |_| Act::Delay(takes));
        sim.store(task, sim.leader.time(), 4).await;
        // The timeouts that are too short add up to less than twice that, at each of three addresses.
        sleep(6 * takes).await;
        sim.drain(task).await;
        assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 4);
    });
}

#[test]
fn a_launch_does_what_its_trial_said_and_leaves_both_operators_with_the_same_tasks() {
    each_seed(async |env| {
        let sim = &start(&env, false).await;
        let partnership = sim.agree("p", LIMITS).await;
        for _ in 0..10 {
            if env.chance(0.1) {
                sim.set_clocks(&sim.leader, 7200);
                sleep(secs(30)).await;
            }
            let spec = TaskSpec { min_batch_size: env.one_of([1, 2, 2, 2]), ..draw_task(&env) };
            let mut launch = sim.launch_of(&partnership, &format!("t{}", env.number(0..6)), &spec);
            // With this, the name is no part of the ID.
            launch.task.options.task_info = env.chance(0.5).then(|| Opaque(vec![1]));
            let launch = [Launch { ends_after_secs: env.chance(0.5).then_some(DAY_SECS), ..launch }];
            let trial = sim.launch_all(&partnership, &launch, true).await;
            let real = sim.launch_all(&partnership, &launch, false).await;
            let [was_refused, is_refused] = [&trial, &real].map(|it| matches!(it[..], [Verdict::Refused(_)]));
            assert_eq!(was_refused, is_refused, "the trial says {trial:?}, and the launch {real:?}");
            let [leaders, helpers] = [&sim.leader, &sim.helper]
                .map(|it| Vec::from_iter(it.metadata().tasks.values().map(|task| task.settings.task.id)));
            assert_eq!(leaders, helpers, "only one operator has a task");
        }
    });
}

/// A batch gets a few reports, and then none until the old ones among them have expired. Only one that counted may end it.
#[test]
fn reports_that_come_after_an_expiry_fill_a_batch_that_has_a_result() {
    each_seed(async |env| {
        let (sim, mut spec) = (&start(&env, false).await, TaskSpec { precision_secs: 60, ..draw_task(&env) });
        of_five(&mut spec);
        short_lived(&mut spec);
        let task = &sim.add_task(&spec).await;
        await_confirmation(sim, task).await;
        let (mut counted, mut expires) = (0, false);
        for _ in 0..env.number(2..5) {
            let (is_old, is_junk) = env.one_of([(false, false), (false, false), (true, false), (true, true)]);
            let time = sim.leader.time().minus(if is_old { 3000 } else { 0 });
            let forgery = is_junk.then(|| env.one_of(Forgery::ALL));
            let report = sim.make(task, dap::ReportId(env.bytes()), time, forgery);
            counted += usize::from(report.forgery.is_none());
            expires |= is_old && report.forgery.is_none();
            assert_eq!(sim.deliver(&[report]).await, [Upload::Stored]);
            sim.drain(task).await;
        }
        sim.skip(secs(spec.expire_after_secs - 1200)).await;
        sim.store(task, sim.leader.time(), if expires { 5 } else { 5 - counted }).await;
        sim.drain(task).await;
        let key = JobId(env.bytes());
        until("the new reports have a result", async || sim.ask_with(task, key).await?.ok()).await;
    });
}
