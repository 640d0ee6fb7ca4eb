//! A group's history: rows that are written once, and that storage may move out of memory.
//!
//! Invariants:
//! - No key is written twice, so a row is in exactly one place: loose in memory, or on one [`Shelf`].
//! - Replicas shelve rows at different times, and no reply shows it.
//! - Rows are deleted by a rule in the state, which hides them at once. Storage drops them when that pays.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use itertools::Itertools;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    TaskKey,
    cold::ColdSums,
    format::{append, decode},
};

/// What a row holds. Stored data numbers these by position, so new kinds go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// In control, the interval, count and checksum of a batch that has been released.
    Release,
    /// In control, the body of a batch's result.
    Body,
    /// In a lane or a shard, counts of a bucket that is collected or expired.
    Counts,
    /// In a lane, counts of such a bucket's refused uploads.
    Refusals,
    /// In a lane or a shard, the [sizes](crate::usage::Sizes) of such a bucket's reports.
    Sizes,
    /// In a lane or a shard, a part of an open bucket's [cold sum](crate::cold).
    Sum,
    /// In control, a batch that the Leader has selected, once it has been collected or has ended.
    Selected,
    /// In control, nothing. Its place is the hash of such a batch's ID or key, and its stamp that batch's number.
    SelectedName,
}

/// The name of a row. A task's rows of one kind lie together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// Whose row it is.
    pub task: TaskKey,
    /// What it holds.
    pub kind: Kind,
    /// Its bucket, or the end of its batch.
    pub at: u64,
    /// Tells when it was written: by the watermark in control, and by a count in other groups.
    pub stamp: u64,
}

impl Key {
    /// Every key.
    pub const ALL: RangeInclusive<Self> = Self { task: TaskKey(0), kind: Kind::Release, at: 0, stamp: 0 }
        ..=Self { task: TaskKey(u32::MAX), kind: Kind::Release, at: 0, stamp: 0 };

    pub(crate) fn range(task: TaskKey, kind: Kind, at: RangeInclusive<u64>) -> RangeInclusive<Self> {
        Self { task, kind, at: *at.start(), stamp: 0 }..=Self { task, kind, at: *at.end(), stamp: u64::MAX }
    }
}

/// A key with its value.
pub type Row = (Key, Bytes);

/// Rows that storage keeps for an [`Archive`].
pub trait Shelf: Send + Sync {
    /// The rows with these keys, in order.
    ///
    /// If a read fails, the rows end early. Storage must then withhold the machine's reply and, after a command, its state too.
    fn rows(&self, keys: RangeInclusive<Key>) -> Box<dyn Iterator<Item = Row> + '_>;
}

/// All of one group's history.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Archive {
    /// The rows that are on no shelf.
    pub loose: BTreeMap<Key, Bytes>,
    /// The oldest first.
    #[serde(skip)]
    pub shelves: Vec<Arc<dyn Shelf>>,
    /// Rows with a lower stamp are deleted.
    floors: BTreeMap<(TaskKey, Kind), u64>,
    /// The tasks whose rows are all deleted.
    erased: RangeSet<TaskKey>,
    /// Only lanes and shards have any, and [they store it](crate::past::with_cold_sums) from format 8 on.
    #[serde(skip)]
    pub(crate) cold: ColdSums,
}

impl Archive {
    /// Whether a row with this key has been deleted.
    pub fn has_deleted(&self, key: &Key) -> bool {
        self.erased.contains(&key.task)
            || self.floors.get(&(key.task, key.kind)).is_some_and(|&floor| key.stamp < floor)
            || key.kind == Kind::Sum && self.cold.last_row(key.task, dap::Bucket(key.at)).is_none()
    }

    /// The rows with these keys, in order.
    pub fn rows(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = Row> + use<'_> {
        self.places()
            .map(|it| it.rows(keys.clone()))
            .kmerge_by(|a, b| a.0 < b.0)
            .filter(|row| !self.has_deleted(&row.0))
    }

    /// Where rows are, the newest first.
    pub(crate) fn places(&self) -> impl Iterator<Item = &dyn Shelf> {
        [&self.loose as &dyn Shelf].into_iter().chain(self.shelves.iter().rev().map(|shelf| &**shelf))
    }

    /// The one row at this place, whatever its stamp.
    pub(crate) fn find(&self, task: TaskKey, kind: Kind, at: u64) -> Option<Bytes> {
        let mut rows = self.places().flat_map(|it| it.rows(Key::range(task, kind, at..=at)));
        rows.find(|(key, _)| !self.has_deleted(key)).map(|(_, value)| value)
    }

    /// What [`Self::put`] has stored from this place on, in order.
    pub(crate) fn read_from<T: DeserializeOwned>(
        &self,
        task: TaskKey,
        kind: Kind,
        at: u64,
    ) -> impl Iterator<Item = (u64, T)> + use<'_, T> {
        self.rows(Key::range(task, kind, at..=u64::MAX)).map(|(key, value)| (key.at, Self::decode(&value)))
    }

    pub(crate) fn put(&mut self, key: Key, value: &impl Serialize) {
        self.loose.insert(key, append(value, Vec::new()).into_boxed_slice().into());
    }

    /// Deletes a task's rows of one kind that have a lower stamp than `floor`.
    pub(crate) fn delete_before(&mut self, task: TaskKey, kind: Kind, floor: u64) {
        let held = self.floors.entry((task, kind)).or_default();
        *held = floor.max(*held);
        self.loose
            .extract_if(Key::range(task, kind, 0..=u64::MAX), |key, _| key.stamp < floor)
            .for_each(drop);
    }

    /// Deletes all of a task's rows.
    pub(crate) fn erase(&mut self, task: TaskKey) {
        let next = TaskKey(task.0 + 1);
        self.erased.insert(task..next);
        let [first, end] = [task, next].map(|task| Key { task, ..*Key::ALL.start() });
        self.loose.extract_if(first..end, |_, _| true).for_each(drop);
    }

    pub(crate) fn decode<T: DeserializeOwned>(value: &[u8]) -> T {
        decode(value).expect("storage gives a row as it was put, or not at all")
    }
}

impl Shelf for BTreeMap<Key, Bytes> {
    fn rows(&self, keys: RangeInclusive<Key>) -> Box<dyn Iterator<Item = Row> + '_> {
        Box::new(self.range(keys).map(|(&key, value)| (key, value.clone())))
    }
}
