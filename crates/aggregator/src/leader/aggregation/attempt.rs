//! What every step of an attempt at a job shares: the node's resources, and the job's commands to its lane.

use std::{sync::Arc, time::Duration};

use dap::{JobId, Time};
use state::{
    GroupId, TaskKey,
    control::Phase,
    lane::{FinishJob, Job, NoteInvalid, NoteRefusal, SplitJob},
};

use super::{
    course::OwnSend,
    dates::DateTests,
    failure::Failure,
    junk::Sieve,
    known_places::KnownPlaces,
    lane_client::{LaneClient, Replica},
    ration::ResendRation,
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

    /// Whether the job is open, and no send of it is in doubt.
    pub(super) async fn is_unsent(&self) -> Result<bool, TransientError> {
        Ok(self.open_job().await?.is_some_and(|job| job.sends_in_doubt == 0))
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

    /// Takes this attempt's send out of the job's count, if it is in it. The send must not have been made.
    pub(super) async fn take_back(&self, own_send: OwnSend) -> Result<(), TransientError> {
        if own_send == OwnSend::Counted { self.note_refusal(false).await } else { Ok(()) }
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
