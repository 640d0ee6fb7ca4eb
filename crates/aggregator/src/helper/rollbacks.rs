//! What the Helper tells its Leader, and hears from it, after either has had a [rollback](crate::incomplete).

use bytes::Bytes;
use dap::{
    BatchId, Problem,
    selected::{Query, Selector},
};
use state::{
    Capability, GroupId,
    aggregates::Sums,
    control::{
        Batch, BatchError, FindBatch, ListReleasesOf, ReadBatch, ReadFirstResult, RecallReleases, Release,
        TokenHash,
    },
};

use super::selected::{begin, decode_request};
use crate::{
    core::{Core, metadata::KnownTask},
    error::RequestError,
    incomplete::{ANY_DATE, is_incomplete, may_lack},
    share::read_sums,
    wire::vouching::{Comparison, UNSOUND_INQUIRY},
};

/// Compares the Leader's count and checksum of some buckets with the Helper's. The Leader has chosen every report, and has had
/// every verdict, so this shows it nothing of any measurement.
pub(super) async fn compare(core: &Core, task: &KnownTask, body: &[u8]) -> Result<Comparison, RequestError> {
    if let Some(count) = forgotten_batch(core, task, body).await?.map(|(_, count)| count) {
        let is_incomplete = may_lack(core, task, ANY_DATE, Vec::new()).await?;
        return Ok(Comparison { is_same: count == 0, is_incomplete, released: None });
    }
    let request = decode_request(core, task, body).await?.request;
    let cache = core.cache_with(|cache| cache.is_ready).await?;
    // That brings the shards any reset of their sums too.
    core.spread_seals(cache.shards()?, task.key).await?;
    let sums = read_sums(core, cache.shards()?, task.key, request.batch).await?;
    let (key, interval) = (task.key, request.batch);
    let leaders = (request.count, request.checksum);
    // A Leader that has been recovered may have forgotten a release.
    let of_release = |is_same, released| Ok(Comparison { is_same, is_incomplete: false, released });
    match core.read(GroupId::CONTROL, &ReadBatch { task: key, interval }).await? {
        Ok(Some(Batch::Finished(it))) => {
            return of_release((it.request.count, it.request.checksum) == leaders, None);
        }
        Err(BatchError::Deleted) => return of_release(false, None),
        Err(BatchError::Overlap) if !task.dap().is_leader_selected() => {
            let first = core.read(GroupId::CONTROL, &ReadFirstResult { task: key, interval }).await?;
            return of_release(false, Some(first.ok_or(BatchError::Overlap)?));
        }
        batch => drop(batch?),
    }
    let sums = sums.map_err(|_| BatchError::Overlap)?;
    // A selected batch may lack reports of any date, older than all that it still has.
    let sums = Sums { span: sums.span.filter(|_| sums.aggregation.count >= request.count), ..sums };
    let is_incomplete = is_incomplete(core, task, request.batch, &sums).await?;
    crate::restores::check(task)?;
    let is_same = (sums.aggregation.count, sums.aggregation.checksum) == leaders;
    Ok(Comparison { is_same, is_incomplete, released: None })
}

/// The ID and count in a request for a selected batch, if control does not know that ID.
async fn forgotten_batch(
    core: &Core,
    task: &KnownTask,
    body: &[u8],
) -> Result<Option<(BatchId, u64)>, RequestError> {
    if !task.dap().is_leader_selected() {
        return Ok(None);
    }
    let (Selector { id, .. }, count, _) = Selector::decode_share_request(task.dap(), body)?;
    let number = core.read(GroupId::CONTROL, &FindBatch(task.key, Query::Again(id))).await?;
    Ok(number.is_none().then_some((id, count)))
}

/// Closes and lists the batches that the Leader says were released. A Leader that lies can only close its own batches.
pub(super) async fn recall(
    core: &Core,
    task: &KnownTask,
    token: Option<TokenHash>,
    bodies: &[Bytes],
) -> Result<(), RequestError> {
    if !core.can(Capability::Format8) || bodies.len() > ListReleasesOf::MOST {
        return Err(Problem::plain(400, UNSOUND_INQUIRY).into());
    }
    let _turn = core.partners_in_control.take(task.owner_key).await;
    let cache = core.refresh().await?;
    let Some(forgot_at) = cache.metadata.forgot_releases_at(task.key) else { return Ok(()) };
    let mut releases = Vec::new();
    for body in bodies {
        if let Some((id, _)) = forgotten_batch(core, task, body).await? {
            begin(core, task, id, task.dap().bucket_of(forgot_at)).await?;
        }
        let request = decode_request(core, task, body).await?.request;
        let times = task.dap().start_of(request.batch.start)..task.dap().start_of(request.batch.end);
        if task.dap().is_leader_selected()
            || !cache.metadata.owners(task.key).reaches_a_successor(times, token)
        {
            releases.push(Release(request));
        }
    }
    Ok(core.propose_idempotent(GroupId::CONTROL, &RecallReleases(task.key, releases)).await?)
}
