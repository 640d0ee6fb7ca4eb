//! How control goes on from a [backup](super::backups), and what it does when a partner has gone on from one.
//!
//! The lost cluster may have released any bucket that had ended, and its report IDs are gone. If the same reports but one were
//! counted and released again, the difference would be a measurement. So the restored cluster closes those buckets, as *lost*.
//! It takes no work until its voters have [dated](DateEra) the restore, since the founder's clock alone may be wrong.
//!
//! Its sums are gone too, so the partner's would match no longer. Each restore therefore is a new [`Generation`]. A splitsum
//! partner that hears of one [resets](crate::Closed::resets) the task's sums, and keeps its report IDs and results.
//!
//! A restore begins an [era](super::era), just as `recover` does. After either, or after going on from an
//! [old copy](super::restores), control may lack a task that it has released buckets of. So a task that is added later starts
//! after the loss, and its earlier buckets may be [lost](super::forgotten).

use std::io;

use bytes::Bytes;
use dap::{Bucket, Interval, Role, Time};
use serde::{Deserialize, Serialize};

use crate::control::{
    Blank, ClusterMetadata, Control, Declined, Finished, Founded, LeaderId, Past, Phase, TaskRecord,
    TaskSettings,
};
use crate::{Capability, TaskKey, format::damaged, message::requests};

/// How far ahead of the true time an accepted timestamp can have been, which is while a cluster's clocks disagree.
const MOST_AHEAD_SECS: u64 = 86_400 + TaskSettings::MAX_LEAD_SECS;
/// Stands for the [cluster](Generation::cluster) of a generation that format 6 has forgotten.
const ANY_EARLIER_LEADER: [u8; 8] = [0; 8];

requests! {
    V6 Command Restore => Result<(), Declined>;
    V6 Command DateEra => ();
    V6 Command HearGeneration => ();
}

handlers! { commands: restore, date_era, hear_generation; }

/// What the metadata says of the times when control has lost part of its past.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Losses {
    /// The era in which this control group was founded. Each of its recoveries adds one.
    pub first_era: u16,
    /// The latest era that has been dated, and cluster time then.
    pub(in crate::control) dated: Option<(u16, Time)>,
    /// The latest restore.
    pub restored: Option<Restored>,
}

/// The times of a restore.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Restored {
    /// When its backup was made.
    pub backed_up_at: Time,
    /// By when the lost cluster had stopped, if the operator has said. A Leader puts the restore's own date in its place.
    pub lost_at: Option<Time>,
    /// When it was [dated](DateEra).
    pub at: Option<Time>,
}

/// A cluster since one of its restores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// The ID by which partners know the cluster. A task can move to another.
    pub cluster: [u8; 8],
    /// When it was restored. Unlike a count, this tells two restores of one backup apart.
    pub since: Time,
}

/// What backups and restores have done to one task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskRestores {
    /// The generation that the partner is told of. There is none for a partner that was not known to reset its sums, since it
    /// might learn to later, when those match again.
    pub own: Option<Generation>,
    /// The partner's generation, for which the sums were last reset.
    pub partners: Option<Generation>,
    /// The buckets that either cluster's restore has closed, unless they have a result here.
    pub lost: Option<Interval>,
    /// The task's first backup has [allowed](ClusterMetadata::may_release_early) the Helper early batches.
    pub(super) is_early: bool,
    /// If it was added after a loss, no command gives it an earlier start than this.
    pub(in crate::control) earliest_start: Option<Time>,
    /// Whether either cluster may have had it before, and forgotten it.
    pub past: Past,
    /// When control heard of a [recovery](crate::control::NoteRecoveries) or an old copy that has stopped the task, until its operator lets it go on.
    pub recovery_noticed_at: Option<Time>,
}

/// One step of filling a control that has just been founded with the identity that a backup has.
#[derive(Debug, Serialize, Deserialize)]
pub enum Restore {
    /// The next piece of the backup's snapshot, which may be too long for one entry.
    Piece(Bytes),
    /// Goes on from the snapshot, with this control's members, placement and admin token.
    Adopt {
        /// See [`Restored::lost_at`].
        lost_at: Option<Time>,
    },
    /// Some of the backup's results.
    Results(Vec<(TaskKey, Finished)>),
    /// The same in a backup of format 7 or later, with their [ages](crate::control::ReadResultAges).
    AgedResults(Vec<(TaskKey, Finished)>, Vec<u64>),
}

/// Tells control by when its present era had begun. After a restore, that closes the lost buckets and lets work begin.
#[derive(Debug, Serialize, Deserialize)]
pub struct DateEra {
    /// The era, which began before `now` was read.
    pub era: u16,
    /// Cluster time by a fresh reading that no voter disputes.
    pub now: Time,
    /// See [`Generation::cluster`].
    pub cluster: [u8; 8],
}

/// Takes in the generation that a task's partner has named under its MAC, if that [is news](TaskRestores::is_news).
#[derive(Debug, Serialize, Deserialize)]
pub struct HearGeneration {
    /// The task.
    pub task: TaskKey,
    /// `None` is from a Leader that has none for this task. It only sets aside the one that was known.
    pub generation: Option<Generation>,
    /// The first bucket that a restored Helper has left open.
    pub lost_before: Option<Bucket>,
}

impl TaskRestores {
    /// Whether the partner has been restored again. The lost cluster's generation, and an earlier restore's, are no news.
    pub fn is_news(&self, heard: Generation) -> bool {
        self.partners.is_none_or(|known| known.cluster != heard.cluster || known.since < heard.since)
    }
}

/// What decides which of a task's buckets stay open after a loss.
#[derive(Clone, Copy, Debug)]
pub struct Loss {
    /// When control went on.
    pub now: Time,
    /// See [`Restored::lost_at`].
    pub lost_at: Option<Time>,
    /// The task's batches can be released before their end.
    pub releases_early: bool,
    /// The bucket of the loss can go on: it cannot have been released, and the partner will reset its sums.
    pub keeps_last: bool,
}

impl Loss {
    /// The first bucket that cannot have been released, and whose sums will match the partner's.
    pub fn first_open(self, bucket_of: impl Fn(Time) -> Bucket) -> Bucket {
        let stopped_by = self.lost_at.unwrap_or(self.now);
        match self.lost_at {
            _ if self.releases_early => bucket_of(stopped_by.plus(MOST_AHEAD_SECS)).next(),
            Some(lost_at) if self.keeps_last => bucket_of(lost_at),
            _ => bucket_of(stopped_by).next(),
        }
    }
}

impl ClusterMetadata {
    /// Whether control awaits [`DateEra`].
    pub fn is_era_undated(&self) -> bool {
        self.format.has(Capability::Backups) && self.era() > self.losses.dated.map_or(0, |(era, _)| era)
    }

    /// Whether the cluster has been restored, and does not know yet which buckets are lost.
    pub fn is_restore_undated(&self) -> bool {
        self.losses.restored.is_some_and(|it| it.at.is_none())
    }

    /// When the cluster was last restored.
    pub fn restored_at(&self) -> Option<Time> {
        self.losses.restored?.at
    }

    /// The latest timestamp of a report that a restore or an old copy may have taken out of the cluster's counts.
    pub fn counts_lost_until(&self) -> Option<Time> {
        let lost_at = self.losses.restored.map(|it| it.lost_at.or(it.at).unwrap_or(Time(u64::MAX)));
        Some(lost_at.max(self.copy_noticed_at)?.plus(TaskSettings::MAX_LEAD_SECS))
    }

    /// Whether control has gone back, and so may have forgotten tasks and partners. It has not forgotten a `task` that it holds,
    /// has withdrawn or has deleted.
    pub fn may_have_forgotten(&self, task: Option<dap::TaskId>) -> bool {
        (self.is_era_undated() || self.blank().is_some())
            && task.is_none_or(|id| self.tasks.key_of(&id).is_none() && self.deleted.with_id(&id).is_none())
    }

    /// When control may have added tasks that it has forgotten. Only a single restore shows how far back that reaches.
    pub(in crate::control) fn blank(&self) -> Option<Blank> {
        let copied_at = self.copy_noticed_at;
        let only_loss = self.losses.restored.filter(|_| self.era() == 1 && copied_at.is_none());
        Some(Blank {
            from: only_loss.map(|it| it.backed_up_at).unwrap_or_default(),
            to: self.losses.dated.map(|(_, at)| at).max(copied_at)?,
        })
    }

    /// The start of a task that is being added, and the earliest that its operator may give it, if control may have forgotten
    /// it.
    pub(in crate::control) fn start_after_loss(
        &self,
        settings: &TaskSettings,
        has_new_id: bool,
    ) -> Result<Option<(Time, Time)>, Declined> {
        if has_new_id && self.losses.restored.is_none() {
            return Ok(None);
        }
        if self.is_era_undated() {
            return Err(Declined(
                "control has just been restored or recovered, and takes tasks once its voters agree on the time".into(),
            ));
        }
        let after = |time: Time| {
            // Whatever these settings say, a Helper may have released a bucket that was about to begin, but no later one.
            let now = time.plus(TaskSettings::MAX_LEAD_SECS);
            let loss =
                Loss { now, lost_at: None, releases_early: settings.releases_early(), keeps_last: false };
            settings.task.start_of(loss.first_open(|time| settings.task.bucket_of(time)))
        };
        let Losses { first_era, dated, restored } = self.losses;
        let lost_at = restored.filter(|_| self.era() == first_era).and_then(|it| it.lost_at);
        let (dated, copied_at) = (dated.map(|(_, at)| at), self.copy_noticed_at);
        Ok(dated.max(copied_at).map(after).zip(lost_at.or(dated).max(copied_at).map(after)))
    }
}

impl TaskRecord {
    /// Whether a restore has closed `bucket` without a result. A Helper that may have forgotten the task refuses a batch only
    /// if the Leader's count differs, since other software cannot show that the task is new.
    pub(in crate::control) fn has_lost(&self, bucket: Bucket, role: Role) -> bool {
        let TaskRestores { lost, past, .. } = self.handshake.restores;
        (lost.is_some_and(|lost| lost.contains(bucket)) || role == Role::Leader && past.has_lost(bucket))
            && !self.closed.any_collected(Interval::of(bucket))
    }
}

impl Control {
    /// The metadata in a backup's snapshot.
    pub fn metadata_in(snapshot: &[u8]) -> io::Result<ClusterMetadata> {
        Ok(Self::state_in(snapshot)?.metadata)
    }

    fn state_in(snapshot: &[u8]) -> io::Result<Founded> {
        crate::load::<Self>(snapshot)?.0.ok_or_else(|| damaged("the snapshot is empty"))
    }
}

impl Founded {
    fn restore(&mut self, step: Restore) -> Result<(), Declined> {
        let is_new = self.metadata.watermark.is_none();
        match step {
            Restore::Piece(piece) if is_new => self.history.restoring.push(piece),
            Restore::Adopt { lost_at } if is_new => {
                let snapshot = std::mem::take(&mut self.history.restoring).concat();
                self.adopt(
                    Control::state_in(&snapshot).map_err(|error| Declined(error.to_string()))?,
                    lost_at,
                );
            }
            Restore::Results(results) if self.metadata.is_restore_undated() => {
                results.into_iter().for_each(|(task, result)| self.restore_result(task, result, u64::MAX));
            }
            Restore::AgedResults(results, ages)
                if self.metadata.is_restore_undated() && ages.len() == results.len() =>
            {
                results
                    .into_iter()
                    .zip(ages)
                    .for_each(|((task, it), age)| self.restore_result(task, it, age));
            }
            _ => return Err(Declined("only a new cluster can be restored".into())),
        }
        Ok(())
    }

    fn adopt(&mut self, backed_up: Self, lost_at: Option<Time>) {
        let Self { metadata: new, index, .. } = std::mem::replace(self, backed_up);
        self.index = index;
        self.cluster.note_restore();
        self.collection.note_restore();
        // Any of them may have been revoked since.
        self.metadata.grants.clear();
        self.history.timelines.recoveries.clear();
        let era = self.metadata.era() + 1;
        let metadata = &mut self.metadata;
        (metadata.members, metadata.pins, metadata.last_node) = (new.members, new.pins, new.last_node);
        (metadata.placement, metadata.admin_tokens) = (new.placement, new.admin_tokens);
        let backed_up_at = metadata.backups.latest.take().map(|it| it.at).unwrap_or_default();
        metadata.backups.key_awaits_backup = false;
        metadata.ownerships.note_restore();
        metadata.backups.may_have_others = true;
        metadata.losses.first_era = era;
        metadata.losses.restored = Some(Restored { backed_up_at, lost_at, at: None });
        self.begin_era(crate::control::BeginEra(era));
    }

    fn date_era(&mut self, DateEra { era, now, cluster }: DateEra) {
        if era != self.metadata.era() || !self.metadata.is_era_undated() {
            return;
        }
        self.record_loss(now);
        self.note_rollback();
        self.take_all_back(now);
        let leads = self.metadata.identity.role == Role::Leader;
        let ClusterMetadata { losses, watermark, tasks, format, .. } = self.change_metadata();
        let earlier = losses.dated.map(|(_, at)| at.plus(1)).max(losses.restored.map(|it| it.backed_up_at));
        let now = now.max(earlier.max(*watermark).unwrap_or_default());
        losses.dated = Some((era, now));
        let Some(Restored { lost_at, at: at @ None, .. }) = &mut losses.restored else {
            return self.stop_releases(now);
        };
        *at = Some(now);
        if leads && format.has(Capability::Format8) {
            // The operator's time may be too early. A Helper needs it to save the reports that wait, but a Leader's are gone.
            *lost_at = lost_at.map(|typed| typed.max(now));
        }
        let lost_at = *lost_at;
        for task in Vec::from_iter(tasks.keys().copied()) {
            let partner_resets = self.partner_resets(task);
            let is_settled = leads || self.metadata.has_settled(task);
            // A Helper counts reports that are a little ahead of its clocks, and such a Leader keeps them in its sums.
            let has_sums_ahead =
                !leads && !partner_resets && self.metadata.format.has(Capability::ExactBackups);
            let lead = if is_settled && !has_sums_ahead { 0 } else { TaskSettings::MAX_LEAD_SECS };
            let TaskRecord { settings, handshake, standing, .. } = self.change_task(task);
            handshake.restores.own = partner_resets.then_some(Generation { cluster, since: now });
            // The lost cluster may have sent or accepted reports under these settings.
            if standing.phase == Phase::Unused {
                standing.phase = Phase::Fixed;
            }
            let releases_early = settings.releases_early() || handshake.restores.is_early;
            let (now, lost_at) = (now.plus(lead), lost_at.map(|at| at.plus(lead)));
            let loss = Loss { now, lost_at, releases_early, keeps_last: partner_resets && is_settled };
            let edge = loss.first_open(|time| settings.task.bucket_of(time));
            let resumes_at = settings.task.start_of(edge);
            self.go_back(task, resumes_at, Some(edge));
        }
    }

    /// Whether a task's partner will reset its sums when it hears of a restore.
    ///
    /// A backup may be from before the partner was first heard. Only a splitsum that has run the task without ever giving its
    /// testimony is too old to reset them.
    fn partner_resets(&self, task: TaskKey) -> bool {
        let TaskRecord { partner, standing, .. } = self.metadata.tasks[&task];
        self.history.timelines.partners.contains_key(&partner)
            || self.metadata.format.has(Capability::ExactBackups)
                && self.metadata.partners[&partner].is_splitsum()
                && (partner.has_agreement() || standing.phase == Phase::Unused)
    }

    /// Format 6 forgot an earlier Leader's restore when a task moved. So as format 7 begins, any that it may have had counts as heard.
    pub(in crate::control) fn inherit_generations(&mut self) {
        let until = self.metadata.watermark.unwrap_or_default().plus(TaskSettings::MAX_LEAD_SECS);
        let moved = self.metadata.tasks.iter().filter(|(_, record)| record.handshake.successor.is_some());
        self.history.generations.extend(moved.map(|(&task, _)| (task, [(ANY_EARLIER_LEADER, until)].into())));
    }

    /// Keeps a generation other than the one in the task's record, and returns whether the sums have yet to be reset for it.
    pub(in crate::control) fn remember_generation(
        &mut self,
        task: TaskKey,
        Generation { cluster, since }: Generation,
    ) -> bool {
        let known = self.history.generations.entry(task).or_default();
        let is_news = known.get(&cluster).or(known.get(&ANY_EARLIER_LEADER)) < Some(&since);
        if is_news {
            known.insert(cluster, since);
        }
        is_news
    }

    fn hear_generation(&mut self, HearGeneration { task, generation, lost_before }: HearGeneration) {
        let Some(restores) = self.metadata.tasks.get(&task).map(|it| it.handshake.restores) else { return };
        if let Some(known) = restores.partners.filter(|_| self.metadata.format.has(Capability::LossesByTask))
        {
            let latest = self.history.generations.entry(task).or_default().entry(known.cluster).or_default();
            *latest = known.since.max(*latest);
        }
        let Some(heard) = generation else {
            return self.change_handshake(task, |it| it.restores.partners = None);
        };
        // While a task moves, two clusters speak in turn. Each restore resets the sums once, however often it is named.
        let successor = self.metadata.tasks[&task].handshake.successor.filter(|it| it.id.0 == heard.cluster);
        // A successor that was restored before its start had counted nothing, and the sums are all an earlier Leader's.
        let had_not_started =
            successor.is_some_and(|it| heard.since.plus(TaskSettings::MAX_LEAD_SECS) < it.from);
        let earlier = self.history.generations.get(&task).and_then(|known| {
            let inherited = known.get(&ANY_EARLIER_LEADER).filter(|_| successor.is_none());
            known.get(&heard.cluster).copied().or(inherited.map(|&until| until.min(heard.since)))
        });
        if let Some(since) = earlier.filter(|&since| since >= heard.since) {
            self.change_handshake(task, |it| it.restores.partners = Some(Generation { since, ..heard }));
        } else if restores.is_news(heard)
            && had_not_started
            && self.metadata.format.has(Capability::LossesByTask)
        {
            self.change_handshake(task, |it| it.restores.partners = generation);
        } else if restores.is_news(heard) && self.change_task(task).closed.reset() {
            self.change_task(task).handshake.restores.partners = generation;
            self.spare_earlier_leaders(task, LeaderId(heard.cluster));
            lost_before.into_iter().for_each(|edge| self.lose_before(task, edge));
        }
    }

    /// Unlike an expiry, this does not wait for a batch that the Helper has been asked for, since one side's sums are gone.
    pub(super) fn lose_before(&mut self, task: TaskKey, edge: Bucket) {
        let TaskRecord { closed, handshake, .. } = self.change_task(task);
        if edge > closed.expired_before() {
            let start = handshake.restores.lost.map_or(closed.expired_before(), |earlier| earlier.start);
            handshake.restores.lost = Some(Interval { start, end: edge });
            closed.expire_before(edge);
            self.collection.dissolve_where(task, |interval| interval.start < edge);
            self.collection.dissolve_selected(&self.metadata, task);
        }
    }
}
