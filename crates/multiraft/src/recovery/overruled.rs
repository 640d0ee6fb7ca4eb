//! Looks for the nodes that a forced group [presumed](crate::replica::Presumed) to be lost. A replica stands still while
//! one of them is known to hold more, since the group's answers would then leave out what had been confirmed.
//!
//! It tells that node, whose replica stands still too. Two such nodes are a quorum of the old history, whose answers would
//! leave out what the forced group has confirmed.

use futures::future::join_all;
use tokio::time::timeout;

use super::fork;
use super::survivors::{Holding, holding};
use crate::api::NodeId;
use crate::message::{self, Request};
use crate::raft::{term_of, times_forced};
use crate::replica::{Context, LogEnd, Replica, Rivals};

/// How long such a node has to answer, and the pause before it is asked again.
const LOOK_TICKS: u32 = 10;

/// Returns once no node is known to hold more. It looks first, so that a node that is back already is found before the
/// group has done anything without it. Only the operator ends this wait.
pub(crate) async fn wait_until_none(context: &Context, replica: &Replica) {
    while look(context, replica).await {
        context.timing.sleep(LOOK_TICKS).await;
    }
}

/// Returns once a node is found to hold more.
pub(crate) async fn wait_for_one(context: &Context, replica: &Replica) {
    let mut rivals = replica.rivals.subscribe();
    loop {
        if replica.presumed.lock().watched().is_empty() {
            _ = rivals.wait_for(|it| *it != Rivals::default()).await;
        } else {
            context.timing.sleep(LOOK_TICKS).await;
        }
        if look(context, replica).await {
            return;
        }
    }
}

/// Takes the word of `node` that the group was forced to go on without this replica, and has reached `term`.
pub(crate) fn hear(replica: &Replica, node: NodeId, term: u64) {
    if times_forced(term) > times_forced(replica.term()) {
        replica.rivals.send_modify(|rivals| _ = rivals.forced.insert(node));
    }
}

/// Asks each of the nodes once, and returns whether any is known to hold more, or the group to have a [`fork`].
async fn look(context: &Context, replica: &Replica) -> bool {
    let (lost, forced, fork) = tokio::join!(
        look_for_lost(context, replica),
        look_for_forced(context, replica),
        fork::tell(context, replica)
    );
    lost || forced || fork
}

async fn ask(context: &Context, replica: &Replica, node: NodeId) -> Option<Holding> {
    let held = holding(&context.net, context.node, node, replica.group);
    timeout(LOOK_TICKS * context.timing.tick, held).await.ok()?
}

/// Whether a node that has told of a forced history may still hold it.
async fn look_for_forced(context: &Context, replica: &Replica) -> bool {
    let forced = replica.rivals.borrow().forced.clone();
    for node in forced {
        let term = ask(context, replica, node).await.map(|held| match held {
            Holding::Open(status) => status.term,
            Holding::Idle(last) => last.as_ref().map_or(0, term_of),
        });
        if term.is_some_and(|term| times_forced(term) <= times_forced(replica.term()))
            || context.directory.get().removed.contains(&node)
        {
            replica.rivals.send_modify(|rivals| _ = rivals.forced.remove(&node));
        }
    }
    !replica.rivals.borrow().forced.is_empty()
}

/// Whether a node that was called lost, or was forgotten, is known to hold more.
async fn look_for_lost(context: &Context, replica: &Replica) -> bool {
    let (group, before) = (replica.group, replica.presumed.lock().clone());
    let (directory, mut after) = (context.directory.get(), before.clone());
    replica.rivals.send_modify(|rivals| {
        std::mem::take(&mut rivals.forgotten).into_iter().for_each(|node| after.add_forgotten(node));
    });
    let taken_in = after.forgotten().into_iter().filter(|&node| directory.has_heard_of(node));
    taken_in.chain(&after.watched() & &directory.removed).for_each(|node| after.give_up(node));
    let ask = async |node| {
        let end = match ask(context, replica, node).await? {
            Holding::Open(status) => LogEnd::from(&*status),
            Holding::Idle(last) => LogEnd { last, ..LogEnd::default() },
        };
        Some((node, end))
    };
    let answers = join_all((&after.watched() - &after.forgotten()).into_iter().map(ask)).await;
    let own = LogEnd::from(&replica.recovery_status());
    answers.iter().flatten().for_each(|(node, theirs)| after.hear(*node, theirs, &own));
    if after != before {
        if let Some(cause) = after.why_halted() {
            tracing::error!(%group, "a replica cannot go on: {cause}");
        }
        // If this fails, the nodes are only asked again at the next start.
        let (disk, record) = (context.disk.clone(), after.clone());
        _ = context.disk.reads.run(move || record.save(&disk, group)).await;
        replica.presumed.lock().clone_from(&after);
        replica.reconcile.notify_one();
    }
    for (node, _) in answers.into_iter().flatten() {
        if after.fork_with(node).is_some() {
            let news = Request::LeftBehind { group, term: replica.term() };
            _ = timeout(LOOK_TICKS * context.timing.tick, message::call::<()>(&context.net, node, &news))
                .await;
        }
    }
    after.overruled().is_some()
}
