//! Which results may lack reports that were acknowledged, and which buckets can give none.
//!
//! A *rollback* is a `recover` of any group, a restore from a backup, or an old copy that the cluster has gone on from. Nobody can
//! know what it has lost. It can only have lost reports of the tasks that existed then, dated at most five minutes after it. So a
//! batch that holds such a bucket, and gets its result afterwards, is *incomplete*. The same holds for the buckets of a job on
//! which an operator has used `--accept-risk`. The mark is stored [in the result](crate::control::ResultBody), and so never changes.
//!
//! A rollback of control is dated by clocks that may be behind: a lone survivor's, or those of new or suspended machines. So it
//! counts as no earlier than the [time that the task's partner next gives](PartnersTime). If they were ahead, it counts as no later
//! than a time on which [both operators have since agreed](AgreeOnTime).
//!
//! If the two operators hold different reports of such a bucket, the Leader calls it *lost*. That deletes nothing. A new request
//! has the operators compare again, since one of them may have got its newest disks back.

use std::collections::BTreeMap;

use dap::{Bucket, Interval, Role, Time};
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Founded, PartnerKey, TaskSettings};
use crate::{Capability, GroupId, TaskKey, message::requests, ranges::Ranges};

requests! {
    V8 Command NoteRisk => ();
    V8 Command LoseBuckets => ();
    V8 Command HearPartnersTime => ();
    V8 Command AgreeOnTime => ();
    V8 Query ReadPartnersTime => Option<PartnersTime>;
    V8 Query IsIncomplete => Result<bool, UnknownRecovery>;
    V8 Query ReadLostBuckets => Vec<Interval>;
}

handlers! {
    commands: note_risk, lose_buckets, hear_partners_time, agree_on_time;
    queries: partners_time, lost_buckets;
}

/// What control keeps beside the times of its rollbacks, from format 8 on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Incomplete {
    /// The last task that existed at the latest rollback, unless that came before format 8.
    last_task: Option<TaskKey>,
    /// See [`NoteRisk`].
    pub(super) risked: BTreeMap<TaskKey, Ranges>,
    /// See [`LoseBuckets`].
    pub(super) lost: BTreeMap<TaskKey, Ranges>,
    /// It has the partners that the cluster had when control last went back.
    pub(super) partners_times: BTreeMap<PartnerKey, PartnersTime>,
}

/// What a partner's clocks have said since control last went back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartnersTime {
    /// Nothing yet. All results are marked until then, unless the partner is a Leader of other software, which gives no time
    /// and reads no mark.
    Awaited,
    /// The earliest time that they have given. Any is after the rollback, so clocks that were ahead count only until they are corrected.
    Earliest(Time),
    /// Every rollback so far came before this time, although one [has a later date](AgreeOnTime).
    Agreed(Time),
}

impl PartnersTime {
    /// Whether the partner's giving `time` changes this.
    pub fn is_changed_by(self, time: Time) -> bool {
        match self {
            Self::Awaited => true,
            Self::Earliest(known) => time < known,
            Self::Agreed(_) => false,
        }
    }
}

/// Tells control the time that a partner has just given.
#[derive(Debug, Serialize, Deserialize)]
pub struct HearPartnersTime(pub PartnerKey, pub Time);

/// Tells control a time that its own clocks have kept for ten minutes, and that a partner's show too. A rollback whose date is later
/// was dated by clocks that were ahead. Once the watermark has passed that date, no clocks can take it back.
#[derive(Debug, Serialize, Deserialize)]
pub struct AgreeOnTime(pub PartnerKey, pub Time);

/// Asks for a [`PartnersTime`]. There is none if control has not gone back since it has had that partner.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadPartnersTime(pub PartnerKey);

/// Records that an operator is about to use `--accept-risk` on a job that has reports of these buckets.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteRisk(pub TaskKey, pub Vec<Interval>);

/// Tells a Leader that its Helper holds other reports of these buckets, after a rollback. They take no more reports, and the
/// requests that wait for them are refused.
#[derive(Debug, Serialize, Deserialize)]
pub struct LoseBuckets {
    /// The buckets' task.
    pub task: TaskKey,
    /// The lost buckets, in order.
    pub buckets: Vec<Bucket>,
    /// Where the interval starts that a collector has asked for. The buckets from there to the last lost one are sealed, as they
    /// would have been without the loss. Otherwise a short one, which can join no later bucket, would keep a follower waiting.
    pub asked_from: Bucket,
}

/// Asks whether a batch that got its result now would be incomplete.
#[derive(Debug, Serialize, Deserialize)]
pub struct IsIncomplete {
    /// The batch's task.
    pub task: TaskKey,
    /// The buckets of time that it covers.
    pub dated: Interval,
    /// How often each group that the result depends on has been recovered, if at all. Groups serve before control knows of that.
    pub recoveries: BTreeMap<GroupId, u16>,
}

/// Control has yet to hear of a recovery, or to date it.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnknownRecovery;

/// Asks for a task's [lost](LoseBuckets) buckets. One may have got a result since.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadLostBuckets(pub TaskKey);

impl ClusterMetadata {
    /// When the cluster's latest rollback was noticed.
    pub fn rolled_back_at(&self) -> Option<Time> {
        let of_control = self.losses.dated.filter(|_| self.era() > 0).map(|(_, at)| at);
        of_control.max(self.copy_noticed_at).max(self.recovery_noticed_at)
    }
}

impl Founded {
    /// Follows each change to the [time of the latest rollback](ClusterMetadata::rolled_back_at).
    pub(super) fn note_rollback(&mut self) {
        if self.metadata.format.has(Capability::Format8) {
            self.history.incomplete.last_task =
                Some(self.metadata.tasks.last_key_used().unwrap_or(TaskKey(0)));
            for known in self.history.incomplete.partners_times.values_mut() {
                if let PartnersTime::Agreed(time) = *known {
                    *known = PartnersTime::Earliest(time);
                }
            }
        }
    }

    /// Follows the news that control has gone back, as far as this partner's tasks are concerned.
    pub(super) fn await_time_of(&mut self, partner: PartnerKey) {
        if self.metadata.format.has(Capability::Format8) {
            self.history.incomplete.partners_times.insert(partner, PartnersTime::Awaited);
        }
    }

    /// The same for all of them.
    pub(super) fn await_partners_times(&mut self) {
        for partner in Vec::from_iter(self.metadata.partners.keys().copied()) {
            self.await_time_of(partner);
        }
    }

    fn partners_time(&self, ReadPartnersTime(partner): ReadPartnersTime) -> Option<PartnersTime> {
        self.history.incomplete.partners_times.get(&partner).copied()
    }

    fn hear_partners_time(&mut self, HearPartnersTime(partner, time): HearPartnersTime) {
        if let Some(known) =
            self.history.incomplete.partners_times.get_mut(&partner).filter(|it| it.is_changed_by(time))
        {
            *known = PartnersTime::Earliest(time);
        }
    }

    fn agree_on_time(&mut self, AgreeOnTime(partner, time): AgreeOnTime) {
        let time = self.no_earlier_than_watermark(time);
        if self.metadata.partners.contains_key(&partner) && Some(time) < self.metadata.rolled_back_at() {
            self.history.incomplete.partners_times.insert(partner, PartnersTime::Agreed(time));
        }
    }

    /// The last bucket of which a rollback may have lost reports: this cluster's, or a partner's restore that has reset the sums.
    pub(super) fn last_bucket_rolled_back(&self, task: TaskKey) -> Option<Bucket> {
        let record = self.metadata.tasks.get(&task)?;
        let restores = &record.handshake.restores;
        let own = self.metadata.rolled_back_at().filter(|&at| match self.history.incomplete.last_task {
            Some(last) => task <= last,
            None => restores.past.added_at <= at,
        });
        let can_give_time = self.metadata.identity.role == Role::Leader
            || self.metadata.partners.get(&record.partner).is_some_and(|it| it.is_splitsum());
        let own = match own.and(self.partners_time(ReadPartnersTime(record.partner))) {
            Some(PartnersTime::Earliest(time)) => own.max(Some(time)),
            Some(PartnersTime::Agreed(time)) => Some(time),
            Some(PartnersTime::Awaited) if can_give_time => return Some(Bucket(u64::MAX)),
            Some(PartnersTime::Awaited) | None => own,
        };
        let partners = restores.partners.filter(|_| record.closed.resets() > 0).map(|it| it.since);
        Some(record.settings.task.bucket_of(own.max(partners)?.plus(TaskSettings::MAX_LEAD_SECS)))
    }

    pub(in crate::control) fn is_incomplete(&self, query: IsIncomplete) -> Result<bool, UnknownRecovery> {
        let IsIncomplete { task, dated, recoveries } = query;
        let known = |group| match group {
            GroupId::CONTROL => self.metadata.era().saturating_sub(self.metadata.losses.first_era),
            _ => self.history.timelines.recoveries.get(&group).copied().unwrap_or(0),
        };
        if self.metadata.is_era_undated() || recoveries.into_iter().any(|(group, count)| count > known(group))
        {
            return Err(UnknownRecovery);
        }
        let is_risked =
            self.history.incomplete.risked.get(&task).is_some_and(|it| it.overlaps(&dated.range()));
        // The tasks of partners that could not tell have lost as much, and go on. From format 9, a proof has dated that loss.
        let is_old_copy = match self.metadata.format.has(Capability::Format9) {
            true => self.metadata.partner_of(task).is_some_and(|it| it.showed_restore_at.is_some()),
            false => self.metadata.exposing_partners().next().is_some(),
        };
        Ok(is_risked || is_old_copy || Some(dated.start) <= self.last_bucket_rolled_back(task))
    }

    fn note_risk(&mut self, NoteRisk(task, intervals): NoteRisk) {
        if self.metadata.tasks.contains_key(&task) {
            let risked = self.history.incomplete.risked.entry(task).or_default();
            intervals.into_iter().for_each(|interval| risked.insert(interval.range()));
        }
    }

    fn lose_buckets(&mut self, LoseBuckets { task, buckets, asked_from }: LoseBuckets) {
        for bucket in buckets {
            let interval = Interval::of(bucket);
            if self.metadata.tasks.get(&task).is_some_and(|record| !record.closed.any_final(interval)) {
                self.history.incomplete.lost.entry(task).or_default().insert(interval.range());
                self.change_task(task).closed.seal(Interval { start: asked_from.min(bucket), ..interval });
                self.collection.dissolve_where(task, |other| other.contains(bucket));
            }
        }
    }

    /// Whether `interval`, which has no result, holds a bucket that was found to be lost.
    pub(in crate::control) fn has_lost_bucket(&self, task: TaskKey, interval: Interval) -> bool {
        self.history.incomplete.lost.get(&task).is_some_and(|lost| lost.overlaps(&interval.range()))
    }

    fn lost_buckets(&self, ReadLostBuckets(task): ReadLostBuckets) -> Vec<Interval> {
        self.history.incomplete.lost.get(&task).into_iter().flat_map(Ranges::intervals).collect()
    }
}
