//! A sample of a task's waiting reports, which shows what parameters its clients hold.
//!
//! Only a lane's own replicas can read its reports. So a node that has none asks one that has, and gets back counts.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use crypto::{Verifier, hpke::Keyring};
use dap::{Role, Time};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use state::{
    GroupId, TaskKey,
    control::TaskSettings,
    format,
    lane::{ReadJob, ReadWork, Stretch},
};

use super::log_reader::{LogReader, Reports};
use crate::{
    core::{Core, metadata::KnownTask},
    error::TransientError,
};

/// The first byte of a [call](crate::env::Groups::call) for a sample.
pub(crate) const CALL_TAG: u8 = b's';
/// How long each of a lane's nodes has to answer that call.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How many of a lane's queued runs are listed, to choose from.
const LISTED_RUNS: usize = 2048;
/// How many open jobs, and how many queued runs, are read from each lane.
const PARTS_PER_LANE: usize = 4;
/// How many reports of each are tried. They stand for all of its reports.
const TRIED_PER_PART: usize = 16;

/// What a sample has shown. Each number is an estimate.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// The reports that it stands for.
    pub total: usize,
    /// Those that open under the task's present settings.
    pub readable_now: usize,
    /// Those that open under the candidate's.
    pub readable_after: usize,
}

impl Tally {
    fn plus(self, other: Self) -> Self {
        Self {
            total: self.total + other.total,
            readable_now: self.readable_now + other.readable_now,
            readable_after: self.readable_after + other.readable_after,
        }
    }
}

/// Tries `candidate` on the reports that wait in `lanes`, for the task that has its ID. It fails unless every one of
/// those lanes has been read.
pub(crate) async fn try_settings(
    core: &Core,
    lanes: impl Iterator<Item = GroupId>,
    candidate: &TaskSettings,
) -> Result<Tally, TransientError> {
    let tallies = try_join_all(lanes.map(|lane| try_at_any_replica(core, lane, candidate))).await?;
    Ok(tallies.into_iter().fold(Tally::default(), Tally::plus))
}

async fn try_at_any_replica(
    core: &Core,
    lane: GroupId,
    candidate: &TaskSettings,
) -> Result<Tally, TransientError> {
    let nodes = core.cache().ok_or(TransientError::Starting)?.metadata.placement.nodes(lane);
    if nodes.contains(&core.id)
        && let Ok(tally) = try_here(core, lane, candidate).await
    {
        return Ok(tally);
    }
    let call = Bytes::from(format::append(&(lane, candidate), vec![CALL_TAG]));
    for node in nodes.into_iter().filter(|&node| node != core.id) {
        if let Some(answer) = core.env.groups.call(node, call.clone(), CALL_TIMEOUT).await {
            return format::decode(&answer).map_err(TransientError::local);
        }
    }
    Err(TransientError::local(format!("no node of {lane} can read its waiting reports now")))
}

/// Answers another node's call for a sample, given what follows its tag.
pub(crate) async fn answer(core: &Core, call: &[u8]) -> Option<Bytes> {
    let (lane, candidate) = format::decode(call).ok()?;
    let tally = try_here(core, lane, &candidate).await.ok()?;
    Some(format::append(&tally, Vec::new()).into())
}

async fn try_here(core: &Core, lane: GroupId, candidate: &TaskSettings) -> Result<Tally, TransientError> {
    let cache = core.refresh().await?;
    let task = cache.task(&candidate.task.id).ok_or_else(|| TransientError::local("no task has that ID"))?;
    let after = Verifier::new(&candidate.task, &candidate.verify_key).map_err(TransientError::local)?;
    let (after, reader) = (Arc::new(after), LogReader::new(lane));
    let mut tally = Tally::default();
    for stretches in waiting_in(core, lane, task.key).await? {
        let reports = reader.load(core, task.key, &stretches).await?;
        let (cache, task, after) = (cache.clone(), task.clone(), after.clone());
        tally = tally.plus(core.compute(move || try_part(&cache.keys, &task, &after, &reports)).await);
    }
    Ok(tally)
}

/// Some of the task's open jobs and queued runs in `lane`.
async fn waiting_in(core: &Core, lane: GroupId, task: TaskKey) -> Result<Vec<Vec<Stretch>>, TransientError> {
    let query = ReadWork { now: Time(u64::MAX), runs_per_task: LISTED_RUNS, asked: Default::default() };
    let work = core.read(lane, &query).await?.remove(&task).unwrap_or_default();
    let runs = Vec::from_iter(work.ready.into_iter().flat_map(|ready| ready.stretches));
    let mut parts = Vec::from_iter(evenly_spaced(&runs, PARTS_PER_LANE).map(|stretch| vec![stretch.clone()]));
    for job in evenly_spaced(&work.jobs, PARTS_PER_LANE) {
        parts.extend(core.read(lane, &ReadJob(job.id)).await?.map(|job| job.stretches));
    }
    Ok(parts)
}

fn try_part(keys: &Keyring, task: &KnownTask, after: &Verifier, reports: &Reports) -> Tally {
    let all = reports.decode(task.dap());
    let shares = Vec::from_iter(evenly_spaced(&all, TRIED_PER_PART).map(|report| report.share(Role::Leader)));
    let readable = |verifier: &Verifier| {
        let leading = verifier.lead(keys, &shares);
        let opened = (0..shares.len()).filter(|&at| leading.message(at).is_ok()).count();
        opened * all.len() / shares.len().max(1)
    };
    Tally { total: all.len(), readable_now: readable(&task.verifier), readable_after: readable(after) }
}

/// At most `count` of `items`, from the last back to the first.
fn evenly_spaced<T>(items: &[T], count: usize) -> impl Iterator<Item = &T> {
    items.iter().rev().step_by(items.len().div_ceil(count).max(1))
}
