//! The rows of an answer.

use std::{collections::BTreeSet, fmt};

use client::metric::Percent;
use serde::Serialize;

use crate::{
    Answer, Error, Installs, Labels, Question,
    dimensions::Dimensions,
    due::Table,
    estimate::{Distribution, Estimate},
    list,
    sample::Sample,
    saved::Saved,
    sums,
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
    /// Whether a batch is marked as incomplete, was skipped or is missing between two others, or whether some of the time is before
    /// the task's first saved batch or after its last. It holds for the baseline too.
    pub incomplete: bool,
    /// How many slices have no batch of their own for some of the time, with those of the baseline. A task without slices is one.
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
    /// How far the statistic is above the baseline's, if both are given the same mixture of times and slices.
    pub difference: Option<f64>,
    pub difference_low: Option<f64>,
    pub difference_high: Option<f64>,
    /// The same as a share of the baseline's, so that 0.1 is a rise of 10%.
    pub change: Option<f64>,
    pub change_low: Option<f64>,
    pub change_high: Option<f64>,
    /// What the intervals assume.
    pub installs: Installs,
}

/// One statistic of a sample.
struct Measured {
    statistic: Statistic,
    label: Option<String>,
    total: Option<i128>,
    estimate: Estimate,
    buckets: Estimate,
}

/// Adds the figures of one name's tasks, and their notes.
pub(crate) fn add_to(
    answer: &mut Answer,
    task: &Saved<'_>,
    dimensions: &Dimensions<'_>,
) -> Result<(), Error> {
    let (question, strata) = (&task.question, sums::counted(task, dimensions));
    let sums = sums::add_up(task, dimensions, &strata)?;
    let table = Table::new(task, dimensions, &Vec::from_iter(sums.keys()));
    let (mut coarsened, mut partial, mut uncompared, mut joined) = (BTreeSet::new(), 0, 0, 0);
    for (key, sum) in &sums {
        let baseline_key = key.baseline(task, dimensions);
        let baseline = baseline_key.as_ref().and_then(|key| sums.get(key));
        let alike = baseline.map_or(Ok(()), |other| sum.sample.check_alike(&other.sample));
        let compared = alike.and_then(|()| sum.comparison.samples()).map_err(|cause| key.unlike(&cause))?;
        let marks = table.marks(&Vec::from_iter([key].into_iter().chain(&baseline_key)));
        let has_joined = compared.as_ref().is_some_and(|&(_, has_joined)| has_joined);
        let leaves_out = |([own, other], _): &([Sample; 2], _)| {
            (own.reports, Some(other.reports)) != (sum.sample.reports, baseline.map(|it| it.sample.reports))
        };
        coarsened.extend(sum.sample.is_coarsened.then(|| key.metric.clone()));
        partial += u64::from(compared.as_ref().is_some_and(leaves_out));
        uncompared += u64::from(baseline_key.is_some() && compared.is_none());
        joined += u64::from(has_joined);
        let pair = compared.map(|(pair, _)| pair.map(|it| measure(&it, question))).unwrap_or_default();
        for Measured { statistic, label, total, estimate, buckets } in measure(&sum.sample, question) {
            let [own, other] = pair.each_ref().map(|all| {
                let same = all.iter().find(|it| it.statistic == statistic && it.label == label);
                same.map(|it| it.estimate).unwrap_or_default()
            });
            let (difference, change) = (own.minus(other), own.change_from(other));
            answer.figures.push(Figure {
                task: task.name.clone(),
                metric: key.metric.clone(),
                labels: key.labels.clone(),
                period: question.every.map(|_| key.period),
                reports_start: sum.time.start,
                reports_end: sum.time.end,
                batches: sum.batches,
                reports: sum.sample.reports,
                incomplete: marks.incomplete || sum.is_marked || baseline.is_some_and(|it| it.is_marked),
                missing_slices: marks.missing_slices.max(has_joined.into()),
                statistic,
                label,
                total,
                unit: sum.sample.unit.clone().filter(|_| statistic != Statistic::Share),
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
                installs: sum.sample.installs,
            });
        }
    }
    let batches = strata.values().flat_map(|it| it.values()).flatten();
    let unmarked = batches.filter(|it| it.incomplete.is_none()).count() as u64;
    let namesakes = BTreeSet::from_iter(task.namesakes.iter().map(|(name, _)| name.clone()));
    let counted = |count: u64, words: &str| (count > 0).then(|| format!("{count} of the {words}"));
    let named =
        |words: &str, names: BTreeSet<_>| (!names.is_empty()).then(|| format!("{words} {}", list(names)));
    let is_marked = sums.values().any(|sum| sum.is_marked);
    let marked =
        is_marked.then(|| "INCOMPLETE: an operator has marked a batch, since reports may be missing".into());
    let others = [
        named("left out, since their IDs are other tasks': batches of", namesakes),
        counted(unmarked, "batches were saved by release 0.7.0 or earlier, which marked none as incomplete"),
        named("only the edges that their versions share were used of", coarsened),
        counted(
            partial,
            "comparisons leave out batches of several buckets, or for whose time and slice the other label has none",
        ),
        counted(
            uncompared,
            "comparisons cannot be made, since the two labels have no batches of the same time and slice",
        ),
        counted(
            joined,
            "comparisons are mostly of batches of several buckets, and are wrong if the labels' shares changed within those",
        ),
    ];
    answer.notes.extend(marked.into_iter().chain(table.notes()).chain(others.into_iter().flatten()));
    Ok(())
}

fn measure(sample: &Sample, question: &Question) -> Vec<Measured> {
    if sample.edges.is_empty() {
        let statistic = if sample.counts_reports { Statistic::Share } else { Statistic::Mean };
        return Vec::from_iter(sample.ratios().map(|(total, ratio)| Measured {
            statistic,
            label: sample.has_labels.then(|| total.label.clone()),
            total: Some(total.exact),
            estimate: ratio.estimate(),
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
