//! Learns when each task starts and ends at its Helper, whether or not there is a job to send.
//!
//! The Helper rejects every report from outside that span. So the Leader refuses those uploads, rather than acknowledge
//! reports that cannot count. Only a [test job](super::prober) is believed. To know when one is worth sending,
//! control's leader polls each Helper for the [digest of its spans](crate::test_job::digest_spans), which is one small
//! request however many tasks there are.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use http::HeaderValue;
use state::{Format, TaskKey, control::Phase};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{
    client::{CallResult, HelperClient, PeerError, addresses_of},
    prober::Prober,
};
use crate::{
    core::metadata::{KnownTask, MetadataCache},
    test_job::SPANS_HEADER,
};

/// How often a splitsum Helper is polled. It is well within the notice that a Helper gives of a task's end.
const POLL_EVERY: Duration = Duration::from_secs(1);
/// How often a Helper that gives no digest is polled, in case it has been upgraded.
const POLL_OTHERS_EVERY: Duration = Duration::from_secs(60);
/// A Helper that has yet to import the task is asked again after a tenth of the time so far, but at least this often.
const LONGEST_GAP: Duration = Duration::from_secs(30);
/// How long each request may take. An operator's command waits for the first test.
const TIMEOUT: Duration = Duration::from_secs(2);
/// How many of one Helper's tasks are tested at once.
const TESTS_AT_ONCE: usize = 32;

fn is_start_unknown(task: &KnownTask) -> bool {
    task.starts_at.is_some() && task.standing.helper_starts_at.is_none() && task.ends_at.is_none()
}

/// Whether reports may be waiting for the Helper's start to be lifted. They cause no test of their own, so a start that
/// was recorded late, or came from a stale node, would hold them for good.
fn may_hold_reports(cache: &MetadataCache, task: &KnownTask) -> bool {
    let last_expiry = |start| task.settings.remembers_until(task.dap().bucket_of(start));
    task.standing.helper_starts_at.map(last_expiry) > cache.metadata.watermark
}

/// Asks the Helper once, unless its start is known, and tells control the answer. After a failure, control's leader
/// goes on asking.
pub async fn learn_start(client: &HelperClient, task: &KnownTask) {
    if is_start_unknown(task) {
        test(client, task).await;
    }
}

/// Tests the task's Helper, and tells control the answer. Returns whether asking again would add nothing.
async fn test(client: &HelperClient, task: &KnownTask) -> bool {
    let Some(now) = client.core.now() else { return false };
    let prober = Prober { client, task, now, timeout: TIMEOUT };
    match client.at_any_address(task, |base| prober.examine(base)).await.0.outcome {
        Ok(finding) => prober.record(&finding).await.is_ok(),
        Err(error) => matches!(error, PeerError::Refused(_)),
    }
}

/// The tasks that may still take an upload.
fn live_tasks(cache: &MetadataCache) -> impl Iterator<Item = &Arc<KnownTask>> {
    cache.tasks().filter(|task| {
        let own_end = cache.metadata.tasks[&task.key].ends_at;
        let has_ended = own_end.is_some() && own_end <= cache.metadata.watermark;
        task.standing.phase != Phase::Withdrawn && !has_ended
    })
}

/// Keeps one [`Watcher`] running for each Helper, so that a slow one delays no other. Runs on control's leader.
pub(crate) async fn watch_helpers(client: Arc<HelperClient>) {
    let mut watchers = BTreeMap::<Vec<String>, AbortOnDropHandle<()>>::new();
    loop {
        client.core.rest(POLL_EVERY).await;
        let Some(cache) = client.core.cache() else { continue };
        let helpers = BTreeSet::from_iter(live_tasks(&cache).map(|task| addresses_of(task)));
        watchers.retain(|addresses, _| helpers.contains(&addresses[..]));
        for addresses in helpers {
            watchers.entry(addresses.to_vec()).or_insert_with_key(|addresses| {
                let watcher = Watcher { client: client.clone(), addresses: addresses.clone() };
                AbortOnDropHandle::new(tokio::spawn(watcher.run()))
            });
        }
    }
}

/// Watches the tasks that have one Helper.
struct Watcher {
    client: Arc<HelperClient>,
    addresses: Vec<String>,
}

/// When a task was first and last tested, and what was known at the last test that settled anything.
struct Tested {
    first: Instant,
    last: Instant,
    /// The Helper's digest, and this cluster's format version, which decides what control can record.
    under: Option<(HeaderValue, Format)>,
}

impl Watcher {
    async fn run(self) {
        let mut tested = BTreeMap::<TaskKey, Tested>::new();
        let mut next_poll = Instant::now();
        loop {
            let Some(cache) = self.client.core.cache() else { return };
            let tasks =
                Vec::from_iter(live_tasks(&cache).filter(|task| addresses_of(task) == self.addresses));
            let mut digest = None;
            if let Some(task) = tasks.last()
                && next_poll <= Instant::now()
                && let Ok(answer) = self.poll(task).await
            {
                if answer.is_none() {
                    next_poll = Instant::now() + POLL_OTHERS_EVERY;
                }
                digest = answer;
            }
            let (known, now) = (digest.map(|digest| (digest, cache.metadata.format)), Instant::now());
            let mut due = Vec::new();
            for task in tasks {
                let tested = tested.entry(task.key).or_insert(Tested { first: now, last: now, under: None });
                let has_waited = now - tested.last >= LONGEST_GAP.min((now - tested.first) / 10);
                if known.is_some() && known != tested.under
                    || (is_start_unknown(task) || may_hold_reports(&cache, task)) && has_waited
                {
                    tested.last = now;
                    let (client, task) = (self.client.clone(), task.clone());
                    due.push(async move { (task.key, test(&client, &task).await) });
                }
            }
            let mut outcomes = stream::iter(due).buffer_unordered(TESTS_AT_ONCE);
            while let Some((task, is_settled)) = outcomes.next().await {
                if is_settled && known.is_some() {
                    tested.entry(task).and_modify(|tested| tested.under = known.clone());
                }
            }
            self.client.core.rest(POLL_EVERY).await;
        }
    }

    /// The Helper's digest, if it gives one.
    async fn poll(&self, task: &KnownTask) -> Result<Option<HeaderValue>, PeerError> {
        let ask = async |base| {
            let outcome = match self.client.get(task, base, "hpke_config", TIMEOUT).await {
                Ok(reply) if reply.status().is_server_error() => Err(PeerError::unavailable(reply.status())),
                Ok(reply) => Ok(reply.headers().get(SPANS_HEADER).cloned()),
                Err(error) => Err(PeerError::unavailable(error)),
            };
            CallResult { outcome, may_have_acted: false, connection_failed: false }
        };
        self.client.at_any_address(task, ask).await.0.outcome
    }
}
