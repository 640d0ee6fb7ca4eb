//! What both roles do with a batch's aggregate share.

use crypto::BatchAggregation;
use dap::{Interval, JobId, Role};

use crate::{core::metadata::KnownTask, error::TransientError};

/// Encrypts a share to the collector. This is the only way that a sum leaves the cluster.
pub(crate) fn encrypt_share(
    task: &KnownTask,
    role: Role,
    query: Interval,
    aggregation: &BatchAggregation,
) -> Result<Vec<u8>, TransientError> {
    let (info, aad) =
        (task.dap().draft.aggregate_share_info(role), dap::collect::share_aad(task.dap(), query));
    crypto::hpke::seal(&task.settings.collector, &info, &aad, aggregation.expose_share())
        .map_err(TransientError::local)
}

/// Under DAP-18 the server names a collection job or a share, and the same request must get the same name.
pub(crate) fn interval_name(interval: Interval) -> JobId {
    JobId((u128::from(interval.start.0) << 64 | u128::from(interval.end.0)).to_be_bytes())
}
