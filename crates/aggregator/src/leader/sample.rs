//! A sample of a task's waiting reports, which shows what parameters its clients hold.
//!
//! A few reports are all tried. Of many, each is as likely to be chosen as any other, however they are spread over runs
//! and jobs.
//!
//! Only a lane's own replicas can read its reports. So a node that has none asks one that has, and gets back counts.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use crypto::{Verifier, hpke::Keyring};
use dap::Role;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use state::{
    GroupId, TaskKey,
    control::TaskSettings,
    format,
    lane::{ReadWaiting, Stretch, Waiting},
};

use super::log_reader::{LogReader, Reports};
use crate::{
    core::{Core, metadata::KnownTask},
    error::TransientError,
};

/// The first byte of a [call](crate::env::Groups::call) for a sample.
pub(crate) const CALL_TAG: u8 = b's';
/// How long each of a lane's nodes has to answer that call.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// About how many of a lane's reports are tried.
const TRIED_REPORTS: u64 = 4096;
/// All of a lane's runs and jobs are read, if they are at most this many and have at most this many bytes.
const READ_WHOLE: (usize, u64) = (1024, 32 << 20);
/// Otherwise this many are drawn, each with a chance that follows its number of reports.
const DRAWN_PARTS: u64 = 64;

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
    // A node of the last release would answer with a sample that can miss most reports.
    core.encode(&ReadWaiting(TaskKey::default()))?;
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
    let parts = core.read(lane, &ReadWaiting(task.key)).await?;
    let mut random = || u128::from_le_bytes(core.env.platform.random()) as u64;
    let total: u64 = parts.iter().map(count_of).sum();
    for (at, weight) in choose(&parts, &mut random) {
        let reports = reader.load(core, task.key, stretches_of(&parts[at])).await?;
        let members = match &parts[at] {
            Waiting::Run(stretch) => Vec::from_iter(0..stretch.run.count),
            Waiting::Job(job) => job.members().collect(),
        };
        let count = members.len() as u64;
        let tried = draw(count, (TRIED_REPORTS * weight).div_ceil(total), &mut random);
        let tried = Vec::from_iter(tried.map(|place| members[place as usize]));
        let (cache, task, after) = (cache.clone(), task.clone(), after.clone());
        let try_part = move || try_part(&cache.keys, &task, &after, &reports, &tried, weight as usize);
        tally = tally.plus(core.compute(try_part).await);
    }
    Ok(tally)
}

/// The places of the parts to read, each with how many reports it stands for.
fn choose(parts: &[Waiting], random: &mut impl FnMut() -> u64) -> BTreeMap<usize, u64> {
    let bytes = parts.iter().flat_map(stretches_of).map(|stretch| stretch.run.bytes).sum::<u64>();
    if parts.len() <= READ_WHOLE.0 && bytes <= READ_WHOLE.1 {
        return parts.iter().map(count_of).enumerate().collect();
    }
    let add_up = |end: &mut u64, part| {
        *end += count_of(part);
        Some(*end)
    };
    let ends = Vec::from_iter(parts.iter().scan(0, add_up));
    let total = ends[ends.len() - 1];
    let mut chosen = BTreeMap::new();
    for report in draw(total, DRAWN_PARTS, random) {
        *chosen.entry(ends.partition_point(|&end| end <= report)).or_default() += total.div_ceil(DRAWN_PARTS);
    }
    chosen
}

/// Up to `wanted` of the numbers below `total`: one at random from each of as many equal ranges (stratified sampling).
fn draw(total: u64, wanted: u64, random: &mut impl FnMut() -> u64) -> impl Iterator<Item = u64> {
    let wanted = wanted.min(total);
    (0..wanted).map(move |number| {
        let [start, end] = [number, number + 1].map(|edge| edge * total / wanted);
        start + random() % (end - start)
    })
}

fn stretches_of(part: &Waiting) -> &[Stretch] {
    match part {
        Waiting::Run(stretch) => std::slice::from_ref(stretch),
        Waiting::Job(job) => &job.stretches,
    }
}

fn count_of(part: &Waiting) -> u64 {
    match part {
        Waiting::Run(stretch) => stretch.run.count.into(),
        Waiting::Job(job) => job.count(),
    }
}

/// Tries the reports at the positions `tried`, which stand for `weight` reports.
fn try_part(
    keys: &Keyring,
    task: &KnownTask,
    after: &Verifier,
    reports: &Reports,
    tried: &[u32],
    weight: usize,
) -> Tally {
    let all = reports.decode(task.dap());
    let shares = Vec::from_iter(tried.iter().map(|&position| all[position as usize].share(Role::Leader)));
    let readable = |verifier: &Verifier| {
        let leading = verifier.lead(keys, &shares);
        let opened = (0..shares.len()).filter(|&at| leading.message(at).is_ok()).count();
        opened * weight / shares.len()
    };
    Tally { total: weight, readable_now: readable(&task.verifier), readable_after: readable(after) }
}
