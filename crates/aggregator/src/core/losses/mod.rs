//! Raises an alarm while a node loses a noticeable share of its reports, and counts each loss by its reason.
//!
//! There are three ways to lose one: its request gets 503, its upload is refused for good, or it is rejected in a
//! job. Each node judges what it has seen itself. Successes are counted once for each log entry or job, so an
//! accepted upload costs nothing more.

mod advice;
mod window;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dap::Reason;
use parking_lot::Mutex;
use state::{TaskKey, refusals::RefusalReason};

use self::{
    advice::advice,
    window::{Excess, Rule, Window},
};
use crate::{AlarmKind, Node, TransientError};

const JUDGE_EVERY: Duration = Duration::from_secs(1);
/// Many clients never retry, so even a small share of 503s is lost data. The alarm ends soon after they stop,
/// since a rolling restart waits for it.
const DEFERRAL_RULE: Rule =
    Rule { tolerated_percent: 1, min_silence: Duration::from_secs(10), max_silence: Duration::from_secs(10) };
/// Some junk is normal, and most is a mistake. A quiet task's next report may be hours away.
const TASK_RULE: Rule = Rule {
    tolerated_percent: 50,
    min_silence: Duration::from_secs(30),
    max_silence: Duration::from_secs(6 * 3600),
};

/// A node's recent successes and losses.
#[derive(Default)]
pub(crate) struct Losses {
    /// Its failures are 503s, by their cause.
    requests: Mutex<Window<&'static str>>,
    /// A task has a window for its uploads and one for its verdicts, each named by the alarm that it raises.
    tasks: Mutex<BTreeMap<(TaskKey, AlarmKind), Window<RefusalReason>>>,
}

impl Node {
    /// Notes that a request is answered with 503.
    pub(crate) fn note_deferred(&self, transient: &TransientError) {
        tracing::debug!(%transient, "a request must be sent again");
        let cause = match transient {
            TransientError::Busy(cause) => cause,
            TransientError::Starting => "this node has not yet reached its cluster",
            TransientError::Group { .. } => "a group does not answer",
            _ => "this node has a fault of its own",
        };
        self.metrics.requests_deferred.inc();
        self.metrics.deferrals.with_label_values(&[cause]).inc();
        self.losses.requests.lock().current.fail(cause, 1);
    }

    /// Notes that a lane has taken `count` reports of a task.
    pub(crate) fn note_stored(&self, task: TaskKey, count: u64) {
        self.losses.tasks.lock().entry((task, AlarmKind::UploadsRefused)).or_default().current.successes +=
            count;
    }

    /// Notes that one upload of a task is turned away.
    pub(crate) fn note_refused(&self, task: TaskKey, reason: RefusalReason) {
        self.metrics.refusals.with_label_values(&[reason.name()]).inc();
        // A 503 has an alarm of its own, and an operator who ends a task wants its uploads refused.
        if !matches!(reason, RefusalReason::Unavailable | RefusalReason::Report(Reason::TaskExpired)) {
            self.losses
                .tasks
                .lock()
                .entry((task, AlarmKind::UploadsRefused))
                .or_default()
                .current
                .fail(reason, 1);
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
        let mut tasks = self.losses.tasks.lock();
        let outcomes = &mut tasks.entry((task, AlarmKind::ReportsRejected)).or_default().current;
        outcomes.successes += aggregated;
        for reason in rejected {
            self.metrics.reports_rejected.inc();
            self.metrics.rejections.with_label_values(&[reason.name()]).inc();
            outcomes.fail(RefusalReason::Report(reason), 1);
        }
    }

    fn judge_requests(&self, newly_served: u64) {
        let mut window = self.losses.requests.lock();
        window.current.successes += newly_served;
        let Some(Excess { failed, total, reason }) = window.judge(&DEFERRAL_RULE) else {
            return self.alarms.clear(AlarmKind::RequestsDeferred, None);
        };
        let advice = advice(RefusalReason::Unavailable);
        let detail =
            format!("{failed} of the last {total} requests got 503, mostly because {reason}: {advice}");
        self.alarms.raise(AlarmKind::RequestsDeferred, None, detail);
    }

    /// `raised` has the task's name for each alarm that is raised, so that it can be ended whatever becomes of the task.
    fn judge_tasks(&self, raised: &mut BTreeMap<(TaskKey, AlarmKind), String>) {
        let Some(cache) = self.cache() else { return };
        self.losses.tasks.lock().retain(|&(task, kind), window| {
            match window.judge(&TASK_RULE).zip(cache.metadata.tasks.get(&task)) {
                Some((Excess { failed, total, reason }, record)) => {
                    let what = if kind == AlarmKind::UploadsRefused {
                        "uploads were refused"
                    } else {
                        "reports were rejected"
                    };
                    let (why, advice) = (reason.name(), advice(reason));
                    let name =
                        raised.entry((task, kind)).or_insert_with(|| record.settings.task.name.clone());
                    let detail = format!("{failed} of the last {total} {what}, mostly as {why}: {advice}");
                    self.alarms.raise(kind, Some(name), detail);
                }
                None => {
                    raised.remove(&(task, kind)).iter().for_each(|name| self.alarms.clear(kind, Some(name)))
                }
            }
            !window.is_empty()
        });
    }
}

/// Runs on every node.
pub(crate) async fn watch_losses(node: Arc<Node>) {
    let (mut served_before, mut raised) = (0, BTreeMap::new());
    loop {
        tokio::time::sleep(JUDGE_EVERY).await;
        // The Leader's requests are nearly all uploads, and the Helper's are jobs.
        let served = node.metrics.reports_stored.get() + node.metrics.jobs_finished.get();
        node.judge_requests(served - std::mem::replace(&mut served_before, served));
        node.judge_tasks(&mut raised);
    }
}
