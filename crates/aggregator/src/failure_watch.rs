//! Turns a background loop's failures into an alarm once they have lasted.
//!
//! A loop that tries again cannot tell an election from an outage by one failure. So it passes the outcome of every
//! round to its [`FailureWatch`], which stays quiet about a short run of failures and raises an alarm for a long one.

use std::{fmt::Display, sync::Arc, time::Duration};

use tokio::time::Instant;

use crate::core::{Core, alarms::AlarmKind};

/// How long rounds must fail, with no success between them, before the alarm is raised. It outlasts several elections.
const ALARM_AFTER: Duration = Duration::from_secs(10);

/// Watches one loop. Its alarm ends with the first success, or when the watch is dropped.
pub struct FailureWatch {
    core: Arc<Core>,
    kind: AlarmKind,
    /// What the loop does, in words that follow "cannot".
    work: String,
    failing_since: Option<Instant>,
    is_raised: bool,
}

impl FailureWatch {
    /// A watch that raises [`AlarmKind::WorkStalled`]. `work` follows "cannot", as in "move the watermark".
    pub fn new(core: &Arc<Core>, work: impl Into<String>) -> Self {
        Self::raising(AlarmKind::WorkStalled, core, work)
    }

    /// A watch that raises an alarm of another kind.
    pub fn raising(kind: AlarmKind, core: &Arc<Core>, work: impl Into<String>) -> Self {
        Self { core: core.clone(), kind, work: work.into(), failing_since: None, is_raised: false }
    }

    /// Takes one round's outcome, and returns its value if it succeeded.
    pub fn note<T>(&mut self, outcome: Result<T, impl Display>) -> Option<T> {
        match &outcome {
            Ok(_) => self.reset(),
            Err(error) => self.fail(error),
        }
        outcome.ok()
    }

    /// Forgets past failures, as when the work no longer needs doing.
    pub fn reset(&mut self) {
        self.failing_since = None;
        if std::mem::take(&mut self.is_raised) {
            self.core.alarms.clear_for(self.kind, None, &self.work);
        }
    }

    fn fail(&mut self, error: &impl Display) {
        let work = &self.work;
        tracing::debug!(%error, "cannot {work}");
        let lasted = self.failing_since.get_or_insert_with(Instant::now).elapsed();
        if lasted >= self.core.settings.paced(ALARM_AFTER) {
            let detail = format!("for {} s this node has been unable to {work}: {error:#}", lasted.as_secs());
            self.core.alarms.raise_for(self.kind, None, work, detail);
            self.is_raised = true;
        }
    }
}

impl Drop for FailureWatch {
    fn drop(&mut self) {
        self.reset();
    }
}
