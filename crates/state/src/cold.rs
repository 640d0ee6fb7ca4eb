//! Cold sums: the long sums of open buckets that a lane or a shard has moved to its [archive](crate::archive).
//!
//! A bucket's sum is what its account holds, plus its cold sum. Later reports start a new sum in the account, so no command reads
//! the disk. When that one cools too, its row names the row before it. Storage [adds such a chain up](whole) whenever it writes
//! the last row to a file, so only that row is needed from then on.
//!
//! Counts and checksums move with the sums. A part that went missing would therefore fail the comparison with the other operator.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use crypto::BatchAggregation;
use dap::Bucket;
use serde::{Deserialize, Serialize};

use crate::{
    TaskKey,
    archive::{Archive, Key, Kind, Row},
    format::{append, damaged, decode},
};

/// A sum up to this size stays in memory, where it takes little more than its account does anyway.
pub(crate) const SHORT_SUM_BYTES: u64 = 1024;
/// All of a group's longer sums cool once they have come to this much. That is room for two days of 800 slices of a ping.
const WARM_BYTES: u64 = 16 << 20;

/// Which sums are cold, and when the next will be.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ColdSums {
    /// The stamp of each one's last row. Tasks are copied on write, as their accounts are.
    last_rows: BTreeMap<TaskKey, Arc<BTreeMap<Bucket, u64>>>,
    /// No more than this is in the accounts' long sums, besides those from before format 8.
    warm_bytes: u64,
    /// How many times sums have cooled.
    coolings: u64,
}

/// A row's value: the stamp of the row whose sum is to be added to this one, if there is such a row, and the sum.
type Link = (Option<u64>, BatchAggregation);

/// What `sum` counts for among those that can cool.
pub(crate) fn long_bytes(sum: &BatchAggregation) -> u64 {
    Some(sum.expose_share().len() as u64).filter(|&bytes| bytes > SHORT_SUM_BYTES).unwrap_or(0)
}

impl ColdSums {
    /// The key of the last row of a bucket's cold sum, if it has one.
    pub(crate) fn last_row(&self, task: TaskKey, bucket: Bucket) -> Option<Key> {
        let &stamp = self.last_rows.get(&task)?.get(&bucket)?;
        Some(Key { task, kind: Kind::Sum, at: bucket.0, stamp })
    }

    /// Notes that an account has begun a sum of this many [bytes](long_bytes). Returns whether it is time to [count](Self::recount).
    pub(crate) fn note_warm(&mut self, bytes: u64) -> bool {
        self.warm_bytes += bytes;
        self.warm_bytes > WARM_BYTES
    }

    /// Takes what the accounts really hold, since some sums may have been collected. Returns whether they must all cool now.
    pub(crate) fn recount(&mut self, bytes: u64) -> bool {
        let must_cool = bytes > WARM_BYTES / 4 * 3;
        self.warm_bytes = if must_cool { 0 } else { bytes };
        self.coolings += u64::from(must_cool);
        must_cool
    }
}

impl Archive {
    /// How many times sums have cooled. Each time, they stay in memory until the next checkpoint.
    pub fn coolings(&self) -> u64 {
        self.cold.coolings
    }

    /// Whether this is a row of a cold sum whose last row, which is on a shelf and so whole, is another.
    pub fn has_superseded(&self, key: &Key) -> bool {
        let last = self.cold.last_row(key.task, Bucket(key.at)).filter(|_| key.kind == Kind::Sum);
        last.is_some_and(|last| last != *key && !self.loose.contains_key(&last))
    }

    /// Adds to a bucket's cold sum, in a row with this new `stamp`.
    pub(crate) fn cool(&mut self, task: TaskKey, bucket: Bucket, stamp: u64, sum: BatchAggregation) {
        let before = Arc::make_mut(self.cold.last_rows.entry(task).or_default()).insert(bucket, stamp);
        self.put(Key { task, kind: Kind::Sum, at: bucket.0, stamp }, &(before, sum));
    }

    /// Deletes a bucket's cold sum, if it has one.
    pub(crate) fn delete_cold_sum(&mut self, task: TaskKey, bucket: Bucket) {
        let Some(last) = self.cold.last_row(task, bucket) else { return };
        self.loose.extract_if(Key { stamp: 0, ..last }..=last, |_, _| true).for_each(drop);
        let of_task = Arc::make_mut(self.cold.last_rows.entry(task).or_default());
        of_task.remove(&bucket);
        if of_task.is_empty() {
            self.cold.last_rows.remove(&task);
        }
    }

    /// A bucket's cold sum, which is empty if it has none.
    pub(crate) fn cold_sum(&self, task: TaskKey, bucket: Bucket) -> io::Result<BatchAggregation> {
        let Some(last) = self.cold.last_row(task, bucket) else { return Ok(BatchAggregation::default()) };
        let find = |key| Ok(self.places().find_map(|it| it.rows(key..=key).next()).map(|(_, value)| value));
        add_up(last, (Some(last.stamp), BatchAggregation::default()), find)
    }
}

/// A row that needs no other. That of a cold sum gets the earlier ones added, whose values `find` must give.
pub fn whole((key, value): Row, find: impl Fn(Key) -> io::Result<Option<Bytes>>) -> io::Result<Row> {
    if key.kind != Kind::Sum || matches!(postcard::take_from_bytes(&value), Ok((None::<u64>, _))) {
        return Ok((key, value));
    }
    let link: Link = (None, add_up(key, decode(&value)?, find)?);
    Ok((key, append(&link, Vec::new()).into()))
}

/// Follows a chain of rows at the place of `key` to its start.
fn add_up(
    key: Key,
    (mut before, mut sum): Link,
    find: impl Fn(Key) -> io::Result<Option<Bytes>>,
) -> io::Result<BatchAggregation> {
    while let Some(stamp) = before {
        let value = find(Key { stamp, ..key })?.ok_or_else(|| damaged("a part of a sum is missing"))?;
        let part;
        (before, part) = decode::<Link>(&value)?;
        sum.add(&part);
    }
    Ok(sum)
}
