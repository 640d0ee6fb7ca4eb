//! What a backup holds of control, and what control holds back until a backup has it.
//!
//! A backup is a [snapshot](ReadSnapshot) without the results, followed by the results. [`losses`](super::losses) restores it.

use bytes::Bytes;
use dap::{Role, Time};
use serde::{Deserialize, Serialize};

use crate::control::{
    ClusterMetadata, Control, Declined, Founded, KeyState, PartnerKey, RotateKeyAvoiding, TaskRecord,
    TaskSettings,
};
use crate::{Capability, TaskKey, message::requests};

requests! {
    V6 Command NoteBackup => Result<(), Declined>;
    V6 Command RotateKeyOnSchedule => Result<(), Declined>;
    V6 Query ReadSnapshot => Option<(Coverage, Bytes)>;
    V6 Query IsBackupOutdated => bool;
}

handlers! {
    commands: note_backup, rotate_key_on_schedule;
    queries: snapshot, is_backup_outdated;
}

/// What the metadata says of backups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backups {
    /// A backup may exist. It is set before the first snapshot is read.
    pub are_in_use: bool,
    /// What the latest that was written whole holds.
    pub latest: Option<Coverage>,
    /// The pending key is advertised only once a backup holds it.
    pub(in crate::control) key_awaits_backup: bool,
    /// The tasks before this one are [settled](ClusterMetadata::has_settled).
    settled_before: Option<TaskKey>,
    /// The cluster has been restored, so there may be backups that it knows nothing of. They may have settled any task that its
    /// own backup had not.
    pub(super) may_have_others: bool,
}

/// How far control had come when a snapshot was read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Coverage {
    /// Cluster time.
    pub at: Time,
    pub(in crate::control) version: u64,
    next_task: TaskKey,
    deleted_tasks: usize,
    last_partner: Option<PartnerKey>,
    key_ids: Vec<u8>,
}

/// Tells control what has become of a backup.
#[derive(Debug, Serialize, Deserialize)]
pub enum NoteBackup {
    /// Its snapshot is about to be read.
    Begun {
        /// The tasks whose batches a Helper may release before their end, although they lack `collect_early`.
        allow_early: Vec<TaskKey>,
    },
    /// It is on a disk.
    Written(Coverage),
    /// The operator has destroyed every backup, and makes no more.
    Stopped,
}

/// A rotation that no operator has asked for, and so none would know to follow with a backup.
#[derive(Debug, Serialize, Deserialize)]
pub struct RotateKeyOnSchedule {
    /// The rotation.
    pub rotation: RotateKeyAvoiding,
    /// The private X-Wing key that comes with it, if any.
    pub x_wing: Option<dap::Secret>,
}

/// Asks for a checkpoint of control that lacks the results.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSnapshot {
    /// Cluster time when the request was made.
    pub now: Time,
}

/// How an operator frees a task from what its backups say.
const START_AFRESH: &str =
    "Delete every backup, run `splitsum backup stop --all-are-deleted`, and repeat this command";

impl ClusterMetadata {
    /// Whether it is fixed, alike in every backup, if a Helper may release this task's batches early. A task's first backup
    /// fixes that.
    pub(in crate::control) fn has_settled(&self, task: TaskKey) -> bool {
        Some(task) < self.backups.settled_before || self.settled_anew.contains(&task)
    }

    /// Refuses a repair under which a report could be released before its bucket has ended by the settings in a backup.
    pub(in crate::control) fn check_repair_against_backups(
        &self,
        task: TaskKey,
        new: &TaskSettings,
    ) -> Result<(), Declined> {
        let TaskRecord { settings: old, handshake, .. } = &self.tasks[&task];
        let Backups { are_in_use, latest, may_have_others, .. } = &self.backups;
        let is_in_no_backup = !are_in_use
            || !may_have_others
                && latest.as_ref().is_some_and(|it| it.next_task <= task)
                && !self.has_settled(task);
        let releases_sooner = new.task.is_leader_selected()
            || self.identity.role == Role::Leader && new.collect_early
            || !new.task.time_precision_secs.is_multiple_of(old.task.time_precision_secs);
        // A restore closes a selected task's buckets up to a day after the loss, by the precision that its backup has.
        let stays_selected = new.task.is_leader_selected()
            && old.task.time_precision_secs.is_multiple_of(new.task.time_precision_secs);
        let is_allowed_for = old.collect_early
            || handshake.restores.is_early
            || old.task.is_leader_selected() && (stays_selected || !self.format.has(Capability::Format8));
        Declined::unless(
            is_in_no_backup
                || !releases_sooner
                || is_allowed_for
                || !self.format.has(Capability::ExactBackups),
            format_args!(
                "with this collect_early, batch_size or time_precision, a restore of an earlier backup could release a \
                 report twice. {START_AFRESH}"
            ),
        )
    }

    /// Whether a Helper may release a batch of this task before its end. A restore opens the buckets that had not ended when
    /// the cluster was lost, unless its backup says that they may have been released.
    pub fn may_release_early(&self, task: TaskKey) -> bool {
        if self.has_settled(task) {
            self.tasks.get(&task).is_some_and(|record| record.handshake.restores.is_early)
        } else {
            !self.backups.may_have_others
        }
    }
}

impl Founded {
    fn snapshot(&self, ReadSnapshot { now }: ReadSnapshot) -> Option<(Coverage, Bytes)> {
        let coverage = Coverage {
            at: now,
            version: self.metadata.version,
            next_task: self.metadata.next_task_key().unwrap_or(TaskKey(u32::MAX)),
            deleted_tasks: self.metadata.deleted.len(),
            last_partner: self.metadata.partners.last_key_used(),
            key_ids: self.metadata.keys.iter().map(|key| key.id).collect(),
        };
        let mut copy = self.clone();
        copy.collection.prepare_backup();
        copy.metadata.backups.latest = Some(coverage.clone());
        Some((coverage, crate::save(&Control(Some(copy))).into()))
    }

    /// A restore makes a new admin token, so no backup needs the present one.
    fn is_backup_outdated(&self, _: IsBackupOutdated) -> bool {
        let Backups { are_in_use, latest, .. } = &self.metadata.backups;
        *are_in_use
            && latest.as_ref().is_none_or(|latest| {
                self.metadata.next_task_key().unwrap_or(TaskKey(u32::MAX)) > latest.next_task
                    || self.history.backups_outdated_at > latest.version
                    || self.metadata.deleted.len() > latest.deleted_tasks
                    || self.metadata.partners.last_key_used() > latest.last_partner
                    || self.metadata.keys.iter().any(|key| !latest.key_ids.contains(&key.id))
                    || self.cluster.has_rotated_a_peers_token_since(latest.version)
            })
    }

    fn begin_backup(&mut self, mut early: Vec<TaskKey>) -> Result<(), Declined> {
        let metadata = &self.metadata;
        Declined::unless(
            early.iter().all(|&task| metadata.may_release_early(task)),
            format_args!(
                "--allow-early: an earlier backup may hold the task without it, and a restore of that one could release a \
                 bucket twice. {START_AFRESH}"
            ),
        )?;
        if metadata.identity.role == Role::Helper && !metadata.backups.may_have_others {
            let new = metadata.tasks.iter().filter(|&(&task, _)| !metadata.has_settled(task));
            early.extend(new.filter(|(_, record)| record.settings.collect_early).map(|(&task, _)| task));
            self.metadata.backups.settled_before =
                Some(metadata.next_task_key().unwrap_or(TaskKey(u32::MAX)));
            self.metadata.settled_anew.clear();
            for task in early {
                self.change_handshake(task, |it| it.restores.is_early = true);
            }
        }
        self.change_metadata().backups.are_in_use = true;
        Ok(())
    }

    fn note_backup(&mut self, note: NoteBackup) -> Result<(), Declined> {
        let newest_key = self.metadata.newest_key().id;
        let backups = &mut self.change_metadata().backups;
        match note {
            NoteBackup::Begun { allow_early } => self.begin_backup(allow_early)?,
            NoteBackup::Written(new)
                if backups.latest.as_ref().is_none_or(|old| old.version <= new.version) =>
            {
                backups.key_awaits_backup &= !new.key_ids.contains(&newest_key);
                backups.latest = Some(new);
            }
            NoteBackup::Written(_) => {}
            NoteBackup::Stopped => {
                *backups = Backups::default();
                self.metadata.settled_anew.clear();
            }
        }
        Ok(())
    }

    fn rotate_key_on_schedule(
        &mut self,
        RotateKeyOnSchedule { rotation, x_wing }: RotateKeyOnSchedule,
    ) -> Result<(), Declined> {
        let is_pending = |state: &Self| state.metadata.newest_key().state == KeyState::Pending;
        if !is_pending(self) {
            self.add_pending_keys(rotation, x_wing)?;
            self.change_metadata().backups.key_awaits_backup =
                self.metadata.backups.are_in_use && is_pending(self);
        }
        Ok(())
    }
}

/// Asks whether backups are in use, and the latest lacks a key, or a change to a task or a partner.
#[derive(Debug, Serialize, Deserialize)]
pub struct IsBackupOutdated;
