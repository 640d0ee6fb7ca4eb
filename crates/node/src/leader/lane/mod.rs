//! Drives a lane's reports through aggregation jobs. It runs on the lane's leader, and keeps nothing
//! that a successor would need.
//!
//! Tasks take turns at the node's memory for jobs. Each has its own window and back-off, so a task
//! whose Helper is slow or down holds up no other.

mod asked;
mod attempt;
mod pace;
mod reports;
mod tidy;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use dap::JobId;
use state::{
    GroupId, TaskKey,
    lane::{QueueKey, QueueWork, ReadWork, Run, TaskWork},
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

pub(crate) use self::tidy::tidy_lane;
use self::{
    asked::Asked,
    attempt::{Attempt, Failure},
    pace::{Backoff, Pace},
};
use crate::{AlarmKind, Node, Trouble};

const BUSY_TICK: Duration = Duration::from_millis(25);
const IDLE_TICK: Duration = Duration::from_millis(200);
/// How long a few reports wait for more to share their job.
const LINGER: Duration = Duration::from_millis(500);
/// With many queues, waits and ticks stretch by one for each this many, so that small jobs stay few.
const QUEUES_PER_STRETCH: usize = 16;
const MAX_STRETCH: usize = 4;
/// No new job is fixed while this many of the task's wait to be resent.
const MAX_WAITING_JOBS: usize = 256;
/// Even a tiny job costs a request and several entries.
const MIN_JOB_CHARGE_BYTES: u64 = 128 << 10;

type RunName = (QueueKey, (u64, bool));

/// A job to attempt: an open one, or one to be made of `runs`.
#[derive(Clone)]
struct Plan {
    task: TaskKey,
    id: JobId,
    runs: Option<(QueueKey, Vec<Run>)>,
    bytes: u64,
}

impl Plan {
    fn run_names(&self) -> impl Iterator<Item = RunName> {
        self.runs.iter().flat_map(|(queue, runs)| runs.iter().map(|run| (*queue, run.name())))
    }

    fn charge(&self) -> u64 {
        self.bytes.max(MIN_JOB_CHARGE_BYTES)
    }
}

struct Driver {
    node: Arc<Node>,
    lane: GroupId,
    attempts: JoinSet<(Plan, Result<(), Failure>)>,
    busy_jobs: BTreeSet<JobId>,
    busy_runs: BTreeSet<RunName>,
    paces: BTreeMap<TaskKey, Pace>,
    failed_jobs: BTreeMap<JobId, Backoff>,
    /// The tasks for which an attempt may have raised an alarm.
    troubled: BTreeSet<TaskKey>,
    lingering: BTreeMap<RunName, Instant>,
    stretch: u32,
    asked: Asked,
    /// The first task to take its turn next time.
    turn: TaskKey,
}

pub(crate) async fn drive_lane(node: Arc<Node>, lane: GroupId) {
    let mut driver = Driver {
        node,
        lane,
        attempts: JoinSet::new(),
        busy_jobs: BTreeSet::new(),
        busy_runs: BTreeSet::new(),
        paces: BTreeMap::new(),
        failed_jobs: BTreeMap::new(),
        troubled: BTreeSet::new(),
        lingering: BTreeMap::new(),
        stretch: 1,
        asked: Asked::default(),
        turn: TaskKey(0),
    };
    loop {
        while let Some(ended) = driver.attempts.try_join_next() {
            let (plan, outcome) = ended.expect("an attempt is not cancelled while its driver runs");
            driver.note(plan, outcome);
        }
        if let Err(trouble) = driver.schedule().await {
            tracing::debug!(%lane, %trouble, "cannot read the lane's work");
        }
        let is_idle = driver.attempts.is_empty();
        sleep(if is_idle { driver.node.settings.paced(IDLE_TICK) } else { BUSY_TICK * driver.stretch }).await;
    }
}

impl Driver {
    async fn schedule(&mut self) -> Result<(), Trouble> {
        let (_, now) = self.node.bearings()?;
        let work = self
            .node
            .peek(self.lane, &ReadWork { now, runs_per_task: 512, asked: self.asked.current() })
            .await?;
        let open: BTreeSet<_> = work.values().flat_map(|work| &work.jobs).map(|(id, _)| *id).collect();
        self.failed_jobs.retain(|id, _| open.contains(id));
        let is_failing = |task: &TaskKey| {
            work.get(task)
                .into_iter()
                .flat_map(|work| &work.jobs)
                .any(|(id, _)| self.failed_jobs.contains_key(id))
        };
        // Alarms are the node's, so a lane that has had no trouble must not end another's.
        self.troubled
            .extract_if(.., |task| !is_failing(task))
            .for_each(|task| clear_alarms(&self.node, task));
        let queues: usize = work.values().map(|work| work.queues.len()).sum();
        self.stretch = (queues / QUEUES_PER_STRETCH).clamp(1, MAX_STRETCH) as u32;
        let lingered = std::mem::take(&mut self.lingering);
        let in_turn = work.range(self.turn..).chain(work.range(..self.turn));
        let mut plans: VecDeque<_> = in_turn.map(|(&task, work)| self.plan(task, work, &lingered)).collect();
        while let Some(mut of_task) = plans.pop_front() {
            let Some(plan) = of_task.pop_front() else { continue };
            // One task leaves a quarter of the memory to the others.
            let pace =
                self.paces.entry(plan.task).or_insert_with(|| Pace::new(self.node.jobs.size() / 4 * 3));
            if !pace.has_room(plan.charge()) {
                self.asked.update(&self.node);
                continue;
            }
            let Some(memory) = self.node.jobs.try_take(plan.charge()) else {
                self.asked.update(&self.node);
                self.turn = plan.task;
                break;
            };
            pace.begin(plan.charge());
            self.start(plan, memory);
            plans.push_back(of_task);
        }
        Ok(())
    }

    /// What could start for one task, with open jobs first.
    fn plan(
        &mut self,
        task: TaskKey,
        work: &TaskWork,
        lingered: &BTreeMap<RunName, Instant>,
    ) -> VecDeque<Plan> {
        let waiting: Vec<_> = work.jobs.iter().filter(|(id, _)| !self.busy_jobs.contains(id)).collect();
        let due = waiting.iter().filter(|(id, _)| self.failed_jobs.get(id).is_none_or(Backoff::is_over));
        let mut plans: VecDeque<_> = due.map(|&&(id, bytes)| Plan { task, id, runs: None, bytes }).collect();
        if waiting.len() >= MAX_WAITING_JOBS {
            return plans;
        }
        let (job_bytes, linger) =
            (self.node.settings.job_bytes(), self.node.settings.paced(LINGER).max(LINGER * self.stretch));
        for QueueWork { key, sealed, runs } in &work.queues {
            let mut free =
                runs.iter().filter(|run| !self.busy_runs.contains(&(*key, run.name()))).copied().peekable();
            while let Some(first) = free.next() {
                let (mut runs, mut bytes) = (vec![first], first.bytes);
                while let Some(run) = free.next_if(|run| bytes + run.bytes <= job_bytes) {
                    bytes += run.bytes;
                    runs.push(run);
                }
                let name = (*key, first.name());
                let since = *self
                    .lingering
                    .entry(name)
                    .or_insert(lingered.get(&name).copied().unwrap_or_else(Instant::now));
                if *sealed || bytes > job_bytes / 2 || free.peek().is_some() || since.elapsed() >= linger {
                    let id = JobId(self.node.world.platform.random());
                    plans.push_back(Plan { task, id, runs: Some((*key, runs)), bytes });
                }
            }
        }
        plans
    }

    fn start(&mut self, plan: Plan, memory: crate::budget::Permit) {
        self.busy_jobs.insert(plan.id);
        self.busy_runs.extend(plan.run_names());
        let failures = self.failed_jobs.get(&plan.id).map_or(0, Backoff::failures);
        let attempt =
            Attempt { node: self.node.clone(), lane: self.lane, task: plan.task, id: plan.id, failures };
        self.attempts.spawn(async move {
            let outcome = attempt.run(plan.runs.clone()).await;
            drop(memory);
            (plan, outcome)
        });
    }

    fn note(&mut self, plan: Plan, outcome: Result<(), Failure>) {
        self.busy_jobs.remove(&plan.id);
        plan.run_names().for_each(|name| _ = self.busy_runs.remove(&name));
        let pace = self.paces.get_mut(&plan.task).expect("the attempt began at this pace");
        match outcome {
            Ok(()) => {
                pace.succeed(plan.charge());
                let since = plan.runs.map(|(queue, runs)| runs[0].since.time.max(queue.due));
                let waited = since.zip(self.node.now()).map_or(0, |(since, now)| now.minus(since.0).0);
                self.node.throttle.note_settled(plan.bytes, waited);
            }
            Err(failure) => {
                tracing::debug!(lane = %self.lane, job = %plan.id, %failure, "a job must be attempted again");
                self.node.metrics.job_attempts_failed.inc();
                pace.fail(plan.charge(), failure.task_wait());
                self.troubled.insert(plan.task);
                self.failed_jobs.entry(plan.id).or_default().fail(failure.job_wait());
            }
        }
    }
}

impl Drop for Driver {
    /// The lane's next leader raises them again, if they still have cause.
    fn drop(&mut self) {
        self.paces.keys().for_each(|&task| clear_alarms(&self.node, task));
    }
}

fn clear_alarms(node: &Node, task: TaskKey) {
    let catalog = node.catalog();
    let record = catalog.as_ref().and_then(|catalog| catalog.view.tasks.get(&task));
    for kind in [AlarmKind::JobRefused, AlarmKind::HelperUnavailable] {
        node.alarms.clear(kind, record.map(|record| record.settings.task.name.as_str()));
    }
}
