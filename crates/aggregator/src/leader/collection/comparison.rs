//! Finds the buckets that a [rollback](crate::incomplete) has left with other reports at the Helper than at the Leader.
//!
//! No batch that holds such a bucket can have a total. The Helper's refusal of a batch may be a proxy's, and does not say which
//! bucket is at fault. So the Leader asks in inquiries, whose answers have a MAC, and halves each interval that differs. Buckets
//! that differ with no rollback to explain it are left to the alarm for a refused batch.

use std::{sync::Arc, time::Duration};

use dap::{Bucket, Interval, collect::ShareRequest};
use state::{
    Capability, GroupId, TaskKey,
    control::{BatchError, Fail, LoseBuckets},
};
use tokio::time::sleep;

use super::{answers::ASK_REFUSED_AFTER, offsets::Offsets};
use crate::{
    core::metadata::KnownTask,
    incomplete::{counts, is_incomplete},
    leader::peer::client::{HelperClient, PeerError},
    share::{NamedRequest, read_sums, spread_seals},
    vouching::{Comparison, Inquiry},
};

/// How long each of the Helper's addresses has to answer.
const TIMEOUT: Duration = Duration::from_secs(20);

/// Tells control which buckets of `interval` are lost, and returns whether any is. A selected batch is lost whole.
pub(super) async fn lose_differing(
    helper: &HelperClient,
    task: TaskKey,
    interval: Interval,
) -> anyhow::Result<bool> {
    let core = &helper.core;
    let task = &core.task(task).await?;
    if !task.partner.is_splitsum() || !core.can(Capability::Format8) {
        return Ok(false);
    }
    // The inquiries name the Helper's last restore that `task` knows of, so the lanes must have reset their sums for that.
    let lanes = core.refresh().await?.groups_with_sums()?;
    spread_seals(core, &lanes, task.key).await?;
    let (mut lost, mut parts) = (Vec::new(), vec![interval]);
    while let Some(part @ Interval { start, end }) = parts.pop() {
        if !differs_after_rollback(helper, task, &lanes, part).await? {
            continue;
        } else if task.dap().is_leader_selected() {
            core.propose(GroupId::CONTROL, &Fail { task: task.key, interval, cause: BatchError::Forgotten })
                .await?;
            return Ok(true);
        } else if part == Interval::of(start) {
            lost.push(start);
        } else {
            let middle = Bucket(start.0.midpoint(end.0));
            parts.extend([Interval { start: middle, end }, Interval { start, end: middle }]);
        }
    }
    if lost.is_empty() {
        return Ok(false);
    }
    let starts = Vec::from_iter(lost.iter().map(|&bucket| task.dap().start_of(bucket).0));
    tracing::warn!(
        task = task.dap().name,
        ?starts,
        "after a rollback, the Helper holds other reports of these buckets"
    );
    core.propose_idempotent(GroupId::CONTROL, &LoseBuckets(task.key, lost)).await?;
    Ok(true)
}

/// The same for an interval that is below its minimum here, and so is never sealed. The Helper may have counted many more
/// reports. It returns once the Helper has answered, or has refused to, as 0.7.0 does.
pub(super) async fn look_at_short(helper: Arc<HelperClient>, task: TaskKey, interval: Interval) {
    while let Err(error) = lose_differing(&helper, task, interval).await {
        if matches!(error.downcast_ref(), Some(PeerError::Refused(_))) {
            return;
        }
        sleep(ASK_REFUSED_AFTER).await;
    }
}

async fn differs_after_rollback(
    helper: &HelperClient,
    task: &KnownTask,
    lanes: &[GroupId],
    part: Interval,
) -> anyhow::Result<bool> {
    let core = &helper.core;
    let Ok(sums) = read_sums(core, lanes, task.key, part).await? else { return Ok(false) };
    let (count, checksum) = (sums.aggregation.count, sums.aggregation.checksum);
    let named =
        NamedRequest::of(core, task, ShareRequest { query: part, batch: part, count, checksum }).await?;
    let mut offsets = Offsets::of(core, task, part).await?;
    let is_incomplete_there = loop {
        let inquiry = Inquiry::Compare(offsets.added_to(&named).encode(task.dap()).into());
        match helper.inquire_anywhere(task, &inquiry, TIMEOUT).await? {
            Comparison { is_same: true, .. } => return Ok(false),
            Comparison { is_incomplete, .. } if !offsets.move_on() => break is_incomplete,
            Comparison { .. } => {}
        }
    };
    // The Helper counts a job before the Leader does.
    let now = counts(core, task, part).await?;
    anyhow::ensure!(now.pending == 0 && now.aggregated == count, "reports are still being counted");
    Ok(is_incomplete_there || is_incomplete(core, task, part, &sums).await?)
}
