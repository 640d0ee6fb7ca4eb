//! The layout of a ping: the histograms and counters that one report holds, and how their values become digits.
//!
//! `docs/reference/ping-vdaf.md` specifies the type. What the metrics are called is no part of it.

use std::{fmt, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    ConfigError, Digits, Malformed, MeasurementError,
    codec::{Reader, Writer},
    shape::MAX_LENGTH,
};

/// The most parts in a layout. The encoding of so many fits the 16-bit length that DAP gives a VDAF's configuration.
const MAX_PARTS: usize = 1000;
/// The largest maximum of a counter. A total then fits the field for 2^32 reports.
const MAX_COUNT: u64 = u32::MAX as u64;

/// The first byte of an encoded part.
const HISTOGRAM: u8 = 1;
const COUNTER: u8 = 2;
const OPTIONAL_COUNTER: u8 = 3;

/// The parts of a ping, in order. Every layout is within the limits, and a clone shares its parts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<Part>")]
pub struct Layout(Arc<[Part]>);

/// One metric of a ping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    /// What it holds.
    pub kind: PartKind,
    /// Its share of the task's epsilon is this, divided by the sum of all parts' weights. More means less noise.
    pub noise_weight: u16,
}

/// What a part holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum PartKind {
    /// One bucket, or none. Its totals are those of the buckets, and then the number of reports that have none.
    Histogram {
        /// The number of buckets, without that for an absent value.
        buckets: u32,
    },
    /// Some integers. Its totals are their sums and then, if it is optional, the number of reports that have it.
    Counter {
        /// The number of integers: one, or one for each label.
        entries: u32,
        /// The largest value of each.
        max: u64,
        /// Whether an absent value is told apart from zeros.
        optional: bool,
    },
}

/// Where one part's digits lie in an encoded measurement.
#[derive(Clone, Debug)]
pub struct Place {
    /// A histogram's buckets, or a counter's integers one after another.
    pub value: Range<usize>,
    /// The digit that says whether an optional counter is present. Other parts have none.
    pub presence: Range<usize>,
    /// An optional counter's [slack](Part::slack_max). Other parts have none.
    pub slack: Range<usize>,
}

/// One client's private value for one [`Part`]. `Debug` does not print it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reading {
    /// The client has no value. For a counter that is not optional, this is the same as zeros.
    Absent,
    /// The index of a histogram's bucket, from 0.
    Bucket(usize),
    /// As many integers as the counter has entries.
    Counts(Vec<u64>),
}

impl Layout {
    /// Refuses parts that are outside the limits.
    pub fn new(parts: Vec<Part>) -> Result<Self, ConfigError> {
        let cause = format!("a ping has from 1 to {MAX_PARTS} metrics, not {}", parts.len());
        ConfigError::unless((1..=MAX_PARTS).contains(&parts.len()), "metric", cause)?;
        parts.iter().try_for_each(Part::check)?;
        let layout = Self(parts.into());
        let cause = format!("the ping would have {} totals, and the limit is {MAX_LENGTH}", layout.totals());
        ConfigError::unless(layout.totals() <= MAX_LENGTH as usize, "metric", cause).map(|()| layout)
    }

    /// The parts, of which there is at least one.
    #[inline]
    pub fn parts(&self) -> &[Part] {
        &self.0
    }

    /// The number of totals in a result.
    pub fn totals(&self) -> usize {
        self.0.iter().map(Part::totals).sum()
    }

    /// The number of digits in an encoded measurement.
    pub fn digits(&self) -> usize {
        self.0.iter().map(Part::digits).sum()
    }

    /// Each part with the place of its digits.
    pub fn places(&self) -> impl Iterator<Item = (&Part, Place)> {
        self.0.iter().scan(0, |end, part| {
            let value = *end..*end + part.value_digits();
            *end += part.digits();
            let presence = value.end..(value.end + 1).min(*end);
            Some((part, Place { slack: presence.end..*end, presence, value }))
        })
    }

    /// Each part with its own stretch of a list that has one item for each total. It ends where the list is too short.
    pub fn split<'a, T>(&'a self, mut totals: &'a [T]) -> impl Iterator<Item = (&'a Part, &'a [T])> {
        self.0.iter().map_while(move |part| Some((part, totals.split_off(..part.totals())?)))
    }

    /// The chunk length with which a proof and a verifier share are shortest together. Of two such, it is the smaller.
    ///
    /// The shortest proof alone would save little of the upload, and could double what the operators send each other.
    pub(crate) fn chunk_length(&self) -> u32 {
        let digits = self.digits();
        // A proof has two elements for each point and for each place in a chunk. A verifier has two for each place.
        let with_points = |points: usize| {
            let chunk = digits.div_ceil(points - 1);
            (points + 2 * chunk, chunk as u32)
        };
        (1..=digits.ilog2() + 1).map(|power| with_points(1 << power)).min().expect("there is a digit").1
    }

    /// The form that is hashed, bound into reports and stored. It never changes.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        for &Part { kind, noise_weight } in self.parts() {
            match kind {
                PartKind::Histogram { buckets } => {
                    out.push(HISTOGRAM);
                    out.extend(buckets.to_be_bytes());
                }
                PartKind::Counter { entries, max, optional } => {
                    out.push(if optional { OPTIONAL_COUNTER } else { COUNTER });
                    out.extend(entries.to_be_bytes());
                    out.put_u64(max);
                }
            }
            out.extend(noise_weight.to_be_bytes());
        }
        out
    }

    /// Reads what [`Layout::encode`] writes, and nothing else.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let parts = Reader::list(bytes, |reader| {
            let (kind, length) = (reader.u8()?, u32::from_be_bytes(reader.array()?));
            let kind = match kind {
                HISTOGRAM => PartKind::Histogram { buckets: length },
                COUNTER | OPTIONAL_COUNTER => {
                    let optional = kind == OPTIONAL_COUNTER;
                    PartKind::Counter { entries: length, max: reader.u64()?, optional }
                }
                _ => return Err(Malformed("a ping has a metric of an unknown kind")),
            };
            Ok(Part { kind, noise_weight: reader.u16()? })
        })?;
        Self::new(parts).map_err(|_| Malformed("a ping's layout is outside the limits"))
    }

    pub(crate) fn check_readings(&self, readings: &[Reading]) -> Result<(), MeasurementError> {
        MeasurementError::unless_sized(readings.len(), self.0.len() as u32)?;
        self.0.iter().zip(readings).try_for_each(|(part, reading)| part.check_reading(reading))
    }

    /// The digits of readings that were checked.
    pub(crate) fn encode_readings(&self, readings: &[Reading]) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.digits());
        self.0.iter().zip(readings).for_each(|(part, reading)| part.encode_reading(reading, &mut out));
        out
    }
}

impl TryFrom<Vec<Part>> for Layout {
    type Error = ConfigError;

    fn try_from(parts: Vec<Part>) -> Result<Self, ConfigError> {
        Self::new(parts)
    }
}

impl Part {
    /// The number of its totals.
    #[inline]
    pub fn totals(&self) -> usize {
        match self.kind {
            PartKind::Histogram { buckets } => buckets as usize + 1,
            PartKind::Counter { entries, optional, .. } => entries as usize + usize::from(optional),
        }
    }

    /// The most that one report adds to each of its totals.
    pub fn maxima(&self) -> impl Iterator<Item = u64> + use<> {
        let (integers, max) = match self.kind {
            PartKind::Histogram { .. } => (0, 1),
            PartKind::Counter { entries, max, .. } => (entries as usize, max),
        };
        (0..self.totals()).map(move |total| if total < integers { max } else { 1 })
    }

    /// The number of its digits. Those of an optional counter's value are followed by one for presence, and then the slack.
    #[inline]
    pub fn digits(&self) -> usize {
        self.value_digits() + self.slack_max().map_or(0, |max| 1 + Digits::up_to(max).len)
    }

    /// The number of digits that hold its value.
    fn value_digits(&self) -> usize {
        match self.kind {
            PartKind::Histogram { .. } => self.totals(),
            PartKind::Counter { entries, max, .. } => entries as usize * Digits::up_to(max).len,
        }
    }

    /// For an optional counter, what its slack and the number of set digits in its value add up to when it is present. When it
    /// is absent they add up to zero, so it then has no value.
    #[inline]
    pub fn slack_max(&self) -> Option<u64> {
        matches!(self.kind, PartKind::Counter { optional: true, .. })
            .then(|| (self.value_digits() as u64 + 1).next_power_of_two() - 1)
    }

    /// Whether the circuit checks a sum of its digits, besides that each is 0 or 1.
    #[inline]
    pub fn has_sum_check(&self) -> bool {
        !matches!(self.kind, PartKind::Counter { optional: false, .. })
    }

    fn check(&self) -> Result<(), ConfigError> {
        let within = |key, value: u64, most: u64| {
            let cause = format!("must be from 1 to {most}, not {value}");
            ConfigError::unless((1..=most).contains(&value), key, cause)
        };
        within("metric.noise_weight", self.noise_weight.into(), u16::MAX.into())?;
        match self.kind {
            PartKind::Histogram { buckets } => within("metric.buckets", buckets.into(), MAX_LENGTH.into()),
            PartKind::Counter { entries, max, .. } => {
                within("metric.labels", entries.into(), MAX_LENGTH.into())?;
                within("metric.max", max, MAX_COUNT)
            }
        }
    }

    fn check_reading(&self, reading: &Reading) -> Result<(), MeasurementError> {
        use MeasurementError::*;
        match (reading, self.kind) {
            (Reading::Absent, _) => Ok(()),
            (Reading::Bucket(bucket), PartKind::Histogram { buckets }) => {
                if *bucket < buckets as usize {
                    Ok(())
                } else {
                    Err(NoSuchBucket(buckets - 1))
                }
            }
            (Reading::Counts(counts), PartKind::Counter { entries, max, .. }) => {
                MeasurementError::unless_sized(counts.len(), entries)?;
                if counts.iter().all(|&count| count <= max) { Ok(()) } else { Err(AboveMax(max)) }
            }
            _ => Err(WrongType),
        }
    }

    fn encode_reading(&self, reading: &Reading, out: &mut Vec<u8>) {
        let start = out.len();
        match (self.kind, reading) {
            (PartKind::Histogram { buckets }, _) => {
                let chosen = if let Reading::Bucket(bucket) = *reading { bucket } else { buckets as usize };
                out.extend((0..self.totals()).map(|bucket| u8::from(bucket == chosen)));
            }
            (PartKind::Counter { max, .. }, Reading::Counts(counts)) => {
                out.extend(counts.iter().flat_map(|&count| Digits::up_to(max).encode(count)));
                if let Some(full) = self.slack_max() {
                    let set = out[start..].iter().copied().map(u64::from).sum::<u64>();
                    out.push(1);
                    out.extend(Digits::up_to(full).encode(full - set));
                }
            }
            (PartKind::Counter { .. }, _) => out.resize(start + self.digits(), 0),
        }
    }
}

impl fmt::Debug for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Reading(..)")
    }
}
