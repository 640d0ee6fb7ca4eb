//! Readiness probes: whether this node could now get its work into the groups.
//!
//! A probe is a read that the group's leader answers only if it would take an entry. A Leader node needs any one
//! lane near it, and a Helper node needs every shard.
//!
//! A load balancer should pass a node over only if another could do better. So a lack of room that every node shares is
//! told apart: such a node still serves keys and results, and tells clients to come back.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use state::{GroupId, Request, aggregates::ReadFormat};
use tokio::time::sleep;

use crate::{
    core::{Core, metadata::MetadataCache},
    env::{GroupError, NO_ROOM, Need},
    error::TransientError,
};

/// How long a group has to answer a probe. It outlasts an election, and is less than haproxy's usual 2 s.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a verdict is reused, so that many health checks cost no more than a few.
pub(crate) const VERDICT_LASTS: Duration = Duration::from_millis(250);
/// How long a lane has to answer before the next is asked too. So a healthy cluster is asked once.
const NEXT_LANE_AFTER: Duration = Duration::from_millis(15);
/// How many shards a Helper node asks each time, round robin, besides those that failed last time.
const SHARDS_A_PROBE: usize = 3;
/// How many of the other lanes a Leader node asks for room when those near it have none.
const FAR_LANES_A_PROBE: usize = 12;

/// Whether a node can get its work into the groups, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    /// It cannot, and another node may be able to.
    Unready,
    /// The cluster's disks have no room for it, whichever node is asked.
    Full,
    /// It can.
    Ready,
}

/// What a Helper node's last probes of its shards found.
#[derive(Default)]
pub(crate) struct ShardProbes {
    /// The position of the next shard to ask.
    next_shard: usize,
    failed_shards: BTreeSet<GroupId>,
}

/// A lane near this node that would take an upload, or else why there is none.
pub(crate) async fn lane_with_room(core: &Core, cache: &MetadataCache) -> Result<GroupId, Readiness> {
    let near = first_with_room(core, &cache.lanes).await;
    if near != Err(Readiness::Full) {
        return near;
    }
    let far = Vec::from_iter(cache.metadata.placement.lanes().filter(|lane| !cache.lanes.contains(lane)));
    let sample = Vec::from_iter(far.iter().copied().step_by(far.len().div_ceil(FAR_LANES_A_PROBE).max(1)));
    Err(if first_with_room(core, &sample).await.is_ok() { Readiness::Unready } else { Readiness::Full })
}

/// The first of `lanes` to say that it has room, or else the best that any of them said.
async fn first_with_room(core: &Core, lanes: &[GroupId]) -> Result<GroupId, Readiness> {
    let ask = |(place, lane): (u32, GroupId)| async move {
        let delay = NEXT_LANE_AFTER * place;
        sleep(delay).await;
        (lane, probe(core, lane, Need::AboveReserve, delay).await)
    };
    let mut answers: FuturesUnordered<_> = (0..).zip(lanes.iter().copied()).map(ask).collect();
    let mut best = Readiness::Unready;
    while let Some((lane, answer)) = answers.next().await {
        if answer == Readiness::Ready {
            return Ok(lane);
        }
        best = best.max(answer);
    }
    Err(best)
}

/// Whether `lane` says that its disks are down to their reserve.
pub(crate) async fn is_at_reserve(core: &Core, lane: GroupId) -> bool {
    let query = ReadFormat.encode().into();
    let answer = core.env.groups.probe(lane, Need::AboveReserve, query, PROBE_TIMEOUT).await;
    answer.is_err_and(|error| TransientError::Group { group: lane, error }.is_lack_of_room())
}

/// Whether `group` would take an entry with this `need`. `spent` is the part of the timeout that has already
/// passed.
async fn probe(core: &Core, group: GroupId, need: Need, spent: Duration) -> Readiness {
    let timeout = PROBE_TIMEOUT.saturating_sub(spent);
    match core.env.groups.probe(group, need, ReadFormat.encode().into(), timeout).await {
        Ok(_) => Readiness::Ready,
        Err(GroupError::Refused(cause)) if cause == NO_ROOM => Readiness::Full,
        Err(_) => Readiness::Unready,
    }
}

impl ShardProbes {
    /// Whether every shard is believed to take entries. A large cluster has too many to ask each time, so each call
    /// asks a few, and all that failed before. One full shard stops the jobs of every node alike.
    pub(crate) async fn readiness(&mut self, core: &Core, cache: &MetadataCache) -> Readiness {
        let shards = &cache.metadata.placement.shards;
        let in_turn = shards.iter().cycle().skip(self.next_shard).take(SHARDS_A_PROBE);
        let failed_before = self.failed_shards.iter().filter(|shard| shards.contains(shard));
        let asked: BTreeSet<GroupId> = in_turn.chain(failed_before).copied().collect();
        let ask = |shard| async move { (shard, probe(core, shard, Need::NotFull, Duration::ZERO).await) };
        let mut failed = futures::future::join_all(asked.into_iter().map(ask)).await;
        failed.retain(|&(_, answer)| answer != Readiness::Ready);
        self.next_shard = (self.next_shard + SHARDS_A_PROBE) % shards.len();
        self.failed_shards = failed.iter().map(|&(shard, _)| shard).collect();
        failed.iter().map(|&(_, answer)| answer).max().unwrap_or(Readiness::Ready)
    }
}
