//! A period's running values. There is no I/O here, no clock and no randomness.

use std::collections::{BTreeMap, btree_map::Entry};

use dap::{Measurement, PingMetric, Reading};
use serde::{Deserialize, Serialize};

use crate::metric::{Value, ValueError, place_of, refuse};

/// What a value does to those that its metric has had in the period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// It is added to them, up to the metric's `max`.
    Add,
    /// One of them all is kept, each with the same chance.
    Sample,
    /// It replaces them.
    Set,
}

impl std::str::FromStr for Verb {
    type Err = ValueError;

    /// Reads the name of a recorder's method, for other languages.
    fn from_str(name: &str) -> Result<Self, ValueError> {
        match name {
            "add" => Ok(Self::Add),
            "sample" => Ok(Self::Sample),
            "set" => Ok(Self::Set),
            _ => refuse("a recorder can add, sample and set"),
        }
    }
}

/// What has been recorded, by each metric's place in the ping.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Running(BTreeMap<usize, Slot>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Slot {
    reading: Reading,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Sum { max: u64 },
    Sample { of: u64 },
    Latest,
}

impl Running {
    /// A single value, of one of `metrics`.
    pub(super) fn of(
        metrics: &[PingMetric],
        verb: Verb,
        name: &str,
        value: Value<'_>,
    ) -> Result<Self, ValueError> {
        let place = place_of(metrics, name)?;
        let metric = &metrics[place];
        let max = metric.meaning.mean.map(|mean| mean.max);
        let kind = match (verb, max) {
            (Verb::Add, Some(max)) => Kind::Sum { max },
            (Verb::Add, None) => refuse(format!("metric {:?} is no counter: sample or set it", metric.name))?,
            (Verb::Sample, _) => Kind::Sample { of: 1 },
            (Verb::Set, _) => Kind::Latest,
        };
        let reading = value.reading_up_to(max.unwrap_or(u64::MAX), metric)?;
        Ok(Self([(place, Slot { reading, kind })].into()))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes in values that came `later`. `random` gives uniform numbers.
    pub(super) fn merge(&mut self, later: Self, mut random: impl FnMut() -> u64) {
        for (place, slot) in later.0 {
            match self.0.entry(place) {
                Entry::Vacant(entry) => _ = entry.insert(slot),
                Entry::Occupied(entry) => entry.into_mut().merge(slot, &mut random),
            }
        }
    }

    /// The measurement of a ping with this many `metrics`.
    pub(super) fn measurement(&self, metrics: usize) -> Measurement {
        let reading = |place| self.0.get(&place).map_or(Reading::Absent, |slot| slot.reading.clone());
        Measurement::Ping((0..metrics).map(reading).collect())
    }
}

impl Slot {
    fn merge(&mut self, later: Self, random: impl FnOnce() -> u64) {
        match (self.kind, &mut self.reading, later.kind, &later.reading) {
            (_, Reading::Counts(sums), Kind::Sum { max }, Reading::Counts(more)) => {
                sums.iter_mut().zip(more).for_each(|(sum, &more)| *sum = sum.saturating_add(more).min(max));
            }
            (Kind::Sample { of: earlier }, _, Kind::Sample { of: more }, _) => {
                let of = earlier.saturating_add(more).max(1);
                if random() % of < more {
                    self.reading = later.reading;
                }
                self.kind = Kind::Sample { of };
            }
            _ => *self = later,
        }
    }
}
