//! What [test jobs](super::prober) show of a task at its Helper: whether it agrees, has ended, and takes reports of a date.

use std::collections::BTreeSet;

use bytes::Bytes;
use dap::{HpkeConfig, Reason, Time};
use http::Response;
use state::control::TaskSettings;

use super::{
    client::{PeerError, Receipt},
    exchange::News,
    finding::{Agreement, Finding},
    keys,
    prober::{Prober, usable_key},
};
use crate::wire::{lost_keys, test_job};

/// What a test job has shown of the timestamps that the Helper takes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DateVerdict {
    /// It has not called the test report too early.
    Passed,
    /// It has.
    TooEarly,
    /// It is splitsum, which gives its cluster time in place of a verdict. It takes timestamps up to this one.
    TakesUpTo(Time),
}

impl Prober<'_> {
    /// Finds out how the task stands at one of the Helper's addresses, and whether jobs get through to it.
    pub async fn examine(self, base: &str) -> Result<Finding, PeerError> {
        match self.task.partner.is_splitsum() {
            true => self.examine_with(base, None).await,
            false => self.examine_other(base, &self.keys_for_tests(base).await?).await,
        }
    }

    /// The same, when jobs wait for the outcome. Other software is then [tested for its older keys](keys::review_before_jobs) too.
    pub(super) async fn examine_before_jobs(self, base: &str) -> Result<Finding, PeerError> {
        if self.task.partner.is_splitsum() {
            return self.examine(base).await;
        }
        let keys = self.keys_for_tests(base).await?;
        let finding = self.examine_other(base, &keys).await?;
        if finding.status.is_none() && usable_key(&keys).is_ok() {
            keys::review_before_jobs(self, keys.body(), |_| true).await?;
        }
        Ok(finding)
    }

    async fn examine_other(self, base: &str, keys: &Response<Bytes>) -> Result<Finding, PeerError> {
        let key = usable_key(keys).ok();
        let mut finding = self.examine_with(base, key.clone()).await?;
        let is_undecided = finding.status.is_none() && finding.agreement.differs() != Some(true);
        if let Some(key) = key.filter(|_| self.task.handshake.awaits_helper && is_undecided) {
            finding.agreement =
                finding.agreement.after_valid_report(self.try_old_valid_report(base, &key).await?);
        }
        Ok(finding)
    }

    async fn examine_with(self, base: &str, key: Option<HpkeConfig>) -> Result<Finding, PeerError> {
        let job = self.make(key.clone(), 0).await;
        let (reply, finding) = if self.task.partner.is_splitsum() {
            let (sent, finding) = futures::join!(self.send(base, &job), self.exchange_at(base, News::None));
            (sent?, finding?)
        } else {
            let reply = self.send(base, &job).await?;
            let finding = match reply.extensions().get() {
                Some(Receipt::Right) => self.exchange_at(base, News::None).await?,
                _ => {
                    let mut verdict = self.verdict(&job, &reply)?;
                    if self.may_mean_end(verdict, &reply) && self.has_end(base, &key).await? {
                        verdict = Err(Reason::TaskExpired);
                    }
                    self.judge(verdict, key.is_some(), &reply)
                }
            };
            (reply, finding)
        };
        Ok(Finding {
            helper_time: finding.helper_time.or(test_job::helper_time(reply.headers())),
            report_bytes: job.request.len() - dap::job::encode_request(self.task.dap(), &[]).len(),
            ..finding
        })
    }

    /// Whether the Helper may have dropped a test because the task has ended, for which DAP-21 has no other code. splitsum drops
    /// every test, and a new task may not have begun.
    fn may_mean_end(self, verdict: Result<(), Reason>, reply: &Response<Bytes>) -> bool {
        verdict == Err(Reason::ReportDropped)
            && verdict == Err(self.task.dap().rules().as_heard(Reason::TaskExpired))
            && !self.task.handshake.awaits_helper
            && test_job::compare(&self.task.settings, reply.headers()).is_none()
    }

    /// Whether a Helper that drops a report of the present has ended the task. It must have verified one of an earlier date.
    /// Otherwise it may be dropping everything for a while, and the waiting reports would be lost to it.
    async fn has_end(self, base: &str, key: &Option<HpkeConfig>) -> Result<bool, PeerError> {
        if self.task.helper_ends_at.is_some() {
            return Ok(true);
        }
        for earlier in self.earlier() {
            if earlier.try_broken_proof(base, key).await? == Err(Reason::VdafVerifyError) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What the `reply` to a test shows, if it has no valid receipt.
    fn judge(self, verdict: Result<(), Reason>, has_key: bool, reply: &Response<Bytes>) -> Finding {
        let task = self.task.dap();
        let description = test_job::compare(&self.task.settings, reply.headers());
        let agreement = match description.map(Agreement::of) {
            // A description without a MAC can name a difference, but never confirm the task.
            Some(differs @ Agreement::Differs(_)) => differs,
            _ if has_key => Agreement::of_broken_proof(verdict, task.draft),
            _ => Agreement::without_key(self.task.handshake.helper_differs),
        };
        let bucket_start = task.start_of(task.bucket_of(self.now));
        let span = match verdict {
            // The Leader knows the task's interval itself, and takes late reports after it.
            _ if task.options.excludes(self.now).is_some() => None,
            Err(Reason::TaskExpired) => {
                Some([None, self.task.helper_ends_at.into_iter().chain([bucket_start]).min()])
            }
            Err(Reason::VdafVerifyError) => Some([None, None]),
            _ => None,
        };
        Finding { span, ..Finding::of(agreement) }
    }

    /// Tests whether the Helper calls a report with this timestamp too early. Some Helpers decrypt a report before they
    /// look at its timestamp, so it is made for the Helper's key.
    ///
    /// With other software this precedes each job. So it fails if the Helper would reject the job's reports for a cause that may pass.
    /// Those reports are for the keys with the IDs `named`.
    pub(crate) async fn test_date(
        self,
        base: &str,
        named: &BTreeSet<u8>,
        is_waived: bool,
    ) -> Result<DateVerdict, PeerError> {
        let key =
            if self.task.partner.is_splitsum() { None } else { self.key_before_job(base, named).await? };
        let is_judged = key.is_some();
        let job = self.make(key.clone(), 0).await;
        let reply = self.send(base, &job).await?;
        let verdict = self.verdict(&job, &reply)?;
        let gives_time = reply.headers().contains_key(test_job::TEST_HEADER);
        match (verdict, test_job::helper_time(reply.headers())) {
            (Err(Reason::ReportTooEarly), _) => Ok(DateVerdict::TooEarly),
            (_, Some(time)) if gives_time => {
                Ok(DateVerdict::TakesUpTo(time.plus(TaskSettings::MAX_LEAD_SECS)))
            }
            (Err(Reason::ReportDropped), _) if is_judged && self.drops_everything(base, &key).await? => {
                Err(PeerError::unavailable("it drops a new test report"))
            }
            (Err(Reason::TaskExpired), _) if !is_waived && self.is_switched_off(base, &key).await? => {
                Err(PeerError::unavailable(
                    "it says `task_expired` for every date. The reports count if its operator puts the end off. To \
                         give them up, run `task settle`",
                ))
            }
            // Reports that are too old for the Helper, or after its end, gain nothing by waiting.
            (Err(Reason::ReportDropped), _) => Ok(DateVerdict::Passed),
            _ => match Agreement::of_broken_proof(verdict, self.task.dap().draft) {
                Agreement::Differs(difference) if is_judged => Err(PeerError::unavailable(difference.what)),
                _ => Ok(DateVerdict::Passed),
            },
        }
    }

    /// The key for the test before a job. That test says nothing of retired keys, so those that the job has `named` are
    /// reviewed first. If the key is new, all are.
    async fn key_before_job(self, base: &str, named: &BTreeSet<u8>) -> Result<Option<HpkeConfig>, PeerError> {
        let keys = self.keys_for_tests(base).await?;
        let key = usable_key(&keys).ok();
        let name = key.as_ref().map(lost_keys::name_of);
        let is_new = name.is_some_and(|name| self.task.helper_keys.iter().all(|known| known.name != name));
        if is_new || named.iter().any(|&id| name.is_none_or(|name| name.id != id)) {
            keys::review_before_jobs(self, keys.body(), |id| is_new || named.contains(&id)).await?;
        }
        Ok(key)
    }

    /// Whether a Helper that has dropped a test of this date drops one of the present too, though the task goes on. After an
    /// end, whether it drops those of every date before that.
    async fn drops_everything(self, base: &str, key: &Option<HpkeConfig>) -> Result<bool, PeerError> {
        let (present, options) = (self.at_present()?, &self.task.dap().options);
        if self.task.helper_ends_at.is_none() && options.excludes(present.now).is_none() {
            return Ok(present.try_broken_proof(base, key).await? == Err(Reason::ReportDropped));
        }
        let last = present.before_end();
        if self.before_end().now < self.now || options.excludes(last.now).is_some() {
            return Ok(false);
        }
        for test in [vec![last], last.earlier()].concat() {
            if options.excludes(test.now).is_none()
                && test.try_broken_proof(base, key).await? != Err(Reason::ReportDropped)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a Helper that calls the task expired at this date does so at every earlier one. Janus 0.9 goes by its own clock,
    /// and not by a report's date, so it would reject a backlog from before the end.
    async fn is_switched_off(self, base: &str, key: &Option<HpkeConfig>) -> Result<bool, PeerError> {
        if self.task.dap().options.dialect != Some(dap::Dialect::Janus09) {
            return Ok(false);
        }
        let mut is_off = false;
        for earlier in self.earlier() {
            match earlier.try_broken_proof(base, key).await? {
                Err(Reason::TaskExpired) => is_off = true,
                // It may look at a report's age first.
                Err(Reason::ReportDropped | Reason::TaskNotStarted) => break,
                _ => return Ok(false),
            }
        }
        Ok(is_off)
    }

    fn at_present(self) -> Result<Self, PeerError> {
        Ok(Self { now: self.client.core.time_bounds().map_err(PeerError::unavailable)?.now, ..self })
    }
}
