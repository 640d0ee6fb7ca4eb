//! Borrowing: a recovering replica copies the end of a log from a member that cannot write, or may not stand.
//!
//! Only a leader sends entries, and to lead a replica must store a vote. So if the furthest log is on a disk with no room, the
//! others would wait for it for good. Instead they fetch its end, before their Raft starts, and one of them then leads.
//! One that is behind the start of that log first fetches the snapshot that it starts from.
//!
//! Every log is the start of some leader's, so the borrower ends up with a log that it could have been sent. It acknowledges nothing.
//! But that leader may have been deposed, and a later one may have committed entries of the borrower's that the loan would cut off.
//! The later one's quorum keeps those. A borrower that knows of the commit may have applied it, so it refuses the loan. That is no
//! proof of a [`fork`], unless the lender's commits differ too. `tests/recovery_model` checks this.

use std::io;

use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;
use openraft::storage::IOFlushed;

use super::fork;
use crate::api::NodeId;
use crate::log::Store;
use crate::message::{Append, Refusal, Request, decode_reply};
use crate::net::{ConnectionClass, Packet};
use crate::raft::{LogEntry, LogId, term_of};
use crate::replica::{Context, Replica, snapshot};

/// Roughly the most that one loan holds.
const LOAN_BYTES: usize = 2 << 20;
/// The most entries in one loan. Each is two of the parts of a frame, whose number is limited.
const LOAN_ENTRIES: u64 = 256;
/// How long a lender has to read and send that.
const LOAN_TICKS: u32 = 50;

/// Consecutive entries of a further log.
struct Loan {
    previous: Option<LogId>,
    /// `previous`, if this replica lacks that entry. The lender's log starts there.
    snapshot: Option<LogId>,
    entries: Vec<LogEntry>,
}

/// Copies what `lenders` that cannot stand have beyond this log, until that reaches `target`. Raft must not run.
pub(crate) async fn borrow(
    context: &Context,
    replica: &Replica,
    target: Option<LogId>,
    lenders: &[NodeId],
) -> io::Result<()> {
    for &lender in lenders {
        let mut after = replica.log.position().last;
        while replica.log.position().last < target
            && let Some(Loan { mut previous, snapshot, mut entries }) =
                ask(context, replica, lender, after).await
        {
            if let Some(last) = snapshot {
                tracing::info!(group = %replica.group, %lender, "taking a snapshot from a member that cannot stand");
                if !fork::may_yield(context, replica, lender, snapshot).await
                    || !Box::pin(snapshot::borrow(context, replica, lender, last)).await?
                {
                    break;
                }
            }
            after = entries.last().map(|entry| entry.log_id).or(previous);
            let ids = Vec::from_iter(entries.iter().map(|entry| entry.log_id));
            let count_held =
                move |store: &mut Store| Ok(ids.into_iter().take_while(|&id| store.holds(id)).count());
            let held = replica.log.write(count_held).await?;
            previous = entries.drain(..held).next_back().map(|entry| entry.log_id).or(previous);
            if entries.is_empty() {
                continue;
            }
            tracing::info!(group = %replica.group, %lender, "taking entries from a member that cannot stand");
            if previous != replica.log.position().last {
                replica.log.truncate_after(previous).await?;
            }
            replica.log.append(entries, IOFlushed::noop()).await?;
            replica.log.write(|_| Ok(())).await?;
        }
    }
    Ok(())
}

/// Whether [`borrow`] would bring this replica nearer to `target`.
pub(super) async fn is_on_offer(
    context: &Context,
    replica: &Replica,
    target: Option<LogId>,
    lenders: &[NodeId],
) -> bool {
    let last = replica.log.position().last;
    for &lender in lenders.iter().filter(|_| last < target) {
        if ask(context, replica, lender, last).await.is_some() {
            return true;
        }
    }
    false
}

/// Asks for the entries that follow `after`, and returns them if this replica may take them.
async fn ask(context: &Context, replica: &Replica, lender: NodeId, after: Option<LogId>) -> Option<Loan> {
    let committed = replica.applier.applied();
    let request = Packet::new(&Request::Lend { group: replica.group, after, committed }, Vec::new());
    let call = context.net.call(lender, ConnectionClass::Entries, request);
    let reply = tokio::time::timeout(LOAN_TICKS * context.timing.tick, call).await.ok()?.ok()?;
    let (end, append): (LogId, Append) = decode_reply(&reply).ok()?;
    if replica.log.history().is_some_and(|own| own.is_contradicted_by(term_of(&end), append.names())) {
        fork::compare_commits(context, replica, lender).await;
        return None;
    }
    let AppendEntriesRequest { vote, prev_log_id: previous, entries, .. } = append.join(reply.blobs).ok()?;
    let continues = replica.log.write(move |store| Ok(reaches(store, previous))).await.ok()?;
    let is_further = Some(end) > replica.log.position().last && vote.leader_id.term <= replica.term();
    let snapshot = previous.filter(|_| !continues && previous > committed);
    let is_of_use = snapshot.is_some() || continues && !entries.is_empty();
    (is_of_use && is_further && replica.fork().is_none() && context.disk.space.takes_bodies())
        .then_some(Loan { previous, snapshot, entries })
}

/// The lender's side. It gives the entries that follow `after` or, if its log lacks that one, those that follow the later of
/// `committed` and its own start.
pub(crate) async fn lend(
    context: &Context,
    replica: &Replica,
    after: Option<LogId>,
    committed: Option<LogId>,
) -> Result<Packet, Refusal> {
    // One that can write will stand, unless it is absent. An inherited one would send these same entries if it won, so it lends too.
    if context.disk.works() && !replica.is_absent() {
        return Err(Refusal::Unavailable);
    }
    let before = replica.log.position();
    let starts = [after, committed.max(before.purged)];
    let find = replica.log.write(move |store| Ok(starts.into_iter().find(|&id| reaches(store, id))));
    let previous = find.await.ok().flatten().ok_or(Refusal::Unavailable)?;
    let first = previous.next_index();
    let mut entries = replica.log.read(first..first + LOAN_ENTRIES, LOAN_BYTES).await.unwrap_or_default();
    replica.log.add_finishers(&mut entries).await.map_err(|_| Refusal::Unavailable)?;
    let has_news = !entries.is_empty() || previous != after;
    let is_unchanged = replica.log.position().last == before.last;
    let (Some(vote), Some(end), true) = (before.vote, before.last, is_unchanged && has_news) else {
        return Err(Refusal::Unavailable);
    };
    let (append, blobs) =
        Append::split(AppendEntriesRequest { vote, prev_log_id: previous, entries, leader_commit: None });
    Ok(Packet::new(&Ok::<_, Refusal>((end, append)), blobs))
}

/// Whether the log has this very entry, or starts right after it.
fn reaches(store: &Store, id: Option<LogId>) -> bool {
    id == store.meta.purged || id.is_some_and(|id| store.holds(id))
}
