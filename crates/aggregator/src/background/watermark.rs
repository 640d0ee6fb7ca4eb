//! Moves control's watermark. It runs on control's leader.

use std::{sync::Arc, time::Duration};

use state::{
    Capability, GroupId,
    control::{Advance, AreInvitationsDated, DateInvitations, DateTasksBack},
};
use tokio::time::sleep;

use super::ends::RecentEnds;
use crate::{
    core::{Core, clock::Proven},
    error::TransientError,
    failure_watch::FailureWatch,
    restores,
    settings::STARTUP_POLL,
};

/// How long a new leader of control waits before its first step. A whole period would stop the watermark for as long as
/// the lead changed more often than that.
pub(super) const FIRST_WAIT_SECS: u64 = 10;

/// How often control's leader looks for tasks that count as added in the future. No bucket is shorter.
const DATING_POLL: Duration = Duration::from_secs(1);

/// Moves the watermark towards proven time, so a brief jump of the wall clocks makes nothing expire. Each step is
/// bounded by the wait before it, which is on the monotonic clock, so a lasting one makes little expire at once.
pub(super) async fn advance_watermark(core: Arc<Core>) {
    let mut watch = FailureWatch::new(&core, "move the watermark");
    let (mut next_wait_secs, mut has_epoch) = (FIRST_WAIT_SECS, false);
    let mut ends = RecentEnds::default();
    loop {
        // Each step is a beat, and a copy of the cluster must not add any to an epoch that the original went on with.
        if !has_epoch {
            let Some(is_begun) = watch.note(restores::begin_epoch(&core).await) else {
                sleep(STARTUP_POLL).await;
                continue;
            };
            has_epoch = is_begun;
        }
        let wait_secs = std::mem::replace(&mut next_wait_secs, Advance::EVERY_SECS);
        let started = core.cache().is_some_and(|cache| cache.metadata.watermark.is_some());
        sleep(if started { Duration::from_secs(wait_secs) } else { STARTUP_POLL }).await;
        let Ok(cache) = core.refresh().await else { continue };
        // Until control has three voters, cluster time is the founder's clock alone.
        if cache.metadata.placement.serves(GroupId::CONTROL)
            && let Some(mut now) = core.read_clocks().await.min(core.clock.proven().map(Proven::time))
        {
            if let Some(watermark) = cache.metadata.watermark.filter(|_| wait_secs < Advance::EVERY_SECS) {
                now = now.min(watermark.plus(wait_secs * Advance::MAX_STEP_SECS / Advance::EVERY_SECS));
            }
            // A step adds one to the metadata's version. In a bundle, that could give it the version of the next entry.
            watch.note(core.propose_with(GroupId::CONTROL, &Advance { now }, Default::default()).await);
            // The next step tries again.
            _ = ends.correct(&core, &cache.metadata).await;
            _ = date_invitations(&core).await;
        }
    }
}

/// Tells control the time while the watermark is ahead of it, and has dated a task. Its collectors would start too late.
pub(super) async fn date_tasks_back(core: Arc<Core>) {
    loop {
        sleep(DATING_POLL).await;
        if let (Some(cache), Some(now)) = (core.cache(), core.now())
            && core.can(Capability::Format8)
            && cache.metadata.tasks_added_after(now).next().is_some()
        {
            // The next poll tries again.
            _ = core.propose(GroupId::CONTROL, &DateTasksBack(now.minus(DATING_POLL.as_secs()))).await;
        }
    }
}

/// Tells control the time while there are invitations, so that one from before a step back never becomes good again.
async fn date_invitations(core: &Core) -> Result<(), TransientError> {
    if core.can(Capability::DatedInvitations)
        && core.read_stale(GroupId::CONTROL, &AreInvitationsDated).await?
    {
        let now = core.now().ok_or(TransientError::Starting)?;
        core.propose(GroupId::CONTROL, &DateInvitations { now, new: None }).await?;
    }
    Ok(())
}
