//! Drives one batch, once it has enough reports, to its stored result. It runs on control's leader.
//!
//! The order is: seal in control, seal in every lane, drain, add up, get the Helper's share, store the result.
//! Each step can be repeated, and none deletes anything.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use dap::{
    Ciphertext, Interval, Media, Problem, ProblemType, Role,
    collect::{Collection, ShareRequest},
};
use http::Method;
use state::{
    Capability, GroupId, TaskKey,
    aggregates::{Gone, Sums},
    control::{AskHelper, Batch, BatchError, Fail, Finish, Finished, KeepShare, ReadBatch, Seal},
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use super::{
    answers::{Answers, Next, is_borne_out},
    census::Censuses,
};
use crate::{
    core::{Core, alarms::AlarmKind, metadata::KnownTask},
    error::TransientError,
    failure_watch::FailureWatch,
    leader::peer::{
        client::{Call, HelperClient, PeerError, Receipt},
        prober::{Finding, Prober},
    },
    settings::FULL_RATE_POLLERS,
    share::{encrypt_share, read_sums, spread_seals},
    vouching::Inquiry,
};

/// How many of one task's batches may be on their way to the Helper's share at once.
const BATCHES_AT_ONCE: usize = 32;
/// A batch that has waited this long for the Helper makes way for the next, and counts as a retry from then on.
const FIRST_TRY_TIMEOUT: Duration = Duration::from_secs(2);
/// How many more may be trying again after the Helper has failed them, or kept them waiting.
const RETRIES_AT_ONCE: usize = 8;
/// A retry that fails keeps its place for this long, which limits a task to 32 failed retries a second.
const RETRY_SPACING: Duration = Duration::from_millis(250);
/// The wait before a Helper is asked for its share again, if it was unavailable or its answer is not yet believed.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How much longer than its plaintext the Helper's encrypted share may be.
const SHARE_SLACK_BYTES: usize = 4096;
/// How long each of the Helper's addresses has to give its share, at first. That time doubles whenever it runs out, since
/// a Helper or its link may always take longer.
const FIRST_SHARE_TIMEOUT: Duration = Duration::from_secs(20);
/// From this long on, it doubles only if the Helper still gives its keys, so that an outage does not lengthen it further.
/// splitsum's Helper only reads stored sums, so there that holds from the start.
const LONG_SHARE_TIMEOUT: Duration = Duration::from_secs(640);
/// A long request may have been lost. So after each such time another is made beside it, with the first timeout. That
/// costs a Helper that vouches little, so there the gap is only as long as that timeout.
const ASK_BESIDE_EVERY: Duration = Duration::from_secs(90);
/// The wait before a Helper that has refused the batch is asked again.
const ASK_REFUSED_AFTER: Duration = Duration::from_secs(10);
/// How many copies of the share one step may fetch.
const FETCHES_IN_A_ROW: usize = 3;

/// The time until the next look at something that has been awaited `since`. The longer the wait, the rarer the looks.
pub(super) fn wait_since(core: &Core, since: Instant) -> Duration {
    let wait = (since.elapsed() / 8).clamp(Duration::from_millis(50), Duration::from_secs(2));
    // A look reads every lane.
    core.spaced(wait, FULL_RATE_POLLERS)
}

/// What one task's drivers share. A batch that waits for the Helper holds nothing that another task needs, and one
/// that the Helper has failed holds nothing that the task's other batches need (bulkheads).
pub(super) struct Limits {
    batches: Semaphore,
    retries: Semaphore,
    /// Shared with all other tasks, and never held while the Helper is asked.
    lane_steps: Arc<Semaphore>,
}

impl Limits {
    pub(super) fn new(lane_steps: Arc<Semaphore>) -> Self {
        Self {
            batches: Semaphore::new(BATCHES_AT_ONCE),
            retries: Semaphore::new(RETRIES_AT_ONCE),
            lane_steps,
        }
    }
}

/// How far a step got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// Control or a lane is not ready, so the next step starts over.
    Stalled,
    /// The batch is sealed, and some of its reports are still pending.
    Draining,
    /// The Helper gave no share, or could not be asked. The next step comes after this long.
    HelperFailed(Duration),
    Finished,
}

/// What all of a node's batch drivers and watchers share.
pub(crate) struct BatchContext {
    pub core: Arc<Core>,
    pub censuses: Arc<Censuses>,
    pub helper: Arc<HelperClient>,
}

/// Takes one interval from enough reports to a stored result.
pub(super) struct BatchDriver {
    context: Arc<BatchContext>,
    task: TaskKey,
    interval: Interval,
    /// The count that justifies the seal, unless the batch was found sealed.
    aggregated: Option<u64>,
    /// The batch's lanes, once each has applied the seal.
    lanes: Option<Vec<GroupId>>,
    /// When the present wait began. The longer it has lasted, the less often the driver looks.
    since: Instant,
    /// Whether control knows that the Helper is being asked.
    is_asked: bool,
    /// A test has shown that the Helper is not splitsum.
    has_other_software: bool,
    answers: Answers,
    /// How long each of the Helper's addresses has to give its share.
    share_timeout: Duration,
    /// The task's name, once this driver has raised an alarm for it.
    alarm: Option<String>,
}

impl Drop for BatchDriver {
    /// The batch has a result or has expired, or control's next leader drives it.
    fn drop(&mut self) {
        if let Some(name) = &self.alarm {
            self.context.core.alarms.clear(AlarmKind::BatchRefused, Some(name));
        }
    }
}

impl BatchDriver {
    pub(super) fn new(
        context: Arc<BatchContext>,
        task: TaskKey,
        interval: Interval,
        aggregated: Option<u64>,
    ) -> Self {
        Self {
            context,
            task,
            interval,
            aggregated,
            lanes: None,
            since: Instant::now(),
            is_asked: false,
            has_other_software: false,
            answers: Answers::default(),
            share_timeout: FIRST_SHARE_TIMEOUT,
            alarm: None,
        }
    }

    pub(super) async fn run(mut self, limits: Arc<Limits>) {
        let mut failures =
            FailureWatch::new(&self.context.core, format!("collect a batch of task {}", self.task.0));
        let mut last = Step::Stalled;
        loop {
            last = failures.note(self.step(last, &limits).await).unwrap_or(last);
            let at_least = match last {
                Step::Finished => return,
                Step::HelperFailed(wait) => wait,
                Step::Stalled | Step::Draining => Duration::ZERO,
            };
            sleep(wait_since(&self.context.core, self.since).max(at_least)).await;
        }
    }

    /// Takes the batch as far as it can go now, given how far the `last` step got.
    async fn step(&mut self, last: Step, limits: &Limits) -> Result<Step, TransientError> {
        // All of a task's draining batches share one census, where each would read sums of its own.
        if last == Step::Draining
            && self.context.censuses.take(self.task, &[self.interval]).await?.fill(self.interval).pending > 0
        {
            return Ok(Step::Draining);
        }
        let is_retry = matches!(last, Step::HelperFailed(_));
        let place = if is_retry { &limits.retries } else { &limits.batches }.acquire().await;
        let lane_step = limits.lane_steps.acquire().await;
        if self.lanes.is_none() {
            self.lanes = self.seal().await?;
        }
        let Some(lanes) = &self.lanes else { return Ok(Step::Stalled) };
        let sums = match read_sums(&self.context.core, lanes, self.task, self.interval).await? {
            Ok(sums) if !sums.may_change => sums,
            Ok(_) => return Ok(Step::Draining),
            Err(Gone) => return self.fail_if_forgotten().await,
        };
        drop(lane_step);
        if let Some(wait) = self.withhold_if_risky().await? {
            return Ok(Step::HelperFailed(wait));
        }
        if !self.may_ask_helper().await? {
            return Ok(Step::Stalled);
        }
        let task = self.context.core.task(self.task).await?;
        let mut finish = pin!(self.finish(&task, sums));
        let _place = if is_retry {
            place.ok()
        } else if let Ok(step) = timeout(FIRST_TRY_TIMEOUT, &mut finish).await {
            return step;
        } else {
            drop(place);
            // Asking for a share can be repeated, so a request that finds no place is dropped and queues for one.
            let Ok(place) = limits.retries.try_acquire() else {
                return Ok(Step::HelperFailed(Duration::ZERO));
            };
            Some(place)
        };
        let step = finish.await?;
        if step != Step::Finished {
            sleep(RETRY_SPACING).await;
        }
        Ok(step)
    }

    /// Seals the batch in control and in its lanes.
    async fn seal(&mut self) -> Result<Option<Vec<GroupId>>, TransientError> {
        let core = &self.context.core;
        let task = self.task;
        let interval = self.interval;
        let mut batch = core.read(GroupId::CONTROL, &ReadBatch { task, interval }).await?;
        if let (Ok(None), Some(aggregated)) = (&batch, self.aggregated) {
            let (_, now) = core.metadata_and_time()?;
            core.propose(GroupId::CONTROL, &Seal { task, interval, aggregated, now }).await?;
            batch = core.read(GroupId::CONTROL, &ReadBatch { task, interval }).await?;
        }
        self.is_asked |= matches!(batch, Ok(Some(Batch::Asked { .. })));
        if let Ok(Some(Batch::Asked { share: Some(share), .. })) = &batch
            && !self.answers.has_copy()
        {
            self.answers.note_share(share.clone());
        }
        let Ok(Some(Batch::Sealed { lanes, .. } | Batch::Asked { lanes, .. })) = batch else {
            return Ok(None);
        };
        spread_seals(core, &lanes, task).await?;
        self.since = Instant::now();
        Ok(Some(lanes))
    }

    /// Fails a batch that a lane knows as collected or expired, if control still waits for it. Lanes only follow control, so that
    /// has then been recovered. Otherwise the batch has just got a result or expired, and this driver is about to be stopped.
    async fn fail_if_forgotten(&mut self) -> Result<Step, TransientError> {
        let (core, task, interval) = (&self.context.core, self.task, self.interval);
        let batch = core.read(GroupId::CONTROL, &ReadBatch { task, interval }).await?;
        if !matches!(batch, Ok(Some(Batch::Sealed { .. } | Batch::Asked { .. }))) {
            return Ok(Step::Draining);
        }
        let (known, cause) = (core.task(task).await?, BatchError::Forgotten);
        self.raise_alarm(&known, cause);
        if self.context.core.can(Capability::LooseEdges) {
            self.context.core.propose(GroupId::CONTROL, &Fail { task, interval, cause }).await?;
        }
        Ok(Step::HelperFailed(ASK_REFUSED_AFTER))
    }

    fn raise_alarm(&mut self, task: &KnownTask, cause: impl std::fmt::Display) {
        let (name, start) = (&task.dap().name, task.dap().start_of(self.interval.start).0);
        let detail = format!("the batch that starts at {start}: {cause}");
        self.context.core.alarms.raise(AlarmKind::BatchRefused, Some(name), detail);
        self.alarm = Some(name.clone());
    }

    /// Fails the batch unasked if the Helper may well hold other reports of some of its buckets, and runs other software. That
    /// closes all of an interval before it compares, so asking would lose the sound buckets too. Returns when to look again.
    async fn withhold_if_risky(&mut self) -> Result<Option<Duration>, TransientError> {
        let (core, interval) = (&self.context.core, self.interval);
        let task = core.task(self.task).await?;
        let is_one_bucket = interval == Interval::of(interval.start);
        if self.is_asked || is_one_bucket || task.partner.is_splitsum() || !core.can(Capability::LooseEdges) {
            return Ok(None);
        }
        let cache = core.refresh().await?;
        let record = cache.metadata.tasks.get(&self.task).ok_or(TransientError::Starting)?;
        let cause = if record.starts_at > Some(task.dap().start_of(interval.start)) {
            BatchError::Expired
        } else if record.spoiled.iter().any(|&bucket| interval.contains(bucket)) {
            BatchError::Mismatch
        } else {
            return Ok(None);
        };
        if !self.has_other_software {
            match self.test_helper(&task).await? {
                Some(finding) if finding.is_of_splitsum() => return Ok(None),
                // A test that is refused leaves the risk, and other software may refuse every one.
                Some(_) => self.has_other_software = true,
                None => return Ok(Some(ASK_AGAIN_AFTER)),
            }
        }
        core.propose(GroupId::CONTROL, &Fail { task: self.task, interval, cause }).await?;
        Ok(Some(ASK_REFUSED_AFTER))
    }

    /// Has control record that the Helper may release the batch from now on. It is false if the batch has been dissolved.
    async fn may_ask_helper(&mut self) -> Result<bool, TransientError> {
        let core = &self.context.core;
        // The raise to format 5 records this of every batch that is sealed by then.
        if !self.is_asked && core.can(Capability::LooseEdges) {
            let ask = AskHelper { task: self.task, interval: self.interval };
            self.is_asked = core.propose(GroupId::CONTROL, &ask).await?;
            return Ok(self.is_asked);
        }
        Ok(true)
    }

    /// Gets the Helper's share of the drained batch, and stores the result in control.
    async fn finish(&mut self, task: &KnownTask, sums: Sums) -> Result<Step, TransientError> {
        let interval = self.interval;
        let request = ShareRequest {
            query: interval,
            batch: interval,
            count: sums.aggregation.count,
            checksum: sums.aggregation.checksum,
        };
        let helper_share = match self.confirmed_share(task, &request).await? {
            Ok(share) => share,
            Err(wait) => return Ok(Step::HelperFailed(wait)),
        };
        let core = &self.context.core;
        let leader_share = encrypt_share(core, task, Role::Leader, interval, &sums).await?;
        let collection = Collection {
            count: request.count,
            span: sums.span.unwrap_or(interval),
            leader_share: Ciphertext::decode(&leader_share).map_err(TransientError::local)?,
            helper_share: Ciphertext::decode(&helper_share).map_err(TransientError::local)?,
        };
        let result = Finished { request, body: collection.encode(task.dap()).into() };
        if core.propose(GroupId::CONTROL, &Finish { task: self.task, result }).await?.is_err() {
            return Ok(Step::Stalled);
        }
        core.metrics.batches_finished.inc();
        Ok(Step::Finished)
    }

    /// The Helper's share, once it is [believed](super::answers). Otherwise how long to wait before asking again.
    async fn confirmed_share(
        &mut self,
        task: &KnownTask,
        request: &ShareRequest,
    ) -> Result<Result<Bytes, Duration>, TransientError> {
        let mut failure = None;
        let can_keep = self.context.core.can(Capability::LooseEdges);
        for _ in 0..FETCHES_IN_A_ROW {
            let asked_at = Instant::now();
            let share = match self.fetch_share(task, request).await {
                Ok(Fetched::Vouched(share)) => return Ok(Ok(share)),
                Ok(Fetched::Bare(share)) => share,
                Err(error) => {
                    if asked_at.elapsed() >= self.share_timeout
                        && (!task.partner.is_splitsum() && self.share_timeout < LONG_SHARE_TIMEOUT
                            || self.context.helper.is_up(task, FIRST_SHARE_TIMEOUT).await)
                    {
                        self.share_timeout *= 2;
                    }
                    failure = Some(error);
                    break;
                }
            };
            let is_first = !self.answers.has_copy();
            if let Some(share) = self.answers.note_share(share.clone()) {
                return Ok(Ok(self.inquire(task, request, false, self.share_timeout).await.unwrap_or(share)));
            }
            if is_first && can_keep {
                let keep = KeepShare { task: self.task, interval: self.interval, share };
                self.context.core.propose_idempotent(GroupId::CONTROL, &keep).await?;
            }
        }
        if let Some(error) =
            failure.as_ref().filter(|_| self.answers.has_copy() && !task.partner.is_splitsum())
        {
            let is_refused = !matches!(error, PeerError::Unavailable { .. });
            // Before format 5 only this driver has the copy, so it does not wait for a refusal to last.
            let next = self.answers.note_no_further_copy(is_refused, Instant::now());
            if let Some(share) =
                self.answers.last_copy().filter(|_| next == Next::Settle || is_refused && !can_keep)
            {
                return Ok(Ok(self.inquire(task, request, false, self.share_timeout).await.unwrap_or(share)));
            }
            if next == Next::TestHelper {
                let finding = self.test_helper(task).await?;
                self.answers.note_test(finding.is_some_and(|it| it.is_of_other_software()));
            }
        }
        let error = failure.unwrap_or_else(|| {
            PeerError::unavailable("its copies of the share differ, so the path damages them")
        });
        self.raise_alarm(task, &error);
        let (core, interval) = (&self.context.core, self.interval);
        let is_vouched = can_keep && matches!(error, PeerError::Expired(_));
        let (PeerError::Refused(problem) | PeerError::Expired(problem), false) =
            (error, self.answers.has_copy())
        else {
            self.answers.note_nothing();
            return Ok(Err(ASK_AGAIN_AFTER));
        };
        let Some(cause) = is_vouched.then_some(BatchError::ExpiredAtHelper).or(batch_error(&problem)) else {
            self.answers.note_nothing();
            return Ok(Err(ASK_REFUSED_AFTER));
        };
        if !self.answers.note_refusal(cause, Instant::now()) && !is_borne_out(task, interval, cause) {
            return Ok(Err(ASK_AGAIN_AFTER));
        }
        core.propose(GroupId::CONTROL, &Fail { task: self.task, interval, cause }).await?;
        Ok(Err(ASK_REFUSED_AFTER))
    }

    /// What a test job shows, unless the Helper is out of reach.
    async fn test_helper(&self, task: &KnownTask) -> Result<Option<Finding>, TransientError> {
        let (client, (_, now)) = (&*self.context.helper, self.context.core.metadata_and_time()?);
        let prober = Prober { client, task, now, timeout: self.share_timeout, is_patient: true };
        let (called, _) = client.at_any_address(task, |base| prober.examine(base)).await;
        Ok(called.outcome.ok())
    }

    /// One copy of the share, from a request that has all the time that it may need, or from a brief one beside it.
    async fn fetch_share(&self, task: &KnownTask, request: &ShareRequest) -> Result<Fetched, PeerError> {
        let beside = async {
            loop {
                sleep(if task.partner.is_splitsum() { FIRST_SHARE_TIMEOUT } else { ASK_BESIDE_EVERY }).await;
                let outcome = self.fetch_within(task, request, FIRST_SHARE_TIMEOUT, false).await;
                if let Ok(_) | Err(PeerError::Expired(_)) = outcome {
                    return outcome;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = self.fetch_within(task, request, self.share_timeout, true) => outcome,
            outcome = beside => outcome,
        }
    }

    /// A Helper that is known to vouch, or that has given a receipt, must vouch for the copy.
    async fn fetch_within(
        &self,
        task: &KnownTask,
        request: &ShareRequest,
        timeout: Duration,
        is_patient: bool,
    ) -> Result<Fetched, PeerError> {
        let call = Call {
            task,
            method: Method::POST,
            resource: "aggregate_shares".into(),
            media: Media::ShareRequest,
            body: request.encode(task.dap()).into(),
            timeout,
            is_patient,
            vouches: task.partner.is_splitsum(),
        };
        let reply = call.send(&self.context.helper).await?;
        match reply.extensions().get() {
            Some(Receipt::Right) => checked(task, reply.into_body()).map(Fetched::Vouched),
            None if !task.partner.is_splitsum() => checked(task, reply.into_body()).map(Fetched::Bare),
            Some(Receipt::Wrong) | None => self.inquire(task, request, true, timeout).await.map(Fetched::Vouched).map_err(|error| {
                PeerError::unavailable(format!(
                    "its share has no valid receipt, and an inquiry fails: {error}. Mend the proxy before the Helper or, \
                     if other software has taken the Helper's place, run `task link`"
                ))
            }),
        }
    }

    /// The share, as the answer to an inquiry. That proves itself, so it is tried before any other copy is stored.
    async fn inquire(
        &self,
        task: &KnownTask,
        request: &ShareRequest,
        is_splitsum: bool,
        timeout: Duration,
    ) -> Result<Bytes, PeerError> {
        let inquiry = Inquiry::Share(request.encode(task.dap()).into());
        checked(task, self.context.helper.inquire_anywhere(task, &inquiry, is_splitsum, timeout).await?)
    }
}

/// A well-formed copy of the Helper's share.
enum Fetched {
    /// The Helper has [vouched](crate::vouching) for it.
    Vouched(Bytes),
    /// It may have been damaged on its way.
    Bare(Bytes),
}

/// The share, unless it cannot be one of this task's.
fn checked(task: &KnownTask, share: Bytes) -> Result<Bytes, PeerError> {
    // Control keeps the share for good, so the Helper does not get to choose its size.
    if share.len() > task.verifier.work() + SHARE_SLACK_BYTES {
        return Err(PeerError::unavailable("the share is too long for the task"));
    }
    if Ciphertext::decode(&share).map_err(PeerError::unavailable)?.config_id != task.settings.collector.id {
        return Err(PeerError::unavailable("the share is not for the collector's key"));
    }
    Ok(share)
}

/// A refusal that is about the batch, and so is the collector's business too.
fn batch_error(problem: &Problem) -> Option<BatchError> {
    let errors = [
        (ProblemType::BatchMismatch, BatchError::Mismatch),
        (ProblemType::InvalidBatchSize, BatchError::TooSmall),
        (ProblemType::BatchOverlap, BatchError::Overlap),
        (ProblemType::BatchInvalid, BatchError::Expired),
    ];
    errors.into_iter().find(|(kind, _)| problem.is(*kind)).map(|(_, error)| error)
}
