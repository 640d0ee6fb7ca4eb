//! Judges totals that have noise, against the true ones.

use anyhow::{Result, ensure};
use dap::Task;
use serde::{Deserialize, Serialize};

/// Both operators' noise together exceeds this many scales with a chance of about 10^-16.
const REACH_SCALES: f64 = 40.0;
/// From this many totals on, their spread is within about 3% of the noise's.
const MANY_TOTALS: usize = 1000;
/// How far that spread may be off. With one operator's noise missing, it would be 29% too low.
const SPREAD_SLACK: f64 = 0.2;

/// The noise that a task's totals must have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Noise {
    /// The standard deviation of each total.
    pub stddev: f64,
    /// How far a total may be from the truth.
    pub reach: u128,
}

impl Noise {
    /// It is `None` if the task's totals are exact.
    pub fn of(task: &Task) -> Option<Self> {
        let scale = task.noise_scales()?[0];
        let reach = REACH_SCALES * scale.numerator as f64 / scale.denominator as f64;
        Some(Self { stddev: scale.stddev(), reach: reach.ceil() as u128 })
    }

    /// The noise in the sum of so many results.
    pub fn summed(self, results: usize) -> Self {
        let factor = (results as f64).sqrt();
        Self { stddev: self.stddev * factor, reach: self.reach * factor.ceil() as u128 }
    }

    /// Demands that these distances of totals from the truth have the noise's spread, if they are enough to tell. Where
    /// the noise is mostly zero, they are not.
    pub fn check_spread(self, errors: &[u128]) -> Result<()> {
        let spread =
            (errors.iter().map(|&error| (error as f64).powi(2)).sum::<f64>() / errors.len() as f64).sqrt();
        ensure!(
            errors.len() < MANY_TOTALS
                || self.stddev < 1.0
                || (spread / self.stddev - 1.0).abs() <= SPREAD_SLACK,
            "{} totals are off by {spread:.1} in root mean square, and the task's noise by {:.1}",
            errors.len(),
            self.stddev
        );
        Ok(())
    }
}
