//! The hourly round, in which the batches of many tasks are asked for at once.

use std::{sync::Arc, time::Duration};

use aggregator::wire::{agreement, vouching::Inquiry};
use bytes::Bytes;
use dap::{Draft, Interval, Problem};
use futures::future::join_all;
use parking_lot::Mutex;
use state::{Commands, GroupId, Queries, aggregates::Close, control::WithdrawTask};
use tokio::time::{Instant, sleep};

use crate::{bundles::answers, harness::*};

const TASKS: usize = 300;
const AGREED_TASKS: usize = 60;

/// Collects every task's batch. With `crash_after`, control's leader crashes that long into the round, at both operators.
fn round(crash_after: Option<Duration>) {
    scenario(Setup::new([TaskSpec::new(Draft::V18); TASKS]), async |sim| {
        let tasks = sim.tasks();
        let (time, batch) = sim.past(&tasks[0]);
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
        assert!(results.into_iter().map(|it| it.unwrap().count).eq(tasks.iter().map(|it| count(it))));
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

/// The tasks of one agreement, each with a full batch.
fn agreed_round(story: impl AsyncFnOnce(&Arc<Sim>, &[Arc<TaskInfo>], Interval)) {
    scenario(Setup::new([]), async |sim| {
        let specs = DRAFTS.map(|draft| TaskSpec { min_batch_size: 2, ..TaskSpec::new(draft) });
        let tasks = sim.launch_among(&Vec::from_iter(specs.into_iter().cycle().take(AGREED_TASKS)), 0).await;
        let (time, batch) = sim.past(&tasks[0]);
        join_all(tasks.iter().map(|task| sim.store(task, time, count(task) as usize))).await;
        join_all(tasks.iter().map(|task| sim.drain(task))).await;
        story(sim, &tasks, batch).await;
    });
}

fn count(task: &TaskInfo) -> u64 {
    2 + u64::from(task.key.0) % 5
}

/// Collects each task's batch, and returns how long that took.
async fn collect_all(sim: &Sim, tasks: &[Arc<TaskInfo>], batch: Interval) -> Duration {
    let began = Instant::now();
    let collect = async |task| assert_eq!(sim.collect(task, batch).await.unwrap().count, count(task));
    join_all(tasks.iter().map(collect)).await;
    began.elapsed()
}

fn is_wave(sent: &Sent) -> bool {
    agreement::named_by(sent.request.uri().path()).is_some()
}

/// Has each wave meet this fate. The counts are of the waves, and of the requests for one share.
fn watch_shares(sim: &Sim, wave: fn() -> Act) -> Arc<Mutex<[usize; 2]>> {
    let counts = Arc::new(Mutex::new([0; 2]));
    let noted = counts.clone();
    sim.wire.proxy(move |sent| {
        let is_alone = matches!(Inquiry::decode(sent.request.body()), Some(Inquiry::Share(_)));
        noted.lock()[0] += usize::from(is_wave(sent));
        noted.lock()[1] += usize::from(is_alone);
        if is_wave(sent) { wave() } else { Act::Pass }
    });
    counts
}

#[test]
fn a_helper_that_has_said_so_gives_a_rounds_shares_in_a_few_requests_and_a_single_one_alike() {
    agreed_round(async |sim, tasks, batch| {
        let counts = watch_shares(sim, || Act::Pass);
        collect_all(sim, &tasks[..1], batch).await;
        assert_eq!(*counts.lock(), [1, 0]);
        let messages = || sim.helper.sent::<Queries>() + sim.helper.sent::<Close>();
        let before = messages();
        collect_all(sim, &tasks[1..], batch).await;
        let ([waves, alone], messages) = (*counts.lock(), messages() - before);
        assert!(waves < AGREED_TASKS / 5 && alone == 0, "{waves}, {alone}");
        assert!(messages < 2 * AGREED_TASKS as u64, "{messages}");
        sim.finish().await;
    });
}

#[test]
fn each_batch_asks_by_itself_if_its_wave_is_refused_lost_or_damaged() {
    let damage = || Act::Rewrite(Box::new(|body| body.slice(1..)));
    for fate in [|| Act::Refuse(Problem::plain(413, "no")), || Act::LoseReply, damage] as [fn() -> Act; 3] {
        agreed_round(async |sim, tasks, batch| {
            let counts = watch_shares(sim, fate);
            collect_all(sim, tasks, batch).await;
            assert_eq!(counts.lock()[1], tasks.len());
        });
    }
}

#[test]
fn a_batch_that_the_helper_refuses_delays_no_other_of_its_wave() {
    agreed_round(async |sim, tasks, batch| {
        let (stuck, others) = tasks.split_first().unwrap();
        sim.helper.order(&WithdrawTask { task: stuck.key, now: sim.helper.time() }).await.unwrap();
        sim.history.record.lock().helper_expired_before.insert(stuck.key, batch.end);
        let counts = watch_shares(sim, || Act::Pass);
        let (refused, took) = tokio::join!(sim.collect(stuck, batch), collect_all(sim, others, batch));
        assert!(refused.is_err());
        assert!(took < secs(5) && counts.lock()[1] < 5, "{took:?}, {:?}", counts.lock());
    });
}

#[test]
fn a_round_takes_only_seconds_longer_if_its_driver_crashes_or_a_helpers_node_hangs() {
    for (millis, is_drivers) in [300, 800, 1100, 1400].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        agreed_round(async |sim, tasks, batch| {
            let strike = async {
                sleep(Duration::from_millis(millis)).await;
                match is_drivers {
                    true => sim.leader.crash(sim.leader.leader_of(GroupId::CONTROL)),
                    false => sim.helper.pause(sim.helper.leader_of(GroupId::CONTROL), secs(60)),
                }
            };
            let (took, ()) = tokio::join!(collect_all(sim, tasks, batch), strike);
            assert!(took < secs(15), "{millis}, {is_drivers}: {took:?}");
            sim.finish().await;
        });
    }
}

#[test]
fn a_helper_gives_no_share_of_another_partners_task() {
    agreed_round(async |sim, tasks, batch| {
        let own = sim.helper.metadata().partner_named("p").unwrap().1.agreement.clone().unwrap();
        let (stranger, caught) = (sim.agree("q", LIMITS).await, Arc::new(Mutex::new(None)));
        let catch = caught.clone();
        sim.wire.script(move |sent| {
            catch.lock().get_or_insert(sent.request.body().clone());
            Act::Pass
        });
        collect_all(sim, &tasks[..1], batch).await;
        let body = caught.lock().take().unwrap();
        for (agreed, token, gets_share) in [(&own, "p-token", true), (&stranger.agreement, "q-token", false)]
        {
            let asks = agreement::share_asks_in(&own, &body).unwrap();
            let shares: Vec<Option<Bytes>> =
                answers(sim, agreed, token, agreement::request_for_shares(agreed, asks, [1; 16])).await;
            assert_eq!(Vec::from_iter(shares.iter().map(Option::is_some)), [gets_share]);
        }
    });
}
