//! The limit on the memory and the disk that a task's open buckets can take.
//!
//! Anybody can upload to each bucket that is still open, and each lane and shard then keeps a sum for it. That is in memory, unless
//! it is [long enough to cool](crate::cold). Every function here needs a task that has passed its own checks.
//!
//! The slices of one version of a task share one such limit.

use dap::{Field, Task};

use crate::{Capability, Format, cold::SHORT_SUM_BYTES, control::TaskSettings};

/// With the default of 16 shards on three nodes, this is half of the gigabyte that a node is sized for.
const MAX_OPEN_SUMS_BYTES: u64 = 32_000_000;
/// This many bytes of sums that can cool count as one in memory, which makes the limit a gigabyte of disk.
const DISK_PER_MEMORY: u64 = 32;
/// About what a bucket takes however short its sum is, with its counts, its checksum and its place in a map.
const LEAST_BUCKET_BYTES: u64 = 256;
/// Earlier releases took tasks of this length with any ages.
const ONCE_UNLIMITED_LENGTH: u32 = 10_000;

/// What one sum counts for in a cluster of this `format`. That of a single number counts as nothing.
fn sum_bytes(task: &Task, format: Format) -> u64 {
    let length = task.vdaf.vector().map_or(0, |(length, _)| length);
    let bytes = u64::from(length) * Field::of(task.draft, &task.vdaf).bytes() as u64;
    if bytes > SHORT_SUM_BYTES && format.has(Capability::Format8) { bytes / DISK_PER_MEMORY } else { bytes }
}

fn bucket_bytes(task: &Task, format: Format) -> u64 {
    sum_bytes(task, format).max(LEAST_BUCKET_BYTES)
}

/// What the open buckets take, at `each` bytes for one.
fn open_bytes(task: &Task, max_report_age_secs: u64, each: u64) -> u64 {
    let earlier = max_report_age_secs.saturating_add(TaskSettings::MAX_LEAD_SECS) / task.time_precision_secs;
    earlier.saturating_add(1).saturating_mul(each)
}

fn check(bytes: u64) -> Result<(), &'static str> {
    (bytes <= MAX_OPEN_SUMS_BYTES).then_some(()).ok_or(
        "max_report_age: the buckets that take uploads would hold over 32 MB of sums in each lane's or shard's memory, or from \
         format 8 on 1 GB on its disk; shorten it, lengthen time_precision, or lower vdaf.length",
    )
}

/// The slices of one version of a task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slices {
    /// How many there are.
    pub count: u64,
    /// What their open buckets can take together. It is wide enough never to overflow.
    bytes: u128,
}

impl Slices {
    /// So many slices with these parameters.
    pub fn of(count: u64, task: &Task, max_report_age_secs: u64) -> Self {
        let each = open_bytes(task, max_report_age_secs, bucket_bytes(task, Format::LATEST));
        Self { count, bytes: u128::from(each) * u128::from(count) }
    }

    pub(super) fn plus(self, other: Self) -> Self {
        Self { count: self.count + other.count, bytes: self.bytes + other.bytes }
    }

    pub(super) fn minus(self, other: Self) -> Self {
        Self { count: self.count - other.count, bytes: self.bytes - other.bytes }
    }

    /// Refuses them if they are over the limit together.
    pub fn check_sums(self) -> Result<(), &'static str> {
        (self.bytes <= MAX_OPEN_SUMS_BYTES.into()).then_some(()).ok_or(
            "max_report_age: the buckets of all its slices together would hold over 32 MB of sums in each lane's or shard's \
             memory, or 1 GB on its disk; shorten it, lengthen time_precision, or list fewer labels",
        )
    }
}

impl TaskSettings {
    /// The `max_report_age_secs` of a new task that names none: a week, or as many whole buckets as the limit allows. If that is
    /// none, it is one bucket, which [is refused](Self::check_new_sums).
    pub fn default_report_age_secs(task: &Task) -> u64 {
        let (week, precision) = (Self::DEFAULT_MAX_REPORT_AGE_SECS, task.time_precision_secs);
        let each = bucket_bytes(task, Format::LATEST);
        if check(open_bytes(task, week, each)).is_ok() {
            return week;
        }
        let ahead = Self::MAX_LEAD_SECS / precision + 1;
        (MAX_OPEN_SUMS_BYTES / each).saturating_sub(ahead).max(1) * precision
    }

    /// Refuses a new task that is over the limit. If it is to replace a `held` one, it may take as much as that.
    pub fn check_new_sums(&self, held: Option<&Self>, format: Format) -> Result<(), &'static str> {
        let bytes = |it: &Self| open_bytes(&it.task, it.max_report_age_secs, bucket_bytes(&it.task, format));
        if held.is_some_and(|held| bytes(self) <= bytes(held)) { Ok(()) } else { check(bytes(self)) }
    }

    /// Refuses a task that no release has taken at this `format`. It is for files and log entries, which may name a task of an earlier release.
    pub fn check_held_sums(
        task: &Task,
        max_report_age_secs: u64,
        format: Format,
    ) -> Result<(), &'static str> {
        let is_long = task.vdaf.vector().is_some_and(|(length, _)| length > ONCE_UNLIMITED_LENGTH);
        if is_long { check(open_bytes(task, max_report_age_secs, sum_bytes(task, format))) } else { Ok(()) }
    }

    /// The limit on a launch in format 7, and on one that may bring back a task of that time. It counts the sums alone.
    pub(super) fn check_bare_sums(&self, format: Format) -> Result<(), &'static str> {
        check(open_bytes(&self.task, self.max_report_age_secs, sum_bytes(&self.task, format)))
    }
}
