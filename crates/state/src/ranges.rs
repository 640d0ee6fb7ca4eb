//! A set of buckets: a sorted list of ranges, or a bit for each bucket if that takes less room.
//!
//! Every lane and shard holds two for each task, and most have one range. A tree would take hundreds of bytes for that.

use std::{ops::Range, sync::Arc};

use dap::{Bucket, Interval};
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Stored bits begin with this, and no range can.
const BITS_FOLLOW: Bucket = Bucket(u64::MAX);
/// The buckets in a word. It takes the room of one range.
const WORD: u64 = u128::BITS as u64;
/// What bits take besides their words, in the same unit.
const BITS_OVERHEAD: u64 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Ranges {
    /// The start and the end of each range. No two touch.
    List(Box<[(Bucket, Bucket)]>),
    /// Only [`Ranges::pack`] turns a list into this. Builds before format 9 cannot read it.
    Bits(Arc<Bits>),
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Bits {
    /// The bucket of the first word's lowest bit.
    first: Bucket,
    words: Box<[u128]>,
}

impl Bits {
    /// The first of the buckets in `range` that is in the set, or that is not.
    fn find(&self, range: Range<Bucket>, is_in: bool) -> Option<Bucket> {
        if !is_in && range.start < self.first {
            return range.contains(&range.start).then_some(range.start);
        }
        let [mut at, end] = [range.start, range.end].map(|edge| edge.0.saturating_sub(self.first.0));
        while at < end {
            let Some(&word) = self.words.get((at / WORD) as usize) else {
                return (!is_in).then(|| Bucket(self.first.0 + at));
            };
            match (if is_in { word } else { !word }) >> (at % WORD) {
                0 => at += WORD - at % WORD,
                rest => {
                    at += u64::from(rest.trailing_zeros());
                    return (at < end).then(|| Bucket(self.first.0 + at));
                }
            }
        }
        None
    }
}

impl Default for Ranges {
    fn default() -> Self {
        Self::List(Box::default())
    }
}

impl Ranges {
    /// The first of the buckets in `range` that is in the set.
    pub(crate) fn first_in(&self, range: Range<Bucket>) -> Option<Bucket> {
        match self {
            Self::Bits(bits) => bits.find(range, true),
            Self::List(list) => {
                let &(start, _) = list.get(list.partition_point(|&(_, end)| end <= range.start))?;
                Some(start.max(range.start)).filter(|&first| first < range.end)
            }
        }
    }

    /// The first bucket from this one on that is not in the set.
    pub(crate) fn first_out(&self, from: Bucket) -> Bucket {
        match self {
            Self::Bits(bits) => bits.find(from..Bucket(u64::MAX), false).unwrap_or(Bucket(u64::MAX)),
            Self::List(list) => {
                let next = list.get(list.partition_point(|&(_, end)| end <= from));
                next.filter(|&&(start, _)| start <= from).map_or(from, |&(_, end)| end)
            }
        }
    }

    pub(crate) fn overlaps(&self, range: &Range<Bucket>) -> bool {
        self.first_in(range.clone()).is_some()
    }

    pub(crate) fn intervals(&self) -> impl Iterator<Item = Interval> {
        let (list, from) = match self {
            Self::List(list) => (&list[..], None),
            Self::Bits(bits) => (&[][..], Some(bits.first)),
        };
        let next = |from: Bucket| {
            let start = self.first_in(from..Bucket(u64::MAX))?;
            Some(Interval { start, end: self.first_out(start) })
        };
        let of_bits = std::iter::successors(from.and_then(next), move |last| next(last.end));
        list.iter().map(|&(start, end)| Interval { start, end }).chain(of_bits)
    }

    pub(crate) fn insert(&mut self, range: Range<Bucket>) {
        self.add([Interval { start: range.start, end: range.end }]);
    }

    /// Adds intervals that are in order. A set that has been packed stays so.
    pub(crate) fn add(&mut self, intervals: impl IntoIterator<Item = Interval>) {
        let new = Vec::from_iter(
            intervals.into_iter().filter(|it| self.first_out(it.start) < it.end && it.start < it.end),
        );
        if new.is_empty() {
            return;
        }
        let mut all = Vec::<(Bucket, Bucket)>::new();
        for Interval { start, end } in self.intervals().merge(new) {
            match all.last_mut() {
                Some((_, last)) if start <= *last => *last = end.max(*last),
                _ => all.push((start, end)),
            }
        }
        *self = match self {
            Self::List(_) => Self::List(all[..].into()),
            Self::Bits(_) => Self::smallest(&all),
        };
    }

    /// Drops the ranges that lie wholly before `edge`, but for the last of all, and gives the rest their smaller form.
    pub(crate) fn pack(&mut self, edge: Bucket) {
        let all = Vec::from_iter(self.intervals().map(|it| (it.start, it.end)));
        let dropped = all.partition_point(|&(_, end)| end <= edge).min(all.len().saturating_sub(1));
        *self = Self::smallest(&all[dropped..]);
    }

    fn smallest(list: &[(Bucket, Bucket)]) -> Self {
        let &[(first, _), .., (_, end)] = list else { return Self::List(list.into()) };
        let words = (end.0 - first.0).div_ceil(WORD);
        if words + BITS_OVERHEAD >= list.len() as u64 {
            return Self::List(list.into());
        }
        let mut words = vec![0; words as usize];
        for at in list.iter().flat_map(|(start, end)| start.0 - first.0..end.0 - first.0) {
            words[(at / WORD) as usize] |= 1 << (at % WORD);
        }
        Self::Bits(Arc::new(Bits { first, words: words.into() }))
    }
}

/// Either form is stored as a list of pairs. Those of bits are [`BITS_FOLLOW`] with the first bucket, and each word's halves.
impl Serialize for Ranges {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::List(list) => list.serialize(to),
            Self::Bits(bits) => {
                let halves = bits.words.iter().map(|&word| (word as u64, (word >> u64::BITS) as u64));
                Vec::from_iter([(BITS_FOLLOW.0, bits.first.0)].into_iter().chain(halves)).serialize(to)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Ranges {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let pairs = Box::<[(Bucket, Bucket)]>::deserialize(from)?;
        let [(BITS_FOLLOW, first), ref halves @ ..] = *pairs else { return Ok(Self::List(pairs)) };
        let words = halves.iter().map(|(low, high)| u128::from(low.0) | u128::from(high.0) << u64::BITS);
        Ok(Self::Bits(Arc::new(Bits { first, words: words.collect() })))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use rangemap::RangeSet;

    use super::*;
    use crate::format::{append, decode};

    fn assert_answers_alike(ours: &Ranges, theirs: &RangeSet<Bucket>, asked: Range<Bucket>) {
        assert!(ours.intervals().map(|it| it.range()).eq(theirs.iter().cloned()));
        let first = (asked.start.0..asked.end.0).map(Bucket).find(|it| theirs.contains(it));
        assert_eq!(ours.first_out(asked.start), theirs.get(&asked.start).map_or(asked.start, |it| it.end));
        assert_eq!(ours.first_in(asked), first);
    }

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
                assert_answers_alike(&ours, &theirs, asked);
            }
        }
    }

    #[test]
    fn packed_and_stored_it_answers_alike_and_lacks_only_whole_ranges_before_the_edge() {
        let (mut rng, mut as_bits) = (StdRng::seed_from_u64(1), 0);
        for base in [0, 500_000, u64::MAX - 1000].repeat(40) {
            let mut draw = |least| {
                let (start, most) =
                    (base + rng.random_range(0..700), if rng.random_ratio(1, 40) { 301 } else { 4 });
                Bucket(start)..Bucket(start + rng.random_range(least..most))
            };
            let (mut ours, mut theirs) = (Ranges::default(), RangeSet::new());
            for step in 0..100 {
                let new = draw(1);
                ours.insert(new.clone());
                theirs.insert(new);
                if step % 10 == 9 {
                    let edge = Bucket(base + (draw(0).start.0 - base) * step / 90);
                    ours.pack(edge);
                    let old =
                        Vec::from_iter(theirs.iter().rev().skip(1).filter(|it| it.end <= edge).cloned());
                    old.into_iter().for_each(|range| theirs.remove(range));
                }
                ours = decode(&append(&ours, Vec::new())).unwrap();
                as_bits += usize::from(matches!(ours, Ranges::Bits(_)));
                (0..10).for_each(|_| assert_answers_alike(&ours, &theirs, draw(0)));
            }
        }
        assert!(as_bits > 3000, "only {as_bits} sets were bits");
    }
}
