//! Learns when an imported task starts at its Helper, before there is any job to send.
//!
//! The Helper rejects every report from before its own start. So the Leader refuses those uploads, rather than
//! acknowledge reports that cannot count.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use state::TaskKey;
use tokio::time::{Instant, sleep};

use super::{client::HelperClient, prober::Prober};
use crate::core::metadata::KnownTask;

/// How often control's leader looks for such tasks.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A Helper that has yet to import the task is asked again after a tenth of the time so far, but at least this often.
const LONGEST_GAP: Duration = Duration::from_secs(30);
/// How long each request may take. An operator's command waits for the first test.
const TIMEOUT: Duration = Duration::from_secs(2);

fn is_unknown(task: &KnownTask) -> bool {
    task.starts_at.is_some() && task.standing.helper_starts_at.is_none() && task.ends_at.is_none()
}

/// Asks the Helper once, unless its start is known, and tells control the answer. After a failure, control's leader
/// goes on asking.
pub async fn learn_start(client: &HelperClient, task: &KnownTask) {
    let Some(now) = client.core.now().filter(|_| is_unknown(task)) else { return };
    let prober = Prober { client, task, now, timeout: TIMEOUT };
    if let Ok(finding) = client.at_any_address(task, |base| prober.examine(base)).await.0.outcome {
        _ = prober.record(&finding).await;
    }
}

/// Runs on control's leader.
pub(crate) async fn learn_starts(client: Arc<HelperClient>) {
    // When each task's Helper was first and last asked.
    let mut asked = BTreeMap::<TaskKey, (Instant, Instant)>::new();
    loop {
        sleep(client.core.settings.paced(LOOK_EVERY)).await;
        let Some(cache) = client.core.cache() else { continue };
        let now = Instant::now();
        let mut due = Vec::new();
        for task in cache.metadata.tasks.keys().filter_map(|&key| cache.task_by_key(key)) {
            if !is_unknown(task) {
                continue;
            }
            let (first, last) = asked.entry(task.key).or_insert((now, now));
            if now - *last >= LONGEST_GAP.min((now - *first) / 10) {
                *last = now;
                due.push(learn_start(&client, task));
            }
        }
        join_all(due).await;
    }
}
