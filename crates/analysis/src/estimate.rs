//! The statistics. Each interval allows for the sample's chance and for the operators' noise (`journal/results-with-intervals.md`).

use client::metric::{DEVIATIONS, DEVIATIONS_OF_EMPTY};

/// Halving an interval this often leaves nothing of it that an `f64` could show.
const HALVINGS: u32 = 60;

/// A value with its 95% interval. What is unknown, or has no bound, is `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Estimate {
    pub value: Option<f64>,
    pub low: Option<f64>,
    pub high: Option<f64>,
}

impl Estimate {
    fn of([low, value, high]: [f64; 3]) -> Self {
        let known = |number: f64| number.is_finite().then_some(number);
        Self { value: known(value), low: known(low), high: known(high) }
    }

    fn numbers(self) -> [f64; 3] {
        [
            self.low.unwrap_or(f64::NEG_INFINITY),
            self.value.unwrap_or(f64::NAN),
            self.high.unwrap_or(f64::INFINITY),
        ]
    }

    /// How far it is above `baseline`.
    pub(crate) fn minus(self, baseline: Self) -> Self {
        Self::of(difference(self.numbers(), baseline.numbers()))
    }

    /// The same as a share of `baseline`, so that 0.1 is a rise of 10%. Only positive values have one.
    pub(crate) fn change_from(self, baseline: Self) -> Self {
        let is_positive = |it: Self| it.value > Some(0.0) && it.low >= Some(0.0);
        if !(is_positive(self) && is_positive(baseline)) {
            return Self::default();
        }
        Self::of(difference(self.numbers().map(f64::ln), baseline.numbers().map(f64::ln)).map(f64::exp_m1))
    }
}

/// Newcombe's interval for a difference: each side joins the two margins that face it, as independent deviations.
fn difference([low, value, high]: [f64; 3], [base_low, base, base_high]: [f64; 3]) -> [f64; 3] {
    let difference = value - base;
    [
        difference - (value - low).hypot(base_high - base),
        difference,
        difference + (high - value).hypot(base - base_low),
    ]
}

/// A total over a count, where each report adds from 0 to `most`, and both may have noise.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ratio {
    pub total: f64,
    pub count: f64,
    pub most: f64,
    pub total_variance: f64,
    pub count_variance: f64,
    pub covariance: f64,
}

impl Ratio {
    /// A mean, a rate or a share. It is unknown if noise could explain the count.
    pub(crate) fn estimate(&self) -> Estimate {
        self.bounds().map(Estimate::of).unwrap_or_default()
    }

    /// Wilson's interval, with noise: every mean that the total does not contradict.
    fn bounds(&self) -> Option<[f64; 3]> {
        if self.count <= DEVIATIONS_OF_EMPTY * self.count_variance.sqrt() {
            return None;
        }
        let value = (self.total / self.count).clamp(0.0, self.most);
        if self.most.is_infinite() {
            return Some([0.0, value, self.most]);
        }
        let furthest = |end: f64| {
            let (mut inside, mut outside) = (value, end);
            if self.allows(end) {
                return end;
            }
            for _ in 0..HALVINGS {
                let middle = inside.midpoint(outside);
                *(if self.allows(middle) { &mut inside } else { &mut outside }) = middle;
            }
            inside
        };
        Some([furthest(0.0), value, furthest(self.most)])
    }

    fn allows(&self, mean: f64) -> bool {
        // Only the sum is known, so this is the most that such numbers can vary. For a rate it is exact.
        let chance = self.count * mean * (self.most - mean);
        let noise = self.total_variance - 2.0 * mean * self.covariance + mean * mean * self.count_variance;
        // Half a report, since totals move in whole ones.
        (self.total - mean * self.count).abs() - self.most / 2.0 <= DEVIATIONS * (chance + noise).sqrt()
    }
}

/// A histogram, as the share of its reports up to each edge.
pub(crate) struct Distribution<'a> {
    edges: &'a [f64],
    floor: f64,
    /// The lowest, the likeliest and the highest that each share may be.
    shares: [Vec<f64>; 3],
}

impl<'a> Distribution<'a> {
    /// There is none if noise could explain all of the reports.
    pub(crate) fn new(edges: &'a [f64], floor: Option<f64>, shares: &[Ratio]) -> Option<Self> {
        let bounds: Vec<_> = shares.iter().map(Ratio::bounds).collect::<Option<_>>()?;
        let shares = [0, 1, 2].map(|side| bounds.iter().map(|it| it[side]).collect());
        Some(Self { edges, floor: floor.unwrap_or(f64::NEG_INFINITY), shares })
    }

    /// The quantile that has this `share` of the reports below it, and the outer edges of the buckets that may hold it.
    pub(crate) fn quantile(&self, share: f64) -> (Estimate, Estimate) {
        let [lowest, likeliest, highest] = &self.shares;
        // Noise can make the shares fall as well as rise, so they may pass `share` more than once.
        let first = |shares: &[f64]| shares.iter().position(|&it| it >= share).unwrap_or(shares.len());
        let (earliest, latest) =
            (first(highest), lowest.iter().rposition(|&it| it < share).map_or(0, |it| it + 1));
        let low = self.passings(highest, earliest, share).into_iter().fold(f64::INFINITY, f64::min);
        let high = self.passings(lowest, latest, share).into_iter().fold(f64::NEG_INFINITY, f64::max);
        let [value, ..] = self.passings(likeliest, first(likeliest), share);
        let buckets = [self.ends(earliest)[0], f64::NAN, self.ends(latest)[1]];
        (Estimate::of([low.min(value), value, high.max(value)]), Estimate::of(buckets))
    }

    fn ends(&self, bucket: usize) -> [f64; 2] {
        let low = bucket.checked_sub(1).map_or(self.floor, |below| self.edges[below]);
        [low, self.edges.get(bucket).copied().unwrap_or(f64::INFINITY)]
    }

    /// Where in `bucket` the `shares` pass `share`: by the line between its edges, and by each neighbour's line, continued into it.
    ///
    /// The lines are of the logit of the share against the logarithm of the value, where most timings are nearly straight. A smooth
    /// curve lies between the three. Where a line cannot be drawn, the bucket's ends stand in. The outer buckets have no first line.
    fn passings(&self, shares: &[f64], bucket: usize, share: f64) -> [f64; 3] {
        let [low, high] = self.ends(bucket);
        if bucket == 0 || bucket == self.edges.len() {
            return [f64::NAN, low, high];
        }
        let is_positive = self.edges[bucket.saturating_sub(2)] > 0.0;
        let logit = |share: f64| (share / (1.0 - share)).ln();
        let by_line_of = |bucket: usize| {
            let below = bucket.checked_sub(1)?;
            let (from, to) = (self.edges[below], *self.edges.get(bucket)?);
            let rise = logit(shares[bucket]) - logit(shares[below]);
            let along = (logit(share) - logit(shares[below])) / rise;
            let value = if is_positive { from * (to / from).powf(along) } else { from + (to - from) * along };
            (rise.is_finite() && rise > 0.0 && !value.is_nan()).then(|| value.clamp(low, high))
        };
        let evenly =
            low + (high - low) * (share - shares[bucket - 1]) / (shares[bucket] - shares[bucket - 1]);
        match (by_line_of(bucket), by_line_of(bucket - 1), by_line_of(bucket + 1)) {
            (Some(own), Some(below), Some(above)) => [own, below, above],
            (own, ..) => [own.unwrap_or(evenly), low, high],
        }
    }
}
