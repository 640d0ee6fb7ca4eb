//! Drives one batch, once it has enough reports, to its stored result. It runs on control's leader.
//!
//! The order is: seal in control, seal in every lane, drain, add up, get the Helper's share, store the result.
//! Each step can be repeated, and none deletes anything.

use std::{
    pin::pin,
    sync::{Arc, atomic::AtomicU32},
    time::Duration,
};

use dap::{
    Ciphertext, Interval, Role,
    collect::{Collection, ShareRequest},
};
use state::{
    Capability, GroupId, TaskKey,
    aggregates::{Gone, Sums},
    control::{AskHelper, Batch, BatchError, Fail, Finish, Finished, GiveUp, ReadBatch, ResultBody, Seal},
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    admission::{Admission, TaskPlaces},
    answers::{ASK_AGAIN_AFTER, ASK_REFUSED_AFTER, Refusals, is_borne_out, may_show_difference},
    census::Censuses,
    comparison::{look_at_short, lose_differing},
    helper_share::{NoShare, ShareFetcher, Source},
    offsets::Offsets,
    share_waves::ShareWaves,
};
use crate::{
    core::{Core, alarms::AlarmKind, metadata::KnownTask},
    error::TransientError,
    failure_watch::FailureWatch,
    leader::Prober,
    leader::peer::client::{HelperClient, PeerError},
    settings::FULL_RATE_POLLERS,
    share::{NamedRequest, encrypt_share, read_sums},
};

/// How long the Helper has to give its status.
const STATUS_TIMEOUT: Duration = Duration::from_secs(30);
/// A batch that has waited this long for the Helper makes way for the next, and counts as a retry from then on.
const FIRST_TRY_TIMEOUT: Duration = Duration::from_secs(2);
/// A retry that fails keeps its place for this long, which limits a task to 32 failed retries a second.
const RETRY_SPACING: Duration = Duration::from_millis(250);

/// Why a batch waits for format 8. A node of 0.7.0 could not read its result with the mark, and without that it would look complete.
const CANNOT_MARK: &str = "the Helper says that it may lack reports, and this cluster can mark a result so only from format 8 on. \
                           Finish the upgrade, and lift any hold on the format";

/// The time until the next look at something that has been awaited `since`. The longer the wait, the rarer the looks.
pub(super) fn wait_since(core: &Core, since: Instant) -> Duration {
    let wait = (since.elapsed() / 8).clamp(Duration::from_millis(50), Duration::from_secs(2));
    // A look reads every lane.
    core.spaced(wait, FULL_RATE_POLLERS)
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
    /// How many intervals of all tasks are pending.
    pub(super) pending: AtomicU32,
    shares: ShareWaves,
    admission: Admission,
}

impl BatchContext {
    pub(crate) fn new(helper: Arc<HelperClient>, censuses: Arc<Censuses>) -> Self {
        let (core, shares) = (helper.core.clone(), ShareWaves::new(&helper));
        Self { core, censuses, helper, pending: AtomicU32::new(0), shares, admission: Admission::new() }
    }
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
    fetcher: ShareFetcher,
    /// Once the fetcher has a copy of the share, the likely one is that of the copy.
    offsets: Offsets,
    refusals: Refusals,
    /// The task, once this driver has raised an alarm for it.
    alarm: Option<TaskKey>,
    /// Whether the last request for the share met an outage, which is part of that Helper's one alarm.
    has_outage: bool,
}

impl Drop for BatchDriver {
    /// The batch has a result or has expired, or control's next leader drives it.
    fn drop(&mut self) {
        self.end_outage();
        if let Some(task) = self.alarm {
            self.context.core.clear_alarm(AlarmKind::BatchRefused, task);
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
            fetcher: ShareFetcher::new(),
            offsets: Offsets::default(),
            refusals: Refusals::default(),
            alarm: None,
            has_outage: false,
        }
    }

    pub(super) async fn run(mut self, places: Arc<TaskPlaces>) {
        let mut failures =
            FailureWatch::new(&self.context.core, format!("collect a batch of task {}", self.task.0));
        let mut last = Step::Stalled;
        loop {
            last = failures.note(self.step(last, &places).await).unwrap_or(last);
            let at_least = match last {
                Step::Finished => return,
                Step::HelperFailed(wait) => wait,
                Step::Stalled | Step::Draining => Duration::ZERO,
            };
            sleep(wait_since(&self.context.core, self.since).max(at_least)).await;
        }
    }

    /// Takes the batch as far as it can go now, given how far the `last` step got.
    async fn step(&mut self, last: Step, places: &TaskPlaces) -> Result<Step, TransientError> {
        // All of a task's draining batches share one census, where each would read sums of its own.
        if last == Step::Draining
            && self.context.censuses.take(self.task, &[self.interval]).await?.fill(self.interval).pending > 0
        {
            return Ok(Step::Draining);
        }
        let is_retry = matches!(last, Step::HelperFailed(_));
        let context = self.context.clone();
        let task = context.core.task(self.task).await?;
        let (place, lane_step) = context.admission.enter(&task, places, is_retry).await;
        let size = task.dap().options.batch_size;
        if self.lanes.is_none() {
            self.lanes = self.seal().await?;
        }
        let Some(lanes) = &self.lanes else { return Ok(Step::Stalled) };
        let sums = match read_sums(&self.context.core, lanes, self.task, self.interval).await? {
            Ok(sums) if sums.may_change => return Ok(Step::Draining),
            Ok(sums) if size.is_none_or(|size| size == sums.aggregation.count) => sums,
            Ok(_) | Err(Gone) => return self.fail_if_forgotten().await,
        };
        drop(lane_step);
        if sums.aggregation.count < task.dap().min_batch_size {
            return self.dissolve_short().await;
        }
        if size.is_some() {
            crate::backups::check_dates(&self.context.core, &task, &sums)?;
        }
        if let Some(wait) = self.withhold_if_risky().await? {
            return Ok(Step::HelperFailed(wait));
        }
        if !self.may_ask_helper().await? {
            return Ok(Step::Stalled);
        }
        let task = self.context.core.task(self.task).await?;
        if self.crosses_forgotten_move(&task) {
            let fail = Fail { task: self.task, interval: self.interval, cause: BatchError::Mismatch };
            self.context.core.propose(GroupId::CONTROL, &fail).await?;
            return Ok(Step::HelperFailed(ASK_REFUSED_AFTER));
        }
        let mut finish = pin!(self.finish(&task, sums));
        let _place = if is_retry {
            place
        } else if let Ok(step) = timeout(FIRST_TRY_TIMEOUT, &mut finish).await {
            return step;
        } else {
            drop(place);
            // Asking for a share can be repeated, so a request that finds no place is dropped and queues for one.
            let Some(place) = places.try_retry() else {
                return Ok(Step::HelperFailed(Duration::ZERO));
            };
            place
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
        // 0.5.0 keeps a first copy while it waits for a second, which may never come.
        if let Ok(Some(Batch::Asked { share: Some(share), .. })) = &batch
            && !core.task(task).await?.partner.is_splitsum()
        {
            self.fetcher.copy.get_or_insert(ResultBody::complete(share.clone()));
        }
        let Ok(Some(Batch::Sealed { lanes, .. } | Batch::Asked { lanes, .. })) = batch else {
            return Ok(None);
        };
        core.spread_seals(&lanes, task).await?;
        self.since = Instant::now();
        Ok(Some(lanes))
    }

    /// Fails a batch that a lane knows as collected or expired, if control still waits for it. Lanes only follow control, so that
    /// has then been recovered. Otherwise the batch has just got a result or expired, and this driver is about to be stopped.
    /// A selected batch of the wrong size fails alike, since `recover` has then lost entries of control or of a lane.
    async fn fail_if_forgotten(&mut self) -> Result<Step, TransientError> {
        let (core, task, interval) = (&self.context.core, self.task, self.interval);
        let batch = core.read(GroupId::CONTROL, &ReadBatch { task, interval }).await?;
        if !matches!(batch, Ok(Some(Batch::Sealed { .. } | Batch::Asked { .. }))) {
            return Ok(Step::Draining);
        }
        let (known, cause) = (core.task(task).await?, BatchError::Forgotten);
        self.raise_alarm(&known, cause);
        self.context.core.propose(GroupId::CONTROL, &Fail { task, interval, cause }).await?;
        Ok(Step::HelperFailed(ASK_REFUSED_AFTER))
    }

    /// Gives up a batch that a rollback has taken below the minimum since its seal. Unless they are lost, its buckets can join others.
    async fn dissolve_short(&self) -> Result<Step, TransientError> {
        let (core, task, interval) = (&self.context.core, self.task, self.interval);
        if !look_at_short(self.context.helper.clone(), task, interval).await {
            core.propose(GroupId::CONTROL, &Fail { task, interval, cause: BatchError::TooSmall }).await?;
            core.propose(GroupId::CONTROL, &GiveUp { task, intervals: vec![interval] }).await?;
        }
        // This driver is about to be stopped, unless the batch is asked for again first.
        Ok(Step::HelperFailed(ASK_REFUSED_AFTER))
    }

    fn raise_alarm(&mut self, task: &KnownTask, cause: impl std::fmt::Display) {
        let detail = match self.interval.start.batch() {
            Some(number) => format!("batch {}: {cause}", number.0),
            None => {
                format!("the batch that starts at {}: {cause}", task.dap().start_of(self.interval.start).0)
            }
        };
        self.context.core.raise_alarm(AlarmKind::BatchRefused, task.key, detail);
        self.alarm = Some(task.key);
    }

    fn outage_source(&self) -> String {
        format!("{:?} {:?}", self.task, self.interval)
    }

    fn end_outage(&mut self) {
        if std::mem::take(&mut self.has_outage) {
            self.context.core.alarms.clear_for(AlarmKind::HelperUnavailable, None, &self.outage_source());
        }
    }

    fn report(&mut self, task: &KnownTask, error: &NoShare) {
        if let NoShare::Peer(PeerError::Unavailable { trouble, .. }) = error {
            let (url, source) = (Some(&*task.dap().helper_url), self.outage_source());
            let detail = format!("the Helper gives no share of a batch of {}: {error}", task.dap().name);
            self.context.core.alarms.raise_with(
                url,
                (AlarmKind::HelperUnavailable, *trouble),
                None,
                &source,
                detail,
            );
            self.has_outage = true;
        } else {
            self.end_outage();
            self.raise_alarm(task, error);
        }
    }

    /// Fails the batch unasked if the Helper may well hold other reports of some of its buckets, and runs other software. That
    /// closes all of an interval before it compares, so asking would lose the sound buckets too. Returns when to look again.
    async fn withhold_if_risky(&self) -> Result<Option<Duration>, TransientError> {
        let (core, interval) = (&self.context.core, self.interval);
        let task = core.task(self.task).await?;
        let is_one_bucket = interval == Interval::of(interval.start);
        if self.is_asked || is_one_bucket || task.partner.is_splitsum() {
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
        core.propose(GroupId::CONTROL, &Fail { task: self.task, interval, cause }).await?;
        Ok(Some(ASK_REFUSED_AFTER))
    }

    /// Whether the batch crosses the edge of a move that a restored Helper has forgotten. That would not refuse it as it should, but
    /// close the next Leader's buckets.
    fn crosses_forgotten_move(&self, task: &KnownTask) -> bool {
        let edge = self.context.core.cache().and_then(|cache| cache.metadata.forgotten_departure(self.task));
        let (dap, Interval { start, end }) = (task.dap(), self.interval);
        !dap.is_leader_selected()
            && edge.is_some_and(|edge| dap.start_of(start) < edge && edge < dap.start_of(end))
    }

    /// Has control record that the Helper may release the batch from now on. It is false if the batch has been dissolved.
    async fn may_ask_helper(&mut self) -> Result<bool, TransientError> {
        let core = &self.context.core;
        if !self.is_asked {
            let (client, task) = (&*self.context.helper, &*core.task(self.task).await?);
            let (now, timeout) = (core.time_bounds()?.now, STATUS_TIMEOUT);
            Prober { client, task, now, timeout, is_patient: true }.check_not_restored().await?;
            let ask = AskHelper { task: self.task, interval: self.interval };
            self.is_asked = core.propose(GroupId::CONTROL, &ask).await?;
        }
        Ok(self.is_asked)
    }

    /// Gets the Helper's share of the drained batch, and stores the result in control.
    async fn finish(&mut self, task: &KnownTask, mut sums: Sums) -> Result<Step, TransientError> {
        let interval = self.interval;
        let request = ShareRequest {
            query: interval,
            batch: interval,
            count: sums.aggregation.count,
            checksum: sums.aggregation.checksum,
        };
        crate::restores::check_sums(&self.context.core, task, &sums).await?;
        let is_incomplete =
            crate::incomplete::is_incomplete(&self.context.core, task, interval, &sums).await?;
        let named = NamedRequest::of(&self.context.core, task, request).await?;
        // A splitsum Helper has such a report only if it was once taken for other software, and then refuses at first.
        if self.fetcher.copy.is_none() && (!task.partner.is_splitsum() || self.alarm.is_some()) {
            self.offsets = Offsets::of(&self.context.core, task, interval).await?;
        }
        let fetched = loop {
            let request = &self.offsets.added_to(&named);
            match self
                .fetcher
                .fetch(&self.context.shares, Source { helper: &self.context.helper, task, request })
                .await
            {
                Err(error) if self.offsets.tries_other(&error) => {}
                outcome => break outcome,
            }
        };
        let fetched = fetched.and_then(|share| {
            match share.is_incomplete && !self.context.core.can(Capability::Format8) {
                true => Err(NoShare::Unfit(CANNOT_MARK.into())),
                false => Ok(share),
            }
        });
        let helper_share = match fetched {
            Ok(share) => share,
            Err(error) => {
                if may_show_difference(task, &error)
                    && lose_differing(&self.context.helper, self.task, interval).await.unwrap_or(false)
                {
                    // This driver is about to be stopped, unless the batch is asked for again first.
                    return Ok(Step::HelperFailed(ASK_AGAIN_AFTER));
                }
                self.report(task, &error);
                let is_final = |cause| is_borne_out(task, interval, cause);
                let (cause, wait) = self.refusals.on(&error, is_final, Instant::now());
                if let Some(cause) = cause {
                    self.context
                        .core
                        .propose(GroupId::CONTROL, &Fail { task: self.task, interval, cause })
                        .await?;
                }
                return Ok(Step::HelperFailed(wait));
            }
        };
        let core = &self.context.core;
        sums.aggregation.cancel(&self.offsets.likely);
        let leader_share = encrypt_share(core, task, Role::Leader, &named.aad(task.dap()), &sums).await?;
        let collection = Collection {
            batch: named.selector.map(|it| it.id),
            count: request.count,
            span: sums.span.map_or(interval, Interval::dated),
            leader_share: Ciphertext::decode(&leader_share).map_err(TransientError::local)?,
            helper_share: Ciphertext::decode(&helper_share.message).map_err(TransientError::local)?,
        };
        let (message, is_incomplete) =
            (collection.encode(task.dap()).into(), is_incomplete || helper_share.is_incomplete);
        let result = Finished { request, body: ResultBody { message, is_incomplete }.encode() };
        if core.propose(GroupId::CONTROL, &Finish { task: self.task, result }).await?.is_err() {
            return Ok(Step::Stalled);
        }
        core.metrics.batches_finished.inc();
        Ok(Step::Finished)
    }
}
