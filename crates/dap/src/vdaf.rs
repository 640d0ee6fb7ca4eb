//! The Prio3 types that a task can have, and the measurements that each of them takes.
//!
//! A VDAF (verifiable distributed aggregation function) splits a measurement into two shares, with a proof that it is
//! valid. Prio3 is the family of VDAFs for sums. This module describes the types, and holds none of their cryptography.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Draft, Layout, Part, PartKind, Reading, VdafVersion, codec::Writer};

/// The fewest proofs that a ping has. Prio3 needs three for a circuit that takes joint randomness in `Field64`.
pub(crate) const PING_PROOFS: u8 = 3;

/// A Prio3 type with its parameters.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Vdaf {
    /// Counts the clients that say yes.
    Count,
    /// Adds up one integer from each client.
    Sum {
        /// The largest value that a client may send.
        max: u64,
    },
    /// Adds up vectors of integers, entry by entry.
    SumVec {
        /// The number of entries.
        length: u32,
        /// The largest value of an entry.
        max: u64,
        /// How many elements one call of the proof's gadget checks. It changes only the size of the proof.
        chunk_length: u32,
    },
    /// Counts the clients in each of several buckets. Each client picks exactly one.
    Histogram {
        /// The number of buckets.
        length: u32,
        /// How many elements one call of the proof's gadget checks. It changes only the size of the proof.
        chunk_length: u32,
    },
    /// Counts the clients that set each of several flags. VDAF-08 lacks it.
    Multihot {
        /// The number of entries.
        length: u32,
        /// The most flags that one client may set.
        max_weight: u64,
        /// How many elements one call of the proof's gadget checks. It changes only the size of the proof.
        chunk_length: u32,
    },
    /// Adds up vectors of integers whose entries share one budget. VDAF-08 lacks it.
    L1BoundSum {
        /// The number of entries.
        length: u32,
        /// The most that one client's entries may add up to.
        max: u64,
        /// How many elements one call of the proof's gadget checks. It changes only the size of the proof.
        chunk_length: u32,
    },
    /// [`Vdaf::SumVec`] in half the bytes. Its field is smaller, and several proofs make up for that. This is the private type
    /// that Janus and Daphne call `Prio3SumVecField64MultiproofHmacSha256Aes128`.
    MultiproofSumVec {
        /// The number of entries.
        length: u32,
        /// The largest value of an entry.
        max: u64,
        /// How many elements one call of the proof's gadget checks. It changes only the size of the proof.
        chunk_length: u32,
        /// How many independent proofs a report has.
        proofs: u8,
    },
    /// Adds up many histograms and counters, all of which are in each report. It is splitsum's own type, and VDAF-08 lacks it.
    Ping {
        /// The histograms and counters.
        layout: Layout,
        /// How many elements one call of the proof's gadget checks. It changes only the size of the proof.
        chunk_length: u32,
        /// How many independent proofs a report has: at least three.
        proofs: u8,
    },
}

impl Vdaf {
    /// The ping with this layout that takes the fewest bytes.
    pub fn ping(layout: Layout) -> Self {
        Self::Ping { chunk_length: layout.chunk_length(), layout, proofs: PING_PROOFS }
    }

    /// The number of totals and the chunk length of a vector type.
    pub fn vector(&self) -> Option<(u32, u32)> {
        match *self {
            Self::Count | Self::Sum { .. } => None,
            Self::SumVec { length, chunk_length, .. }
            | Self::Histogram { length, chunk_length }
            | Self::Multihot { length, chunk_length, .. }
            | Self::L1BoundSum { length, chunk_length, .. }
            | Self::MultiproofSumVec { length, chunk_length, .. } => Some((length, chunk_length)),
            Self::Ping { ref layout, chunk_length, .. } => Some((layout.totals() as u32, chunk_length)),
        }
    }

    /// The largest value of an entry, if the entries are integers and not flags. A ping's parts have their own.
    pub fn max(&self) -> Option<u64> {
        match *self {
            Self::Count | Self::Histogram { .. } | Self::Multihot { .. } | Self::Ping { .. } => None,
            Self::Sum { max }
            | Self::SumVec { max, .. }
            | Self::L1BoundSum { max, .. }
            | Self::MultiproofSumVec { max, .. } => Some(max),
        }
    }

    /// The number of the type's algorithm.
    pub fn algorithm_id(&self, version: VdafVersion) -> u32 {
        let first = match version {
            VdafVersion::V08 => 0,
            VdafVersion::V18 => 1,
        };
        match self {
            Self::Count => first,
            Self::Sum { .. } => first + 1,
            Self::SumVec { .. } => first + 2,
            Self::Histogram { .. } => first + 3,
            Self::Multihot { .. } => 5,
            Self::L1BoundSum { .. } => 7,
            Self::MultiproofSumVec { .. } => 0xffff_1003,
            Self::Ping { .. } => 0xffff_5301,
        }
    }

    /// The number of field elements in an encoded measurement.
    pub fn measurement_len(&self) -> usize {
        match *self {
            Self::Count => 1,
            Self::Sum { max } => Digits::up_to(max).len,
            Self::SumVec { length, max, .. } | Self::MultiproofSumVec { length, max, .. } => {
                length as usize * Digits::up_to(max).len
            }
            Self::L1BoundSum { length, max, .. } => (length as usize + 1) * Digits::up_to(max).len,
            Self::Histogram { length, .. } => length as usize,
            Self::Multihot { length, max_weight, .. } => length as usize + Digits::up_to(max_weight).len,
            Self::Ping { ref layout, .. } => layout.digits(),
        }
    }

    /// The digits of the simplest valid measurement: zero, a histogram's first bucket, or a ping in which all is absent.
    pub fn blank_digits(&self) -> Vec<u8> {
        if let Self::Ping { layout, .. } = self {
            return layout.encode_readings(&vec![Reading::Absent; layout.parts().len()]);
        }
        let mut digits = vec![0; self.measurement_len()];
        digits[0] = u8::from(matches!(self, Self::Histogram { .. }));
        digits
    }

    /// The totals to which the [blank measurement](Self::blank_digits) adds one. It adds nothing to the others.
    pub fn blank_totals(&self) -> Vec<usize> {
        match self {
            Self::Histogram { .. } => vec![0],
            Self::Ping { layout, .. } => {
                let numbers = Vec::from_iter(0..layout.totals());
                let histograms = layout
                    .split(&numbers)
                    .filter(|(part, _)| matches!(part.kind, PartKind::Histogram { .. }));
                histograms.filter_map(|(_, numbers)| numbers.last().copied()).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether a measurement can have every digit set. Its proof then holds whatever the joint randomness is, so a client can
    /// craft a report that passes all the checks which the drafts give a Helper, and fails the Leader's last one.
    pub fn is_open_to_false_joint_randomness(&self) -> bool {
        match *self {
            Self::Count | Self::Sum { .. } => false,
            Self::SumVec { .. } | Self::MultiproofSumVec { .. } => true,
            Self::Histogram { length, .. } | Self::L1BoundSum { length, .. } => length == 1,
            Self::Multihot { length, max_weight, .. } => max_weight == u64::from(length),
            // A histogram has a bucket that is not set, and an optional counter has no slack left for a full value.
            Self::Ping { ref layout, .. } => !layout.parts().iter().any(Part::has_sum_check),
        }
    }

    /// The type's configuration, as DAP-18 encodes it.
    pub(crate) fn encode(&self) -> Vec<u8> {
        match *self {
            Self::Count => Vec::new(),
            Self::Sum { max } => max.to_be_bytes().into(),
            Self::SumVec { length, max, chunk_length } | Self::L1BoundSum { length, max, chunk_length } => {
                [&length.to_be_bytes()[..], &max.to_be_bytes(), &chunk_length.to_be_bytes()].concat()
            }
            Self::Histogram { length, chunk_length } => {
                [length.to_be_bytes(), chunk_length.to_be_bytes()].concat()
            }
            Self::Multihot { length, max_weight, chunk_length } => {
                [&length.to_be_bytes()[..], &chunk_length.to_be_bytes(), &max_weight.to_be_bytes()].concat()
            }
            Self::MultiproofSumVec { length, max, chunk_length, proofs } => {
                [Self::SumVec { length, max, chunk_length }.encode(), vec![proofs]].concat()
            }
            Self::Ping { ref layout, chunk_length, proofs } => {
                let mut out = Vec::new();
                out.put_opaque16(&layout.encode());
                out.extend(chunk_length.to_be_bytes());
                out.push(proofs);
                out
            }
        }
    }
}

/// One of Prio3's two prime fields.
///
/// Stored aggregates number these by position, so new fields go last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Field {
    /// `Field64`, whose modulus is just below 2^64.
    F64,
    /// `Field128`, whose modulus is just below 2^128.
    #[default]
    F128,
}

impl Field {
    /// The field in which `draft` computes this type.
    pub fn of(draft: Draft, vdaf: &Vdaf) -> Self {
        match (vdaf, draft.rules().vdaf) {
            (Vdaf::Count | Vdaf::MultiproofSumVec { .. } | Vdaf::Ping { .. }, _)
            | (Vdaf::Sum { .. }, VdafVersion::V18) => Self::F64,
            (_, VdafVersion::V08 | VdafVersion::V18) => Self::F128,
        }
    }

    /// The prime at which sums wrap around.
    #[inline]
    pub const fn modulus(self) -> u128 {
        match self {
            Self::F64 => (0xffff_ffff << 32) + 1,
            Self::F128 => (4_611_686_018_427_387_897 << 66) + 1,
        }
    }

    /// The size of an encoded element.
    #[inline]
    pub const fn bytes(self) -> usize {
        match self {
            Self::F64 => 8,
            Self::F128 => 16,
        }
    }
}

/// How an integer from 0 to `max` is written as binary digits.
///
/// All digits but the last weigh a power of two. The last weighs what is missing to `max`, so that no
/// choice of digits exceeds it.
#[derive(Clone, Copy, Debug)]
pub struct Digits {
    /// The number of digits.
    pub len: usize,
    /// What the last digit is worth.
    pub last_weight: u64,
}

impl Digits {
    /// The digits for integers from 0 to `max`.
    #[inline]
    pub fn up_to(max: u64) -> Self {
        let low_digits = max.max(1).ilog2();
        Self { len: low_digits as usize + 1, last_weight: max - ((1 << low_digits) - 1) }
    }

    /// The digits of `value`, which is at most `max`, lowest first.
    #[inline]
    pub fn encode(self, value: u64) -> impl Iterator<Item = u8> {
        let low_digits = self.len - 1;
        let last = value >> low_digits;
        let rest = value - last * self.last_weight;
        (0..low_digits).map(move |i| (rest >> i & 1) as u8).chain([last as u8])
    }
}

/// One client's private value, of the same type as its task's [`Vdaf`]. `Debug` does not print it.
#[derive(Clone, PartialEq, Eq)]
pub enum Measurement {
    /// Whether this client counts.
    Count(bool),
    /// An integer from 0 to the task's `max`.
    Sum(u64),
    /// As many integers as the task's `length`, each from 0 to its `max`. All three vector sums take this.
    SumVec(Vec<u64>),
    /// The index of a bucket, from 0.
    Histogram(usize),
    /// As many flags as the task's `length`, of which at most `max_weight` are set.
    Multihot(Vec<bool>),
    /// One reading for each part of the task's layout.
    Ping(Vec<Reading>),
}

/// A measurement that does not fit its task. The message never holds the measurement.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MeasurementError {
    /// It is, say, a sum for a histogram's task.
    #[error("the measurement is not of the task's type")]
    WrongType,
    /// A vector is too short or too long.
    #[error("the measurement has {found} entries, and the task takes {expected}")]
    WrongLength {
        /// The measurement's length.
        found: usize,
        /// The task's length.
        expected: u32,
    },
    /// An integer is above this maximum.
    #[error("a value is above the task's max, {0}")]
    AboveMax(u64),
    /// A vector's entries add up to more than this maximum.
    #[error("the values add up to more than the task's max, {0}")]
    SumAboveMax(u64),
    /// The index is above this one, the last bucket's.
    #[error("the task's buckets are numbered from 0 to {0}")]
    NoSuchBucket(u32),
    /// More flags are set than this many.
    #[error("more entries are set than the task's max_weight, {0}")]
    TooManySet(u64),
}

impl MeasurementError {
    pub(crate) fn unless_sized(found: usize, expected: u32) -> Result<(), Self> {
        if found == expected as usize { Ok(()) } else { Err(Self::WrongLength { found, expected }) }
    }
}

impl Measurement {
    /// Checks that this is a valid measurement of the type.
    pub fn check(&self, vdaf: &Vdaf) -> Result<(), MeasurementError> {
        use MeasurementError::*;
        let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
        let sized = MeasurementError::unless_sized;
        match (self, vdaf) {
            (Self::Count(_), Vdaf::Count) => Ok(()),
            (Self::Sum(value), &Vdaf::Sum { max }) => require(*value <= max, AboveMax(max)),
            (Self::SumVec(values), &Vdaf::L1BoundSum { length, max, .. }) => {
                sized(values.len(), length)?;
                require(
                    values.iter().map(|&value| u128::from(value)).sum::<u128>() <= max.into(),
                    SumAboveMax(max),
                )
            }
            (
                Self::SumVec(values),
                &Vdaf::SumVec { length, max, .. } | &Vdaf::MultiproofSumVec { length, max, .. },
            ) => {
                sized(values.len(), length)?;
                require(values.iter().all(|&value| value <= max), AboveMax(max))
            }
            (Self::Histogram(bucket), &Vdaf::Histogram { length, .. }) => {
                require(*bucket < length as usize, NoSuchBucket(length.saturating_sub(1)))
            }
            (Self::Multihot(flags), &Vdaf::Multihot { length, max_weight, .. }) => {
                sized(flags.len(), length)?;
                require(weight(flags) <= max_weight, TooManySet(max_weight))
            }
            (Self::Ping(readings), Vdaf::Ping { layout, .. }) => layout.check_readings(readings),
            _ => Err(WrongType),
        }
    }

    /// The encoded measurement, whose elements are all 0 or 1.
    pub fn digits(&self, vdaf: &Vdaf) -> Result<Vec<u8>, MeasurementError> {
        self.check(vdaf)?;
        Ok(match (self, vdaf) {
            (Self::Count(flag), _) => vec![u8::from(*flag)],
            (Self::Sum(value), &Vdaf::Sum { max }) => Digits::up_to(max).encode(*value).collect(),
            (Self::SumVec(values), &Vdaf::L1BoundSum { max, .. }) => {
                let with_sum = values.iter().copied().chain([values.iter().sum()]);
                with_sum.flat_map(|value| Digits::up_to(max).encode(value)).collect()
            }
            (Self::SumVec(values), &Vdaf::SumVec { max, .. } | &Vdaf::MultiproofSumVec { max, .. }) => {
                values.iter().flat_map(|&value| Digits::up_to(max).encode(value)).collect()
            }
            (Self::Histogram(bucket), &Vdaf::Histogram { length, .. }) => {
                (0..length as usize).map(|i| u8::from(i == *bucket)).collect()
            }
            (Self::Multihot(flags), &Vdaf::Multihot { max_weight, .. }) => {
                let claimed = Digits::up_to(max_weight).encode(weight(flags));
                flags.iter().map(|&flag| u8::from(flag)).chain(claimed).collect()
            }
            (Self::Ping(readings), Vdaf::Ping { layout, .. }) => layout.encode_readings(readings),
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
