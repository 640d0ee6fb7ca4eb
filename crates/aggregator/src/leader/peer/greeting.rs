//! A node's first question to each splitsum Helper, which that Helper's tasks' uploads wait for.
//!
//! After a [restore](crate::restores) of the whole cluster every process is new, and what it acknowledges is lost when the newest
//! disks are put back. Uploads must go on in a Helper's outage too. So the wait for a Helper ends when:
//! - it has answered, and this node's metadata shows any loss that it has exposed;
//! - each of its addresses has failed in a way that no load explains, such as a refused connection;
//! - it has been silent or busy for [`SILENCE`]; or
//! - another node has stopped waiting for it. A restore would have restarted that node too.
//!
//! Once the Helper answers, no timer ends the wait, however slow this node's own cluster is.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use state::{
    GroupId, TaskKey,
    control::{PartnerKey, Phase},
    format,
};
use tokio::time::{Instant, sleep};
use transport::http::{REFUSED, UNFIT, UNTRUSTED};

use super::{
    client::{HelperClient, PeerError, addresses_of},
    exchange::News,
    prober::Prober,
};
use crate::{
    Trouble,
    core::{Core, greetings::Greetings, metadata::KnownTask},
};

/// The first byte of a call that asks a node which Helpers it still waits for.
pub(crate) const CALL_TAG: u8 = b'G';
/// For how long after a node's start its uploads are held. From then on, those of an awaited Helper get 503.
const HOLD: Duration = Duration::from_secs(3);
/// How long a Helper may fail to answer before it counts as down. It outlasts elections and the stalls of a busy machine.
const SILENCE: Duration = Duration::from_secs(30);
/// How long an address has to answer at the first try, which goes to one after the other, and at later ones.
const TIMEOUTS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(5)];
/// The pause between two tries.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// How often the other nodes are asked, and how long they have to answer.
const ASK_OTHERS_EVERY: Duration = Duration::from_secs(1);
/// How many of a partner's tasks are tried, since its Helper may have deleted one.
const TASKS_TRIED: usize = 3;
/// How many partners get their first try at a time.
const PARTNERS_AT_ONCE: usize = 64;

/// Asks each partner until none is awaited. It runs on every node.
pub(crate) async fn greet_helpers(client: Arc<HelperClient>) {
    let Some(cache) = client.core.cache() else { return };
    let mut partners = BTreeMap::<_, Vec<_>>::new();
    for (&key, task) in cache.metadata.tasks.iter() {
        let takes_uploads = task.standing.phase != Phase::Withdrawn
            && !task.closed.has_ended()
            && !task.handshake.awaits_helper;
        if takes_uploads && cache.metadata.partners[&task.partner].is_splitsum() {
            partners.entry(task.partner).or_default().push(key);
        }
    }
    let (client, greetings) = (&*client, &*cache.greetings);
    greetings.begin(partners.keys().copied().collect());
    let ask_helpers = async {
        let first_try = async |tasks: &Vec<TaskKey>| {
            if let Some(task) = latest(&client.core, tasks).first() {
                _ = prober(client, task, TIMEOUTS[0]).exchange(News::None).await;
            }
        };
        let first_tries = Vec::from_iter(partners.values().map(first_try));
        stream::iter(first_tries).for_each_concurrent(PARTNERS_AT_ONCE, std::convert::identity).await;
        let later = partners.iter().map(|(&partner, tasks)| keep_asking(client, greetings, partner, tasks));
        join_all(Vec::from_iter(later)).await;
    };
    let end_hold = async {
        // Without the time no upload is taken, and no restore can be recorded.
        while client.core.time_bounds().is_err() {
            sleep(RETRY_AFTER).await;
        }
        sleep(HOLD).await;
        _ = greetings.hold_is_over.set(());
    };
    tokio::select! {
        biased;
        _ = greetings.all_heard.wait() => {}
        _ = async { tokio::join!(biased; ask_helpers, end_hold, ask_other_nodes(&client.core, greetings)) } => {}
    }
}

/// Returns once the partner is no longer awaited. An answer ends that wait [by itself](crate::restores::Hearing::end).
async fn keep_asking(client: &HelperClient, greetings: &Greetings, partner: PartnerKey, tasks: &[TaskKey]) {
    let mut silent_since = Instant::now();
    while greetings.awaits(partner) {
        match ask_everywhere(client, tasks).await {
            Outcome::Answered => silent_since = Instant::now(),
            Outcome::Silent if silent_since.elapsed() < SILENCE => {}
            Outcome::Silent | Outcome::Futile => return greetings.end(partner, 0),
        }
        sleep(RETRY_AFTER).await;
    }
}

/// What has come of asking a Helper, from worst to best.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    /// Nothing listens, or the question is turned down. Somebody has to mend that.
    Futile,
    /// It may only be busy.
    Silent,
    Answered,
}

/// The best outcome at any of the Helper's addresses.
async fn ask_everywhere(client: &HelperClient, tasks: &[TaskKey]) -> Outcome {
    for task in latest(&client.core, tasks) {
        let prober = prober(client, &task, TIMEOUTS[1]);
        let replies = join_all(addresses_of(&task).iter().map(|base| prober.exchange_at(base, News::None)));
        let outcomes = replies.await.into_iter().map(|reply| match reply {
            Ok(finding) if finding.status.is_some() => Outcome::Answered,
            Err(PeerError::Unavailable { cause, trouble: Trouble::Outage | Trouble::Quota, .. })
                if ![REFUSED, UNTRUSTED, UNFIT].iter().any(|it| cause.contains(it)) =>
            {
                Outcome::Silent
            }
            _ => Outcome::Futile,
        });
        if let Some(best) = outcomes.max().filter(|best| *best != Outcome::Futile) {
            return best;
        }
    }
    Outcome::Futile
}

/// Stops waiting for the Helpers that one of control's nodes no longer waits for.
async fn ask_other_nodes(core: &Core, greetings: &Greetings) {
    while let Some(cache) = core.cache() {
        sleep(ASK_OTHERS_EVERY).await;
        let others = cache.metadata.placement.nodes(GroupId::CONTROL).into_iter().filter(|&id| id != core.id);
        let ask = async |node| {
            let answer =
                core.env.groups.call(node, Bytes::from_static(&[CALL_TAG]), ASK_OTHERS_EVERY).await?;
            let (awaited, version): (BTreeSet<PartnerKey>, u64) = format::decode(&answer).ok()?;
            greetings.keep(version, |partner| awaited.contains(partner));
            Some(())
        };
        join_all(Vec::from_iter(others.map(ask))).await;
    }
}

/// The last few of `tasks` as they are now, the newest first.
fn latest(core: &Core, tasks: &[TaskKey]) -> Vec<Arc<KnownTask>> {
    let Some(cache) = core.cache() else { return Vec::new() };
    tasks.iter().rev().filter_map(|&key| cache.task_by_key(key).cloned()).take(TASKS_TRIED).collect()
}

fn prober<'a>(client: &'a HelperClient, task: &'a KnownTask, timeout: Duration) -> Prober<'a> {
    Prober { client, task, now: client.core.now().unwrap_or_default(), timeout, is_patient: false }
}
