//! A batch's totals, sorted into groups and given their labels, ranges and means.

use std::{borrow::Cow, collections::BTreeMap, fmt};

use dap::{Edge, Meaning, Vdaf};
use serde::Serialize;

use super::Metric;
use crate::Batch;

/// How many standard deviations of noise are allowed for. It stays within them about 19 times in 20.
pub(super) const DEVIATIONS: f64 = 2.0;
/// By how many a group's count must pass zero to show that it has reports. A metric may have thousands of empty groups.
pub(super) const DEVIATIONS_OF_EMPTY: f64 = 4.0;

/// The reports that have one label of each dimension. A task without dimensions has one group.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Group<'a> {
    /// Each dimension's name and label.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub by: BTreeMap<&'a str, &'a str>,
    /// The number of its reports. With dimensions and noise, it is an estimate, which may be negative.
    pub count: i128,
    /// One for each bucket or label, or else one.
    pub cells: Vec<Cell<'a>>,
    /// The standard deviation of the noise in each total.
    #[serde(skip)]
    pub(super) noise: f64,
}

/// One total of a group.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Cell<'a> {
    /// Its place in [`Batch::totals`].
    pub index: usize,
    /// Its label, its range in words, `mean` or `rate`.
    pub label: Cow<'a, str>,
    /// The values that it counts, if the task has `buckets`.
    #[serde(flatten)]
    pub range: Option<Range>,
    /// How many reports it counts, or the sum of their numbers.
    pub total: i128,
    /// The total over the group's count: a mean, a rate or a bucket's share. There is none if the group is empty, or if noise
    /// could explain its count.
    pub mean: Option<f64>,
}

/// The values above `low`, up to and including `high`. A first bucket that starts at 0 includes that too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Range {
    /// There is none if values may be as low as they like.
    pub low: Option<Edge>,
    /// There is none above the last edge.
    pub high: Option<Edge>,
}

impl fmt::Display for Range {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.low, self.high) {
            (Some(low), Some(high)) => write!(f, "{low} to {high}"),
            (Some(low), None) => write!(f, "over {low}"),
            (None, Some(high)) => write!(f, "up to {high}"),
            (None, None) => f.write_str("any"),
        }
    }
}

impl<'a> Metric<'a> {
    /// The groups of one of this task's batches.
    pub fn groups(&self, batch: &Batch) -> Vec<Group<'a>> {
        let noise = self.task.noise_scales().map_or(0.0, |scales| scales[0].stddev());
        let groups = batch.totals.chunks(self.meaning.totals_per_group()).enumerate();
        groups.map(|(number, totals)| self.read_group(number, totals, batch.count, noise)).collect()
    }

    fn read_group(&self, number: usize, totals: &[i128], batch_count: u64, noise: f64) -> Group<'a> {
        let Meaning { buckets, labels, mean, rate, by, .. } = self.meaning;
        let most = match (mean, &self.task.vdaf) {
            (Some(mean), _) => mean.max as f64,
            (_, Vdaf::Count | Vdaf::Histogram { .. } | Vdaf::Multihot { .. }) => 1.0,
            _ => f64::INFINITY,
        };
        let len = totals.len();
        let (shown, count, count_noise) = match mean {
            _ if by.is_empty() => (0..len, batch_count as f64, 0.0),
            Some(_) => (0..len - 1, totals[len - 1] as f64 / most, noise / most),
            None => {
                (usize::from(*rate)..len, totals.iter().sum::<i128>() as f64, noise * (len as f64).sqrt())
            }
        };
        let cell = |place: usize| {
            let range = (!buckets.is_empty()).then(|| Range {
                low: place.checked_sub(1).map(|below| buckets[below]).or(self.floor()),
                high: buckets.get(place).copied(),
            });
            let unlabelled = if *rate { "rate" } else { "mean" };
            let label = labels.get(place).map_or(unlabelled, String::as_str);
            Cell {
                index: number * len + place,
                label: range.map_or(label.into(), |range| range.to_string().into()),
                range,
                total: totals[place],
                mean: (count > DEVIATIONS_OF_EMPTY * count_noise)
                    .then(|| (totals[place] as f64 / count).clamp(0.0, most)),
            }
        };
        let by = by.iter().rev().scan(number, |rest, (name, labels)| {
            let label = &labels[*rest % labels.len()];
            *rest /= labels.len();
            Some((name.as_str(), label.as_str()))
        });
        Group { by: by.collect(), count: count.round() as i128, cells: shown.map(cell).collect(), noise }
    }
}
