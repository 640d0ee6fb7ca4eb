//! From the sum of two aggregate shares, which is in a field, to a batch's totals.

use crate::{ConfigError, Field, NoiseScale, Task, Vdaf};

/// Why two aggregate shares give no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShareError {
    /// The task is outside the limits.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A share has the wrong length, or an element that is outside the field.
    #[error("an aggregate share is not a vector of the task's type")]
    Malformed,
    /// An aggregator has added noise that the task does not declare, or has sent a wrong share or count, which this holds.
    #[error(
        "the aggregate shares add up to a total that {0} valid reports cannot have. If an operator adds noise, the task's \
         file must say so, with \"privacy\": {{\"epsilon\": ...}}. Otherwise a share is wrong"
    )]
    Impossible(u64),
    /// So many reports can add up to more than the field holds, so the true total is unknown.
    #[error("the sum of {0} reports may have passed the field's modulus; the task's max is too large")]
    Wrapped(u64),
}

impl Task {
    /// The integers that these field `elements` stand for, as the totals of `count` valid reports with the task's noise. It
    /// fails unless each has exactly one possible value.
    pub fn read_totals(&self, elements: &[u128], count: u64) -> Result<Vec<i128>, ShareError> {
        let modulus = Field::of(self.draft, &self.vdaf).modulus();
        let ceiling = u128::from(count) * u128::from(self.vdaf.max().unwrap_or(1));
        let reach = self.noise_scale().map_or(0, NoiseScale::reach);
        let wraps_at = modulus.checked_sub(reach).ok_or(ShareError::Wrapped(count))?;
        let read = |&element: &u128| {
            // How far it is above the least possible total, which is minus the reach.
            let height = element.checked_sub(wraps_at).unwrap_or_else(|| element + reach);
            match (ceiling.saturating_add(2 * reach).checked_sub(height), i128::try_from(height)) {
                (None, _) => Err(ShareError::Impossible(count)),
                (Some(room), Ok(height)) if room < modulus => Ok(height - reach as i128),
                _ => Err(ShareError::Wrapped(count)),
            }
        };
        let totals = elements.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        // It saturates, since a false count lets each total be huge.
        let sum = totals.iter().copied().fold(0, i128::saturating_add);
        let sums_reach = reach * totals.len() as u128;
        let is_possible = match self.vdaf {
            Vdaf::Histogram { .. } => sum.abs_diff(count.into()) <= sums_reach,
            Vdaf::L1BoundSum { .. } => sum.max(0).unsigned_abs() <= ceiling.saturating_add(sums_reach),
            _ => true,
        };
        if is_possible { Ok(totals) } else { Err(ShareError::Impossible(count)) }
    }
}
