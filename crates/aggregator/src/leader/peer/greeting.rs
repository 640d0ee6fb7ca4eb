//! A node's first question to each splitsum Helper, which its uploads wait for.
//!
//! After a [restore](crate::restores) of the whole cluster every process is new, and what it acknowledges is lost when the newest
//! disks are put back. Uploads must go on in a Helper's outage too, so the wait is short.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use state::{TaskKey, control::Phase};

use super::{client::HelperClient, exchange::News, prober::Prober};

/// The longest that uploads wait.
const WAIT: Duration = Duration::from_secs(3);
/// How long each of a Helper's addresses has to answer.
const TIMEOUT: Duration = Duration::from_secs(2);
/// The pause while this node's own cluster is not ready for the answer.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How many of a partner's tasks are tried, since its Helper may have deleted one.
const TASKS_TRIED: usize = 3;
/// How many partners are asked at a time.
const PARTNERS_AT_ONCE: usize = 64;

/// Hears each partner once, and then lets uploads in. It runs on every node.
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
    let all = stream::iter(partners.into_values())
        .for_each_concurrent(PARTNERS_AT_ONCE, |tasks| greet(&client, tasks));
    let patience = async {
        // Without the time no upload is taken, and no restore can be recorded.
        while client.core.time_bounds().is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        tokio::time::sleep(WAIT).await;
    };
    tokio::select! {
        biased;
        () = all => {}
        () = patience => {}
    }
    _ = cache.has_greeted.set(());
}

async fn greet(client: &HelperClient, tasks: Vec<TaskKey>) {
    for key in tasks.into_iter().rev().take(TASKS_TRIED) {
        let Ok(task) = client.core.task(key).await else { continue };
        let now = client.core.now().unwrap_or_default();
        let prober = Prober { client, task: &task, now, timeout: TIMEOUT, is_patient: false };
        while prober.exchange(News::None).await.is_ok() {
            // Otherwise control could not be told of the answer.
            if client.core.heard_partners.lock().contains(&task.partner_key) {
                return;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}
