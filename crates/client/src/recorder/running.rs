//! A period's running values. There is no I/O here, no clock and no randomness.

use std::collections::{BTreeMap, btree_map::Entry};

use dap::{Measurement, PingMetric, Reading};
use serde::{Deserialize, Serialize};

use crate::metric::{Value, ValueError, refuse};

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
    /// When it was set, in microseconds. Release 0.8.0 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    set_at: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Sum { max: u64 },
    Sample { of: u64 },
    Latest,
}

impl Running {
    /// A single value, of the metric at this place.
    pub(super) fn of(
        place: usize,
        metric: &PingMetric,
        verb: Verb,
        value: Value<'_>,
    ) -> Result<Self, ValueError> {
        let max = metric.meaning.mean.map(|mean| mean.max);
        let kind = match (verb, max) {
            (Verb::Add, Some(max)) => Kind::Sum { max },
            (Verb::Add, None) => refuse(format!("metric {:?} is no counter: sample or set it", metric.name))?,
            (Verb::Sample, _) => Kind::Sample { of: 1 },
            (Verb::Set, _) => Kind::Latest,
        };
        let reading = value.reading_up_to(max.unwrap_or(u64::MAX), metric)?;
        Ok(Self([(place, Slot { reading, kind, set_at: None })].into()))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives each value of `set` its time.
    pub(super) fn date_sets(&mut self, mut micros: impl FnMut() -> u64) {
        self.0.values_mut().filter(|it| it.kind == Kind::Latest).for_each(|it| it.set_at = Some(micros()));
    }

    /// Takes in values that were saved `later`, at the time `micros`. `random` gives uniform numbers.
    pub(super) fn merge(&mut self, later: Self, micros: u64, mut random: impl FnMut() -> u64) {
        for (place, slot) in later.0 {
            match self.0.entry(place) {
                Entry::Vacant(entry) => _ = entry.insert(slot),
                Entry::Occupied(entry) => entry.into_mut().merge(slot, micros, &mut random),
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
    fn merge(&mut self, later: Self, micros: u64, random: impl FnOnce() -> u64) {
        // If only this one's time has yet to come, the clock has been set back between the two.
        let is_newer = |(this, other)| this > other && !(other..this).contains(&micros);
        if self.set_at.zip(later.set_at).is_some_and(is_newer) {
            return;
        }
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
