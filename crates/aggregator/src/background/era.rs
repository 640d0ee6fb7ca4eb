//! Keeps a control group that has been recovered from giving out a number before it has begun its new era.
//!
//! Until then its next task key, group ID or HPKE key ID may be one that its lost entries had used.

use std::time::Duration;

use state::{GroupId, control::ClusterMetadata};

use crate::{core::Core, error::TransientError};

/// How long control's replicas have to say how often it has been recovered.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// The era that control should be in, if `metadata` is of an earlier one.
pub(super) async fn due(core: &Core, metadata: &ClusterMetadata) -> Result<Option<u16>, TransientError> {
    let recoveries = core.env.groups.recoveries(GroupId::CONTROL, ANSWER_WITHIN).await;
    let era = recoveries.ok_or(TransientError::Busy("too few of control's voters answer"))?;
    Ok((era > metadata.era()).then_some(era))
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
