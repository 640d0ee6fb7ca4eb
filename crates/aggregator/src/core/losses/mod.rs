//! Raises an alarm while a node loses a noticeable share of its reports, and counts each loss by its reason.
//!
//! There are three ways to lose one: its request gets 503, its upload is refused for good, or it is rejected in a
//! job. Each node judges what it has seen itself. Successes are counted once for each log entry or job, so an
//! accepted upload costs nothing more.

mod by_task;
mod window;

use std::{sync::Arc, time::Duration};

use dap::Reason;
use parking_lot::Mutex;
use state::{TaskKey, refusals::RefusalReason};

use self::window::{Excess, Rule, Window};
use super::{
    Core,
    alarms::{AlarmKind, Alarms},
    metrics::Metrics,
};
use crate::error::TransientError;

/// When 503s raise an alarm. Many clients never retry, so even a small share is lost data. The alarm ends soon
/// after they stop, since a rolling restart waits for it.
const DEFERRAL_RULE: Rule =
    Rule { tolerated_percent: 1, min_silence: Duration::from_secs(10), max_silence: Duration::from_secs(10) };
/// When a task's refused or rejected reports raise an alarm. Some junk is normal, but a majority is a mistake. A
/// quiet task's next report may be hours away, so the silence that ends the alarm may be long.
const TASK_RULE: Rule = Rule {
    tolerated_percent: 50,
    min_silence: Duration::from_secs(30),
    max_silence: Duration::from_secs(6 * 3600),
};
/// When the gateway's refusals raise an alarm. It cannot tell whose they are, so a small share of its requests may be
/// all of one task's.
const GATEWAY_RULE: Rule = Rule { tolerated_percent: 1, ..TASK_RULE };
/// When uploads for unknown tasks raise an alarm. Anybody can send a few, so it ends as soon as they pause.
const STRAY_RULE: Rule = Rule { max_silence: Duration::from_secs(60), ..TASK_RULE };

/// A node's recent successes and losses, in sliding windows.
pub struct Losses {
    metrics: Arc<Metrics>,
    /// Its failures are 503s, by their cause.
    requests: Mutex<Window<&'static str>>,
    /// The relayed requests, whose failures were refused before their task was known.
    gateway: Mutex<Window<RefusalReason>>,
    /// All of the node's stored reports, whose failures are the uploads for tasks that it does not have.
    strays: Mutex<Window<()>>,
    /// A task has a window for its uploads and one for its verdicts, each named by the alarm that it raises.
    tasks: Mutex<by_task::Windows<(TaskKey, AlarmKind), RefusalReason>>,
}

impl Losses {
    pub(super) fn new(metrics: Arc<Metrics>) -> Self {
        Self {
            metrics,
            requests: Mutex::default(),
            gateway: Mutex::default(),
            strays: Mutex::default(),
            tasks: Mutex::default(),
        }
    }

    /// Notes that a request is answered with 503.
    pub fn note_deferred(&self, error: &TransientError) {
        tracing::debug!(%error, "a request must be sent again");
        let cause = match error {
            TransientError::Busy(cause) => cause,
            TransientError::Starting => "this node has not yet reached its cluster",
            TransientError::Group { .. } => "a group does not answer",
            _ => "this node has a fault of its own",
        };
        self.metrics.requests_deferred.inc();
        self.metrics.deferrals.with_label_values(&[cause]).inc();
        self.requests.lock().current.fail(cause, 1);
    }

    /// Notes that a lane has taken `count` reports of a task.
    pub(crate) fn note_stored(&self, task: TaskKey, count: u64) {
        self.tasks.lock().succeed((task, AlarmKind::UploadsRefused), count);
        self.strays.lock().current.successes += count;
    }

    /// Notes that an upload is turned away because the cluster has no such task. So no ledger can show it.
    pub fn note_unknown_task(&self, reason: RefusalReason) {
        self.metrics.refusals.with_label_values(&[reason.name()]).inc();
        if reason != RefusalReason::Unavailable {
            self.strays.lock().current.fail((), 1);
        }
    }

    /// Notes that one upload of a task is turned away. A body that `is_junk` decodes as no report, and may never have been one.
    pub(crate) fn note_refused(&self, task: TaskKey, reason: RefusalReason, is_junk: bool) {
        self.metrics.refusals.with_label_values(&[reason.name()]).inc();
        // A 503 has an alarm of its own, and an operator who ends a task wants its uploads refused.
        if !matches!(reason, RefusalReason::Unavailable | RefusalReason::Report(Reason::TaskExpired)) {
            let mut tasks = self.tasks.lock();
            let outcomes = tasks.outcomes((task, AlarmKind::UploadsRefused));
            outcomes.fail(reason, 1);
            outcomes.doubtful += u64::from(is_junk);
        }
    }

    /// Notes that the gateway has found a request in each of `count` relayed messages.
    pub fn note_passed_gateway(&self, count: u64) {
        self.gateway.lock().current.successes += count;
    }

    /// Notes that a relayed request is turned away before its task is known. So no ledger can show it.
    pub fn note_refused_at_gateway(&self, reason: RefusalReason) {
        self.metrics.refusals.with_label_values(&[reason.name()]).inc();
        if reason != RefusalReason::Unavailable {
            self.metrics.reports_refused.inc();
            self.gateway.lock().current.fail(reason, 1);
        }
    }

    /// Notes the verdicts of a job that this node has finished.
    pub(crate) fn note_verdicts(
        &self,
        task: TaskKey,
        aggregated: u64,
        rejected: impl IntoIterator<Item = Reason>,
    ) {
        self.metrics.reports_aggregated.inc_by(aggregated);
        let mut tasks = self.tasks.lock();
        let key = (task, AlarmKind::ReportsRejected);
        tasks.succeed(key, aggregated);
        for reason in rejected {
            self.metrics.reports_rejected.inc();
            self.metrics.rejections.with_label_values(&[reason.name()]).inc();
            tasks.outcomes(key).fail(RefusalReason::Report(reason), 1);
        }
    }

    /// Raises or ends the alarm about 503s, given how many requests were served since the last call.
    pub(crate) fn judge_requests(&self, alarms: &Alarms, newly_served: u64) {
        let mut window = self.requests.lock();
        window.current.successes += newly_served;
        let Some(Excess { failed, total, reason }) = window.judge(&DEFERRAL_RULE) else {
            return alarms.clear(AlarmKind::RequestsDeferred, None);
        };
        let advice = advice(RefusalReason::Unavailable);
        let detail =
            format!("{failed} of the last {total} requests got 503, mostly because {reason}: {advice}");
        alarms.raise(AlarmKind::RequestsDeferred, None, detail);
    }

    /// Raises or ends the alarm about refusals that belong to no task: the gateway's, and those of unknown tasks.
    pub(crate) fn judge_taskless(&self, alarms: &Alarms) {
        let at_gateway = self.gateway.lock().judge(&GATEWAY_RULE).map(|Excess { failed, total, reason }| {
            let (why, advice) = (reason.name(), advice(reason));
            format!(
                "{failed} of the last {total} requests to the gateway were refused, mostly as {why}: {advice}"
            )
        });
        let strays = self.strays.lock().judge(&STRAY_RULE).map(|Excess { failed, total, .. }| {
            format!("{failed} of the last {total} uploads were for tasks that this cluster does not have: check the clients' task IDs")
        });
        match at_gateway.into_iter().chain(strays).reduce(|one, other| format!("{one}; and {other}")) {
            Some(detail) => alarms.raise(AlarmKind::UploadsRefused, None, detail),
            None => alarms.clear(AlarmKind::UploadsRefused, None),
        }
    }

    /// Raises or ends each task's alarms.
    pub(crate) fn judge_tasks(&self, core: &Core) {
        self.tasks.lock().judge(&TASK_RULE, |(task, kind), excess| match excess {
            Some(Excess { failed, total, reason }) => {
                let what = if kind == AlarmKind::UploadsRefused {
                    "uploads were refused"
                } else {
                    "reports were rejected"
                };
                let why = reason.name();
                let advice = advice(reason);
                let detail = format!("{failed} of the last {total} {what}, mostly as {why}: {advice}");
                core.raise_alarm(kind, task, detail);
            }
            None => core.clear_alarm(kind, task),
        });
    }
}

/// The likely cause of many refusals or rejections for `reason`, and its remedy.
fn advice(reason: RefusalReason) -> &'static str {
    match reason {
        RefusalReason::Report(reason) => match reason {
            Reason::BatchCollected => {
                "their batches are closed, so collect later, or check the clients' clocks"
            }
            Reason::ReportReplayed => {
                "their IDs were used before: check how clients make them, and whether the Helper had called them too early"
            }
            Reason::ReportDropped => {
                "they are too old, so check the clients' clocks and what holds reports up"
            }
            Reason::ReportTooEarly => {
                "they are dated ahead, so check the clients' and both operators' clocks"
            }
            Reason::OutdatedConfig | Reason::HpkeUnknownConfigId => {
                "clients use an HPKE key that is closed or unknown, so import it or give them the current one"
            }
            Reason::HpkeDecryptError => {
                "check that clients have the right HPKE keys, and that clients and both operators have the same \
                 task, down to its URLs"
            }
            Reason::VdafVerifyError => {
                "check that clients and both operators have the same VDAF parameters, and both operators the same \
                 verify key"
            }
            Reason::InvalidMessage => "check that clients use the task's draft and VDAF parameters",
            Reason::TaskExpired | Reason::TaskNotStarted => {
                "check that both operators agree on when the task starts and ends"
            }
            Reason::BatchSaturated => "the Helper limits the size of a batch, so ask its operator",
        },
        RefusalReason::TooLarge => "check that clients use the task's VDAF parameters, and send less at once",
        RefusalReason::TooSlow => "check the network, and any proxy in front of the node",
        RefusalReason::WrongProtocol => "check that clients use the task's draft, URL and content type",
        RefusalReason::Unavailable => "look for a full disk or a group without a leader, or else add nodes",
    }
}
