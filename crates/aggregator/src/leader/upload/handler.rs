//! Answers an upload. The checks here need no public-key work, and success means that the report is durable.

use std::sync::Arc;

use bytes::Bytes;
use dap::{Draft, Media, Problem, ProblemType, Reason, Report, ReportId, Time};
use http::StatusCode;
use state::{BucketState, control::TaskSettings, lane::QueueKey, refusals::RefusalReason};

use super::{Applied, throttle::Turn};
use crate::{
    MetadataCache, Node, TransientError,
    api::{Refusal, Reply, empty, message, refuse},
    cache::KnownTask,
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

pub(crate) fn max_body_bytes(task: &KnownTask) -> usize {
    match task.dap().draft {
        Draft::V09 => max_report_bytes(task),
        Draft::V18 => max_report_bytes(task).max(BULK_BYTES),
    }
}

/// Waits until an upload of this many bytes may go on.
pub(crate) async fn await_turn<'a>(
    node: &'a Node,
    task: &KnownTask,
    bytes: u64,
) -> Result<Turn<'a>, TransientError> {
    let is_bulk = (max_report_bytes(task) as u64 + 1..=max_body_bytes(task) as u64).contains(&bytes);
    if is_bulk { Box::pin(node.throttle.admit(bytes as u32)).await } else { Ok(Turn::default()) }
}

/// The Leader cannot see what a Helper's share holds, so it allows for any cipher suite and for extensions.
fn max_report_bytes(task: &KnownTask) -> usize {
    task.verifier.report_len() + MAX_ENCAPSULATED_KEY_BYTES + HELPER_EXTENSIONS_BYTES
}

/// An error means that the body holds no reports to count. Any other refusal is a reply, and is counted here.
pub(crate) async fn upload(node: &Arc<Node>, task: &KnownTask, body: Bytes) -> Result<Reply, Refusal> {
    let reports = dap::upload::decode_request(task.dap(), &body)?;
    let count = |report: &Report<'_>, reason| node.count_refusal(task, Some(report.metadata.time), reason);
    let outcome = match store(node, task, &body, &reports).await {
        Ok(fates) => {
            for (report, fate) in reports.iter().zip(&fates) {
                if let Err(reason) = fate {
                    count(report, RefusalReason::Report(*reason));
                }
            }
            answer(node, task.dap().draft, reports.iter().map(|report| report.metadata.id).zip(fates))
        }
        Err(transient) => {
            reports.iter().for_each(|report| count(report, RefusalReason::Unavailable));
            Err(transient.into())
        }
    };
    Ok(outcome.unwrap_or_else(|refusal| refuse(node, refusal, Some(task.dap().id))))
}

/// Stores those of `reports` that are admitted, and returns the fate of each.
async fn store(
    node: &Arc<Node>,
    task: &KnownTask,
    body: &Bytes,
    reports: &[Report<'_>],
) -> Result<Vec<Result<(), Reason>>, TransientError> {
    let cache = node.cache_for_keys(reports.iter().map(|report| report.leader_share.config_id)).await?;
    node.catch_up_with(reports.iter().map(|report| report.metadata.time)).await?;
    let now = node.now().ok_or(TransientError::Starting)?;
    let queues: Vec<_> = reports.iter().map(|report| admit(&cache, task, now, report)).collect();
    let admitted = queues.iter().zip(reports).filter_map(|(queue, report)| Some((queue.ok()?, report.bytes)));
    let mut fates: Vec<_> = queues.iter().map(|queue| queue.map(drop)).collect();
    if let Some(receipt) = node.intake.submit(node, body, admitted)? {
        let applied = receipt.wait().await.as_ref().map_err(Clone::clone)?;
        for (at, queue) in queues.into_iter().enumerate().filter_map(|(at, queue)| Some((at, queue.ok()?))) {
            fates[at] = fate(applied, queue)?;
        }
    }
    Ok(fates)
}

/// Whether an admitted report is durable, or else why it was refused.
pub(crate) fn fate(applied: &Applied, queue: QueueKey) -> Result<Result<(), Reason>, TransientError> {
    applied.state(queue).map(check_open)
}

pub(crate) fn answer(
    node: &Node,
    draft: Draft,
    fates: impl IntoIterator<Item = (ReportId, Result<(), Reason>), IntoIter: ExactSizeIterator>,
) -> Result<Reply, Refusal> {
    let fates = fates.into_iter();
    let (count, failed) =
        (fates.len(), Vec::from_iter(fates.filter_map(|(id, fate)| Some((id, fate.err()?)))));
    node.metrics.reports_stored.inc_by((count - failed.len()) as u64);
    // Firefox takes only 200 as success, though DAP-09 says 201.
    let Some(&(_, first)) = failed.first() else { return Ok(empty(StatusCode::OK)) };
    node.metrics.reports_refused.inc_by(failed.len() as u64);
    match draft {
        Draft::V09 => Err(problem(first).into()),
        Draft::V18 => {
            Ok(message(StatusCode::OK, Draft::V18, Media::UploadErrors, dap::upload::encode_errors(failed)))
        }
    }
}

/// The queue that a report belongs in, or why it is refused.
pub(crate) fn admit(
    cache: &MetadataCache,
    task: &KnownTask,
    now: Time,
    report: &Report<'_>,
) -> Result<QueueKey, Reason> {
    let time = report.metadata.time;
    let bucket = task.dap().bucket_of(time);
    // Jobs are budgeted by the bytes uploaded, but the shortest report needs as much memory as a sound one.
    let lengths = task.verifier.report_len() / 2..=max_report_bytes(task);
    let fits = lengths.contains(&report.bytes.len()) && task.verifier.has_right_lengths(report);
    if report.metadata.has_extensions || !fits {
        Err(Reason::InvalidMessage)
    } else if task.ends_at.is_some_and(|end| time.max(now) >= end) {
        Err(Reason::TaskExpired)
    } else if !cache.metadata.admits_key(report.leader_share.config_id) {
        Err(Reason::OutdatedConfig)
    } else if time > now.plus(TaskSettings::MAX_LEAD_SECS) {
        Err(Reason::ReportTooEarly)
    } else if task.settings.admits_until(bucket) <= now {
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

/// DAP-09 refuses the request, where DAP-18 lists the report.
fn problem(reason: Reason) -> Problem {
    let (kind, detail) = match reason {
        Reason::OutdatedConfig => {
            (ProblemType::OutdatedConfig, "fetch hpke_config again, and make a new report")
        }
        Reason::ReportTooEarly => {
            (ProblemType::ReportTooEarly, "the timestamp is more than five minutes ahead")
        }
        Reason::TaskExpired => (ProblemType::ReportRejected, "the task has ended"),
        Reason::BatchCollected => (ProblemType::ReportRejected, "the report's batch is closed"),
        Reason::ReportDropped => (ProblemType::ReportRejected, "the report is older than the task allows"),
        Reason::InvalidMessage => (
            ProblemType::InvalidMessage,
            "the report's length does not fit the task: it has extensions, or was made with another vdaf type, \
             length, max or chunk_length",
        ),
        other => (ProblemType::InvalidMessage, other.name()),
    };
    Problem::new(Draft::V09, kind, detail)
}
