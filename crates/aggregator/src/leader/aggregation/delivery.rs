//! Sending a fixed job to the Helper, and acting on its answer or its refusal.
//!
//! The Helper may have counted any send that it is not known to have refused. Such a job is *in doubt*. If it were
//! split or rejected, the operators' sums could differ and its batch would be lost. So the lane counts each send
//! before it is made, and takes the count back only when the send was refused or never left.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dap::{JobId, Reason};
use futures::future::try_join_all;
use http::Response;
use state::lane::{Job, NoteInvalid, NoteRefusal, ReadAccepted, SplitJob, Stretch};
use tokio::time::sleep;

use super::{
    attempt::{Attempt, Prepared},
    reply::{self, Verdicts},
};
use crate::{
    AlarmKind, TransientError,
    cache::KnownTask,
    leader::{
        contact::Contact,
        peer::{Call, Called, PeerError, Purpose, addresses_of, at_any_address},
        probe::{Agreement, Finding, Prober},
    },
    test_job,
};

/// The time that the Helper has to answer. It doubles with each failure, so that a slow one gets what it needs.
const FIRST_TIMEOUT: Duration = Duration::from_secs(5);
const RESEND_REFUSED_AFTER: Duration = Duration::from_secs(10);
/// Before an answer is allowed to put a batch at risk, the job is sent again after each of these waits, and must get
/// the same answer each time.
const CONFIRMING_WAITS_SECS: [u64; 6] = [0, 1, 2, 4, 8, 15];
/// A reply with impossible answers fails this many attempts, which take three minutes, before it is confirmed.
const FAILURES_BEFORE_BELIEF: u32 = 18;

/// Why an attempt ended with its reports still pending.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Own(#[from] TransientError),
    #[error("the Helper: {0}")]
    Peer(#[from] PeerError),
    #[error("the task is paused: {0}")]
    Paused(String),
    #[error("its reports were made for {0}, and wait for `splitsum task repair` on both sides")]
    Mistyped(String),
    #[error("{0} answers in the Helper's reply are missing, extra or impossible")]
    WrongReply(usize),
    #[error(
        "it is too large to reach the Helper, which may have counted an earlier send (see `task split`): {0}"
    )]
    TooLargeInDoubt(PeerError),
}

impl Failure {
    /// The least time before any job of the task is sent.
    pub fn task_wait(&self) -> Duration {
        match self {
            Self::Peer(PeerError::Unavailable { retry_after: Some(wait), .. }) => *wait,
            _ => Duration::ZERO,
        }
    }

    /// The least time before this job is sent again.
    pub fn job_wait(&self) -> Duration {
        if self.is_refusal() { RESEND_REFUSED_AFTER } else { Duration::ZERO }
    }

    /// Whether the same is likely to happen to this job again, while others pass.
    pub fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::Peer(PeerError::Refused(_))
                | Self::Mistyped(_)
                | Self::WrongReply(_)
                | Self::TooLargeInDoubt(_)
        )
    }
}

/// The outcome of the Helper's last test, for a task that is not paused.
pub(super) struct Clearance(Result<Finding, PeerError>);

/// What to do with a job, given its size.
enum Fit {
    Send,
    /// It has been halved, or is no longer open.
    Closed,
}

impl Attempt {
    /// Tests the Helper, unless an earlier test stands. It fails if the task is paused, so that no job is made.
    pub(super) async fn clearance(&self, task: &Arc<KnownTask>) -> Result<Clearance, Failure> {
        match self.node.contact(task).finding(&self.node, self.prober(task)?).await {
            Ok(Finding { agreement: Agreement::Differs(what), .. }) => Err(Failure::Paused(what)),
            outcome => Ok(Clearance(outcome)),
        }
    }

    /// Whether a job of `stretches` could be sent as it is. If not, it is fixed with no send counted. Otherwise a
    /// crash could leave it in doubt, too large to send and unsafe to halve.
    pub(super) async fn expects_send(
        &self,
        task: &Arc<KnownTask>,
        stretches: &[Stretch],
        Clearance(tested): &Clearance,
    ) -> Result<bool, TransientError> {
        let Ok(finding) = tested else { return Ok(false) };
        let count: usize = stretches.iter().map(|stretch| stretch.run.count as usize).sum();
        let (contact, bytes) = (self.node.contact(task), count * finding.report_bytes);
        Ok(count < 2 || matches!(contact.body_limit.admits(self.prober(task)?, bytes).await, Ok(true)))
    }

    /// Whether to verify and send a job. One that is too large is halved here, before any work is spent on it.
    ///
    /// If the test failed, the job fails as it would have, but unsent. So an outage puts no further job in doubt.
    pub(super) async fn may_send(
        &self,
        task: &Arc<KnownTask>,
        job: &Job,
        is_counted: bool,
        Clearance(tested): Clearance,
    ) -> Result<bool, Failure> {
        let fit = match tested {
            Ok(finding) => {
                self.fit(task, job.count(), job.count() as usize * finding.report_bytes, is_counted).await
            }
            Err(error) => {
                if matches!(error, PeerError::Refused(_)) && !job.is_refused {
                    self.note_refusal(true).await?;
                }
                Err(error.into())
            }
        };
        fit.map(|fit| matches!(fit, Fit::Send)).inspect_err(|failure| self.raise_alarm(task, failure))
    }

    /// Fails, and so keeps a job that the Leader cannot decrypt, if the task can still be repaired to suit `urls`.
    pub(super) async fn hold_for_repair(
        &self,
        task: &KnownTask,
        urls: String,
        is_counted: bool,
    ) -> Result<(), Failure> {
        let is_in_use = self.jobs_answered().await? > 0;
        // The job that was answered may have followed a repair, which this attempt began too early to know of.
        let is_repaired = is_in_use && {
            let current = self.node.refresh().await?;
            !current.task(&task.dap().id).is_some_and(|now| now.settings.has_same_parameters(&task.settings))
        };
        if is_in_use && !is_repaired {
            return Ok(());
        }
        if is_counted {
            self.note_refusal(false).await?;
        }
        if is_repaired {
            return Err(TransientError::Busy("the task has just been repaired").into());
        }
        let failure = Failure::Mistyped(urls);
        self.raise_alarm(task, &failure);
        Err(failure)
    }

    /// Halves a job that is too large, unless it is in doubt: then it can only be sent as it is.
    /// `is_counted` says that the lane has counted a send that this attempt has not made yet.
    async fn fit(
        &self,
        task: &Arc<KnownTask>,
        count: u64,
        bytes: usize,
        is_counted: bool,
    ) -> Result<Fit, Failure> {
        if count < 2 {
            return Ok(Fit::Send);
        }
        let admitted = self.node.contact(task).body_limit.admits(self.prober(task)?, bytes).await;
        if matches!(admitted, Ok(true)) {
            return Ok(Fit::Send);
        }
        let Some(job) = self.open_job().await? else { return Ok(Fit::Closed) };
        if job.sends_in_doubt > u64::from(is_counted) {
            return Ok(Fit::Send);
        }
        if is_counted {
            self.note_refusal(false).await?;
        }
        admitted?;
        // If another driver has sent it meanwhile, it stays open, and the next attempt finds it in doubt.
        self.halve(false).await?;
        Ok(Fit::Closed)
    }

    /// Sends the job, and settles it, splits it or fails, as the Helper's answer demands.
    pub(super) async fn deliver(
        &self,
        task: &Arc<KnownTask>,
        prepared: Prepared,
        was_invalid: bool,
    ) -> Result<(), Failure> {
        let delivery = async {
            // Reports can be longer than `may_send` took them to be.
            if let Fit::Closed =
                self.fit(task, prepared.sent.len() as u64, prepared.request.len(), true).await?
            {
                return Ok(());
            }
            let contact = self.node.contact(task);
            let is_oversize = !contact.body_limit.has_passed(prepared.request.len());
            let call = Call::job(task, self.id, prepared.request.clone(), self.timeout());
            let (called, address) =
                at_any_address(&self.node, task, |base| call.send_to(&self.node, base, Purpose::Real)).await;
            Delivery { attempt: self, task, contact, call: &call, address, is_oversize, prepared }
                .conclude(called, was_invalid)
                .await
        };
        delivery.await.inspect_err(|failure| self.raise_alarm(task, failure))
    }

    fn raise_alarm(&self, task: &KnownTask, failure: &Failure) {
        let (kind, cause) = match failure {
            Failure::Own(_) | Failure::Paused(_) => return,
            Failure::Peer(error @ PeerError::Unavailable { .. }) => {
                (AlarmKind::HelperUnavailable, error.to_string())
            }
            Failure::Peer(error) => (AlarmKind::JobRefused, error.to_string()),
            Failure::Mistyped(_) => (AlarmKind::ReportsHeld, failure.to_string()),
            other => (AlarmKind::JobRefused, other.to_string()),
        };
        self.node.alarms.raise(
            kind,
            Some(&task.dap().name),
            format!("job {} of {}: {cause}", self.id, self.lane),
        );
    }

    fn timeout(&self) -> Duration {
        FIRST_TIMEOUT * (1 << self.failures.min(4))
    }

    fn prober<'a>(&'a self, task: &'a KnownTask) -> Result<Prober<'a>, TransientError> {
        let now = self.node.now().ok_or(TransientError::Starting)?;
        Ok(Prober { node: &self.node, task, now, timeout: self.timeout() })
    }

    /// Marks the job as refused and, unless the Helper `may_have_acted`, takes this attempt's send out of its count.
    /// Applied twice it would take another's, so it is proposed once, and never after an unknown outcome.
    async fn note_refusal(&self, may_have_acted: bool) -> Result<(), TransientError> {
        self.node.propose(self.lane, &NoteRefusal { id: self.id, may_have_acted }).await
    }

    /// Whether the job is open, and the Helper cannot have counted it.
    async fn is_surely_uncounted(&self) -> Result<bool, TransientError> {
        Ok(self.open_job().await?.is_some_and(|job| job.sends_in_doubt == 0))
    }

    async fn halve(&self, even_in_doubt: bool) -> Result<bool, TransientError> {
        let halves = [(); 2].map(|()| JobId(self.node.env.platform.random()));
        self.node.propose(self.lane, &SplitJob { id: self.id, halves, even_in_doubt }).await
    }

    /// Returns whether the Helper has accepted a job of the task, in any lane, since this one's first refusal.
    async fn note_invalid(&self) -> Result<bool, TransientError> {
        let accepted = self.jobs_answered().await?;
        self.node.propose(self.lane, &NoteInvalid { id: self.id, accepted }).await
    }

    /// How many jobs of the task the Helper has answered, over all lanes.
    async fn jobs_answered(&self) -> Result<u64, TransientError> {
        let lanes = Vec::from_iter(self.node.refresh().await?.metadata.placement.lanes());
        let query = ReadAccepted(self.task);
        let counts = try_join_all(lanes.into_iter().map(|lane| self.node.read(lane, &query))).await?;
        Ok(counts.into_iter().sum())
    }
}

/// A job that has been sent.
struct Delivery<'a> {
    attempt: &'a Attempt,
    task: &'a KnownTask,
    contact: Arc<Contact>,
    call: &'a Call<'a>,
    /// The address that the outcome came from.
    address: &'a str,
    /// When it was sent, no request of its size was known to get through.
    is_oversize: bool,
    prepared: Prepared,
}

impl Delivery<'_> {
    async fn conclude(self, called: Called, was_invalid: bool) -> Result<(), Failure> {
        let Called { outcome, may_have_acted, connection_failed } = called;
        let error = match outcome {
            Ok(response) => return self.judge(response).await,
            Err(error) => error,
        };
        if error.is_invalid_body() {
            return self.narrow_down(error, may_have_acted, was_invalid).await;
        }
        let is_oversize = self.is_oversize;
        if matches!(error, PeerError::Refused(_)) || !may_have_acted || connection_failed && is_oversize {
            self.attempt.note_refusal(may_have_acted).await?;
        }
        if error.is_too_large() {
            return self.shrink(error).await;
        }
        if connection_failed && may_have_acted && is_oversize {
            return Err(Failure::TooLargeInDoubt(error));
        }
        if connection_failed {
            self.contact.forget();
        }
        Err(error.into())
    }

    async fn judge(self, response: Response<Bytes>) -> Result<(), Failure> {
        let (node, Prepared { leading, sent, filler, .. }) = (&self.attempt.node, &self.prepared);
        let (verdicts, faults) = reply::read(self.task.dap().draft, leading, sent, *filler, response.body())?;
        self.contact.compare_clocks(node, test_job::helper_time(response.headers()));
        self.contact.body_limit.note_answered(self.call.body.len());
        if faults > 0 {
            if self.attempt.failures < FAILURES_BEFORE_BELIEF
                || !self.is_always_answered(response.body()).await
            {
                return Err(Failure::WrongReply(faults));
            }
            let detail = format!(
                "job {}: {faults} answers cannot be right, so the batch may not match",
                self.attempt.id
            );
            node.alarms.raise(AlarmKind::HelperDisagrees, Some(&self.task.dap().name), detail);
        }
        if verdicts.rejected.len() > verdicts.accepted.len() {
            self.contact.doubt();
        }
        self.settle(verdicts, true).await
    }

    async fn is_always_answered(&self, body: &Bytes) -> bool {
        for wait in CONFIRMING_WAITS_SECS {
            sleep(Duration::from_secs(wait)).await;
            if !self.send_again().await.outcome.is_ok_and(|again| again.body() == body) {
                return false;
            }
        }
        true
    }

    /// The Helper calls the body invalid. That is final if it is about the job's own bytes, but a proxy that damages
    /// bodies causes the same answer. So only a split of a job that is not in doubt, which risks nothing, is immediate.
    async fn narrow_down(
        self,
        refusal: PeerError,
        may_have_acted: bool,
        was_invalid: bool,
    ) -> Result<(), Failure> {
        let attempt = self.attempt;
        let is_alone = self.prepared.sent.len() == 1;
        let others_pass = (is_alone || !was_invalid) && attempt.note_invalid().await?;
        let Some(job) = attempt.open_job().await? else { return Ok(()) };
        let is_in_doubt = may_have_acted || job.sends_in_doubt > 1;
        let waits = match (is_alone, is_in_doubt) {
            (true, _) if !others_pass => {
                attempt.note_refusal(may_have_acted).await?;
                return Err(refusal.into());
            }
            (_, true) => &CONFIRMING_WAITS_SECS[..],
            (true, false) => &CONFIRMING_WAITS_SECS[..1],
            (false, false) => &[],
        };
        let mut may_have_acted = may_have_acted;
        for &wait in waits {
            sleep(Duration::from_secs(wait)).await;
            if !self.test_passes(self.call.body.len()).await? {
                attempt.note_refusal(may_have_acted).await?;
                return Err(refusal.into());
            }
            let again = self.send_again().await;
            may_have_acted |= again.may_have_acted;
            match again.outcome {
                Ok(response) => return self.judge(response).await,
                Err(error) if error.is_invalid_body() => {}
                Err(error) => {
                    attempt.note_refusal(may_have_acted).await?;
                    return Err(error.into());
                }
            }
        }
        if is_alone {
            return self.reject_alone(Reason::InvalidMessage).await;
        }
        attempt.note_refusal(may_have_acted).await?;
        attempt.halve(is_in_doubt).await?;
        Ok(())
    }

    /// The job got a 413. It is halved, if smaller requests pass and the Helper cannot have counted it.
    async fn shrink(self, refusal: PeerError) -> Result<(), Failure> {
        let attempt = self.attempt;
        if !self.test_passes(0).await? {
            return Err(refusal.into());
        }
        let limit = &self.contact.body_limit;
        limit.note_too_large(self.call.body.len(), refusal.clone());
        if self.prepared.sent.len() > 1 {
            return attempt.halve(false).await?.then_some(()).ok_or(Failure::TooLargeInDoubt(refusal));
        }
        // A test job holds one report of the usual length. So this report has been padded, and would block its batch.
        if attempt.note_invalid().await?
            && attempt.is_surely_uncounted().await?
            && self.is_longer_than_usual().await?
            && self.test_is_too_large().await?
        {
            return self.reject_alone(Reason::ReportDropped).await;
        }
        Err(refusal.into())
    }

    async fn is_longer_than_usual(&self) -> Result<bool, Failure> {
        let usual =
            self.contact.finding(&self.attempt.node, self.attempt.prober(self.task)?).await?.report_bytes;
        Ok(self.call.body.len() > dap::job::encode_request(self.task.dap().draft, &[]).len() + usual)
    }

    /// Whether a test job of this one's size gets a 413 too, at every address.
    async fn test_is_too_large(&self) -> Result<bool, TransientError> {
        let prober = self.attempt.prober(self.task)?;
        for base in addresses_of(self.task) {
            if !prober
                .send_padded(base, self.call.body.len())
                .await
                .outcome
                .is_err_and(|error| error.is_too_large())
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a test job of at least `bytes` is answered at the address that refused this job.
    async fn test_passes(&self, bytes: usize) -> Result<bool, TransientError> {
        Ok(self.attempt.prober(self.task)?.send_padded(self.address, bytes).await.outcome.is_ok())
    }

    /// Repeats the request. It needs no count of its own, since this attempt has not yet taken its count back.
    async fn send_again(&self) -> Called {
        self.call.send_to(&self.attempt.node, self.address, Purpose::Real).await
    }

    async fn reject_alone(self, reason: Reason) -> Result<(), Failure> {
        let rejected = vec![(self.prepared.sent[0].0, reason)];
        self.settle(Verdicts { accepted: Vec::new(), rejected }, false).await
    }

    async fn settle(self, verdicts: Verdicts, answered: bool) -> Result<(), Failure> {
        let Self { attempt, prepared, task, .. } = self;
        let (id, bytes) = (attempt.id, verdicts.accepted.len() * task.verifier.work());
        let outcome = attempt.node.add_up(bytes, move || prepared.outcome(id, verdicts, answered)).await;
        attempt.settle(outcome).await
    }
}
