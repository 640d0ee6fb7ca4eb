//! One Leader's [status exchange](super::status) about one task.

use crate::{
    core::{Core, metadata::MetadataCache},
    error::TransientError,
    wire::{
        status::StatusAsk,
        test_job::{self, Harm},
    },
};
use state::{
    TaskKey,
    control::{TaskRecord, TaskSettings, TokenHash},
};

pub(super) const JUST_REPAIRED: TransientError = TransientError::Busy("the task has just been repaired");

/// What one Leader has said of one task, with the metadata by which it is judged.
#[derive(Clone, Copy)]
pub(super) struct Visit<'a> {
    pub core: &'a Core,
    pub cache: &'a MetadataCache,
    pub task: TaskKey,
    pub record: &'a TaskRecord,
    /// The token that the Leader has shown, unless that was an agreement's.
    pub token: Option<TokenHash>,
    pub ask: &'a StatusAsk,
}

impl<'a> Visit<'a> {
    pub(super) fn of(
        core: &'a Core,
        cache: &'a MetadataCache,
        task: TaskKey,
        token: Option<TokenHash>,
        ask: &'a StatusAsk,
    ) -> Result<Self, TransientError> {
        Ok(Self { core, cache, task, record: record_of(cache, task)?, token, ask })
    }
}

pub(super) fn is_same_task(settings: &TaskSettings, ask: &StatusAsk) -> bool {
    test_job::compare_description(settings, &ask.parameters).is_some_and(|it| it.harm() == Harm::None)
}

pub(super) fn record_of(cache: &MetadataCache, task: TaskKey) -> Result<&TaskRecord, TransientError> {
    cache.metadata.tasks.get(&task).ok_or(JUST_REPAIRED)
}
