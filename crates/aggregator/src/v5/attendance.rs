//! Deletes the [attended](transport::attended) jobs that nobody polls any more. It runs on control's leader, until format 6.
//!
//! Each poll renews its job in control, and the time since a renewal is kept only here. So a new leader waits afresh, and no
//! two clocks are compared. A job that lapses by mistake costs only time, since its collector gets 404 and asks again.

use std::{collections::BTreeMap, time::Duration};

use dap::JobId;
use futures::future::try_join_all;
use state::{
    Capability, GroupId, TaskKey,
    control::{DeleteCollectionJob, ReadRenewals},
};
use tokio::time::Instant;
use transport::attended;

use crate::{core::Core, error::TransientError};

/// The longest wait that an attended job's collector is told. With its own backoff, it polls at least every 4 s.
pub(crate) const POLL_GAP_SECS: u64 = 1;
/// How long a job stands without a poll.
const LAPSE: Duration = Duration::from_secs(6);

/// Each waiting attended job's latest renewal, and when that was first seen.
#[derive(Default)]
pub(crate) struct Attendance(BTreeMap<(TaskKey, JobId), (u64, Instant)>);

impl Attendance {
    /// Notes the renewals since the last call, and deletes the jobs that have lapsed.
    pub(crate) async fn sweep(&mut self, core: &Core) -> Result<(), TransientError> {
        if core.can(Capability::Demands) {
            return Ok(());
        }
        let renewals = core.read_stale(GroupId::CONTROL, &ReadRenewals(attended::IDS)).await?;
        let now = Instant::now();
        let dated = |(job, renewal)| {
            (job, self.0.get(&job).copied().filter(|&(seen, _)| seen == renewal).unwrap_or((renewal, now)))
        };
        self.0 = renewals.into_iter().map(dated).collect();
        let lapsed = self.0.iter().filter(|(_, (_, since))| now - *since >= LAPSE);
        let deletions = Vec::from_iter(lapsed.map(|(&(task, job), _)| DeleteCollectionJob { task, job }));
        try_join_all(Vec::from_iter(
            deletions.iter().map(|deletion| core.propose(GroupId::CONTROL, deletion)),
        ))
        .await?;
        Ok(())
    }
}
