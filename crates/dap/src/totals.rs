//! From the sum of two aggregate shares, which is in a field, to a batch's totals.

use crate::{ConfigError, Field, Part, PartKind, Task, Vdaf};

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
        let maxima = match &self.vdaf {
            Vdaf::Ping { layout, .. } => layout.parts().iter().flat_map(Part::maxima).collect(),
            other => vec![other.max().unwrap_or(1); other.vector().map_or(1, |(length, _)| length as usize)],
        };
        if elements.len() != maxima.len() {
            return Err(ShareError::Malformed);
        }
        let scales = self.noise_scales();
        let read = |(i, (&element, max)): (usize, (&u128, u64))| {
            let ceiling = u128::from(count) * u128::from(max);
            let reach = scales.as_ref().map_or(0, |scales| scales[i].reach());
            let wraps_at = modulus.checked_sub(reach).ok_or(ShareError::Wrapped(count))?;
            // How far it is above the least possible total, which is minus the reach.
            let height = element.checked_sub(wraps_at).unwrap_or_else(|| element + reach);
            match (ceiling.saturating_add(2 * reach).checked_sub(height), i128::try_from(height)) {
                (None, _) => Err(ShareError::Impossible(count)),
                (Some(room), Ok(height)) if room < modulus => {
                    Ok(Total { value: height - reach as i128, reach })
                }
                _ => Err(ShareError::Wrapped(count)),
            }
        };
        let totals = elements.iter().zip(maxima).enumerate().map(read).collect::<Result<Vec<_>, _>>()?;
        let is_possible = match &self.vdaf {
            Vdaf::Histogram { .. } => Total::sum(&totals).may_be(count),
            Vdaf::L1BoundSum { max, .. } => {
                Total::sum(&totals).least() <= u128::from(count) * u128::from(*max)
            }
            Vdaf::Ping { layout, .. } => {
                layout.split(&totals).all(|(part, totals)| match (part.kind, totals) {
                    (PartKind::Histogram { .. }, _) => Total::sum(totals).may_be(count),
                    (PartKind::Counter { max, optional: true, .. }, [sums @ .., present]) => {
                        sums.iter().all(|sum| sum.least() <= present.most().saturating_mul(max.into()))
                    }
                    (PartKind::Counter { .. }, _) => true,
                })
            }
            _ => true,
        };
        is_possible
            .then(|| totals.iter().map(|total| total.value).collect())
            .ok_or(ShareError::Impossible(count))
    }
}

/// A total, and how far its noise may have moved it.
struct Total {
    value: i128,
    reach: u128,
}

impl Total {
    /// It saturates, since a false count lets each total be huge.
    fn sum(totals: &[Self]) -> Self {
        let value = totals.iter().map(|total| total.value).fold(0, i128::saturating_add);
        Self { value, reach: totals.iter().map(|total| total.reach).sum() }
    }

    /// The least that it can be without the noise.
    fn least(&self) -> u128 {
        self.value.max(0).unsigned_abs().saturating_sub(self.reach)
    }

    /// The most that it can be without the noise.
    fn most(&self) -> u128 {
        self.reach.saturating_add_signed(self.value)
    }

    fn may_be(&self, exact: u64) -> bool {
        self.value.abs_diff(exact.into()) <= self.reach
    }
}
