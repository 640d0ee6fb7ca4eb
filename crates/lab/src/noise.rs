//! Judges totals that have noise, against the true ones.

use anyhow::{Result, ensure};
use dap::{NoiseScale, Task};
use serde::{Deserialize, Serialize};

/// Both operators' noise together exceeds this many scales with a chance of about 10^-16.
const REACH_SCALES: f64 = 40.0;
/// From this many totals on, their spread is within about 3% of the noise's.
const MANY_TOTALS: usize = 1000;
/// How far that spread may be off. With one operator's noise missing, it would be 29% too low.
const SPREAD_SLACK: f64 = 0.2;

/// The noise that a task's totals must have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Noise {
    /// The standard deviation of each total, or for a ping the largest.
    pub stddev: f64,
    /// How far such a total may be from the truth.
    pub reach: u128,
    /// For a ping, those two for each total.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub of_each: Vec<(f64, u128)>,
}

impl Noise {
    /// It is `None` if the task's totals are exact.
    pub fn of(task: &Task) -> Option<Self> {
        let scales = task.noise_scales()?;
        let read = |scale: &NoiseScale| {
            let reach = REACH_SCALES * scale.numerator as f64 / scale.denominator as f64;
            (scale.stddev(), reach.ceil() as u128)
        };
        let of_each = Vec::from_iter(scales.iter().filter(|_| task.is_ping()).map(read));
        let (stddev, reach) = of_each.iter().copied().max_by_key(|it| it.1).unwrap_or(read(&scales[0]));
        Some(Self { stddev, reach, of_each })
    }

    /// The noise in the sum of so many results.
    pub fn summed(self, results: usize) -> Self {
        let factor = (results as f64).sqrt();
        let widened = |(stddev, reach): (f64, u128)| (stddev * factor, reach * factor.ceil() as u128);
        let (stddev, reach) = widened((self.stddev, self.reach));
        Self { stddev, reach, of_each: self.of_each.into_iter().map(widened).collect() }
    }

    fn at(&self, position: usize) -> (f64, u128) {
        self.of_each.get(position).copied().unwrap_or((self.stddev, self.reach))
    }

    /// How far the total at this position may be from the truth.
    pub fn reach_at(&self, position: usize) -> u128 {
        self.at(position).1
    }

    /// Demands that these totals' distances from the truth, each after its position, have the noise's spread, if they are enough
    /// to tell. Where the noise is mostly zero, they are not.
    pub fn check_spread(&self, errors: &[(usize, u128)]) -> Result<()> {
        let in_deviations = |&(position, error): &(usize, u128)| {
            let stddev = self.at(position).0;
            (stddev >= 1.0).then(|| error as f64 / stddev)
        };
        let errors = Vec::from_iter(errors.iter().filter_map(in_deviations));
        let spread = (errors.iter().map(|error| error.powi(2)).sum::<f64>() / errors.len() as f64).sqrt();
        ensure!(
            errors.len() < MANY_TOTALS || (spread - 1.0).abs() <= SPREAD_SLACK,
            "in root mean square, {} totals are off by {spread:.2} times as much as the task's noise",
            errors.len()
        );
        Ok(())
    }
}
