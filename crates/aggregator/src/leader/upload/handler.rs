//! Admits or refuses each uploaded report, and waits until those that it admits are durable.
//!
//! The Leader's key is tried on each report, since a client may hold another key under the same ID, and can be told only now.
//! Success means that a majority of a lane has synced the report, and that its bucket was open when the lane applied the entry.
//!
//! Every upload takes three steps: it is checked, its reports are submitted, and it is concluded. [`Uploads::upload`] takes
//! them for one request. A server's worker takes them for all the small uploads of a cycle, with no future for each.

use std::{sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use crypto::Verifier;
use dap::{Bucket, Dialect, Malformed, Reason, Report, ReportId, Time};
use smallvec::SmallVec;
use state::{
    BucketState, TaskKey,
    control::{Phase, TaskSettings},
    lane::QueueKey,
    refusals::RefusalReason,
};
use tokio::sync::Semaphore;

use super::{
    refusals::{RefusalCounter, ledger_bucket},
    report_writer::{ReportBuffer, ReportWriteBatcher, Source},
};
use crate::{
    batching::batcher::Receipt,
    core::{
        Core,
        clock::TimeBounds,
        metadata::{KnownTask, MetadataCache},
    },
    error::TransientError,
    limits::{
        throttle::{Throttles, UploadCredit},
        turns::UploadTurns,
    },
    readiness::{Readiness, VERDICT_LASTS, lane_with_room},
};

/// The most that a DAP-18 upload may hold, unless one report of the task is larger.
const BULK_BYTES: usize = 4 << 20;
/// The same in Janus's dialect, whose client does not split an upload that is refused as too long. Other tasks keep the lower
/// limit, since fewer strangers are needed to fill the memory for bodies at this one.
const JANUS_BULK_BYTES: usize = 16 << 20;
/// The longest encapsulated key of any HPKE KEM, which is MLKEM1024-P384's. Every AEAD has the same 16-byte tag.
const MAX_ENCAPSULATED_KEY_BYTES: usize = 1665;
/// Room for an X-Wing key of the Leader's own, and for extensions that only the Helper reads.
/// It holds a token and a post-quantum signature, and still leaves a
/// report of a few kilobytes short enough to be read without a charge to the memory for bodies.
const HELPER_EXTENSIONS_BYTES: usize = 8 << 10;
/// Trying the keys of more reports than this is worth handing over to a compute thread.
const MAX_KEYS_TRIED_IN_PLACE: usize = 16;
/// How long a refusal waits to hear whether its report was taken before.
const LOOK_UP_WITHIN: Duration = Duration::from_secs(2);
/// How long an upload waits for its task to be confirmed. That takes about two seconds once both operators have the task.
const CONFIRMED_WITHIN: Duration = Duration::from_secs(5);
/// How many small uploads may wait so. A task that is never confirmed must not hold many connections, nor much memory.
const MAX_EARLY_UPLOADS: usize = 256;
/// A report that is only a little ahead of cluster time falls due at a multiple of this, so that it shares a job.
const NEAR_DUE_STEP_SECS: u64 = 5;
/// One that is further ahead does so at a multiple of this. An entry is read once for each due time that it holds.
const FAR_DUE_STEP_SECS: u64 = 60;

/// The Leader's `reports` resource.
pub struct Uploads {
    /// Counts refused uploads for the ledger. A server adds those that it refuses before reading any report.
    pub refusals: RefusalCounter,
    core: Arc<Core>,
    writer: ReportWriteBatcher,
    throttles: Arc<Throttles>,
    turns: UploadTurns,
    /// The places of the uploads that wait for their task to be confirmed.
    early: Semaphore,
}

/// What became of the reports of one upload. Every report that was not stored has been counted as refused.
pub enum UploadOutcome {
    /// Every report is durable, except these, which are refused for good. Each has its row in the ledger.
    Decided(Vec<(ReportId, Reason, Bucket)>),
    /// The reports may or may not have been stored, and should be sent again.
    Unknown(TransientError),
}

/// An upload whose reports have each been admitted or refused.
pub struct CheckedUpload {
    /// The task that it is for.
    pub task: TaskKey,
    reports: SmallVec<[CheckedReport; 1]>,
    /// An admitted report may be for an earlier server's key that has the ID of one of ours.
    has_untried_keys: bool,
}

struct CheckedReport {
    id: ReportId,
    /// Its length. The reports follow each other from the start of the body.
    bytes: usize,
    /// The lane's queue that it belongs in. Otherwise why it is refused, and the ledger's row for that.
    fate: Result<QueueKey, (Reason, Bucket)>,
}

impl CheckedUpload {
    /// The admitted reports, each with its queue. `body` must start with the body that was checked.
    pub fn reports<'a>(&'a self, body: &'a [u8]) -> impl Iterator<Item = (QueueKey, &'a [u8])> + Clone {
        assert!(!self.has_untried_keys, "an upload is stored before its keys are tried");
        let cut = |rest: &mut &'a [u8], report: &CheckedReport| {
            Some((report.fate, rest.split_off(..report.bytes)?))
        };
        self.reports.iter().scan(body, cut).filter_map(|(fate, bytes)| Some((fate.ok()?, bytes)))
    }

    /// Refuses the admitted reports that may be for an earlier server's keys and are not for ours, so that their clients fetch
    /// those. Each of the `uploads` must have been checked by `cache`, and comes with bytes that start with its body.
    ///
    /// Key exchanges are much cheaper in batches, so all are made together. Their results are written into the bodies, which
    /// spares the reports' jobs that work.
    pub fn try_keys<'a>(
        cache: &MetadataCache,
        uploads: impl IntoIterator<Item = (&'a mut Self, &'a mut [u8])>,
    ) {
        let mut uploads = Vec::from_iter(uploads.into_iter().filter(|(upload, _)| upload.has_untried_keys));
        let (mut shares, mut offsets) = (Vec::new(), Vec::new());
        for (upload, bytes) in &uploads {
            let task = cache.task_by_key(upload.task).expect("the upload was checked by this cache");
            let body = &bytes[..upload.reports.iter().map(|report| report.bytes).sum()];
            let reports = dap::upload::reports(task.dap(), body).expect("the body was checked");
            for report in reports {
                shares.push((&**task.verifier, report.leader_share));
                offsets.push(report.leader_enc_offset());
            }
        }
        let mut tried = Verifier::try_keys(&cache.keys, &shares).into_iter().zip(offsets);
        for (upload, body) in &mut uploads {
            let mut start = 0;
            for (report, (wrapped, offset)) in upload.reports.iter_mut().zip(&mut tried) {
                match (report.fate, wrapped) {
                    (Ok(queue), None) => report.fate = Err((Reason::OutdatedConfig, queue.bucket)),
                    (Ok(_), Some(wrapped)) => {
                        body[start + offset..][..wrapped.len()].copy_from_slice(&wrapped)
                    }
                    _ => {}
                }
                start += report.bytes;
            }
            upload.has_untried_keys = false;
        }
    }
}

/// Reports that are on their way to a lane, in one entry.
pub struct PendingWrite(Result<Option<Receipt<ReportBuffer>>, TransientError>);

impl PendingWrite {
    /// The state in which a queue's reports found their bucket.
    fn state(&self, queue: QueueKey) -> Result<BucketState, TransientError> {
        let receipt = self.0.as_ref().map_err(Clone::clone)?.as_ref().expect("the queue has reports");
        receipt.get().expect("it has been waited for").as_ref().map_err(Clone::clone)?.state(queue)
    }
}

impl Uploads {
    pub(crate) fn new(core: &Arc<Core>, throttles: &Arc<Throttles>) -> Self {
        Self {
            refusals: RefusalCounter::new(core),
            core: core.clone(),
            writer: ReportWriteBatcher::new(core),
            throttles: throttles.clone(),
            turns: UploadTurns::default(),
            early: Semaphore::new(MAX_EARLY_UPLOADS),
        }
    }

    /// The longest body that an upload to `task` may have.
    pub fn max_body_bytes(task: &KnownTask) -> usize {
        match task.dap().draft.rules().uploads {
            dap::Uploads::Single => max_report_bytes(task),
            dap::Uploads::Bulk => max_report_bytes(task).max(match task.dap().options.dialect {
                None => BULK_BYTES,
                Some(Dialect::Janus09) => JANUS_BULK_BYTES,
            }),
        }
    }

    /// Fails if there is no room for an upload. It is asked first, so that under overload a refusal costs no key exchange, and
    /// a client that waits to be told to continue sends no body. One that `is_small` has no memory of its own while it is read.
    #[inline]
    pub fn check_room(&self, cache: &MetadataCache, is_small: bool) -> Result<(), TransientError> {
        self.writer.check_room(&cache.lanes, is_small)
    }

    /// Waits until an upload of this many bytes may be read. Only bulk uploads ever wait.
    pub async fn await_credit(&self, task: &KnownTask, bytes: u64) -> Result<UploadCredit, TransientError> {
        let is_bulk =
            (max_report_bytes(task) as u64 + 1..=Self::max_body_bytes(task) as u64).contains(&bytes);
        if is_bulk {
            Box::pin(self.throttles.of(task.owner_key).admit(bytes as u32)).await
        } else {
            Ok(UploadCredit::default())
        }
    }

    /// Checks the reports in `body`, and stores those that pass. A malformed body is not counted here.
    pub async fn upload(&self, task: &KnownTask, body: Bytes) -> Result<UploadOutcome, Malformed> {
        if body.len() <= BULK_BYTES {
            self.upload_whole(task, body).await
        } else {
            Box::pin(self.upload_in_parts(task, body)).await
        }
    }

    /// Stores a long upload in several entries, so that none is longer than usual.
    async fn upload_in_parts(&self, task: &KnownTask, mut body: Bytes) -> Result<UploadOutcome, Malformed> {
        let mut lengths = Vec::new();
        for report in dap::upload::reports(task.dap(), &body)? {
            match lengths.last_mut() {
                Some(part) if *part + report.bytes.len() <= BULK_BYTES => *part += report.bytes.len(),
                _ => lengths.push(report.bytes.len()),
            }
        }
        let mut all_refused = Vec::new();
        for length in lengths {
            match self.upload_whole(task, body.split_to(length)).await? {
                UploadOutcome::Decided(refused) => all_refused.extend(refused),
                unknown => return Ok(unknown),
            }
        }
        Ok(UploadOutcome::Decided(all_refused))
    }

    async fn upload_whole(&self, task: &KnownTask, body: Bytes) -> Result<UploadOutcome, Malformed> {
        let reports = dap::upload::reports(task.dap(), &body)?;
        if task.handshake.awaits_helper {
            Box::pin(self.await_confirmation(task, body.len())).await;
        }
        let _turn = self.turns.take(body.len()).await;
        let (upload, cache) = match self.check_afresh(task, reports.clone()).await {
            Ok(checked) => checked,
            Err(error) => {
                for report in reports {
                    self.refusals.count(task, Some(report.metadata.time), RefusalReason::Unavailable);
                }
                return Ok(UploadOutcome::Unknown(error));
            }
        };
        drop(reports);
        let (upload, body) = self.try_keys(cache, upload, body).await;
        let write = PendingWrite(self.writer.submit(&body, upload.reports(&body), Source::Request));
        self.wait_for(&write).await;
        Ok(self.conclude(&upload, &write))
    }

    /// Gives a task that has just been added a moment to be confirmed, since a browser does not retry.
    async fn await_confirmation(&self, task: &KnownTask, bytes: usize) {
        let places = bytes.div_ceil(BULK_BYTES / MAX_EARLY_UPLOADS).max(1);
        let Ok(_places) = self.early.try_acquire_many(places as u32) else { return };
        let awaits = |cache: Arc<MetadataCache>| {
            cache.task_by_key(task.key).is_some_and(|it| it.handshake.awaits_helper)
        };
        // Reads of control are spaced out, and shared.
        let confirmed = async { while self.core.refresh().await.is_ok_and(awaits) {} };
        _ = tokio::time::timeout(CONFIRMED_WITHIN, confirmed).await;
    }

    /// Admits or refuses `reports` by the task as it is now, which may have changed while they were arriving.
    async fn check_afresh<'a>(
        &self,
        task: &KnownTask,
        reports: impl Iterator<Item = Report<'a>> + Clone,
    ) -> Result<(CheckedUpload, Arc<MetadataCache>), TransientError> {
        self.core.catch_up_with(reports.clone().map(|report| report.metadata.time)).await?;
        let check_by = |cache: Arc<MetadataCache>| {
            let task = cache.task_by_key(task.key).ok_or(TransientError::Starting)?;
            let upload = check(&cache, task, self.core.time_bounds()?, reports.clone())?;
            let mut reasons = upload.reports.iter().filter_map(|report| Some(report.fate.err()?.0));
            Ok((reasons.any(|reason| may_be_lifted(task, reason)), (upload, cache.clone())))
        };
        let cache = self.cache_once_greeted().await?;
        Ok(match check_by(cache)? {
            // Boxed, because this is rare and every request's future would carry it.
            (true, _) => check_by(Box::pin(self.core.refresh()).await?)?.1,
            (false, checked) => checked,
        })
    }

    /// The metadata, once the Helpers have had a moment for [their say](crate::leader::peer::greeting).
    async fn cache_once_greeted(&self) -> Result<Arc<MetadataCache>, TransientError> {
        let cache = self.core.cache().ok_or(TransientError::Starting)?;
        if cache.greetings.hold_is_over.initialized() {
            return Ok(cache);
        }
        Box::pin(cache.greetings.hold_is_over.wait()).await;
        self.core.cache().ok_or(TransientError::Starting)
    }

    /// [`CheckedUpload::try_keys`] for one upload.
    async fn try_keys(
        &self,
        cache: Arc<MetadataCache>,
        mut upload: CheckedUpload,
        body: Bytes,
    ) -> (CheckedUpload, Bytes) {
        if !upload.has_untried_keys {
            return (upload, body);
        }
        let is_short = upload.reports.len() <= MAX_KEYS_TRIED_IN_PLACE;
        let try_keys = move || {
            let mut body = BytesMut::from(body);
            CheckedUpload::try_keys(&cache, [(&mut upload, &mut body[..])]);
            (upload, body.freeze())
        };
        if is_short { try_keys() } else { Box::pin(self.core.compute(try_keys)).await }
    }

    /// Whether a body of this length can hold a report, and needs no [credit](Self::await_credit).
    #[inline]
    pub fn is_small(task: &KnownTask, bytes: usize) -> bool {
        (1..=max_report_bytes(task)).contains(&bytes)
    }

    /// Checks a [small](Self::is_small) upload, if all of its reports pass. It refuses nothing, so
    /// `cache` may be stale: on `None`, [`Self::upload`] decides. The caller must then [try its keys](CheckedUpload::try_keys).
    #[inline]
    pub fn check_quickly(
        cache: &MetadataCache,
        task: &KnownTask,
        bounds: TimeBounds,
        body: &[u8],
    ) -> Option<CheckedUpload> {
        if !Self::is_small(task, body.len()) {
            return None;
        }
        let reports = dap::upload::reports(task.dap(), body).ok()?;
        let upload = check(cache, task, bounds, reports).ok()?;
        upload.reports.iter().all(|report| report.fate.is_ok()).then_some(upload)
    }

    /// Puts the `reports` of small uploads, which are parts of `buffer`, in one entry. They have already gathered in their
    /// sockets, so the entry has no timer, and some worker must then call [`Self::cut`].
    pub fn gather<'a>(
        &self,
        buffer: &Bytes,
        reports: impl Iterator<Item = (QueueKey, &'a [u8])> + Clone,
    ) -> PendingWrite {
        self.turns.note_small();
        PendingWrite(self.writer.submit(buffer, reports, Source::Cycle))
    }

    /// Writes what has been gathered in a worker's `cycle`: at once, or else when its period is over.
    pub fn cut(&self, cycle: Duration) {
        self.writer.cut(cycle);
    }

    /// As [`Self::cut`], for a worker that has read its sockets while others are still reading theirs.
    pub fn cut_soon(&self, cycle: Duration) {
        self.writer.cut_soon(cycle);
    }

    /// Waits until a lane has applied the entry, or no lane will.
    pub async fn wait_for(&self, write: &PendingWrite) {
        let Ok(Some(receipt)) = &write.0 else { return };
        receipt.wait().await;
        // A lane does not say whether a batch has closed or the task has ended, and the cache knew of neither.
        if matches!(receipt.get(), Some(Ok(applied)) if applied.found_sealed()) {
            _ = Box::pin(tokio::time::timeout(LOOK_UP_WITHIN, self.core.refresh())).await;
        }
    }

    /// Gives an upload's outcome from that of its entry, and counts it.
    ///
    /// # Panics
    /// If `write` has not been [waited for](Self::wait_for).
    #[inline]
    pub fn conclude(&self, upload: &CheckedUpload, write: &PendingWrite) -> UploadOutcome {
        let (task, reports) = (upload.task, &upload.reports);
        let mut refused = Vec::new();
        for report in reports {
            match report.fate.map(|queue| (write.state(queue), queue.bucket)) {
                Err((reason, bucket)) => refused.push((report.id, reason, bucket)),
                Ok((Ok(state), bucket)) => {
                    refused.extend(check_open(state).err().map(|reason| (report.id, reason, bucket)))
                }
                Ok((Err(error), _)) => {
                    for report in reports {
                        let bucket = report.fate.map_or_else(|(_, bucket)| bucket, |queue| queue.bucket);
                        self.refusals.count_in(task, bucket, RefusalReason::Unavailable);
                    }
                    return UploadOutcome::Unknown(error);
                }
            }
        }
        self.core.metrics.reports_stored.inc_by((reports.len() - refused.len()) as u64);
        let has_ended =
            || self.core.cache().and_then(|cache| Some(cache.task_by_key(task)?.closed.has_ended()));
        let count = |(id, reason, bucket)| {
            let is_ended = reason == Reason::BatchCollected && has_ended() == Some(true);
            let reason = if is_ended { Reason::TaskExpired } else { reason };
            self.core.metrics.reports_refused.inc();
            self.refusals.count_in(task, bucket, RefusalReason::Report(reason));
            (id, reason, bucket)
        };
        UploadOutcome::Decided(refused.into_iter().map(count).collect())
    }

    /// Why a sound report of this `date` would now be refused, if one of another date or at another moment may be taken. So a task
    /// that has ended for good has no objection. It counts nothing, and does not ask the lanes.
    pub async fn objection_to(&self, task: TaskKey, date: Time) -> Result<Option<Reason>, TransientError> {
        self.core.catch_up_with(std::iter::once(date)).await?;
        let (mut cache, bounds) = (self.cache_once_greeted().await?, self.core.time_bounds()?);
        let may_be_sealed = |task: &Arc<KnownTask>| {
            let end = task.dap().start_of(task.dap().bucket_of(date.min(bounds.latest.0)).next());
            !task.dap().is_leader_selected()
                && (task.settings.collect_early || bounds.latest.may_have_come(end))
        };
        if cache.task_by_key(task).is_some_and(may_be_sealed) {
            cache = self.core.refresh().await?;
        }
        let task = cache.task_by_key(task).ok_or(TransientError::Starting)?;
        check_task(&cache, task)?;
        if has_ended(task, bounds.earliest.0)
            && (task.closed.has_ended() || !may_be_lifted(task, Reason::TaskExpired))
        {
            return Ok(None);
        }
        if task.dap().options.excludes(bounds.earliest.0) == Some(Reason::TaskExpired) {
            return Ok(None);
        }
        // The device's clock is slow, and collectors may never ask for that bucket.
        let is_past = task.dap().bucket_of(date)
            < task.dap().bucket_of(bounds.likely.minus(TaskSettings::MAX_LEAD_SECS));
        match admit_at(task, bounds, date, || true) {
            Ok(_) if is_past => Ok(Some(Reason::ReportDropped)),
            Ok(_) => check_doubts(task, bounds, Some(date)).map(|()| None),
            Err(reason) => Ok(Some(reason)),
        }
    }

    /// Whether this node has stored an upload a moment ago.
    pub fn is_storing(&self) -> bool {
        self.writer.has_stored_within(VERDICT_LASTS)
    }

    /// Whether some lane near this node would take an entry now.
    pub(crate) async fn readiness(&self, cache: &MetadataCache) -> Readiness {
        if !cache.greetings.hold_is_over.initialized() {
            return Readiness::Unready;
        }
        // Under overload a probe can be slow, though uploads still succeed.
        if !self.is_storing() {
            match lane_with_room(&self.core, cache).await {
                Ok(lane) => self.writer.note_room_in(lane),
                Err(readiness) => return readiness,
            }
        }
        Readiness::Ready
    }
}

/// Admits or refuses each of an upload's `reports`. It fails if a doubt about the time allows neither.
#[inline]
fn check<'a>(
    cache: &MetadataCache,
    task: &KnownTask,
    bounds: TimeBounds,
    reports: impl Iterator<Item = Report<'a>>,
) -> Result<CheckedUpload, TransientError> {
    check_task(cache, task)?;
    let (mut latest_admitted, mut has_untried_keys) = (None, false);
    let check = |report: Report<'_>| {
        let row = || ledger_bucket(&task.settings, Some(report.metadata.time), bounds.now);
        let fate = admit(cache, task, bounds, &report).map_err(|reason| (reason, row()));
        latest_admitted = latest_admitted.max(fate.is_ok().then_some(report.metadata.time));
        has_untried_keys |= fate.is_ok();
        CheckedReport { id: report.metadata.id, bytes: report.bytes.len(), fate }
    };
    let upload = CheckedUpload { task: task.key, reports: reports.map(check).collect(), has_untried_keys };
    if task.helper_ends_at.is_some() {
        check_end_is_final(cache, task, &upload)?;
    }
    check_doubts(task, bounds, latest_admitted).map(|()| upload)
}

/// Fails if a report is refused for the edge of a hand-over that awaits this Leader's answer. No other Leader would take it.
#[cold]
fn check_end_is_final(
    cache: &MetadataCache,
    task: &KnownTask,
    upload: &CheckedUpload,
) -> Result<(), TransientError> {
    let is_past_end = |report: &CheckedReport| matches!(report.fate, Err((Reason::TaskExpired, _)));
    let is_asked =
        task.ends_at.is_some_and(|end| cache.metadata.unanswered_edge(task.key).is_some_and(|it| it <= end));
    if is_asked && !task.closed.has_ended() && upload.reports.iter().any(is_past_end) {
        return Err(TransientError::Busy(
            "the task's hand-over waits until each of this Leader's nodes is up or removed",
        ));
    }
    Ok(())
}

/// Fails if the task takes no uploads for now.
#[inline]
fn check_task(cache: &MetadataCache, task: &KnownTask) -> Result<(), TransientError> {
    cache.greetings.check(task.partner_key, cache.metadata.version)?;
    crate::restores::check(task)?;
    crate::limits::disk_share::check(cache, task.key)
}

/// Fails if it is in doubt whether the latest report that was admitted can count.
#[inline]
fn check_doubts(
    task: &KnownTask,
    bounds: TimeBounds,
    latest_admitted: Option<Time>,
) -> Result<(), TransientError> {
    match latest_admitted {
        Some(_) if task.ends_at.is_some_and(|end| end <= bounds.likely) => {
            Err(TransientError::Busy("the task may have ended, but the time is in doubt"))
        }
        Some(_) if task.handshake.awaits_helper => {
            Err(TransientError::Busy("the Helper has yet to confirm the task"))
        }
        Some(time) if bounds.undisputed.is_far_before(time) => {
            Err(TransientError::Busy("two clocks disagree on whether a report is too early"))
        }
        _ => Ok(()),
    }
}

/// The longest that one report may be. The Leader cannot see what the Helper's share holds, so it allows for any
/// cipher suite and for extensions.
fn max_report_bytes(task: &KnownTask) -> usize {
    task.verifier.report_len() + MAX_ENCAPSULATED_KEY_BYTES + HELPER_EXTENSIONS_BYTES
}

/// The queue that a report belongs in, or why it is refused. Only the `bounds` make it too late or too early.
fn admit(
    cache: &MetadataCache,
    task: &KnownTask,
    bounds: TimeBounds,
    report: &Report<'_>,
) -> Result<QueueKey, Reason> {
    // Jobs are budgeted by the bytes uploaded, but the shortest report needs as much memory as a sound one.
    let lengths = task.verifier.report_len() / 2..=max_report_bytes(task);
    let fits = lengths.contains(&report.bytes.len()) && task.verifier.has_right_lengths(report);
    if report.metadata.has_extensions || !fits {
        return Err(Reason::InvalidMessage);
    }
    admit_at(task, bounds, report.metadata.time, || {
        cache.metadata.admits_key(report.leader_share.config_id)
            && (!task.helper_keys.iter().any(|key| key.may_spoil(report.helper_share.config_id))
                || task.partner.key_replaced_at(report.helper_share.config_id).is_some())
    })
}

pub(super) fn has_ended(task: &KnownTask, time: Time) -> bool {
    task.standing.phase == Phase::Withdrawn
        || task.closed.has_ended()
        || task.ends_at.is_some_and(|end| time >= end)
}

/// [`admit`] for a well-formed report with this timestamp.
#[inline]
fn admit_at(
    task: &KnownTask,
    bounds: TimeBounds,
    time: Time,
    has_current_keys: impl FnOnce() -> bool,
) -> Result<QueueKey, Reason> {
    let bucket = task.dap().bucket_of(time);
    if let Some(reason) = task.dap().options.excludes(time) {
        Err(reason)
    } else if task.precedes_start(bucket) {
        Err(Reason::TaskNotStarted)
    } else if has_ended(task, time.max(bounds.earliest.0)) {
        Err(Reason::TaskExpired)
    } else if !has_current_keys() {
        Err(Reason::OutdatedConfig)
    } else if bounds.latest.is_far_before(time) {
        Err(Reason::ReportTooEarly)
    } else if bounds.earliest.has_passed(task.takes_uploads_until(bucket)) {
        Err(Reason::ReportDropped)
    } else {
        check_open(task.closed.state(bucket))?;
        Ok(QueueKey { task: task.key, bucket, due: due(time, bounds, task.dap().start_of(bucket.next())) })
    }
}

/// Whether a command can undo the cause of this refusal. A cache that is behind may then not be the judge of it.
fn may_be_lifted(task: &KnownTask, reason: Reason) -> bool {
    match reason {
        // A key that the cache lacks may be new, and one that it calls closed may have been reopened.
        Reason::OutdatedConfig | Reason::TaskNotStarted => true,
        Reason::TaskExpired => task.helper_ends_at.is_some() && task.helper_ends_at == task.ends_at,
        Reason::ReportDropped => task.standing.helper_max_report_age_secs.is_some(),
        Reason::InvalidMessage => task.standing.is_open_to_repair(),
        _ => false,
    }
}

/// Until when a report is held, or zero if it is not. That is never past its bucket's end, when a collector may want it.
fn due(time: Time, TimeBounds { earliest, now, .. }: TimeBounds, bucket_end: Time) -> Time {
    if earliest.has_passed(time) {
        return Time(0);
    } else if time <= now {
        // It is due at once. But should the clocks step back, it must wait apart from the reports that are not early.
        return Time(time.0 - time.0 % FAR_DUE_STEP_SECS);
    }
    let step = if time <= now.plus(NEAR_DUE_STEP_SECS) { NEAR_DUE_STEP_SECS } else { FAR_DUE_STEP_SECS };
    Time(time.0.next_multiple_of(step)).min(bucket_end)
}

fn check_open(state: BucketState) -> Result<(), Reason> {
    match state {
        BucketState::Open => Ok(()),
        BucketState::Sealed | BucketState::Collected => Err(Reason::BatchCollected),
        BucketState::Expired => Err(Reason::ReportDropped),
    }
}
