//! Which batches of one slice have been read, so that none counts twice and none is missed in silence.

use std::ops::Range;

use rangemap::RangeMap;

/// A batch, as far as its neighbours need it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    /// Its seconds, or its number if the task has a `batch_size`.
    pub place: Range<u64>,
    /// Its seconds.
    pub time: Range<u64>,
    /// A hash of its result.
    pub digest: u64,
}

/// How a batch stands to those that were read before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Novelty {
    New,
    Repeated,
    /// It overlaps another, or has the same place and another result.
    Conflicting,
}

#[derive(Debug, Default)]
pub(crate) struct Coverage {
    batches: RangeMap<u64, Extent>,
    /// From the first place that a batch or a skip names to the last.
    known: Option<Range<u64>>,
    /// From the first second of a batch to the last.
    time: Option<Range<u64>>,
    /// The times that batches cover beyond the period, or the span, in which they count.
    pub spills: Vec<Range<u64>>,
    /// Whether a batch counts in the answer.
    pub is_counted: bool,
}

impl Coverage {
    pub(crate) fn add(&mut self, batch: Extent) -> Novelty {
        if let Some((_, earlier)) = self.batches.overlapping(&batch.place).next() {
            return if *earlier == batch { Novelty::Repeated } else { Novelty::Conflicting };
        }
        self.expect(batch.place.clone());
        widen(&mut self.time, batch.time.clone());
        self.batches.insert(batch.place.clone(), batch);
        Novelty::New
    }

    /// Notes a place that should have a batch.
    pub(crate) fn expect(&mut self, place: Range<u64>) {
        widen(&mut self.known, place);
    }

    /// The times of the places that have no batch. Those of a numbered batch lie among its neighbours'.
    pub(crate) fn holes(&self, is_numbered: bool) -> Vec<Range<u64>> {
        let time = |hole: Range<u64>| {
            let before = hole.start.checked_sub(1).and_then(|place| self.batches.get(&place));
            let start = before.map_or(0, |it| it.time.start);
            start..self.batches.get(&hole.end).map_or(u64::MAX, |it| it.time.end.max(start + 1))
        };
        let holes = self.known.iter().flat_map(|known| self.batches.gaps(known));
        holes.map(|hole| if is_numbered { time(hole) } else { hole }).collect()
    }

    /// Whether the slice's batches reach over `time`. Numbered ones end at no common edge, so for them an overlap is enough.
    pub(crate) fn reaches(&self, time: &Range<u64>, is_numbered: bool) -> bool {
        self.time.as_ref().is_some_and(|own| match is_numbered {
            true => overlap(own, time),
            false => {
                own.start <= time.start
                    && time.end <= own.end
                    && !self.spills.iter().any(|it| overlap(it, time))
            }
        })
    }
}

fn widen(range: &mut Option<Range<u64>>, by: Range<u64>) {
    *range = Some(range.take().map_or(by.clone(), |range| hull(range, by)));
}

pub(crate) fn hull(one: Range<u64>, other: Range<u64>) -> Range<u64> {
    one.start.min(other.start)..one.end.max(other.end)
}

pub(crate) fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}
