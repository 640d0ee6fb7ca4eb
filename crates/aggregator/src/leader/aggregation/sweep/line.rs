//! One lane's way to one partner for bundles.
//!
//! A line is *open* once the Helper has answered, and is asked with an empty bundle if it has not done so lately. No job is made
//! while it is not, so the reports of an outage stay in their queues.

use std::{
    fmt::Display,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use dap::Time;
use parking_lot::Mutex;
use state::{
    GroupId,
    control::{PartnerKey, TaskSettings},
};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    core::{
        alarms::{AlarmKind, Trouble},
        holders::Holder,
    },
    failure_watch::FailureWatch,
    leader::{aggregation::attempt::JobContext, peer::client::PeerError},
    limits::{patience::Patience, window::Window},
    wire::{
        agreement::{MAX_BODY_BYTES, Question},
        bundle::{Answers, Bundle, BundledJob, JobAnswer},
    },
};

/// The time that a quick Helper has to answer a bundle.
const FIRST_TIMEOUT: Duration = Duration::from_secs(10);
/// For how long the outcome of a request shows whether the line is open.
const KNOWN_FOR: Duration = Duration::from_secs(2);
/// An alarm is raised once every request has failed for this long.
const ALARM_AFTER: Duration = Duration::from_secs(5);

/// See the module.
pub(super) struct Line {
    context: Arc<JobContext>,
    pub partner: PartnerKey,
    pub window: Arc<Window>,
    /// Names it among the sources of alarms.
    name: String,
    /// How much of jobs one request may carry. Each 413 lowers it.
    pub request_bytes: AtomicUsize,
    /// Watches for shipments that fail through no fault of the Helper's.
    pub own_failures: Mutex<FailureWatch>,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    /// When the last request ended.
    at: Option<Instant>,
    failing_since: Option<Instant>,
    is_asking: bool,
    /// The Helper's time in its last answer, and when that came.
    time: Option<(Time, Instant)>,
    patience: Patience,
}

impl Line {
    pub(super) fn new(context: &Arc<JobContext>, lane: GroupId, partner: PartnerKey) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            partner,
            window: context.helper.windows.of(&Holder::Named(partner)),
            name: format!("{lane} {partner:?}"),
            request_bytes: (MAX_BODY_BYTES / 4 * 3).into(),
            own_failures: FailureWatch::new(&context.core, format!("run the bundles of {lane}")).into(),
            heard: Mutex::default(),
        })
    }

    pub(super) fn is_failing(&self) -> bool {
        self.heard.lock().failing_since.is_some()
    }

    /// It is `None` while a call, which goes into `calls`, finds out whether the line is still open.
    pub(super) fn is_open(self: &Arc<Self>, calls: &mut JoinSet<()>) -> Option<bool> {
        let mut heard = self.heard.lock();
        // The answer of a slow Helper must outlast the sweep that could not wait for it.
        let known_for = KNOWN_FOR.max(heard.patience.timeout(Instant::now(), KNOWN_FOR, 0));
        let is_known = heard.at.is_some_and(|at| at.elapsed() < known_for);
        if !is_known && !std::mem::replace(&mut heard.is_asking, true) {
            let line = self.clone();
            calls.spawn(async move {
                _ = line.send(Vec::new(), 0).await;
                line.heard.lock().is_asking = false;
            });
        }
        if heard.failing_since.is_some() { Some(false) } else { is_known.then_some(true) }
    }

    /// The latest timestamp that the Helper would not call too early.
    pub(super) fn takes_up_to(&self) -> Option<Time> {
        let (time, at) = self.heard.lock().time?;
        Some(time.plus(at.elapsed().as_secs() + TaskSettings::MAX_LEAD_SECS))
    }

    /// Sends one bundle, whose jobs have had this many `failures`.
    pub(super) async fn send(
        &self,
        jobs: Vec<BundledJob>,
        failures: u32,
    ) -> Result<Vec<JobAnswer>, PeerError> {
        let JobContext { core, helper, .. } = &*self.context;
        let partner = core.cache().and_then(|cache| cache.metadata.partners.shared(&self.partner).cloned());
        let partner = partner.ok_or_else(|| PeerError::unavailable("the agreement has ended"))?;
        let (began, count) = (Instant::now(), jobs.len());
        let timeout = self.heard.lock().patience.timeout(began, FIRST_TIMEOUT, failures);
        let bundle = Question::Jobs(Bundle { time: core.now(), jobs });
        let outcome = helper.ask_partner_within(Some(&self.window), &partner, bundle, timeout).await;
        let outcome = outcome.and_then(|answers: Answers| {
            (answers.jobs.len() == count)
                .then_some(answers)
                .ok_or_else(|| PeerError::unavailable("it answers for other jobs"))
        });
        let (mut heard, now) = (self.heard.lock(), Instant::now());
        heard.at = Some(now);
        match &outcome {
            Ok(answers) => {
                heard.time = answers.time.map(|time| (time, now));
                heard.patience.note_answer(now, now - began);
                if heard.failing_since.take().is_some() {
                    self.clear_alarm(&self.name);
                }
            }
            Err(error) if now - *heard.failing_since.get_or_insert(now) >= ALARM_AFTER => {
                self.raise_alarm(&self.name, error.trouble(), format_args!("takes no jobs: {error}"));
            }
            Err(_) => {}
        }
        outcome.map(|answers| answers.jobs)
    }

    /// Raises an alarm that says `what` the Helper does. It lasts until this `source` clears it.
    pub(super) fn raise_alarm(&self, source: &str, trouble: Trouble, what: impl Display) {
        let core = &self.context.core;
        let Some(cache) = core.cache() else { return };
        let Some(partner) = cache.metadata.partners.get(&self.partner) else { return };
        let url = partner.agreement.as_ref().map(|it| &*it.helper_url);
        let detail = format!("the Helper {} {what}", partner.name.as_deref().unwrap_or_default());
        core.alarms.raise_with(url, (AlarmKind::HelperUnavailable, trouble), None, source, detail);
    }

    pub(super) fn clear_alarm(&self, source: &str) {
        self.context.core.alarms.clear_for(AlarmKind::HelperUnavailable, None, source);
    }
}

impl Drop for Line {
    /// The lane's next leader raises it again, if it still has cause.
    fn drop(&mut self) {
        self.clear_alarm(&self.name);
    }
}
