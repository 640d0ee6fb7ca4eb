//! A fuzzer for all that one operator reads from the other. A partner lies to both clusters, under valid MACs. No node may panic,
//! and another partner's tasks must go on as if nothing had happened.
//!
//! `SPLITSUM_FORGERIES=FROM..TO` chooses other seeds.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use dap::{Bucket, Interval, JobId};
use futures::future::join_all;
use state::control::DeleteTasks;
use tokio::time::{sleep, timeout};

use crate::{harness::*, selected::of_five};

const SEEDS: Range<u64> = 0..40;
const ROUNDS: u32 = 6;

/// Returns the types of the messages that were changed.
async fn lie(env: Arc<Env>) -> BTreeSet<&'static str> {
    let (plain, mut selected) = (TaskSpec::new(env.one_of(DRAFTS)), TaskSpec::new(env.one_of(DRAFTS)));
    of_five(&mut selected);
    let sim = Sim::start(&env, &Setup::new([plain, plain, selected])).await;
    sim.wire.is_unrecorded.store(true, Relaxed);
    let (bad, good) = (sim.agree("bad", LIMITS).await, sim.agree("good", LIMITS).await);
    for (partner, name, spec) in
        [(&bad, "plain", plain), (&bad, "selected", selected), (&good, "first", plain)]
    {
        sim.launch(partner, sim.launch_of(partner, name, &spec)).await;
    }
    let mut own = sim.tasks();
    let mut others = vec![own.pop().unwrap(), own.remove(0)];
    let chance = env.one_of([0.03, 0.1, 0.4]);
    let forger = Arc::new(Forger {
        env: env.clone(),
        agreement: bad.agreement.clone(),
        tasks: own.iter().map(|it| it.settings.clone()).collect(),
        chances: env.one_of([[chance, 0.0], [0.0, chance], [chance; 2]]),
        refuses_shares: env.chance(0.3),
        changed: Default::default(),
    });
    sleep(secs(5)).await;
    *sim.wire.forger.lock() = Some(forger.clone());

    let [early, late] = [5, 2].map(|ago| Bucket(sim.leader.time().0 / plain.precision_secs - ago));
    let batch = Interval { start: early, end: late.next() };
    for round in 0..ROUNDS {
        let work = async |task: &Arc<TaskInfo>| {
            let time = task.dap.start_of(Bucket(env.number(early.0..late.0 + 3)));
            sim.try_to_store(task, time, 4).await;
            match task.dap.is_leader_selected() {
                true => sim.try_batch(task, round.div_ceil(2)).await,
                false if round > 1 => sim.try_interval(task, JobId([1; 16]), batch).await,
                false => None,
            }
        };
        let launch = [sim.launch_of(&bad, &format!("later-{round}"), &plain)];
        let launch = timeout(secs(10), sim.launch_all(&bad, &launch, env.chance(0.5)));
        _ = tokio::join!(join_all(own.iter().map(work)), launch, sleep(secs(20)));
    }
    let metadata = sim.leader.metadata();
    let partner = metadata.partner_named("bad").unwrap().0;
    sim.leader.order(&DeleteTasks(metadata.tasks.of_partner(partner).map(|(key, _)| key).collect())).await;
    sleep(secs(10)).await;

    others.push(sim.launch(&good, sim.launch_of(&good, "second", &plain)).await);
    sleep(secs(5)).await;
    for task in others {
        let (time, batch) = sim.past(&task);
        assert_eq!(sim.try_to_store(&task, time, 3).await, 3, "{} takes no uploads", task.dap.name);
        let ask = async || sim.try_interval(&task, JobId([2; 16]), batch).await;
        let told = timeout(secs(60), until("another partner has its result", ask)).await;
        assert_eq!(told.expect("another partner's result waits").unwrap(), (3, false));
    }
    forger.changed.lock().clone()
}

#[test]
fn no_lie_under_a_valid_mac_ends_a_node_or_touches_another_partners_tasks() {
    let chosen = std::env::var("SPLITSUM_FORGERIES").ok().map(|range| {
        let (from, to) = range.split_once("..").expect("it is a range");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let (mut changed, mut failures) = (BTreeSet::new(), Vec::new());
    for seed in chosen.clone().unwrap_or(SEEDS) {
        let outcome = run(seed, async |env| changed.extend(lie(env).await));
        failures.extend(outcome.err().map(|failure| format!("seed {seed}: {failure}")));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let missed = Vec::from_iter(aggregator::wire::MESSAGES.iter().filter(|name| !changed.contains(*name)));
    assert!(chosen.is_some() || missed.is_empty(), "no seed changes {missed:?}");
}
