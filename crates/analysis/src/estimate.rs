//! The statistics. Each interval allows for the sample's chance and for the operators' noise (`journal/decisions/results-with-intervals.md`).

use client::metric::{DEVIATIONS, DEVIATIONS_OF_EMPTY};

/// The most that the logit of the share may rise across a bucket, for a line across it to mean something. A bucket from 27% to
/// 73% of the reports has this rise. With more, the values are about as close together as the edges, and may be anywhere between.
const MAX_RISE: f64 = 2.0;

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

    /// The same as a share of `baseline`, so that 0.1 is a rise of 10%. Values that may be negative have none.
    pub(crate) fn change_from(self, baseline: Self) -> Self {
        if self.low < Some(0.0) || baseline.low < Some(0.0) {
            return Self::default();
        }
        let (own, base) = (self.numbers(), baseline.numbers());
        // A value of 0 has no logarithm. This is then the bound of Donner and Zou for its ratio to the other.
        let most_of_zero =
            |[.., high]: [f64; 3], [low, value, _]: [f64; 3]| high / (low * (2.0 * value - low)).sqrt();
        let ratio = match (own[1] == 0.0, base[1] == 0.0) {
            (true, true) => return Self::default(),
            (true, false) => [0.0, 0.0 / base[1], most_of_zero(own, base)],
            (false, true) => [1.0 / most_of_zero(base, own), f64::NAN, f64::INFINITY],
            (false, false) => difference(own.map(f64::ln), base.map(f64::ln)).map(f64::exp),
        };
        Self::of(ratio.map(|it| it - 1.0))
    }
}

/// Newcombe's interval for a difference: each side joins the two margins that face it, as independent deviations. Without both
/// values there are no margins, so it takes the intervals' furthest ends.
fn difference([low, value, high]: [f64; 3], [base_low, base, base_high]: [f64; 3]) -> [f64; 3] {
    let difference = value - base;
    if difference.is_nan() {
        return [low - base_high, difference, high - base_low];
    }
    [
        difference - (value - low).hypot(base_high - base),
        difference,
        difference + (high - value).hypot(base - base_low),
    ]
}

/// A total over a count, where each report adds from 0 to `most`, and both may have noise.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ratio {
    pub total: f64,
    pub count: f64,
    pub most: f64,
    /// The usual weight of a report.
    pub weight: f64,
    /// How many times more than `count` independent reports of weight 1 chance varies the total, as a variance.
    pub chance: f64,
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
        // Half a report on each side, since totals move in whole ones.
        let half = self.most * self.weight / 2.0;
        let (least, greatest) = (self.total - half, self.total + half);
        let low = if least > 0.0 { self.means_for(least)[0] } else { 0.0 };
        let high = if greatest < self.most * self.count { self.means_for(greatest)[1] } else { self.most };
        Some([low.min(value).max(0.0), value, high.max(value).min(self.most)])
    }

    /// The two means `m` at which `total - m * count` is [`DEVIATIONS`] from 0. They are NaN if there are none.
    ///
    /// Chance gives that the variance `chance * count * m * (most - m)`, which is exact for a rate, and the most that a mean's numbers can have.
    /// Noise adds `total_variance - 2 * m * covariance + m * m * count_variance`.
    fn means_for(&self, total: f64) -> [f64; 2] {
        let (Self { count, most, total_variance, count_variance, covariance, .. }, z2) =
            (*self, DEVIATIONS.powi(2));
        let chance = self.chance * count;
        let square = count * count + z2 * (chance - count_variance);
        let middle = (total * count + z2 * (chance * most / 2.0 - covariance)) / square;
        let reach = (middle * middle - (total * total - z2 * total_variance) / square).sqrt();
        [middle - reach, middle + reach]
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
    /// curve lies between the three. Where a line cannot be drawn, the bucket's ends stand in. The first line is NaN if the buckets
    /// are too coarse for it.
    fn passings(&self, shares: &[f64], bucket: usize, share: f64) -> [f64; 3] {
        let [low, high] = self.ends(bucket);
        let is_positive = self.edges[bucket.saturating_sub(2)] > 0.0;
        let logit = |share: f64| (share / (1.0 - share)).ln();
        let rise = |shares: &[f64], bucket: usize| {
            let rise = logit(*shares.get(bucket)?) - logit(shares[bucket.checked_sub(1)?]);
            (rise.is_finite() && rise > 0.0).then_some(rise)
        };
        if rise(&self.shares[1], bucket).is_none_or(|rise| rise > MAX_RISE) {
            return [f64::NAN, low, high];
        }
        let by_line_of = |bucket: usize| {
            // A bound can have a line where the reports show none.
            let rise = rise(&self.shares[1], bucket).and(rise(shares, bucket))?;
            let (below, from, to) = (bucket - 1, self.edges[bucket - 1], self.edges[bucket]);
            let along = (logit(share) - logit(shares[below])) / rise;
            let value = if is_positive { from * (to / from).powf(along) } else { from + (to - from) * along };
            (!value.is_nan()).then(|| value.clamp(low, high))
        };
        match (by_line_of(bucket), by_line_of(bucket - 1), by_line_of(bucket + 1)) {
            (Some(own), Some(below), Some(above)) => [own, below, above],
            (own, ..) => [own.unwrap_or(f64::NAN), low, high],
        }
    }
}
