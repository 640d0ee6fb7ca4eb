//! A batch's totals, sorted into groups and given their labels, ranges and means.

use std::{borrow::Cow, collections::BTreeMap, fmt};

use dap::{Edge, Layout, Meaning, PartKind, PingMetric, Vdaf};
use serde::Serialize;

use super::{Metric, floor};
use crate::Batch;

/// How many standard deviations of noise are allowed for. It stays within them about 19 times in 20.
pub const DEVIATIONS: f64 = 2.0;
/// By how many a group's count must pass zero to show that it has reports. A metric may have thousands of empty groups.
pub const DEVIATIONS_OF_EMPTY: f64 = 4.0;

/// The reports that have one label of each dimension. A task without dimensions has one group, and a ping has one for each
/// metric, of the reports that have a value of it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Group<'a> {
    /// Which of a ping's metrics it is of.
    #[serde(flatten)]
    pub part: Option<OfPing<'a>>,
    /// Each dimension's name and label.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub by: BTreeMap<&'a str, &'a str>,
    /// The number of its reports. With noise it is an estimate, which may be negative, unless it is that of the whole batch.
    pub count: i128,
    /// One for each bucket or label, or else one.
    pub cells: Vec<Cell<'a>>,
    /// How far its numbers can stray.
    #[serde(skip)]
    pub spread: Spread,
    /// What its numbers are in.
    #[serde(skip)]
    pub unit: Option<&'a str>,
    /// Whether its totals count reports, so that each mean is a share. Otherwise they add up numbers.
    #[serde(skip)]
    pub counts_reports: bool,
    /// Whether its cells have the task's `labels`.
    #[serde(skip)]
    pub has_labels: bool,
}

/// What a group's totals and count vary by.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spread {
    /// The standard deviation of the noise in each cell's total.
    pub noise: f64,
    /// That of the noise in the count.
    pub count_noise: f64,
    /// Whether the count is a sum that takes in each cell's total, and so its noise.
    pub count_adds_totals: bool,
    /// The most that one report adds to a total.
    pub most: f64,
}

/// What sets one metric of a ping apart from the others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct OfPing<'a> {
    /// Its name.
    pub metric: &'a str,
    /// What its numbers are in.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<&'a str>,
    /// The standard deviation of the noise in each of its cells' totals, if the task has noise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub noise_stddev: Option<f64>,
    /// That of the noise in its count, if that has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count_noise_stddev: Option<f64>,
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

/// A group's totals, before they have labels.
struct Unlabelled<'t> {
    /// The place of the first in the batch.
    first: usize,
    totals: &'t [i128],
    /// Those that are cells. The others only give the count.
    shown: std::ops::Range<usize>,
    count: f64,
    spread: Spread,
    counts_reports: bool,
}

impl<'a> Metric<'a> {
    /// The groups of one of this task's batches.
    pub fn groups(&self, batch: &Batch) -> Vec<Group<'a>> {
        if let Vdaf::Ping { layout, .. } = &self.task.vdaf {
            return self.parts(layout, batch);
        }
        let noise = self.task.noise_stddev().unwrap_or(0.0);
        let groups = batch.totals.chunks(self.meaning.totals_per_group()).enumerate();
        groups.map(|(number, totals)| self.read_group(number, totals, batch.count, noise)).collect()
    }

    fn read_group(&self, number: usize, totals: &[i128], batch_count: u64, noise: f64) -> Group<'a> {
        let Meaning { mean, rate, by, .. } = self.meaning;
        let counts_reports =
            matches!(self.task.vdaf, Vdaf::Count | Vdaf::Histogram { .. } | Vdaf::Multihot { .. });
        let most = mean.map_or(if counts_reports { 1.0 } else { f64::INFINITY }, |mean| mean.max as f64);
        let len = totals.len();
        let (shown, count, count_noise) = match mean {
            _ if by.is_empty() => (0..len, batch_count as f64, 0.0),
            Some(_) => (0..len - 1, totals[len - 1] as f64 / most, noise / most),
            None => {
                (usize::from(*rate)..len, totals.iter().sum::<i128>() as f64, noise * (len as f64).sqrt())
            }
        };
        let count_adds_totals = mean.is_none() && !by.is_empty();
        let by = by.iter().rev().scan(number, |rest, (name, labels)| {
            let label = &labels[*rest % labels.len()];
            *rest /= labels.len();
            Some((name.as_str(), label.as_str()))
        });
        let first = number * len;
        let spread = Spread { noise, count_noise, count_adds_totals, most };
        let group = Unlabelled { first, totals, shown, count, spread, counts_reports };
        Group { by: by.collect(), ..group.label(self.meaning) }
    }

    /// A ping's groups.
    fn parts(&self, layout: &Layout, batch: &Batch) -> Vec<Group<'a>> {
        let scales = self.task.noise_scales();
        let noise_at = |place: usize| scales.as_ref().map(|scales| scales[place].stddev());
        let (mut groups, mut first, reports) = (Vec::new(), 0, i128::from(batch.count));
        for (PingMetric { name, meaning }, (part, totals)) in
            self.meaning.metrics.iter().zip(layout.split(&batch.totals))
        {
            let last = totals.len() - 1;
            let (shown, count, count_noise) = match part.kind {
                // The batch's count is exact, so this has the noise of one total. The sum of the buckets has that of each.
                PartKind::Histogram { .. } => {
                    (usize::from(meaning.rate)..last, reports - totals[last], noise_at(first + last))
                }
                PartKind::Counter { optional: true, .. } => (0..last, totals[last], noise_at(first + last)),
                PartKind::Counter { optional: false, .. } => (0..last + 1, reports, None),
            };
            let part = OfPing {
                metric: name,
                unit: meaning.unit.as_deref(),
                noise_stddev: noise_at(first),
                count_noise_stddev: count_noise,
            };
            let group = Unlabelled {
                first,
                totals,
                shown,
                count: count as f64,
                spread: Spread {
                    noise: noise_at(first).unwrap_or(0.0),
                    count_noise: count_noise.unwrap_or(0.0),
                    count_adds_totals: false,
                    most: meaning.mean.map_or(1.0, |mean| mean.max as f64),
                },
                counts_reports: meaning.mean.is_none(),
            };
            groups.push(Group { part: Some(part), ..group.label(meaning) });
            first += totals.len();
        }
        groups
    }
}

impl Unlabelled<'_> {
    fn label(self, meaning: &Meaning) -> Group<'_> {
        let Self { first, totals, shown, count, spread, counts_reports } = self;
        let Meaning { buckets, labels, rate, unit, .. } = meaning;
        let cell = |place: usize| {
            let range = (!buckets.is_empty()).then(|| Range {
                low: place.checked_sub(1).map(|below| buckets[below]).or(floor(meaning)),
                high: buckets.get(place).copied(),
            });
            let unlabelled = if *rate { "rate" } else { "mean" };
            let label = labels.get(place).map_or(unlabelled, String::as_str);
            Cell {
                index: first + place,
                label: range.map_or(label.into(), |range| range.to_string().into()),
                range,
                total: totals[place],
                mean: (count > DEVIATIONS_OF_EMPTY * spread.count_noise)
                    .then(|| (totals[place] as f64 / count).clamp(0.0, spread.most)),
            }
        };
        Group {
            part: None,
            by: BTreeMap::new(),
            count: count.round() as i128,
            cells: shown.map(cell).collect(),
            spread,
            has_labels: !labels.is_empty(),
            unit: unit.as_deref(),
            counts_reports,
        }
    }
}

impl Group<'_> {
    /// Whether its cells are ranges of a number, and so can have quantiles.
    pub fn has_ranges(&self) -> bool {
        self.cells.iter().any(|cell| cell.range.is_some())
    }
}
