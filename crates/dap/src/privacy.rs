//! Differential privacy: how much noise a task's totals get.
//!
//! Each operator adds a full dose of discrete Laplace noise to each total, so either one alone protects a batch. No draft
//! defines this. It follows the `prio` crate, as Janus does.

use std::{fmt, num::NonZeroU32};

use serde::{Deserialize, Serialize};

use crate::{Dialect, Field, Layout, PartKind, Task, Vdaf};

const MILLION: u32 = 1_000_000;

/// The protection that a task's results give each report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { epsilon = 1.0 }")]
pub struct Privacy {
    /// Replacing one report's measurement makes no result more than e^epsilon times as likely.
    pub epsilon: Epsilon,
}

/// A privacy budget. Less means more noise. Files hold it as a decimal number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Epsilon {
    /// It is an integer, so that every party hashes the same value and the sampler needs no rounding.
    pub millionths: NonZeroU32,
}

impl TryFrom<f64> for Epsilon {
    type Error = &'static str;

    fn try_from(value: f64) -> Result<Self, Self::Error> {
        let millionths = NonZeroU32::new((value * f64::from(MILLION)).round() as u32);
        let epsilon = millionths.map(|millionths| Self { millionths });
        epsilon
            .filter(|&epsilon| value <= 1000.0 && f64::from(epsilon) == value)
            .ok_or("epsilon must be above 0 and at most 1000, with at most six decimal places")
    }
}

impl From<Epsilon> for f64 {
    fn from(epsilon: Epsilon) -> f64 {
        f64::from(epsilon.millionths.get()) / f64::from(MILLION)
    }
}

impl fmt::Display for Epsilon {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}

/// The scale of one operator's noise, as a fraction. The chance of the noise `x` is in proportion to e^(-|x| / scale).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoiseScale {
    /// A million times the sensitivity. For a ping, it is also multiplied by the sum of the weights.
    pub numerator: u128,
    /// A million times epsilon. For a ping, it is also multiplied by the part's weight.
    pub denominator: u128,
}

impl NoiseScale {
    fn new(sensitivity: u128, epsilon: Epsilon) -> Self {
        Self { numerator: sensitivity * u128::from(MILLION), denominator: epsilon.millionths.get().into() }
    }

    /// The standard deviation of both operators' noise together.
    pub fn stddev(self) -> f64 {
        // Each has the variance 1 / (2 sinh²(1 / (2 scale))).
        (self.denominator as f64 / self.numerator as f64 / 2.0).sinh().recip()
    }

    /// A distance that both operators' noise together exceeds with a chance below 2^-128.
    pub(crate) fn reach(self) -> u128 {
        self.numerator.saturating_mul(100).div_ceil(self.denominator)
    }
}

impl Task {
    /// The scale of the noise in each of this task's totals, unless they are exact. Only a ping's differ from each other.
    ///
    /// They rest on how far all totals together can move when one measurement is replaced, which is the sensitivity. The count
    /// is public, so a report's absence needs no hiding.
    pub fn noise_scales(&self) -> Option<Vec<NoiseScale>> {
        let epsilon = self.options.privacy?.epsilon;
        let sensitivity = match self.vdaf {
            Vdaf::Ping { ref layout, .. } => return Some(ping_scales(layout, epsilon)),
            Vdaf::Count => 1,
            Vdaf::Sum { max } => max.into(),
            Vdaf::L1BoundSum { max, .. } => 2 * u128::from(max),
            Vdaf::SumVec { length, max, .. } | Vdaf::MultiproofSumVec { length, max, .. } => {
                let max = match self.options.dialect {
                    None => u128::from(max),
                    // Janus rounds it up, and both operators' noise is to have one scale.
                    Some(Dialect::Janus09) => (u128::from(max) + 1).next_power_of_two() - 1,
                };
                u128::from(length) * max
            }
            Vdaf::Histogram { .. } => 2,
            Vdaf::Multihot { length, max_weight, .. } => u128::from(length).min(2 * u128::from(max_weight)),
        };
        let totals = self.vdaf.vector().map_or(1, |(length, _)| length as usize);
        Some(vec![NoiseScale::new(sensitivity, epsilon); totals])
    }

    /// Whether it is a ping whose noise could fill half of the field. The other half holds the totals of 2^31 reports.
    pub(crate) fn is_ping_with_too_much_noise(&self) -> bool {
        let is_too_wide = |scale: &NoiseScale| scale.reach() > Field::F64.modulus() / 4;
        matches!(self.vdaf, Vdaf::Ping { .. })
            && self.noise_scales().is_some_and(|it| it.iter().any(is_too_wide))
    }
}

/// Shares out epsilon among a ping's parts by their weights, and a counter's share evenly among its totals.
fn ping_scales(layout: &Layout, epsilon: Epsilon) -> Vec<NoiseScale> {
    let all_weights: u128 = layout.parts().iter().map(|part| u128::from(part.noise_weight)).sum();
    let mut scales = Vec::with_capacity(layout.totals());
    for part in layout.parts() {
        let scale = |sensitivity: u128| {
            let NoiseScale { numerator, denominator } = NoiseScale::new(sensitivity * all_weights, epsilon);
            NoiseScale { numerator, denominator: denominator * u128::from(part.noise_weight) }
        };
        scales.extend(part.maxima().map(|max| match part.kind {
            PartKind::Histogram { .. } => scale(2),
            PartKind::Counter { .. } => scale(u128::from(max) * part.totals() as u128),
        }));
    }
    scales
}
