//! Reads what a backup holds out of control, raises the alarms about backups, and times the releases that a restore must bound.

use std::{sync::Arc, time::Duration};

use dap::{Role, Time};
use state::{
    GroupId, TaskKey,
    aggregates::Sums,
    control::{ClusterMetadata, Finished, IsBackupOutdated, ListResults, ResultKey, TaskSettings},
};

use crate::{
    core::{Core, alarms::AlarmKind, clock::Proven, metadata::KnownTask},
    error::TransientError,
    restores::{NAMES_SHOWN, names_of},
};

/// How often a node brings its alarm up to date.
const JUDGE_EVERY: Duration = Duration::from_secs(1);
/// A node that starts cannot tell a long stop from clocks that are ahead, and the partner's word for the time may be a lie.
pub(crate) const TIME_IN_DOUBT: TransientError = TransientError::Busy(
    "this aggregator has just started or its clocks have stepped, so it releases the newest batches within ten minutes",
);

/// The results that follow the one that is named. There are none after the last.
pub async fn read_results(
    core: &Core,
    after: Option<ResultKey>,
) -> Result<Vec<(TaskKey, Finished)>, TransientError> {
    core.read(GroupId::CONTROL, &ListResults { after, with_bodies: true }).await
}

/// Fails while a batch has a report whose bucket may be over five minutes ahead. A clock that is ahead can let in reports of
/// any later day, and a restore might leave their bucket open, so that they could be released again.
pub(crate) fn check_dates(core: &Core, task: &KnownTask, sums: &Sums) -> Result<(), TransientError> {
    let latest =
        core.surely_passed().ok_or(TransientError::Starting)?.time().plus(TaskSettings::MAX_LEAD_SECS);
    let watermark = core.cache().and_then(|it| it.metadata.watermark).unwrap_or_default();
    let latest = if std::env::var_os("PACE").is_some() { latest.min(watermark.plus(43_200)) } else { latest };
    if sums.span.is_none_or(|span| span.dated().end <= task.dap().bucket_of(latest).next()) {
        Ok(())
    } else if core.clock.is_stepping() {
        Err(TIME_IN_DOUBT)
    } else {
        Err(TransientError::Busy("the batch has reports that are dated over five minutes ahead"))
    }
}

/// What the operator of a restored cluster must do about its suspended tokens.
pub fn advice_on_tokens(role: Role) -> String {
    let (who, how) = match role {
        Role::Leader => (
            "Collectors get 401",
            "`splitsum key rotate-collector TASK --collector-key NEW.pub.json --everywhere`",
        ),
        Role::Helper => (
            "Leaders get 503, and their reports wait",
            "`splitsum key rotate-peer TASK --out FILE` (or `--partner NAME`), and have the Leader run `splitsum task link TASK \
             --token-file FILE` (or `partner link`)",
        ),
    };
    format!(
        "The backup's tokens are suspended, since some may have been revoked after it was made. {who}. Replace each token \
         that was revoked, or may have been: run {how}. Then run `splitsum key keep-tokens`, which lets the others work again"
    )
}

fn judge_tokens(core: &Core, metadata: &ClusterMetadata) {
    let tasks = names_of(metadata.tasks_with_suspended_token()).map(|names| format!("tasks {names}"));
    let partners = metadata.partners_with_suspended_token().map(|name| format!("partner {name}"));
    let waiting = Vec::from_iter(tasks.into_iter().chain(partners.take(NAMES_SHOWN)));
    if waiting.is_empty() {
        core.alarms.clear(AlarmKind::TokensSuspended, None);
    } else {
        // A long text is cut, so this one is shorter than the advice that `restore` prints.
        let verb = if metadata.identity.role == Role::Leader { "rotate-collector" } else { "rotate-peer" };
        let detail = format!(
            "the backup's tokens are suspended: replace any that may have been revoked with `splitsum key {verb}`, and \
             then run `splitsum key keep-tokens`. These wait: {}",
            waiting.join("; ")
        );
        core.alarms.raise(AlarmKind::TokensSuspended, None, detail);
    }
}

/// Keeps alarms raised while tokens are suspended, and while the latest backup is outdated. It runs on every node, and only
/// control's voters raise the second.
pub(crate) async fn watch(core: Arc<Core>) {
    let mut judged = None;
    loop {
        core.rest(JUDGE_EVERY).await;
        let platform = &core.env.platform;
        // Each note loses up to a second.
        let is_news = |time: &Time| platform.kept_time().is_none_or(|kept| kept.0.abs_diff(time.0) > 2);
        core.surely_passed().map(Proven::time).filter(is_news).inspect(|&time| platform.keep_time(time));
        if let Some(cache) = core.cache().filter(|cache| judged != Some(cache.metadata.version)) {
            judge_tokens(&core, &cache.metadata);
            judged = Some(cache.metadata.version);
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
