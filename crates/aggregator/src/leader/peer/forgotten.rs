//! Tasks that a Helper with an agreement has confirmed, and has since forgotten in a [rollback](crate::incomplete) or deleted.
//!
//! It no longer has its shares of what had counted, so those buckets are lost, and collectors must be told. A task that still runs may
//! be launched again, and the Helper then says itself what is lost. One that has ended never is, so its waiting reports are lost too.
//!
//! Those buckets are only marked, which deletes nothing, since the Helper's newest disks may come back. None do after a restore.

use dap::{Interval, ProblemType, Time};
use futures::future::try_join_all;
use state::{
    GroupId, TaskKey,
    aggregates::ReadLedger,
    control::{HearOfLoss, HearOfPast, TaskSettings},
};

use super::{
    client::{HelperClient, PeerError},
    dealings::TIMEOUT,
    exchange::News,
    prober::Prober,
};
use crate::error::TransientError;

/// Tells control what is lost of a task which the Helper has said, under its MAC, that it lacks or `has_deleted`. It was last
/// `restored_at` that time.
pub(super) async fn record(
    client: &HelperClient,
    task: TaskKey,
    has_deleted: bool,
    restored_at: Option<Time>,
) -> Result<(), TransientError> {
    let core = &client.core;
    let (cache, now) = core.metadata_and_time()?;
    let (known, query) = (core.task(task).await?, ReadLedger { task });
    let has_ended = known.closed.has_ended();
    if has_ended {
        core.close_lanes(&[task]).await?;
    }
    let ledgers =
        try_join_all(cache.groups_with_sums()?.into_iter().map(|lane| core.read(lane, &query))).await?;
    let lost = ledgers.iter().flatten().filter(|(bucket, counts)| {
        (counts.aggregated > 0 || has_ended && counts.pending > 0) && !known.closed.is_final(*bucket)
    });
    let Some(end) = lost.clone().map(|(bucket, _)| bucket.dated().next()).max() else { return Ok(()) };
    // It says the same of a task that it has under another agreement, but then refuses the token instead.
    match (Prober { client, task: &known, now, timeout: TIMEOUT, is_patient: true })
        .exchange(News::None)
        .await
    {
        // Release 0.8.0 routes an unknown task by DAP-18, which has no such method.
        Err(PeerError::Refused(it)) if it.is(ProblemType::UnrecognizedTask) || it.status == 405 => {}
        Err(PeerError::Unavailable { .. }) => return Err(TransientError::Busy("the Helper does not answer")),
        _ => return Ok(()),
    }
    // If the Helper has had the task since its restore, something else has lost it. A task is dated by the watermark, which lags.
    let counted = lost
        .filter(|(_, counts)| counts.aggregated > 0)
        .map(|(bucket, _)| known.dap().start_of(bucket.dated()));
    let held_at =
        counted.fold(known.handshake.restores.past.added_at.plus(TaskSettings::MAX_LEAD_SECS), Ord::max);
    let is_final = !has_deleted && (Some(held_at) < restored_at || std::env::var_os("UNDO").is_some());
    // A mark ends no waiting report, and before format 9 no selected batch.
    let waits = has_ended && ledgers.iter().flatten().any(|(_, counts)| counts.pending > 0);
    if is_final && (waits || known.dap().is_leader_selected()) {
        return core.propose_idempotent(GroupId::CONTROL, &HearOfLoss(task, end)).await;
    }
    let start = known.settings.expired_before(cache.metadata.watermark.unwrap_or_default()).min(end);
    let heard = HearOfPast { task, is_new: false, forgotten_by_helper: Some(Interval { start, end }) };
    core.propose_idempotent(GroupId::CONTROL, &heard).await
}
