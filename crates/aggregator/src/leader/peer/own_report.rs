//! Tells a wrong verify key or type at a Helper of other software from junk, which gets the same verdicts.
//!
//! Only a valid report shows the difference, and only one that the Leader has made is known to be valid. A Helper may drop
//! that of the year 2000 unverified. Then the Leader makes one of the oldest date that the Helper does verify, where it is least
//! likely to share a batch with real reports. A sound Helper counts it, so control [records](OwnReport) it first, and its batch
//! is [corrected](crate::leader::collection::offsets). No more are made once one is known to have counted.

use dap::{HpkeConfig, Reason, ReportId, Time};
use state::{
    BucketState, GroupId,
    control::{DoubtOwnReport, NoteOwnReport, OwnReport, ReadOwnReport},
};

use super::{
    client::PeerError,
    prober::{Prober, TestJob, usable_key},
};
use crate::{core::alarms::AlarmKind, error::TransientError};

impl Prober<'_> {
    /// Whether the Helper calls a valid report invalid, unless no test has shown that either way.
    pub(super) async fn rejects_valid_reports(self) -> Result<Option<bool>, TransientError> {
        let core = &self.client.core;
        let last = core.read(GroupId::CONTROL, &ReadOwnReport(self.task.key)).await?;
        let last = last.as_ref();
        if last.is_some_and(|it| it.is_counted == Some(true)) {
            return Ok(Some(false));
        }
        let shown = self.client.ask_anywhere(self.task, |base| self.test_validity(base, last)).await;
        // A test that fails neither stops the task, nor lets it go on.
        Ok(shown.ok().flatten().or(last.is_some_and(|it| it.shows_difference).then_some(true)))
    }

    async fn test_validity(self, base: &str, last: Option<&OwnReport>) -> Result<Option<bool>, PeerError> {
        let key = usable_key(&self.keys_for_tests(base).await?).map_err(PeerError::unavailable)?;
        match self.try_old_valid_report(base, &key).await {
            Ok(Ok(())) => return Ok(Some(false)),
            Ok(Err(Reason::VdafVerifyError)) => return Ok(Some(true)),
            _ => {}
        }
        let mut own = match last.filter(|it| it.is_counted.is_none()) {
            Some(unanswered) => {
                self.doubt(unanswered, false).await?;
                unanswered.clone()
            }
            None => {
                let shows_difference = last.is_some_and(|it| it.shows_difference);
                let Some(time) = self.oldest_verified_date(base, &key, shows_difference).await? else {
                    return Ok(None);
                };
                let (TestJob { report, request }, offset) = Self { now: time, ..self }.make_valid(&key).await;
                self.note(OwnReport {
                    id: report.0,
                    time,
                    request,
                    offset,
                    is_counted: None,
                    shows_difference,
                    doubted: Vec::new(),
                })
                .await?
            }
        };
        if own.is_counted.is_none() {
            let job = TestJob { report: ReportId(own.id), request: own.request.clone() };
            let verdict = Self { now: own.time, ..self }.send_valid(base, &job).await;
            if own.shows_difference {
                self.show_failure(own.id, verdict.as_ref().err());
                let has_failed_before = own.doubted.iter().any(|it| it.id == own.id);
                if verdict.is_err() && has_failed_before && self.send_padded(base, 0).await.is_ok() {
                    self.doubt(&own, true).await?;
                }
            }
            let verdict = verdict?;
            // A Helper that does not repeat its answers calls a replay what it has counted.
            let is_counted = matches!(verdict, Ok(()) | Err(Reason::ReportReplayed));
            let shows_difference =
                !is_counted && (own.shows_difference || verdict == Err(Reason::VdafVerifyError));
            own = self.note(OwnReport { is_counted: Some(is_counted), shows_difference, ..own }).await?;
        }
        Ok((own.shows_difference || own.is_counted == Some(true)).then_some(own.shows_difference))
    }

    /// Tells control that a send of the report has had no answer, unless it knows.
    async fn doubt(self, own: &OwnReport, gives_up: bool) -> Result<(), PeerError> {
        if !gives_up && own.doubted.iter().any(|it| it.id == own.id) {
            return Ok(());
        }
        let command = DoubtOwnReport { task: self.task.key, id: own.id, gives_up };
        self.client.core.propose_idempotent(GroupId::CONTROL, &command).await.map_err(PeerError::unavailable)
    }

    /// Raises or ends the alarm for a test on which the task's reports wait.
    fn show_failure(self, id: [u8; 16], error: Option<&PeerError>) {
        let (core, kind) = (&self.client.core, AlarmKind::JobRefused);
        let Some(error) = error else { return core.clear_alarm(kind, self.task.key) };
        let detail = format!(
            "the task's reports wait until the Helper answers the job with the test report {}, even if the verify \
             key has been mended. If this lasts, ask its operator why that job fails: {error}",
            ReportId(id)
        );
        core.raise_alarm(kind, self.task.key, detail);
    }

    /// About the oldest timestamp that the Helper verifies, in a bucket that is open and that no earlier Leader can collect.
    ///
    /// If the task `is_held`, a sealed bucket will do, since its batch gets no reports until the test's verdict is on record.
    async fn oldest_verified_date(
        self,
        base: &str,
        key: &HpkeConfig,
        is_held: bool,
    ) -> Result<Option<Time>, PeerError> {
        let (task, key) = (self.task, &Some(key.clone()));
        let precision = task.dap().time_precision_secs;
        let younger = |&age: &u64| (age > 0).then_some(if age > precision { age / 2 } else { 0 });
        // Reports still count after the task's end, but only those from before it.
        let ends = task.dap().options.task_interval.map(|it| it.end).into_iter().chain(task.helper_ends_at);
        let latest = ends.map(|end| end.minus(1)).fold(self.now, Time::min);
        for age in Vec::from_iter(std::iter::successors(Some(task.settings.max_report_age_secs), younger)) {
            let now = latest.minus(age);
            let bucket = task.dap().bucket_of(now);
            let state = task.closed.state(bucket);
            if (state == BucketState::Open || is_held && state == BucketState::Sealed)
                && !task.precedes_start(bucket)
                && task.dap().options.excludes(now).is_none()
                && (Self { now, ..self }).try_broken_proof(base, key).await? == Err(Reason::VdafVerifyError)
            {
                return Ok(Some(now));
            }
        }
        Ok(None)
    }

    /// Tells control, and returns what is on record. Another node's report or verdict may have come first.
    async fn note(self, own: OwnReport) -> Result<OwnReport, PeerError> {
        let noted = self.client.core.propose(GroupId::CONTROL, &NoteOwnReport(self.task.key, own)).await;
        noted
            .map_err(PeerError::unavailable)?
            .ok_or_else(|| PeerError::unavailable("the task has been deleted"))
    }
}
