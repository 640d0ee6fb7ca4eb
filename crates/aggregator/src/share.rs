//! The steps towards a batch's aggregate share that both roles take: sealing its buckets in every group, adding up
//! their sums, and encrypting the total, with any noise, to the collector.

use dap::{Interval, Role, Task, collect::ShareRequest, selected::Selector};
use futures::future::try_join_all;
use state::{
    GroupId, TaskKey,
    aggregates::{Gone, ReadSums, Sums},
    control::ReadSelector,
};
pub(crate) use transport::interval_name;

use crate::{
    core::{Core, metadata::KnownTask},
    error::TransientError,
    noise_timing,
};

/// A request for the Helper's share, with the names that a selected batch has on the wire.
pub(crate) struct NamedRequest {
    pub request: ShareRequest,
    pub selector: Option<Selector>,
}

impl NamedRequest {
    /// Looks up the names, on the Leader.
    pub(crate) async fn of(
        core: &Core,
        task: &KnownTask,
        request: ShareRequest,
    ) -> Result<Self, TransientError> {
        let Some(batch) = request.batch.start.batch().filter(|_| task.dap().is_leader_selected()) else {
            return Ok(Self { request, selector: None });
        };
        match core.read(GroupId::CONTROL, &ReadSelector(task.key, batch)).await? {
            None => Err(TransientError::Busy("no collector has been given the batch")),
            selector => Ok(Self { request, selector }),
        }
    }

    pub(crate) fn encode(&self, task: &Task) -> Vec<u8> {
        match &self.selector {
            Some(selector) => selector.encode_share_request(task, self.request.count, self.request.checksum),
            None => self.request.encode(task),
        }
    }

    /// The associated data of both shares.
    pub(crate) fn aad(&self, task: &Task) -> Vec<u8> {
        match &self.selector {
            Some(selector) => selector.share_aad(task),
            None => dap::collect::share_aad(task, self.request.query),
        }
    }
}

/// Adds the task's noise to a share, and encrypts it to the collector. This is the only way that a sum leaves the cluster.
pub(crate) async fn encrypt_share(
    core: &Core,
    task: &KnownTask,
    role: Role,
    aad: &[u8],
    sums: &Sums,
) -> Result<Vec<u8>, TransientError> {
    let secret = core.cache().ok_or(TransientError::Starting)?.metadata.identity.secret.clone();
    let (dap, aggregation, span) = (task.dap().clone(), sums.aggregation.clone(), sums.span);
    let release = move || aggregation.share_to_release(&dap, span, &secret);
    let share = if task.dap().options.privacy.is_some() {
        noise_timing::hide(&task.dap().vdaf, core.compute(noise_timing::timed(release)).await).await
    } else {
        release()
    };
    let info = task.dap().aggregate_share_info(role);
    crypto::hpke::seal(&task.settings.collector, &info, aad, &share).map_err(TransientError::local)
}

/// The sums of an interval over all of `groups`.
pub(crate) async fn read_sums(
    core: &Core,
    groups: &[GroupId],
    task: TaskKey,
    interval: Interval,
) -> Result<Result<Sums, Gone>, TransientError> {
    let query = ReadSums { task, interval };
    let mut total = Sums::default();
    for part in try_join_all(groups.iter().map(|&group| core.read(group, &query))).await? {
        let Ok(part) = part else { return Ok(part) };
        total.add(&part);
    }
    Ok(Ok(total))
}

/// Returns once each of `groups` has closed every bucket of `task` that control had closed before the call.
pub(crate) async fn spread_seals(
    core: &Core,
    groups: &[GroupId],
    task: TaskKey,
) -> Result<(), TransientError> {
    core.refresh().await?;
    let closed = &core.task(task).await?.closed;
    try_join_all(groups.iter().map(|&group| core.close_in(group, task, closed))).await.map(drop)
}

/// Returns once every lane has applied all that control had closed of these tasks before the call, their ends included.
pub(crate) async fn close_lanes(core: &Core, tasks: &[TaskKey]) -> Result<(), TransientError> {
    let cache = core.refresh().await?;
    let closed = tasks.iter().filter_map(|key| Some((*key, cache.metadata.tasks.get(key)?.closed.clone())));
    let closed = Vec::from_iter(closed);
    let lanes = Vec::from_iter(cache.metadata.placement.lanes());
    try_join_all(lanes.into_iter().map(|lane| core.close_all_in(lane, &closed, None))).await.map(drop)
}
