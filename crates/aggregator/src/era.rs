//! Keeps a control group that has been recovered from giving out a number before it has begun its new era.
//!
//! Until then its next task key, group ID or HPKE key ID may be one that its lost entries had used.

use std::time::Duration;

use dap::Time;
use state::{
    GroupId,
    control::{ClusterMetadata, DateEra},
};

use crate::{
    core::{Core, clock::Proven},
    error::TransientError,
};

/// How long control's replicas have to say how often it has been recovered.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// How long after the last known time a restore or a recovery is no surprise: a day between backups, and one to find new machines.
const USUAL_GAP_SECS: u64 = 2 * 86_400;

/// The era that control should be in, if `metadata` is of an earlier one.
pub(crate) async fn due(core: &Core, metadata: &ClusterMetadata) -> Result<Option<u16>, TransientError> {
    let recoveries = core.env.groups.recoveries(GroupId::CONTROL, ANSWER_WITHIN).await;
    let era = recoveries.ok_or(TransientError::Busy("too few of control's voters answer"))?
        + metadata.losses.first_era;
    Ok((era > metadata.era()).then_some(era))
}

/// Dates control's era, if it awaits that. Until control has three voters, cluster time is the founder's clock alone.
pub(crate) async fn date(core: &Core, metadata: &ClusterMetadata) -> Result<(), TransientError> {
    if metadata.is_era_undated() && metadata.placement.serves(GroupId::CONTROL) {
        let now = core.undisputed_time().await?.ok_or(TransientError::Busy("the clocks disagree"))?;
        if may_be_far_ahead(core, metadata) {
            return Err(TransientError::Busy("the clocks may be ahead"));
        }
        let cluster = crate::wire::status::leader_id(&metadata.identity).0;
        core.propose(GroupId::CONTROL, &DateEra { era: metadata.era(), now, cluster }).await?;
    }
    Ok(())
}

/// Whether an era's date should wait, because the clocks are far beyond any time that is known: a restore's backup and `--lost-at`,
/// or else what has surely passed. Machines often start with wrong clocks, and the date closes buckets and skips batches' numbers for
/// good. The wait ends once the clocks have kept their time for as long as any step must last.
pub(crate) fn may_be_far_ahead(core: &Core, metadata: &ClusterMetadata) -> bool {
    match metadata.losses.restored.filter(|it| it.at.is_none()) {
        Some(it) => is_far_beyond(core, Some(it.backed_up_at.max(it.lost_at.unwrap_or_default()))),
        None => metadata.is_era_undated() && is_far_beyond(core, core.surely_passed().map(Proven::time)),
    }
}

/// The date for the recovery of a lane or a shard. It waits as [an era's](may_be_far_ahead) does.
pub(crate) fn date_of_recovery(core: &Core) -> Result<Time, TransientError> {
    if is_far_beyond(core, core.surely_passed().map(Proven::time)) {
        return Err(TransientError::Busy("the clocks may be ahead"));
    }
    Ok(core.time_bounds()?.trusted.0)
}

fn is_far_beyond(core: &Core, known: Option<Time>) -> bool {
    known.is_some_and(|known| core.now() > Some(known.plus(USUAL_GAP_SECS))) && core.clock.has_just_stepped()
}

/// Fails while an era is due.
pub(crate) async fn check(core: &Core) -> Result<(), TransientError> {
    let cache = core.cache().ok_or(TransientError::Starting)?;
    let Some(era) = due(core, &cache.metadata).await? else { return Ok(()) };
    if core.refresh().await?.metadata.era() >= era {
        Ok(())
    } else {
        Err(TransientError::Busy("control has just been recovered"))
    }
}
