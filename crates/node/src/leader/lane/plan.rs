//! Which jobs could start now: open ones that are due, and new ones cut from the queues.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use dap::JobId;
use state::{
    TaskKey,
    lane::{OpenJob, QueueKey, QueueWork, Run, TaskWork},
};
use tokio::time::Instant;

use super::{attempt::Failure, pace::Backoff, size::Size};
use crate::{Node, shifts::weight};

/// How long a few reports wait for more to share their job.
const LINGER: Duration = Duration::from_secs(1);
/// With many queues, waits and ticks stretch by one for each this many, so that small jobs stay few.
const QUEUES_PER_STRETCH: usize = 16;
const MAX_STRETCH: usize = 4;
/// While this many of a task's jobs wait to be resent, the only new ones are probes.
const MAX_WAITING_JOBS: usize = 256;
/// The wait between probes doubles from the first to the second.
const PROBE_GAPS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(600)];
/// Even a tiny job costs a request and a connection.
const MIN_JOB_CHARGE_BYTES: u64 = 128 << 10;

type RunName = (QueueKey, (u64, bool));

/// A job to attempt: an open one, or one to be made of `runs`.
#[derive(Clone)]
pub(super) struct Plan {
    pub task: TaskKey,
    pub id: JobId,
    pub runs: Option<(QueueKey, Vec<Run>)>,
    pub count: u64,
    pub bytes: u64,
    /// The first entry that it keeps in the log.
    pub first: u64,
}

impl Plan {
    pub fn charge(&self) -> u64 {
        weight(self.count, self.bytes).max(MIN_JOB_CHARGE_BYTES)
    }

    fn run_names(&self) -> impl Iterator<Item = RunName> {
        self.runs.iter().flat_map(|(queue, runs)| runs.iter().map(|run| (*queue, run.name())))
    }
}

#[derive(Default)]
struct Failed {
    backoff: Backoff,
    is_refused: bool,
}

/// A report that is refused alone leaves only once the Helper accepts another job. So a task that has too many
/// refused jobs still makes a new one now and then.
struct Probe {
    due: Instant,
    gap: Duration,
}

#[derive(Default)]
pub(super) struct Planner {
    busy_jobs: BTreeSet<JobId>,
    busy_runs: BTreeSet<RunName>,
    failed: BTreeMap<JobId, Failed>,
    probes: BTreeMap<TaskKey, Probe>,
    lingering: BTreeMap<RunName, Instant>,
    queues: usize,
}

impl Planner {
    /// Each task's plans, most urgent first.
    pub fn plan(&mut self, node: &Node, work: &BTreeMap<TaskKey, TaskWork>) -> BTreeMap<TaskKey, Vec<Plan>> {
        let open: BTreeSet<_> = work.values().flat_map(|work| &work.jobs).map(|job| job.id).collect();
        self.failed.retain(|id, _| open.contains(id));
        self.probes.retain(|task, _| work.get(task).is_some_and(|work| work.jobs.len() >= MAX_WAITING_JOBS));
        self.queues = work.values().map(|work| work.queues.len()).sum();
        let lingered = std::mem::take(&mut self.lingering);
        work.iter().map(|(&task, work)| (task, self.plan_task(node, task, work, &lingered))).collect()
    }

    pub fn stretch(&self) -> u32 {
        (self.queues / QUEUES_PER_STRETCH).clamp(1, MAX_STRETCH) as u32
    }

    pub fn failures(&self, id: JobId) -> u32 {
        self.failed.get(&id).map_or(0, |failed| failed.backoff.failures())
    }

    pub fn begin(&mut self, plan: &Plan) {
        self.busy_jobs.insert(plan.id);
        self.busy_runs.extend(plan.run_names());
        if let Some(probe) = self.probes.get_mut(&plan.task).filter(|_| plan.runs.is_some()) {
            (probe.due, probe.gap) = (Instant::now() + probe.gap, (2 * probe.gap).min(PROBE_GAPS[1]));
        }
    }

    pub fn end(&mut self, plan: &Plan, failure: Option<&Failure>) {
        self.busy_jobs.remove(&plan.id);
        plan.run_names().for_each(|name| _ = self.busy_runs.remove(&name));
        if let Some(failure) = failure {
            let failed = self.failed.entry(plan.id).or_default();
            failed.backoff.fail(failure.job_wait());
            failed.is_refused = failure.is_refusal();
        }
    }

    /// Open jobs come before new ones. Refused jobs come last, or a few would take all of a slowed task's turns.
    fn plan_task(
        &mut self,
        node: &Node,
        task: TaskKey,
        work: &TaskWork,
        lingered: &BTreeMap<RunName, Instant>,
    ) -> Vec<Plan> {
        let mut waiting: Vec<_> = work.jobs.iter().filter(|job| !self.busy_jobs.contains(&job.id)).collect();
        let is_refused = |id| self.failed.get(&id).is_some_and(|failed| failed.is_refused);
        let most_new = if waiting.len() < MAX_WAITING_JOBS {
            usize::MAX
        } else {
            let probe = self.probes.entry(task).or_insert(Probe { due: Instant::now(), gap: PROBE_GAPS[0] });
            usize::from(probe.due <= Instant::now() && waiting.iter().any(|job| is_refused(job.id)))
        };
        waiting.retain(|job| self.failed.get(&job.id).is_none_or(|failed| failed.backoff.is_over()));
        waiting.sort_by_cached_key(|job| self.failures(job.id));
        let resend =
            |&OpenJob { id, count, bytes, first }| Plan { task, id, runs: None, count, bytes, first };
        let (refused, mut plans): (Vec<_>, Vec<_>) =
            waiting.into_iter().map(resend).partition(|plan| is_refused(plan.id));
        plans.extend(work.queues.iter().flat_map(|queue| self.cut(node, queue, lingered)).take(most_new));
        plans.extend(refused);
        plans
    }

    /// The new jobs that a queue is ready for.
    fn cut(&mut self, node: &Node, queue: &QueueWork, lingered: &BTreeMap<RunName, Instant>) -> Vec<Plan> {
        let &QueueWork { key, sealed, ref runs } = queue;
        let linger = node.settings.paced(LINGER / 2).max(LINGER).max(LINGER / 2 * self.stretch());
        let mut free = runs.iter().filter(|run| !self.busy_runs.contains(&(key, run.name()))).peekable();
        let mut plans = Vec::new();
        while let Some(&first) = free.next() {
            let (mut runs, mut size) = (vec![first], Size::of(&first, node.settings.job_bytes()));
            while let Some(&run) = free.next_if(|run| size.try_add(run)) {
                runs.push(run);
            }
            let name = (key, first.name());
            let since = lingered.get(&name).copied().unwrap_or_else(Instant::now);
            self.lingering.insert(name, since);
            if sealed || size.is_enough() || free.peek().is_some() || since.elapsed() >= linger {
                let (id, Size { count, bytes, .. }) = (JobId(node.world.platform.random()), size);
                plans.push(Plan {
                    task: key.task,
                    id,
                    runs: Some((key, runs)),
                    count,
                    bytes,
                    first: first.first,
                });
            }
        }
        plans
    }
}
