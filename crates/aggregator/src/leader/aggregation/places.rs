//! Gets a job its [places](state::control::TakePlaces) in a batch that the Leader selects.
//!
//! The order is: create the job unsent, take places in control, cut the job to them, count a send in the lane, send. The lane
//! counts a send only of an open job, and control takes places back only from a closed one. So a driver that has been overtaken
//! sends the same request as its successor, or none.
//!
//! No job returns its own places, since it could crash first. Whoever needs places or a full batch [settles](settle) them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use dap::{BatchId, JobId};
use futures::future::join_all;
use parking_lot::Mutex;
use state::{
    GroupId, TaskKey,
    control::{Occupancy, Places, ReadPlaces, ReturnPlaces, TakePlaces},
    lane::{CutJob, ReadTally, Tally},
};
use tokio::time::{Instant, sleep};

use super::{
    attempt::{Attempt, Failure},
    prepare::LoadedJob,
};
use crate::{core::Core, error::TransientError};

/// How long a job waits for a place, while it holds memory that the jobs which have places may need.
const PATIENCE: Duration = Duration::from_secs(2);
/// The shortest wait between its looks. It grows with the time waited.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long a job that has found no place rests.
pub(super) const REST: Duration = Duration::from_secs(1);

/// The tasks of which a job is waiting on this node. One is enough, since any job can fill the places that come free.
#[derive(Default)]
pub(super) struct Waiters(Mutex<BTreeSet<TaskKey>>);

struct Waiter<'a>(&'a Waiters, TaskKey);

impl Waiters {
    fn enter(&self, task: TaskKey) -> Option<Waiter<'_>> {
        self.0.lock().insert(task).then(|| Waiter(self, task))
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// Returns once the job has places, or some are free.
pub(super) async fn wait(attempt: &Attempt) -> Result<(), Failure> {
    let Attempt { ref core, ref context, task, id, .. } = *attempt;
    let has_room = |places: &Occupancy| places.free > 0 || places.held.contains_key(&id);
    let mut places = core.read(GroupId::CONTROL, &ReadPlaces(task)).await?;
    let waiter = context.waiters.enter(task).filter(|_| !places.held.contains_key(&id));
    let began = Instant::now();
    while waiter.is_some() && began.elapsed() < PATIENCE {
        let has_changed = settle(core, task, &places).await?;
        if has_room(&places) {
            break;
        } else if !has_changed {
            sleep(LOOK_EVERY.max(began.elapsed() / 8)).await;
        }
        places = core.read(GroupId::CONTROL, &ReadPlaces(task)).await?;
    }
    // The date of a closed job's reports may end the batch that has the free places.
    if waiter.is_none() && places.free > 0 {
        settle(core, task, &places).await?;
    }
    has_room(&places).then_some(()).ok_or(Failure::NoPlace)
}

/// The job's places, to which it is cut. It is `None` if the job is no longer open.
pub(super) async fn take(attempt: &Attempt, loaded: &mut LoadedJob) -> Result<Option<Places>, Failure> {
    let Attempt { ref core, task, lane, id, .. } = *attempt;
    let random = || core.env.platform.random();
    let first = loaded
        .job
        .members()
        .next()
        .and_then(|at| loaded.reports.buckets().nth(at as usize))
        .expect("a job has a report");
    let new_batch = BatchId([random(), random()].as_flattened().try_into().expect("each half has 16 bytes"));
    let now = core.now().ok_or(TransientError::Starting)?;
    let command = TakePlaces { task, job: id, lane, count: loaded.job.count(), first, new_batch, now };
    let places = core.propose_idempotent(GroupId::CONTROL, &command).await?.ok_or(Failure::NoPlace)?;
    if places.count < loaded.job.count() {
        let cut = CutJob { id, keep: places.count, rest: JobId(random()) };
        let Some(job) = core.propose(lane, &cut).await? else { return Ok(None) };
        loaded.job = job;
    }
    Ok(Some(places))
}

/// Has control take back those of `places` whose jobs have closed. Returns whether there were any. A lane that does not answer
/// keeps its own.
pub(crate) async fn settle(core: &Core, task: TaskKey, places: &Occupancy) -> Result<bool, TransientError> {
    let mut by_lane = BTreeMap::<GroupId, Vec<JobId>>::new();
    places.held.iter().for_each(|(&job, held)| by_lane.entry(held.lane).or_default().push(job));
    let batch = places.batch;
    let read =
        async |(lane, jobs)| Some((lane, core.read(lane, &ReadTally { task, batch, jobs }).await.ok()?));
    let answers = join_all(by_lane.into_iter().map(read)).await.into_iter().flatten();
    let tallies = Vec::from_iter(answers.filter(|(_, Tally { closed, .. })| !closed.is_empty()));
    if tallies.is_empty() {
        return Ok(false);
    }
    core.propose_idempotent(GroupId::CONTROL, &ReturnPlaces { task, batch, tallies }).await.map(|()| true)
}
