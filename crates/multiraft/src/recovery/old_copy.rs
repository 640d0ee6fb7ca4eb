//! A node whose data directory is an old copy holds all of its replicas back, until it knows that nothing is lost.
//!
//! Only the replicas that have written since the copy are behind their marks or the witness. If no other disk has what they lack,
//! the operator must put the newest disks back. But if the other groups had gone on meanwhile, even by an election, those disks
//! would be old copies in their turn. So no replica on the node starts Raft, and no recovery of another group takes its answer,
//! until each replica that is behind has seen its committed entries in some member's log. Only a replica that the operator has
//! forced goes on, since that gives the newest disks up.

use std::collections::BTreeSet;

use futures::future::join_all;

use super::survey::Survey;
use crate::api::GroupId;
use crate::message::Hold;
use crate::replica::{Context, Replica, SlotState};

/// How long each member has to answer.
const ANSWER_TICKS: u32 = 30;
/// The pause between two rounds of asking.
const RETRY_TICKS: u32 = 2;

/// Keeps [`Context::behind`] up to date until it is empty. Call it once every replica on disk has had its first try at opening.
pub(crate) async fn check(context: &Context) {
    let behind = context.replicas.all_open().into_iter().filter(|replica| replica.has_gone_back());
    let mut behind = BTreeSet::from_iter(behind.map(|replica| replica.group));
    if !behind.is_empty() {
        tracing::warn!(
            ?behind,
            "this disk is an old copy: every group waits until others have what these lack"
        );
    }
    context.behind.send_replace(Some(behind.clone()));
    while !behind.is_empty() {
        let unless_safe = async |group| (!is_safe(context, group).await).then_some(group);
        behind = join_all(behind.iter().copied().map(&unless_safe)).await.into_iter().flatten().collect();
        context.behind.send_replace(Some(behind.clone()));
        for replica in context.replicas.all_open() {
            replica.note_old_disk(context.node, hold(context, replica.group) == Some(Hold::OldDisks));
        }
        context.directory.request_refresh();
        context.timing.sleep(RETRY_TICKS).await;
    }
}

/// Whether the group is known to need no newer copy of this disk.
async fn is_safe(context: &Context, group: GroupId) -> bool {
    match context.replicas.state(group) {
        Some(SlotState::Open(replica)) if replica.has_gone_back() => {
            let directory = context.directory.get();
            let timeout = ANSWER_TICKS * context.timing.tick;
            let survey = Survey::take(context, group, directory.wanted(group), timeout).await;
            // Its own inquiry may never say so, since that can need the directory's source, which is held back.
            replica.note_out_of_reach(survey.missing().is_some() && survey.is_complete(&directory.removed));
            survey.covers_losses(&directory.removed)
        }
        Some(SlotState::Closed) => false,
        _ => true,
    }
}

/// Whether this node's replica of `group` is held back for the sake of other groups. One that is behind tells of that itself.
pub(crate) fn hold(context: &Context, group: GroupId) -> Option<Hold> {
    let Some(behind) = context.behind.borrow().clone() else { return Some(Hold::InDoubt) };
    let has_halted = |&other: &GroupId| context.replicas.get(other).is_ok_and(|it| it.is_out_of_reach());
    let hold = if behind.iter().any(has_halted) { Hold::OldDisks } else { Hold::InDoubt };
    let is_forced = context.replicas.get(group).is_ok_and(|it| it.is_sole_voter());
    (!behind.is_empty() && !behind.contains(&group) && !is_forced).then_some(hold)
}

/// Returns once the replica may start Raft.
pub(crate) async fn wait_for_release(context: &Context, replica: &Replica) {
    let is_forced = replica.is_sole_voter();
    let releases = |behind: &BTreeSet<_>| is_forced || behind.is_empty();
    _ = context.behind.subscribe().wait_for(|behind| behind.as_ref().is_some_and(releases)).await;
}
