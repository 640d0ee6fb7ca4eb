//! What control does when `recover` has been used on a lane or a shard.
//!
//! The group may have forgotten a report's ID, or that its job was finished. A closed bucket keeps most reports out of a second
//! batch, but nothing else does so if the Leader [selects](super::selection) the batches. The difference between two of those
//! could then be a measurement. Only the operator can know that nothing was forgotten, so such tasks stop until it
//! [chooses](super::AcceptRestore) between that risk and refusing every timestamp that may have counted.

use std::collections::BTreeMap;

use dap::{Bucket, Role, Time};
use serde::{Deserialize, Serialize};

use super::{ClusterMetadata, Founded, Loss};
use crate::{Capability, GroupId, TaskKey, message::requests};

requests! {
    since V6;
    Command NoteRecoveries => ();
    Command HearOfLoss => ();
}

handlers! {
    note_recoveries,
    hear_of_loss,
}

/// Stops every task whose batches the Leader selects, if a group has been recovered more often than control knew.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteRecoveries {
    /// How often each of some groups has been recovered.
    pub counts: BTreeMap<GroupId, u16>,
    /// The latest that cluster time may be.
    pub now: Time,
}

/// Tells a Leader that its Helper has given up a task's buckets before this one, so that it takes no more uploads for them.
#[derive(Debug, Serialize, Deserialize)]
pub struct HearOfLoss(pub TaskKey, pub Bucket);

impl ClusterMetadata {
    /// Whether the cluster is known to have gone on without some of its past, at `time` or later.
    pub fn has_gone_back_since(&self, time: Time) -> bool {
        let of_control = self.losses.dated.filter(|_| self.era() > 0).map(|(_, at)| at);
        of_control.max(self.copy_noticed_at).max(self.recovery_noticed_at) >= Some(time)
    }
}

impl Founded {
    fn note_recoveries(&mut self, NoteRecoveries { mut counts, now }: NoteRecoveries) {
        let known = &mut self.timelines.recoveries;
        counts.retain(|group, count| *count > known.get(group).copied().unwrap_or(0));
        if counts.is_empty() {
            return;
        }
        known.append(&mut counts);
        let now = self.no_earlier_than_watermark(now);
        if self.metadata.format.has(Capability::DatedRecoveries) {
            let latest = &mut self.change_metadata().recovery_noticed_at;
            *latest = Some(now).max(*latest);
        }
        let selected = self.metadata.tasks.iter().filter(|(_, it)| it.settings.task.is_leader_selected());
        for task in Vec::from_iter(selected.map(|(&key, _)| key)) {
            let noticed = &mut self.change_task(task).handshake.restores.recovery_noticed_at;
            *noticed = Some(now).max(*noticed);
        }
    }

    fn hear_of_loss(&mut self, HearOfLoss(task, edge): HearOfLoss) {
        if self.metadata.tasks.contains_key(&task) {
            self.lose_before(task, edge);
        }
    }

    /// Closes the buckets whose reports the operator has given up. A Helper calls them lost, so that its Leader is told.
    pub(super) fn drop_before(&mut self, task: TaskKey, edge: Bucket) {
        if self.metadata.identity.role == Role::Helper && self.metadata.format.has(Capability::LossesByTask) {
            self.lose_before(task, edge);
        } else {
            self.expire_buckets(task, edge);
        }
    }

    /// Closes the bucket of every timestamp that the task may have accepted by `now`.
    pub(super) fn lose_all_accepted(&mut self, task: TaskKey, now: Time) {
        let loss = Loss { now, lost_at: None, releases_early: true, keeps_last: false };
        let edge = loss.first_open(|time| self.metadata.tasks[&task].settings.task.bucket_of(time));
        self.lose_before(task, edge);
    }
}
