//! The calls that list collectors' standing requests, and cancel them.

use admin::api;
use dap::Interval;
use state::{
    GroupId, TaskKey,
    control::{CancelRequests, ReadPendingCollections},
};

use super::{Outcome, Session};

impl Session<'_> {
    pub(super) async fn requests(&self, call: api::ListRequests) -> Outcome<Vec<api::RequestInfo>> {
        let (key, record) = self.task(&call.task)?;
        let info = |interval: Interval| {
            let task = &record.settings.task;
            let (start, end) = (task.start_of(interval.start), task.start_of(interval.end));
            api::RequestInfo { start, end, sealed: !record.closed.is_open(interval.start) }
        };
        Ok(self.requested(key).await?.into_iter().map(info).collect())
    }

    pub(super) async fn cancel_requests(&self, call: api::CancelRequests) -> Outcome<()> {
        let (task, record) = self.task(&call.task)?;
        let mut intervals = self.requested(task).await?;
        if let Some(time) = call.at {
            intervals.retain(|interval| interval.contains(record.settings.task.bucket_of(time)));
        }
        self.propose_as_admin(&CancelRequests { task, intervals }).await
    }

    /// The task's intervals that are asked for or sealed, and have no result.
    async fn requested(&self, task: TaskKey) -> Outcome<Vec<Interval>> {
        let pending = self.node.read(GroupId::CONTROL, &ReadPendingCollections).await?;
        Ok(pending.into_iter().filter(|&(of, _)| of == task).map(|(_, interval)| interval).collect())
    }
}
