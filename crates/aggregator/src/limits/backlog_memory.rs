//! Bounds the memory that a Leader's backlog takes, and shares it among partners as their [disks](super::disk_share) are.
//!
//! A lane keeps a run in memory for nearly every waiting report of a quiet task. With many such tasks, a Helper's outage would
//! use up the memory long before the disks.

use std::collections::BTreeMap;

use state::lane::{CountRuns, CountRunsByTask};

use super::job_memory::HELD_PER_FREE;
use crate::core::{Core, holders::Holder, metadata::MetadataCache};

/// What a run takes, with the copy that a checkpoint makes of it.
const RUN_BYTES: u64 = 320;
/// The runs of all partners take at most the node's memory divided by this. Those of one then take a quarter of it.
const MEMORY_PER_BUDGET: u64 = 3;
/// No report is shorter.
const LEAST_REPORT_BYTES: u64 = 100;

fn most_runs(core: &Core) -> u64 {
    core.env.platform.memory_bytes() / MEMORY_PER_BUDGET / RUN_BYTES
}

/// How many runs this node's replicas hold, if that is over half of what they may.
async fn runs_if_many(core: &Core, cache: &MetadataCache) -> Option<u64> {
    let (many, mut runs) = (most_runs(core) / 2, 0);
    let log_bytes: u64 = cache.lanes.iter().map(|&lane| core.env.groups.log_bytes_from(lane, 0)).sum();
    if log_bytes / LEAST_REPORT_BYTES > many {
        for &lane in &cache.lanes {
            runs += core.read_stale(lane, &CountRuns).await.unwrap_or(0);
        }
    }
    (runs > many).then_some(runs)
}

/// Whether the nodes that take this one's uploads may be short of memory. A spare has no replica to tell by.
pub(super) async fn may_be_short(core: &Core, cache: &MetadataCache) -> bool {
    !cache.metadata.placement.is_placed(core.id) || runs_if_many(core, cache).await.is_some()
}

/// The partners that are over their share of this node's memory.
pub(super) async fn over_share(core: &Core, cache: &MetadataCache) -> Vec<Holder> {
    let Some(runs) = runs_if_many(core, cache).await else { return Vec::new() };
    let (most, mut held) = (HELD_PER_FREE * most_runs(core).saturating_sub(runs), BTreeMap::<_, u64>::new());
    if runs > most {
        for &lane in &cache.lanes {
            for (task, runs) in core.read_stale(lane, &CountRunsByTask).await.unwrap_or_default() {
                if let Some(record) = cache.metadata.tasks.get(&task) {
                    *held.entry(Holder::of(record)).or_default() += runs;
                }
            }
        }
    }
    held.into_iter().filter(|&(_, runs)| runs > most).map(|(holder, _)| holder).collect()
}
