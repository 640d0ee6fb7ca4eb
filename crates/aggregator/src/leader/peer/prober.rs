//! Makes and sends [test jobs](crate::wire::test_job), which find out what the Helper would do with real ones.
//!
//! A test report's proof is broken, so it counts nowhere. The one that confirms a Helper of other software is valid, and
//! is [dated](VALID_REPORT_TIME) where no batch can hold it. So is the [last resort](super::own_report), but for its date.
//! None is stored, so no ledger of the Leader's has them.

use std::time::Duration;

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

use super::client::{Call, HelperClient, PeerError, Purpose};
use crate::core::metadata::KnownTask;

/// The start of the year 2000. The Helper counts a valid report, so its bucket can never match. This one has expired here, and
/// is in no batch that an earlier Leader has yet to collect.
const VALID_REPORT_TIME: Time = Time(946_684_800);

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

    /// The same with ever earlier dates, as far back as a report may be old.
    pub(super) fn earlier(self) -> Vec<Self> {
        let TaskSettings { ref task, max_report_age_secs: most, .. } = self.task.settings;
        let double = |&age: &u64| (age < most).then(|| age.saturating_mul(2).min(most));
        let ages = std::iter::successors(Some(task.time_precision_secs), double);
        ages.map(|age| Self { now: self.now.minus(age), ..self }).collect()
    }

    /// The same, dated before any end that the task is known to have.
    pub(super) fn before_end(self) -> Self {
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
        self.verdict(&job, &self.send(base, &job).await?)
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

    /// Sends a test job that is padded to `bytes`, and succeeds if the Helper answers it.
    pub async fn send_padded(self, base: &str, bytes: usize) -> Result<(), PeerError> {
        let job = self.make(None, bytes).await;
        self.verdict(&job, &self.send(base, &job).await?).map(drop)
    }

    /// The reply from the Helper's `hpke_config`, whatever its status.
    pub async fn fetch_keys(self, base: &str) -> anyhow::Result<Response<Bytes>> {
        self.client.get(self.task, base, &self.task.dap().hpke_config_resource(), self.timeout).await
    }

    pub(super) async fn send(self, base: &str, job: &TestJob) -> Result<Response<Bytes>, PeerError> {
        self.call(job).send_to(self.client, base, Purpose::Test).await.outcome
    }

    fn call(&self, job: &TestJob) -> Call<'_> {
        let call = Call::job(self.task, JobId(job.report.0), job.request.clone(), self.timeout);
        Call { is_patient: self.is_patient, ..call }
    }

    pub(super) fn verdict(
        self,
        job: &TestJob,
        reply: &Response<Bytes>,
    ) -> Result<Result<(), Reason>, PeerError> {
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
    pub(super) async fn make(self, helper_key: Option<HpkeConfig>, bytes: usize) -> TestJob {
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
