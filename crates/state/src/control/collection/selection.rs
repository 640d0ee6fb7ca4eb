//! Batches that the Leader selects.
//!
//! A Leader fills one batch of a task at a time. Before a job is first sent, it takes a *place* in that batch for each of its
//! reports. Once its lane has closed it, the places of its valid reports are used up, and the others are free again.
//!
//! Invariants:
//! - A batch's valid reports and the places that are held in it never add up to more than `batch_size`.
//! - A job keeps its places until its lane has closed it, so every send of it names one batch.
//! - A batch is given to one collector's key at most, and only once it is full. A key keeps its batch.
//! - A Leader's number names one batch for good. None is ever [ahead of the clock](last_number_at), so a Leader that may have
//!   forgotten batches, or that takes over from another, can [skip](Collection::skip_numbers) all of theirs.
//! - A batch without a result ends when the bucket of its oldest valid report expires or is lost. One that is filling also ends
//!   with the [date](Places::first) of a job that still holds places in it.
//!
//! After a rollback, the batch that is filling may have more reports at the Helper, or have been released. So control itself
//! [holds its free places](Places::IN_DOUBT), until the operators have compared it.
//!
//! A Helper only numbers the IDs that it is sent. Neither operator ever closes a bucket of time for a batch, so report IDs stay
//! until they expire, and that keeps a report out of a second batch.

use std::collections::{BTreeMap, BTreeSet};

use dap::{
    BatchId, BatchNumber, Bucket, Field, Interval, JobId, Role, Time,
    selected::{Query, Selector, number_in},
};
use serde::{Deserialize, Serialize};

use crate::control::{BatchError, ClusterMetadata, Collection, TaskRecord, TaskSettings};
use crate::{Capability, GroupId, TaskKey, lane::Tally, message::requests};

requests! {
    V6 Command TakePlaces => Option<Places>;
    V6 Command ReturnPlaces => ();
    V6 Command AbandonBatch => ();
    V6 Command AssignBatch => Option<BatchNumber>;
    V6 Command NumberBatch => Option<BatchNumber>;
    V6 Query ReadPlaces => Occupancy;
    V6 Query FindBatch => Option<BatchNumber>;
    V6 Query FindSuccessor => Option<BatchNumber>;
    V6 Query ReadSelector => Option<Selector>;
    V7 Command TakeTimelyPlaces => Result<Option<Places>, MayHaveExpired>;
    V7 Query ReadNumberDue => Time;
    V8 Query ListEndedBatches => BTreeSet<BatchNumber>;
}

handlers! {
    commands: collection.take_places(metadata), collection.take_timely_places(metadata),
        collection.return_places(metadata), collection.abandon_batch, collection.assign_batch(metadata),
        collection.number_batch(metadata);
    queries: collection.occupancy(metadata), collection.number_due, collection.ended_batches(metadata),
        collection.find_batch(metadata), collection.find_successor, collection.selector;
}

/// How far apart a Helper's eras start their numbers. Control may have forgotten batches whose sums still exist.
const NUMBERS_AN_ERA: u32 = 1_000_000;
/// The start of 2026.
const NUMBERS_BEGAN_SECS: u64 = 1_767_225_600;
/// The most that the sums of a task's uncollected batches should take in one lane or shard.
const UNCOLLECTED_BYTES: u64 = 64_000_000;
/// The bounds on how many batches that allows.
const UNCOLLECTED_BATCHES: [u64; 2] = [4, 10_000];
/// A Helper allows this many times as much, so that it is the Leader that waits.
const HELPER_SLACK: u64 = 2;
/// The oldest bucket of a batch that has no report yet.
const UNDATED: Bucket = Bucket(u64::MAX);

/// Gives an open job places in the batch that is filling, unless it has some. The reply is `None` if none is free, or if a
/// new batch's number is not due.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TakePlaces {
    /// The job's task.
    pub task: TaskKey,
    /// The job.
    pub job: JobId,
    /// The lane that has created it.
    pub lane: GroupId,
    /// How many reports it has.
    pub count: u64,
    /// See [`Places::first`].
    pub first: Bucket,
    /// A random ID, in case this begins a batch.
    pub new_batch: BatchId,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// Like [`TakePlaces`], but gives no new place in a batch whose oldest report is due to expire. After an outage the watermark is
/// behind, and the Helper's need not be.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeTimelyPlaces {
    /// The request.
    pub take: TakePlaces,
    /// A time that has surely passed. A batch that is due by then ends.
    pub proven: Time,
    /// What the clocks show. A batch that is due by then takes no new job.
    pub shown: Time,
}

/// The batch that is filling has expired if the clocks are right, which is not yet known.
#[derive(Debug, Serialize, Deserialize)]
pub struct MayHaveExpired;

/// A job's places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places {
    /// The batch that they are in.
    pub batch: BatchNumber,
    /// That batch's ID.
    pub id: BatchId,
    /// The job's lane.
    pub lane: GroupId,
    /// How many they are. The job must be [cut](crate::lane::CutJob) to this before it is sent.
    pub count: u64,
    /// The bucket of a report that the job keeps: its first, until it has been cut, and then its latest. If that expires, the job
    /// may be dropped although the Helper has counted it.
    pub first: Bucket,
}

impl Places {
    /// Stands for a job whose lane is control, and which has all the places of a batch that a rollback has put in doubt.
    pub const IN_DOUBT: JobId = JobId([0; 16]);
}

/// Takes back the places of jobs that their lanes have closed. It is safe to repeat, and to apply late.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReturnPlaces {
    /// The jobs' task.
    pub task: TaskKey,
    /// The [batch](Occupancy::batch) that was filling when the jobs were listed.
    pub batch: BatchNumber,
    /// What their lanes have said of it since.
    pub tallies: Vec<(GroupId, Tally)>,
}

/// Gives up the batch that is filling, because the Helper says that it has released one with its ID.
#[derive(Debug, Serialize, Deserialize)]
pub struct AbandonBatch(pub TaskKey, pub BatchNumber);

/// Gives a collector's query the batch that [`FindBatch`] finds.
#[derive(Debug, Serialize, Deserialize)]
pub struct AssignBatch(pub TaskKey, pub Query);

/// Gives a batch its number at the Helper, unless it has one. The reply is `None` while too many are uncollected.
#[derive(Debug, Serialize, Deserialize)]
pub struct NumberBatch {
    /// The batch's task.
    pub task: TaskKey,
    /// The ID that the Leader has chosen.
    pub id: BatchId,
    /// The earliest bucket of the first job's valid reports.
    pub oldest: Bucket,
}

/// Asks who holds a task's places.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadPlaces(pub TaskKey);

/// A task's places.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Occupancy {
    /// The batch that is filling, or zero.
    pub batch: BatchNumber,
    /// Those that jobs hold.
    pub held: BTreeMap<JobId, Places>,
    /// How many a job could take now.
    pub free: u64,
}

/// Asks for the batch that a query has, or would be given now. A Helper asks by ID.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindBatch(pub TaskKey, pub Query);

/// Asks where a collector goes on, if its query names a number that has been skipped.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindSuccessor(pub TaskKey, pub Query);

/// Asks when the first number after a task's skipped ones is due.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadNumberDue(pub TaskKey);

/// Asks for the names of a batch that has been given to a collector.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSelector(pub TaskKey, pub BatchNumber);

/// Asks which of a task's batches have ended without a result.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListEndedBatches(pub TaskKey);

/// One task's batches.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Selection {
    /// All but those that have [gone to the archive](super::selected_past). The latest is always here.
    pub(super) batches: BTreeMap<BatchNumber, Selected>,
    pub(super) filling: Option<Filling>,
    held: BTreeMap<JobId, Places>,
    /// No new batch gets this number or a lower one.
    skipped: BatchNumber,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Selected {
    pub id: BatchId,
    /// The batch ends with this bucket. It is `None` if the batch was abandoned.
    oldest: Option<Bucket>,
    pub key: Option<Vec<u8>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Filling {
    pub batch: BatchNumber,
    /// The latest count that each lane has given. It may include reports whose places are still held.
    aggregated: BTreeMap<GroupId, u64>,
}

impl Selected {
    fn include(&mut self, bucket: Bucket) {
        self.oldest = self.oldest.min(Some(bucket));
    }

    pub(super) fn has_ended(&self, record: &TaskRecord) -> bool {
        self.oldest < Some(record.closed.expired_before())
    }
}

impl Selection {
    fn filling(&self, record: &TaskRecord) -> Option<&Filling> {
        self.filling.as_ref().filter(|it| !self.batches[&it.batch].has_ended(record))
    }

    /// Follows a restore or a deletion, which leaves no job. The lost cluster may have gone on filling its batch.
    pub(super) fn forget_jobs(&mut self) {
        self.held.clear();
        self.abandon();
    }

    fn abandon(&mut self) {
        if let Some(Filling { batch, .. }) = self.filling.take() {
            self.batches.entry(batch).and_modify(|it| it.oldest = None);
        }
    }

    fn last_number(&self) -> u32 {
        self.batches.keys().next_back().map_or(0, |number| number.0).max(self.skipped.0)
    }
}

fn number_of(key: &[u8]) -> Option<BatchNumber> {
    number_in(key)?.try_into().ok().map(BatchNumber)
}

/// The highest number that any Leader can have given a batch by `time`.
fn last_number_at(time: Time) -> BatchNumber {
    BatchNumber(time.minus(NUMBERS_BEGAN_SECS).0.min(BatchNumber::MAX.0.into()) as u32)
}

impl TaskSettings {
    /// How many selected batches may wait for a collector. Each keeps a sum in memory for every bucket that it has reports of.
    pub fn most_uncollected(&self) -> u64 {
        let (task, sums) = (&self.task, self.most_sums_of_a_batch());
        let length = task.vdaf.vector().map_or(1, |(length, _)| length);
        let sum_bytes = u64::from(length) * Field::of(task.draft, &task.vdaf).bytes() as u64;
        let [least, most] = UNCOLLECTED_BATCHES;
        (UNCOLLECTED_BYTES / sum_bytes.saturating_mul(sums).max(1)).clamp(least, most)
    }

    /// How many sums of selected batches one of a Helper's shards keeps.
    pub fn most_selected_sums(&self) -> u64 {
        (HELPER_SLACK * self.most_uncollected()).saturating_mul(self.most_sums_of_a_batch())
    }

    fn most_sums_of_a_batch(&self) -> u64 {
        let buckets =
            self.max_report_age_secs.saturating_add(Self::MAX_LEAD_SECS) / self.task.time_precision_secs;
        buckets.saturating_add(1).min(self.task.options.batch_size.unwrap_or(1))
    }
}

impl Collection {
    /// The number of a new batch, if there may be one.
    fn next_number(&self, metadata: &ClusterMetadata, task: TaskKey) -> Option<BatchNumber> {
        let record = metadata.tasks.get(&task)?;
        let selection = self.selections.get(&task);
        let batches = selection.into_iter().flat_map(|it| &it.batches);
        let waits = |(number, batch): &(&BatchNumber, &Selected)| {
            !batch.has_ended(record) && !record.closed.any_collected(number.interval())
        };
        let role = metadata.identity.role;
        let (slack, least) = match role {
            Role::Helper if metadata.is_era_undated() && metadata.format.has(Capability::Format9) => {
                return None;
            }
            Role::Helper => (HELPER_SLACK, u32::from(metadata.era()).checked_mul(NUMBERS_AN_ERA)?),
            _ if metadata.is_era_undated() => return None,
            _ => (1, 0),
        };
        let has_room = if role == Role::Helper && metadata.format.has(Capability::CountedSums) {
            // Other software leaves batches unfilled for good. Shards limit their sums, and this only how fast they come.
            let is_recent = |(_, batch): &(_, &Selected)| {
                batch.oldest.map(|oldest| record.settings.remembers_until(oldest)) > metadata.watermark
            };
            (batches.filter(waits).filter(is_recent).count() as u64) < slack * UNCOLLECTED_BATCHES[1]
        } else {
            (batches.filter(waits).count() as u64) < slack * record.settings.most_uncollected()
        };
        let next = selection.map_or(0, Selection::last_number).max(least) + 1;
        Some(BatchNumber(next)).filter(|&next| has_room && next <= BatchNumber::MAX)
    }

    /// Goes past every number that a Leader may have used by `time`. No batch begins until then.
    pub(in crate::control) fn skip_numbers(&mut self, metadata: &ClusterMetadata, task: TaskKey, time: Time) {
        if metadata.identity.role == Role::Leader && metadata.tasks[&task].settings.task.is_leader_selected()
        {
            let selection = self.selections.entry(task).or_default();
            selection.skipped = selection.skipped.max(last_number_at(time));
        }
    }

    /// Goes past the numbers that a Helper may have forgotten by `time`, from format 9 on. Its shards may still have their sums, and
    /// a task can outgrow its era's numbers. The time makes two rollbacks to one copy differ.
    pub(in crate::control) fn skip_helpers_numbers(
        &mut self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        time: Time,
    ) {
        if metadata.identity.role == Role::Helper
            && metadata.format.has(Capability::Format9)
            && let Some(Selection { batches, skipped, .. }) = self.selections.get_mut(&task)
            && let Some(last) = batches.keys().next_back()
        {
            let skip = NUMBERS_AN_ERA / 2 + (time.0 % u64::from(NUMBERS_AN_ERA / 4)) as u32;
            *skipped = BatchNumber(last.0 + skip).max(*skipped);
        }
    }

    /// Gives no more [places](Places::IN_DOUBT) in the batch that is filling, from format 9 on.
    pub(in crate::control) fn doubt_filling(&mut self, metadata: &ClusterMetadata, task: TaskKey) {
        if let Some(Selection { filling: Some(Filling { batch, .. }), batches, held, .. }) =
            self.selections.get_mut(&task)
            && let Some(count) = metadata.tasks[&task].settings.task.options.batch_size
            && metadata.format.has(Capability::Format9)
        {
            let places = Places {
                batch: *batch,
                id: batches[batch].id,
                lane: GroupId::CONTROL,
                count,
                first: UNDATED,
            };
            held.insert(Places::IN_DOUBT, places);
        }
    }

    fn number_due(&self, ReadNumberDue(task): ReadNumberDue) -> Time {
        Time(NUMBERS_BEGAN_SECS).plus(self.selections.get(&task).map_or(0, |it| u64::from(it.skipped.0) + 1))
    }

    /// The task's start, if it may have had batches before. Until it has a report, it can still be shown to be new.
    ///
    /// A start that is far ahead of `now` may be brought forward, and skipped numbers never come back. So an earlier time stands for it.
    fn taken_over_at(&self, metadata: &ClusterMetadata, task: TaskKey, now: Time) -> Option<Time> {
        let record = metadata.tasks.get(&task)?;
        let may_have_moved = record.imported_at.is_some()
            || metadata.needs_start(&record.settings.task)
            || record.handshake.restores.past.forgotten.is_some();
        if !metadata.format.has(Capability::Format9) {
            return record.starts_at.filter(|_| may_have_moved);
        }
        let is_handed_over = metadata.earliest_start(task).is_some()
            || metadata.tenure(task).is_some_and(|it| it.edge > Time(0));
        let start = record.starts_at.filter(|_| may_have_moved || is_handed_over)?;
        Some(start.min(now.plus(TaskSettings::MAX_LEAD_SECS)))
    }

    fn find_successor(&self, FindSuccessor(task, query): FindSuccessor) -> Option<BatchNumber> {
        let Query::Next(key) = query else { return None };
        let (Selection { batches, skipped, .. }, number) = self.selections.get(&task).zip(number_of(&key))?;
        let held = batches.range(number..).next().map(|(&next, _)| next);
        let past = (number <= *skipped).then(|| self.past_batches(task, number).next()).flatten();
        let next = held.into_iter().chain(past.map(|it| it.0)).min().filter(|next| next <= skipped);
        Some(next.unwrap_or(BatchNumber(skipped.0 + 1))).filter(|&next| next > number)
    }

    fn occupancy(&self, metadata: &ClusterMetadata, ReadPlaces(task): ReadPlaces) -> Occupancy {
        let Some(record) = metadata.tasks.get(&task) else { return Occupancy::default() };
        let (size, selection) =
            (record.settings.task.options.batch_size.unwrap_or(0), self.selections.get(&task));
        let held = selection.map(|it| it.held.clone()).unwrap_or_default();
        let Some(&Filling { batch, ref aggregated }) = selection.and_then(|it| it.filling(record)) else {
            return Occupancy {
                batch: BatchNumber(0),
                held,
                free: self.next_number(metadata, task).map_or(0, |_| size),
            };
        };
        let in_batch = held.values().filter(|it| it.batch == batch).map(|it| &it.count);
        let free = in_batch.chain(aggregated.values()).fold(size, |free, &taken| free.saturating_sub(taken));
        Occupancy { batch, held, free }
    }

    fn take_places(&mut self, metadata: &ClusterMetadata, command: TakePlaces) -> Option<Places> {
        let TakePlaces { task, job, lane, count, first, new_batch, now } = command;
        let Occupancy { mut batch, held, free } = self.occupancy(metadata, ReadPlaces(task));
        if held.contains_key(&job) {
            let places = self.selections.get_mut(&task)?.held.get_mut(&job)?;
            if metadata.format.has(Capability::RedatedPlaces) {
                places.first = places.first.max(first);
            }
            return Some(*places);
        }
        // The batch that is filling is put in doubt as the era is dated.
        if free == 0 || metadata.is_era_undated() && metadata.format.has(Capability::Format9) {
            return None;
        }

        if batch == BatchNumber(0) {
            if let Some(start) = self.taken_over_at(metadata, task, now) {
                self.skip_numbers(metadata, task, start);
            }
            if self.next_number(metadata, task)? > last_number_at(now) {
                return None;
            }
            batch = self.begin_batch(metadata, task, new_batch, UNDATED)?;
            self.selections.get_mut(&task)?.filling = Some(Filling { batch, aggregated: BTreeMap::new() });
        }
        let selection = self.selections.get_mut(&task)?;

        let places =
            Places { batch, id: selection.batches.get(&batch)?.id, lane, count: count.min(free), first };
        selection.held.insert(job, places);
        Some(places)
    }

    fn take_timely_places(
        &mut self,
        metadata: &ClusterMetadata,
        TakeTimelyPlaces { take, proven, shown }: TakeTimelyPlaces,
    ) -> Result<Option<Places>, MayHaveExpired> {
        if let Some((selection, record)) =
            self.selections.get_mut(&take.task).zip(metadata.tasks.get(&take.task))
            && let Some(number) = selection.filling(record).map(|it| it.batch)
            && let Some(batch) = selection.batches.get_mut(&number)
            && let Some(oldest) = batch.oldest.filter(|&oldest| oldest != UNDATED)
        {
            let end = record.settings.expires_at(oldest);
            if end <= proven {
                batch.oldest = record.closed.expired_before().0.checked_sub(1).map(Bucket);
            } else if end <= shown && !selection.held.contains_key(&take.job) {
                return Err(MayHaveExpired);
            }
        }
        Ok(self.take_places(metadata, take))
    }

    /// It is `None` if there may be no new batch, or if the `id` is in use, as when a command is applied for a second time.
    fn begin_batch(
        &mut self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        id: BatchId,
        oldest: Bucket,
    ) -> Option<BatchNumber> {
        let number = self.next_number(metadata, task)?;
        if self.batch_named(task, &Query::Again(id)).is_some() {
            return None;
        }
        let batch = Selected { id, oldest: Some(oldest), key: None };
        self.selections.entry(task).or_default().batches.insert(number, batch);
        self.archive_final_batches(metadata, task);
        Some(number)
    }

    fn return_places(
        &mut self,
        metadata: &ClusterMetadata,
        ReturnPlaces { task, batch, tallies }: ReturnPlaces,
    ) {
        let Some((selection, record)) = self.selections.get_mut(&task).zip(metadata.tasks.get(&task)) else {
            return;
        };
        // A batch that has ended is never measured again.
        let current = match metadata.format.has(Capability::RedatedPlaces) {
            true => selection.filling(record),
            false => selection.filling.as_ref(),
        };
        let unmeasured = current.map(|it| it.batch).filter(|&current| current != batch);
        let Selection { filling, held, batches, .. } = selection;
        for (lane, Tally { closed, aggregated, oldest }) in tallies {
            held.retain(|job, places| !closed.contains(job) || Some(places.batch) == unmeasured);
            if let Some(filling) = filling.as_mut().filter(|it| it.batch == batch) {
                let known = filling.aggregated.entry(lane).or_default();
                *known = aggregated.max(*known);
                oldest
                    .into_iter()
                    .zip(batches.get_mut(&batch))
                    .for_each(|(oldest, batch)| batch.include(oldest));
            }
        }
        filling.take_if(|it| Some(it.aggregated.values().sum()) >= record.settings.task.options.batch_size);
    }

    fn abandon_batch(&mut self, AbandonBatch(task, batch): AbandonBatch) {
        if let Some(selection) = self.selections.get_mut(&task)
            && selection.filling.as_ref().is_some_and(|it| it.batch == batch)
        {
            selection.abandon();
        }
    }

    /// Ends the selected batch that has these buckets, if one has, so that it no longer counts as uncollected.
    pub(super) fn lose_selected(
        &mut self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        interval: Interval,
    ) -> Option<()> {
        self.selections.get_mut(&task)?.batches.get_mut(&interval.start.batch()?)?.oldest = None;
        self.dissolve_selected(metadata, task);
        Some(())
    }

    fn number_batch(
        &mut self,
        metadata: &ClusterMetadata,
        NumberBatch { task, id, oldest }: NumberBatch,
    ) -> Option<BatchNumber> {
        self.find_batch(metadata, FindBatch(task, Query::Again(id)))
            .or_else(|| self.begin_batch(metadata, task, id, oldest))
    }

    /// A key that [has a number](number_in) gets the batch with that number, so that collectors and the ledger agree. It gets the
    /// oldest that is left if another key has that one.
    fn find_batch(
        &self,
        metadata: &ClusterMetadata,
        FindBatch(task, query): FindBatch,
    ) -> Option<BatchNumber> {
        let (selection, record) = self.selections.get(&task).zip(metadata.tasks.get(&task))?;
        if let Some((number, batch)) = self.batch_named(task, &query) {
            return (batch.key.is_some() || metadata.identity.role == Role::Helper).then_some(number);
        }
        let Query::Next(key) = query else { return None };
        let is_filling = |number| selection.filling(record).is_some_and(|it| it.batch == number);
        if let Some(number) = number_of(&key)
            && self.selected(task, number)?.key.is_none()
        {
            return (!is_filling(number)).then_some(number);
        }
        let mut left = selection.batches.iter().filter(|(_, it)| it.key.is_none() && !it.has_ended(record));
        left.next().map(|(&number, _)| number).filter(|&number| !is_filling(number))
    }

    fn assign_batch(
        &mut self,
        metadata: &ClusterMetadata,
        AssignBatch(task, query): AssignBatch,
    ) -> Option<BatchNumber> {
        let number = self.find_batch(metadata, FindBatch(task, query.clone()))?;
        if let Query::Next(key) = query {
            self.selections.get_mut(&task)?.batches.entry(number).and_modify(|it| it.key = Some(key));
        }
        Some(number)
    }

    fn selector(&self, ReadSelector(task, number): ReadSelector) -> Option<Selector> {
        let Selected { id, key, .. } = self.selected(task, number)?;
        Some(Selector { id, key: key? })
    }

    /// How many selected batches have a result, and their oldest report in `dated`.
    pub(super) fn count_selected_results(
        &self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        dated: Interval,
    ) -> u64 {
        let within =
            self.all_batches(task).filter(|(_, it)| it.oldest.is_some_and(|oldest| dated.contains(oldest)));
        within.filter(|(number, _)| self.release(metadata, task, number.interval()).is_some()).count() as u64
    }

    /// Why `interval` can get no result, if it is a selected batch that has ended, or that the Helper has forgotten for now.
    pub(super) fn end_of_selected(
        &self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        interval: Interval,
    ) -> Option<BatchError> {
        let batch = self.selected(task, interval.start.batch()?)?;
        let is_forgotten = |record: &TaskRecord| {
            let lost = record.handshake.restores.past.forgotten_by_helper.zip(batch.oldest);
            metadata.format.has(Capability::Format9)
                && lost.is_some_and(|(lost, oldest)| lost.contains(oldest))
        };
        let record =
            metadata.tasks.get(&task).filter(|record| batch.has_ended(record) || is_forgotten(record))?;
        let is_lost = batch.oldest.is_none_or(|oldest| record.has_lost(oldest, metadata.identity.role));
        Some(if is_lost { BatchError::Forgotten } else { BatchError::Expired })
    }

    fn ended_batches(
        &self,
        metadata: &ClusterMetadata,
        ListEndedBatches(task): ListEndedBatches,
    ) -> BTreeSet<BatchNumber> {
        let Some(record) = metadata.tasks.get(&task) else { return BTreeSet::new() };
        let ended = self.all_batches(task).filter(|(_, batch)| batch.has_ended(record));
        ended.map(|(number, _)| number).filter(|it| !record.closed.any_collected(it.interval())).collect()
    }

    /// Stops the collection of the task's selected batches that have ended.
    pub(in crate::control) fn dissolve_selected(&mut self, metadata: &ClusterMetadata, task: TaskKey) {
        let Some((selection, record)) = self.selections.get_mut(&task).zip(metadata.tasks.get(&task)) else {
            return;
        };
        let (filling, edge) = (selection.filling.as_ref().map(|it| it.batch), record.closed.expired_before());
        for places in selection.held.values().filter(|it| Some(it.batch) == filling && it.first < edge) {
            selection.batches.entry(places.batch).and_modify(|it| it.include(places.first));
        }
        let pending = self.batches.pending_of(task);
        let ended = Vec::from_iter(pending.filter(|&it| self.end_of_selected(metadata, task, it).is_some()));
        if !ended.is_empty() {
            self.dissolve_where(task, |interval| ended.contains(&interval));
        }
    }
}
