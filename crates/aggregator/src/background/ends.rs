//! Corrects the end of a task that was ended at once while the clocks were ahead.
//!
//! Such a task takes no upload, but its short batches would wait for more until that date. The end cannot be dated earlier to
//! begin with, since after a stop of the whole cluster the later time is the right one.

use std::collections::BTreeSet;

use state::{
    GroupId, TaskKey,
    control::{ClusterMetadata, EndTask, Tasks},
};

use crate::{core::Core, error::TransientError};

/// The tasks that have ended at a time which the watermark has yet to reach.
#[derive(Default)]
pub(super) struct RecentEnds {
    seen: Tasks,
    tasks: BTreeSet<TaskKey>,
}

impl RecentEnds {
    /// Brings each of those ends forward to the latest time that it may be now.
    pub(super) async fn correct(
        &mut self,
        core: &Core,
        metadata: &ClusterMetadata,
    ) -> Result<(), TransientError> {
        let end_of = |task| metadata.tasks.get(&task).filter(|it| it.closed.has_ended())?.ends_at;
        self.tasks.extend(metadata.tasks.differences(&self.seen));
        self.tasks.retain(|&task| end_of(task) > metadata.watermark);
        self.seen = metadata.tasks.clone();
        let at = core.time_bounds()?.latest.0;
        for &task in &self.tasks {
            if end_of(task) > Some(at) {
                _ = core.propose(GroupId::CONTROL, &EndTask { task, at }).await?;
            }
        }
        Ok(())
    }
}
