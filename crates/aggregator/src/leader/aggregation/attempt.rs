//! What every step of an attempt at a job shares: the node's resources, the job's commands to its lane, and the
//! ways in which the attempt can fail.

use std::{sync::Arc, time::Duration};

use dap::{Bucket, JobId, Time};
use state::{
    GroupId, TaskKey,
    control::{Phase, Standing},
    lane::{FinishJob, Job, NoteInvalid, NoteRefusal, SplitJob},
};

use super::{
    dates::{DateTests, Hold},
    delivery::{Objection, Wait},
    lane_client::{LaneClient, Replica},
    places::KnownPlaces,
    ration::ResendRation,
    sieve::Sieve,
};
use crate::{
    batching::claims::ClaimBatcher,
    core::{Core, alarms::AlarmKind, metadata::KnownTask},
    error::TransientError,
    leader::peer::{
        client::{HelperClient, PeerError},
        contact::Contacts,
        prober::Prober,
    },
    ledger::jobs_answered,
    limits::{job_memory::JobMemory, memory::Budget, throttle::Throttles, verify::VerifyLimiter},
    readiness::is_at_reserve,
};

/// The time that a quick Helper has to answer. A slow one [gets what it needs](crate::limits::patience).
pub(super) const FIRST_TIMEOUT: Duration = Duration::from_secs(5);

/// What all of a Leader node's aggregation jobs share.
pub(crate) struct JobContext {
    pub core: Arc<Core>,
    pub lanes: LaneClient,
    pub helper: Arc<HelperClient>,
    pub(super) contacts: Arc<Contacts>,
    pub(super) dates: DateTests,
    pub(super) places: KnownPlaces,
    pub(super) sieve: Sieve,
    pub claims: ClaimBatcher,
    pub(super) verify_limiter: VerifyLimiter,
    resends: ResendRation,
    pub(super) memory: JobMemory,
    /// Told of each finished job, so that bulk uploads keep to the pace of aggregation.
    pub(super) throttles: Arc<Throttles>,
}

impl JobContext {
    pub(crate) fn new(core: &Arc<Core>, helper: &Arc<HelperClient>, throttles: &Arc<Throttles>) -> Self {
        let memory = Budget::megabytes(core.settings.jobs_memory_mb);
        Self {
            core: core.clone(),
            lanes: LaneClient::new(core),
            helper: helper.clone(),
            contacts: Arc::new(Contacts::new(helper)),
            dates: DateTests::default(),
            places: KnownPlaces::default(),
            sieve: Sieve::default(),
            claims: ClaimBatcher::new(core, &memory),
            verify_limiter: VerifyLimiter::new(&core.settings),
            resends: ResendRation::default(),
            memory: JobMemory::new(memory),
            throttles: throttles.clone(),
        }
    }

    /// The most memory that one task's jobs may hold, which leaves a quarter to the others.
    pub(super) fn task_memory(&self) -> u64 {
        self.memory.whole.size() / 4 * 3
    }
}

/// One try at one job, on this node.
pub(super) struct Attempt {
    pub core: Arc<Core>,
    pub context: Arc<JobContext>,
    pub lane: GroupId,
    pub task: TaskKey,
    pub id: JobId,
    /// When its oldest report arrived, if the job is new.
    pub waiting_since: Option<Time>,
    /// How many earlier attempts at this job have failed.
    pub failures: u32,
    /// How many of those found its one report refused, while a test job passed.
    pub lone_refusals: u32,
}

impl Attempt {
    /// The job as the lane has it now, unless it is no longer open.
    pub(super) async fn open_job(&self) -> Result<Option<Job>, TransientError> {
        self.context.lanes.open_job(Replica::Current, self.lane, self.id).await
    }

    /// Records the job's outcome in the lane. It is counted first, since this node may never hear of the commit. So the
    /// metrics miss no job, and count one twice only if it is retried.
    pub(super) async fn finish(&self, task: &KnownTask, outcome: FinishJob) -> Result<(), Failure> {
        self.core.metrics.jobs_finished.inc();
        self.core.note_verdicts(self.task, outcome.aggregated(), outcome.rejected());
        if task.dap().is_leader_selected() {
            self.context.sieve.note_outcome(self.task, &outcome);
        }
        let has_verdicts = outcome.aggregated() > 0 || outcome.rejected().next().is_some();
        let outcome = state::Stamped { resets: task.closed.resets(), command: outcome };
        if self.context.lanes.finish_job(self.lane, &outcome).await? && has_verdicts {
            self.context.resends.renew(self.lane, self.task);
            let waited =
                self.waiting_since.zip(self.core.now()).map_or(0, |(since, now)| now.minus(since.0).0);
            self.context.throttles.of(task.owner_key).note_verdicts(waited);
        }
        Ok(())
    }

    /// Fails if the lane is down to its reserve, and the task has used up its [ration](super::ration) of resends.
    pub(super) async fn ration_resend(&self, task: &Arc<KnownTask>) -> Result<(), TransientError> {
        if !is_at_reserve(&self.core, self.lane).await {
            return Ok(());
        }
        // A test is not logged, so an outage that one shows uses up no ration.
        self.context.contacts.of(task).doubt();
        if self.context.resends.take(self.lane, self.task, tokio::time::Instant::now()) {
            return Ok(());
        }
        Err(TransientError::Busy("the disks are down to their reserve, so failing jobs are resent slowly"))
    }

    /// Whether the task has counted nothing, and losing `count` more reports would take its rejections past `most`.
    pub(super) async fn risks_over(
        &self,
        most: u64,
        task: &Arc<KnownTask>,
        count: u64,
    ) -> Result<bool, TransientError> {
        self.context.contacts.of(task).has_only_rejected((most + 1).saturating_sub(count)).await
    }

    /// Raises the alarm that `failure` calls for, if any.
    pub(super) fn raise_alarm(&self, task: &KnownTask, failure: &Failure) {
        let (kind, cause) = match failure {
            Failure::Own(_)
            | Failure::Paused(_)
            | Failure::TooEarly(_)
            | Failure::BeforeStart { .. }
            | Failure::Keyless(_)
            | Failure::Mistyped { .. }
            | Failure::NoPlace
            | Failure::OnTrial => return,
            Failure::Peer(error @ PeerError::Unavailable { .. }) => {
                (AlarmKind::HelperUnavailable, error.to_string())
            }
            Failure::Peer(error) => (AlarmKind::JobRefused, error.to_string()),
            other => (AlarmKind::JobRefused, other.to_string()),
        };
        // Ending such a task does not end its alarm, since its reports still wait.
        let way_out = if task.standing.phase == Phase::Unused {
            ". No report of the task has been sent: if none ever can be, run `splitsum task withdraw`"
        } else if task.closed.has_ended()
            && matches!(failure, Failure::Peer(PeerError::Refused(it)) if it.is(dap::ProblemType::UnrecognizedTask))
        {
            ". If the Helper's operator has deleted the task, these reports can never count: collect what \
             has been released, and run `splitsum task delete --drop-reports`"
        } else {
            ""
        };
        let trouble = if let Failure::Peer(error) = failure { error.trouble() } else { Default::default() };
        self.core.raise_alarm_with(
            (kind, trouble),
            task.key,
            format!("job {} of {}: {cause}{way_out}", self.id, self.lane),
        );
    }

    pub(super) fn timeout(&self) -> Duration {
        self.context.contacts.timeout(self.task, FIRST_TIMEOUT, self.failures)
    }

    pub(super) fn prober<'a>(&'a self, task: &'a KnownTask) -> Result<Prober<'a>, TransientError> {
        let now = self.core.now().ok_or(TransientError::Starting)?;
        Ok(Prober { client: &self.context.helper, task, now, timeout: self.timeout(), is_patient: true })
    }

    /// Marks the job as refused and, unless the Helper `may_have_acted`, takes this attempt's send out of its count.
    /// Applied twice it would take another's, so it is proposed once, and never after an unknown outcome.
    pub(super) async fn note_refusal(&self, may_have_acted: bool) -> Result<(), TransientError> {
        self.core.propose(self.lane, &NoteRefusal { id: self.id, may_have_acted }).await
    }

    /// Replaces the job with two halves. Returns them if the lane agreed, which for a job in doubt takes
    /// `even_in_doubt`.
    pub(super) async fn split(&self, even_in_doubt: bool) -> Result<Option<[JobId; 2]>, TransientError> {
        let halves = [(); 2].map(|()| JobId(self.core.env.platform.random()));
        Ok(self
            .core
            .propose(self.lane, &SplitJob { id: self.id, halves, even_in_doubt })
            .await?
            .then_some(halves))
    }

    /// Notes that the Helper objects to the job's body. Returns whether it has accepted a job of the task, in any
    /// lane, since this one's first refusal.
    pub(super) async fn note_invalid(&self) -> Result<bool, TransientError> {
        let accepted = jobs_answered(&self.core, self.task).await?;
        self.core.propose(self.lane, &NoteInvalid { id: self.id, accepted }).await
    }
}

/// The wait before a job that the Helper refused is sent again.
const RESEND_REFUSED_AFTER: Duration = Duration::from_secs(10);

/// Why an attempt ended with its reports still pending.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Own(#[from] TransientError),
    #[error("the Helper: {0}")]
    Peer(#[from] PeerError),
    #[error("the task is paused: {0}")]
    Paused(String),
    #[error("the Helper would call its reports too early")]
    TooEarly(Hold),
    #[error("its reports are for a key that the Helper has lost")]
    Keyless(super::keyless::Wait),
    #[error("its reports are from before the task starts at the Helper")]
    BeforeStart { latest: Bucket },
    #[error("its reports were made for {made_for}")]
    Mistyped { latest: Bucket, made_for: String, under: Standing },
    #[error("the task is on trial")]
    OnTrial,
    #[error("no batch has a place for its reports")]
    NoPlace,
    /// The Helper works, but this job does not get through.
    #[error("{} ({})", advice(*.0), .1)]
    Stuck(Wait, PeerError),
}

/// Why a job waits, and what ends the wait. The Helper's own words come after this, since an alarm's length is limited.
fn advice(why: Wait) -> &'static str {
    match why {
        Wait::Outage => "it gets no verdicts",
        Wait::Unvouched => {
            "its reply has no valid receipt. Mend the proxy before the Helper or, if other software has taken the \
             Helper's place, run `task link`"
        }
        Wait::FailsAlone => "it keeps failing while test jobs pass, so newer jobs go first. Tell the Helper",
        Wait::WrongReply => {
            "answers in the Helper's reply are missing, extra or impossible. Mend the proxy before the Helper or, if the \
             reply is the Helper's own, run `task settle`"
        }
        Wait::RefusedAlone => {
            "its one report is refused, and is rejected if that lasts while other jobs pass. If none comes, see `task settle`"
        }
        Wait::NoProof(Objection::Invalid) => {
            "it is called invalid, but the Helper may have counted it. Mend the proxy before the Helper or, if the \
             refusal is the Helper's own, run `task settle`"
        }
        Wait::NoProof(Objection::TooLarge) => {
            "it is too large to reach the Helper, which may have counted an earlier send. Have the limit raised or, if \
             the Helper never took the job, run `task settle`"
        }
        Wait::Arrived => {
            "it is refused, but the Helper already has a job with its ID. Mend the proxy before the Helper"
        }
    }
}

impl Failure {
    /// The least time before any job of the task is sent.
    pub(super) fn task_wait(&self) -> Duration {
        match self {
            Self::Peer(PeerError::Unavailable { retry_after: Some(wait), .. }) => *wait,
            _ => Duration::ZERO,
        }
    }

    /// The least time before this job is sent again.
    pub(super) fn job_wait(&self) -> Duration {
        match self {
            Self::Stuck(_, PeerError::Unavailable { retry_after: Some(wait), .. }) => {
                RESEND_REFUSED_AFTER.max(*wait)
            }
            _ if self.is_refusal() => RESEND_REFUSED_AFTER,
            _ => Duration::ZERO,
        }
    }

    /// Whether the same is likely to happen to this job again, while others pass.
    pub(super) fn is_refusal(&self) -> bool {
        matches!(self, Self::Peer(PeerError::Refused(_))) || self.is_jobs_own()
    }

    /// Whether the Helper has been seen to work, so that the task's other jobs need not slow down.
    pub(super) fn is_jobs_own(&self) -> bool {
        matches!(self, Self::Stuck(why, _) if *why != Wait::Unvouched)
    }
}
