//! What control does when `recover` has been used, so that no report is released twice.
//!
//! A lane or a shard may have forgotten a report's ID, or that its job was finished. A closed bucket keeps most reports out of a second
//! batch, but nothing else does so if the Leader [selects](crate::control::TakePlaces) the batches. The difference between two of those
//! could then be a measurement. Only the operator can know that nothing was forgotten, so such tasks stop until it
//! [chooses](crate::control::AcceptRestore) between that risk and refusing every timestamp that may have counted.
//!
//! A Helper's control may have forgotten a release, so all of its tasks stop in the same way. Its Leader
//! [tells it](RecallReleases) of the batches that have results, but could leave one out.

use std::collections::BTreeMap;

use dap::{Bucket, Role, Time};
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Founded, Release, TaskRecord, TaskSettings};
use crate::{Capability, GroupId, TaskKey, message::requests};

requests! {
    V6 Command NoteRecoveries => ();
    V6 Command HearOfLoss => ();
    V8 Command RecallReleases => ();
}

handlers! { commands: recall_releases, note_recoveries, hear_of_loss; }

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

/// Tells a Helper that [may have forgotten releases](ClusterMetadata::forgot_releases_at) what its Leader has had. It closes and
/// lists those batches, whose shares it cannot give again.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecallReleases(pub TaskKey, pub Vec<Release>);

impl ClusterMetadata {
    /// When this Helper went on from a recovered control or an old copy, while buckets of the task from before that last. A restore
    /// closes such buckets by itself.
    pub fn forgot_releases_at(&self, task: TaskKey) -> Option<Time> {
        let record = self.tasks.get(&task).filter(|_| self.format.has(Capability::Format8))?;
        let recovered_at =
            self.losses.dated.filter(|&(era, _)| era > self.losses.first_era).map(|(_, at)| at);
        recovered_at.max(self.copy_noticed_at).filter(|&at| {
            let last = record.settings.task.bucket_of(at.plus(TaskSettings::MAX_LEAD_SECS));
            self.identity.role == Role::Helper && Some(record.settings.expires_at(last)) > self.watermark
        })
    }

    /// Whether the cluster is known to have gone on without some of its past, at `time` or later.
    pub fn has_gone_back_since(&self, time: Time) -> bool {
        self.rolled_back_at() >= Some(time)
    }
}

impl Founded {
    fn note_recoveries(&mut self, NoteRecoveries { mut counts, now }: NoteRecoveries) {
        let known = &mut self.history.timelines.recoveries;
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
        self.note_rollback();
        self.stop_tasks(now, dap::Task::is_leader_selected);
    }

    /// Follows a recovery of control.
    pub(super) fn stop_releases(&mut self, now: Time) {
        if self.metadata.identity.role == Role::Helper && self.metadata.format.has(Capability::Format8) {
            self.stop_tasks(now, |_| true);
        }
    }

    pub(in crate::control) fn stop_tasks(&mut self, now: Time, is_at_risk: impl Fn(&dap::Task) -> bool) {
        let at_risk = self.metadata.tasks.iter().filter(|(_, it)| is_at_risk(&it.settings.task));
        for task in Vec::from_iter(at_risk.map(|(&key, _)| key)) {
            let noticed = &mut self.change_task(task).handshake.restores.recovery_noticed_at;
            *noticed = Some(now).max(*noticed);
            self.collection.doubt_filling(&self.metadata, task);
        }
    }

    fn recall_releases(&mut self, RecallReleases(task, releases): RecallReleases) {
        let Some(forgot_at) = self.metadata.forgot_releases_at(task) else { return };
        let rolled_back = self.last_bucket_rolled_back(task).unwrap_or(Bucket(0));
        for Release(request) in releases {
            let TaskRecord { settings: TaskSettings { task: dap, .. }, .. } = &self.metadata.tasks[&task];
            let last = dap.bucket_of(forgot_at.plus(TaskSettings::MAX_LEAD_SECS)).max(rolled_back);
            let may_have_been_released = request.count >= dap.min_batch_size
                && (dap.is_leader_selected() || request.batch.start <= last);
            if may_have_been_released && !self.collection.has_released(&self.metadata, task, request.batch) {
                self.collection.store_result(task, request, None);
                let may_forget = self.metadata.format.has(Capability::Format9);
                let closed = &mut self.change_task(task).closed;
                // It may be older than forgotten releases, which it must not make look remembered.
                match may_forget && request.batch.end <= closed.remembers_from() {
                    true => closed.seal(request.batch),
                    false => closed.collect(request.batch),
                }
            }
        }
    }

    fn hear_of_loss(&mut self, HearOfLoss(task, edge): HearOfLoss) {
        if self.metadata.tasks.contains_key(&task) {
            self.lose_before(task, edge);
        }
    }
}
