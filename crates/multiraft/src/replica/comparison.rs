//! Comparison: how a replica that a release before 0.5.0 wrote comes to be trusted.
//!
//! Earlier releases did not tie a replica's files to each other. So a lost segment or an old checkpoint may have left it a log
//! or a state that never was, and nothing on its own disk shows that. Its partners' disks do.
//!
//! 1. Such a replica is *inherited*. It votes and takes entries, but answers no proposal or read, fills no other replica, and
//!    gives up the lead if it wins it.
//! 2. Once it has applied all the log that it opened with, it and each other voter give an [`Account`] as of one entry.
//! 3. It is trusted for good once every other voter agrees, or has nothing to compare. A majority would not do, since the earlier
//!    release may have filled one replica from a harmed one. A voter that is trusted already has been through this, so its
//!    agreement is enough.
//! 4. At a difference it waits for the operator, and nothing is deleted, since nothing shows which side is sound. Only if a
//!    quorum of trusted voters differ from it is it damaged, and rebuilt.
//!
//! That shows nothing of its older checkpoints, so a replica that is sent one of those becomes inherited too.

use std::io;
use std::time::Instant;

use futures::future::join_all;
use openraft::LogIdOptionExt;

use super::{Context, Replica};
use crate::disk::files::damage;
use crate::message::{self, Account, RecoveryStatus, Refusal, Request};
use crate::raft::{ReplicaId, is_quorum};

/// How long another voter has to answer.
const ANSWER_TICKS: u32 = 10;
/// The pause between rounds while no voter gives an account, which may be so for days.
const IDLE_TICKS: u32 = 10;
/// A leader that is neither being compared nor relieved for this long tells the operator.
const LONELY_TICKS: u32 = 50;

const DIFFERS: &str = "an earlier release left it and another voter with different data. Choose whose to give up: stop that \
                       node, delete this group's folder in its data_dir/groups, and start it. If you give up two, run \
                       `splitsum recover` on the third";
const UNCONFIRMED: &str = "an earlier release wrote it, and not every voter has confirmed its data: start the one that is \
                           missing, with an empty data_dir if need be";

/// How far a replica's data is known to be its group's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    /// It is inherited, and no other voter gives an account.
    Inherited,
    /// A comparison is under way.
    Comparing,
    /// Only the operator can help, in the way that this says.
    Stuck(&'static str),
    /// It was made by release 0.5.0 or later, or has been borne out.
    Trusted,
}

/// A comparison with one other voter.
struct Comparison {
    other: ReplicaId,
    /// The entry that the two have settled on.
    index: Option<u64>,
    outcome: Outcome,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    /// The other gives no account.
    Unknown,
    /// One of the two has yet to apply the entry.
    Lagging,
    /// Their digests are being worked out.
    Pending,
    Agrees {
        is_trusted: bool,
    },
    Differs {
        is_trusted: bool,
    },
}

/// Compares the replica whenever it is not trusted. It returns only with an error, as when the replica is damaged.
pub(crate) async fn run(context: &Context, replica: &Replica) -> io::Result<()> {
    loop {
        tokio::select! {
            biased;
            () = replica.has_inherited.notified() => {}
            Err(error) = compare(context, replica) => return Err(error),
        }
        // A comparison of the state before may have ended while the snapshot was being installed.
        replica.distrust().await?;
    }
}

impl Replica {
    /// Makes it inherited, as when it takes such a snapshot.
    pub(super) async fn distrust(&self) -> io::Result<()> {
        *self.trust.lock() = Trust::Inherited;
        self.log.write(|store| store.set_trusted(false)).await
    }
}

/// Returns once the replica is trusted, or with an error if it is damaged.
async fn compare(context: &Context, replica: &Replica) -> io::Result<()> {
    let inherited_end = replica.log.position().last;
    let mut comparisons: Vec<Comparison> = Vec::new();
    let mut lonely_since = Instant::now();
    while !replica.is_trusted() {
        let stored = replica.log.membership();
        comparisons.retain(|one| stored.voter_ids().any(|id| id == one.other));
        for other in stored.voter_ids().filter(|&id| id != replica.id) {
            if comparisons.iter().all(|one| one.other != other) {
                comparisons.push(Comparison { other, index: None, outcome: Outcome::Unknown });
            }
        }
        // An entry of a later term compares higher, so this also holds once that end has been cut off.
        let has_applied = replica.applier.applied() >= inherited_end;
        if has_applied {
            join_all(comparisons.iter_mut().map(|one| one.advance(context, replica))).await;
        }
        let said = |id: &ReplicaId| comparisons.iter().find(|one| one.other == *id).map(|one| one.outcome);
        let is_vouched_for =
            comparisons.iter().any(|one| one.outcome == Outcome::Agrees { is_trusted: true });
        if is_vouched_for || has_applied && none_can_differ(context, replica, &comparisons).await {
            let is_borne_out = comparisons.iter().any(|one| matches!(one.outcome, Outcome::Agrees { .. }));
            replica.log.write(|store| store.set_trusted(true)).await?;
            *replica.trust.lock() = Trust::Trusted;
            replica.reconcile.notify_one();
            tracing::info!(group = %replica.group, is_borne_out, "what an earlier release stored is now trusted");
            break;
        }
        if is_quorum(stored.membership(), |id| said(id) == Some(Outcome::Differs { is_trusted: true })) {
            return Err(damage("what an earlier release stored differs from what the other voters hold"));
        }
        let any = |is_so: fn(Outcome) -> bool| comparisons.iter().any(|one| is_so(one.outcome));
        let is_under_way = any(|outcome| outcome == Outcome::Pending);
        if is_under_way || replica.leader() != Some(context.node) {
            lonely_since = Instant::now();
        }
        *replica.trust.lock() = if is_under_way {
            Trust::Comparing
        } else if any(|outcome| matches!(outcome, Outcome::Differs { .. })) {
            Trust::Stuck(DIFFERS)
        } else if lonely_since.elapsed() > LONELY_TICKS * context.timing.tick {
            Trust::Stuck(UNCONFIRMED)
        } else {
            Trust::Inherited
        };
        let is_near = is_under_way || !has_applied || any(|outcome| outcome == Outcome::Lagging);
        context.timing.sleep(if is_near { 1 } else { IDLE_TICKS }).await;
    }
    Ok(())
}

/// Whether every other voter agrees. A leader also does without those that are empty, removed or behind the start of its log.
/// They can get the group's state only from here, so no wait would bring their opinion. A silent voter may yet give one.
async fn none_can_differ(context: &Context, replica: &Replica, comparisons: &[Comparison]) -> bool {
    let open =
        Vec::from_iter(comparisons.iter().filter(|one| !matches!(one.outcome, Outcome::Agrees { .. })));
    if replica.leader() != Some(context.node) {
        return open.is_empty() && !comparisons.is_empty();
    }
    let purged = replica.log.position().purged;
    let request = Request::RecoveryStatus { group: replica.group, asker: context.node };
    let has_none = async |one: &Comparison| {
        let call = message::call::<RecoveryStatus>(&context.net, one.other.node, &request);
        match tokio::time::timeout(ANSWER_TICKS * context.timing.tick, call).await {
            Ok(Ok(status)) => status.id != one.other || status.last < purged,
            Ok(Err(Refusal::Empty)) => true,
            _ => context.directory.get().removed.contains(&one.other.node),
        }
    };
    join_all(open.into_iter().map(&has_none)).await.into_iter().all(|it| it)
}

impl Comparison {
    /// Asks both sides once. Only if either has forgotten the entry does the comparison begin anew, since a digest may
    /// take far longer than the time between two late answers.
    async fn advance(&mut self, context: &Context, replica: &Replica) {
        let index = self.index;
        self.outcome = Outcome::Unknown;
        // Unless this machine stands still, a busy one is past any entry that the other may name.
        let _pause = if index.is_none() { Some(replica.applier.pause.lock().await) } else { None };
        let earliest = index.or(replica.applier.applied().index()).unwrap_or(0);
        let request = Request::Account { group: replica.group, to: self.other, earliest };
        let call = message::call::<Account>(&context.net, self.other.node, &request);
        let Ok(Ok(theirs)) = tokio::time::timeout(ANSWER_TICKS * context.timing.tick, call).await else {
            return;
        };
        self.index = None;
        let Ok(own) = replica.account(theirs.index).await else { return };
        if own.index == theirs.index {
            (self.index, self.outcome) = (Some(own.index), Outcome::of(&own, &theirs));
        }
    }
}

impl Outcome {
    /// Two accounts as of one entry agree if they tell of the same state, and of the same entries as far as both logs reach back.
    fn of(own: &Account, theirs: &Account) -> Self {
        let shared = own.first.max(theirs.first)..own.index + 1;
        match own.state.zip(theirs.state) {
            None if own.has_applied && theirs.has_applied => Self::Pending,
            None => Self::Lagging,
            Some((one, other)) if one == other && own.terms.agrees_with(&theirs.terms, shared) => {
                Self::Agrees { is_trusted: theirs.is_trusted }
            }
            Some(_) => Self::Differs { is_trusted: theirs.is_trusted },
        }
    }
}
