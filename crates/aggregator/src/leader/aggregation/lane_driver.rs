//! Drives a lane's reports through aggregation jobs. It runs on the lane's leader, and keeps nothing
//! that a successor would need.
//!
//! Tasks take turns at the node's memory for jobs. Each has its own window and back-off, so a task
//! whose Helper is slow or down holds up no other.

mod alarms;
mod asked;
mod attempt;
mod deliver;
mod mistyped;
mod pace;
mod plan;
mod reply;
mod reports;
mod requests;
mod retry;
mod size;
mod tidy;
mod turns;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
    time::Duration,
};

use state::{GroupId, TaskKey, lane::ReadWork};
use tokio::{task::JoinSet, time::sleep};

pub use self::requests::Replica;
pub(crate) use self::tidy::tidy_lane;
use self::{
    alarms::WorkAlarms,
    asked::Asked,
    attempt::{Attempt, Failure},
    pace::Pace,
    plan::{Plan, Planner},
    reports::Reader,
    turns::{Full, Turns},
};
use crate::{AlarmKind, Node, TransientError, failure_watch::FailureWatch};

const BUSY_TICK: Duration = Duration::from_millis(25);
const IDLE_TICK: Duration = Duration::from_millis(200);

struct Driver {
    node: Arc<Node>,
    lane: GroupId,
    attempts: JoinSet<(Plan, Result<(), Failure>)>,
    planner: Planner,
    reader: Arc<Reader>,
    paces: BTreeMap<TaskKey, Pace>,
    /// The tasks for which an attempt may have raised an alarm.
    troubled: BTreeSet<TaskKey>,
    asked: Asked,
    alarms: WorkAlarms,
    /// Watches for attempts that fail through no fault of the Helper's.
    own_failures: FailureWatch,
}

pub(crate) async fn drive_lane(node: Arc<Node>, lane: GroupId) {
    let mut watch = FailureWatch::new(&node, format!("read the work of {lane}"));
    let mut driver = Driver {
        alarms: WorkAlarms::new(&node, lane),
        own_failures: FailureWatch::new(&node, format!("run the jobs of {lane}")),
        asked: Asked::default(),
        node,
        lane,
        attempts: JoinSet::new(),
        planner: Planner::default(),
        reader: Reader::new(lane).into(),
        paces: BTreeMap::new(),
        troubled: BTreeSet::new(),
    };
    let mut turns = Turns::default();
    loop {
        while let Some(ended) = driver.attempts.try_join_next() {
            let (plan, outcome) = ended.expect("an attempt is not cancelled while its driver runs");
            driver.note(plan, outcome);
        }
        watch.note(driver.schedule(&mut turns).await);
        let (idle_tick, busy_tick) =
            (driver.node.settings.paced(IDLE_TICK), BUSY_TICK * driver.planner.slowdown());
        sleep(if driver.attempts.is_empty() { idle_tick } else { busy_tick }).await;
    }
}

impl Driver {
    async fn schedule(&mut self, turns: &mut Turns) -> Result<(), TransientError> {
        let (_, now) = self.node.metadata_and_time()?;
        let query = ReadWork { now, runs_per_task: 512, asked: self.asked.current() };
        let failed_reads = self.reader.failures();
        let work = self.node.lane_work(Replica::Local, self.lane, query).await?;
        self.alarms.update(&work, &self.reader.still_needed(failed_reads, &work));
        let is_failing = |task: &TaskKey| {
            work.get(task)
                .into_iter()
                .flat_map(|work| &work.jobs)
                .any(|job| self.planner.failures(job.id) > 0)
        };
        // Alarms are the node's, so a lane that has had no trouble must not end another's.
        self.troubled
            .extract_if(.., |task| !is_failing(task))
            .for_each(|task| clear_alarms(&self.node, task));
        if work.is_empty() {
            self.own_failures.reset();
        }
        let plans = self.planner.plan(&self.node, now, &work);
        if !turns.deal(&plans, |plan| self.start(plan)) {
            self.asked.update(&self.node);
        }
        Ok(())
    }

    fn start(&mut self, plan: &Plan) -> ControlFlow<Full> {
        // One task leaves a quarter of the memory to the others.
        let pace = self.paces.entry(plan.task).or_insert_with(|| Pace::new(self.node.jobs.size() / 4 * 3));
        if !pace.has_room(plan.charge()) {
            return ControlFlow::Break(Full::Task);
        }
        let Some(memory) = self.node.jobs.try_take(plan.charge()) else {
            return ControlFlow::Break(Full::Node);
        };
        pace.begin(plan.charge());
        self.planner.begin(plan);
        let attempt = Attempt {
            node: self.node.clone(),
            lane: self.lane,
            reader: self.reader.clone(),
            task: plan.task,
            id: plan.id,
            failures: self.planner.failures(plan.id),
            memory: memory.into(),
        };
        let plan = plan.clone();
        self.attempts.spawn(async move {
            let outcome = attempt.run(plan.stretches.clone()).await;
            (plan, outcome)
        });
        ControlFlow::Continue(())
    }

    fn note(&mut self, plan: Plan, outcome: Result<(), Failure>) {
        self.planner.end(&plan, outcome.as_ref().err());
        self.own_failures.note(if let Err(Failure::Own(transient)) = &outcome {
            Err(transient)
        } else {
            Ok(())
        });
        let pace = self.paces.get_mut(&plan.task).expect("the attempt began at this pace");
        match outcome {
            Ok(()) => {
                pace.succeed(plan.charge());
                let since = plan.stretches.map(|stretches| stretches[0].waiting_since());
                let waited = since.zip(self.node.now()).map_or(0, |(since, now)| now.minus(since.0).0);
                self.node.throttle.note_settled(plan.bytes, waited);
            }
            Err(failure) => {
                tracing::debug!(lane = %self.lane, job = %plan.id, %failure, "a job must be attempted again");
                self.node.metrics.job_attempts_failed.inc();
                pace.fail(plan.charge(), failure.task_wait());
                self.troubled.insert(plan.task);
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
    let cache = node.cache();
    let record = cache.as_ref().and_then(|cache| cache.metadata.tasks.get(&task));
    for kind in [AlarmKind::JobRefused, AlarmKind::HelperUnavailable, AlarmKind::ReportsHeld] {
        node.alarms.clear(kind, record.map(|record| record.settings.task.name.as_str()));
    }
}
