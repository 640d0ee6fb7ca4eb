//! Reconciliation: a leader moves its group's membership toward the directory, one committed step at a time.
//!
//! 1. A wanted node with no member gets a new, empty learner.
//! 2. A learner that has caught up is promoted, in place of one unwanted voter if the group is full. So a
//!    group has at most four voters, counting both halves of a joint membership. It never shrinks: a
//!    directory that wants fewer is from before the group grew.
//! 3. The demoted voter stays as a learner, since it may not know of its demotion, and recoveries must ask
//!    it.
//! 4. The same membership is committed once more. Once *every* voter holds that entry, unwanted learners are
//!    dropped, and may delete their data. Any sooner, a lagging voter and one restored from an old copy could
//!    hear "empty" from the third, and elect a leader under the old membership. A learner that is silent is
//!    dropped without that wait, since a voter that has rebooted could never catch up without its answer. The
//!    directory under which it later deletes its data then tells of the change.
//!
//! The leader also transfers the lead to the group's preferred node, and away from a disk that is out of
//! service or a node that is [sick](crate::health). And it notes each member's [`absence`].
//!
//! # The directory's source
//!
//! The group that holds the directory has one more rule: it moves a vote to another node only once every
//! voter from before its last move has confirmed that move.
//!
//! Other groups check a doubtful membership against a fresh directory, and this one cannot. Suppose that it
//! moved from nodes A, B and C to three others while A was down. A never hears that it was replaced, and
//! still trusts B and C. They are no longer members, so they could be wiped or restored from old copies
//! without that counting as a fault, and one of them would then elect a second leader with A.
//!
//! So the entry that moves a vote lists the earlier voters' nodes in each member's [`MemberInfo`], and the
//! leader takes them off the list as they confirm.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use openraft::{ChangeMembers, LogIdOptionExt};
use tokio_util::task::AbortOnDropHandle;

use super::liveness::Follower;
use super::{Context, Raft, Replica, absence};
use crate::api::NodeId;
use crate::message::{self, Request};
use crate::net::{ConnectionClass, Packet};
use crate::raft::{
    Change, LogId, MemberInfo, ReplicaId, StoredMembership, awaited, is_majority, is_quorum, members,
};

/// The preferred node gets the lead back once it has been fit for this many acks.
const STABLE_ACKS: u32 = 15;
/// A handover stops a group for six syncs or more. So it is not worth an even load while a sync takes longer than this.
const SLOW_SYNC_TICKS: u32 = 3;
/// How long to wait for a node to say whether it has deleted its replica. One that takes longer is asked
/// again at a later step.
const ANSWER_TICKS: u32 = 2;
/// How often a leader with nothing to do looks again, unless it is prompted.
const IDLE_TICKS: u32 = 20;
/// A follower that lacks more than this many entries is busy catching up.
const FAR_BEHIND: u64 = 50;
/// An excuse begins this much before its limit, unless that is short. Noticing the silence, the next look and two commits all
/// take time.
const EXCUSE_EARLY_TICKS: u32 = 50;

/// What the task remembers from one step to the next.
struct Reconciler<'a> {
    context: &'a Context,
    replica: &'a Replica,
    raft: &'a Raft,
    /// What this replica had applied a step ago. A follower that is this far has caught up.
    recent: Option<LogId>,
    /// The entry that committed the membership once more.
    repeated: Option<LogId>,
    /// The orders to make a learner that have yet to be answered. A node carries them out in turn, and each undoes the
    /// one before. So none is repeated for being late, or a slow disk would never catch up.
    orders: BTreeMap<NodeId, AbortOnDropHandle<Option<ReplicaId>>>,
}

/// The group as the leader sees it at one step.
struct Observation {
    stored: StoredMembership,
    voters: BTreeSet<ReplicaId>,
    wanted: Vec<NodeId>,
    followers: Vec<Follower>,
}

/// Reconciles whenever this replica leads. It returns only if the replica must recover again.
pub(crate) async fn run(context: &Context, replica: &Replica, raft: &Raft) {
    let mut reconciler =
        Reconciler { context, replica, raft, recent: None, repeated: None, orders: BTreeMap::new() };
    loop {
        let is_busy = replica.leader() == Some(context.node) && reconciler.step().await;
        reconciler.recent = replica.applier.applied();
        if is_busy {
            tokio::time::sleep(replica.timing.tick / 2).await;
        } else {
            reconciler.orders.clear();
            if replica.leader().is_none() && absence::poll_voters(context, replica).await {
                return;
            }
            _ = tokio::time::timeout_at(replica.timing.after(IDLE_TICKS), replica.reconcile.notified()).await;
        }
    }
}

impl Reconciler<'_> {
    /// Makes at most one change. Returns whether there is more to do.
    async fn step(&mut self) -> bool {
        if !self.replica.is_leading() {
            return true;
        }
        let stored = self.replica.log.membership();
        let followers = self.replica.followers(self.raft);
        // The ticker has yet to see a new member.
        if members(stored.membership())
            .any(|id| id != self.replica.id && followers.iter().all(|one| one.id != id))
        {
            return true;
        }
        let halves = stored.membership().get_joint_config();
        let voters = halves.last().cloned().unwrap_or_default();
        if halves.len() > 1 {
            self.change(&stored, ChangeMembers::ReplaceAllVoters(voters)).await;
            return true;
        }
        let directory = self.context.directory.get();
        let wanted = directory.wanted(self.replica.group).to_vec();
        let group = Observation { stored, voters, wanted, followers };
        if let Some(change) = self.next_presences(&group) {
            self.change(&group.stored, change).await;
            return true;
        } else if let Some(transferee) = self.transferee(&group) {
            self.replica.resign(self.context, self.raft, transferee);
        } else if !self.replica.is_trusted() {
            return true;
        } else if group.wanted.is_empty() {
            return false;
        } else if let Some(change) =
            record_confirmations(self.context, self.replica, &group.stored, &group.followers).await
        {
            self.change(&group.stored, change).await;
            return true;
        } else if let Some(voters) = self.next_voters(&group) {
            tracing::info!(group = %self.replica.group, ?voters, "changing voters");
            let nodes = |voters: &BTreeSet<ReplicaId>| BTreeSet::from_iter(voters.iter().map(|id| id.node));
            let is_paced = directory.source == Some(self.replica.group)
                && !nodes(&group.voters).is_subset(&nodes(&voters));
            let record = is_paced.then(|| set_awaited(&group.stored, nodes(&group.voters)));
            let changes = record.into_iter().chain([ChangeMembers::ReplaceAllVoters(voters)]);
            self.change(&group.stored, ChangeMembers::Batch(changes.collect())).await;
        } else if !self.add_learner(&group).await {
            self.drop_learners(&group).await;
        }
        !group.is_as_wanted(self.context.node)
    }

    /// The change that takes each silent member a step toward being excused, and each that answers a step back.
    fn next_presences(&self, group: &Observation) -> Option<Change> {
        let Context { disk, health, net, timing, .. } = self.context;
        let membership = group.stored.membership();
        let heard_of = |member: ReplicaId| {
            let heard = group.follower(member).map_or(absence::Heard::Lately, |one| one.heard);
            heard.given(health.lock().outage(member.node), timing.tick)
        };
        // A full voter counts if no entry that it might refuse lies before this change. It takes those that bring the absent one
        // back, or else makes way. One whose heartbeat hangs was fit when it last answered.
        let last = self.replica.log.position().last;
        let is_only_full = |one: &Follower| {
            one.alive && one.matched >= last && one.room.is_some_and(|room| room.is_only_full)
        };
        let is_fit = |id: &ReplicaId| {
            group.follower(*id).map_or(disk.works(), |one| one.fit_acks > 0 || is_only_full(one))
                && matches!(heard_of(*id), absence::Heard::Lately)
        };
        let head_start = EXCUSE_EARLY_TICKS * timing.tick;
        let patience = timing
            .excuse_after
            .map(|limit| if limit >= 2 * head_start { limit - head_start } else { limit })
            .filter(|_| net.required_format() >= absence::FORMAT && is_quorum(membership, is_fit));
        let changed = membership.nodes().filter_map(|(&member, info)| {
            let patience = patience.filter(|_| !health.lock().answers_only_others(member.node));
            let presence =
                Some(info.presence.next(heard_of(member), patience)).filter(|&next| next != info.presence)?;
            tracing::info!(group = %self.replica.group, %member, ?presence, "a member's presence changes");
            Some((member, MemberInfo { presence, ..info.clone() }))
        });
        Some(BTreeMap::from_iter(changed)).filter(|changed| !changed.is_empty()).map(ChangeMembers::SetNodes)
    }

    /// The voter that should have the lead instead of this replica, if one should and is ready.
    fn transferee(&self, group: &Observation) -> Option<ReplicaId> {
        let is_ready = |one: &&Follower| {
            let has_caught_up = one.matched >= self.recent && one.applied >= self.recent.index();
            group.voters.contains(&one.id)
                && one.fit_acks > 0
                && has_caught_up
                && !self.context.health.lock().is_unfit(one.id.node)
        };
        let mut ready = group.followers.iter().filter(is_ready).filter(|_| self.recent.is_some());
        let stands_back = |one: &Follower| self.context.health.lock().stands_back(one.id.node);
        let is_sick = self.context.health.lock().is_sick();
        // A full disk still drains a backlog, and no leader could take more unless the others have room without this one. A
        // handover would gain nothing, and on slow disks a full voter may win the election that follows, again and again.
        let disk = &self.context.disk;
        let has_room = |id: &ReplicaId| group.follower(*id).is_some_and(|one| one.fit_acks > 0);
        let must_go = is_sick
            || !disk.works()
            || (!disk.healthy() && is_quorum(group.stored.membership(), has_room))
            || !self.replica.is_trusted()
            || !group.voters.contains(&self.replica.id);
        let transferee = if must_go {
            ready.max_by_key(|one| (group.is_wanted(one.id), !stands_back(one), one.matched))
        } else {
            let preferred =
                ready.find(|one| Some(&one.id.node) == group.wanted.first() && one.fit_acks >= STABLE_ACKS);
            let is_slow = || disk.syncs_slower_than(SLOW_SYNC_TICKS * self.context.timing.tick);
            preferred.filter(|one| !stands_back(one) && !is_slow() && !self.is_catching_up(one.id.node))
        };
        transferee.map(|transferee| transferee.id)
    }

    /// Whether `node` is far behind in any group that this node leads. Its links and its disk are then so busy
    /// that a handover would time out, and leave the group without a leader.
    fn is_catching_up(&self, node: NodeId) -> bool {
        self.context.replicas.all_open().iter().any(|replica| {
            let followers = replica.raft.get().map(|raft| replica.followers(raft)).unwrap_or_default();
            let applied = replica.applier.applied().next_index();
            followers.iter().any(|one| {
                one.id.node == node && one.alive && one.matched.next_index() + FAR_BEHIND < applied
            })
        })
    }

    /// The voters after the next promotion, if a learner is ready for one.
    fn next_voters(&self, group: &Observation) -> Option<BTreeSet<ReplicaId>> {
        let has_caught_up = |id: &ReplicaId| {
            let needed = self.recent.max(*group.stored.log_id());
            group.follower(*id).is_none_or(|learner| learner.fit_acks > 0 && learner.matched >= needed)
        };
        let learners = || group.stored.membership().non_write_voter_ids().filter(|id| group.is_wanted(*id));
        let mut voters = group.voters.clone();
        let vacancies = group.wanted.len().saturating_sub(voters.len());
        if vacancies > 0 {
            // With two voters, the loss of either stops the group. So a founder waits for all its learners.
            let ready: Vec<_> = learners().filter(has_caught_up).take(vacancies).collect();
            voters.extend(&ready);
            return (ready.len() == vacancies).then_some(voters);
        }
        let is_alive = |id: ReplicaId| group.follower(id).is_none_or(|follower| follower.alive);
        let unwanted = || group.voters.iter().copied().filter(|id| !group.is_wanted(*id));
        let least_useful = unwanted().min_by_key(|id| (is_alive(*id), *id == self.replica.id))?;
        let leaving = |learner: ReplicaId| {
            let rebuilt = unwanted().find(|id| id.node == learner.node);
            rebuilt.or(awaited(&group.stored).is_empty().then_some(least_useful))
        };
        let (learner, old) = learners().filter(has_caught_up).find_map(|new| Some((new, leaving(new)?)))?;
        voters.remove(&old);
        voters.insert(learner);
        is_majority(&voters, |id| is_alive(*id)).then_some(voters)
    }

    /// Has one wanted node without a member create a learner, and adds it. Returns whether there was one.
    async fn add_learner(&mut self, group: &Observation) -> bool {
        let has_member =
            |node| members(group.stored.membership()).any(|id| id.node == node && group.is_wanted(id));
        let presumed = self.replica.presumed.lock().clone();
        self.orders.retain(|node, _| group.wanted.contains(node));
        for &node in
            group.wanted.iter().filter(|&&node| !has_member(node) && !presumed.nodes().contains(&node))
        {
            // The node may wipe an old replica on this order, which only a real leader may give.
            if self.replica.confirm_lead(self.raft).await.is_err() {
                return false;
            }
            let request = Request::AddLearner(self.replica.group, self.replica.committed_members());
            let directory = self.context.directory.get();
            let gets_source = directory.source.is_some_and(|source| directory.wanted(source).contains(&node));
            let request = Packet::new(&(request, &presumed), vec![message::to_blob(&gets_source)]);
            let net = self.context.net.clone();
            let call = async move {
                message::decode_reply(&net.call(node, ConnectionClass::Urgent, request).await.ok()?).ok()
            };
            let order = self.orders.entry(node).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(call)));
            let Ok(answer) = tokio::time::timeout(self.context.timing.disk_timeout, order).await else {
                continue;
            };
            self.orders.remove(&node);
            if let Ok(Some(learner)) = answer {
                tracing::info!(group = %self.replica.group, %learner, "adding a learner");
                self.change(
                    &group.stored,
                    ChangeMembers::AddNodes([(learner, MemberInfo::default())].into()),
                )
                .await;
                return true;
            }
        }
        false
    }

    /// Commits the membership once more or, after that, drops the unwanted learners that may go.
    async fn drop_learners(&mut self, group: &Observation) {
        let mut spare: BTreeSet<_> =
            group.stored.membership().non_write_voter_ids().filter(|id| !group.is_wanted(*id)).collect();
        if spare.is_empty() || !group.voters.contains(&self.replica.id) {
            return;
        }
        let holds_it = |id: &ReplicaId| match group.follower(*id) {
            Some(follower) => !follower.empty && follower.matched >= self.repeated,
            None => self.replica.log.position().synced >= self.repeated,
        };
        if self.repeated != *group.stored.log_id() {
            self.repeated =
                self.change(&group.stored, ChangeMembers::ReplaceAllVoters(group.voters.clone())).await;
            return;
        }
        if !group.voters.iter().all(holds_it) {
            spare.retain(|id| group.follower(*id).is_some_and(|learner| !learner.alive));
        }
        if !spare.is_empty() {
            self.change(&group.stored, ChangeMembers::RemoveNodes(spare)).await;
        }
    }

    /// Commits a change, unless the membership is no longer the one `seen`. Demoted voters stay as learners.
    async fn change(&self, seen: &StoredMembership, change: Change) -> Option<LogId> {
        self.replica.confirm_lead(self.raft).await.ok()?;
        let unchanged =
            openraft::Precondition::LastMembershipLogId { last_membership_log_id: *seen.log_id() };
        // Raft's leader waits for a quorum without end, and only this task can recall the absent voters that would make one.
        let loses_lead = async {
            while self.replica.leader() == Some(self.context.node) {
                self.context.timing.sleep(1).await;
            }
        };
        let result = tokio::select! {
            result = self.raft.change_membership_if(change, true, [unchanged]) => result,
            () = loses_lead => return None,
        };
        let failed =
            |error: &_| tracing::debug!(group = %self.replica.group, %error, "a membership change failed");
        result.inspect_err(failed).ok().map(|response| response.log_id)
    }
}

impl Observation {
    /// What is known of a member, or `None` for the leader itself.
    fn follower(&self, id: ReplicaId) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.id == id)
    }

    fn is_wanted(&self, id: ReplicaId) -> bool {
        self.wanted.contains(&id.node) && !self.follower(id).is_some_and(|follower| follower.empty)
    }

    fn is_as_wanted(&self, leader: NodeId) -> bool {
        let all_vote = self.stored.membership().non_write_voter_ids().next().is_none();
        let complete =
            self.voters.len() == self.wanted.len() && self.voters.iter().all(|id| self.is_wanted(*id));
        all_vote && complete && self.wanted.first() == Some(&leader)
    }
}

/// The change that sets the list of nodes that have yet to confirm.
fn set_awaited(stored: &StoredMembership, awaited: BTreeSet<NodeId>) -> Change {
    let with_list = |info: &MemberInfo| MemberInfo { awaited: awaited.clone(), presence: info.presence };
    ChangeMembers::SetNodes(stored.membership().nodes().map(|(&id, info)| (id, with_list(info))).collect())
}

/// The change that takes the nodes that have confirmed off the list, if any has. A node confirms by syncing
/// the present membership, or by having deleted its replica. The operator does it for one that is gone, by
/// removing it from the cluster.
async fn record_confirmations(
    context: &Context,
    leader: &Replica,
    stored: &StoredMembership,
    followers: &[Follower],
) -> Option<Change> {
    let has_synced = |other: NodeId| {
        let own = (other == context.node).then(|| leader.log.position().synced);
        let theirs = followers.iter().filter(|one| one.id.node == other).map(|one| one.matched);
        theirs.chain(own).any(|synced| synced >= *stored.log_id())
    };
    let is_removed = |other| context.directory.get().removed.contains(&other);
    // A damaged replica answers "empty" too, but its files may open again at the next start.
    let is_empty = async |other| {
        let ask = Request::HasFiles(leader.group);
        let keeps = message::call::<bool>(&context.net, other, &ask);
        matches!(tokio::time::timeout(ANSWER_TICKS * context.timing.tick, keeps).await, Ok(Ok(false)))
    };
    let unless_confirmed = async |other| {
        let is_confirmed =
            has_synced(other) || is_removed(other) || other != context.node && is_empty(other).await;
        (!is_confirmed).then_some(other)
    };
    let before = awaited(stored);
    let rest = join_all(before.iter().copied().map(&unless_confirmed)).await.into_iter().flatten().collect();
    (rest != before).then(|| set_awaited(stored, rest))
}
