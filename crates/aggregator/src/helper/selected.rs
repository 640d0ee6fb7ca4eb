//! The Helper's numbers for the batches that the Leader selects.

use dap::{
    BatchId, BatchNumber, Bucket, Interval, Problem, ProblemType,
    collect::ShareRequest,
    selected::{Query, Selector},
};
use state::{
    GroupId,
    aggregates::CountSelectedSums,
    control::{FindBatch, NumberBatch},
};

use crate::{
    core::{Core, metadata::KnownTask},
    error::{RequestError, TransientError},
    share::NamedRequest,
};

const TOO_MANY: TransientError =
    TransientError::Busy("the task has too many batches that have not been collected");

/// The number of the batch that a job names, if it has one yet.
///
/// This fails while the shard `home` keeps as many of the task's sums as it may. Collecting a batch, or its expiry, ends that.
/// A batch that has begun gets more room, since it must fill before it can be collected. That may take until it expires, with
/// a sum for each bucket on the way.
pub(super) async fn admit(
    core: &Core,
    task: &KnownTask,
    id: BatchId,
    home: GroupId,
) -> Result<Option<BatchNumber>, TransientError> {
    let number = core.read(GroupId::CONTROL, &FindBatch(task.key, Query::Again(id))).await?;
    let most = task.settings.most_selected_sums();
    let buckets = task.settings.expire_after_secs.div_ceil(task.dap().time_precision_secs);
    let slowest = buckets.min(task.dap().options.batch_size.unwrap_or(1));
    let most = most.saturating_add(number.map_or(0, |_| slowest.max(most / 2)));
    let is_full = core.read(home, &CountSelectedSums(task.key)).await? >= most;
    if is_full { Err(TOO_MANY) } else { Ok(number) }
}

/// Numbers a new batch, whose first job has valid reports from the bucket `oldest` on.
pub(super) async fn begin(
    core: &Core,
    task: &KnownTask,
    id: BatchId,
    oldest: Bucket,
) -> Result<BatchNumber, TransientError> {
    let new = core.propose_idempotent(GroupId::CONTROL, &NumberBatch { task: task.key, id, oldest }).await?;
    new.ok_or(TOO_MANY)
}

/// Decodes the Leader's request for a share, in either batch mode.
pub(super) async fn decode_request(
    core: &Core,
    task: &KnownTask,
    body: &[u8],
) -> Result<NamedRequest, RequestError> {
    if !task.dap().is_leader_selected() {
        return Ok(NamedRequest { request: ShareRequest::decode(task.dap(), body)?, selector: None });
    }
    let (selector, count, checksum) = Selector::decode_share_request(task.dap(), body)?;
    let number = core.read(GroupId::CONTROL, &FindBatch(task.key, Query::Again(selector.id))).await?;
    let unknown = || Problem::new(task.dap().draft, ProblemType::BatchInvalid, "no batch has that ID");
    let request = ShareRequest {
        query: digest_of(&selector.key),
        batch: number.ok_or_else(unknown)?.interval(),
        count,
        checksum,
    };
    Ok(NamedRequest { request, selector: Some(selector) })
}

/// What stands for a collector's key as the query of a stored result, which is only ever compared with a later request's.
fn digest_of(key: &[u8]) -> Interval {
    let hash = blake3::hash(key);
    let [start, end] = [0, 1].map(|at| Bucket(u64::from_le_bytes(hash.as_bytes().as_chunks().0[at])));
    Interval { start, end }
}
