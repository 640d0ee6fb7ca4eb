//! Running a drill: its fleets, collectors, faults and search for leaks, side by side. It leaves a history to
//! be judged.

mod collectors;
mod leak_search;
mod timeline;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use dap::{Bucket, Interval, TaskId};
use futures::{
    FutureExt,
    future::{join_all, try_join, try_join_all},
};
use tokio_util::sync::CancellationToken;

pub use self::timeline::Second;
use self::{collectors::Collectors, leak_search::LeakSearch};
use crate::{
    faults::{self, Injector, Rig},
    fleet::{Fleet, Mode, Plan, When},
    history::{Event, FleetRecorder, Reader, Recorder},
    local::Local,
    scenario::{Fault, Load, Scenario},
};

/// The longest bucket whose end a drill waits for.
const MAX_PRECISION_SECS: u64 = 600;
/// The rate for which a fleet gets one more sending thread, unless the scenario gives their number.
const REPORTS_PER_WORKER_SEC: f64 = 4000.0;

/// One scenario, and where to run it.
pub struct Drill<'a> {
    /// The load and the faults.
    pub scenario: &'a Scenario,
    /// The `splitsum` command, to run nodes and browsers with.
    pub binary: &'a Path,
    /// Where clusters of the drill's own go.
    pub dir: &'a Path,
    /// The file to record in, which must not exist yet.
    pub history: &'a Path,
    /// Whether it collects what is left and reads the ledgers. With several machines, [`settle`] does that.
    pub settles: bool,
    /// Is given a line of text as each fault begins and each fleet ends.
    pub progress: &'a dyn Fn(&str),
    /// Is given the figures of each second, until the fleets have ended and their reports are finished.
    pub timeline: Option<&'a dyn Fn(Second)>,
}

impl Drill<'_> {
    /// Runs the drill to its end. A broken promise is no error here: [`crate::check::judge`] finds it in the
    /// history. Dropping the future kills the nodes that it started.
    pub async fn run(&self) -> Result<()> {
        let running = self.scenario.clusters.running.as_deref();
        let schedule = faults::schedule(self.scenario, running.is_some())?;
        let (local, rig) = match running {
            Some(file) => (Local::load(file)?, None),
            None => {
                let rig = Rig::up(self.scenario, &leak_search::tasks()?, self.binary, self.dir).await?;
                (rig.local.clone(), Some(rig))
            }
        };
        if self.scenario.clusters.x_wing {
            let offered = tokio::time::timeout(self.scenario.patience, offer_x_wing(&local)).await;
            offered.context("the clusters advertise no X-Wing keys")??;
        }
        let recorder = recorder(&local, self.history)?;
        let outcome = self.exercise(&local, rig.as_ref(), &recorder, &schedule).await;
        rig.iter().for_each(|rig| rig.report(&recorder));
        outcome.and(recorder.finish())?;
        rig.map_or(Ok(()), |rig| rig.check_proxies(&schedule))
    }

    async fn exercise(
        &self,
        local: &Local,
        rig: Option<&Rig>,
        recorder: &Arc<Recorder>,
        schedule: &[Fault],
    ) -> Result<()> {
        let scenario = self.scenario;
        let plan = |(at, load)| self.plan(local, load, recorder).with_context(|| format!("fleet[{at}]"));
        let plans: Vec<_> = scenario.fleet.iter().enumerate().map(plan).collect::<Result<_>>()?;
        let collectors = |positions: BTreeSet<usize>| {
            try_join_all(positions.into_iter().map(|task| Collectors::new(local, task, recorder.clone())))
        };
        let loaded = collectors(plans.iter().flat_map(|(_, tasks)| tasks).copied().collect()).await?;
        let is_planted =
            |&task: &usize| rig.is_some() && leak_search::is_planted(&recorder.header.tasks[task]);
        let planted = collectors((0..local.tasks.len()).filter(is_planted).collect()).await?;
        let search = rig.map(|rig| LeakSearch::new(rig, recorder)).transpose()?;
        let fleets = try_join_all(plans.into_iter().map(|(plan, _)| Fleet::start(plan))).await?;
        let injector = Injector::new(scenario, rig, &fleets, recorder, self.progress);
        let stop = CancellationToken::new();

        let loading = async {
            try_join(injector.inject(schedule), tokio::time::sleep(scenario.duration).map(Ok)).await?;
            self.drain(&fleets, recorder).await.map(|()| stop.cancel())
        };
        let is_live = scenario.collectors.during && scenario.fleet.iter().all(|load| load.backdate.is_zero());
        let follow = |task: &Arc<Collectors>| task.clone().follow(scenario.collectors.race, stop.clone());
        let collecting = join_all(loaded.iter().filter(|_| is_live).map(follow));
        let searching = try_join_all(search.iter().map(|search| search.follow(&planted, &stop)));
        let following =
            try_join_all(self.timeline.map(|watcher| timeline::follow(local, &fleets, watcher, &stop)));
        let work = async {
            tokio::try_join!(loading, collecting.map(Ok), searching)?;
            let settling = loaded.iter().chain(&planted).filter(|_| self.settles).filter_map(|task| {
                let buckets = recorder.buckets(task.position, Bucket(0)).into_iter().map(Interval::of);
                Some(task.settle(local, buckets.reduce(Interval::spanning)?, scenario.patience))
            });
            try_join_all(settling).await?;
            try_join_all(search.iter().map(LeakSearch::finish)).await.map(drop)
        };
        tokio::select! {
            outcome = work => outcome,
            Err(error) = following => Err(error),
            error = injector.watch() => Err(error),
            Err(error) = injector.watch_counting(local), if self.settles => Err(error),
        }
    }

    /// A fleet's plan, and the positions of its tasks in the history.
    fn plan(&self, local: &Local, load: &Load, recorder: &Arc<Recorder>) -> Result<(Plan, Vec<usize>)> {
        let mut plan = local.plan(&load.tasks)?;
        plan.targets.retain(|target| !leak_search::is_planted(&target.task));
        let mut tasks = Vec::new();
        for task in plan.targets.iter().map(|target| &target.task) {
            // Late reports go to batches that have ended, so the drill has only the others to wait for.
            let lead = if load.late < 1.0 { load.backdate } else { load.late_span / 2 };
            ensure!(
                task.time_precision_secs <= MAX_PRECISION_SECS.max(lead.as_secs()),
                "backdate: a batch of {} is {} s long, so stamp its reports at least that far back",
                task.name,
                task.time_precision_secs
            );
            tasks.extend(recorder.header.tasks.iter().position(|known| known == task));
        }
        let workers = load.workers.unwrap_or(match load.mode {
            Mode::Browser => load.mode.default_workers(load.rate),
            _ => ((load.rate / REPORTS_PER_WORKER_SEC).ceil() as usize).clamp(1, 16),
        });
        let plan = Plan {
            rate: load.rate,
            when: match load.backdate.as_secs() {
                0 => When::Now,
                secs => When::At(client::now().minus(secs)),
            },
            late_share: load.late,
            late_span: load.late_span,
            mode: load.mode,
            round_trip: load.round_trip,
            binary: Some(self.binary.into()),
            connections: (load.connections)
                .unwrap_or(load.mode.default_connections().min(load.rate as usize / 4 + 12)),
            invalid_share: load.invalid,
            repeat_share: load.repeat,
            patience: Duration::from_secs(86_400),
            workers,
            batches_ahead: 4,
            observer: Some(Arc::new(FleetRecorder { recorder: recorder.clone(), tasks: tasks.clone() })),
            ..plan
        };
        Ok((plan, tasks))
    }

    /// Stops the fleets, and lets every upload get its outcome.
    async fn drain(&self, fleets: &[Fleet], recorder: &Recorder) -> Result<()> {
        fleets.iter().for_each(Fleet::stop);
        let finish = || try_join_all(fleets.iter().map(Fleet::finish));
        if tokio::time::timeout(self.scenario.patience, finish()).await.is_err() {
            fleets.iter().for_each(Fleet::abandon);
        }
        for summary in finish().await? {
            let accepted = summary.accepted;
            let secs = summary.seconds;
            let rate = summary.accepted_per_sec;
            (self.progress)(&format!(
                "a fleet had {accepted} reports accepted in {secs:.0} s: {rate:.0} a second"
            ));
            // The history is still true, so the promises can be judged. Only acceptance reads too low.
            for (cause, &tries) in &summary.shortages {
                recorder.count(&format!("tries that failed in the fleet itself ({cause})"), tries);
            }
            if summary.fell_behind() {
                (self.progress)(&format!("that fleet held up its own uploads: {}", summary.fleet_delay));
            }
        }
        Ok(())
    }
}

/// Collects every bucket that `histories` sent to, reads the ledgers, and records that in `out`.
pub async fn settle(local: &Local, histories: &[PathBuf], out: &Path, patience: Duration) -> Result<()> {
    let mut spans = BTreeMap::<TaskId, Interval>::new();
    for path in histories {
        let mut reader = Reader::open(path)?;
        while let Some(event) = reader.next_event()? {
            let Event::Upload(upload) = event else { continue };
            for bucket in upload.reports.iter().map(|sent| Interval::of(sent.bucket)) {
                let span = spans.entry(reader.header.tasks[upload.task].id).or_insert(bucket);
                *span = span.spanning(bucket);
            }
        }
    }
    let recorder = recorder(local, out)?;
    let settle = async |(id, buckets): (TaskId, Interval)| {
        let position = recorder.header.tasks.iter().position(|task| task.id == id);
        let position = position.with_context(|| format!("these clusters have no task {id}"))?;
        Collectors::new(local, position, recorder.clone()).await?.settle(local, buckets, patience).await
    };
    try_join_all(spans.into_iter().map(settle)).await.and(recorder.finish())
}

fn recorder(local: &Local, path: &Path) -> Result<Arc<Recorder>> {
    let tasks = local
        .tasks
        .iter()
        .map(|task| task.task(&local.leader.url, &local.helper.url))
        .collect::<Result<_>>()?;
    Recorder::create(path, local.leader.nodes.iter().map(|node| node.name.clone()).collect(), tasks)
}

/// Rotates both operators' keys to X-Wing, and waits until a client gets those.
async fn offer_x_wing(local: &Local) -> Result<()> {
    for operator in [&local.leader, &local.helper] {
        let admin = operator.admin()?;
        let after =
            admin.call(&admin::api::Describe {}).await?.keys.last().context("a cluster has a key")?.id;
        admin.call(&admin::api::ChooseKeys { after, x_wing: true }).await?;
    }
    let task = &local.tasks.first().context("the clusters have no task")?.name;
    while local.client(task)?.sharder().await?.keys().iter().any(|key| key.kem_id != dap::Kem::XWing as u16) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}
