//! The work that no request prompts, and that is the same in both roles.
//!
//! | Module | Runs on | Job |
//! |---|---|---|
//! | [`watch`] | every node | keeps the metadata cache and cluster time recent, and judges losses |
//! | [`tree`] | every node | passes both down a tree of members, to spare control |
//! | [`keys`] | every node, and control's leader | rotates the HPKE keys |
//! | [`detector`] | every node, and control's leader | finds lost members |
//! | [`silences`] | control's voters | remembers for how long members have been silent |
//! | [`follow`] | each group's leader | brings control's decisions to the group |
//! | [`placement`] | control's leader | places groups, and replaces lost members |
//! | [`numbers`] | any node | asks which numbers are in use, before a task or a group gets one |
//! | [`proven`] | control's voters | learns from the others, after a start, how much time has surely passed |
//! | [`watermark`] | control's leader | moves the watermark |
//! | [`format`](mod@format) | control's leader | raises the cluster's format version |

pub(crate) mod detector;
mod ends;
mod follow;
mod format;
pub(crate) mod keys;
pub(crate) mod numbers;
mod placement;
pub(crate) mod proven;
pub(crate) mod silences;
pub(crate) mod tree;
mod watch;
mod watermark;

use std::sync::Arc;

use state::{GroupId, GroupKind};
use tokio::task::JoinSet;

use crate::core::Core;

/// Starts the loops that every node runs.
pub(crate) fn start(core: &Arc<Core>) {
    core.spawn(watch::watch_control(core.clone()));
    core.spawn(watch::watch_clocks(core.clone()));
    core.spawn(proven::ask_voters(core.clone()));
    core.spawn(tree::listen(core.clone()));
    core.spawn(detector::name_suspects(core.clone()));
    core.spawn(keys::hold_keys(core.clone()));
    core.spawn(watch::watch_starts(core.clone()));
    core.spawn(crate::restores::watch(core.clone()));
    core.spawn(crate::backups::watch(core.clone()));
    core.spawn(crate::limits::disk_share::watch(core.clone()));
    core.spawn(watch::watch_losses(core.clone()));
}

/// Starts the loops that the leader of `group` runs in either role. They end when the set is dropped.
pub(crate) fn lead(core: &Arc<Core>, group: GroupId) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    tasks.spawn(follow::follow(core.clone(), group));
    if group.kind() == GroupKind::Control {
        tasks.spawn(placement::arrange(core.clone()));
        tasks.spawn(watermark::advance_watermark(core.clone()));
        tasks.spawn(watermark::date_tasks_back(core.clone()));
        tasks.spawn(format::raise_format(core.clone()));
        tasks.spawn(keys::rotate_on_schedule(core.clone()));
    }
    tasks
}
