//! Looks for the nodes that a forced group [presumed](crate::replica::Presumed) to be lost. A replica stands still while
//! one of them is known to hold more, since the group's answers would then leave out what had been confirmed.

use futures::future::join_all;
use tokio::time::timeout;

use super::survivors::{Holding, holding};
use crate::replica::{Context, LogEnd, Replica};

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
    while !replica.presumed.lock().watched().is_empty() {
        context.timing.sleep(LOOK_TICKS).await;
        if look(context, replica).await {
            return;
        }
    }
    std::future::pending().await
}

/// Asks each of the nodes once, and returns whether any is known to hold more.
async fn look(context: &Context, replica: &Replica) -> bool {
    let (group, before) = (replica.group, replica.presumed.lock().clone());
    let removed = &before.watched() & &context.directory.get().removed;
    let ask = async |node| {
        let held =
            timeout(LOOK_TICKS * context.timing.tick, holding(&context.net, context.node, node, group));
        let end = match held.await.ok()?? {
            Holding::Open(status) => LogEnd::from(&*status),
            Holding::Idle(last) => LogEnd { last, ..LogEnd::default() },
        };
        Some((node, end))
    };
    let answers = join_all((&before.watched() - &removed).into_iter().map(ask)).await;
    let mut after = before.clone();
    removed.into_iter().for_each(|node| after.give_up(node));
    let own = LogEnd::from(&replica.recovery_status());
    answers.into_iter().flatten().for_each(|(node, theirs)| after.hear(node, &theirs, &own));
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
    after.overruled().is_some()
}
