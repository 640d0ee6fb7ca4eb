//! Learns when each task starts and ends at its Helper, whether or not there is a job to send.
//!
//! The Helper rejects every report from outside that span. So the Leader refuses those uploads, rather than acknowledge
//! reports that cannot count. Only a [test job](super::prober) or an inquiry is believed. To know when one is worth sending,
//! control's leader polls each Helper for the [digest of its spans](crate::test_job::digest_spans), which is one small
//! request however many tasks there are. That poll also shows a Helper that is down while no job is there to find out,
//! and the keys that it advertises.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use http::HeaderValue;
use state::{Capability, Format, TaskKey, control::Phase};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{
    client::{CallResult, HelperClient, PeerError, addresses_of, link_of},
    keys::{Polled, Review},
    prober::Prober,
};
use crate::{
    core::{
        alarms::AlarmKind,
        metadata::{KnownTask, MetadataCache},
    },
    limits::patience::Patience,
    test_job::SPANS_HEADER,
};

/// How often a splitsum Helper is polled. It is well within the notice that a Helper gives of a task's end.
pub(super) const POLL_EVERY: Duration = Duration::from_secs(1);
/// How often any other Helper is polled, in case it is down or has been upgraded.
const POLL_OTHERS_EVERY: Duration = Duration::from_secs(10);
/// How often a splitsum Helper is tested while its digest does not arrive, or its tests fail. It is within that notice too.
const TEST_BLIND_EVERY: Duration = Duration::from_secs(3);
/// A Helper that has yet to import the task is asked again after a tenth of the time so far, but at least this often.
const LONGEST_GAP: Duration = Duration::from_secs(30);
/// How often a Helper that does not vouch is tested again. It may have been upgraded, behind a proxy that hides the signs.
const TEST_OTHERS_EVERY: Duration = Duration::from_secs(60);
/// How long each request to a quick Helper may take. An operator's command waits for the first test.
pub(super) const TIMEOUT: Duration = Duration::from_secs(2);
/// A Helper whose polls have failed for this long raises an alarm.
const DOWN_AFTER: Duration = Duration::from_secs(10);
/// How many of one Helper's tasks are tested at once.
pub(super) const TESTS_AT_ONCE: usize = 32;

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
        test(client, task, TIMEOUT, false).await;
    }
}

/// Tests the task's Helper. Once control has the answer, returns whether it gave the task's span.
///
/// A Leader that `is_blind` to the digest tests again and again, so it asks a Helper that vouches by an inquiry alone.
async fn test(client: &HelperClient, task: &KnownTask, timeout: Duration, is_blind: bool) -> Option<bool> {
    let prober = Prober { client, task, now: client.core.now()?, timeout, is_patient: false };
    let ask = async |base| {
        if is_blind && task.partner.is_splitsum() {
            prober.survey(base).await
        } else {
            prober.examine(base).await
        }
    };
    let finding = client.at_any_address(task, ask).await.0.outcome.ok()?;
    prober.record(&finding).await.ok()?;
    Some(finding.knows_span)
}

/// Whether the task may still take an upload.
fn is_live(cache: &MetadataCache, task: &KnownTask) -> bool {
    let own_end = cache.metadata.tasks[&task.key].ends_at;
    own_end.is_none() || own_end > cache.metadata.watermark
}

/// The tasks whose span at the Helper still matters.
pub(super) fn watched_tasks(cache: &MetadataCache) -> impl Iterator<Item = &Arc<KnownTask>> {
    let matters = |task: &&Arc<KnownTask>| is_live(cache, task) || may_hold_reports(cache, task);
    cache.tasks().filter(|task| task.standing.phase != Phase::Withdrawn).filter(matters)
}

/// How a Helper is reached: its addresses, and the authority that it is trusted by. A poll stands only for the tasks that
/// share both.
pub(super) type Route = (Vec<String>, Option<String>);

pub(super) fn route_of(task: &KnownTask) -> Route {
    (addresses_of(task).to_vec(), link_of(task).ca_pem.clone())
}

/// Keeps one [`Watcher`] running for each Helper, so that a slow one delays no other. Runs on control's leader.
pub(crate) async fn watch_helpers(client: Arc<HelperClient>) {
    let mut watchers = BTreeMap::<Route, AbortOnDropHandle<()>>::new();
    loop {
        client.core.rest(POLL_EVERY).await;
        let Some(cache) = client.core.cache() else { continue };
        let routes = BTreeSet::from_iter(watched_tasks(&cache).map(|task| route_of(task)));
        watchers.retain(|route, _| routes.contains(route));
        for route in routes {
            watchers.entry(route).or_insert_with_key(|route| {
                let (client, route) = (client.clone(), route.clone());
                let watcher = Watcher {
                    client,
                    route,
                    patience: Patience::default(),
                    outage: None,
                    polled: Polled::default(),
                };
                AbortOnDropHandle::new(tokio::spawn(watcher.run()))
            });
        }
    }
}

/// Watches the tasks that have one route.
struct Watcher {
    client: Arc<HelperClient>,
    route: Route,
    patience: Patience,
    /// Since when every poll has failed, and how many have.
    outage: Option<(Instant, u32)>,
    polled: Polled,
}

/// What a test is made under: the Helper's digest if it gives one, and this cluster's format version, which decides
/// what control can record.
type Circumstances = (Option<HeaderValue>, Format);

/// How one task's tests have gone.
struct Tested {
    under: Circumstances,
    /// When those circumstances began.
    since: Instant,
    last: Option<Instant>,
    /// A test has been answered under them.
    is_answered: bool,
    /// That answer was whole, so another would add nothing.
    is_settled: bool,
    /// The Helper has described the task. No later reply undoes that, since a proxy may have stripped it.
    is_splitsum: bool,
    /// The last review of its keys that has ended.
    reviewed: Option<Review>,
}

impl Tested {
    fn new(under: Circumstances, now: Instant) -> Self {
        Self {
            under,
            since: now,
            last: None,
            is_answered: false,
            is_settled: false,
            is_splitsum: false,
            reviewed: None,
        }
    }

    /// Whether to test now. A task that `awaits_start` is tested now and then, whatever has been settled, and so is one
    /// whose Helper `may_begin_to_vouch`.
    fn is_due(
        &mut self,
        under: &Circumstances,
        awaits_start: bool,
        may_begin_to_vouch: bool,
        now: Instant,
    ) -> bool {
        if self.under != *under {
            *self = Self { is_splitsum: self.is_splitsum, ..Self::new(under.clone(), now) };
        }
        let gap = LONGEST_GAP.min((now - self.since) / 10);
        let gap = match (self.is_splitsum, self.is_settled) {
            (true, false) => gap.min(TEST_BLIND_EVERY),
            (true, true) if under.0.is_none() => TEST_BLIND_EVERY,
            (_, true) if !awaits_start && may_begin_to_vouch => TEST_OTHERS_EVERY,
            (_, true) if !awaits_start => return false,
            _ => gap,
        };
        self.last.is_none_or(|last| now - last >= gap)
    }

    fn note(&mut self, is_described: Option<bool>) {
        self.is_answered |= is_described.is_some();
        self.is_splitsum |= is_described == Some(true);
        self.is_settled |= is_described == Some(self.is_splitsum || self.under.0.is_some());
    }
}

impl Watcher {
    async fn run(mut self) {
        let mut tested = BTreeMap::<TaskKey, Tested>::new();
        let (mut digest, mut next_poll, mut next_confirmation) = (None, Instant::now(), Instant::now());
        loop {
            let Some(cache) = self.client.core.cache() else { return };
            let tasks = Vec::from_iter(watched_tasks(&cache).filter(|task| route_of(task) == self.route));
            if let Some(task) = tasks.last()
                && next_poll <= Instant::now()
            {
                let is_needed = tasks.iter().any(|task| is_live(&cache, task) && task.ends_at.is_none());
                // An address that hangs would make each poll slow, so a confirmation is tried only now and then.
                let confirms_keys = next_confirmation <= Instant::now()
                    && self.client.core.can(Capability::HelperKeys)
                    && tasks.iter().any(|task| {
                        !task.partner.is_splitsum() && tested.get(&task.key).is_some_and(|it| it.is_settled)
                    });
                if confirms_keys {
                    next_confirmation = Instant::now() + POLL_OTHERS_EVERY;
                }
                if let Some(answer) = self.poll(task, is_needed, confirms_keys).await {
                    if answer.is_none() && !tested.is_empty() && !tested.values().any(|it| it.is_splitsum) {
                        next_poll = Instant::now() + POLL_OTHERS_EVERY;
                    }
                    digest = answer;
                }
            }
            let (under, now) = ((digest.clone(), cache.metadata.format), Instant::now());
            let timeout = self.patience.timeout(now, TIMEOUT, 0);
            let mut due = Vec::new();
            for &task in &tasks {
                let tested = tested.entry(task.key).or_insert_with(|| Tested::new(under.clone(), now));
                tested.is_splitsum |= task.partner.is_splitsum();
                let awaits_start = is_start_unknown(task) || may_hold_reports(&cache, task);
                let may_begin_to_vouch = !task.partner.is_splitsum() && under.1.has(Capability::Vouching);
                if tested.is_due(&under, awaits_start, may_begin_to_vouch, now)
                    && (awaits_start || self.outage.is_none())
                {
                    tested.last = Some(now);
                    let (client, task) = (self.client.clone(), task.clone());
                    let is_blind = under.0.is_none();
                    due.push(async move { (task.key, test(&client, &task, timeout, is_blind).await) });
                }
            }
            let mut outcomes = stream::iter(due).buffer_unordered(TESTS_AT_ONCE);
            while let Some((task, is_described)) = outcomes.next().await {
                tested.entry(task).and_modify(|tested| tested.note(is_described));
            }
            self.review_keys(&tasks, &mut tested, timeout).await;
            self.client.core.rest(POLL_EVERY).await;
        }
    }

    /// Reviews the keys of each task that needs it. Only a Helper that has answered a task's test is taken to be its Helper.
    async fn review_keys(
        &self,
        tasks: &[&Arc<KnownTask>],
        tested: &mut BTreeMap<TaskKey, Tested>,
        timeout: Duration,
    ) {
        if self.outage.is_some() || !self.client.core.can(Capability::HelperKeys) {
            return;
        }
        let Some(now) = self.client.core.now() else { return };
        let mut due = Vec::new();
        for &task in tasks {
            let Tested { under: (digest, _), is_answered, reviewed, .. } = &tested[&task.key];
            let review = Review::new(task, &self.polled, digest.is_some(), now);
            if *is_answered && reviewed.as_ref() != Some(&review) {
                let (client, task) = (self.client.clone(), task.clone());
                due.push(async move { (task.key, review.run(&client, &task, timeout).await) });
            }
        }
        let mut outcomes = stream::iter(due).buffer_unordered(TESTS_AT_ONCE);
        while let Some((task, reviewed)) = outcomes.next().await {
            tested.entry(task).and_modify(|tested| tested.reviewed = reviewed);
        }
    }

    /// If the Helper answers, its digest, if it gives one. A lasting outage raises an alarm if the Helper `is_needed`.
    async fn poll(
        &mut self,
        task: &KnownTask,
        is_needed: bool,
        confirms_keys: bool,
    ) -> Option<Option<HeaderValue>> {
        let (since, failures) = self.outage.unwrap_or((Instant::now(), 0));
        // Timeouts grow only so far that the end of an outage is soon seen.
        let timeout = self.patience.timeout(Instant::now(), TIMEOUT, failures % 4);
        let client = &self.client;
        let ask = async |base| {
            let began = Instant::now();
            let outcome = match client.get(task, base, "hpke_config", timeout).await {
                Ok(reply) if reply.status().is_server_error() => Err(PeerError::unavailable(reply.status())),
                Ok(reply) => Ok((reply, began.elapsed())),
                Err(error) => Err(PeerError::unavailable(error)),
            };
            CallResult { outcome, may_have_acted: false, connection_failed: false }
        };
        let outcome = client.at_any_address(task, ask).await.0.outcome;
        self.outage = outcome.is_err().then_some((since, failures + 1));
        match &outcome {
            Err(error) if is_needed && since.elapsed() >= DOWN_AFTER => {
                let (name, address) = (&task.dap().name, &self.route.0[0]);
                let detail = format!("the Helper of {name} at {address} does not give its keys: {error}");
                client.core.alarms.raise_for(
                    AlarmKind::HelperUnavailable,
                    None,
                    &self.alarm_source(),
                    detail,
                );
            }
            _ => self.end_alarm(),
        }
        let (reply, took) = outcome.ok()?;
        self.patience.note_answer(Instant::now(), took);
        self.polled.note("hpke_config", reply.body(), confirms_keys, (client, task, timeout)).await;
        Some(reply.headers().get(SPANS_HEADER).cloned())
    }

    fn alarm_source(&self) -> String {
        format!("{:?}", self.route)
    }

    fn end_alarm(&self) {
        self.client.core.alarms.clear_for(AlarmKind::HelperUnavailable, None, &self.alarm_source());
    }
}

impl Drop for Watcher {
    /// Control's next leader raises it again, if it still has cause.
    fn drop(&mut self) {
        self.end_alarm();
    }
}
