//! Gets a job its [places](state::control::TakePlaces) in a batch that the Leader selects.
//!
//! The order is: create the job unsent, take places in control, cut the job to them, count a send in the lane, send. The lane
//! counts a send only of an open job, and control takes places back only from a closed one. So a driver that has been overtaken
//! sends the same request as its successor, or none.
//!
//! A job could crash before it had returned its places. So whoever needs places or a full batch [settles](settle) them. So does
//! each lane's leader, [in the background](settle_after_jobs), since places that stay held end their batch when they expire.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dap::{BatchId, Bucket, JobId};
use futures::future::join_all;
use state::{
    BucketState, GroupId, TaskKey,
    control::{
        MayHaveExpired, Occupancy, Places, ReadNumberDue, ReturnPlaces, TakePlaces, TakeTimelyPlaces,
        TaskSettings,
    },
    lane::{CutJob, ReadTally, Tally},
};
use tokio::time::{Instant, sleep};

use super::{
    attempt::{Attempt, JobContext},
    doubt,
    failure::Failure,
    known_places::Delay,
    prepare::LoadedJob,
};
use crate::{
    core::{Core, clock::Proven, metadata::KnownTask},
    error::TransientError,
};

/// How long a job waits for a place, while it holds memory that the jobs which have places may need.
const PATIENCE: Duration = Duration::from_secs(2);
/// The shortest wait between its looks. It grows with the time waited.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long a job that has found no place rests.
pub(super) const REST: Duration = Duration::from_secs(1);
/// How often the places of jobs that have ended are settled, if nobody has needed them.
const SETTLE_EVERY: Duration = Duration::from_secs(1);

/// Whether a report of `bucket` is too far ahead to get a place. Its batch would not be released before that time, and
/// the others in it could expire meanwhile. The Helper's word is no help, since its clocks may be ahead too.
pub(super) fn is_ahead(core: &Core, task: &KnownTask, bucket: Bucket) -> Result<bool, TransientError> {
    let before_step_back = core.clock.not_stepped_back().filter(|&time| Some(time) > core.now());
    let passed =
        core.surely_passed().map(Proven::time).max(before_step_back).ok_or(TransientError::Starting)?;
    Ok(bucket > task.dap().bucket_of(passed.plus(TaskSettings::MAX_LEAD_SECS)))
}

/// Returns once the job has places, or some are free.
pub(super) async fn wait(attempt: &Attempt) -> Result<(), Failure> {
    let Attempt { ref core, ref context, task, id, .. } = *attempt;
    let has_room = |places: &Occupancy| places.free > 0 || places.held.contains_key(&id);
    let mut places = context.places.read(core, task).await?;
    let waiter = context.places.enter(task).filter(|_| !places.held.contains_key(&id));
    let (waits, began) = (waiter.is_some(), Instant::now());
    while waits && began.elapsed() < PATIENCE {
        let has_changed =
            settle(core, task, &places).await? || doubt::resolve(&context.helper, task, &places).await?;
        if has_room(&places) {
            break;
        } else if !has_changed {
            sleep(LOOK_EVERY.max(began.elapsed() / 8)).await;
        }
        places = context.places.read(core, task).await?;
    }
    // The date of a closed job's reports may end the batch that has the free places.
    if !waits && places.free > 0 {
        settle(core, task, &places).await?;
    }
    has_room(&places).then_some(()).ok_or(Failure::NoPlace)
}

/// The job's places, to which it is cut. It is `None` if the job is no longer open.
pub(super) async fn take(attempt: &Attempt, loaded: &mut LoadedJob) -> Result<Option<Places>, Failure> {
    let Attempt { ref core, ref context, task, lane, id, .. } = *attempt;
    let random = || core.env.platform.random();
    let buckets = Vec::from_iter(loaded.reports.buckets());
    let first = buckets[loaded.job.members().next().expect("a job has a report") as usize];
    let new_batch = BatchId([random(), random()].as_flattened().try_into().expect("each half has 16 bytes"));
    let now = core.clock.not_seen_to_step_forward().ok_or(TransientError::Starting)?;
    let command = TakePlaces { task, job: id, lane, count: loaded.job.count(), first, new_batch, now };
    let Some(mut places) = ask(attempt, command).await? else {
        if core.cache().is_some_and(|it| it.metadata.has_gone_back()) {
            let due = core.read(GroupId::CONTROL, &ReadNumberDue(task)).await?;
            context.places.delays.lock().insert(task, Delay::NumberDue(due));
        }
        return Err(Failure::NoPlace);
    };
    context.places.holders.lock().entry(task).or_default().insert(id);
    context.places.note_unsettled(lane, task);
    if places.count < loaded.job.count() {
        let cut = CutJob { id, keep: places.count, rest: JobId(random()) };
        let Some(job) = core.propose(lane, &cut).await? else { return Ok(None) };
        context.sieve.note_cut(task, id, cut.rest);
        loaded.job = job;
    }
    let latest = loaded.job.members().map(|at| buckets[at as usize]).fold(first, Ord::max);
    if latest > places.first {
        let command = TakePlaces { count: places.count, first: latest, ..command };
        places = ask(attempt, command).await?.ok_or(Failure::NoPlace)?;
    }
    // An expiry ends a batch only if it finds the job's places held. After an earlier one, the lane would drop the job at any
    // moment, and its places would be given again, though the Helper had filled them.
    let cache = core.refresh().await?;
    if cache.task_by_key(task).is_none_or(|task| task.closed.state(latest) == BucketState::Expired) {
        return Err(Failure::NoPlace);
    }
    Ok(Some(places))
}

async fn ask(Attempt { core, context, .. }: &Attempt, take: TakePlaces) -> Result<Option<Places>, Failure> {
    let (proven, shown) =
        core.surely_passed().map(Proven::time).zip(core.now()).ok_or(TransientError::Starting)?;
    let reply = core.propose_idempotent(GroupId::CONTROL, &TakeTimelyPlaces { take, proven, shown }).await?;
    reply.map_err(|MayHaveExpired| {
        context.places.delays.lock().insert(take.task, Delay::Expiry);
        Failure::NoPlace
    })
}

/// Settles the places of the lane's jobs soon after they end. It runs on the lane's leader, and begins with every task, since the
/// last leader may have left any.
pub(crate) async fn settle_after_jobs(context: Arc<JobContext>, lane: GroupId) {
    let JobContext { core, places: known, .. } = &*context;
    let mut has_begun = false;
    loop {
        if let Some(cache) = core.cache().filter(|_| !has_begun) {
            let tasks = cache.metadata.tasks.iter().filter(|(_, it)| it.settings.task.is_leader_selected());
            tasks.for_each(|(&task, _)| known.note_unsettled(lane, task));
            has_begun = true;
        }
        let due = Vec::from_iter(known.unsettled.lock().extract_if(.., |&(of, _)| of == lane));
        for (_, task) in due {
            let settle_own = async {
                let mut places = known.read(core, task).await?;
                places.held.retain(|_, held| held.lane == lane);
                settle(core, task, &places).await.map(|_| places.held.is_empty())
            };
            if !settle_own.await.unwrap_or(false) {
                known.note_unsettled(lane, task);
            }
        }
        core.rest(core.settings.paced(SETTLE_EVERY)).await;
    }
}

/// Has control take back those of `places` whose jobs have closed. Returns whether there were any. A lane that does not answer
/// keeps its own.
pub(crate) async fn settle(core: &Core, task: TaskKey, places: &Occupancy) -> Result<bool, TransientError> {
    let mut by_lane = BTreeMap::<GroupId, Vec<JobId>>::new();
    let of_jobs = places.held.iter().filter(|&(&job, _)| job != Places::IN_DOUBT);
    of_jobs.for_each(|(&job, held)| by_lane.entry(held.lane).or_default().push(job));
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
