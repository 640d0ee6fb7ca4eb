//! What collectors wait for. A batch is sealed only once enough of it is aggregated, so a lane that is
//! behind must take those buckets before older ones. A lane that keeps up never asks.

use std::{sync::Arc, time::Duration};

use state::{
    GroupId,
    control::{PendingCollections, ReadPendingCollections},
    lane::merged,
};
use tokio::{task::JoinSet, time::Instant};

use crate::Node;

const READ_EVERY: Duration = Duration::from_secs(2);
/// A lane that has not needed to ask for this long has caught up, and forgets what it heard.
const FORGET_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Asked {
    agenda: PendingCollections,
    reads: JoinSet<Option<PendingCollections>>,
    next_read: Option<Instant>,
}

impl Asked {
    pub fn current(&mut self) -> PendingCollections {
        if let Some(Ok(Some(agenda))) = self.reads.try_join_next() {
            self.agenda = agenda;
        }
        if self.next_read.is_some_and(|due| due.elapsed() > FORGET_AFTER) {
            self.agenda.clear();
        }
        self.agenda.clone()
    }

    /// Reads control in the background, so that jobs go on while it has no leader.
    pub fn update(&mut self, node: &Arc<Node>) {
        if self.reads.is_empty() && self.next_read.is_none_or(|due| due <= Instant::now()) {
            self.next_read = Some(Instant::now() + node.spaced(READ_EVERY, 48));
            let node = node.clone();
            self.reads.spawn(async move {
                node.read(GroupId::CONTROL, &ReadPendingCollections).await.ok().map(merged)
            });
        }
    }
}
