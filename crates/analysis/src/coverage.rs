//! The batches of one slice, each once, and the times that they leave uncovered.

use std::{collections::BTreeMap, ops::Range};

use client::follow::Gap;
use rangemap::RangeSet;

/// The best that all copies of a batch say of it.
pub(crate) struct Kept {
    /// Its seconds, or its number if the task has a `batch_size`.
    pub place: Range<u64>,
    /// Its seconds.
    pub time: Range<u64>,
    /// Those that had reports, if any copy says.
    pub reports: Option<Range<u64>>,
    /// A mark may have come since the batch was first saved.
    pub incomplete: Option<bool>,
    pub count: u64,
    /// A hash of its totals.
    pub digest: u64,
    /// Its totals, if they may count. They take about a fortieth of their line.
    pub packed: Box<[u8]>,
}

impl Kept {
    /// The seconds that may have had reports. It counts where they begin.
    pub(crate) fn reports(&self) -> Range<u64> {
        self.reports.as_ref().and_then(|it| common(it, &self.time)).unwrap_or(self.time.clone())
    }

    pub(crate) fn totals(&self) -> Vec<i128> {
        postcard::from_bytes(&self.packed).expect("they were packed here")
    }
}

#[derive(Default)]
pub(crate) struct Coverage {
    /// By the start of their places, which never overlap.
    batches: BTreeMap<u64, Kept>,
    /// From the first place that a skip names to the last.
    skipped: Option<Range<u64>>,
    /// The first place that was skipped and may have had reports. Time from before a task existed is skipped too, as expired.
    first_given_up: Option<u64>,
}

impl Coverage {
    /// Returns false if the batch overlaps another, or has the same place and another result.
    pub(crate) fn add(&mut self, batch: Kept) -> bool {
        let before = self.batches.range_mut(..batch.place.end).next_back();
        let Some((_, earlier)) = before.filter(|(_, it)| it.place.end > batch.place.start) else {
            self.batches.insert(batch.place.start, batch);
            return true;
        };
        let result = |it: &Kept| (it.place.clone(), it.time.clone(), it.count, it.digest);
        let dates = earlier.reports.as_ref().zip(batch.reports.as_ref());
        let is_copy = result(earlier) == result(&batch) && dates.is_none_or(|(one, other)| one == other);
        earlier.reports = earlier.reports.take().or(batch.reports);
        earlier.incomplete = earlier.incomplete.max(batch.incomplete);
        is_copy
    }

    pub(crate) fn skip(&mut self, place: Range<u64>, gap: Gap) {
        let given_up = (gap != Gap::Expired).then_some(place.start);
        self.first_given_up = self.first_given_up.into_iter().chain(given_up).min();
        self.skipped = hull(self.skipped.take().into_iter().chain([place]));
    }

    pub(crate) fn batches(&self) -> impl DoubleEndedIterator<Item = &Kept> {
        self.batches.values()
    }

    /// The first time at which its lines show that it may have had reports.
    pub(crate) fn beginning(&self, is_numbered: bool) -> Option<u64> {
        let given_up = self.first_given_up.filter(|_| !is_numbered);
        self.batches().map(|it| it.reports().start).chain(given_up).min()
    }

    /// From the first place that a line names to the last.
    pub(crate) fn places(&self) -> Option<Range<u64>> {
        hull(self.batches().map(|it| it.place.clone()).chain(self.skipped.clone()))
    }

    /// The times of the [places](Self::places) that have no batch. A numbered batch was filled between its neighbours.
    pub(crate) fn holes(&self, is_numbered: bool) -> Vec<Range<u64>> {
        let time = |hole: Range<u64>| {
            let before = hole.start.checked_sub(1).and_then(|place| self.batches.get(&place));
            let start = before.map_or(0, |it| it.time.start);
            start..self.batches.get(&hole.end).map_or(u64::MAX, |it| it.time.end.max(start + 1))
        };
        let (places, filled) =
            (self.places(), RangeSet::from_iter(self.batches().map(|it| it.place.clone())));
        let holes = places.iter().flat_map(|places| filled.gaps(places));
        holes.map(|hole| if is_numbered { time(hole) } else { hole }).collect()
    }

    /// The times that may have reports before its first line, and after its last. A numbered batch may share a bucket, which lasts
    /// `numbered` seconds, with the one before it and the one after.
    pub(crate) fn edges(&self, numbered: Option<u64>) -> [Range<u64>; 2] {
        let (until, from) = match (self.places(), numbered) {
            (None, _) => (0, 0),
            (Some(places), None) => (places.start, places.end),
            (Some(places), Some(bucket)) => (
                self.batches()
                    .next()
                    .filter(|_| places.start > 1)
                    .map_or(0, |it| it.time.start.saturating_add(bucket)),
                self.batches().next_back().map_or(0, |it| it.time.end.saturating_sub(bucket)),
            ),
        };
        [0..until, from..u64::MAX]
    }
}

/// From the first start to the last end.
pub(crate) fn hull(ranges: impl IntoIterator<Item = Range<u64>>) -> Option<Range<u64>> {
    ranges.into_iter().reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
}

/// What is in both, if anything is.
pub(crate) fn common(one: &Range<u64>, other: &Range<u64>) -> Option<Range<u64>> {
    Some(one.start.max(other.start)..one.end.min(other.end)).filter(|it| !it.is_empty())
}
