//! What the Helper tells its Leader, and hears from it, after either has had a [rollback](crate::incomplete).

use bytes::Bytes;
use dap::{
    Problem,
    selected::{Query, Selector},
};
use state::{
    Capability, GroupId,
    control::{Batch, BatchError, FindBatch, ListReleasesOf, ReadBatch, RecallReleases, Release},
};

use super::selected::{begin, decode_request};
use crate::{
    core::{Core, metadata::KnownTask},
    error::RequestError,
    incomplete::is_incomplete,
    share::{read_sums, spread_seals},
    vouching::{Comparison, UNSOUND_INQUIRY},
};

/// Compares the Leader's count and checksum of some buckets with the Helper's. The Leader has chosen every report, and has had
/// every verdict, so this shows it nothing of any measurement.
pub(super) async fn compare(core: &Core, task: &KnownTask, body: &[u8]) -> Result<Comparison, RequestError> {
    let request = decode_request(core, task, body).await?.request;
    let cache = core.cache_with(|cache| cache.is_ready).await?;
    // That brings the shards any reset of their sums too.
    spread_seals(core, cache.shards()?, task.key).await?;
    let sums = read_sums(core, cache.shards()?, task.key, request.batch).await?;
    let batch = core.read(GroupId::CONTROL, &ReadBatch { task: task.key, interval: request.batch }).await??;
    let (Ok(sums), None | Some(Batch::Sealed { .. })) = (sums, batch) else {
        return Err(BatchError::Overlap.into());
    };
    let is_incomplete = is_incomplete(core, task, request.batch, &sums).await?;
    crate::restores::check(task)?;
    let is_same = (sums.aggregation.count, sums.aggregation.checksum) == (request.count, request.checksum);
    Ok(Comparison { is_same, is_incomplete })
}

/// Closes and lists the batches that the Leader says were released. A Leader that lies can only close its own batches.
pub(super) async fn recall(core: &Core, task: &KnownTask, bodies: &[Bytes]) -> Result<(), RequestError> {
    if !core.can(Capability::Format8) || bodies.len() > ListReleasesOf::MOST {
        return Err(Problem::plain(400, UNSOUND_INQUIRY).into());
    }
    let _turn = core.partners_in_control.take(task.owner_key).await;
    let Some(forgot_at) = core.refresh().await?.metadata.forgot_releases_at(task.key) else { return Ok(()) };
    let mut releases = Vec::new();
    for body in bodies {
        if task.dap().is_leader_selected() {
            // Control may have forgotten the batch's number too.
            let id = Selector::decode_share_request(task.dap(), body)?.0.id;
            if core.read(GroupId::CONTROL, &FindBatch(task.key, Query::Again(id))).await?.is_none() {
                begin(core, task, id, task.dap().bucket_of(forgot_at)).await?;
            }
        }
        releases.push(Release(decode_request(core, task, body).await?.request));
    }
    Ok(core.propose_idempotent(GroupId::CONTROL, &RecallReleases(task.key, releases)).await?)
}
