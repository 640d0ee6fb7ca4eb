//! Releases the Helper's share of a batch, after its own checks on the very sums that it would release.

use dap::{Draft, Media, Role, collect::ShareRequest};
use http::StatusCode;
use state::{
    GroupId,
    control::{Batch, BatchError, Finish, Finished, ReadBatch},
};

use crate::{
    Node, TransientError,
    api::{Refusal, Reply, located, message},
    cache::KnownTask,
    share::{batch_problem, interval_name, seal_share},
};

pub(crate) async fn release(node: &Node, task: &KnownTask, body: &[u8]) -> Result<Reply, Refusal> {
    let request = ShareRequest::decode(task.dap(), body)?;
    let cache = node.cache_with(|cache| cache.is_ready).await?;
    let shards = cache.shards()?;
    let result = decide(node, task, shards, request).await?.and_then(|result| match result.request {
        first if first == request => Ok(result),
        // DAP-09 lets a batch be asked for again, and DAP-18 only with the very same bytes.
        first if first.query == request.query && task.dap().draft == Draft::V09 => Err(BatchError::Mismatch),
        _ => Err(BatchError::Overlap),
    });
    let result = result.map_err(|error| batch_problem(task, error))?;
    // No report joins the batch once the Leader has seen its share.
    node.spread_seals(shards, task.key).await?;
    let reply = message(StatusCode::OK, task.dap().draft, Media::Share, result.body);
    let name = interval_name(request.batch);
    Ok(match task.dap().draft {
        Draft::V09 => reply,
        Draft::V18 => located(reply, task.dap(), Role::Helper, format!("aggregate_shares/{name}")),
    })
}

/// The batch's one result, which this request may or may not have made. A failed check changes nothing.
async fn decide(
    node: &Node,
    task: &KnownTask,
    shards: &[GroupId],
    request: ShareRequest,
) -> Result<Result<Finished, BatchError>, TransientError> {
    // Sums are dropped only after control has closed their batch, so reading them first leaves no gap.
    let sums = node.sums(shards, task.key, request.batch).await?;
    match node.read(GroupId::CONTROL, &ReadBatch { task: task.key, interval: request.batch }).await? {
        Ok(Some(Batch::Finished(result))) => return Ok(Ok(result)),
        Err(error) => return Ok(Err(error)),
        Ok(_) => {}
    }
    let aggregation =
        sums.map_err(|_| TransientError::local("a shard has dropped the sums of an open batch"))?.aggregation;
    if aggregation.count < task.dap().min_batch_size {
        return Ok(Err(BatchError::TooSmall));
    }
    if (aggregation.count, aggregation.checksum) != (request.count, request.checksum) {
        return Ok(Err(BatchError::Mismatch));
    }
    let result =
        Finished { request, body: seal_share(task, Role::Helper, request.query, &aggregation)?.into() };
    let result = node.propose_idempotent(GroupId::CONTROL, &Finish { task: task.key, result }).await?;
    node.metrics.batches_finished.inc_by(result.is_ok().into());
    Ok(result)
}
