//! Keeps control's record of each task's Helper up to date, whether or not there is a job to send. It runs on control's leader.
//!
//! It confirms new tasks, learns when each starts and ends at its Helper, and agrees to the ends that Helpers ask for.
//! [`Dealings`] makes the decisions. Each Helper's `hpke_config` is polled too, which is one small request however many tasks
//! there are. That shows its keys, and prompts a question when its [digest](crate::wire::test_job::digest_spans) changes.
//!
//! The tasks of a partner with an agreement are left to its [`PartnerWatcher`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use http::HeaderValue;
use state::{
    GroupId, TaskKey,
    control::{ConfirmTasks, EndTask, EndTaskNow, PartnerKey, Phase},
};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    client::{HelperClient, PeerError, addresses_of, link_of},
    dealings::{ALARM_AFTER, Circumstances, Dealings, POLL_EVERY, TIMEOUT},
    exchange::{News, closing_time},
    finding::Finding,
    keys::{Polled, Review},
    partner_watch::PartnerWatcher,
    prober::Prober,
    public_url::PublicUrl,
};
use crate::{
    core::{
        Core,
        alarms::AlarmKind,
        metadata::{KnownTask, MetadataCache},
    },
    limits::patience::Patience,
    wire::test_job::SPANS_HEADER,
};

/// How often any other Helper's are.
const POLL_OTHERS_EVERY: Duration = Duration::from_secs(10);
/// How long a round waits for its answers. A later round takes those that are slower.
const ROUND_PATIENCE: Duration = Duration::from_millis(400);
/// How many of one Helper's tasks are asked about at once.
pub(crate) const QUESTIONS_AT_ONCE: usize = 32;
/// Tells a task's alarms here from those that its jobs raise.
const ALARM_SOURCE: &str = "watch";

/// The tasks without an agreement that may still take an upload, or send a report.
pub(crate) fn watched_tasks(cache: &MetadataCache) -> impl Iterator<Item = &Arc<KnownTask>> {
    let keys = cache.metadata.tasks.without_agreement().map(|(key, _)| key);
    keys.filter_map(|key| cache.task_by_key(key)).filter(|task| {
        let last_expiry = |end| Some(task.settings.remembers_until(task.dap().bucket_of(end)));
        let own_end = cache.metadata.tasks[&task.key].ends_at;
        task.standing.phase != Phase::Withdrawn
            && own_end.is_none_or(|end| last_expiry(end) > cache.metadata.watermark)
    })
}

/// Whether the task is meant to take uploads, so that its Helper's silence needs an operator.
fn is_live(cache: &MetadataCache, task: &KnownTask) -> bool {
    !task.closed.has_ended() && task.ends_at.is_none_or(|end| Some(end) > cache.metadata.watermark)
}

/// How a Helper is reached: its addresses, and the authority that it is trusted by. Partners that share both share a poll.
pub(crate) type Route = (Vec<String>, Option<String>);

pub(crate) fn route_of(task: &KnownTask) -> Route {
    (addresses_of(task).to_vec(), link_of(task).ca_pem.clone())
}

/// Keeps one [`Watcher`] running for each Helper, so that a slow one delays no other.
pub(crate) async fn watch_helpers(client: Arc<HelperClient>) {
    let mut watchers = BTreeMap::<Route, AbortOnDropHandle<()>>::new();
    let mut of_partners = BTreeMap::<PartnerKey, AbortOnDropHandle<()>>::new();
    loop {
        client.core.rest(POLL_EVERY).await;
        let Some(cache) = client.core.cache() else { continue };
        of_partners.retain(|partner, _| cache.metadata.partners.contains_key(partner));
        for (partner, _) in cache.metadata.named_partners().filter(|(_, it)| it.agreement.is_some()) {
            let start = || AbortOnDropHandle::new(tokio::spawn(PartnerWatcher::new(&client, partner).run()));
            of_partners.entry(partner).or_insert_with(start);
        }
        let routes = BTreeSet::from_iter(watched_tasks(&cache).map(|task| route_of(task)));
        watchers.retain(|route, _| routes.contains(route));
        for route in routes {
            watchers.entry(route).or_insert_with_key(|route| {
                let watcher = Watcher {
                    client: client.clone(),
                    route: route.clone(),
                    patience: Patience::default(),
                    outage: None,
                    polled: Polled::default(),
                    digest: None,
                    tasks: BTreeMap::new(),
                    questions: JoinSet::new(),
                    turns: Semaphore::new(QUESTIONS_AT_ONCE).into(),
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
    digest: Option<HeaderValue>,
    tasks: BTreeMap<TaskKey, Watched>,
    questions: JoinSet<(TaskKey, Circumstances, anyhow::Result<Finding>)>,
    turns: Arc<Semaphore>,
}

/// What is kept for one task.
struct Watched {
    dealings: Dealings,
    /// The last review of its keys that has ended.
    reviewed: Option<Review>,
    /// How many reviews in a row have not ended. A Helper may be much slower over them than over a poll.
    failed_reviews: u32,
    /// What is behind the last failure.
    trouble: crate::Trouble,
    alarm: Option<RaisedAlarm>,
}

/// An alarm about a task, which ends when this is dropped. Control's next leader raises it again, if it still has cause.
struct RaisedAlarm(Arc<Core>, AlarmKind, String);

impl Drop for RaisedAlarm {
    fn drop(&mut self) {
        self.0.alarms.clear_for(self.1, Some(&self.2), ALARM_SOURCE);
    }
}

/// Asks the task's Helper, and tells control the answer.
async fn ask(
    client: &HelperClient,
    task: &KnownTask,
    timeout: Duration,
    tells_end: bool,
) -> anyhow::Result<Finding> {
    let core = &client.core;
    let mut news = News::None;
    if tells_end {
        news = News::closed_at(closing_time(core, &[task.key]).await?, task.ends_at);
    }
    let prober = Prober { client, task, now: core.time_bounds()?.now, timeout, is_patient: true };
    let finding = match task.partner.is_splitsum() {
        true => prober.exchange(news).await?,
        false => client.ask_anywhere(task, |base| prober.examine(base)).await?,
    };
    prober.record(&finding).await?;
    Ok(finding)
}

impl Watcher {
    async fn run(mut self) {
        let (mut next_poll, mut next_confirmation) = (Instant::now(), Instant::now());
        let mut public_url = PublicUrl::default();
        loop {
            let Some(cache) = self.client.core.cache() else { return };
            let tasks = Vec::from_iter(watched_tasks(&cache).filter(|task| route_of(task) == self.route));
            let is_urgent =
                tasks.iter().any(|task| task.partner.is_splitsum() || task.handshake.awaits_helper);
            if let Some(task) = tasks.last()
                && (is_urgent || self.outage.is_some() || next_poll <= Instant::now())
            {
                // An address that hangs would make each poll slow, so a confirmation is tried only now and then.
                let confirms_keys = next_confirmation <= Instant::now()
                    && tasks.iter().any(|task| !task.partner.is_splitsum());
                next_poll = Instant::now() + POLL_OTHERS_EVERY;
                if confirms_keys {
                    next_confirmation = next_poll;
                }
                self.poll(task, tasks.iter().any(|task| is_live(&cache, task)), confirms_keys).await;
            }
            public_url.ask_while(self.outage.is_some(), &self.client.core, tasks.iter().map(|task| task.key));
            self.ask_due(&cache, &tasks);
            self.take_answers().await;
            self.review_keys(&tasks).await;
            self.confirm(&tasks).await;
            for task in tasks {
                self.act(task, is_live(&cache, task)).await;
            }
            self.client.core.rest(POLL_EVERY).await;
        }
    }

    fn ask_due(&mut self, cache: &MetadataCache, tasks: &[&Arc<KnownTask>]) {
        let (mut earlier, now) = (std::mem::take(&mut self.tasks), Instant::now());
        for &task in tasks {
            let under = Circumstances {
                digest: self.digest.clone(),
                format: cache.metadata.format,
                is_splitsum: task.partner.is_splitsum(),
                repairs: task.standing.repairs,
                starts_at: task.starts_at,
                helper_ends_at: task.helper_ends_at.filter(|_| task.partner.is_splitsum()),
                has_ended: task.closed.has_ended(),
            };
            let mut watched = match earlier.remove(&task.key) {
                Some(watched) if watched.dealings.under == under => watched,
                outdated => Watched {
                    dealings: Dealings::new(under.clone()),
                    reviewed: None,
                    failed_reviews: 0,
                    trouble: Default::default(),
                    alarm: outdated.and_then(|it| it.alarm),
                },
            };
            if watched.dealings.begins_to_ask(now) {
                let timeout = self.patience.timeout(now, TIMEOUT, watched.dealings.failures());
                let tells_end = watched.dealings.owes_answer();
                let (client, task, turns) = (self.client.clone(), task.clone(), self.turns.clone());
                self.questions.spawn(async move {
                    let _turn = turns.acquire().await;
                    let outcome = ask(&client, &task, timeout, tells_end).await;
                    (task.key, under, outcome)
                });
            }
            self.tasks.insert(task.key, watched);
        }
    }

    async fn take_answers(&mut self) {
        let deadline = Instant::now() + ROUND_PATIENCE;
        while let Ok(Some(Ok((task, under, outcome)))) =
            timeout_at(deadline, self.questions.join_next()).await
        {
            if let Some(watched) = self.tasks.get_mut(&task).filter(|it| it.dealings.under == under) {
                watched.trouble = outcome.as_ref().err().map(PeerError::trouble_in).unwrap_or_default();
                watched.dealings.note(outcome.map_err(|error| error.to_string()), Instant::now());
            }
        }
    }

    /// Confirms, in one entry, every new task that the Helper agrees to. If that fails, the next round tries again.
    async fn confirm(&self, tasks: &[&Arc<KnownTask>]) {
        // Until its keys have been reviewed, a task would take uploads for one that the Helper has lost.
        let is_sound = |it: &Watched| it.dealings.agrees() && it.reviewed.is_some();
        let agreed = tasks
            .iter()
            .filter(|it| it.handshake.awaits_helper && self.tasks.get(&it.key).is_some_and(is_sound));
        let command = ConfirmTasks(agreed.map(|task| (task.key, task.standing.repairs)).collect());
        if !command.0.is_empty() {
            _ = self.client.core.propose(GroupId::CONTROL, &command).await;
            _ = self.client.core.refresh().await;
        }
    }

    /// Does what else the last answer calls for. If control cannot be told, the next round tries again.
    async fn act(&mut self, task: &KnownTask, is_live: bool) {
        let core = &self.client.core;
        let Some(Watched { dealings, trouble, alarm, .. }) = self.tasks.get_mut(&task.key) else {
            return;
        };
        let awaits_helper = task.handshake.awaits_helper;
        if let Some(bounds) = core.time_bounds().ok().filter(|bounds| dealings.must_end(bounds.earliest)) {
            _ = core.propose(GroupId::CONTROL, &EndTaskNow(EndTask { task: task.key, at: bounds.now })).await;
            _ = core.refresh().await;
        }
        // A Helper that is down has one alarm, and not one for each of its working tasks.
        let is_wanted = is_live && (awaits_helper || self.outage.is_none());
        let wanted = dealings.alarm(awaits_helper, Instant::now()).filter(|_| is_wanted);
        let wanted = wanted.or_else(|| dealings.hand_over_alarm(Instant::now()));
        let name = &task.dap().name;
        alarm
            .take_if(|raised| wanted.as_ref().is_none_or(|(kind, _)| raised.1 != *kind || raised.2 != *name));
        if let Some((kind, detail)) = wanted {
            alarm.get_or_insert_with(|| RaisedAlarm(core.clone(), kind, name.clone()));
            core.alarms.raise_with(
                Some(&task.dap().helper_url),
                (kind, *trouble),
                Some(name),
                ALARM_SOURCE,
                detail,
            );
        }
    }

    /// Reviews the keys of each task that needs it.
    async fn review_keys(&mut self, tasks: &[&Arc<KnownTask>]) {
        let Some(now) = self.client.core.now().filter(|_| self.outage.is_none()) else { return };
        let mut due = Vec::new();
        for &task in tasks {
            let Watched { dealings, reviewed, failed_reviews, .. } = &self.tasks[&task.key];
            let timeout = self.patience.timeout(Instant::now(), TIMEOUT, *failed_reviews);
            let review = Review::new(task, &self.polled, task.partner.is_splitsum(), now);
            if dealings.is_answered() && reviewed.as_ref() != Some(&review) {
                let (client, task) = (self.client.clone(), task.clone());
                due.push(async move { (task.key, review.run(&client, &task, timeout).await) });
            }
        }
        let mut outcomes = stream::iter(due).buffer_unordered(QUESTIONS_AT_ONCE);
        while let Some((task, reviewed)) = outcomes.next().await {
            self.tasks.entry(task).and_modify(|watched| {
                watched.failed_reviews = if reviewed.is_some() { 0 } else { watched.failed_reviews + 1 };
                watched.reviewed = reviewed;
            });
        }
    }

    /// Asks for the Helper's keys. A lasting outage raises an alarm if the Helper `is_needed`.
    async fn poll(&mut self, task: &KnownTask, is_needed: bool, confirms_keys: bool) {
        let (since, failures) = self.outage.unwrap_or((Instant::now(), 0));
        // Timeouts grow only so far that the end of an outage is soon seen.
        let timeout = self.patience.timeout(Instant::now(), TIMEOUT, failures % 4);
        let client = &self.client;
        let ask = async |base| {
            let began = Instant::now();
            match client.get(task, base, "hpke_config", timeout).await {
                Ok(reply) if reply.status().is_server_error() => Err(PeerError::unavailable(reply.status())),
                Ok(reply) => Ok((reply, began.elapsed())),
                Err(error) => Err(PeerError::unavailable(error)),
            }
        };
        let outcome = client.ask_anywhere(task, ask).await;
        self.outage = outcome.is_err().then_some((since, failures + 1));
        match &outcome {
            Err(error) if is_needed && since.elapsed() >= ALARM_AFTER => {
                let (name, address) = (&task.dap().name, &self.route.0[0]);
                let detail = format!("the Helper of {name} at {address} does not give its keys: {error}");
                client.core.alarms.raise_about(
                    Some(&task.dap().helper_url),
                    AlarmKind::HelperUnavailable,
                    None,
                    &self.alarm_source(),
                    detail,
                );
            }
            _ => self.end_alarm(),
        }
        let Ok((reply, took)) = outcome else { return };
        self.patience.note_answer(Instant::now(), took);
        self.polled.note("hpke_config", reply.body(), confirms_keys, (client, task, timeout)).await;
        self.digest = reply.headers().get(SPANS_HEADER).cloned();
    }

    fn alarm_source(&self) -> String {
        format!("{:?}", self.route)
    }

    fn end_alarm(&self) {
        self.client.core.alarms.clear_for(AlarmKind::HelperUnavailable, None, &self.alarm_source());
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.end_alarm();
    }
}
