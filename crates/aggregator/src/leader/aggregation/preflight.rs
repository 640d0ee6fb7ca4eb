//! The checks before a job is sent: that the Helper holds the task as we do, that it takes reports of this date, and
//! that a request of this size reaches it.
//!
//! Once a job may have reached the Helper it is [in doubt](super::delivery), and can no longer be changed safely.
//! So whatever a test job can show is found out first.

use std::{collections::BTreeSet, sync::Arc};

use dap::Bucket;
use state::{
    control::TaskSettings,
    lane::{Job, Stretch},
};

use super::{
    attempt::Attempt,
    course::OwnSend,
    dates::Hold,
    failure::Failure,
    held::{awaited_start, latest_bucket},
    trial::REPORTS_A_TURN,
};
use crate::{
    core::{alarms::AlarmKind, metadata::KnownTask},
    error::TransientError,
    leader::{
        log_reader::Head,
        peer::{
            client::PeerError,
            finding::{Agreement, Finding},
            prober::Prober,
        },
    },
    readiness::is_at_reserve,
};

/// Fails if an operator has paused the task.
pub(super) fn check_not_paused(task: &KnownTask) -> Result<(), Failure> {
    if task.standing.is_paused { Err(Failure::Paused("an operator has paused it".into())) } else { Ok(()) }
}

/// The outcome of the Helper's last test, for a task that is not paused.
pub(super) struct Preflight<'a> {
    attempt: &'a Attempt,
    task: &'a Arc<KnownTask>,
    tested: Result<Finding, PeerError>,
}

impl<'a> Preflight<'a> {
    /// Tests the Helper, unless an earlier test stands. It fails if the task is paused, so that no job is made.
    pub(super) async fn test_helper(attempt: &'a Attempt, task: &'a Arc<KnownTask>) -> Result<Self, Failure> {
        check_not_paused(task)?;
        if task.handshake.awaits_helper {
            attempt.core.refresh().await?;
            return Err(TransientError::Busy("the Helper has yet to confirm the task").into());
        }
        let contact = attempt.context.contacts.of(task);
        match contact.finding(attempt.prober(task)?).await {
            Ok(Finding { agreement: Agreement::Differs(difference), .. })
                if contact.pauses_for(&difference) =>
            {
                // The Helper answers again, and no job will finish to end these.
                for kind in [AlarmKind::HelperUnavailable, AlarmKind::JobRefused] {
                    attempt.core.clear_alarm(kind, task.key);
                }
                Err(Failure::Paused(difference.what))
            }
            // A job that went now would go as to other software, and could never be cancelled.
            Ok(Finding { status: Some(_), .. }) if !task.partner.is_splitsum() => {
                attempt.core.refresh().await?;
                contact.doubt();
                Err(TransientError::Busy("the Helper has just proved to run splitsum").into())
            }
            tested => Ok(Self { attempt, task, tested }),
        }
    }

    /// Whether a job of `count` reports would risk too many, so that the task is on [trial](super::trial).
    pub(super) async fn is_on_trial(&self, count: u64) -> Result<bool, TransientError> {
        Ok(self.is_undescribed() && self.attempt.risks_over(REPORTS_A_TURN, self.task, count).await?)
    }

    fn is_undescribed(&self) -> bool {
        self.tested.as_ref().is_ok_and(|finding| finding.agreement.description().is_none())
    }

    /// Whether a job of any size would only lose its reports. That is tested while none has counted, if a few have been rejected
    /// or an earlier test was.
    pub(super) async fn is_futile(&self) -> Result<bool, TransientError> {
        let contact = self.attempt.context.contacts.of(self.task);
        Ok(self.is_undescribed()
            && (contact.has_only_rejected(REPORTS_A_TURN).await? || contact.has_failed_a_test().await)
            && contact.rejects_valid_reports(self.attempt.prober(self.task)?).await?)
    }

    /// Fails if the `latest` of a job's buckets is [before the Helper's start](super::held), or after a move that it has forgotten.
    pub(super) async fn check_start(&self, latest: Option<Bucket>) -> Result<(), Failure> {
        let Attempt { core, context, .. } = self.attempt;
        let Some(latest) = latest else { return Ok(()) };
        let tested = self.tested.as_ref().ok().and_then(Finding::helper_start);
        let cache = if tested > self.task.standing.helper_starts_at {
            // Either the test has only just told control, or it is out of date.
            context.contacts.of(self.task).doubt();
            core.refresh().await?
        } else {
            core.metadata_and_time()?.0
        };
        // A Helper that has forgotten a move would count another Leader's buckets, or reject this one's.
        let left = cache.metadata.forgotten_departure(self.task.key);
        let forgotten = cache.metadata.tenure(self.task.key).filter(|it| it.is_forgotten);
        let mut edges = left.into_iter().chain(forgotten.map(|it| it.start));
        if edges.any(|edge| edge <= self.task.dap().start_of(latest)) {
            return Err(TransientError::Busy(
                "the Helper has forgotten the task's move: its operator must run `splitsum task hand-over` again",
            )
            .into());
        }
        match awaited_start(&cache, self.task.key, latest) {
            Some(_) => Err(Failure::BeforeStart { latest }),
            None => Ok(()),
        }
    }

    /// Fails with a `hold` if the latest of `reports` is [too early](super::dates) for the Helper, or for a selected batch. A report
    /// whose ID has expired holds nothing back, or it would wait for ever. The test may also record one of their keys as lost.
    pub(super) async fn test_dates(
        &mut self,
        reports: &[&Head],
        is_waived: bool,
        hold: impl FnOnce(Bucket) -> Hold,
    ) -> Result<(), Failure> {
        let (Ok(_), Some(latest)) = (&self.tested, reports.iter().map(|head| head.time).max()) else {
            return Ok(());
        };
        let bucket = self.task.dap().bucket_of(latest);
        let (cache, _) = self.attempt.core.metadata_and_time()?;
        if cache.metadata.watermark >= Some(self.task.settings.remembers_until(bucket)) {
            return Ok(());
        }
        if self.task.dap().is_leader_selected()
            && super::places::is_ahead(&self.attempt.core, self.task, bucket)?
        {
            return Err(Failure::TooEarly(hold(bucket)));
        }
        let prober = Prober { now: latest, ..self.attempt.prober(self.task)? };
        let mut named = BTreeSet::new();
        if let Some(task) = cache.task_by_key(self.task.key).filter(|task| !task.partner.is_splitsum()) {
            named.extend(reports.iter().map(|head| head.helper_key_id));
            named.retain(|&id| task.helper_keys.iter().any(|key| key.name.id == id));
        }
        match self.attempt.context.dates.is_too_early(prober, &named, is_waived).await {
            Ok(false) => {}
            Ok(true) => {
                // No job goes whose reply would show the Helper's clock, so the next test must.
                self.attempt.context.contacts.of(self.task).doubt();
                return Err(Failure::TooEarly(hold(bucket)));
            }
            Err(error) => {
                self.attempt.context.contacts.of(self.task).doubt();
                self.tested = Err(error);
            }
        }
        Ok(())
    }

    /// Fails if a job of `stretches` could not be sent, and the lane has no room to spare for recording it. Reports
    /// whose IDs have expired are dropped without the Helper, which frees room.
    pub(super) async fn may_create(&self, stretches: &[Stretch]) -> Result<(), Failure> {
        let Err(error) = &self.tested else { return Ok(()) };
        let Attempt { core, lane, .. } = self.attempt;
        let watermark = core.cache().and_then(|cache| cache.metadata.watermark);
        let has_expired =
            |one: &Stretch| watermark >= Some(self.task.settings.remembers_until(one.buckets.start));
        // The date is untested, and a job with a report from the future would hold all of its others back.
        let surely_due = core.time_bounds()?.earliest.0.plus(TaskSettings::MAX_LEAD_SECS);
        let may_be_early =
            stretches.iter().any(|one| self.task.dap().start_of(latest_bucket(one)) > surely_due);
        if !may_be_early && (stretches.iter().all(has_expired) || !is_at_reserve(core, *lane).await) {
            return Ok(());
        }
        let failure = error.clone().into();
        self.attempt.raise_alarm(self.task, &failure);
        Err(failure)
    }

    /// Whether a job of `stretches` could be sent as it is. If not, it is created with no send counted. Otherwise a
    /// crash could leave it in doubt, too large to send and unsafe to split.
    pub(super) async fn expects_send(&self, stretches: &[Stretch]) -> Result<bool, TransientError> {
        let Ok(finding) = &self.tested else { return Ok(false) };
        let count: usize = stretches.iter().map(|stretch| stretch.run.count as usize).sum();
        let contact = self.attempt.context.contacts.of(self.task);
        let bytes = count * finding.report_bytes;
        Ok(count < 2
            || matches!(contact.body_limit.admits(self.attempt.prober(self.task)?, bytes).await, Ok(true)))
    }

    /// Splits the open job, if it has about `count` reports, is too large for a narrow link, and has never been sent. A job may
    /// need several splits, so they come before its reports are read and its date is tested.
    pub(super) async fn splits_for_link(&self, count: u64) -> Result<bool, TransientError> {
        let most = self.attempt.context.helper.window_of(self.task).most_bytes();
        let is_too_large = self
            .tested
            .as_ref()
            .ok()
            .zip(most)
            .is_some_and(|(it, most)| count * it.report_bytes as u64 > most);
        Ok(is_too_large && self.attempt.is_unsent().await? && self.attempt.split(false).await?.is_some())
    }

    /// Whether to verify and send a job. One that is too large is split here, before any work is spent on it.
    ///
    /// If the test failed, the job fails as it would have, but unsent. So an outage puts no further job in doubt.
    pub(super) async fn may_send(self, job: &Job, own_send: OwnSend) -> Result<bool, Failure> {
        let fit = match self.tested {
            Ok(finding) => {
                let bytes = job.count() as usize * finding.report_bytes;
                fit_to_body_limit(self.attempt, self.task, job.count(), bytes, own_send).await
            }
            Err(error) => {
                if matches!(error, PeerError::Refused(_)) && !job.is_refused {
                    self.attempt.note_refusal(true).await?;
                }
                Err(error.into())
            }
        };
        fit.map(|fit| !matches!(fit, Fit::Closed))
            .inspect_err(|failure| self.attempt.raise_alarm(self.task, failure))
    }
}

/// What to do with a job, given its size.
pub(super) enum Fit {
    Send,
    /// It is in doubt, and too large. With an error, a test of its size has failed but shows no limit yet.
    InDoubt(Option<PeerError>),
    /// It has been split, or is no longer open.
    Closed,
}

/// Splits a job that is too large, unless it is in doubt. The attempt has not made its own send yet.
pub(super) async fn fit_to_body_limit(
    attempt: &Attempt,
    task: &Arc<KnownTask>,
    count: u64,
    bytes: usize,
    own_send: OwnSend,
) -> Result<Fit, Failure> {
    if count < 2 {
        return Ok(Fit::Send);
    }
    let admitted = attempt.context.contacts.of(task).body_limit.admits(attempt.prober(task)?, bytes).await;
    if matches!(admitted, Ok(true)) {
        return Ok(Fit::Send);
    }
    let Some(job) = attempt.open_job().await? else { return Ok(Fit::Closed) };
    if own_send.follows_another(&job) {
        return Ok(Fit::InDoubt(admitted.err()));
    }
    attempt.take_back(own_send).await?;
    admitted?;
    // If another driver has sent it meanwhile, it stays open, and the next attempt finds it in doubt.
    attempt.split(false).await?;
    Ok(Fit::Closed)
}
