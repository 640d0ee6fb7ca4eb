//! Tells a lane or a shard of closed buckets, those of many tasks in one entry.

use std::{collections::BTreeMap, sync::Arc};

use dap::Time;
use parking_lot::Mutex;
use state::{
    Closed, GroupId, TaskKey,
    aggregates::{Close, CloseInPart},
};
use tokio::time::Instant;

use super::Core;
use crate::error::TransientError;

/// The most tasks in one entry. The group does nothing else while it applies one.
const TASKS_PER_ENTRY: usize = 2048;

/// What waits to be told to each group.
#[derive(Default)]
pub(super) struct Closings(Mutex<BTreeMap<GroupId, Arc<Closing>>>);

#[derive(Default)]
struct Closing {
    /// A task leaves only once the group has applied the revision that is here.
    waiting: Mutex<BTreeMap<TaskKey, Closed>>,
    /// When the last entry that failed was proposed, and why it failed. It is locked while an entry is under way.
    turn: tokio::sync::Mutex<Option<(Instant, TransientError)>>,
}

impl Core {
    /// Returns once `group` has closed these buckets. Callers that come while an entry is under way share the next.
    pub(crate) async fn close_in(
        &self,
        group: GroupId,
        task: TaskKey,
        closed: &Closed,
    ) -> Result<(), TransientError> {
        let (closing, called_at) = (self.closings.0.lock().entry(group).or_default().clone(), Instant::now());
        let keep_later = |held: &mut Closed| {
            if held.revision() <= closed.revision() {
                *held = closed.clone();
            }
        };
        closing.waiting.lock().entry(task).and_modify(keep_later).or_insert_with(|| closed.clone());
        let mut last_failure = closing.turn.lock().await;
        if !closing.waiting.lock().contains_key(&task) {
            return Ok(());
        } else if let Some((_, error)) = last_failure.as_ref().filter(|(at, _)| *at > called_at) {
            return Err(error.clone());
        }
        let (tasks, began_at) = (Vec::from_iter(closing.waiting.lock().clone()), Instant::now());
        let outcome = self.close_all_in(group, &tasks, None).await;
        outcome.inspect_err(|error| *last_failure = Some((began_at, error.clone())))?;
        let told = BTreeMap::from_iter(tasks);
        closing.waiting.lock().retain(|task, closed| told.get(task) != Some(closed));
        Ok(())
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
