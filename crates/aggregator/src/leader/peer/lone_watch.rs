//! Learns of a Helper's ends while this node cannot read control, whose leader [usually does that](super::span).
//!
//! Such a node still takes uploads, and would acknowledge reports that cannot count. So it asks the Helper itself, and
//! [keeps](crate::core::metadata::UnrecordedEnd) each end that it hears of until control has had time to record it. Only
//! splitsum is asked, by an inquiry or else a test job, which leave nothing in its ledger however many nodes send them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use http::HeaderValue;
use tokio::time::Instant;

use super::{
    client::{CallResult, HelperClient, PeerError},
    prober::Prober,
    span::{POLL_EVERY, Route, TESTS_AT_ONCE, TIMEOUT, route_of, watched_tasks},
};
use crate::{
    core::metadata::KnownTask,
    settings::FULL_RATE_POLLERS,
    test_job::{Description, SPANS_HEADER},
    vouching::Inquiry,
};

/// A node asks for itself once its metadata is older than this many of its polls.
const POLLS_MISSED: u32 = 3;
/// How long control has, once it is back, to hear of an end for itself.
const KEEP_FOR: Duration = Duration::from_secs(30);

/// Runs on every node of a Leader.
pub(crate) async fn watch_without_control(client: Arc<HelperClient>) {
    let core = &client.core;
    // The digest of each Helper's spans, under which all of its tasks have been asked about.
    let mut settled = BTreeMap::<Route, HeaderValue>::new();
    let mut alone_at = None::<Instant>;
    loop {
        let gap = core.spaced(POLL_EVERY, FULL_RATE_POLLERS);
        core.rest(gap).await;
        let Some(cache) = core.cache() else { continue };
        if core.cache_age().is_some_and(|age| age < POLLS_MISSED * gap) {
            settled.clear();
            if alone_at.take_if(|at| at.elapsed() >= KEEP_FOR).is_some() {
                cache.tasks().for_each(|task| task.unrecorded_end.set(None));
            }
            continue;
        }
        let mut by_route = BTreeMap::<_, Vec<_>>::new();
        for task in watched_tasks(&cache) {
            by_route.entry(route_of(task)).or_default().push(task.clone());
        }
        let (client, last) = (&client, &settled);
        let asks = by_route.into_iter().map(async |(route, tasks)| {
            let digest = ask(client, tasks, last.get(&route)).await?;
            Some((route, digest))
        });
        settled = join_all(asks).await.into_iter().flatten().collect();
        alone_at = Some(Instant::now());
    }
}

/// Asks one Helper for the ends of its `tasks`, unless its digest is still the `settled` one. Returns the digest, if all
/// of them are known under it.
async fn ask(
    client: &HelperClient,
    tasks: Vec<Arc<KnownTask>>,
    settled: Option<&HeaderValue>,
) -> Option<HeaderValue> {
    let first = tasks.first()?.clone();
    let poll = async |base| {
        let outcome = client.get(&first, base, "hpke_config", TIMEOUT).await.map_err(PeerError::unavailable);
        CallResult { outcome, may_have_acted: false, connection_failed: false }
    };
    let digest =
        client.at_any_address(&first, poll).await.0.outcome.ok()?.headers().get(SPANS_HEADER).cloned();
    if digest.is_some() && digest.as_ref() == settled {
        return digest;
    }
    let gives_digest = digest.is_some();
    let inquire = |task: Arc<KnownTask>| async move {
        if !task.partner.is_splitsum() {
            return gives_digest && test(client, &task).await.is_some();
        }
        let answer = client.inquire_anywhere::<Description>(&task, &Inquiry::Task, true, TIMEOUT).await;
        answer.map(|Description { span: [_, end], .. }| task.unrecorded_end.set(end)).is_ok()
    };
    let outcomes: Vec<_> = stream::iter(tasks).map(inquire).buffer_unordered(TESTS_AT_ONCE).collect().await;
    digest.filter(|_| !outcomes.contains(&false))
}

/// Keeps the end that a test job shows, if it is answered. A refusal is no answer.
async fn test(client: &HelperClient, task: &KnownTask) -> Option<()> {
    let prober = Prober { client, task, now: client.core.now()?, timeout: TIMEOUT, is_patient: false };
    let finding = client.at_any_address(task, |base| prober.examine(base)).await.0.outcome.ok()?;
    if finding.knows_span {
        task.unrecorded_end.set(finding.helper_end);
    }
    (finding.is_of_splitsum() || finding.is_of_other_software()).then_some(())
}
