//! What a client measures, and the digits that Prio3 proves things about.

use std::fmt;

use dap::Vdaf;

use crate::shape::Digits;

/// One client's private value.
#[derive(Clone, PartialEq, Eq)]
pub enum Measurement {
    Count(bool),
    Sum(u64),
    SumVec(Vec<u64>),
    Histogram(usize),
    Multihot(Vec<bool>),
}

/// A measurement that does not fit its task. The message never holds the measurement.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MeasurementError {
    #[error("the measurement is not of the task's type")]
    WrongType,
    #[error("the measurement has {found} entries, and the task takes {expected}")]
    WrongLength { found: usize, expected: u32 },
    #[error("a value is above the task's max, {0}")]
    AboveMax(u64),
    #[error("the task's buckets are numbered from 0 to {0}")]
    NoSuchBucket(u32),
    #[error("more entries are set than the task's max_weight, {0}")]
    TooManySet(u64),
}

impl Measurement {
    /// Checks that this is a valid measurement of the type.
    pub fn check(&self, vdaf: &Vdaf) -> Result<(), MeasurementError> {
        use MeasurementError::*;
        let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
        let sized = |found, expected| require(found == expected as usize, WrongLength { found, expected });
        match (self, *vdaf) {
            (Self::Count(_), Vdaf::Count) => Ok(()),
            (Self::Sum(value), Vdaf::Sum { max }) => require(*value <= max, AboveMax(max)),
            (Self::SumVec(values), Vdaf::SumVec { length, max, .. }) => {
                sized(values.len(), length)?;
                require(values.iter().all(|&value| value <= max), AboveMax(max))
            }
            (Self::Histogram(bucket), Vdaf::Histogram { length, .. }) => {
                require(*bucket < length as usize, NoSuchBucket(length.saturating_sub(1)))
            }
            (Self::Multihot(flags), Vdaf::Multihot { length, max_weight, .. }) => {
                sized(flags.len(), length)?;
                require(weight(flags) <= max_weight, TooManySet(max_weight))
            }
            _ => Err(WrongType),
        }
    }

    /// The encoded measurement, whose elements are all 0 or 1.
    pub fn digits(&self, vdaf: &Vdaf) -> Result<Vec<u8>, MeasurementError> {
        self.check(vdaf)?;
        Ok(match (self, *vdaf) {
            (Self::Count(flag), _) => vec![u8::from(*flag)],
            (Self::Sum(value), Vdaf::Sum { max }) => Digits::up_to(max).encode(*value).collect(),
            (Self::SumVec(values), Vdaf::SumVec { max, .. }) => {
                values.iter().flat_map(|&value| Digits::up_to(max).encode(value)).collect()
            }
            (Self::Histogram(bucket), Vdaf::Histogram { length, .. }) => {
                (0..length as usize).map(|i| u8::from(i == *bucket)).collect()
            }
            (Self::Multihot(flags), Vdaf::Multihot { max_weight, .. }) => {
                let claimed = Digits::up_to(max_weight).encode(weight(flags));
                flags.iter().map(|&flag| u8::from(flag)).chain(claimed).collect()
            }
            _ => unreachable!("the check matched the type"),
        })
    }
}

fn weight(flags: &[bool]) -> u64 {
    flags.iter().map(|&flag| u64::from(flag)).sum()
}

impl fmt::Debug for Measurement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Measurement(..)")
    }
}
