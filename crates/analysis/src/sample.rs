//! One metric's reports, added up over batches, groups and versions, with the variance of the noise that they carry.

use std::{collections::BTreeMap, ops::Range};

use client::metric::{Group, Spread};

use crate::{Error, Installs, estimate::Ratio, refuse};

/// A total, with the variance of its noise.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Total {
    pub label: String,
    /// Without any weights.
    pub exact: i128,
    value: f64,
    variance: f64,
    /// How much of that variance the count shares.
    shared: f64,
}

impl Total {
    fn add(&mut self, other: &Self) {
        self.exact += other.exact;
        self.value += other.value;
        self.variance += other.variance;
        self.shared += other.shared;
    }
}

/// How a sample's reports lie in time, on which its chance depends.
#[derive(Clone, Debug)]
struct Timeline {
    /// The sum of the reports' weights.
    weight: f64,
    /// That of their squares, by the start and the end of their batches' reports.
    squares: BTreeMap<(u64, u64), f64>,
    /// The shortest bucket of their tasks.
    bucket_secs: u64,
}

impl Timeline {
    /// The most that chance can give a total as its variance, in that of one report's value. Within a bucket the reports are
    /// independent, so their variances add up. Between buckets they may be the same installs', so at worst their deviations do.
    /// That is greatest if a batch of several buckets has as many in each.
    fn if_installs_repeat(&self) -> f64 {
        let mut steps = BTreeMap::<_, f64>::new();
        for (&(start, end), squares) in &self.squares {
            let each_bucket = squares / ((end - start) as f64 / self.bucket_secs as f64);
            *steps.entry(start).or_default() += each_bucket;
            *steps.entry(end).or_default() -= each_bucket;
        }
        let (mut each_bucket, mut deviation) = (0.0, 0.0);
        for ((start, step), end) in steps.iter().zip(steps.keys().skip(1)) {
            each_bucket += step;
            deviation += each_bucket.max(0.0).sqrt() * (end - start) as f64 / self.bucket_secs as f64;
        }
        deviation * deviation
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Sample {
    /// How many there are, without any weights.
    pub reports: i128,
    pub count: f64,
    count_variance: f64,
    /// How many reports its batches have in all groups together. That has no noise.
    pub in_batches: f64,
    pub installs: Installs,
    timeline: Timeline,
    /// One for each bucket, or each label.
    pub totals: Vec<Total>,
    /// The upper edge of each bucket but the last. Without buckets there are none.
    pub edges: Vec<f64>,
    /// Where the first bucket starts.
    pub floor: Option<f64>,
    pub unit: Option<String>,
    pub counts_reports: bool,
    pub has_labels: bool,
    most: f64,
    /// Whether edges were given up, since another version lacks them.
    pub is_coarsened: bool,
}

impl Sample {
    /// `group` is of the sum of this many `batches`, each of which has noise of its own. Their reports are from `time`.
    pub(crate) fn of(
        group: &Group<'_>,
        (batches, in_batches, time): (u64, u64, Range<u64>),
        (installs, bucket_secs): (Installs, u64),
    ) -> Self {
        let weight = group.count.max(0) as f64;
        let Spread { noise, count_noise, count_adds_totals, most } = group.spread;
        let variance = noise * noise * batches as f64;
        let shared = if count_adds_totals { variance } else { 0.0 };
        let ranges = || group.cells.iter().filter_map(|cell| cell.range);
        Self {
            reports: group.count,
            count: group.count as f64,
            in_batches: in_batches as f64,
            installs,
            timeline: Timeline { weight, squares: [((time.start, time.end), weight)].into(), bucket_secs },
            count_variance: count_noise * count_noise * batches as f64,
            totals: Vec::from_iter(group.cells.iter().map(|cell| Total {
                label: if cell.range.is_some() { String::new() } else { cell.label.to_string() },
                exact: cell.total,
                value: cell.total as f64,
                variance,
                shared,
            })),
            edges: ranges().filter_map(|range| Some(range.high?.get())).collect(),
            floor: ranges().next().and_then(|range| Some(range.low?.get())),
            unit: group.unit.map(str::to_owned),
            counts_reports: group.counts_reports,
            has_labels: group.has_labels,
            most,
            is_coarsened: false,
        }
    }

    /// The same with this weight for each report.
    pub(crate) fn times(&self, weight: f64) -> Self {
        let (mut it, square) = (self.clone(), weight * weight);
        for total in &mut it.totals {
            total.value *= weight;
            total.variance *= square;
            total.shared *= square;
        }
        it.count *= weight;
        it.count_variance *= square;
        it.timeline.weight *= weight;
        it.timeline.squares.values_mut().for_each(|squares| *squares *= square);
        it
    }

    /// Adds a sample of the same thing. Buckets are joined up to the edges that both have, which is exact.
    pub(crate) fn add(&mut self, mut other: Self) -> Result<(), Error> {
        self.check_alike(&other)?;
        if self.edges != other.edges {
            self.keep_edges(&other.edges);
            other.keep_edges(&self.edges);
            if self.edges.is_empty() {
                return refuse("no edge in common");
            }
        }
        if self.edges.is_empty() {
            other
                .totals
                .sort_by_cached_key(|total| self.totals.iter().position(|own| own.label == total.label));
        }
        self.totals.iter_mut().zip(&other.totals).for_each(|(own, other)| own.add(other));
        self.reports += other.reports;
        self.count += other.count;
        self.in_batches += other.in_batches;
        self.installs = self.installs.max(other.installs);
        self.timeline.weight += other.timeline.weight;
        self.timeline.bucket_secs = self.timeline.bucket_secs.min(other.timeline.bucket_secs);
        for (time, squares) in other.timeline.squares {
            *self.timeline.squares.entry(time).or_default() += squares;
        }
        self.count_variance += other.count_variance;
        self.floor = self.floor.and(other.floor);
        self.is_coarsened |= other.is_coarsened;
        Ok(())
    }

    /// Fails with the difference, unless both measure the same thing.
    pub(crate) fn check_alike(&self, other: &Self) -> Result<(), Error> {
        let labels = |it: &Self| {
            std::collections::BTreeSet::from_iter(it.totals.iter().map(|total| total.label.clone()))
        };
        if self.edges.is_empty() != other.edges.is_empty() || self.counts_reports != other.counts_reports {
            refuse("different types")
        } else if self.unit != other.unit {
            refuse("different units")
        } else if self.most != other.most {
            refuse("different values of max")
        } else if self.edges.is_empty() && labels(self) != labels(other) {
            refuse("different labels")
        } else {
            Ok(())
        }
    }

    fn keep_edges(&mut self, kept: &[f64]) {
        let is_kept = |edge: &f64| kept.binary_search_by(|it| it.total_cmp(edge)).is_ok();
        let mut totals = std::mem::take(&mut self.totals).into_iter();
        self.totals.extend(totals.next());
        for (lower_edge, total) in self.edges.iter().zip(totals) {
            match self.totals.last_mut() {
                Some(below) if !is_kept(lower_edge) => below.add(&total),
                _ => self.totals.push(total),
            }
        }
        self.is_coarsened |= self.totals.len() <= self.edges.len();
        self.edges.retain(is_kept);
    }

    /// A ratio of its reports, which has no total and no count yet.
    fn blank_ratio(&self) -> Ratio {
        let squares = self.timeline.squares.values().sum();
        let chance =
            if self.installs == Installs::Same { self.timeline.if_installs_repeat() } else { squares };
        let each = |sum: f64| if self.timeline.weight > 0.0 { sum / self.timeline.weight } else { 1.0 };
        Ratio { weight: each(squares), chance: each(chance), most: self.most, ..Ratio::default() }
    }

    /// Each of its totals over its count.
    pub(crate) fn ratios(&self) -> impl Iterator<Item = (&Total, Ratio)> {
        let blank = Ratio { count: self.count, count_variance: self.count_variance, ..self.blank_ratio() };
        let ratio = move |it: &Total| Ratio {
            total: it.value,
            total_variance: it.variance,
            covariance: it.shared,
            ..blank
        };
        self.totals.iter().map(move |total| (total, ratio(total)))
    }

    /// For each edge, the share of reports up to it. The buckets' own sum is the count, so that their noise partly cancels.
    pub(crate) fn shares_below(&self) -> Vec<Ratio> {
        let count = self.totals.iter().map(|it| it.value).sum();
        let count_variance = self.totals.iter().map(|it| it.variance).sum();
        let mut ratio = Ratio { count, count_variance, most: 1.0, ..self.blank_ratio() };
        Vec::from_iter(self.totals[..self.edges.len()].iter().map(|bucket| {
            ratio.total += bucket.value;
            ratio.total_variance += bucket.variance;
            Ratio { covariance: ratio.total_variance, ..ratio }
        }))
    }
}
