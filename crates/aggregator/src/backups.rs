//! Reads what a backup holds out of control, and warns when the latest is outdated.

use std::{sync::Arc, time::Duration};

use state::{
    GroupId, TaskKey,
    control::{Finished, IsBackupOutdated, ListResults, ResultKey},
};

use crate::{
    core::{Core, alarms::AlarmKind},
    error::TransientError,
};

/// How often a node brings its alarm up to date.
const JUDGE_EVERY: Duration = Duration::from_secs(1);

/// The results that follow the one that is named. There are none after the last.
pub async fn read_results(
    core: &Core,
    after: Option<ResultKey>,
) -> Result<Vec<(TaskKey, Finished)>, TransientError> {
    core.read(GroupId::CONTROL, &ListResults { after, with_bodies: true }).await
}

/// Keeps an alarm raised while the latest backup is outdated. It runs on every node, and control's voters raise it.
pub(crate) async fn watch(core: Arc<Core>) {
    loop {
        core.rest(JUDGE_EVERY).await;
        if core.cache().is_some_and(|cache| cache.metadata.backups.are_in_use)
            && core.read_stale(GroupId::CONTROL, &IsBackupOutdated).await.unwrap_or(false)
        {
            let detail = "a key, or a change to a task or a partner, is in no backup, and a scheduled key waits until it is: run `splitsum backup`";
            core.alarms.raise(AlarmKind::BackupOutdated, None, detail);
        } else {
            core.alarms.clear(AlarmKind::BackupOutdated, None);
        }
    }
}
