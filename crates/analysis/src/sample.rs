//! One metric's reports, added up over batches, groups and versions, with the variance of the noise that they carry.

use client::metric::{Group, Spread};

use crate::{Error, estimate::Ratio, refuse};

/// A total, with the variance of its noise.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Total {
    pub label: String,
    pub value: i128,
    variance: f64,
    /// How much of that variance the count shares.
    shared: f64,
}

impl Total {
    fn add(&mut self, other: &Self) {
        self.value += other.value;
        self.variance += other.variance;
        self.shared += other.shared;
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Sample {
    pub count: i128,
    count_variance: f64,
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
    /// `group` is of the sum of this many batches, each of which has noise of its own.
    pub(crate) fn of(group: &Group<'_>, batches: u64) -> Self {
        let Spread { noise, count_noise, count_adds_totals, most } = group.spread;
        let variance = noise * noise * batches as f64;
        let shared = if count_adds_totals { variance } else { 0.0 };
        let ranges = || group.cells.iter().filter_map(|cell| cell.range);
        Self {
            count: group.count,
            count_variance: count_noise * count_noise * batches as f64,
            totals: Vec::from_iter(group.cells.iter().map(|cell| Total {
                label: cell.label.to_string(),
                value: cell.total,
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
        self.count += other.count;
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

    /// One of its totals over its count.
    pub(crate) fn ratio(&self, total: &Total) -> Ratio {
        Ratio {
            total: total.value as f64,
            count: self.count as f64,
            most: self.most,
            total_variance: total.variance,
            count_variance: self.count_variance,
            covariance: total.shared,
        }
    }

    /// For each edge, the share of reports up to it. The buckets' own sum is the count, so that their noise partly cancels.
    pub(crate) fn shares_below(&self) -> Vec<Ratio> {
        let count = self.totals.iter().map(|it| it.value).sum::<i128>() as f64;
        let count_variance = self.totals.iter().map(|it| it.variance).sum();
        let (mut total, mut variance) = (0.0, 0.0);
        Vec::from_iter(self.totals[..self.edges.len()].iter().map(|bucket| {
            (total, variance) = (total + bucket.value as f64, variance + bucket.variance);
            Ratio { total, count, most: 1.0, total_variance: variance, count_variance, covariance: variance }
        }))
    }
}
