//! Shares a Leader's disks among its partners. Each may hold about as much as is still free.
//!
//! Each node judges its own disk. A lane needs room on most of its disks, so a node defers a partner's uploads while most of
//! its lanes' nodes say that the partner is over its share. No answer counts as no, so a fault never stops a partner.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use state::{TaskKey, format};

use super::backlog_memory;
use crate::{
    core::{
        Core,
        holders::{Holder, OverShare},
        metadata::MetadataCache,
    },
    error::TransientError,
};

/// The first byte of a [call](crate::env::Groups::call) for a node's verdict.
pub(crate) const CALL_TAG: u8 = b'F';
/// How often the verdicts are asked for, and how long a node has to give its own.
const JUDGE_EVERY: Duration = Duration::from_secs(1);
/// What copying a backlog takes until its old place is freed: 128 MB between two checkpoints of each lane, and a few seconds' copies.
const COPYING_BYTES: u64 = 1 << 30;

/// The most that one partner may hold of a disk that has `room_bytes` left.
///
/// The others' finished reports are freed only once the backlog has been copied past them. The room must hold the first copies,
/// the finished reports that make copying worth while, and all that arrives until it is done. A small disk has room for
/// a whole copy instead.
fn share_beside(room_bytes: u64) -> u64 {
    room_bytes.saturating_sub(COPYING_BYTES).max(room_bytes / 3)
}

/// Keeps the partners that hold more than their share. The largest backlog is what keeps finished reports and spent copies
/// in the log, so those count against it alone.
fn keep_those_over(held: &mut BTreeMap<Holder, u64>, log_bytes: u64, room_bytes: u64) {
    let largest = held.values().copied().max();
    let compacted_room = room_bytes.saturating_add(log_bytes.saturating_sub(held.values().sum()));
    held.retain(|_, &mut bytes| {
        bytes > share_beside(if Some(bytes) == largest { room_bytes } else { compacted_room })
    });
}

/// Fails while the task's partner is over its share.
#[inline]
pub(crate) fn check(cache: &MetadataCache, task: TaskKey) -> Result<(), TransientError> {
    let OverShare { is_any, holders } = &*cache.over_share;
    if is_any.load(Relaxed)
        && cache.metadata.tasks.get(&task).is_some_and(|it| holders.read().contains(&Holder::of(it)))
    {
        return Err(TransientError::Busy(
            "the reports that wait for this task's Helper fill its share of the disks or the memory",
        ));
    }
    Ok(())
}

/// The encoded list of the partners that are over their share of this node's disk or memory.
pub(crate) async fn verdict(core: &Core) -> Option<Bytes> {
    let cache = core.cache()?;
    let mut over = BTreeSet::from_iter(backlog_memory::over_share(core, &cache).await);
    if cache.has_several_partners() {
        over.extend(over_share_of_disk(core, &cache).await.into_iter().flatten());
    }
    (!over.is_empty()).then(|| format::append(&over, Vec::new()).into())
}

async fn over_share_of_disk(core: &Core, cache: &MetadataCache) -> Option<Vec<Holder>> {
    let mut held = BTreeMap::<_, u64>::new();
    // A disk with no room takes nobody's uploads, and those must stay free to go to other lanes.
    let room_bytes = Some(core.env.platform.room_bytes()).filter(|&bytes| bytes > 0)?;
    let log_bytes: u64 = cache.lanes.iter().map(|&lane| core.env.groups.log_bytes_from(lane, 0)).sum();
    if log_bytes <= share_beside(room_bytes) {
        return None;
    }
    for &lane in &cache.lanes {
        core.add_backlog(cache, lane, &mut held).await;
    }
    keep_those_over(&mut held, log_bytes, room_bytes);
    Some(held.into_keys().collect())
}

/// Keeps [`OverShare`] up to date. It runs on every node.
pub(crate) async fn watch(core: Arc<Core>) {
    loop {
        core.rest(JUDGE_EVERY).await;
        let Some(cache) = core.cache().filter(|cache| cache.role() == dap::Role::Leader) else { continue };
        let mut over = BTreeSet::new();
        if cache.has_several_partners() || backlog_memory::may_be_short(&core, &cache).await {
            let nodes = BTreeSet::from_iter(
                cache.lanes.iter().flat_map(|&lane| cache.metadata.placement.nodes(lane)),
            );
            let core = &*core;
            let ask = |node| async move {
                let verdict = match node == core.id {
                    true => verdict(core).await,
                    false => core.env.groups.call(node, vec![CALL_TAG].into(), JUDGE_EVERY).await,
                };
                format::decode::<Vec<Holder>>(&verdict?).ok()
            };
            let named = Vec::from_iter(
                join_all(Vec::from_iter(nodes.iter().copied().map(ask)))
                    .await
                    .into_iter()
                    .flatten()
                    .flatten(),
            );
            let is_named_by_most =
                |one: &&Holder| 2 * named.iter().filter(|other| other == one).count() > nodes.len();
            over.extend(named.iter().filter(is_named_by_most).cloned());
        }
        cache.over_share.is_any.store(!over.is_empty(), Relaxed);
        *cache.over_share.holders.write() = over;
    }
}
