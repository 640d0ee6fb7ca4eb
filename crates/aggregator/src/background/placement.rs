//! What control's leader does for the whole cluster: it places groups on the members that answer.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use state::{
    Capability, GroupId, NodeId,
    control::{Arrange, ArrangeAroundControl, BeginEra, ClusterMetadata, Placement},
};
use tokio::time::sleep;

use super::{detector::FailureDetector, numbers};
use crate::{core::Core, era, error::TransientError, failure_watch::FailureWatch};

/// The time between two rounds while groups are being founded or moved.
const BUSY_ROUND: Duration = Duration::from_secs(1);
/// The time between two rounds otherwise.
const IDLE_ROUND: Duration = Duration::from_secs(3);
/// A spare has nothing else to do, so it takes a silent member's place this many times sooner than another node would.
const SPARE_SOONER_BY: u32 = 20;
/// But no sooner than this, unless `replace_after_secs` is less. So a restart or a quick reboot moves nothing.
const SPARE_AFTER_AT_LEAST: Duration = Duration::from_secs(30);
/// How long a group's replicas have to say whether it is up.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// Proposes a new placement whenever the members or their health call for one.
pub(super) async fn arrange(core: Arc<Core>) {
    let mut detector = FailureDetector::default();
    let mut watch = FailureWatch::new(&core, "place groups");
    loop {
        let is_busy = watch.note(arrange_once(&core, &mut detector).await).unwrap_or(false);
        let usual = if is_busy { BUSY_ROUND } else { IDLE_ROUND };
        sleep(if core.is_ready() { usual } else { core.settings.tick() }).await;
    }
}

/// Returns whether groups are being founded or moved.
async fn arrange_once(core: &Core, detector: &mut FailureDetector) -> Result<bool, TransientError> {
    let cache = core.refresh().await?;
    let due = era::due(core, &cache.metadata).await?;
    if let Some(era) = due.filter(|_| cache.metadata.format.has(Capability::Mending)) {
        core.propose(GroupId::CONTROL, &BeginEra(era)).await?;
        return era::date(core, &core.refresh().await?.metadata).await.map(|()| true);
    }
    // Replacing a voter may be what ends a dispute about the time. The next round tries again.
    _ = era::date(core, &cache.metadata).await;
    let now = core.now().ok_or(TransientError::Starting)?;
    detector.poll(core, &cache.metadata).await;
    let replace_after = Duration::from_secs(core.settings.replace_after_secs.into());
    let spare_after = (replace_after / SPARE_SOONER_BY).max(SPARE_AFTER_AT_LEAST);
    let overdue = detector.silent_for(spare_after.min(replace_after));
    let overdue = replaceable(core, &cache.metadata.placement, overdue).await;
    let mut command = Arrange {
        now,
        silent: detector.silent_for(Duration::ZERO),
        lost: &overdue & &detector.silent_for(replace_after),
    };
    let may_move_control = may_move_control(core, &cache.metadata, &command.silent);
    pass_over_distant_spares(&cache.metadata, &mut command, detector);
    replace_by_spares(&cache.metadata, &mut command, may_move_control, overdue);
    if cache.is_ready
        && adds_groups(&cache.metadata, &command)
        && (due.is_some() || numbers::free_next_group_ids(core, &cache.metadata).await.is_err())
    {
        hold_back_new_groups(&cache.metadata, &mut command);
    }
    let next = Placement::arranged(&cache.metadata, &command, may_move_control);
    if next != cache.metadata.placement {
        if may_move_control {
            core.propose(GroupId::CONTROL, &command).await?;
        } else {
            core.propose(GroupId::CONTROL, &ArrangeAroundControl(command)).await?;
        }
    }
    Ok(!next.is_steady())
}

/// Whether control could carry out another move. It cannot once a vote has left a `silent` node, or is leaving one, until that
/// node is back or removed. But a move toward a node that is now draining may never end, so it can be called off.
fn may_move_control(core: &Core, metadata: &ClusterMetadata, silent: &BTreeSet<NodeId>) -> bool {
    let (placed, voters) =
        (metadata.placement.nodes(GroupId::CONTROL), core.env.groups.voters(GroupId::CONTROL));
    let mut earlier = voters.iter().copied().chain(core.env.groups.awaited_by_control());
    !metadata.format.has(Capability::Mending)
        || !earlier.any(|id| silent.contains(&id) && !placed.contains(&id))
        || placed.iter().any(|id| !voters.contains(id) && metadata.placement.draining.contains(id))
}

/// Calls distant spares silent while there is a near one. If they are enough to make a triple, all are needed.
fn pass_over_distant_spares(metadata: &ClusterMetadata, command: &mut Arrange, detector: &FailureDetector) {
    let (distant, near): (Vec<_>, Vec<_>) =
        spares(metadata, command).partition(|&id| detector.is_distant(id));
    if !near.is_empty() && near.len() + distant.len() < metadata.copies.count() {
        command.silent.extend(distant);
    }
}

/// The members that answer, are not draining, and are in no triple.
fn spares(metadata: &ClusterMetadata, command: &Arrange) -> impl Iterator<Item = NodeId> {
    let placement = &metadata.placement;
    let is_free = |id: &NodeId| !placement.draining.contains(id) && !command.silent.contains(id);
    metadata.members.keys().copied().filter(is_free).filter(|&id| !placement.is_placed(id))
}

fn adds_groups(metadata: &ClusterMetadata, command: &Arrange) -> bool {
    let next = Placement::arranged(metadata, command, true);
    next.groups.keys().any(|id| !metadata.placement.groups.contains_key(id))
}

/// Calls spares silent until they no longer make a triple, whose groups might get the IDs of forgotten ones.
fn hold_back_new_groups(metadata: &ClusterMetadata, command: &mut Arrange) {
    let placement = &metadata.placement;
    for &spare in metadata.members.keys().rev().filter(|&&id| !placement.is_placed(id)) {
        if !adds_groups(metadata, command) {
            break;
        }
        command.silent.insert(spare);
    }
}

/// Those of the `silent` members whose groups could move.
///
/// A group with no quorum cannot. Ordering it to would only unsettle it, so that its recovery had to hear from every
/// node of the cluster, and it would move for nothing once its own nodes were back.
async fn replaceable(core: &Core, placement: &Placement, silent: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let is_up = |group| async move { !core.env.groups.voters_if_up(group, ANSWER_WITHIN).await.is_empty() };
    let judge = |id| async move {
        let groups = Vec::from_iter(placement.settled_on(id));
        (groups.is_empty() || join_all(groups.into_iter().map(is_up)).await.contains(&true)).then_some(id)
    };
    join_all(silent.into_iter().map(judge)).await.into_iter().flatten().collect()
}

/// Also calls those of the `overdue` members lost whose places would go to spares.
///
/// While a voter is missing, one more fault stops its groups. So the wait for it should be short where that is cheap.
fn replace_by_spares(
    metadata: &ClusterMetadata,
    command: &mut Arrange,
    may_move_control: bool,
    overdue: BTreeSet<NodeId>,
) {
    let placement = &metadata.placement;
    let mut candidates = Vec::from_iter(overdue.difference(&command.lost).copied());
    candidates.retain(|&id| placement.is_placed(id));
    if candidates.is_empty() {
        return;
    }
    let spares = Vec::from_iter(spares(metadata, command));
    let spares_left = |command: &Arrange| {
        let next = Placement::arranged(metadata, command, may_move_control);
        spares.iter().filter(|&&id| !next.is_placed(id)).count()
    };
    let mut left = spares_left(command);
    for id in candidates {
        if left == 0 {
            break;
        }
        command.lost.insert(id);
        match spares_left(command) {
            fewer if fewer < left => left = fewer,
            _ => _ = command.lost.remove(&id),
        }
    }
}
