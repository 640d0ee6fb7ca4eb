//! Which entries must leave a disk's reserve alone, and whether this node can get its work into the groups.

use std::{collections::BTreeSet, time::Duration};

use dap::Role;
use futures::{StreamExt, stream::FuturesUnordered};
use state::{
    GroupId, GroupKind, Request, Several,
    aggregates::ReadRevisions,
    lane::Store,
    shard::{Claims, Commit},
};
use tokio::time::{Instant, sleep};

use crate::{
    MetadataCache, Node, TransientError,
    env::{Entry, GroupError, NO_ROOM, Need},
};

/// How long a group has to answer a probe. It outlasts an election, and is less than haproxy's usual 2 s.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a verdict is reused, so that many health checks cost no more than a few.
const VERDICT_LASTS: Duration = Duration::from_millis(250);
/// How long a lane has to answer before the next is asked too. So a healthy cluster is asked once.
const NEXT_LANE_AFTER: Duration = Duration::from_millis(15);
/// How many shards a Helper node asks in turn each time, besides those that failed last time.
const SHARDS_A_PROBE: usize = 3;

/// What an entry for `group` demands of that group's disks. Entries that drain a backlog demand nothing.
pub fn need_of(role: Role, group: GroupId, entry: &Entry) -> Option<Need> {
    let command = &entry.command;
    match group.kind() {
        GroupKind::Lane if Store::is(command) => Some(Need::AboveReserve),
        // Stuck reports are copied to the end of the log to free what lies behind them, so they may use the reserve.
        GroupKind::Lane if !entry.body.is_empty() => Some(Need::NotFull),
        // Jobs fill a Helper's disks, and only the watermark's entries empty them.
        GroupKind::Shard if role == Role::Helper => {
            (Claims::is(command) || Commit::is(command) || Several::is(command)).then_some(Need::NotFull)
        }
        _ => None,
    }
}

impl TransientError {
    /// Whether a group refused an entry because its disks do not meet the entry's need.
    pub(crate) fn is_lack_of_room(&self) -> bool {
        matches!(self, Self::Group { error: GroupError::Refused(cause), .. } if cause == NO_ROOM)
    }
}

/// What the last probes found.
#[derive(Default)]
pub(crate) struct Probes {
    verdict: Option<(bool, Instant)>,
    /// The position of the next shard to ask.
    next_shard: usize,
    failed_shards: BTreeSet<GroupId>,
}

impl Node {
    /// Whether this node can now get an upload into a lane or, on a Helper, a job into the shards.
    ///
    /// It asks the groups' leaders, and writes nothing. So the answer changes without any traffic.
    pub async fn can_take_work(&self) -> bool {
        let Some(cache) = self.cache().filter(|_| self.is_ready()) else { return false };
        let asked = Instant::now();
        let mut probes = self.probes.lock().await;
        if let Some((verdict, _)) = probes.verdict.filter(|(_, reached)| asked < *reached + VERDICT_LASTS) {
            return verdict;
        }
        let verdict = match cache.role() {
            // Under overload a probe can be slow, though uploads still succeed.
            Role::Leader => {
                self.intake.has_stored_within(VERDICT_LASTS) || self.any_lane_has_room(&cache).await
            }
            Role::Helper => self.shards_have_room(&cache, &mut probes).await,
        };
        probes.verdict = Some((verdict, Instant::now()));
        verdict
    }

    async fn any_lane_has_room(&self, cache: &MetadataCache) -> bool {
        let ask = |(place, lane): (u32, GroupId)| async move {
            let delay = NEXT_LANE_AFTER * place;
            sleep(delay).await;
            self.probe(lane, Need::AboveReserve, delay).await.then_some(lane)
        };
        let mut answers: FuturesUnordered<_> = (0..).zip(cache.lanes.clone()).map(ask).collect();
        while let Some(answer) = answers.next().await {
            if let Some(lane) = answer {
                self.intake.note_room_in(lane);
                return true;
            }
        }
        false
    }

    /// A job needs every shard. A large cluster has too many to ask each time, so they take turns.
    async fn shards_have_room(&self, cache: &MetadataCache, probes: &mut Probes) -> bool {
        let shards = &cache.metadata.placement.shards;
        let in_turn = shards.iter().cycle().skip(probes.next_shard).take(SHARDS_A_PROBE);
        let failed_before = probes.failed_shards.iter().filter(|shard| shards.contains(shard));
        let asked: BTreeSet<GroupId> = in_turn.chain(failed_before).copied().collect();
        let ask =
            |shard| async move { (!self.probe(shard, Need::NotFull, Duration::ZERO).await).then_some(shard) };
        let failed = futures::future::join_all(asked.into_iter().map(ask)).await;
        probes.next_shard = (probes.next_shard + SHARDS_A_PROBE) % shards.len();
        probes.failed_shards = failed.into_iter().flatten().collect();
        probes.failed_shards.is_empty()
    }

    /// `spent` is the part of the timeout that has already passed.
    async fn probe(&self, group: GroupId, need: Need, spent: Duration) -> bool {
        let timeout = PROBE_TIMEOUT.saturating_sub(spent);
        self.env.groups.probe(group, need, ReadRevisions.encode().into(), timeout).await.is_ok()
    }
}
