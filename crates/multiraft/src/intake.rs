//! Whether this node can take the replicas that it is given, and in which order.
//!
//! Control gives a lost voter's place to a node that tells the time. So a node that votes in no group, and could not
//! fill a learner, refuses to tell it, and is passed over or replaced as a silent one is.

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::api::GroupId;
use crate::raft::{awaited, is_voter};
use crate::replica::Context;

/// For how long a failure to make a learner counts. A leader that still wants one asks again much sooner.
const FAILED_TICKS: u32 = 600;
/// The source goes first unless the disk has room for this many times its files. Other groups fill as fast beside it.
const AMPLE_ROOM: u64 = 8;
/// The longest that other groups wait for it.
const SOURCE_FIRST_TICKS: u32 = 1200;

/// What a node remembers of its leaders' orders to make learners.
#[derive(Default)]
pub(crate) struct Intake {
    /// When the last order failed, unless one has been carried out since.
    failed_at: Mutex<Option<Instant>>,
    /// Since when orders have been put off for the source's sake.
    put_off_at: Mutex<Option<Instant>>,
}

impl Intake {
    pub(crate) fn note_order(&self, is_done: bool) {
        *self.failed_at.lock() = (!is_done).then(Instant::now);
    }

    /// Whether another node should get this one's place. A voter keeps its own, since moving it may only fill another disk.
    pub(crate) fn is_useless(&self, context: &Context) -> bool {
        let has_failed =
            self.failed_at.lock().is_some_and(|at| at.elapsed() < FAILED_TICKS * context.timing.tick);
        let space = &context.disk.space;
        let cannot_fill =
            has_failed || space.is_full() || space.are_marks_full() || context.health.lock().is_stalled();
        let is_learner = |group| {
            context.replicas.get(group).is_ok_and(|it| !is_voter(it.log.membership().membership(), it.id))
        };
        cannot_fill && context.replicas.groups().into_iter().all(is_learner)
    }

    /// Whether a learner of `group` must wait until this node votes in the directory's source, which wants it too.
    /// Nothing works without the source, and a backlog could take the room that is reserved for it.
    pub(crate) fn puts_off(&self, context: &Context, group: GroupId) -> bool {
        let Some(source) = context.directory.get().source.filter(|&source| source != group) else {
            return false;
        };
        // A source that still awaits the confirmation of its last move promotes nobody.
        let is_done = context.replicas.get(source).is_ok_and(|replica| {
            let stored = replica.log.membership();
            is_voter(stored.membership(), replica.id) || !awaited(&stored).is_empty()
        });
        let mut since = self.put_off_at.lock();
        if is_done || context.disk.space.room_bytes() >= AMPLE_ROOM * context.disk.space.source_bytes() {
            *since = None;
            return false;
        }
        since.get_or_insert_with(Instant::now).elapsed() < SOURCE_FIRST_TICKS * context.timing.tick
    }
}
