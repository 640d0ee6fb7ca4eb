//! Absence: how a group lets its members reboot while one of them is down.
//!
//! A rebooted replica must hear from every member, since it may have committed something with that member alone, and
//! forgotten it. So a group that is to do without a silent member first makes sure that nothing is committed with it:
//!
//! 1. The leader notes in the membership that the member is [absent](Presence::Absent). A replica whose log says so sends it
//!    none of Raft's messages. It still counts toward the size of a quorum, but is part of none, and never stands.
//! 2. Once that is committed, every later leader knows it. The member is then [excused](Presence::Excused), and recoveries
//!    go on without its answer.
//!
//! A member whose disk has failed counts as silent. When it answers heartbeats again,
//! it comes back by the same two steps. Those need a quorum of the others, and that is the
//! price: if too many of them are down by then, the group waits for them. It does not wait for one that is empty. A replica
//! that hears this from too many *recalls* the absent ones, and a recovery then needs their answers too.
//!
//! A voter whose disk is too full for any entry [makes way](is_in_the_way): it stops, gives up its mark, and then counts as empty too.
//! Like one whose files turn up again, it asks the others before it takes part, which ends their recall.
//!
//! The absent ones hear of no new incarnation, so they would elect a replica whose disk is an old copy. So a replica recalls
//! them only if every present voter has just answered, and neither a log nor an empty one's witness goes beyond its own log.
//!
//! To Raft, all this is only lost messages. `tests/recovery_model` checks that recoveries stay safe.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;

use super::liveness::ALIVE_TICKS;
use super::{Context, Replica};
use crate::log::Log;
use crate::message::{self, RecoveryStatus, Refusal, Request};
use crate::raft::{Presence, ReplicaId, is_quorum, presence};
use crate::recovery;

/// The first format version in which every node knows what an absent member is.
pub(super) const FORMAT: u8 = 6;
/// How long a voter has to say whether it is empty. One that takes longer is asked again.
const ANSWER_TICKS: u32 = 10;

/// What a leader has heard of a member.
#[derive(Clone, Copy)]
pub(crate) enum Heard {
    /// It answers heartbeats, if only to say that it is empty.
    Lately,
    /// The term is too young to tell.
    NotYet,
    NotFor(Duration),
}

impl Heard {
    /// Adds what the leader's node knows: that the member's node has been out of service for so long.
    pub(super) fn given(self, outage: Duration, tick: Duration) -> Self {
        match self {
            Self::NotFor(silence) => Self::NotFor(silence.max(outage)),
            _ if outage >= ALIVE_TICKS * tick => Self::NotFor(outage),
            _ => self,
        }
    }
}

impl Presence {
    /// A member's next presence. `patience` is `None` if the group cannot do without it now.
    pub(super) fn next(self, heard: Heard, patience: Option<Duration>) -> Self {
        match (self, heard, patience) {
            (Self::Present, Heard::NotFor(silence), Some(patience)) if silence >= patience => Self::Absent,
            (Self::Absent, Heard::NotFor(_), Some(_)) => Self::Excused,
            (Self::Excused, Heard::Lately, _) => Self::Absent,
            (Self::Absent, Heard::Lately, _) => Self::Present,
            _ => self,
        }
    }
}

/// What one replica knows of empty voters.
#[derive(Default)]
pub(crate) struct Recall {
    /// Those that it has asked whether they are empty, and whether each has said so.
    asked: Mutex<BTreeMap<ReplicaId, bool>>,
    /// Whether it has ever taken one for empty.
    has_begun: AtomicBool,
}

impl Recall {
    /// Whether the replica with this `log` may send none of Raft's messages to `member`.
    pub(crate) fn shuns(&self, log: &Log, member: ReplicaId) -> bool {
        if !is_absent(log, member) {
            return false;
        }
        let (stored, empty) = (log.membership(), self.asked.lock());
        let is_left =
            |id: &_| presence(stored.membership(), *id) == Presence::Present && empty.get(id) != Some(&true);
        is_quorum(stored.membership(), is_left)
    }

    /// Notes that `member` has its files after all. It must not be told where this replica stands before that, or it could
    /// recover and still be left out of commits.
    pub(crate) fn hear_from(&self, member: ReplicaId) {
        self.asked.lock().remove(&member);
    }
}

impl Replica {
    /// Whether its own log calls this replica absent, as it may after a recall. It must not stand for election then.
    pub(crate) fn is_absent(&self) -> bool {
        is_absent(&self.log, self.id)
    }

    /// Whether its log calls another voter absent.
    fn has_absent_partner(&self) -> bool {
        self.log.membership().voter_ids().any(|id| id != self.id && is_absent(&self.log, id))
    }

    /// Syncs whatever it may have sent to a recalled voter, before it answers one that has its files after all. Those two could
    /// otherwise commit an entry that this replica then loses in a crash, and a recovery would not ask the recalled one.
    pub(crate) async fn sync_after_recall(&self) -> Result<(), Refusal> {
        let position = self.log.position();
        if !self.recall.has_begun.load(SeqCst) || position.synced >= position.last {
            return Ok(());
        }
        let synced = tokio::time::timeout(self.timing.disk_timeout, self.log.write(|_| Ok(()))).await;
        synced.ok().and_then(Result::ok).ok_or(Refusal::Unavailable)
    }
}

pub(super) fn is_absent(log: &Log, member: ReplicaId) -> bool {
    log.with_membership(|membership| presence(membership, member) != Presence::Present) == Some(true)
}

/// Whether this replica's disk has no room for the entries that would take back an absent voter which answers, while another voter
/// could recall that one.
pub(crate) async fn is_in_the_way(context: &Context, replica: &Replica) -> bool {
    if context.disk.space.fits(0) || replica.is_absent() || !replica.has_absent_partner() {
        return false;
    }
    // Unlike an inquiry, this does not name the replica, and so ends no recall.
    let request = Request::RecoveryStatus { group: replica.group, asker: context.node };
    let ask = async |id: ReplicaId| {
        let call = message::call::<RecoveryStatus>(&context.net, id.node, &request);
        tokio::time::timeout(ANSWER_TICKS * context.timing.tick, call)
            .await
            .ok()?
            .ok()
            .filter(|it| it.id == id)
    };
    let own = replica.recovery_status();
    let voters = Vec::from_iter(own.membership.voter_ids().filter(|&id| id != replica.id));
    let others = Vec::from_iter(join_all(voters.into_iter().map(&ask)).await.into_iter().flatten());
    let furthest = others.iter().fold(&own, |best, it| if it.last > best.last { it } else { best });
    let is_present =
        |it: &RecoveryStatus| presence(furthest.membership.membership(), it.id) == Presence::Present;
    !others.iter().all(is_present) && others.iter().any(|it| is_present(it) && !it.cannot_recover)
}

fn is_as_good_as_empty(answer: Option<&RecoveryStatus>) -> bool {
    answer.is_none_or(|status| status.cannot_recover)
}

/// If some voters are absent, asks all whether they are empty. Returns whether the log of a recalled one, or of one that
/// makes way, is further on. Neither can stand. This replica must then recover, in order to [borrow](crate::recovery::borrowing) from it.
/// It also must if a witness goes beyond its log. As in a recovery, a node that was removed from the cluster counts as empty.
pub(super) async fn poll_voters(context: &Context, replica: &Replica) -> bool {
    let voters = Vec::from_iter(replica.log.membership().voter_ids().filter(|&id| id != replica.id));
    if !replica.has_absent_partner() {
        return false;
    }
    let removed = &BTreeSet::from_iter(voters.iter().map(|id| id.node)) & &context.directory.get().removed;
    let ask = async |id: ReplicaId| {
        replica.recall.asked.lock().entry(id).or_default();
        if removed.contains(&id.node) {
            return Some((id, None));
        }
        let answer = recovery::ask(context, replica.group, id.node, &removed);
        let (_, status) = tokio::time::timeout(ANSWER_TICKS * context.timing.tick, answer).await.ok()??;
        let status = status.filter(|status| status.id == id);
        if !is_as_good_as_empty(status.as_ref()) {
            replica.recall.hear_from(id);
        }
        Some((id, status))
    };
    let answers = BTreeMap::from_iter(join_all(voters.iter().copied().map(&ask)).await.into_iter().flatten());
    let last = replica.log.position().last;
    let witnessed = voters.iter().filter_map(|id| replica.witnessed.lock().get(id).copied()).max();
    let reach = |it: &RecoveryStatus| it.last.max(it.loss.and_then(|loss| loss.committed));
    let is_no_further = |id| answers.get(id).is_some_and(|it| it.as_ref().is_none_or(|it| reach(it) <= last));
    if witnessed > last {
        return !replica.recovery_status().recovering;
    }
    if voters.iter().all(|id| is_absent(&replica.log, *id) || is_no_further(id)) {
        for (&id, status) in &answers {
            let is_out = is_as_good_as_empty(status.as_ref());
            replica.recall.has_begun.fetch_or(is_out, SeqCst);
            // The entry is gone if the voter has been heard from meanwhile.
            replica.recall.asked.lock().entry(id).and_modify(|is_empty| *is_empty = is_out);
        }
    }
    let have_all_answered = answers.len() == voters.len();
    answers.into_values().flatten().any(|other| {
        let is_recalled = presence(other.membership.membership(), other.id) != Presence::Present
            && is_absent(&replica.log, other.id)
            && !replica.recall.shuns(&replica.log, other.id);
        (is_recalled || other.cannot_recover && have_all_answered) && other.last > replica.log.position().last
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::NodeId;
    use crate::disk::files::{decode, encode};
    use crate::raft::MemberInfo;
    use Presence::{Absent, Excused, Present};

    const PATIENCE: Option<Duration> = Some(Duration::from_secs(30));

    #[test]
    fn a_member_goes_and_returns_one_step_at_a_time() {
        let next = |heard, patience| [Present, Absent, Excused].map(|it| it.next(heard, patience));
        let silent = |secs| Heard::NotFor(Duration::from_secs(secs));
        assert_eq!(next(silent(29), PATIENCE), [Present, Excused, Excused]);
        assert_eq!(next(silent(30), PATIENCE), [Absent, Excused, Excused]);
        assert_eq!(next(silent(30), None), [Present, Absent, Excused]);
        assert_eq!(next(Heard::NotYet, PATIENCE), [Present, Absent, Excused]);
        assert_eq!(next(Heard::Lately, None), [Present, Present, Absent]);
    }

    #[test]
    fn a_present_member_is_stored_as_earlier_releases_store_it() {
        let awaited = std::collections::BTreeSet::from([NodeId(3)]);
        let info = |presence| MemberInfo { awaited: awaited.clone(), presence };
        assert_eq!(encode(&info(Present)), encode(&awaited));
        for presence in [Present, Absent, Excused] {
            assert_eq!(decode::<MemberInfo>(&encode(&info(presence))).unwrap(), info(presence));
        }
    }
}
