//! Makes and sends [test jobs](crate::test_job), which find out what the Helper would do with real ones.
//!
//! The test report's proof is broken, so it counts nowhere. It is never stored, so no ledger of the Leader's has it.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use crypto::{
    Forgery, Sharder,
    hpke::{self, PrivateKey},
};
use dap::{
    Ciphertext, HpkeConfig, JobId, Reason, Report, ReportId, ReportShare, Role, Time,
    job::{Answer, Init},
};
use http::Response;
use state::{
    Capability, GroupId,
    control::{NoteHelperEnd, NoteHelperVouches, NoteTest, Phase, Standing, TaskSettings},
};

use super::client::{Call, CallResult, HelperClient, PeerError, Purpose, Receipt, link_of};
use crate::{
    core::metadata::KnownTask,
    error::TransientError,
    greeting,
    test_job::{self, Comparison, Description, Harm, VERIFY_KEY},
    vouching::Inquiry,
};

/// How often in a row a test job must be called invalid before real jobs go without one.
const REFUSALS_TO_BELIEVE: usize = 3;
/// Why such a test shows nothing.
const SHUNNED: &str = "it calls the test job invalid";
/// The same, if its keys come with splitsum's digest of spans. No release refuses a test.
const BARRED: &str = "a proxy before it calls the test job invalid";

/// Whether the Helper holds the task as the Leader does.
#[derive(Clone, Debug)]
pub enum Agreement {
    /// It has described the task, and nothing that it describes differs in a way that matters.
    Confirmed(Comparison),
    /// It has decrypted the report, which under DAP-18 vouches for all but the verify key and the collector's key.
    Decrypted,
    /// Its answer shows nothing either way, for this reason.
    Unknown(&'static str),
    /// Reports would be rejected, or results could not be had.
    Differs(Difference),
}

/// How the Helper's copy of a task differs from the Leader's.
#[derive(Clone, Debug)]
pub struct Difference {
    /// What differs, for a person to read.
    pub what: String,
    /// What the worst of it costs.
    pub harm: Harm,
    /// The Helper's description, which is empty if it gave none.
    pub comparison: Comparison,
}

impl Agreement {
    /// The Helper's description of the task, if it gave one, as only splitsum does.
    pub(crate) fn description(&self) -> Option<&Comparison> {
        match self {
            Self::Confirmed(comparison) => Some(comparison),
            Self::Differs(Difference { comparison, .. }) => {
                Some(comparison).filter(|it| !it.differing.is_empty())
            }
            Self::Decrypted | Self::Unknown(_) => None,
        }
    }

    fn of(comparison: Comparison) -> Self {
        let harmful = comparison.differing.iter().filter(|(_, harm)| *harm > Harm::None);
        let Some(harm) = harmful.clone().map(|&(_, harm)| harm).max() else {
            return Self::Confirmed(comparison);
        };
        let names = Vec::from_iter(harmful.map(|&(name, _)| name));
        let what = format!("the Helper's {} differs from ours", names.join(" and "));
        Self::Differs(Difference { what, harm, comparison })
    }
}

/// What a test job has shown.
#[derive(Clone, Debug)]
pub struct Finding {
    /// Whether the Helper's copy of the task equals ours.
    pub agreement: Agreement,
    /// The Helper's time, if its reply gave one.
    pub helper_time: Option<Time>,
    /// Whether it has said when the task starts and ends there, if at all.
    pub knows_span: bool,
    /// When the task starts at the Helper, if its reply said.
    pub helper_start: Option<Time>,
    /// When it ends there, if its reply said.
    pub helper_end: Option<Time>,
    /// Whether it has shown that it [vouches](crate::vouching), and this cluster can rely on that.
    pub vouches: bool,
    /// What each well-formed report adds to a job's request.
    pub report_bytes: usize,
}

impl Finding {
    /// Whether the Helper has answered the test unlike any release of splitsum. A refusal may be a proxy's, and shows nothing.
    pub(crate) fn is_of_other_software(&self) -> bool {
        !self.is_of_splitsum() && !matches!(self.agreement, Agreement::Unknown(SHUNNED | BARRED))
    }

    /// Whether the Helper has shown that it is splitsum.
    pub(crate) fn is_of_splitsum(&self) -> bool {
        self.knows_span || self.agreement.description().is_some()
    }

    /// One that shows nothing, for this reason.
    fn unknown(why: &'static str, report_bytes: usize) -> Self {
        Self {
            agreement: Agreement::Unknown(why),
            helper_time: None,
            knows_span: false,
            helper_start: None,
            helper_end: None,
            vouches: false,
            report_bytes,
        }
    }
}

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

struct TestJob {
    report: ReportId,
    request: Bytes,
}

impl Prober<'_> {
    /// Tests the task's parameters at one of the Helper's addresses, under a key that is fetched for the purpose.
    pub async fn examine(self, base: &str) -> CallResult<Finding> {
        let outcome = match self.examine_once(base).await {
            // The Helper may have come up between the request for its key and the test.
            Ok(Finding { agreement: Agreement::Unknown(NO_KEY), .. }) => self.examine_once(base).await,
            outcome => outcome,
        };
        CallResult { outcome, may_have_acted: false, connection_failed: false }
    }

    /// Tells control what a test has shown, unless it knows.
    pub async fn record(self, finding: &Finding) -> Result<(), TransientError> {
        let differs = matches!(finding.agreement, Agreement::Differs(_));
        let description = finding.agreement.description();
        let KnownTask { key, settings, standing, starts_at, helper_ends_at, .. } = self.task;
        // A reply that does not describe the task, such as a proxy's 400, leaves what is known as it is.
        let age = description.map_or(standing.helper_max_report_age_secs, |it| it.max_report_age_secs);
        let start = if finding.knows_span { finding.helper_start } else { standing.helper_starts_at };
        let helper_max_report_age_secs = age.filter(|&age| age < settings.max_report_age_secs);
        let helper_starts_at = start.or(starts_at.and(Some(Time(0))));
        let note = NoteTest { task: *key, differs, helper_max_report_age_secs, helper_starts_at };
        let core = &self.client.core;
        if finding.knows_span && finding.helper_end != *helper_ends_at && core.can(Capability::HelperEnds) {
            let end = NoteHelperEnd { task: *key, at: finding.helper_end };
            core.propose_idempotent(GroupId::CONTROL, &end).await?;
        }
        if finding.vouches && !self.task.partner.is_splitsum() {
            let note = NoteHelperVouches { task: *key, urls: link_of(self.task).urls.clone() };
            core.propose_idempotent(GroupId::CONTROL, &note).await?;
        }
        if standing.after(&note) == *standing {
            return Ok(());
        }
        core.propose_idempotent(GroupId::CONTROL, &note).await
    }

    async fn examine_once(self, base: &str) -> Result<Finding, PeerError> {
        let keys = self.fetch_keys(base).await.map_err(PeerError::unavailable)?;
        let key = usable_key(&keys).ok();
        let has_key = key.is_some();
        let (core, settings) = (&self.client.core, &self.task.settings);
        let mut id = ReportId(core.env.platform.random());
        // Any other task's Helper is sent inquiries in any case.
        if core.can(Capability::Vouching)
            && !self.task.partner.is_splitsum()
            && !self.task.dap().id.is_bound()
        {
            id = greeting::mark(settings, id);
        }
        let job = self.make_with_id(id, key, 0).await;
        let report_bytes = job.request.len() - dap::job::encode_request(self.task.dap(), &[]).len();
        let Some(mut reply) = self.send_unless_shunned(base, &job).await? else {
            // Real jobs that are called invalid are kept, so they may go ahead.
            let why = if keys.headers().contains_key(test_job::SPANS_HEADER) { BARRED } else { SHUNNED };
            return self.confirm(base, Finding::unknown(why, report_bytes), None).await;
        };
        // A greeting shows as much as a receipt that is wrong: the Helper is splitsum, and more may have been lost.
        let greeted = greeting::take(settings, reply.body_mut()).then_some(Receipt::Wrong);
        let agreement = self.interpret(&job, has_key, &reply)?;
        let finding = Finding {
            knows_span: agreement.description().is_some(),
            agreement,
            helper_time: test_job::helper_time(reply.headers()),
            helper_start: test_job::helper_start(reply.headers()),
            helper_end: test_job::helper_end(reply.headers()),
            vouches: false,
            report_bytes,
        };
        self.confirm(base, finding, reply.extensions().get().copied().or(greeted)).await
    }

    /// Finds out when the task starts and ends at a Helper that vouches. Unlike a test job whose header a proxy has
    /// stripped, this leaves nothing in that Helper's ledger.
    pub(super) async fn survey(self, base: &str) -> CallResult<Finding> {
        let outcome = self.confirm(base, Finding::unknown("no test job was sent", 0), None).await;
        CallResult { outcome, may_have_acted: false, connection_failed: false }
    }

    /// Completes what the reply to a test has shown, by an inquiry unless its `receipt` shows that all of it has arrived.
    /// It fails if the Helper is splitsum and neither gets through, since its replies to jobs would fare no better.
    async fn confirm(
        self,
        base: &str,
        finding: Finding,
        receipt: Option<Receipt>,
    ) -> Result<Finding, PeerError> {
        let core = &self.client.core;
        let (vouches, is_splitsum) =
            (core.can(Capability::Vouching), self.task.partner.is_splitsum() || receipt.is_some());
        let is_whole = receipt == Some(Receipt::Right);
        if is_whole && finding.knows_span || !vouches && !is_splitsum {
            return Ok(Finding { vouches, ..finding });
        }
        // Only splitsum describes a task or takes an offer of a bound one, though perhaps a release that does not vouch.
        let may_be_splitsum = is_splitsum || finding.knows_span || self.task.dap().id.is_bound();
        match self
            .client
            .inquire::<Description>(self.task, base, &Inquiry::Task, may_be_splitsum, self.timeout)
            .await
        {
            Ok(description) => {
                // A lesser difference goes by the test alone, as it does with a Helper of other software.
                let is_hopeless =
                    |it: &Agreement| matches!(it, Agreement::Differs(it) if it.harm == Harm::Total);
                let agreement =
                    description.compare(&self.task.settings).map(Agreement::of).filter(is_hopeless);
                let [helper_start, helper_end] = description.span;
                Ok(Finding {
                    agreement: agreement.unwrap_or(finding.agreement),
                    knows_span: true,
                    helper_start,
                    helper_end,
                    vouches,
                    ..finding
                })
            }
            // With the headers stripped, nothing else shows another verify key. If the inquiry was damaged, the next test ends the pause.
            Err(error) if error.is_unsound_inquiry() && !is_splitsum && !finding.knows_span => {
                let comparison =
                    Comparison { differing: vec![(VERIFY_KEY, Harm::Total)], ..Comparison::default() };
                Ok(Finding { agreement: Agreement::of(comparison), ..finding })
            }
            // An earlier inquiry may be all that has shown a difference, and a lost one does not undo that.
            Err(error @ PeerError::Unavailable { .. })
                if self.was_found_to_differ()
                    && self.task.standing.phase == Phase::Unused
                    && !is_splitsum
                    && !finding.knows_span
                    && !matches!(finding.agreement, Agreement::Differs(_)) =>
            {
                Err(error)
            }
            // With another verify key, no receipt can be right.
            Err(_) if is_whole || !is_splitsum || matches!(finding.agreement, Agreement::Differs(_)) => {
                Ok(Finding { vouches: vouches && is_whole, ..finding })
            }
            Err(error) => Err(PeerError::unavailable(format!(
                "its reply has no valid receipt, and an inquiry fails: {error}. Mend the proxy before the Helper, compare \
                 the verify keys or, if other software has taken the Helper's place, run `task link`"
            ))),
        }
    }

    fn interpret(
        self,
        job: &TestJob,
        has_key: bool,
        reply: &Response<Bytes>,
    ) -> Result<Agreement, PeerError> {
        let answer = self.answer(job, reply)?;
        if let Some(comparison) = test_job::compare(&self.task.settings, reply.headers()) {
            return Ok(Agreement::of(comparison));
        }
        let is_bound = self.task.dap().draft.rules().binds_configuration;
        Ok(match answer {
            Answer::Continue(_) | Answer::Finish => {
                Agreement::Unknown("it has accepted a report whose proof is broken")
            }
            _ if !is_bound => Agreement::Unknown("DAP-09 binds no parameter to a report"),
            _ if !has_key => Agreement::Unknown(NO_KEY),
            Answer::Reject(Reason::HpkeDecryptError) => Agreement::Differs(Difference {
                what: UNREADABLE.into(),
                harm: Harm::Total,
                comparison: Comparison::default(),
            }),
            Answer::Reject(Reason::VdafVerifyError) => Agreement::Decrypted,
            _ => Agreement::Unknown("it rejects the test report for another reason than its proof"),
        })
    }

    /// Tests whether the Helper calls a report with this timestamp too early. Some Helpers decrypt a report before they
    /// look at its timestamp, so it is made for the Helper's key.
    pub(crate) async fn test_date(self, base: &str) -> CallResult<DateVerdict> {
        let test = async {
            let keys = self.fetch_keys(base).await.map_err(PeerError::unavailable)?;
            if keys.status().is_server_error() {
                return Err(PeerError::unavailable(format!("hpke_config answers {}", keys.status())));
            }
            let job = self.make(usable_key(&keys).ok(), 0).await;
            let Some(reply) = self.send_unless_shunned(base, &job).await? else {
                return Ok(DateVerdict::Passed);
            };
            let is_splitsum = reply.headers().contains_key(test_job::TEST_HEADER);
            Ok(match (self.answer(&job, &reply)?, test_job::helper_time(reply.headers())) {
                (Answer::Reject(Reason::ReportTooEarly), _) => DateVerdict::TooEarly,
                (_, Some(time)) if is_splitsum => {
                    DateVerdict::TakesUpTo(time.plus(TaskSettings::MAX_LEAD_SECS))
                }
                _ => DateVerdict::Passed,
            })
        };
        CallResult { outcome: test.await, may_have_acted: false, connection_failed: false }
    }

    /// Whether the Helper says that it has no key with this ID. Only DAP-09 tells that from a share that does not decrypt.
    pub(super) async fn lacks_key(self, base: &str, id: u8) -> CallResult<bool> {
        let job = self.make(Some(PrivateKey::generate().config(id)), 0).await;
        let outcome = self.send_unless_shunned(base, &job).await.and_then(|reply| {
            let answer = reply.as_ref().map(|reply| self.answer(&job, reply)).transpose()?;
            Ok(answer == Some(Answer::Reject(Reason::HpkeUnknownConfigId)))
        });
        CallResult { outcome, may_have_acted: false, connection_failed: false }
    }

    /// Sends a test job that is padded to `bytes`, and succeeds if the Helper answers it.
    pub async fn send_padded(self, base: &str, bytes: usize) -> CallResult<()> {
        let job = self.make(None, bytes).await;
        let CallResult { outcome, may_have_acted, connection_failed } = self.send(base, &job).await;
        let outcome = outcome.and_then(|reply| self.answer(&job, &reply).map(drop));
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

    /// The reply to a test job, or `None` from a Helper that calls all such jobs invalid.
    ///
    /// A proxy that damages a body causes the same refusal. So it must be repeated, and is never believed of a Helper that
    /// is known to answer tests.
    async fn send_unless_shunned(
        self,
        base: &str,
        job: &TestJob,
    ) -> Result<Option<Response<Bytes>>, PeerError> {
        let answers_tests = self.task.partner.is_splitsum() || self.was_found_to_differ();
        for _ in 0..REFUSALS_TO_BELIEVE {
            match self.send(base, job).await.outcome {
                Err(error) if error.is_invalid_body() && !answers_tests => {}
                outcome => return outcome.map(Some),
            }
        }
        Ok(None)
    }

    /// Without a repair, only the answer to a test can have put the task in dispute.
    fn was_found_to_differ(self) -> bool {
        let Standing { is_disputed, repairs, .. } = self.task.standing;
        is_disputed && repairs == 0
    }

    fn answer<'r>(self, job: &TestJob, reply: &'r Response<Bytes>) -> Result<Answer<'r>, PeerError> {
        match dap::job::decode_response(self.task.dap(), reply.body()).as_deref() {
            Ok(&[(id, answer)]) if id == job.report => Ok(answer),
            _ => Err(PeerError::unavailable("its reply does not answer the test job")),
        }
    }

    /// A job of one forged report, at least `bytes` long. Without `helper_key`, the Helper cannot decrypt it.
    async fn make(self, helper_key: Option<HpkeConfig>, bytes: usize) -> TestJob {
        self.make_with_id(ReportId(self.client.core.env.platform.random()), helper_key, bytes).await
    }

    async fn make_with_id(self, id: ReportId, helper_key: Option<HpkeConfig>, bytes: usize) -> TestJob {
        let task = self.task.dap().clone();
        let verifier = self.task.verifier.clone();
        let now = self.now;
        let make = move || {
            let own_key = PrivateKey::generate();
            let helper_key = helper_key.unwrap_or_else(|| own_key.config(0));
            let sharder = Sharder::new(&task, own_key.config(0), helper_key).expect("both keys are usable");
            let forged = sharder.forge(id, now, Forgery::BrokenProof).expect("every type has a proof");
            let report = Report::decode_all(&task, &forged).expect("a forged report is well formed")[0];
            let leading = verifier.lead(&[(0, own_key)].into_iter().collect(), &[report.share(Role::Leader)]);
            let message = leading.message(0).expect("a broken proof shows only when both shares meet");
            let encode = |payload: &[u8]| {
                let ciphertext = Ciphertext { payload, ..report.helper_share };
                let share = ReportShare { ciphertext, ..report.share(Role::Helper) };
                dap::job::encode_request(&task, &[Init { share, message }])
            };
            let mut payload = report.helper_share.payload.to_vec();
            payload.resize(payload.len() + bytes.saturating_sub(encode(&payload).len()), 0);
            encode(&payload)
        };
        TestJob {
            report: id,
            request: self.client.core.add_up(self.task.verifier.report_len(), make).await.into(),
        }
    }
}

/// What a DAP-18 Helper shows by failing to decrypt the test report.
const UNREADABLE: &str = "the Helper cannot decrypt a test report, so its name, leader_url, helper_url, \
                          time_precision, min_batch_size or vdaf differs from ours, if only by a trailing slash";

/// Why a test shows nothing when the Helper's keys cannot be used.
const NO_KEY: &str = "it offers no key that a test report can be encrypted to";

/// The first key in a reply from `hpke_config` that this build can encrypt to.
pub fn usable_key(reply: &Response<Bytes>) -> anyhow::Result<HpkeConfig> {
    ensure!(reply.status().is_success(), "hpke_config answers {}", reply.status());
    let configs = HpkeConfig::decode_list(reply.body()).context("hpke_config")?;
    let usable = configs.into_iter().find(|config| hpke::Recipient::new(config).is_ok());
    usable.context("none of its keys has the cipher suite that DAP requires")
}
