//! The batches that have been released, which control keeps in its [archive](crate::archive).
//!
//! Each is two rows, filed under the batch's end: its release, which stays for good, and its body. No two overlap, so they are
//! in the order of their starts too.

use bytes::Bytes;
use dap::{Bucket, Interval, collect::ShareRequest};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::control::{
    BatchError, ClusterMetadata, Collection, Control, Finished, Founded, ResultKey, TaskRecord,
};
use crate::{
    Capability, TaskKey,
    archive::{Archive, Key, Kind},
    format::StoredLayout,
    message::requests,
    usage::CountResults,
};

requests! {
    V6 Query ReadFirstResult => Option<Interval>;
    V6 Query ListResults => Vec<(TaskKey, Finished)>;
    V7 Query ReadResultAges => Vec<u64>;
    V8 Query ListReleasesOf => Vec<Release>;
}

handlers! {
    queries: collection.first_result, collection.list_results, collection.list_releases_of,
        collection.result_ages, collection.count_results(metadata);
}

/// Asks for the earliest batch that has been released and overlaps an interval.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadFirstResult {
    /// The batch's task.
    pub task: TaskKey,
    /// The buckets that a collector has asked for.
    pub interval: Interval,
}

/// Asks for the next few batches that have been released, in order. The body of one that has been deleted is empty.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListResults {
    /// The last that the asker has.
    pub after: Option<ResultKey>,
    /// Without this, every body is empty.
    pub with_bodies: bool,
}

/// Asks for the age that control had when it stored each of these results. A deleted one has the present age.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadResultAges(pub Vec<ResultKey>);

/// What a result holds. The mark is part of the stored bytes, so that no copy of a result, and no backup, can be without it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultBody {
    /// The body of every reply. Its shares are encrypted to the collector.
    pub message: Bytes,
    /// The batch [may lack reports](crate::control::IsIncomplete).
    pub is_incomplete: bool,
}

impl ResultBody {
    /// Comes before an incomplete result's message, from format 8 on. No message begins so. A Leader's begins with a batch mode
    /// or a count's highest byte, and in a Helper's the second and third bytes are the length of an encapsulated key.
    const MARK: &[u8] = b"\xff\xff\xffincomplete";

    /// One without the mark.
    pub fn complete(message: Bytes) -> Self {
        Self { message, is_incomplete: false }
    }

    /// The bytes that are stored. Those of a complete result are its message alone.
    pub fn encode(&self) -> Bytes {
        if self.is_incomplete { [Self::MARK, &self.message].concat().into() } else { self.message.clone() }
    }

    /// Reads what [`Self::encode`] made.
    pub fn decode(stored: Bytes) -> Self {
        let is_incomplete = stored.starts_with(Self::MARK);
        Self { message: stored.slice(if is_incomplete { Self::MARK.len() } else { 0 }..), is_incomplete }
    }
}

impl ListResults {
    /// The most batches in one reply.
    const MOST: usize = 4096;
    /// A reply ends with the body that takes it past this size.
    const ENOUGH_BYTES: usize = 4 << 20;
}

/// The interval, count and checksum of a batch that has been released.
#[derive(Debug, Serialize, Deserialize)]
pub struct Release(#[serde(with = "As::<StoredLayout>")] pub ShareRequest);

/// Asks for the next few of one task's releases, in order.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListReleasesOf {
    /// The task.
    pub task: TaskKey,
    /// The end of the last that the asker has.
    pub from: Bucket,
}

impl ListReleasesOf {
    /// The most in one reply. They fit in a request that any proxy passes.
    pub const MOST: usize = 256;
}

impl Key {
    /// The key of a body that was stored before format 6.
    pub fn of_undated_body((task, interval): ResultKey) -> Self {
        Self { task, kind: Kind::Body, at: interval.end.0, stamp: 0 }
    }
}

impl Control {
    /// Its history, once it has been founded.
    pub fn archive(&mut self) -> Option<&mut Archive> {
        self.0.as_mut().map(|state| &mut state.collection.archive)
    }

    /// Every batch that has been released.
    pub fn released(&self) -> impl Iterator<Item = ResultKey> {
        let all = self.0.iter().flat_map(|state| state.collection.archive.results(None, false));
        all.map(|(task, result)| (task, result.request.batch))
    }
}

impl Archive {
    /// Records a batch that has no release yet, at control's present `age`.
    pub(crate) fn put_result(&mut self, task: TaskKey, request: ShareRequest, body: Option<Bytes>, age: u64) {
        let at = request.batch.end.0;
        self.put(Key { task, kind: Kind::Release, at, stamp: 0 }, &Release(request));
        self.loose.extend(body.map(|body| (Key { task, kind: Kind::Body, at, stamp: age }, body)));
    }

    /// The results that follow one, each with the first copy of its body.
    pub(crate) fn results(
        &self,
        after: Option<ResultKey>,
        with_bodies: bool,
    ) -> impl Iterator<Item = (TaskKey, Finished)> {
        let (task, at) = after.map_or((TaskKey(0), 0), |(task, it)| (task, it.end.0.saturating_add(1)));
        let first = Key { task, kind: Kind::Release, at, stamp: 0 }.min(*Key::ALL.end());
        let next_task = move |from: Key| self.rows(from..=*Key::ALL.end()).next().map(|(key, _)| key.task);
        let beyond = move |task: &TaskKey| next_task(Key { task: TaskKey(task.0 + 1), ..*Key::ALL.start() });
        std::iter::successors(next_task(first), beyond).flat_map(move |task| {
            let at = if task == first.task { first.at } else { 0 };
            let of_task = Key { task, kind: Kind::Body, at, stamp: 0 };
            let bodies = with_bodies.then(|| self.rows(of_task..=Key { at: u64::MAX, ..of_task }));
            let mut bodies = bodies.into_iter().flatten().peekable();
            self.read_from(task, Kind::Release, at).map(move |(at, Release(request))| {
                let body = bodies.next_if(|(key, _)| key.at == at).map(|(_, body)| body).unwrap_or_default();
                (task, Finished { request, body })
            })
        })
    }
}

impl Collection {
    pub(in crate::control) fn store_result(
        &mut self,
        task: TaskKey,
        request: ShareRequest,
        body: Option<Bytes>,
    ) {
        self.archive.put_result(task, request, body, self.ages.secs);
    }

    /// The release of exactly this interval.
    pub(super) fn release(
        &self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        interval: Interval,
    ) -> Option<ShareRequest> {
        // Most requests are about a batch that is still open, and must not wait for the disk.
        if metadata.tasks.get(&task).is_some_and(|record| !record.closed.may_be_collected(interval)) {
            return None;
        }
        let Release(request) = Archive::decode(&self.archive.find(task, Kind::Release, interval.end.0)?);
        (request.batch == interval).then_some(request)
    }

    /// Whether any bucket of `interval` belongs to a batch that has a result, however old.
    pub(in crate::control) fn has_released(
        &self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        interval: Interval,
    ) -> bool {
        metadata.tasks.get(&task).is_some_and(|TaskRecord { closed, .. }| {
            closed.any_collected(interval)
                || closed.may_be_collected(interval)
                    && self.first_result(ReadFirstResult { task, interval }).is_some()
        })
    }

    /// The result of exactly this interval, as collectors get it.
    pub(super) fn result(
        &self,
        metadata: &ClusterMetadata,
        task: TaskKey,
        interval: Interval,
    ) -> Option<Result<Finished, BatchError>> {
        let request = self.release(metadata, task, interval)?;
        let second_copy = self.second_copies.get(&(task, interval)).cloned();
        let body = second_copy.or_else(|| self.archive.find(task, Kind::Body, interval.end.0));
        Some(body.map(|body| Finished { request, body }).ok_or(BatchError::Deleted))
    }

    /// The task's released batches that hold `bucket` or a later one, in order.
    pub(super) fn released_from(&self, task: TaskKey, bucket: Bucket) -> impl Iterator<Item = Interval> {
        self.releases_from(task, bucket).map(|Release(request)| request.batch)
    }

    fn releases_from(&self, task: TaskKey, bucket: Bucket) -> impl Iterator<Item = Release> {
        self.archive.read_from(task, Kind::Release, bucket.0.saturating_add(1)).map(|(_, release)| release)
    }

    fn list_releases_of(&self, ListReleasesOf { task, from }: ListReleasesOf) -> Vec<Release> {
        self.releases_from(task, from).take(ListReleasesOf::MOST).collect()
    }

    fn list_results(&self, ListResults { after, with_bodies }: ListResults) -> Vec<(TaskKey, Finished)> {
        let mut bytes = 0;
        let has_room = |(_, result): &(_, Finished)| {
            let before = bytes;
            bytes += result.body.len();
            before < ListResults::ENOUGH_BYTES
        };
        self.archive.results(after, with_bodies).take(ListResults::MOST).take_while(has_room).collect()
    }

    fn result_ages(&self, ReadResultAges(results): ReadResultAges) -> Vec<u64> {
        let age_of = |(task, batch): ResultKey| {
            let first = Key { task, kind: Kind::Body, at: batch.end.0, stamp: 0 };
            let row = self.archive.rows(first..=Key { stamp: u64::MAX, ..first }).next();
            row.map_or(self.ages.secs, |(key, _)| key.stamp)
        };
        results.into_iter().map(age_of).collect()
    }

    fn count_results(&self, metadata: &ClusterMetadata, CountResults(tasks): CountResults) -> Vec<u64> {
        let count = |(task, within): (_, Interval)| {
            let starts = self.released_from(task, within.start).map(|it| it.start);
            let dated = starts.take_while(|&start| start < within.end && start.batch().is_none());
            dated.filter(|&start| start >= within.start).count() as u64
                + self.count_selected_results(metadata, task, within)
        };
        tasks.into_iter().map(count).collect()
    }

    fn first_result(&self, ReadFirstResult { task, interval }: ReadFirstResult) -> Option<Interval> {
        self.released_from(task, interval.start).next().filter(|it| it.overlaps(&interval))
    }
}

impl Founded {
    /// Takes in a result that a backup has, and that control stored at this `age`. Results are read after the snapshot, so one may
    /// be of a batch, or even a task, that the snapshot lacks.
    pub(in crate::control) fn restore_result(&mut self, task: TaskKey, result: Finished, age: u64) {
        // A result takes the age that control has as it is stored.
        let now = self.collection.ages.secs;
        self.collection.ages.secs = age.min(now);
        let interval = result.request.batch;
        let may_forget = self.metadata.format.has(Capability::Format9);
        let is_known = self.metadata.deleted.contains_key(&task)
            || self.metadata.tasks.get(&task).is_some_and(|TaskRecord { closed, .. }| {
                closed.any_collected(interval) || may_forget && interval.end <= closed.remembers_from()
            });
        // A backup has an empty body for a result that was deleted.
        let has_body = !result.body.is_empty();
        if is_known && self.collection.release(&self.metadata, task, interval).is_none() {
            self.collection.store_result(task, result.request, has_body.then_some(result.body));
        } else if !is_known && has_body {
            _ = self.finish(crate::control::Finish { task, result });
        }
        self.collection.ages.secs = now;
    }
}
