//! The calls that list collectors' standing requests, and cancel them.

use admin::api;
use dap::Interval;
use state::{
    GroupId, TaskKey,
    control::{CancelRequests, ReadBatch, ReadPendingCollections},
};

use super::{Outcome, Session};

impl Session<'_> {
    pub(super) async fn requests(&self, call: api::ListRequests) -> Outcome<Vec<api::RequestInfo>> {
        let (key, record) = self.task(&call.task)?;
        let mut requests = Vec::new();
        for interval in self.requested(key).await? {
            // Buckets can also be closed by another batch, which cannot be released.
            let sealed = !record.closed.is_open(interval.start)
                && matches!(
                    self.node.read(GroupId::CONTROL, &ReadBatch { task: key, interval }).await?,
                    Ok(Some(_))
                );
            let [start, end] = [interval.start, interval.end].map(|edge| record.settings.task.start_of(edge));
            requests.push(api::RequestInfo { batch: interval.start.batch(), start, end, sealed });
        }
        Ok(requests)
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
