//! A set of buckets, as a sorted list of ranges.
//!
//! Every lane and shard holds two for each task, and most have one range. A tree would take hundreds of bytes for that.

use std::ops::Range;

use dap::{Bucket, Interval};
use serde::{Deserialize, Serialize};

/// The start and the end of each range. No two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ranges(Box<[(Bucket, Bucket)]>);

impl Ranges {
    pub(crate) fn first_overlapping(&self, range: &Range<Bucket>) -> Option<Range<Bucket>> {
        let &(start, end) = self.0.get(self.0.partition_point(|&(_, end)| end <= range.start))?;
        (start.max(range.start) < range.end).then_some(start..end)
    }

    pub(crate) fn overlaps(&self, range: &Range<Bucket>) -> bool {
        self.first_overlapping(range).is_some()
    }

    pub(crate) fn intervals(&self) -> impl Iterator<Item = Interval> {
        self.0.iter().map(|&(start, end)| Interval { start, end })
    }

    pub(crate) fn insert(&mut self, range: Range<Bucket>) {
        self.add(&Self([(range.start, range.end)].into()));
    }

    pub(crate) fn add(&mut self, other: &Self) {
        let mut all = Vec::<(Bucket, Bucket)>::new();
        for &(start, end) in itertools::merge(&self.0, &other.0) {
            match all.last_mut() {
                Some((_, last)) if start <= *last => *last = end.max(*last),
                _ => all.push((start, end)),
            }
        }
        self.0 = all[..].into();
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use rangemap::RangeSet;

    use super::*;
    use crate::format::append;

    #[test]
    fn it_answers_and_is_stored_as_the_set_that_earlier_releases_used() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut draw = |least| {
            let start = rng.random_range(0..100);
            Bucket(start)..Bucket(start + rng.random_range(least..8))
        };
        for _ in 0..300 {
            let (mut ours, mut theirs) = (Ranges::default(), RangeSet::new());
            for _ in 0..30 {
                let (new, asked) = (draw(1), draw(0));
                ours.insert(new.clone());
                theirs.insert(new);
                assert_eq!(append(&ours, Vec::new()), append(&theirs, Vec::new()));
                assert_eq!(ours.first_overlapping(&asked).as_ref(), theirs.overlapping(&asked).next());
            }
        }
    }
}
