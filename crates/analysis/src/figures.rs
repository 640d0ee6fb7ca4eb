//! The rows of an answer.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fmt,
};

use client::{
    PublicFile,
    metric::{Metric, Percent},
};
use serde::Serialize;

use crate::{
    Error, Labels, Question,
    estimate::{Distribution, Estimate},
    list, refuse,
    sample::Sample,
    saved::{Basis, Sum, Sums},
};

/// What a figure is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statistic {
    /// A quantile of a metric with buckets.
    Quantile(Percent),
    /// The mean of a number.
    Mean,
    /// The share of reports that say yes, or that have a label.
    Share,
}

impl fmt::Display for Statistic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Quantile(percent) => write!(f, "p{percent}"),
            Self::Mean => f.write_str("mean"),
            Self::Share => f.write_str("share"),
        }
    }
}

impl Serialize for Statistic {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// One statistic of one metric, for some labels and a period. Times are Unix seconds. A `low` and a `high` bound a 95% interval.
/// What is unknown, or has no bound, is `None`.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[expect(missing_docs, reason = "the bounds of each estimate follow it")]
pub struct Figure {
    /// The name that all versions and slices share.
    pub task: String,
    /// A ping's metric, or else the task's name.
    pub metric: String,
    /// A label of each dimension that is kept apart.
    pub labels: Labels,
    /// The start of the period, if there are periods.
    pub period: Option<u64>,
    /// When the first of its batches' reports begin.
    pub reports_start: u64,
    /// When the last end. That is after the period's end if a batch was joined to the next.
    pub reports_end: u64,
    /// How many batches were added up.
    pub batches: u64,
    /// The number of reports that have the metric, which may have noise.
    pub reports: i128,
    /// Whether a batch is marked as incomplete, was skipped, or is missing between two others. It holds for the baseline too.
    pub incomplete: bool,
    /// How many slices have no batch of their own for some of the time, with those of the baseline.
    pub missing_slices: u64,
    /// What the estimate is of.
    pub statistic: Statistic,
    /// Which of the metric's `labels` it is of.
    pub label: Option<String>,
    /// The sum behind a mean or a share.
    pub total: Option<i128>,
    /// What a quantile or a mean is in.
    pub unit: Option<String>,
    /// The statistic.
    pub estimate: Option<f64>,
    pub low: Option<f64>,
    pub high: Option<f64>,
    /// For a quantile, an interval that assumes nothing about the values inside a bucket.
    pub bucket_low: Option<f64>,
    pub bucket_high: Option<f64>,
    /// How far the estimate is above the baseline's.
    pub difference: Option<f64>,
    pub difference_low: Option<f64>,
    pub difference_high: Option<f64>,
    /// The same as a share of the baseline's, so that 0.1 is a rise of 10%.
    pub change: Option<f64>,
    pub change_low: Option<f64>,
    pub change_high: Option<f64>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    task: String,
    metric: String,
    labels: Labels,
    period: Option<u64>,
}

/// One statistic of a sample.
struct Measured {
    statistic: Statistic,
    label: Option<String>,
    total: Option<i128>,
    estimate: Estimate,
    buckets: Estimate,
}

pub(crate) fn figures(
    tasks: &[PublicFile],
    sums: &Sums,
    question: &Question,
    notes: &mut Vec<String>,
) -> Result<Vec<Figure>, Error> {
    let samples = samples(tasks, sums, question)?;
    let coarsened = BTreeSet::from_iter(
        samples.iter().filter(|(_, (sample, _))| sample.is_coarsened).map(|(key, _)| key.metric.clone()),
    );
    notes.extend(
        (!coarsened.is_empty())
            .then(|| format!("only the edges that their versions share were used of {}", list(coarsened))),
    );
    // The baseline's label as the task spells it.
    let baseline = question.compare.as_ref().and_then(|(name, label)| {
        Some((name, samples.keys().map(|key| &key.labels[name]).find(|it| it.eq_ignore_ascii_case(label))?))
    });
    if let (Some((name, label)), None) = (&question.compare, baseline) {
        return refuse(format!(
            "no saved batch of that time has {name}={label}, so there is nothing to compare with"
        ));
    }
    let mut figures = Vec::new();
    for (key, (sample, basis)) in &samples {
        let baseline =
            baseline.filter(|&(name, label)| key.labels[name] != *label).and_then(|(name, label)| {
                let mut key = key.clone();
                key.labels.insert(name.clone(), label.clone());
                samples.get(&key)
            });
        baseline
            .map_or(Ok(()), |(other, _)| sample.check_alike(other).map_err(|cause| unlike(key, &cause)))?;
        let others = baseline.map(|(sample, _)| measure(sample, question)).unwrap_or_default();
        for Measured { statistic, label, total, estimate, buckets } in measure(sample, question) {
            let other = others.iter().find(|it| it.statistic == statistic && it.label == label);
            let other = other.map(|it| it.estimate).unwrap_or_default();
            let (difference, change) = (estimate.minus(other), estimate.change_from(other));
            figures.push(Figure {
                task: key.task.clone(),
                metric: key.metric.clone(),
                labels: key.labels.clone(),
                period: key.period,
                reports_start: basis.time.start,
                reports_end: basis.time.end,
                batches: basis.batches,
                reports: sample.count,
                incomplete: basis.incomplete || baseline.is_some_and(|(_, basis)| basis.incomplete),
                missing_slices: basis.missing_slices + baseline.map_or(0, |(_, basis)| basis.missing_slices),
                statistic,
                label,
                total,
                unit: sample.unit.clone().filter(|_| statistic != Statistic::Share),
                estimate: estimate.value,
                low: estimate.low,
                high: estimate.high,
                bucket_low: buckets.low,
                bucket_high: buckets.high,
                difference: difference.value,
                difference_low: difference.low,
                difference_high: difference.high,
                change: change.value,
                change_low: change.low,
                change_high: change.high,
            });
        }
    }
    Ok(figures)
}

fn samples(
    tasks: &[PublicFile],
    sums: &Sums,
    question: &Question,
) -> Result<BTreeMap<Key, (Sample, Basis)>, Error> {
    let mut samples = BTreeMap::new();
    for ((place, file), Sum { batch, basis }) in sums {
        let metric = Metric::of(tasks[*file].parameters()).expect("the question was checked");
        // The groups of one sum share its batches.
        let mut based = BTreeSet::new();
        for group in metric.groups(batch) {
            let metric = group.part.map_or(&*place.task, |part| part.metric);
            let is_asked = question.metrics.is_empty() || question.metrics.iter().any(|it| it == metric);
            let labels = question.select(group.by.iter().map(|(&name, &label)| (name, label)));
            let Some(mut labels) = labels.filter(|_| is_asked) else { continue };
            labels.extend(place.labels.clone());
            let key = Key { task: place.task.clone(), metric: metric.into(), labels, period: place.period };
            let (sample, is_first) = (Sample::of(&group, basis.batches), based.insert(key.clone()));
            match samples.entry(key) {
                Entry::Vacant(entry) => _ = entry.insert((sample, basis.clone())),
                Entry::Occupied(mut entry) => {
                    entry.get_mut().0.add(sample).map_err(|cause| unlike(entry.key(), &cause))?;
                    if is_first {
                        entry.get_mut().1.add(basis);
                    }
                }
            }
        }
    }
    Ok(samples)
}

fn unlike(key: &Key, cause: &Error) -> Error {
    Error(format!(
        "the versions of {:?} have {cause}: keep the versions apart, or ask for other metrics",
        key.metric
    ))
}

fn measure(sample: &Sample, question: &Question) -> Vec<Measured> {
    if sample.edges.is_empty() {
        let statistic = if sample.counts_reports { Statistic::Share } else { Statistic::Mean };
        return Vec::from_iter(sample.totals.iter().map(|total| Measured {
            statistic,
            label: sample.has_labels.then(|| total.label.clone()),
            total: Some(total.value),
            estimate: sample.ratio(total).estimate(),
            buckets: Estimate::default(),
        }));
    }
    let distribution = Distribution::new(&sample.edges, sample.floor, &sample.shares_below());
    Vec::from_iter(question.quantiles.iter().map(|&percent| {
        let (estimate, buckets) =
            distribution.as_ref().map(|it| it.quantile(f64::from(percent) / 100.0)).unwrap_or_default();
        Measured { statistic: Statistic::Quantile(percent), label: None, total: None, estimate, buckets }
    }))
}

impl Figure {
    /// Its labels, as `branch=control, country=DE`.
    pub fn group(&self) -> String {
        Vec::from_iter(self.labels.iter().map(|(name, label)| format!("{name}={label}"))).join(", ")
    }

    /// Its metric, after its task if that has another name.
    pub fn name(&self) -> String {
        if self.task == self.metric { self.metric.clone() } else { format!("{}/{}", self.task, self.metric) }
    }
}
