//! Admits or refuses each uploaded report, and waits until those that it admits are durable.
//!
//! The checks need no public-key work: a report is first decrypted in its aggregation job. Success means that a
//! majority of a lane has synced the report, and that its bucket was open when the lane applied the entry.

use std::sync::Arc;

use bytes::Bytes;
use dap::{Malformed, Reason, Report, ReportId, Time};
use state::{BucketState, control::TaskSettings, lane::QueueKey, refusals::RefusalReason};

use super::{
    refusals::RefusalCounter,
    report_writer::{Applied, ReportBuffer, ReportWriteBatcher, Source},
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
        throttle::{Throttle, UploadCredit},
        turns::UploadTurns,
    },
    pace::Rhythm,
    readiness::{Readiness, VERDICT_LASTS, lane_with_room},
};

/// The most that a DAP-18 upload may hold, unless one report of the task is larger.
const BULK_BYTES: usize = 4 << 20;
/// The longest encapsulated key of any HPKE KEM, which is MLKEM1024-P384's. Every AEAD has the same 16-byte tag.
const MAX_ENCAPSULATED_KEY_BYTES: usize = 1665;
/// Room for extensions that only the Helper reads. It holds a token and a post-quantum signature, and still leaves a
/// report of a few kilobytes short enough to be read without a charge to the memory for bodies.
const HELPER_EXTENSIONS_BYTES: usize = 8 << 10;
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
    throttle: Arc<Throttle>,
    turns: UploadTurns,
}

/// What became of the reports of one upload. Every report that was not stored has been counted as refused.
pub enum UploadOutcome {
    /// Every report is durable, except these, which are refused for good.
    Decided(Vec<(ReportId, Reason)>),
    /// The reports may or may not have been stored, and should be sent again.
    Unknown(TransientError),
}

/// The one report of an upload, which has passed every check. See [`Uploads::admit_lone`].
pub struct AdmittedReport {
    /// The lane's queue that it belongs in.
    pub queue: QueueKey,
    id: ReportId,
}

/// Reports that are on their way to a lane, in one entry.
pub struct PendingWrite(Result<Option<Receipt<ReportBuffer>>, TransientError>);

impl PendingWrite {
    /// Waits until a lane has applied the entry, or no lane will.
    ///
    /// # Panics
    /// If no report was submitted.
    pub async fn applied(&self) -> Result<&Applied, &TransientError> {
        self.0.as_ref()?.as_ref().expect("there are reports").wait().await.as_ref()
    }
}

impl Uploads {
    pub(crate) fn new(core: &Arc<Core>, throttle: &Arc<Throttle>) -> Self {
        Self {
            refusals: RefusalCounter::new(core),
            core: core.clone(),
            writer: ReportWriteBatcher::new(core),
            throttle: throttle.clone(),
            turns: UploadTurns::default(),
        }
    }

    /// The longest body that an upload to `task` may have.
    pub fn max_body_bytes(task: &KnownTask) -> usize {
        match task.dap().draft.rules().uploads {
            dap::Uploads::Single => max_report_bytes(task),
            dap::Uploads::Bulk => max_report_bytes(task).max(BULK_BYTES),
        }
    }

    /// Waits until an upload of this many bytes may be read. Only bulk uploads ever wait.
    pub async fn await_credit(
        &self,
        task: &KnownTask,
        bytes: u64,
    ) -> Result<UploadCredit<'_>, TransientError> {
        let is_bulk =
            (max_report_bytes(task) as u64 + 1..=Self::max_body_bytes(task) as u64).contains(&bytes);
        if is_bulk { Box::pin(self.throttle.admit(bytes as u32)).await } else { Ok(UploadCredit::default()) }
    }

    /// Checks the reports in `body`, and stores those that pass. A malformed body is not counted here.
    pub async fn upload(&self, task: &KnownTask, body: Bytes) -> Result<UploadOutcome, Malformed> {
        let reports = dap::upload::decode_request(task.dap(), &body)?;
        let count =
            |report: &Report<'_>, reason| self.refusals.count(task, Some(report.metadata.time), reason);
        let fates = match self.store(task, &body, &reports).await {
            Ok(fates) => fates,
            Err(error) => {
                reports.iter().for_each(|report| count(report, RefusalReason::Unavailable));
                return Ok(UploadOutcome::Unknown(error));
            }
        };
        let mut refused = Vec::new();
        for (report, fate) in reports.iter().zip(fates) {
            if let Err(reason) = fate {
                count(report, RefusalReason::Report(reason));
                refused.push((report.metadata.id, reason));
            }
        }
        Ok(self.decided(reports.len(), refused))
    }

    /// The first of the fast path's three steps, which together do what [`Self::upload`] does with no future for
    /// each report. It succeeds if `body` is one report that passes every check.
    ///
    /// It refuses nothing, so `cache` may be stale: on `None`, [`Self::upload`] decides.
    #[inline]
    pub fn admit_lone(
        cache: &MetadataCache,
        task: &KnownTask,
        now: Time,
        body: &[u8],
    ) -> Option<AdmittedReport> {
        let [report] = dap::upload::decode_request(task.dap(), body).ok()?[..] else { return None };
        let queue = admit(cache, task, now, TimeBounds { earliest: now, latest: now }, &report).ok()?;
        Some(AdmittedReport { queue, id: report.metadata.id })
    }

    /// The second step. Puts admitted `reports`, which are parts of `buffer`, in one entry.
    pub fn submit<'a>(
        &self,
        buffer: &Bytes,
        reports: impl Iterator<Item = (QueueKey, &'a [u8])> + Clone,
    ) -> PendingWrite {
        self.turns.note_small();
        PendingWrite(self.writer.submit(buffer, reports, Source::Request))
    }

    /// The second step for a worker, whose uploads have already gathered in their sockets. The entry has no timer, so
    /// some worker must then call [`Self::cut`].
    pub fn gather<'a>(
        &self,
        buffer: &Bytes,
        reports: impl Iterator<Item = (QueueKey, &'a [u8])> + Clone,
    ) -> PendingWrite {
        self.turns.note_small();
        PendingWrite(self.writer.submit(buffer, reports, Source::Cycle))
    }

    /// Writes what has been gathered: at once, or else when its period is over.
    pub fn cut(&self, rhythm: Rhythm) {
        self.writer.cut(rhythm);
    }

    /// As [`Self::cut`], for a worker that has read its sockets while others are still reading theirs.
    pub fn cut_soon(&self, rhythm: Rhythm) {
        self.writer.cut_soon(rhythm);
    }

    /// The third step. Gives one report's outcome, from that of [its entry](PendingWrite::applied).
    #[inline]
    pub fn conclude_lone(
        &self,
        report: AdmittedReport,
        applied: Result<&Applied, &TransientError>,
    ) -> UploadOutcome {
        let AdmittedReport { queue, id } = report;
        let count = |reason| self.refusals.count_in(queue.task, queue.bucket, reason);
        match applied.map_err(Clone::clone).and_then(|applied| applied.state(queue)).map(check_open) {
            Ok(Ok(())) => self.decided(1, Vec::new()),
            Ok(Err(reason)) => {
                count(RefusalReason::Report(reason));
                self.decided(1, vec![(id, reason)])
            }
            Err(error) => {
                count(RefusalReason::Unavailable);
                UploadOutcome::Unknown(error)
            }
        }
    }

    /// Whether this node has stored an upload a moment ago.
    pub fn is_storing(&self) -> bool {
        self.writer.has_stored_within(VERDICT_LASTS)
    }

    /// Whether some lane near this node would take an entry now.
    pub(crate) async fn readiness(&self, cache: &MetadataCache) -> Readiness {
        // Under overload a probe can be slow, though uploads still succeed.
        if !self.is_storing() {
            match lane_with_room(&self.core, cache).await {
                Ok(lane) => self.writer.note_room_in(lane),
                Err(readiness) => return readiness,
            }
        }
        Readiness::Ready
    }

    /// Stores those of `reports` that are admitted, and returns the fate of each.
    async fn store(
        &self,
        task: &KnownTask,
        body: &Bytes,
        reports: &[Report<'_>],
    ) -> Result<Vec<Result<(), Reason>>, TransientError> {
        let _turn = self.turns.take(body.len()).await;
        // A key that the cache lacks may be new, and one that it calls closed may have been reopened.
        let mut key_ids = reports.iter().map(|report| report.leader_share.config_id);
        let cache = self.core.cache_with(|cache| key_ids.all(|id| cache.metadata.admits_key(id))).await?;
        self.core.catch_up_with(reports.iter().map(|report| report.metadata.time)).await?;
        let now = self.core.now().ok_or(TransientError::Starting)?;
        let bounds = self.core.clock.bounds().ok_or(TransientError::Starting)?;
        let queues: Vec<_> = reports.iter().map(|report| admit(&cache, task, now, bounds, report)).collect();
        let admitted =
            queues.iter().zip(reports).filter_map(|(queue, report)| Some((queue.ok()?, report.bytes)));
        let mut fates: Vec<_> = queues.iter().map(|queue| queue.map(drop)).collect();
        if let Some(receipt) = self.writer.submit(body, admitted, Source::Request)? {
            let applied = receipt.wait().await.as_ref().map_err(Clone::clone)?;
            for (at, queue) in
                queues.into_iter().enumerate().filter_map(|(at, queue)| Some((at, queue.ok()?)))
            {
                fates[at] = check_open(applied.state(queue)?);
            }
        }
        Ok(fates)
    }

    /// Counts the outcome of `total` reports in the metrics.
    fn decided(&self, total: usize, refused: Vec<(ReportId, Reason)>) -> UploadOutcome {
        self.core.metrics.reports_stored.inc_by((total - refused.len()) as u64);
        if !refused.is_empty() {
            self.core.metrics.reports_refused.inc_by(refused.len() as u64);
        }
        UploadOutcome::Decided(refused)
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
    now: Time,
    bounds: TimeBounds,
    report: &Report<'_>,
) -> Result<QueueKey, Reason> {
    let time = report.metadata.time;
    let bucket = task.dap().bucket_of(time);
    // Jobs are budgeted by the bytes uploaded, but the shortest report needs as much memory as a sound one.
    let lengths = task.verifier.report_len() / 2..=max_report_bytes(task);
    let fits = lengths.contains(&report.bytes.len()) && task.verifier.has_right_lengths(report);
    if report.metadata.has_extensions || !fits {
        Err(Reason::InvalidMessage)
    } else if task.precedes_start(bucket) {
        Err(Reason::TaskNotStarted)
    } else if task.ends_at.is_some_and(|end| time.max(bounds.earliest) >= end) {
        Err(Reason::TaskExpired)
    } else if !cache.metadata.admits_key(report.leader_share.config_id) {
        Err(Reason::OutdatedConfig)
    } else if time > bounds.latest.plus(TaskSettings::MAX_LEAD_SECS) {
        Err(Reason::ReportTooEarly)
    } else if task.takes_uploads_until(bucket) <= bounds.earliest {
        Err(Reason::ReportDropped)
    } else {
        check_open(task.closed.state(bucket))?;
        Ok(QueueKey { task: task.key, bucket, due: due(time, now, task.dap().start_of(bucket.next())) })
    }
}

/// Until when a report is held, or zero if it is not. That is never past its bucket's end, when a collector may want it.
fn due(time: Time, now: Time, bucket_end: Time) -> Time {
    if time <= now {
        return Time(0);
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
