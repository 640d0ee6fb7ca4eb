//! Keeps a control group that has been recovered from giving out a number before it has begun its new era.
//!
//! Until then its next task key, group ID or HPKE key ID may be one that its lost entries had used.

use std::time::Duration;

use state::{
    GroupId,
    control::{ClusterMetadata, DateEra},
};

use crate::{core::Core, error::TransientError};

/// How long control's replicas have to say how often it has been recovered.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// The era that control should be in, if `metadata` is of an earlier one.
pub(super) async fn due(core: &Core, metadata: &ClusterMetadata) -> Result<Option<u16>, TransientError> {
    let recoveries = core.env.groups.recoveries(GroupId::CONTROL, ANSWER_WITHIN).await;
    let era = recoveries.ok_or(TransientError::Busy("too few of control's voters answer"))?
        + metadata.losses.first_era;
    Ok((era > metadata.era()).then_some(era))
}

/// Dates control's era, if it awaits that. Until control has three voters, cluster time is the founder's clock alone.
pub(super) async fn date(core: &Core, metadata: &ClusterMetadata) -> Result<(), TransientError> {
    if metadata.is_era_undated() && metadata.placement.serves(GroupId::CONTROL) {
        let now = core.undisputed_time().await?.ok_or(TransientError::Busy("the clocks disagree"))?;
        let cluster = crate::status::leader_id(&metadata.identity).0;
        core.propose(GroupId::CONTROL, &DateEra { era: metadata.era(), now, cluster }).await?;
    }
    Ok(())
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
