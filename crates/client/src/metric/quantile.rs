//! Quantiles of a histogram. Nothing is known of the values inside a bucket, so a quantile is a range, and never a guess.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{
    Group, Range,
    results::{DEVIATIONS, DEVIATIONS_OF_EMPTY},
};

/// All of a group, in the unit of a [`Percent`].
const WHOLE: i128 = 1_000_000;

/// Which quantile is meant, such as 50 for the median. It counts millionths, so that ranks need no rounding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "f64", try_from = "f64")]
pub struct Percent(u32);

impl TryFrom<f64> for Percent {
    type Error = &'static str;

    fn try_from(percent: f64) -> Result<Self, Self::Error> {
        Some(Self((percent * 1e4).round() as u32))
            .filter(|&it| (1.0..=100.0).contains(&percent) && f64::from(it) == percent)
            .ok_or("a quantile is a percentage from 1 to 100, such as 50 or 99.9, with at most four decimal places")
    }
}

impl From<Percent> for f64 {
    fn from(Percent(millionths): Percent) -> f64 {
        f64::from(millionths) / 1e4
    }
}

/// Reads `95`, `p95` and `95%` alike.
impl FromStr for Percent {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.trim()
            .trim_start_matches(['p', 'P'])
            .trim_end_matches('%')
            .parse()
            .unwrap_or(f64::NAN)
            .try_into()
    }
}

impl fmt::Display for Percent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}

/// Where the least value lies that at least `percent` of a group's reports do not exceed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Quantile {
    /// Which quantile this is.
    pub percent: Percent,
    /// Its bucket's range. With noise, it spans every bucket that may well be that one, and is right about 19 times in 20 or more.
    #[serde(flatten)]
    pub range: Range,
}

impl Group<'_> {
    /// There is none unless the task has `buckets`, and the group has more reports than noise could explain.
    pub fn quantile(&self, percent: Percent) -> Option<Quantile> {
        let (buckets, count) = (self.cells.len(), self.cells.iter().map(|cell| cell.total).sum::<i128>());
        if count as f64 <= DEVIATIONS_OF_EMPTY * self.spread.noise * (buckets as f64).sqrt() {
            return None;
        }
        let share = f64::from(percent) / 100.0;
        let (mut below, mut first, mut last) = (0, None, 0);
        for (place, cell) in self.cells.iter().enumerate() {
            // Negative totals count too. Raising them to 0 would fill a long, empty tail with noise.
            below += cell.total;
            let excess = (below * WHOLE - count * i128::from(percent.0)) as f64 / WHOLE as f64;
            let [within, beyond] = [place + 1, buckets - place - 1].map(|buckets| buckets as f64);
            let doubt = DEVIATIONS
                * self.spread.noise
                * (within * (1.0 - share).powi(2) + beyond * share.powi(2)).sqrt();
            if excess >= -doubt {
                first.get_or_insert(place);
            }
            if excess < doubt {
                last = (place + 1).min(buckets - 1);
            }
        }
        let range = Range { low: self.cells[first?].range?.low, high: self.cells[last].range?.high };
        Some(Quantile { percent, range })
    }
}
