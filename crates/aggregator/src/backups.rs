//! Reads what a backup holds out of control, warns when the latest is outdated, and times a backed-up Helper's releases.

use std::{sync::Arc, time::Duration};

use dap::{Role, Time};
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

/// A time that has surely passed. A restore leaves the bucket of the loss open, so a Helper must release none that ends later.
///
/// A node that starts cannot tell a long stop from clocks that are ahead, so its proven time counts on from the watermark. But it
/// can also count on from what it had proven before its restart, and from the date of a restore.
pub(crate) fn surely_passed(core: &Core) -> Option<Time> {
    let since_restore = core.cache()?.metadata.restored_at().and_then(|at| core.clock.counted_from(at));
    let kept = core.env.platform.kept_time().min(core.now());
    Some(core.clock.proven()?).max(since_restore).max(kept)
}

/// Keeps an alarm raised while the latest backup is outdated. It runs on every node, and control's voters raise it.
pub(crate) async fn watch(core: Arc<Core>) {
    loop {
        core.rest(JUDGE_EVERY).await;
        if core.cache().is_some_and(|cache| cache.role() == Role::Helper) {
            let platform = &core.env.platform;
            // Each note loses up to a second.
            let is_news = |time: &Time| platform.kept_time().is_none_or(|kept| kept.0.abs_diff(time.0) > 2);
            surely_passed(&core).filter(is_news).inspect(|&time| platform.keep_time(time));
        }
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
