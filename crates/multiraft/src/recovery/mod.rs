//! Recovery: how a replica rejoins its group when its disk may be an old copy.
//!
//! Raft assumes that a replica never forgets a vote or an acknowledged entry. A restored disk has forgotten
//! some, and looks valid from inside. So every start without a matching mark, such as one after a reboot, is
//! a recovery:
//!
//! 1. The replica takes no part until every other member of the newest membership that it can find has told
//!    it their term and log position, in two rounds. `inquiry` decides when it has heard enough, and who is excused.
//! 2. It adopts the highest term, and never votes in it.
//! 3. Until its own synced log reaches the highest position, it acknowledges entries, but never stands for
//!    election and backs no candidate who is behind that position. If only a member that cannot write has
//!    that, it gets there by `borrowing`.
//!
//! If marks show that the highest position is on no disk, that never happens, and the group stays down. `old_copy` then keeps
//! the other groups of those nodes down too.
//! `sole_voter` holds the operator's last resort, for when the others are gone for good, and `survivors`
//! checks that it is used on the right replica. `overruled` halts the group if that turns out to have been the wrong one,
//! or to have left a node `forgotten`. `fork` halts a group in which an old disk has gone unnoticed, and has undone a commit.

pub(crate) mod borrowing;
pub(crate) mod forgotten;
pub(crate) mod fork;
mod inquiry;
pub(crate) mod old_copy;
pub(crate) mod overruled;
pub(crate) mod sole_voter;
pub(crate) mod survey;
pub(crate) mod survivors;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures::future::join_all;
use inquiry::{Inquiry, Round, Target, Verdict};

use crate::api::{Directory, GroupId, NodeId};
use crate::disk::files;
use crate::log::Store;
use crate::message::{self, Hold, RecoveryStatus, Refusal, Request};
use crate::net::{ConnectionClass, Packet};
use crate::raft::{LogId, ReplicaId, Vote};
use crate::replica::{Context, Phase, Replica};

/// A replica that is catching up asks afresh when it has heard no leader for this long.
const LEADERLESS_TICKS: u32 = 15;
/// The pause after a round that lacked answers.
const RETRY_TICKS: u32 = 2;
/// An inquiry that is stuck says what it waits for once in this many rounds.
const ROUNDS_PER_WARNING: u32 = 50;

/// The first half, before Raft starts: asks the others, and adopts their term.
pub(crate) async fn begin(context: &Context, replica: &Replica) -> io::Result<()> {
    tracing::info!(group = %replica.group, "no mark vouches for this disk: asking the other members");
    context.directory.request_refresh();
    let (target, answerers) = inquire(context, replica).await;
    if let Some(vote) = spent_vote(replica.log.position().vote, target.term) {
        replica.log.save_vote(vote).await?;
    }
    borrowing::borrow(context, replica, target.position, &answerers).await?;
    aim_at(replica, &target);
    Ok(())
}

/// The vote to store so that no candidate is backed in `learnt_term` or in that of `own`, unless `own` sees to that.
///
/// Raft would vote again for the same candidate. But that may by now be an earlier incarnation, which a reboot has made this
/// replica forget, and which would lead the term a second time.
fn spent_vote(own: Option<Vote>, learnt_term: u64) -> Option<Vote> {
    let own = own.unwrap_or(Vote::new(0, ReplicaId::NOBODY));
    let spent = Vote::new(learnt_term.max(own.leader_id.term), ReplicaId::NOBODY);
    if own >= spent { None } else { Some(spent) }
}

fn aim_at(replica: &Replica, target: &Target) {
    let phase = if target.is_out_of_reach { Phase::OutOfReach } else { Phase::CatchingUp };
    replica.set_phase(phase(target.position));
}

/// The second half, beside Raft: waits until the log has caught up, and then writes the mark. Returns false
/// if Raft must start again, to adopt a higher term or to borrow entries.
pub(crate) async fn finish(context: &Context, replica: &Replica) -> io::Result<bool> {
    let mut ask_at = LEADERLESS_TICKS;
    loop {
        tokio::select! {
            () = catch_up(context, replica) => break,
            (target, answerers) = inquire_when_leaderless(context, replica, ask_at) => {
                if target.term > replica.term() || borrowing::is_on_offer(context, replica, target.position, &answerers).await {
                    return Ok(false);
                }
                aim_at(replica, &target);
                ask_at = replica.silent_ticks() + LEADERLESS_TICKS;
            }
        }
    }
    replica.log.write(Store::start_marking).await?;
    replica.set_phase(Phase::Recovered);
    tracing::info!(group = %replica.group, "recovered");
    Ok(true)
}

async fn catch_up(context: &Context, replica: &Replica) {
    while replica.is_behind_target(replica.log.position().synced) {
        tokio::time::sleep(context.timing.tick / 2).await;
    }
}

/// Asks afresh once no leader has been heard for `ask_at` ticks. The position that was learnt may have been
/// uncommitted, and since cut off everywhere.
async fn inquire_when_leaderless(
    context: &Context,
    replica: &Replica,
    mut ask_at: u32,
) -> (Target, Vec<NodeId>) {
    while replica.silent_ticks() < ask_at {
        if replica.leader().is_some() {
            ask_at = LEADERLESS_TICKS;
        }
        tokio::time::sleep(context.timing.tick).await;
    }
    inquire(context, replica).await
}

/// Asks in rounds until the answers suffice. Also returns who answered the last round.
async fn inquire(context: &Context, replica: &Replica) -> (Target, Vec<NodeId>) {
    let group = replica.group;
    let mut inquiry = Inquiry::new(replica.group, replica.recovery_status());
    let mut failed_rounds = 0_u32;
    loop {
        let mut asked = inquiry.to_ask(usable_directory(context, group).as_deref());
        asked.extend(context.directory.get().wanted(group));
        asked.extend(replica.callers());
        asked.remove(&context.node);
        if failed_rounds == 0 {
            // Each round would otherwise wait for the calls to them to time out.
            asked = &asked - &inquiry.excused();
        }
        let round = ask_all(context, group, &asked).await;
        let answerers = Vec::from_iter(round.keys().copied());
        asked.retain(|other| !round.contains_key(other));
        let directory = usable_directory(context, group);
        inquiry.witnessed.clone_from(&replica.witnessed.lock());
        match inquiry.take(round, directory.as_deref()) {
            Verdict::Done(target) => {
                replica.waits_for.lock().clear();
                return (target, answerers);
            }
            Verdict::AskAgain => {}
            Verdict::Incomplete => {
                failed_rounds += 1;
                *replica.waits_for.lock() = asked.iter().copied().collect();
                if failed_rounds.is_multiple_of(ROUNDS_PER_WARNING) {
                    let has_directory = directory.is_some();
                    tracing::warn!(%group, silent = ?asked, has_directory, "a recovery is still waiting");
                }
                context.directory.request_refresh();
                tokio::time::sleep(RETRY_TICKS * context.timing.tick).await;
            }
        }
    }
}

/// The directory, if a recovery may rely on it. That takes a fresh one, except for the group that is its
/// source. That group has to make do with the newest that its answerers hold.
fn usable_directory(context: &Context, group: GroupId) -> Option<Arc<Directory>> {
    let is_fresh = context.directory.is_fresh();
    Some(context.directory.get()).filter(|directory| is_fresh || directory.source == Some(group))
}

/// Asks one round. A node that was removed from the cluster will never answer, and counts as empty.
async fn ask_all(context: &Context, group: GroupId, asked: &BTreeSet<NodeId>) -> Round {
    let removed = asked & &context.directory.get().removed;
    let answers =
        join_all(asked.difference(&removed).map(|&other| ask(context, group, other, &removed))).await;
    answers.into_iter().flatten().chain(removed.iter().map(|&node| (node, None))).collect()
}

/// One node's part of a [`Round`], or `None` if it gave no answer.
///
/// A `removed` node may still run, and count a vote or an acknowledgement that the asker has forgotten. To use that,
/// it needs another's too. So only a node that has already shut it out is asked.
pub(crate) async fn ask(
    context: &Context,
    group: GroupId,
    other: NodeId,
    removed: &BTreeSet<NodeId>,
) -> Option<(NodeId, Option<RecoveryStatus>)> {
    let their_directory =
        async || message::call::<Directory>(&context.net, other, &Request::Directory).await.ok();
    if !removed.is_empty() && !their_directory().await?.removed.is_superset(removed) {
        return None;
    }
    let status = match status_of(context, other, group).await {
        Ok(status) if status.hold.is_some() => return None,
        Ok(status) => Some(status),
        Err(Refusal::Empty) => None,
        Err(_) => return None,
    };
    // A node deletes its replica only under a directory that says where the group went. And a learner may have been
    // removed, which this disk may have forgotten.
    let has_learners =
        |it: &RecoveryStatus| it.membership.membership().non_write_voter_ids().next().is_some();
    if context.directory.get().source == Some(group) || status.as_ref().is_some_and(has_learners) {
        context.set_directory(their_directory().await?);
    }
    Some((other, status))
}

/// Asks `node`, which may be this one, where its replica of `group` stands.
pub(crate) async fn status_of(
    context: &Context,
    node: NodeId,
    group: GroupId,
) -> Result<RecoveryStatus, Refusal> {
    if node == context.node {
        return Ok(context.replicas.get(group)?.answer_inquiry(context.node));
    }
    let request = Request::RecoveryStatus { group, asker: context.node };
    let Ok(own) = context.replicas.get(group) else {
        return message::call(&context.net, node, &request).await;
    };
    let request = Packet::new(&(request, &*own.incarnations.known()), Vec::new());
    let reply = context.net.call(node, ConnectionClass::Urgent, request).await;
    let status: Result<RecoveryStatus, _> =
        reply.as_ref().map_err(|&it| it.into()).and_then(message::decode_reply);
    own.note_old_disk(node, status.as_ref().is_ok_and(|it| it.hold == Some(Hold::OldDisks)));
    let reply = reply?;
    own.hear_incarnations(reply.blobs.first().map_or(&[], |known| known))?;
    if let Some(witnessed) = reply.blobs.get(1) {
        let witnessed: Vec<(ReplicaId, LogId)> =
            files::decode(witnessed).map_err(|_| Refusal::Unavailable)?;
        own.witnessed.lock().extend(witnessed);
    }
    status
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Raft takes a request whose vote is at least the stored one.
    #[test]
    fn a_recovery_repeats_no_vote_but_still_follows_the_terms_leader() {
        let other = ReplicaId { node: NodeId(2), nonce: 1 };
        let (candidate, leader) = (Vote::new(5, other), Vote::new_committed(5, other));
        for (own, learnt_term) in [(None, 5), (Some(candidate), 4), (Some(candidate), 5), (Some(leader), 5)] {
            let stored = spent_vote(own, learnt_term).or(own).unwrap();
            assert_eq!([candidate, leader, Vote::new(6, other)].map(|it| it >= stored), [false, true, true]);
        }
        assert_eq!([spent_vote(Some(leader), 5), spent_vote(None, 0)], [None, None]);
    }
}
