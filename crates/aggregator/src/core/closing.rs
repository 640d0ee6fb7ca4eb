//! Tells lanes or shards of closed buckets, those of many tasks in one entry.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use dap::Time;
use futures::future::try_join_all;
use state::{
    Closed, GroupId, TaskKey,
    aggregates::{Close, CloseInPart},
};

use super::{Core, metadata::MetadataCache, waves::Way};
use crate::error::TransientError;

/// The most tasks in one entry. The group does nothing else while it applies one.
const TASKS_PER_ENTRY: usize = 2048;

/// The groups that are to hear of some tasks' seals.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sealing(Vec<GroupId>);

impl Way for Sealing {
    type Sender = Core;
    type Request = TaskKey;
    type Reply = Result<(), TransientError>;

    fn bytes(_: &TaskKey) -> usize {
        size_of::<Closed>()
    }

    fn gap(&self, core: &Core) -> Duration {
        core.gap_for(self.0.len())
    }

    async fn carry(&self, core: &Core, tasks: Vec<TaskKey>) -> Vec<Self::Reply> {
        let close = async {
            let cache = core.refresh().await?;
            core.close_as_in(&cache, &self.0, &tasks).await.map(|()| cache)
        };
        let outcome = close.await;
        let reply = |task: &TaskKey| match outcome
            .as_ref()
            .map_err(Clone::clone)?
            .metadata
            .tasks
            .contains_key(task)
        {
            true => Ok(()),
            false => Err(TransientError::local(format!("control has no task {}", task.0))),
        };
        tasks.iter().map(reply).collect()
    }
}

impl Core {
    /// Returns once each of `groups` has closed every bucket of `task` that control had closed before the call. Callers that
    /// come at about the same time share the entries.
    pub(crate) async fn spread_seals(&self, groups: &[GroupId], task: TaskKey) -> Result<(), TransientError> {
        self.seals.join(&self.shared(), Sealing(groups.into()), task).await.ok_or(TransientError::Starting)?
    }

    /// Returns once every lane has applied all that control had closed of these tasks before the call, their ends included.
    pub async fn close_lanes(&self, tasks: &[TaskKey]) -> Result<(), TransientError> {
        let cache = self.refresh().await?;
        self.close_as_in(&cache, &Vec::from_iter(cache.metadata.placement.lanes()), tasks).await
    }

    /// Tells `groups` what the `cache` has as closed of these tasks.
    async fn close_as_in(
        &self,
        cache: &MetadataCache,
        groups: &[GroupId],
        tasks: &[TaskKey],
    ) -> Result<(), TransientError> {
        let closed = |&task: &TaskKey| Some((task, cache.metadata.tasks.get(&task)?.closed.clone()));
        let closed = Vec::from_iter(BTreeSet::from_iter(tasks).into_iter().filter_map(closed));
        try_join_all(groups.iter().map(|&group| self.close_all_in(group, &closed, None))).await.map(drop)
    }

    /// Tells `group` of these tasks, and only with the last of them of the `watermark`.
    pub async fn close_all_in(
        &self,
        group: GroupId,
        mut tasks: &[(TaskKey, Closed)],
        watermark: Option<Time>,
    ) -> Result<(), TransientError> {
        loop {
            let some;
            (some, tasks) = tasks.split_at(tasks.len().min(TASKS_PER_ENTRY));
            let close = Close { tasks: some.to_vec(), watermark: watermark.filter(|_| tasks.is_empty()) };
            // The cache is no older than the one that the tasks are from.
            let cache = self.cache().ok_or(TransientError::Starting)?;
            let partial =
                |&(task, _): &(TaskKey, _)| Some((task, cache.metadata.partial_resets(task)?.clone()));
            match BTreeMap::from_iter(some.iter().filter_map(partial)) {
                none if none.is_empty() => self.propose_idempotent(group, &close).await?,
                partial => self.propose_idempotent(group, &CloseInPart(close, partial)).await?,
            }
            if tasks.is_empty() {
                return Ok(());
            }
        }
    }
}
