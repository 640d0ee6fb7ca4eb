//! What this node has learned about each task's Helper: whether it holds the task as we do, whether its clock is
//! right, and how large a job gets through to it.
//!
//! All of it comes from [test jobs](super::prober) and from the Helper's replies, so nothing that a client sends can
//! pause a task. A node that restarts asks again.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use dap::Time;
use parking_lot::Mutex;
use state::{
    GroupId, TaskKey,
    aggregates::Outcomes,
    control::{Phase, ReadOwnReport},
};
use tokio::time::{Instant, sleep};

use super::{
    body_limit::BodyLimit,
    client::{HelperClient, PeerError, link_of},
    exchange::News,
    finding::{Agreement, Difference, Finding},
    prober::Prober,
    remedy::Remedy,
};
use crate::{
    core::{alarms::AlarmKind, metadata::KnownTask},
    error::TransientError,
    ledger,
    limits::patience::Patience,
    wire::test_job::{self, Harm},
};

/// For how long a reading of the ledger stands, for each of its rows. That is over ten times what a row takes to read.
const REST_A_ROW: Duration = Duration::from_micros(10);
/// The least time between two tests of a Helper that works, and the time between tests while an alarm lasts.
const RETEST_AFTER: Duration = Duration::from_secs(5);
/// What a report is taken to add to a request, until a test has shown that.
const USUAL_REPORT_BYTES: u64 = 512;

/// This node's [`Contact`] for each task.
pub(crate) struct Contacts {
    client: Arc<HelperClient>,
    by_task: crate::core::deletions::ByTask<Arc<Contact>>,
}

/// What is known of one task's Helper. It holds for one set of parameters and one link.
pub(crate) struct Contact {
    client: Arc<HelperClient>,
    /// Where a newer contact would take this one's place.
    contacts: Weak<Contacts>,
    task: Arc<KnownTask>,
    pub body_limit: BodyLimit,
    /// How long its answers to jobs have taken.
    pub patience: Mutex<Patience>,
    knowledge: Mutex<Knowledge>,
    /// Held during a test, so that all who wait share its outcome.
    testing: tokio::sync::Mutex<()>,
    /// The rejections in the last reading of the ledger, and until when that stands. Held while the ledger is read.
    rejections: tokio::sync::Mutex<Option<(u64, Instant)>>,
    /// Whether it has rejected the last of the Leader's own valid reports that it has verified, and when the last such test
    /// ended. Held during one, so that all who wait share its outcome.
    rejects_valid: tokio::sync::Mutex<(Option<bool>, Option<Instant>)>,
}

#[derive(Default)]
struct Knowledge {
    /// The last test's outcome, and when it ended.
    tested: Option<(Result<Finding, PeerError>, Instant)>,
    /// Most reports of a job have been rejected since that test.
    is_doubted: bool,
    /// The Helper has accepted a report, so it can no longer be repaired. This node's own jobs show that, and it is
    /// looked up when a test shows a difference.
    is_working: bool,
    /// Which side to mend, once the waiting reports have shown it.
    remedy: Remedy,
    is_clock_wrong: bool,
    /// A task is running that tests again until the alarms end.
    is_watched: bool,
}

impl Knowledge {
    fn has_alarm(&self) -> bool {
        let differs = |finding: &Finding| matches!(finding.agreement, Agreement::Differs(_));
        self.is_clock_wrong || self.tested.as_ref().is_some_and(|(last, _)| last.as_ref().is_ok_and(differs))
    }
}

impl Contacts {
    pub(crate) fn new(client: &Arc<HelperClient>) -> Self {
        Self { client: client.clone(), by_task: client.core.by_task() }
    }

    /// How much each of the task's reports adds to a request, and the longest request that reaches its Helper, while that is
    /// known to have a limit.
    pub(crate) fn sizes(&self, task: TaskKey) -> (u64, Option<u64>) {
        let Some(contact) = self.by_task.lock().get(&task).cloned() else {
            return (USUAL_REPORT_BYTES, None);
        };
        let tested =
            contact.knowledge.lock().tested.as_ref().and_then(|it| Some(it.0.as_ref().ok()?.report_bytes));
        tested.map_or((USUAL_REPORT_BYTES, None), |bytes| {
            (bytes as u64, contact.body_limit.believed().map(|it| it as u64))
        })
    }

    /// See [`Patience::timeout`].
    pub(crate) fn timeout(&self, task: TaskKey, least: Duration, failures: u32) -> Duration {
        let timeout = |patience: &Patience| patience.timeout(Instant::now(), least, failures);
        match self.by_task.lock().get(&task) {
            Some(contact) => timeout(&contact.patience.lock()),
            None => timeout(&Patience::default()),
        }
    }

    /// What is known of the task's Helper. Nothing is, after a change to the task or its link.
    pub(crate) fn of(self: &Arc<Self>, task: &Arc<KnownTask>) -> Arc<Contact> {
        let mut contacts = self.by_task.lock();
        match contacts.get(&task.key) {
            Some(contact) if contact.holds_for(task) => return contact.clone(),
            Some(outdated) => {
                for kind in [AlarmKind::TaskPaused, AlarmKind::TaskDiffers, AlarmKind::HelperClock] {
                    self.client.core.clear_alarm(kind, outdated.task.key);
                }
            }
            None => {}
        }

        let contact = Arc::new(Contact {
            client: self.client.clone(),
            contacts: Arc::downgrade(self),
            task: task.clone(),
            body_limit: BodyLimit::default(),
            patience: Mutex::default(),
            knowledge: Mutex::default(),
            testing: Default::default(),
            rejections: Default::default(),
            rejects_valid: Default::default(),
        });
        contacts.insert(task.key, contact.clone());
        contact
    }
}

impl Contact {
    fn holds_for(&self, task: &KnownTask) -> bool {
        (self.task.standing.phase == Phase::Withdrawn) == (task.standing.phase == Phase::Withdrawn)
            && self.task.settings.has_same_parameters(&task.settings)
            && self.task.settings.has_same_ages(&task.settings)
            // A Helper that has been restored may hold the task as it was before a repair.
            && self.task.handshake.restores.partners == task.handshake.restores.partners
            && self.task.partner.software == task.partner.software
            && link_of(&self.task).urls == link_of(task).urls
            // A new token may move the task back, and the Helper must know by whom before any job comes with it.
            && link_of(&self.task).token.expose() == link_of(task).token.expose()
    }

    /// What a test shows of the Helper. It is tested only if no earlier test still stands.
    pub(crate) async fn finding(self: &Arc<Self>, prober: Prober<'_>) -> Result<Finding, PeerError> {
        let asked = Instant::now();
        if let Some(outcome) = self.standing(asked) {
            return outcome;
        }
        let _testing = self.testing.lock().await;
        if let Some(outcome) = self.standing(asked) {
            return outcome;
        }
        let outcome = self.client.ask_anywhere(prober.task, |base| prober.examine_before_jobs(base)).await;
        if let Ok(Finding { agreement: Agreement::Differs(difference), .. }) = &outcome {
            self.look_into(prober.task, difference).await;
        }
        let is_shared = match &outcome {
            Ok(finding) => prober.record(finding).await.is_ok(),
            Err(_) => true,
        };
        self.record(outcome.clone());
        if !is_shared {
            self.doubt();
        }
        outcome
    }

    /// Finds out afresh how the task stands at the Helper, just before its first report goes. A splitsum Helper that agrees
    /// takes no repair after this.
    pub(crate) async fn before_first_job(&self, prober: Prober<'_>) -> Result<Finding, PeerError> {
        match prober.task.partner.is_splitsum() {
            true => prober.exchange(News::FirstJob).await,
            false => self.client.ask_anywhere(prober.task, |base| prober.examine(base)).await,
        }
    }

    /// Finds out whether a difference pauses the task, and which side must mend it. What cannot be read now is asked
    /// for again after the next test.
    async fn look_into(&self, task: &KnownTask, difference: &Difference) {
        let core = &self.client.core;
        if difference.harm < Harm::Total && self.pauses_for(difference) {
            _ = self.has_only_rejected(0).await;
        }
        let known = self.knowledge.lock().remedy;
        if self.pauses_for(difference) {
            let remedy = known.review(core, task, difference).await;
            self.knowledge.lock().remedy = remedy;
        }
    }

    /// Whether this node knows that the Helper has accepted a report, and so can no longer be repaired.
    pub(crate) fn is_working(&self) -> bool {
        self.knowledge.lock().is_working
    }

    /// Whether no job may be sent. A task that already works is stopped only by a difference that fails every report.
    pub(crate) fn pauses_for(&self, difference: &Difference) -> bool {
        difference.harm == Harm::Total || !self.is_working()
    }

    /// The last test's outcome, if it will do for a caller that has waited since `asked`.
    fn standing(&self, asked: Instant) -> Option<Result<Finding, PeerError>> {
        let knowledge = self.knowledge.lock();
        let (outcome, at) = knowledge.tested.as_ref()?;
        let stands = match outcome {
            Ok(Finding { agreement: Agreement::Differs(_), .. }) => at.elapsed() < RETEST_AFTER,
            Ok(_) => !(knowledge.is_doubted || knowledge.has_alarm()) || at.elapsed() < RETEST_AFTER,
            Err(_) => *at >= asked,
        };
        stands.then(|| outcome.clone())
    }

    fn record(self: &Arc<Self>, outcome: Result<Finding, PeerError>) {
        let alarm = match &outcome {
            Ok(Finding { agreement: Agreement::Differs(difference), .. }) if self.pauses_for(difference) => {
                let remedy = self.knowledge.lock().remedy;
                Some((AlarmKind::TaskPaused, format!("{}. {remedy}", difference.what)))
            }
            Ok(Finding { agreement: Agreement::Differs(difference), .. }) => {
                let cost = "The task goes on, but the Helper may drop late reports or refuse batches";
                Some((
                    AlarmKind::TaskDiffers,
                    format!("{}. {cost}: move its clients to a new task", difference.what),
                ))
            }
            _ => None,
        };
        for kind in [AlarmKind::TaskPaused, AlarmKind::TaskDiffers] {
            match &alarm {
                Some((raised, detail)) if *raised == kind => {
                    self.client.core.raise_alarm(kind, self.task.key, detail)
                }
                _ => self.client.core.clear_alarm(kind, self.task.key),
            }
        }
        let helper_time = outcome.as_ref().ok().and_then(|finding| finding.helper_time);
        {
            let mut knowledge = self.knowledge.lock();
            knowledge.tested = Some((outcome, Instant::now()));
            knowledge.is_doubted = false;
        }
        self.compare_clocks(helper_time);
    }

    /// Raises or ends the alarm about the Helper's clock, given the time in a reply that has just come.
    pub(crate) fn compare_clocks(self: &Arc<Self>, helper_time: Option<Time>) {
        let skew =
            helper_time.zip(self.client.core.now()).and_then(|(theirs, ours)| test_job::skew(theirs, ours));
        let mut knowledge = self.knowledge.lock();
        match &skew {
            Some(skew) => {
                self.client.core.raise_alarm(
                    AlarmKind::HelperClock,
                    self.task.key,
                    format!("the Helper's time is {skew}"),
                );
            }
            None if knowledge.is_clock_wrong => {
                self.client.core.clear_alarm(AlarmKind::HelperClock, self.task.key)
            }
            None => {}
        }
        knowledge.is_clock_wrong = skew.is_some();
        if knowledge.has_alarm() && !knowledge.is_watched {
            knowledge.is_watched = true;
            self.client.core.spawn(self.clone().watch());
        }
    }

    /// Tests again until the alarms end, since this node may get no other job of the task.
    async fn watch(self: Arc<Self>) {
        let Some(contacts) = self.contacts.upgrade() else { return };
        while self.client.core.cache().is_none_or(|it| !it.metadata.deleted.contains_key(&self.task.key)) {
            sleep(RETEST_AFTER).await;
            let (Ok(task), Some(now)) = (self.client.core.task(self.task.key).await, self.client.core.now())
            else {
                continue;
            };
            if !Arc::ptr_eq(&self, &contacts.of(&task)) {
                return;
            }
            // The outcome is recorded, and a failure has an alarm of its own once a job meets it.
            _ = self
                .finding(Prober {
                    client: &self.client,
                    task: &task,
                    now,
                    timeout: RETEST_AFTER,
                    is_patient: true,
                })
                .await;
            let mut knowledge = self.knowledge.lock();
            if !knowledge.has_alarm() {
                knowledge.is_watched = false;
                return;
            }
        }
    }

    /// Whether none of the task's reports has counted, and at least `least` have been rejected.
    ///
    /// A long ledger is costly to read, so a yes is repeated for a while. That can only delay reports. A no may cost some,
    /// and always comes from a new reading.
    pub(crate) async fn has_only_rejected(&self, least: u64) -> Result<bool, TransientError> {
        let is_working = || self.knowledge.lock().is_working;
        if is_working() {
            return Ok(false);
        }
        let mut last = self.rejections.lock().await;
        if is_working() || last.is_some_and(|(rejected, until)| rejected >= least && Instant::now() < until) {
            return Ok(!is_working());
        }
        let Outcomes { buckets, aggregated, rejected, .. } =
            ledger::outcomes(&self.client.core, self.task.key).await?;
        if aggregated > 0 {
            self.note_accepted();
            return Ok(false);
        }
        *last = Some((rejected, Instant::now() + REST_A_ROW * buckets as u32));
        Ok(rejected >= least)
    }

    /// Whether the Helper has [rejected a valid report](super::own_report), and accepted none since. It is tested until it has.
    pub(crate) async fn rejects_valid_reports(&self, prober: Prober<'_>) -> Result<bool, TransientError> {
        let asked = Instant::now();
        let (known, tested_at) = &mut *self.rejects_valid.lock().await;
        if *known != Some(false) && *tested_at <= Some(asked) {
            *known = prober.rejects_valid_reports().await?.or(*known);
            *tested_at = Some(Instant::now());
        }
        Ok(*known == Some(true))
    }

    /// Whether the Helper had rejected a valid report when it was last tested, by any node. If control cannot say, a job finds out.
    pub(crate) async fn has_failed_a_test(&self) -> bool {
        if self.is_working() {
            return false;
        }
        if let Some(known) = self.rejects_valid.lock().await.0 {
            return known;
        }
        let last = self.client.core.read_stale(GroupId::CONTROL, &ReadOwnReport(self.task.key)).await;
        matches!(last, Ok(Some(own)) if own.shows_difference)
    }

    /// Notes that the Helper has accepted a report.
    pub(crate) fn note_accepted(&self) {
        self.knowledge.lock().is_working = true;
    }

    /// Has the Helper tested again soon, because most reports of a job were rejected.
    pub(crate) fn doubt(&self) {
        self.knowledge.lock().is_doubted = true;
    }

    /// Has everything tested again before the next job. Whatever answers next may be another Helper, or a new proxy.
    pub(crate) fn forget(&self) {
        self.knowledge.lock().tested = None;
        self.body_limit.forget();
    }
}
