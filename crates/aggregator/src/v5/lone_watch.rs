//! Learns of a 0.5.0 Helper's ends while this node cannot read control, whose leader [usually does
//! that](crate::leader::peer::watch).
//!
//! Such a Helper waits for no agreement, so this node would acknowledge reports that cannot count. It asks the Helper itself,
//! and [keeps](UnrecordedEnd) each end until control has had time to record it. A Helper that has raised its format shows
//! that in its first answer, and is neither heeded nor asked again. Other software is never asked.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use dap::Time;
use futures::{StreamExt, future::join_all, stream};
use http::HeaderValue;
use state::{control::LeaderId, format};
use tokio::time::Instant;

use crate::{
    core::metadata::KnownTask,
    leader::peer::{
        client::{CallResult, HelperClient, PeerError},
        watch::{POLL_EVERY, QUESTIONS_AT_ONCE, Route, TIMEOUT, route_of, watched_tasks},
    },
    settings::FULL_RATE_POLLERS,
    status::StatusAsk,
    test_job::SPANS_HEADER,
    vouching::Inquiry,
};

/// A node asks for itself once its metadata is older than this many of its polls.
const POLLS_MISSED: u32 = 3;
/// How long control has, once it is back, to hear of an end for itself.
const KEEP_FOR: Duration = Duration::from_secs(30);
/// It is in no Leader's name, so that a node with stale metadata changes nothing of the task at the Helper.
const BLANK_ASK: StatusAsk = StatusAsk {
    blank: None,
    leader: LeaderId([0; 8]),
    time: None,
    parameters: Vec::new(),
    leads_from: None,
    is_new: false,
    freezes: false,
    no_reports_from: None,
    testimony: None,
    generation: None,
};

/// A task's end at its Helper, which control may not know of. One version of the metadata hands it on to the next.
#[derive(Clone)]
pub(crate) struct UnrecordedEnd(Arc<AtomicU64>);

impl Default for UnrecordedEnd {
    fn default() -> Self {
        Self(Arc::new(u64::MAX.into()))
    }
}

impl UnrecordedEnd {
    fn set(&self, end: Option<Time>) {
        self.0.store(end.map_or(u64::MAX, |end| end.0), Relaxed);
    }

    /// Whether there is such an end, and `time` is not before it.
    pub(crate) fn is_reached_by(&self, time: Time) -> bool {
        time.0 >= self.0.load(Relaxed)
    }
}

/// Why a Helper's tasks need not be asked about.
#[derive(Clone, PartialEq)]
enum Settled {
    /// It has raised its format.
    Raised,
    /// All of their ends are known under this digest of its spans.
    Under(HeaderValue),
}

/// Runs on every node of a Leader.
pub(crate) async fn watch_without_control(client: Arc<HelperClient>) {
    let core = &client.core;
    let mut settled = BTreeMap::<Route, Settled>::new();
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
        for task in watched_tasks(&cache).filter(|it| it.partner.is_splitsum() && !it.handshake.awaits_helper)
        {
            by_route.entry(route_of(task)).or_default().push(task.clone());
        }
        let (client, last) = (&client, &settled);
        let asks = by_route.into_iter().map(async |(route, tasks)| {
            let settled = ask(client, tasks, last.get(&route)).await?;
            Some((route, settled))
        });
        settled = join_all(asks).await.into_iter().flatten().collect();
        alone_at = Some(Instant::now());
    }
}

/// Asks one Helper for the ends of its `tasks`, unless the `last` round's outcome still holds.
async fn ask(client: &HelperClient, tasks: Vec<Arc<KnownTask>>, last: Option<&Settled>) -> Option<Settled> {
    if last == Some(&Settled::Raised) {
        return Some(Settled::Raised);
    }
    let first = tasks.first()?.clone();
    let poll = async |base| {
        let outcome = client.get(&first, base, "hpke_config", TIMEOUT).await.map_err(PeerError::unavailable);
        CallResult { outcome, may_have_acted: false, connection_failed: false }
    };
    let reply = client.at_any_address(&first, poll).await.0.outcome.ok()?;
    let mut settled = reply.headers().get(SPANS_HEADER).cloned().map(Settled::Under);
    if settled.is_some() && settled.as_ref() == last {
        return settled;
    }
    let inquire = |task: Arc<KnownTask>| async move { inquire(client, &task).await };
    let mut answers = stream::iter(tasks).map(inquire).buffer_unordered(QUESTIONS_AT_ONCE);
    while let Some(is_raised) = answers.next().await {
        match is_raised {
            Some(true) => return Some(Settled::Raised),
            Some(false) => {}
            None => settled = None,
        }
    }
    settled
}

/// Whether the Helper has raised its format, if it answers. If it has not, the task's end is kept.
async fn inquire(client: &HelperClient, task: &KnownTask) -> Option<bool> {
    let call = async |base| {
        let body =
            Inquiry::Task.encode_with_rider(&task.settings, client.core.env.platform.random(), &BLANK_ASK);
        let outcome = client.send_inquiry(task, base, body.into(), TIMEOUT).await;
        CallResult { outcome, may_have_acted: false, connection_failed: false }
    };
    let answer = client.at_any_address(task, call).await.0.outcome.ok()?;
    let (description, _, testimony) = format::decode(&answer).ok().or_else(|| super::read_status(&answer))?;
    // Testimony comes with format 6. Until then, any of the Helper's nodes may run 0.5.0.
    if testimony.is_none() {
        task.unrecorded_end.set(description.span[1]);
    }
    Some(testimony.is_some())
}
