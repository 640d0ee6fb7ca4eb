//! Random runs. A seed draws the clusters, the tasks, the traffic and the faults.
//!
//! `SPLITSUM_SEEDS=0..10000 cargo test -p splitsum-lab --test sim -- --ignored` runs a range, and
//! `SPLITSUM_SEEDS=17..18 RUST_LOG=sim=trace,splitsum=debug` shows one seed's every step.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::AtomicU64, atomic::Ordering},
    time::Duration,
};

use aggregator::Settings;
use bytes::Bytes;
use crypto::Forgery;
use dap::{Bucket, Draft, Interval, Problem, ProblemType, Reason, ReportId, Time};
use parking_lot::Mutex;
use state::{
    Format, GroupId,
    control::{Advance, CloseKey, KeepResults, ReopenKey},
    shard::Claims,
};
use tokio::{
    task::{JoinSet, spawn_local},
    time::{Instant, sleep},
};

use crate::harness::*;

const MAX_THREADS: usize = 8;
/// One seed in this many is run twice, to show that it replays.
const REPLAY_EVERY: u64 = 20;
const MAX_AGE_SECS: u64 = 3600;

fn draw_setup(env: &Env) -> Setup {
    let drafts = env.one_of([&[Draft::V09][..], &DRAFTS]);
    let task = |_| TaskSpec {
        options: |_| Default::default(),
        draft: *env.pick(drafts).unwrap(),
        vdaf: env.one_of([&TaskSpec::HISTOGRAM, &TaskSpec::SUM_VEC]),
        precision_secs: env.one_of([2, 5, 15]),
        min_batch_size: env.one_of([1, 2, 5]),
        max_age_secs: MAX_AGE_SECS,
        expire_after_secs: MAX_AGE_SECS + DAY_SECS + env.one_of([0, 3000, DAY_SECS]),
        collect_early: env.chance(0.3),
    };
    Setup {
        nodes: [(); 2].map(|()| env.one_of([3, 3, 3, 4, 6])),
        clock_error_secs: env.one_of([[0, 0], [0, 0], [0, 0], [0, 0], [0, 600], [600, 0]]),
        founder_error_secs: [(); 2].map(|()| if env.chance(0.15) { clock_error(env) } else { 0 }),
        format: env.one_of([Format::PREVIOUS, Format::PREVIOUS, Format::LATEST, Format::LATEST]),
        settings: Settings {
            cores: 2,
            job_kb: env.one_of([0, 0, 6, 2048]),
            jobs_memory_mb: env.one_of([1, 96]),
            replace_after_secs: env.one_of([4, 600]),
            ..Settings::default()
        },
        ..Setup::new(Vec::from_iter((0..env.number(1..3)).map(task)))
    }
}

fn clock_error(env: &Env) -> i64 {
    env.one_of([-1, 1]) * env.one_of([400, 100_000, 900_000_000])
}

async fn story(env: Arc<Env>) {
    tell(env, false).await;
}

/// The Leader tests a date before it sends it, so its Helper seldom calls a real report too early. Here it has done so
/// when the faults begin.
async fn story_of_a_hidden_clock(env: Arc<Env>) {
    let setup = Setup { clock_error_secs: [0, -600], founder_error_secs: [0, 0], ..draw_setup(&env) };
    let sim = Sim::start(&env, &setup).await;
    crate::too_early::hide_clock(&sim).await;
    for task in sim.tasks() {
        sim.deliver(&sim.reports(&task, sim.leader.time(), 2)).await;
    }
    sleep(secs(10)).await;
    let outage = endure(sim.clone(), &setup, false, false).await;
    sim.finish_after(outage).await;
}

/// A stormy run always ages, and its nodes fail meanwhile.
async fn tell(env: Arc<Env>, is_stormy: bool) {
    let setup = draw_setup(&env);
    tell_of(env, setup, is_stormy, false).await;
}

async fn tell_of(env: Arc<Env>, setup: Setup, is_stormy: bool, is_crowded: bool) {
    tracing::info!("{setup:?}");
    let sim = Sim::found(&env, &setup).await;
    // Mostly the groups get time to form. Otherwise faults and uploads meet them half made.
    if env.chance(0.9) {
        until("every node is ready", async || sim.leader.is_ready() && sim.helper.is_ready()).await;
    }
    if is_crowded {
        until("every node is ready", async || sim.leader.is_ready() && sim.helper.is_ready()).await;
        sim.launch_among(&setup.tasks, 70).await;
        let entry_bytes = env.one_of([0, 1 << 18, 1 << 24]);
        sim.leader
            .lanes()
            .into_iter()
            .for_each(|lane| sim.leader.group(lane, |it| it.entry_bytes = entry_bytes));
    } else {
        for spec in &setup.tasks {
            sim.add_task(spec).await;
        }
    }
    let outage = endure(sim.clone(), &setup, is_stormy, is_crowded).await;
    sim.finish_after(outage).await;
}

/// Sends traffic through faults. Returns how long any storm has lasted.
async fn endure(sim: Arc<Sim>, setup: &Setup, is_stormy: bool, is_crowded: bool) -> Duration {
    let env = sim.env.clone();
    for (cluster, founders) in [&sim.leader, &sim.helper].into_iter().zip(setup.founder_error_secs) {
        if founders == 0 && env.chance(0.3) {
            cluster.host(cluster.any_id(), |host| host.clock_error_secs = clock_error(&env));
        }
    }
    // A report that is refused in the last place of a selected batch needs an operator.
    let has_poison = env.chance(0.15) && !is_crowded && !sim.task(0).dap.is_leader_selected();
    let traffic = Traffic { sim: sim.clone(), start: sim.leader.time(), has_poison };
    let mut users = JoinSet::new();
    for cluster in [&sim.leader, &sim.helper].into_iter().filter(|_| env.chance(0.9)) {
        let (cluster, wait) = (cluster.clone(), env.millis(0..25_000));
        users.spawn_local(async move {
            sleep(wait).await;
            cluster.raise_format().await;
        });
    }
    let time = env.millis(5000..25_000);
    if env.chance(0.2) && !is_crowded {
        let liar = Liar::add(&sim, &TaskSpec { options: |_| Default::default(), ..setup.tasks[0] }).await;
        users.spawn_local(deceive(sim.clone(), liar, time));
    }
    with_faults(&sim, traffic.run(&mut users, time)).await;
    let mut outage = Duration::ZERO;
    if is_stormy || env.chance(if setup.clock_error_secs[1] > 0 { 0.3 } else { 0.05 }) {
        let storm = is_stormy.then(|| (spawn_local(storm(sim.clone())), Instant::now()));
        age(&traffic, &mut users).await;
        if let Some((storm, began)) = storm {
            storm.abort();
            outage = began.elapsed();
        }
        // Clients may hold on to their keys.
        if env.chance(0.5) {
            use_newest_keys(&sim);
        }
        with_faults(&sim, traffic.run(&mut users, secs(5))).await;
    }
    until("every user has an answer", async || {
        while users.try_join_next().is_some() {}
        users.is_empty()
    })
    .await;
    outage
}

async fn with_faults(sim: &Arc<Sim>, work: impl Future<Output = ()>) {
    let env = &sim.env;
    *env.weather.lock() =
        Weather { loss: env.one_of([0.0, 0.0, 0.005, 0.03]), lateness: env.one_of([0.0, 0.01, 0.05, 0.15]) };
    misbehave(sim);
    let faults = spawn_local(break_things(sim.clone()));
    work.await;
    faults.abort();
    sim.heal();
}

/// A Helper that lies gets reports and asks for repairs, in any order and at the same time. In the end it rejects all.
async fn deceive(sim: Arc<Sim>, liar: Arc<Liar>, time: Duration) {
    let (env, end, mut steps) = (&sim.env, Instant::now() + time, JoinSet::new());
    while Instant::now() < end {
        let (sim, liar) = (sim.clone(), liar.clone());
        match env.number(0..8) {
            0..3 => _ = steps.spawn_local(async move { liar.upload(&sim).await }),
            3..6 => _ = steps.spawn_local(async move { _ = liar.ask_for_repair(&sim).await }),
            6 => liar.fall_silent(),
            _ => {
                let too_early = Lie::Reject(Reason::ReportTooEarly);
                *liar.lie.lock() = env.one_of([too_early, too_early, Lie::Refuse(403), Lie::Refuse(503)]);
            }
        }
        sleep(env.millis(0..env.one_of([30, 1000, 3000]))).await;
    }
    liar.fall_silent();
    *liar.lie.lock() = Lie::Reject(Reason::VdafVerifyError);
    steps.join_all().await;
}

/// Lets IDs be forgotten and buckets expire, with work outstanding.
async fn age(traffic: &Traffic, users: &mut JoinSet<()>) {
    let (sim, env) = (&traffic.sim, &traffic.sim.env);
    let replies_only = env.chance(0.5);
    sim.wire.script(move |_| if replies_only { Act::LoseReply } else { Act::Lose });
    let _claims = env.chance(0.3).then(|| sim.leader.hold::<Claims>(Leg::Request, None));
    traffic.run(users, secs(4)).await;
    // The first lands between the two operators' expiries, if their clocks differ.
    let expiry = sim.task(0).settings.expire_after_secs;
    sim.skip(secs(env.one_of([expiry - 1000, MAX_AGE_SECS + DAY_SECS + env.number(0..6000)]))).await;
}

/// The usual faults, which hold the watermark back, or restarts that leave it time to move.
async fn storm(sim: Arc<Sim>) {
    if sim.env.chance(0.25) {
        return break_things(sim).await;
    }
    loop {
        sleep(secs(sim.env.number(600..7200))).await;
        let cluster = sim.env.one_of([&sim.leader, &sim.helper]);
        cluster.restart(cluster.any_id());
    }
}

/// Makes the Helper a foreign one, behind a bad network.
fn misbehave(sim: &Sim) {
    let (env, odds) = (sim.env.clone(), sim.env.one_of([0.0, 0.1, 0.4]));
    let body_limit = env.one_of([usize::MAX, usize::MAX, 1000]);
    sim.wire.proxy(move |sent| match env.chance(odds).then(|| env.number(0..9)) {
        _ if sent.request.body().len() > body_limit => Act::Refuse(Problem::plain(413, "too large")),
        Some(0) => Act::Lose,
        Some(1) => Act::LoseReply,
        Some(2 | 3) => Act::Repeat,
        Some(4) => Act::Defer,
        Some(5) => Act::Refuse(Problem::plain(env.one_of([400, 403, 413, 429, 500, 503]), "no")),
        Some(6) => Act::Rewrite(Box::new(|body| body.slice(..body.len() - 1))),
        Some(7) => Act::Rewrite(Box::new(|_| Bytes::from_static(b"<html>This proxy needs a login</html>"))),
        // A proxy's own faults come on top, so that they make none of the above rarer.
        _ => match env.chance(odds / 2.0).then(|| env.number(0..3)) {
            Some(0) => Act::Unreachable,
            Some(1) => Act::Close,
            Some(_) => Act::Refuse(invalid_message().with_status(415)),
            None => Act::Pass,
        },
    });
}

fn invalid_message() -> Problem {
    Problem::new(Draft::V09, ProblemType::InvalidMessage, "no")
}

async fn break_things(sim: Arc<Sim>) {
    let (env, mut faults) = (&sim.env, JoinSet::new());
    let (gap_ms, mut may_grow) = (env.one_of([1500, 4000, 12_000]), env.chance(0.2));
    loop {
        sleep(env.millis(0..gap_ms)).await;
        let cluster = env.one_of([&sim.leader, &sim.leader, &sim.helper]).clone();
        if may_grow && env.chance(0.3) {
            may_grow = false;
            // A join that has begun is seen through, so that every machine is a member.
            spawn_local(async move {
                for _ in 0..3 {
                    cluster.add_node().await;
                }
            });
        } else {
            faults.spawn_local(fault(sim.clone(), cluster));
        }
        // This comes on top, so that it makes no other fault rarer.
        if env.chance(0.05) {
            faults.spawn_local(damage_bodies(sim.clone()));
        }
    }
}

/// A proxy damages every body, so the Helper calls invalid even the jobs that it has counted.
async fn damage_bodies(sim: Arc<Sim>) {
    let time = fault_time(&sim.env);
    sim.wire.proxy(|_| Act::Refuse(invalid_message()));
    sleep(time).await;
    misbehave(&sim);
}

/// Draws how long a fault lasts.
fn fault_time(env: &Env) -> Duration {
    env.millis(0..env.one_of([200, 3000, 15_000]))
}

async fn fault(sim: Arc<Sim>, cluster: Arc<Cluster>) {
    let (env, id) = (&sim.env, cluster.any_id());
    let time = fault_time(env);
    match env.number(0..21) {
        0..6 => {
            if env.chance(0.2) {
                cluster.wipe(id)
            } else {
                cluster.crash(id)
            }
            sleep(time).await;
            cluster.start(id);
        }
        6 => {
            cluster.ids().into_iter().for_each(|id| cluster.crash(id));
            sleep(time).await;
            cluster.heal();
        }
        7..10 => cluster.pause(id, time),
        10..14 => {
            if env.chance(0.7) {
                cluster.partition(&[id, env.one_of([id, cluster.any_id()])].into());
            } else {
                cluster.cut(id, cluster.any_id());
            }
            sleep(time).await;
            cluster.mend_links();
        }
        14 => {
            // One full disk stops no lane, and two of a triple stop all of its lanes.
            let full = [id, cluster.any_id()];
            full.iter().for_each(|&id| cluster.host(id, |host| host.disk_is_full = true));
            sleep(time).await;
            full.iter().for_each(|&id| cluster.host(id, |host| host.disk_is_full = false));
        }
        15 => {
            let replies_only = env.chance(0.5);
            sim.wire.script(move |_| if replies_only { Act::LoseReply } else { Act::Lose });
            sleep(time).await;
            misbehave(&sim);
        }
        16 => {
            if let Some(node) = cluster.any_node() {
                let id = cluster.metadata().newest_key().id;
                _ = node.rotate_key(id).await;
                if env.chance(0.6) {
                    use_newest_keys(&sim);
                }
                // An operator closes the old key while reports under it are stored and arriving, and may think again.
                if env.chance(0.3) {
                    sleep(time).await;
                    _ = node
                        .propose(GroupId::CONTROL, &CloseKey { id, force: true, now: cluster.time() })
                        .await;
                    sleep(time).await;
                    if env.chance(0.5) {
                        _ = node.propose(GroupId::CONTROL, &ReopenKey { id, now: cluster.time() }).await;
                    }
                    use_newest_keys(&sim);
                }
            }
        }
        _ => {
            for group in cluster.group_ids().into_iter().filter(|_| env.chance(0.5)) {
                cluster.group(group, |group| group.depose(env));
            }
        }
    }
}

fn use_newest_keys(sim: &Sim) {
    sim.tasks().iter().for_each(|task| task.use_newest_keys(&sim.leader, &sim.helper));
}

#[derive(Clone)]
struct Traffic {
    sim: Arc<Sim>,
    start: Time,
    has_poison: bool,
}

impl Traffic {
    /// Users come in bursts, a task's collectors racing its clients.
    async fn run(&self, users: &mut JoinSet<()>, time: Duration) {
        let (env, end) = (&self.sim.env, Instant::now() + time);
        while Instant::now() < end {
            let task = env.pick(self.sim.tasks()).unwrap();
            if env.chance(0.2) {
                users.spawn_local(self.clone().collect(task));
            } else {
                let count = env.one_of([1, 1, 2, 4]);
                let reports =
                    BTreeMap::from_iter((0..count).map(|_| self.report(&task)).map(|it| (it.id, it)));
                users.spawn_local(self.clone().upload(reports.into_values().collect()));
            }
            sleep(env.millis(0..env.one_of([4, 200, 2000]))).await;
        }
    }

    /// Mostly the present, or a time that both operators' clocks have passed.
    fn usual_time(&self) -> Time {
        let (env, now) = (&self.sim.env, self.sim.leader.time());
        env.one_of([now, now.minus(env.number(0..8)), self.start.minus(700)])
    }

    fn report(&self, task: &Arc<TaskInfo>) -> Arc<Report> {
        let (sim, env, now) = (&self.sim, &self.sim.env, self.sim.leader.time());
        let time = match env.number(0..40) {
            0..3 => now.plus(env.number(1..20)),
            3 => now.plus(env.one_of([330, 1 << 40])),
            4 => now.minus(MAX_AGE_SECS - 20 + env.number(0..40)),
            5 => Time(0),
            6..14 => now.minus(env.number(0..env.one_of([60, MAX_AGE_SECS]))),
            _ => self.usual_time(),
        };
        let earlier = {
            let record = sim.history.record.lock();
            let of_task = record.fates.values().filter(|fate| fate.report.task.key == task.key);
            let earlier = env.pick(of_task.map(|fate| fate.report.clone())).filter(|_| env.chance(0.2));
            earlier.map(|it| (record.fates.contains_key(&(task.key, it.id, task.dap.bucket_of(time))), it))
        };
        let id = match earlier {
            // The same ID in another bucket, or the same report again.
            Some((false, earlier)) if env.chance(0.3) => earlier.id,
            Some((_, earlier)) => return earlier,
            None => {
                let id = ReportId(env.bytes());
                sim.wire.poison.lock().extend((self.has_poison && env.chance(0.05)).then_some(id));
                id
            }
        };
        sim.make(task, id, time, env.chance(0.15).then(|| env.one_of(Forgery::ALL)))
    }

    async fn upload(self, reports: Vec<Arc<Report>>) {
        let sim = &self.sim;
        while sim.upload(sim.leader.any_id(), &reports).await.contains(&Upload::Unknown)
            && sim.env.chance(0.6)
        {
            sleep(secs(1)).await;
        }
    }

    async fn collect(self, task: Arc<TaskInfo>) {
        let (sim, env) = (&self.sim, &self.sim.env);
        if task.dap.is_leader_selected() {
            let key = dap::JobId(env.one_of([dap::selected::key_of(env.number(1..6)), env.bytes()]));
            for _ in 0..env.number(1..8) {
                sim.ask_with(&task, key).await;
                sleep(env.millis(0..500)).await;
            }
            return;
        }
        // Some ask for a bucket that is just growing too old to take reports.
        let aging = sim.leader.time().minus(MAX_AGE_SECS + env.number(0..3 * task.dap.time_precision_secs));
        let last = task.dap.bucket_of(if env.chance(0.15) { aging } else { self.usual_time() });
        let interval = Interval { start: Bucket(last.0 - env.one_of([0, 0, 0, 1, 3])), end: last.next() };
        let mut job = sim.collection(&task, interval);
        for _ in 0..env.number(1..8) {
            match sim.poll(&mut job).await {
                Some(Ok(_)) => break,
                Some(Err(problem)) => return sim.check_failure(&task, interval, &problem),
                None => sleep(env.millis(0..500)).await,
            }
        }
        if env.chance(0.3) {
            sim.delete(&mut job).await;
        }
    }
}

/// Runs the seeds, and returns how many reached each mark.
fn run_all(seeds: Range<u64>, story: impl AsyncFnOnce(Arc<Env>) + Copy + Sync) -> BTreeMap<Mark, u64> {
    let (next, failures) = (AtomicU64::new(seeds.start), Mutex::new(BTreeMap::new()));
    let reached = Mutex::new(BTreeMap::from_iter(Mark::ALL.iter().map(|&mark| (mark, 0))));
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            match run(seed, story) {
                Ok(trace)
                    if seed % REPLAY_EVERY == 0
                        && run(seed, story).map(|it| it.digest) != Ok(trace.digest) =>
                {
                    failures.lock().insert(seed, "a second run differs from the first".into());
                }
                Ok(trace) => {
                    trace.marks.iter().for_each(|mark| *reached.lock().entry(*mark).or_default() += 1)
                }
                Err(failure) => drop(failures.lock().insert(seed, failure)),
            }
        }
    };
    let threads = std::thread::available_parallelism().unwrap().get().min(MAX_THREADS);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let list = Vec::from_iter(
        failures.lock().iter().map(|(seed, why)| format!("seed {seed}: {}", why.replace('\n', " "))),
    );
    assert!(list.is_empty(), "{} of seeds {seeds:?} fail:\n{}", list.len(), list.join("\n"));
    reached.into_inner()
}

#[test]
fn random_faults_break_no_promise() {
    run_all(0..200, story);
}

#[test]
fn random_faults_break_no_promise_of_tasks_with_noise_and_a_dialect() {
    fn noisy(dialect: Option<dap::Dialect>) -> dap::TaskOptions {
        let privacy = Some(dap::Privacy { epsilon: 1.0.try_into().unwrap() });
        dap::TaskOptions { privacy, dialect, ..Default::default() }
    }
    let story = async |env: Arc<Env>| {
        let mut setup = Setup { format: Format::LATEST, ..draw_setup(&env) };
        for task in &mut setup.tasks {
            task.options = match task.draft {
                Draft::V09 | Draft::V21 => |_| noisy(None),
                Draft::V18 => |_| noisy(Some(dap::Dialect::Janus09)),
            };
        }
        tell_of(env, setup, false, false).await;
    };
    for seed in 0..20 {
        run(seed, story).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

/// Each task's meaning goes through the log, the snapshots and the launch too.
#[test]
fn random_faults_break_no_promise_of_pings() {
    fn named<const HAS_NOISE: bool>(_: Time) -> dap::TaskOptions {
        let metrics = serde_json::json!([
            {"name": "load", "buckets": Vec::from_iter(1..48), "unit": "ms"},
            {"name": "errors", "labels": ["dns", "tls"], "mean": {"max": 100}},
            {"name": "clicks", "mean": {"max": 3}},
        ]);
        let privacy = HAS_NOISE.then(|| serde_json::json!({"epsilon": 1.0}));
        serde_json::from_value(serde_json::json!({"meaning": {"metrics": metrics}, "privacy": privacy}))
            .unwrap()
    }
    let story = async |env: Arc<Env>| {
        let mut setup = Setup { format: Format::LATEST, ..draw_setup(&env) };
        for task in &mut setup.tasks {
            (task.draft, task.vdaf) = (env.one_of([Draft::V18, Draft::V21]), TaskSpec::ping());
            task.options = env.one_of([named::<false>, named::<false>, named::<true>]);
        }
        tell_of(env, setup, false, false).await;
    };
    for seed in seeds_or("0..20") {
        run(seed, story).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

fn sized<const SIZE: u64>(_: Time) -> dap::TaskOptions {
    dap::TaskOptions { batch_size: Some(SIZE), ..Default::default() }
}

async fn story_of_selected_batches(env: Arc<Env>) {
    let mut setup = Setup { format: Format::LATEST, ..draw_setup(&env) };
    for task in &mut setup.tasks {
        (task.min_batch_size, task.options) = (1, env.one_of([sized::<1>, sized::<3>, sized::<10>]));
    }
    tell_of(env, setup, false, false).await;
}

#[test]
fn random_faults_leave_each_selected_batch_with_exactly_its_size() {
    // The last two once found batches that expired early.
    for seed in seeds_or("0..30").chain([32, 218]) {
        run(seed, story_of_selected_batches).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

/// Draws what [`story`] leaves out. It is a story of its own, so that the seeds of that one keep their meaning.
async fn story_of_options(env: Arc<Env>) {
    let mut setup = Setup { format: env.one_of([Format::PREVIOUS, Format::LATEST]), ..draw_setup(&env) };
    let is_sized = env.chance(0.3);
    for task in &mut setup.tasks {
        task.draft = env.one_of([task.draft, Draft::V21]);
        if is_sized {
            (task.min_batch_size, task.options) = (1, env.one_of([sized::<1>, sized::<3>, sized::<10>]));
        }
    }
    setup.shards = Setup::new(setup.tasks.clone()).shards;
    let (is_agreed, is_restored) = (env.chance(0.4), env.chance(0.4));
    let (kept, is_stormy) = (env.one_of([None, Some(120), Some(3000)]), env.chance(0.25));
    tracing::info!(is_sized, is_agreed, is_restored, kept, is_stormy, "{setup:?}");
    let sim = Sim::found(&env, &setup).await;
    until("every node is ready", async || sim.leader.is_ready() && sim.helper.is_ready()).await;
    if is_agreed {
        sim.launch_among(&setup.tasks, 0).await;
    } else {
        for spec in &setup.tasks {
            sim.add_task(spec).await;
        }
    }
    for cluster in [&sim.leader, &sim.helper] {
        for task in sim.tasks() {
            cluster.order(&KeepResults(task.key, kept)).await.unwrap();
        }
    }
    if is_restored {
        lose_and_restore(&sim, env.one_of([&sim.leader, &sim.helper])).await;
    }
    let outage = endure(sim.clone(), &setup, is_stormy, false).await;
    // A refused job that has grown too old for the Helper ends only by expiry. After a storm, that waits for the Leader's
    // watermark, which catches up at a limited pace.
    let lag_secs = sim.leader.time().minus(sim.leader.watermark().0).0.min(outage.as_secs());
    sim.skip(secs(lag_secs / (Advance::MAX_STEP_SECS / Advance::EVERY_SECS))).await;
    sim.finish_after(outage).await;
}

/// It then waits until the buckets that the restore has closed are too old for any report, so that no loss needs an excuse.
async fn lose_and_restore(sim: &Sim, cluster: &Arc<Cluster>) {
    sleep(secs(10)).await;
    let is_early = |task: &Arc<TaskInfo>| task.settings.collect_early || task.dap.is_leader_selected();
    let early = Vec::from_iter(sim.tasks().into_iter().filter(is_early).map(|task| task.key));
    let backup = cluster.back_up(&early).await;
    let lost_at = cluster.destroy();
    sim.restore(cluster, &backup, sim.env.chance(0.5).then_some(lost_at)).await;
    sim.skip(secs(2 * MAX_AGE_SECS + if early.is_empty() { 0 } else { DAY_SECS })).await;
    use_newest_keys(sim);
}

#[test]
fn random_faults_break_no_promise_whatever_the_options_and_after_a_restore() {
    run_all(seeds_or("0..40"), story_of_options);
}

pub fn seeds_or(default: &str) -> Range<u64> {
    let range = std::env::var("SPLITSUM_SEEDS").unwrap_or(default.into());
    let seeds = range.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    seeds.expect("SPLITSUM_SEEDS is a range such as 0..10000")
}

#[test]
fn random_faults_break_no_promise_with_five_copies() {
    let story = async |env: Arc<Env>| {
        let (nodes, copies) = ([(); 2].map(|()| env.one_of([5, 5, 6, 7, 10])), state::control::Copies::Five);
        let setup = Setup { nodes, copies, format: Format::LATEST, ..draw_setup(&env) };
        tell_of(env, setup, false, false).await;
    };
    for seed in 0..20 {
        run(seed, story).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

#[test]
fn random_faults_break_no_promise_of_tasks_whose_jobs_go_in_bundles() {
    let story = async |env: Arc<Env>| {
        let mut setup = Setup { format: Format::LATEST, ..draw_setup(&env) };
        setup.tasks.extend(draw_setup(&env).tasks);
        tell_of(env, setup, false, true).await;
    };
    for seed in seeds_or("0..30") {
        run(seed, story).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

#[test]
fn faults_while_ids_and_buckets_expire_break_no_promise() {
    let marks = |seed| run(seed, async |env| tell(env, true).await).unwrap().marks;
    let reached = Vec::from_iter((0..20).flat_map(marks));
    assert!(reached.contains(&Mark::ClaimTooOld) && reached.contains(&Mark::BatchExpired), "{reached:?}");
}

/// A seed tells another story whenever the draws change, so what it once found needs a directed test too.
#[test]
fn seeds_that_once_failed_break_no_promise() {
    for seed in [12177, 12181] {
        run(seed, story).unwrap();
    }
    run(1201, story_of_a_hidden_clock).unwrap();
}

#[test]
fn a_seed_replays_exactly() {
    let digests = |seeds: Range<u64>| Vec::from_iter(seeds.map(|seed| run(seed, story).unwrap().digest));
    let first = digests(0..4);
    assert_eq!(first, digests(0..4));
    assert_ne!(first[0], first[1]);
}

#[test]
#[ignore = "takes minutes; SPLITSUM_SEEDS=FROM..TO chooses the seeds"]
fn many_seeds_break_no_promise_and_reach_every_mark() {
    let seeds = seeds_or("0..500");
    let mut reached = run_all(seeds.clone(), story);
    let some = seeds.start..seeds.start + (seeds.end - seeds.start).div_ceil(10);
    let too_early = Mark::HelperSaidTooEarly;
    reached.insert(too_early, run_all(some, story_of_a_hidden_clock)[&too_early]);
    println!("seeds that reached each mark, of {seeds:?}: {reached:#?}");
    // A short range is for replaying a failure.
    assert!(seeds.count() < 500 || !reached.values().any(|&count| count == 0), "a mark was never reached");
}
