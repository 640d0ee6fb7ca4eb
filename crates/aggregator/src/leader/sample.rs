//! A sample of a task's waiting reports, which shows what parameters its clients hold.
//!
//! It is read from this node's own replicas, and nothing that is computed from it leaves the node.

use std::sync::Arc;

use crypto::Verifier;
use dap::{Role, Time};
use state::{
    GroupId, TaskKey,
    lane::{ReadJob, ReadWork, Stretch},
};

use super::log_reader::{LogReader, Reports};
use crate::{
    core::{Core, metadata::KnownTask},
    error::TransientError,
};

/// How many open jobs, and how many queued runs, are read from each lane.
const PARTS_PER_LANE: usize = 4;
/// How many reports of each are tried. They are evenly spaced, and stand for all of its reports.
const TRIED_PER_PART: usize = 16;

/// Estimates for each of `verifiers` how many of the sampled reports it can open. Also returns the size of the sample.
pub(crate) async fn count_readable<const N: usize>(
    core: &Core,
    task: &KnownTask,
    verifiers: [Arc<Verifier>; N],
) -> Result<([usize; N], usize), TransientError> {
    let (cache, _) = core.metadata_and_time()?;
    let placement = &cache.metadata.placement;
    let (mut readable, mut total) = ([0; N], 0);
    for lane in placement.lanes().filter(|&lane| placement.nodes(lane).contains(&core.id)) {
        let reader = LogReader::new(lane);
        for stretches in waiting_in(core, lane, task.key).await? {
            let reports = reader.load(core, task.key, &stretches).await?;
            let (cache, task, verifiers) = (cache.clone(), task.clone(), verifiers.clone());
            total += reports.buckets().count();
            let count = move || verifiers.map(|verifier| estimate(&verifier, &cache.keys, &task, &reports));
            readable.iter_mut().zip(core.compute(count).await).for_each(|(sum, part)| *sum += part);
        }
    }
    Ok((readable, total))
}

/// The first of the task's open jobs and queued runs in `lane`.
async fn waiting_in(core: &Core, lane: GroupId, task: TaskKey) -> Result<Vec<Vec<Stretch>>, TransientError> {
    let query = ReadWork { now: Time(u64::MAX), runs_per_task: PARTS_PER_LANE, asked: Default::default() };
    let work = core.read(lane, &query).await?.remove(&task).unwrap_or_default();
    let runs = work.ready.into_iter().flat_map(|ready| ready.stretches);
    let mut parts = Vec::from_iter(runs.map(|stretch| vec![stretch]));
    for job in work.jobs.iter().take(PARTS_PER_LANE) {
        parts.extend(core.read(lane, &ReadJob(job.id)).await?.map(|job| job.stretches));
    }
    Ok(parts)
}

fn estimate(verifier: &Verifier, keys: &crypto::hpke::Keyring, task: &KnownTask, reports: &Reports) -> usize {
    let all = reports.decode(task.dap());
    let tried = all.iter().step_by(all.len().div_ceil(TRIED_PER_PART).max(1));
    let shares = Vec::from_iter(tried.map(|report| report.share(Role::Leader)));
    let leading = verifier.lead(keys, &shares);
    let opened = (0..shares.len()).filter(|&at| leading.message(at).is_ok()).count();
    opened * all.len() / shares.len().max(1)
}
