//! Readiness probes: whether this node could now get its work into the groups.
//!
//! A probe is a read that the group's leader answers only if it would take an entry. A Leader node needs any one
//! lane near it, and a Helper node needs every shard.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use state::{GroupId, Request, aggregates::ReadRevisions};
use tokio::time::sleep;

use crate::{
    core::{Core, metadata::MetadataCache},
    env::Need,
};

/// How long a group has to answer a probe. It outlasts an election, and is less than haproxy's usual 2 s.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a verdict is reused, so that many health checks cost no more than a few.
pub(crate) const VERDICT_LASTS: Duration = Duration::from_millis(250);
/// How long a lane has to answer before the next is asked too. So a healthy cluster is asked once.
const NEXT_LANE_AFTER: Duration = Duration::from_millis(15);
/// How many shards a Helper node asks each time, round robin, besides those that failed last time.
const SHARDS_A_PROBE: usize = 3;

/// What a Helper node's last probes of its shards found.
#[derive(Default)]
pub(crate) struct ShardProbes {
    /// The position of the next shard to ask.
    next_shard: usize,
    failed_shards: BTreeSet<GroupId>,
}

/// A lane near this node that would take an upload, if there is one.
pub(crate) async fn lane_with_room(core: &Core, cache: &MetadataCache) -> Option<GroupId> {
    let ask = |(place, lane): (u32, GroupId)| async move {
        let delay = NEXT_LANE_AFTER * place;
        sleep(delay).await;
        probe(core, lane, Need::AboveReserve, delay).await.then_some(lane)
    };
    let mut answers: FuturesUnordered<_> = (0..).zip(cache.lanes.clone()).map(ask).collect();
    while let Some(answer) = answers.next().await {
        if answer.is_some() {
            return answer;
        }
    }
    None
}

/// Whether `group` would take an entry with this `need`. `spent` is the part of the timeout that has already
/// passed.
async fn probe(core: &Core, group: GroupId, need: Need, spent: Duration) -> bool {
    let timeout = PROBE_TIMEOUT.saturating_sub(spent);
    core.env.groups.probe(group, need, ReadRevisions.encode().into(), timeout).await.is_ok()
}

impl ShardProbes {
    /// Whether every shard is believed to take entries. A large cluster has too many to ask each time, so each call
    /// asks a few, and all that failed before.
    pub(crate) async fn all_have_room(&mut self, core: &Core, cache: &MetadataCache) -> bool {
        let shards = &cache.metadata.placement.shards;
        let in_turn = shards.iter().cycle().skip(self.next_shard).take(SHARDS_A_PROBE);
        let failed_before = self.failed_shards.iter().filter(|shard| shards.contains(shard));
        let asked: BTreeSet<GroupId> = in_turn.chain(failed_before).copied().collect();
        let ask = |shard| async move {
            (!probe(core, shard, Need::NotFull, Duration::ZERO).await).then_some(shard)
        };
        let failed = futures::future::join_all(asked.into_iter().map(ask)).await;
        self.next_shard = (self.next_shard + SHARDS_A_PROBE) % shards.len();
        self.failed_shards = failed.into_iter().flatten().collect();
        self.failed_shards.is_empty()
    }
}
