//! Lets a task's newest reports overtake junk that waits for [places](super::places) in a batch.
//!
//! Only the Helper's answer shows that a report is invalid, so junk passes through a batch's last place at one report a round
//! trip. A valid report behind a burst of it would wait for hours. Once such a report has completed the batch, the junk has all
//! of the next one's places.
//!
//! This only makes and splits unsent jobs, which the lane checks. The lane's driver sends them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dap::JobId;
use state::{
    GroupId, TaskKey,
    lane::{ReadWaiting, ReadWork, ReadWorkOf, Stretch, Waiting},
};

use super::attempt::{Attempt, JobContext};
use crate::{error::TransientError, failure_watch::FailureWatch, leader::log_reader::LogReader};

/// How often a lane's newest reports overtake.
const OVERTAKE_EVERY: Duration = Duration::from_secs(3);
/// None do while the lane has this many of the task's jobs, since each time leaves about ten more.
const MOST_JOBS: usize = 4096;

/// Runs on the lane's leader.
pub(crate) async fn overtake_junk(context: Arc<JobContext>, lane: GroupId) {
    let core = &context.core;
    let mut watch = FailureWatch::new(core, format!("put the newest reports of {lane} before junk"));
    // The last entry of which each task's reports have overtaken.
    let mut marks = BTreeMap::<TaskKey, u64>::new();
    loop {
        core.rest(OVERTAKE_EVERY).await;
        let clogged = context.places.clogged();
        marks.retain(|task, _| clogged.contains_key(task));
        for (task, free) in clogged {
            let attempt = Attempt {
                core: core.clone(),
                context: context.clone(),
                lane,
                task,
                id: JobId(core.env.platform.random()),
                waiting_since: None,
                failures: 0,
                lone_refusals: 0,
            };
            watch.note(favour_newest(attempt, free, marks.entry(task).or_default()).await);
        }
        if marks.is_empty() {
            watch.reset();
        }
    }
}

fn last_entry(stretches: &[Stretch]) -> u64 {
    stretches.iter().map(|it| it.run.last).max().unwrap_or(0)
}

/// Gives up to `free` of the newest reports a job of their own, which goes first, if they lie beyond the `mark`.
async fn favour_newest(mut attempt: Attempt, free: u64, mark: &mut u64) -> Result<(), TransientError> {
    let (core, lane) = (attempt.core.clone(), attempt.lane);
    let (task, now) = (core.task(attempt.task).await?, core.metadata_and_time()?.1);
    let waiting = core.read_stale(lane, &ReadWaiting(task.key)).await?;
    let jobs = waiting.iter().filter(|it| matches!(it, Waiting::Job(_))).count();
    let end_of = |one: &Waiting| match one {
        Waiting::Run(stretch) if stretch.waiting_since() > now => (0, 0),
        Waiting::Run(stretch) => (stretch.run.last, u32::MAX),
        Waiting::Job(job) => (last_entry(&job.stretches), job.positions.end),
    };
    let newest = waiting.into_iter().max_by_key(end_of).filter(|it| end_of(it).0 > *mark);
    let Some(newest) = newest.filter(|_| (1..MOST_JOBS).contains(&jobs)) else { return Ok(()) };
    let last = end_of(&newest).0;
    match newest {
        Waiting::Run(stretch) => {
            let stretches = vec![stretch];
            let reports = LogReader::new(lane).load(&core, task.key, &stretches).await?;
            let heads = reports.heads(task.dap());
            attempt.create(&task, stretches, reports, heads, false, task.partner.is_splitsum()).await?;
        }
        Waiting::Job(job) => {
            let query = ReadWork { now, runs_per_task: 1, asked: Default::default() };
            let work = core.read_stale(lane, &ReadWorkOf([task.key].into(), query)).await?;
            let is_alike = |first, count| (first, count) == (job.first(), job.count());
            let listed = work.into_values().flat_map(|work| work.jobs);
            for id in Vec::from_iter(listed.filter(|it| is_alike(it.first, it.count)).map(|it| it.id)) {
                attempt.id = id;
                if attempt.open_job().await?.is_some_and(|it| it.positions == job.positions) {
                    break;
                }
            }
        }
    }
    while attempt.open_job().await?.is_some_and(|job| job.count() > free)
        && let Some([_, newer]) = attempt.split(false).await?
    {
        attempt.id = newer;
    }
    if attempt.open_job().await?.is_some() {
        attempt.context.places.favour(lane, task.key, attempt.id);
        *mark = last;
    }
    Ok(())
}
