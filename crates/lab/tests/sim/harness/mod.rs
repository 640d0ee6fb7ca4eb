//! Both operators' production nodes and state machines, on one thread, in virtual time.
//!
//! Everything below the node's seams is simulated: [`group`] stands for Raft, [`cluster`] for machines
//! and [`wire`] for the path between the operators. [`users`] upload and collect, [`history`] checks
//! what is said, and [`audit`] checks results and ledgers. A check fails by panicking, in any task.

mod agreement;
mod audit;
mod cluster;
mod disputes;
mod env;
mod foreign;
mod forger;
mod group;
mod history;
mod keeping;
mod liar;
mod link;
mod marks;
mod mutation;
mod refusals;
mod restoring;
mod seams;
mod selected;
mod settling;
mod task;
mod transcript;
mod unrecorded;
mod users;
mod wire;

use std::{
    cell::RefCell,
    collections::BTreeSet,
    panic::{self, AssertUnwindSafe},
    sync::{Arc, Once},
    time::Duration,
};

use aggregator::Settings;
use dap::{Draft, Interval, Role, Time};
use parking_lot::Mutex;
use state::{
    Format, TaskKey,
    control::{AddTask, Advance, DeclareSoftware, Put, PutTask, Software},
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::{EnvFilter, util::SubscriberInitExt};

pub use self::{
    agreement::{LIMITS, Partnership},
    cluster::Cluster,
    env::{Env, Weather},
    foreign::{ForeignLeader, Verdicts},
    forger::Forger,
    liar::{Liar, Lie},
    marks::Mark,
    restoring::Backup,
    seams::{Hold, Leg},
    task::{COLLECTOR_TOKEN, DRAFTS, LEADER_TOKEN, Report, TaskInfo, TaskSpec},
    unrecorded::Told,
    users::{Refusal, Upload, problem},
    wire::{Act, Sent, is_fence, is_inquiry, is_test},
};
use self::{history::History, wire::Wire};

/// How long anything may take in a cluster without faults. It covers the longest back-offs, in a row.
const PATIENCE: Duration = Duration::from_secs(900);

#[derive(Clone, Debug)]
pub struct Setup {
    /// The Leader's, then the Helper's.
    pub nodes: [u32; 2],
    pub shards: [u16; 2],
    pub copies: state::control::Copies,
    pub clock_error_secs: [i64; 2],
    /// That of each cluster's first node, on top of its operator's.
    pub founder_error_secs: [i64; 2],
    /// The format version that both clusters are founded at. See [`Cluster::raise_format`].
    pub format: Format,
    pub settings: Settings,
    pub tasks: Vec<TaskSpec>,
}

impl Setup {
    pub fn new(tasks: impl Into<Vec<TaskSpec>>) -> Self {
        let tasks = tasks.into();
        // A DAP-18 job's home shard follows from its ciphertexts, which no seed fixes. With one
        // shard to choose from, a run still replays exactly.
        let homes = if tasks.iter().any(|task| task.draft != Draft::V09) { 1 } else { 3 };
        Self {
            nodes: [3; 2],
            shards: [3, homes],
            copies: Default::default(),
            clock_error_secs: [0; 2],
            founder_error_secs: [0; 2],
            format: Format::LATEST,
            settings: Settings { cores: 2, ..Settings::default() },
            tasks,
        }
    }
}

pub struct Sim {
    pub env: Arc<Env>,
    pub leader: Arc<Cluster>,
    pub helper: Arc<Cluster>,
    pub wire: Arc<Wire>,
    pub history: Arc<History>,
    /// The latest time that either operator's clocks had shown when they were last set.
    high_time: Mutex<Time>,
    first_asks: Mutex<keeping::FirstAsks>,
}

impl Sim {
    /// Founds both clusters. Their lanes and shards may not exist yet.
    pub async fn found(env: &Arc<Env>, setup: &Setup) -> Arc<Self> {
        let (helper, history) = (Cluster::new(Role::Helper, env, &setup.settings, None), History::new(env));
        let wire = Wire::new(&helper, &history);
        let leader = Cluster::new(Role::Leader, env, &setup.settings, Some(wire.clone()));
        let sim = Arc::new(Self {
            env: env.clone(),
            leader,
            helper,
            wire,
            history,
            high_time: Mutex::default(),
            first_asks: Mutex::default(),
        });
        for (side, cluster) in [&sim.leader, &sim.helper].into_iter().enumerate() {
            cluster.machines.lock().clock_error_secs = setup.clock_error_secs[side];
            cluster.found(setup, side).await;
        }
        sim
    }

    /// Founds both clusters, adds the tasks, and waits until every group serves.
    pub async fn start(env: &Arc<Env>, setup: &Setup) -> Arc<Self> {
        let sim = Self::found(env, setup).await;
        for spec in &setup.tasks {
            sim.add_task(spec).await;
        }
        if setup.format.is_served() {
            sim.await_readiness().await;
        }
        let is_confirmed = |task: &state::control::TaskRecord| !task.handshake.awaits_helper;
        until("each task is confirmed", async || sim.leader.metadata().tasks.values().all(is_confirmed))
            .await;
        sleep(Duration::from_secs(3)).await;
        sim
    }

    async fn await_readiness(&self) {
        until("every node is ready", async || self.leader.is_ready() && self.helper.is_ready()).await;
    }

    /// Raises both clusters' format version, and waits until they take work.
    pub async fn raise_formats(&self) {
        futures::join!(self.leader.raise_format(), self.helper.raise_format());
        self.await_readiness().await;
    }

    pub async fn add_task(&self, spec: &TaskSpec) -> Arc<TaskInfo> {
        let key = TaskKey(self.tasks().len() as u32 + 1);
        let task = Arc::new(TaskInfo::new(&self.env, key, spec, &self.leader, &self.helper));
        let settings = [task.settings.clone(), task.leader_settings(&self.helper)];
        let is_foreign = self.wire.is_foreign.load(std::sync::atomic::Ordering::Relaxed);
        let software = if is_foreign { Software::Other } else { Software::Splitsum };
        for (cluster, settings) in [&self.helper, &self.leader].into_iter().zip(settings) {
            let add = async || match cluster.metadata().format {
                format if format.has(state::Capability::Partners) => {
                    cluster.order(&PutTask { settings: settings.clone(), software, how: Put::Add }).await
                }
                _ => cluster.order(&AddTask(settings.clone())).await,
            };
            assert_eq!(until("a task is added", async || add().await.ok()).await, key);
        }
        self.history.record.lock().tasks.push(task.clone());
        task
    }

    /// Like [`Self::add_task`], for one that has run on another Leader until `start`.
    pub async fn import_task(&self, spec: &TaskSpec, start: dap::Time) -> Arc<TaskInfo> {
        let key = TaskKey(self.tasks().len() as u32 + 1);
        let task = Arc::new(TaskInfo::new(&self.env, key, spec, &self.leader, &self.helper));
        self.history.record.lock().tasks.push(task.clone());
        self.helper.order(&AddTask(task.settings.clone())).await.unwrap();
        let (settings, now) = (task.leader_settings(&self.helper), self.leader.time());
        let import = state::control::StartTask { settings, at: start, may_expire: false, now };
        self.leader.order(&import).await.unwrap();
        task
    }

    /// Puts other software in the Helper's place, before any job. The Leader's operator then links each task anew.
    pub async fn make_helper_foreign(&self) {
        self.wire.is_foreign.store(true, std::sync::atomic::Ordering::Relaxed);
        self.link_anew().await;
    }

    /// Declares that the Helper runs other software.
    pub async fn link_anew(&self) {
        // A test that is under way may still find that it does.
        sleep(secs(1)).await;
        for task in self.tasks() {
            let link = task.leader_settings(&self.helper).helper.unwrap();
            self.leader.order(&state::control::SetHelperLink { task: task.key, link }).await.unwrap();
            if self.leader.metadata().format.has(state::Capability::Partners) {
                let partner = self.leader.metadata().tasks[&task.key].partner;
                self.leader.order(&DeclareSoftware { partner, software: Software::Other }).await.unwrap();
            }
        }
        for node in self.leader.nodes() {
            node.refresh().await.unwrap();
        }
    }

    pub fn tasks(&self) -> Vec<Arc<TaskInfo>> {
        self.history.record.lock().tasks.clone()
    }

    pub fn task(&self, number: usize) -> Arc<TaskInfo> {
        self.tasks().remove(number)
    }

    /// A time, and its bucket, that ended a few minutes ago, so that a batch need not wait for its end.
    pub fn past(&self, task: &TaskInfo) -> (Time, Interval) {
        let time = self.leader.time().minus(5 * task.dap.time_precision_secs);
        (time, Interval::of(task.dap.bucket_of(time)))
    }

    /// The latest time that either operator can have believed in.
    pub fn latest_time(&self) -> Time {
        self.leader.time().max(self.helper.time()).max(*self.high_time.lock())
    }

    /// Sets all of one operator's clocks.
    pub fn set_clocks(&self, cluster: &Cluster, error_secs: i64) {
        let latest = self.latest_time();
        *self.high_time.lock() = latest;
        cluster.machines.lock().clock_error_secs = error_secs;
    }

    /// Lets a long time pass cheaply: every machine sleeps for one step of the watermark, runs briefly, and so on.
    pub async fn skip(&self, time: Duration) {
        let end = Instant::now() + time;
        while Instant::now() < end {
            let trails =
                |cluster: &Arc<Cluster>| cluster.watermark().plus(Advance::MAX_STEP_SECS) < cluster.time();
            let has_caught_up = !trails(&self.leader) && !trails(&self.helper);
            let step = secs(if has_caught_up { Advance::MAX_STEP_SECS - 30 } else { Advance::EVERY_SECS });
            tokio::time::advance(step.min(end - Instant::now())).await;
            sleep(Duration::from_millis(150)).await;
        }
        // Each group hears of the last step.
        sleep(secs(3)).await;
    }
}

impl Drop for Sim {
    /// Nodes and their clusters refer to each other.
    fn drop(&mut self) {
        for cluster in [&self.leader, &self.helper] {
            drop(std::mem::take(&mut cluster.machines.lock().hosts));
        }
    }
}

/// A condition that holds, or a value that has come.
pub trait Reached {
    type Value;
    fn value(self) -> Option<Self::Value>;
}

impl Reached for bool {
    type Value = ();
    fn value(self) -> Option<()> {
        self.then_some(())
    }
}

impl<T> Reached for Option<T> {
    type Value = T;
    fn value(self) -> Self {
        self
    }
}

/// Demands progress.
pub async fn until<R: Reached>(what: &str, mut look: impl AsyncFnMut() -> R) -> R::Value {
    let mut looks = 0;
    let start = Instant::now();
    loop {
        if let Some(value) = look().await.value() {
            return value;
        }
        looks += 1;
        // Many looks show that the time passed in waiting, not in one skip.
        assert!(start.elapsed() < PATIENCE || looks < 100, "no progress: never true that {what}");
        sleep((start.elapsed() / 8).clamp(Duration::from_millis(10), Duration::from_secs(1))).await;
    }
}

/// What a run that passed leaves behind.
pub struct Trace {
    pub digest: u64,
    pub marks: BTreeSet<Mark>,
}

thread_local! {
    /// The first panic in any task of this thread's run, and the signal that ends the run.
    static FAILURE: RefCell<(Option<String>, CancellationToken)> = RefCell::default();
}

/// Runs `story` on a runtime of its own. With `RUST_LOG` set, the trace and the nodes' logs are printed.
pub fn run(seed: u64, story: impl AsyncFnOnce(Arc<Env>)) -> Result<Trace, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            FAILURE.with_borrow_mut(|(first, failed)| {
                first.get_or_insert(panic.to_string());
                failed.cancel();
            });
            usual(panic);
        }));
        if let Ok(filter) = EnvFilter::try_from_default_env() {
            tracing_subscriber::fmt()
                .with_env_filter(filter)
                .without_time()
                .with_test_writer()
                .finish()
                .init();
        }
    });
    let failed = CancellationToken::new();
    FAILURE.set((None, failed.clone()));
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let tasks = tokio::task::LocalSet::new();
    let whole = failed.run_until_cancelled(async {
        let env = Arc::new(Env::new(seed));
        story(env.clone()).await;
        Trace { digest: env.digest(), marks: env.marks() }
    });
    let trace = panic::catch_unwind(AssertUnwindSafe(|| tasks.block_on(&runtime, whole)));
    transcript::write();
    match FAILURE.take().0 {
        Some(failure) => Err(failure),
        None => Ok(trace.ok().flatten().expect("only a panic ends a run early")),
    }
}

/// Runs a scenario in clusters that are ready.
pub fn scenario(setup: Setup, story: impl AsyncFnOnce(&Arc<Sim>)) {
    let outcome = run(0, async |env| story(&Sim::start(&env, &setup).await).await);
    outcome.unwrap_or_else(|failure| panic!("{setup:?}\n{failure}"));
}

/// Runs a scenario under each draft, with one task.
pub fn each_draft(story: impl AsyncFn(&Arc<Sim>, &Arc<TaskInfo>)) {
    each_draft_with(|_| {}, story);
}

pub fn each_draft_with(adjust: fn(&mut TaskSpec), story: impl AsyncFn(&Arc<Sim>, &Arc<TaskInfo>)) {
    for mut task in DRAFTS.map(TaskSpec::new) {
        adjust(&mut task);
        scenario(Setup::new([task]), async |sim| story(sim, &sim.task(0)).await);
    }
}

/// IDs are forgotten after a day and an hour, and buckets expire three hours later.
pub fn short_lived(task: &mut TaskSpec) {
    (task.max_age_secs, task.expire_after_secs) = (3600, DAY_SECS + 4 * 3600);
}

pub const DAY_SECS: u64 = 86_400;

pub fn secs(secs: u64) -> Duration {
    Duration::from_secs(secs)
}
