//! Sending reports again that the Helper called too early, which happens when the operators' clocks disagree.
//!
//! The Helper counts nothing that it rejects, and both drafts let the Leader put such a report in a later job. They
//! forbid that after any other verdict, so every other one is final. The exceptions are agreed between splitsum
//! operators: a report from [before the Helper's start](super::held), or for [a key that it has lost](super::keyless).

use std::sync::Arc;

use dap::{
    Bucket, Ciphertext, JobId, JobNaming, Metadata, Reason, ReportId, ReportShare, Task, Time, job::Init,
};
use state::lane::Job;

use crate::{
    core::{
        Core,
        metadata::{KnownTask, MetadataCache},
    },
    error::TransientError,
};

/// The shortest wait before a successor job is sent.
const MIN_WAIT_SECS: u64 = 2;
/// The longest wait, and so the longest that reports stay pending once the clocks agree again.
pub(super) const MAX_WAIT_SECS: u64 = 120;
/// Between those, the wait is this fraction of the time that the reports have waited: an exponential back-off.
const WAITED_PER_WAIT: u64 = 4;

/// Decides which of one job's rejected reports go into a successor, and when that is sent.
#[derive(Clone)]
pub(super) struct RetryPolicy {
    /// The ID of the successor, if one is needed.
    pub successor: JobId,
    task: Arc<KnownTask>,
    /// Control's watermark.
    watermark: Option<Time>,
    not_before: Time,
}

impl RetryPolicy {
    pub(super) fn new(
        core: &Core,
        cache: &MetadataCache,
        task: &Arc<KnownTask>,
        job: &Job,
    ) -> Result<Self, TransientError> {
        // A time that had stepped forward would keep the successor waiting long after the step.
        let now = core.clock.steady().ok_or(TransientError::Starting)?;
        let waited = now.minus(job.waiting_since().0).0;
        Ok(Self {
            successor: JobId(core.env.platform.random()),
            task: task.clone(),
            watermark: cache.metadata.watermark,
            not_before: now.plus((waited / WAITED_PER_WAIT).clamp(MIN_WAIT_SECS, MAX_WAIT_SECS)),
        })
    }

    /// Whether a report of `bucket` that the Helper rejected for `reason` is sent again. Retries end when
    /// the bucket's IDs are forgotten, since no Helper could then tell the report from a replay.
    pub(super) fn retries(&self, reason: Reason, bucket: Bucket) -> bool {
        let is_remembered = |watermark| watermark < self.task.settings.remembers_until(bucket);
        reason == Reason::ReportTooEarly && self.watermark.is_some_and(is_remembered)
    }

    /// When to send a successor whose latest timestamp is `latest`. That lies ahead only if cluster time went back.
    pub(super) fn send_at(&self, latest: Time) -> Time {
        self.not_before.max(latest)
    }
}

/// A report that is added to a DAP-18 successor, only to make its bytes differ from those of every other job.
///
/// A DAP-18 job is named by its body, so the same reports would get the stored verdict for ever, and a request has no
/// other field that may vary. The filler takes the job's random ID as its own. It is well framed, but holds nothing that
/// a Helper could decrypt, so it is rejected by itself and never counts. Its timestamp is the epoch, which keeps it out
/// of the ledger of a Helper that is splitsum.
pub(super) struct Filler {
    pub id: ReportId,
    metadata: Vec<u8>,
}

impl Filler {
    /// A ping-pong `initialize` message with an empty verifier share.
    const MESSAGE: [u8; 5] = [0; 5];
    /// As long as an authentication tag, which is the shortest payload that there can be.
    const PAYLOAD: [u8; 16] = [0; 16];

    /// The filler of a job that needs one. A DAP-09 job is named by its ID.
    pub(super) fn of(task: &Task, id: JobId, job: &Job) -> Option<Self> {
        (task.draft.rules().job_naming == JobNaming::ByServer && job.retry_at.is_some()).then(|| {
            let id = ReportId(id.0);
            let mut metadata = Vec::new();
            Metadata::encode(task, id, Time(0), &mut metadata);
            Self { id, metadata }
        })
    }

    /// The filler as it is sent, addressed to the same key as `model`, one of the job's reports.
    pub(super) fn init<'a>(&'a self, model: Init<'a>) -> Init<'a> {
        let metadata = Metadata { id: self.id, time: Time(0), has_extensions: false, bytes: &self.metadata };
        let ciphertext = Ciphertext { payload: &Self::PAYLOAD, ..model.share.ciphertext };
        Init { share: ReportShare { metadata, public_share: &[], ciphertext }, message: &Self::MESSAGE }
    }
}
