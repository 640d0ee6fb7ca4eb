//! What both roles do with a batch's aggregate share.

use dap::{Interval, JobId, Problem, ProblemType, Role};
use state::control::BatchError;
use verify::Tally;

use crate::{Trouble, catalog::KnownTask};

/// Encrypts a share to the collector. This is the only way that a sum leaves the cluster.
pub(crate) fn seal_share(
    task: &KnownTask,
    role: Role,
    query: Interval,
    tally: &Tally,
) -> Result<Vec<u8>, Trouble> {
    let (info, aad) =
        (task.dap().draft.aggregate_share_info(role), dap::collect::share_aad(task.dap(), query));
    verify::hpke::seal(&task.settings.collector, &info, &aad, tally.expose_share()).map_err(Trouble::local)
}

pub(crate) fn batch_problem(task: &KnownTask, error: BatchError) -> Problem {
    let kind = match error {
        BatchError::Overlap => ProblemType::BatchOverlap,
        BatchError::Expired => ProblemType::BatchInvalid,
        BatchError::TooSmall => ProblemType::InvalidBatchSize,
        BatchError::Mismatch => ProblemType::BatchMismatch,
        BatchError::OtherInterval | BatchError::TooManyRequests => {
            return Problem::plain(409, error.to_string());
        }
    };
    Problem::new(task.dap().draft, kind, error.to_string())
}

/// Under DAP-18 the server names a collection job or a share, and the same request must get the same name.
pub(crate) fn interval_name(interval: Interval) -> JobId {
    JobId((u128::from(interval.start.0) << 64 | u128::from(interval.end.0)).to_be_bytes())
}
