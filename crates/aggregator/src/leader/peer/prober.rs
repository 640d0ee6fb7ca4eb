//! Makes and sends [test jobs](crate::wire::test_job), which find out what the Helper would do with real ones.
//!
//! A test report's proof is broken, so it counts nowhere. The one that confirms a Helper of other software is valid, and
//! is [dated](VALID_REPORT_TIME) where no batch can hold it. So is the [last resort](super::own_report), but for its date.
//! None is stored, so no ledger of the Leader's has them.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, ensure};
use bytes::Bytes;
use crypto::{
    BatchAggregation, Forgery, Sharder,
    hpke::{self, PrivateKey},
};
use dap::{
    Ciphertext, HpkeConfig, JobId, ProblemType, Reason, Report, ReportId, ReportShare, Role, Time,
    job::{Answer, Init},
};
use http::Response;
use state::{BucketState, control::TaskSettings};

use super::{
    client::{Call, CallResult, HelperClient, PeerError, Purpose, Receipt},
    exchange::News,
    finding::{Agreement, Finding},
    keys::{self, KeyTest},
};
use crate::{
    core::metadata::KnownTask,
    wire::{lost_keys, test_job},
};

/// The start of the year 2000. The Helper counts a valid report, so its bucket can never match. This one has expired here, and
/// is in no batch that an earlier Leader has yet to collect.
const VALID_REPORT_TIME: Time = Time(946_684_800);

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

/// Sends test jobs of one task.
#[derive(Clone, Copy)]
pub struct Prober<'a> {
    /// Sends the requests.
    pub client: &'a HelperClient,
    /// The task whose Helper is tested.
    pub task: &'a KnownTask,
    /// The test report's timestamp.
    pub now: Time,
    /// How long each request may take.
    pub timeout: Duration,
    /// See [`Call::is_patient`].
    pub is_patient: bool,
}

#[derive(Clone, Copy)]
enum Proof {
    Valid,
    Broken,
}

pub(super) struct TestJob {
    pub report: ReportId,
    pub request: Bytes,
}

impl Prober<'_> {
    /// Finds out how the task stands at one of the Helper's addresses, and whether jobs get through to it.
    pub async fn examine(self, base: &str) -> CallResult<Finding> {
        let outcome = match self.task.partner.is_splitsum() {
            true => self.examine_with(base, None).await,
            false => async { self.examine_other(base, &self.keys_for_tests(base).await?).await }.await,
        };
        CallResult { outcome, may_have_acted: false, connection_failed: false }
    }

    /// The same, when jobs wait for the outcome. Other software is then [tested for its older keys](keys::review_before_jobs) too.
    pub(super) async fn examine_before_jobs(self, base: &str) -> CallResult<Finding> {
        if self.task.partner.is_splitsum() {
            return self.examine(base).await;
        }
        let examine = async {
            let keys = self.keys_for_tests(base).await?;
            let finding = self.examine_other(base, &keys).await?;
            if finding.status.is_none() && usable_key(&keys).is_ok() {
                keys::review_before_jobs(self, keys.body(), |_| true).await?;
            }
            Ok(finding)
        };
        CallResult { outcome: examine.await, may_have_acted: false, connection_failed: false }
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

    /// The Helper's verdict on a valid report that no batch can hold. If one could, the report is dropped here.
    pub(super) async fn try_old_valid_report(
        self,
        base: &str,
        key: &HpkeConfig,
    ) -> Result<Result<(), Reason>, PeerError> {
        if self.task.closed.state(self.task.dap().bucket_of(VALID_REPORT_TIME)) != BucketState::Expired {
            return Ok(Err(Reason::ReportDropped));
        }
        let (job, _) = Self { now: VALID_REPORT_TIME, ..self }.make_valid(key).await;
        self.send_valid(base, &job).await
    }

    pub(super) async fn send_valid(self, base: &str, job: &TestJob) -> Result<Result<(), Reason>, PeerError> {
        match self.call(job).send_to(self.client, base, Purpose::Real).await.outcome {
            // An asynchronous Janus takes a job whose reports have expired, and then does not know it.
            Err(PeerError::Refused(it)) if it.is(ProblemType::UnrecognizedAggregationJob) => {
                Ok(Err(Reason::ReportDropped))
            }
            reply => self.verdict(job, &reply?),
        }
    }

    async fn examine_with(self, base: &str, key: Option<HpkeConfig>) -> Result<Finding, PeerError> {
        let job = self.make(key.clone(), 0).await;
        let (reply, finding) = if self.task.partner.is_splitsum() {
            let (sent, finding) = futures::join!(self.send(base, &job), self.exchange_at(base, News::None));
            (sent.outcome?, finding?)
        } else {
            let reply = self.send(base, &job).await.outcome?;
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

    /// The same with ever earlier dates, as far back as a report may be old.
    fn earlier(self) -> Vec<Self> {
        let TaskSettings { ref task, max_report_age_secs: most, .. } = self.task.settings;
        let double = |&age: &u64| (age < most).then(|| age.saturating_mul(2).min(most));
        let ages = std::iter::successors(Some(task.time_precision_secs), double);
        ages.map(|age| Self { now: self.now.minus(age), ..self }).collect()
    }

    /// The same, dated before any end that the task is known to have.
    fn before_end(self) -> Self {
        let interval_end = self.task.dap().options.task_interval.map(|interval| interval.end);
        let ends = [self.task.ends_at, self.task.helper_ends_at, interval_end].into_iter().flatten();
        Self { now: ends.map(|end| end.minus(1)).fold(self.now, Time::min), ..self }
    }

    /// The Helper's verdict on a report that is sound but for its proof.
    pub(super) async fn try_broken_proof(
        self,
        base: &str,
        key: &Option<HpkeConfig>,
    ) -> Result<Result<(), Reason>, PeerError> {
        let job = self.make(key.clone(), 0).await;
        self.verdict(&job, &self.send(base, &job).await.outcome?)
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

    /// The reply from the Helper's `hpke_config`. It may have no key that this build can encrypt to.
    pub(super) async fn keys_for_tests(self, base: &str) -> Result<Response<Bytes>, PeerError> {
        let keys = self.fetch_keys(base).await.map_err(PeerError::unavailable)?;
        // A task that already works may have a link that serves no keys.
        if keys.status().is_server_error() || self.task.handshake.awaits_helper && !keys.status().is_success()
        {
            return Err(PeerError::unavailable(format!("hpke_config answers {}", keys.status())));
        }
        Ok(keys)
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
    ) -> CallResult<DateVerdict> {
        let test = async {
            let key =
                if self.task.partner.is_splitsum() { None } else { self.key_before_job(base, named).await? };
            let is_judged = key.is_some();
            let job = self.make(key.clone(), 0).await;
            let reply = self.send(base, &job).await.outcome?;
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
                    Agreement::Differs(difference) if is_judged => {
                        Err(PeerError::unavailable(difference.what))
                    }
                    _ => Ok(DateVerdict::Passed),
                },
            }
        };
        CallResult { outcome: test.await, may_have_acted: false, connection_failed: false }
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

    /// Whether the Helper shows that it lacks this key.
    pub(super) async fn lacks_key(self, base: &str, key: KeyTest<'_>) -> CallResult<bool> {
        let outcome = self.before_end().holds_key(base, key).await.map(|holds| holds == Some(false));
        CallResult { outcome, may_have_acted: false, connection_failed: false }
    }

    /// Whether the Helper shows that a lost key is back. It may look at the date first, so earlier ones are tried too.
    pub(super) async fn has_key_again(self, base: &str, key: KeyTest<'_>) -> CallResult<bool> {
        let search = async {
            let last = self.before_end();
            for test in [vec![last], last.earlier()].concat() {
                if let Some(holds) = test.holds_key(base, key).await? {
                    return Ok(holds);
                }
            }
            Ok(false)
        };
        CallResult { outcome: search.await, may_have_acted: false, connection_failed: false }
    }

    /// Whether the Helper holds the key. It is `None` if its verdict is not about that.
    async fn holds_key(self, base: &str, key: KeyTest<'_>) -> Result<Option<bool>, PeerError> {
        let config = match key {
            KeyTest::ById(id) => PrivateKey::generate().config(id),
            KeyTest::ByUse(config) => config.clone(),
        };
        Ok(match (key, self.try_broken_proof(base, &Some(config)).await?) {
            (_, Err(Reason::HpkeUnknownConfigId)) => Some(false),
            (KeyTest::ById(_), Err(Reason::HpkeDecryptError))
            | (KeyTest::ByUse(_), Err(Reason::VdafVerifyError)) => Some(true),
            // If the task's parameters differ, nothing decrypts under the advertised key either.
            (KeyTest::ByUse(_), Err(Reason::HpkeDecryptError)) => {
                let advertised = usable_key(&self.keys_for_tests(base).await?).ok();
                let fails_too = advertised.is_some()
                    && self.try_broken_proof(base, &advertised).await? == Err(Reason::HpkeDecryptError);
                (!fails_too).then_some(false)
            }
            _ => None,
        })
    }

    /// Sends a test job that is padded to `bytes`, and succeeds if the Helper answers it.
    pub async fn send_padded(self, base: &str, bytes: usize) -> CallResult<()> {
        let job = self.make(None, bytes).await;
        let CallResult { outcome, may_have_acted, connection_failed } = self.send(base, &job).await;
        let outcome = outcome.and_then(|reply| self.verdict(&job, &reply).map(drop));
        CallResult { outcome, may_have_acted, connection_failed }
    }

    /// The reply from the Helper's `hpke_config`, whatever its status.
    pub async fn fetch_keys(self, base: &str) -> anyhow::Result<Response<Bytes>> {
        self.client.get(self.task, base, &self.task.dap().hpke_config_resource(), self.timeout).await
    }

    async fn send(self, base: &str, job: &TestJob) -> CallResult {
        self.call(job).send_to(self.client, base, Purpose::Test).await
    }

    fn call(&self, job: &TestJob) -> Call<'_> {
        let call = Call::job(self.task, JobId(job.report.0), job.request.clone(), self.timeout);
        Call { is_patient: self.is_patient, ..call }
    }

    fn verdict(self, job: &TestJob, reply: &Response<Bytes>) -> Result<Result<(), Reason>, PeerError> {
        let (task, rules) = (self.task.dap(), self.task.dap().rules());
        match dap::job::decode_response(task, reply.body()).as_deref() {
            Ok(&[(id, Answer::Reject(reason))]) if id == job.report => {
                // DAP-21 has no codes of their own for times outside the task's interval.
                Ok(Err(task
                    .options
                    .excludes(self.now)
                    .filter(|&cause| rules.as_heard(cause) == reason)
                    .unwrap_or(reason)))
            }
            Ok(&[(_, Answer::RejectOther(code))]) if Some(code) == rules.unknown_verify_key_code => {
                Err(PeerError::unavailable("it does not know the task's verification key by the ID 0"))
            }
            Ok(&[(id, _)]) if id == job.report => Ok(Ok(())),
            _ => Err(PeerError::unsound("its reply does not answer the test job")),
        }
    }

    /// A job of one forged report, at least `bytes` long. Without `helper_key`, the Helper cannot decrypt it.
    async fn make(self, helper_key: Option<HpkeConfig>, bytes: usize) -> TestJob {
        self.make_job(Proof::Broken, helper_key, bytes).await.0
    }

    /// A job of one valid report, and that report's [offset](BatchAggregation::into_offset).
    pub(super) async fn make_valid(self, helper_key: &HpkeConfig) -> (TestJob, BatchAggregation) {
        self.make_job(Proof::Valid, Some(helper_key.clone()), 0).await
    }

    async fn make_job(
        self,
        proof: Proof,
        helper_key: Option<HpkeConfig>,
        bytes: usize,
    ) -> (TestJob, BatchAggregation) {
        let id = ReportId(self.client.core.env.platform.random());
        let task = self.task.dap().clone();
        let verifier = self.task.verifier.clone();
        let now = self.now;
        let make = move || {
            let own_key = PrivateKey::generate();
            let helper_key = helper_key.unwrap_or_else(|| own_key.config(0));
            let sharder = Sharder::new(&task, own_key.config(0), helper_key).expect("both keys are usable");
            let made = match proof {
                Proof::Valid => sharder.any_valid_report(id, now),
                Proof::Broken => {
                    sharder.forge(id, now, Forgery::BrokenProof).expect("every type has a proof")
                }
            };
            let report = Report::decode_all(&task, &made).expect("a test report is well formed")[0];
            let leading = verifier.lead(&[(0, own_key)].into_iter().collect(), &[report.share(Role::Leader)]);
            let message = leading.message(0).expect("a broken proof shows only when both shares meet");
            let encode = |payload: &[u8]| {
                let ciphertext = Ciphertext { payload, ..report.helper_share };
                let share = ReportShare { ciphertext, ..report.share(Role::Helper) };
                dap::job::encode_request(&task, &[Init { share, message }])
            };
            let mut payload = report.helper_share.payload.to_vec();
            payload.resize(payload.len() + bytes.saturating_sub(encode(&payload).len()), 0);
            let offset = match proof {
                Proof::Valid => leading.aggregation(&[0]).into_offset(&task),
                Proof::Broken => BatchAggregation::default(),
            };
            (TestJob { report: id, request: encode(&payload).into() }, offset)
        };
        self.client.core.add_up(self.task.verifier.report_len(), make).await
    }
}

/// The first key in a reply from `hpke_config` that this build can encrypt to.
pub fn usable_key(reply: &Response<Bytes>) -> anyhow::Result<HpkeConfig> {
    ensure!(reply.status().is_success(), "hpke_config answers {}", reply.status());
    let configs = HpkeConfig::decode_list(reply.body()).context("hpke_config")?;
    let usable = configs.into_iter().find(|config| hpke::Recipient::new(config).is_ok());
    usable.context("none of its keys is a usable one of a standard cipher suite")
}
