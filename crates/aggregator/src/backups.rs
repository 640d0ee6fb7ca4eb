//! Reads what a backup holds out of control, and warns when the latest is outdated.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use state::{
    GroupId, TaskKey,
    control::{Batch, Finished, IsBackupOutdated, ListResults, ReadBatch, ResultKey},
};

use crate::{
    core::{Core, alarms::AlarmKind},
    error::TransientError,
};

/// The most results in one page.
const PAGE_RESULTS: usize = 4096;
/// A page ends with the result that takes it past this size.
const PAGE_BYTES: usize = 4 << 20;
/// How many results are read at once. Reads that wait together share one round among control's voters.
const READS_AT_ONCE: usize = 32;
/// How often a node brings its alarm up to date.
const JUDGE_EVERY: Duration = Duration::from_secs(1);

/// The results that follow the one that is named. There are none after the last.
pub async fn read_results(
    core: &Core,
    after: Option<ResultKey>,
) -> Result<Vec<(TaskKey, Finished)>, TransientError> {
    let keys = core.read(GroupId::CONTROL, &ListResults { after, limit: PAGE_RESULTS }).await?;
    let is_last = keys.is_empty();
    let read = |(task, interval)| async move {
        core.read(GroupId::CONTROL, &ReadBatch { task, interval }).await.map(|batch| (task, batch))
    };
    let mut batches = stream::iter(keys).map(read).buffered(READS_AT_ONCE);
    let (mut page, mut bytes) = (Vec::new(), 0);
    while bytes < PAGE_BYTES
        && let Some((task, batch)) = batches.try_next().await?
    {
        if let Ok(Some(Batch::Finished(result))) = batch {
            bytes += result.body.len();
            page.push((task, result));
        }
    }
    (is_last || !page.is_empty())
        .then_some(page)
        .ok_or(TransientError::Busy("results have just been deleted"))
}

/// Keeps an alarm raised while the latest backup is outdated. It runs on every node, and control's voters raise it.
pub(crate) async fn watch(core: Arc<Core>) {
    loop {
        core.rest(JUDGE_EVERY).await;
        if core.cache().is_some_and(|cache| cache.metadata.backups.are_in_use)
            && core.read_stale(GroupId::CONTROL, &IsBackupOutdated).await.unwrap_or(false)
        {
            let detail = "a task, a key or a token is in no backup, and a scheduled key waits until it is: run `splitsum backup`";
            core.alarms.raise(AlarmKind::BackupOutdated, None, detail);
        } else {
            core.alarms.clear(AlarmKind::BackupOutdated, None);
        }
    }
}
