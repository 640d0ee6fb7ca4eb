//! The index's unit of time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const SECS_PER_MINUTE: u64 = 60;
/// The minute that stands for the first cohort.
const FIRST_COHORT: u32 = 1 << 31;

/// A time in whole minutes since the Unix epoch, as records and manifests store it.
///
/// It is made only from a [`Duration`] or from its own bytes, so a number of seconds cannot pass for one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Minute(pub(crate) u32);

impl Minute {
    /// The last minute that there is. Later times become this.
    pub const MAX: Self = Self(u32::MAX);

    /// The last whole minute at or before the time that is `since_epoch` after the epoch.
    pub fn floor(since_epoch: Duration) -> Self {
        (since_epoch.as_secs() / SECS_PER_MINUTE).try_into().map_or(Self::MAX, Self)
    }

    /// The first whole minute at or after that time, to the second.
    pub fn ceil(since_epoch: Duration) -> Self {
        since_epoch.as_secs().div_ceil(SECS_PER_MINUTE).try_into().map_or(Self::MAX, Self)
    }

    /// An expiry that stands for a cohort's number, and that no watermark reaches: they begin in the year 6053. It is
    /// `None` once the numbers have run out.
    pub fn of_cohort(number: u32) -> Option<Self> {
        number.checked_add(FIRST_COHORT).map(Self).filter(|&minute| minute < Self::MAX)
    }

    /// The number of the cohort that it stands for, if any.
    pub fn cohort(self) -> Option<u32> {
        self.0.checked_sub(FIRST_COHORT).filter(|_| self < Self::MAX)
    }

    /// The time since the epoch.
    pub fn since_epoch(self) -> Duration {
        Duration::from_mins(self.0.into())
    }

    /// Its stored form.
    pub fn to_le_bytes(self) -> [u8; 4] {
        self.0.to_le_bytes()
    }

    /// Reads what [`Self::to_le_bytes`] made.
    pub fn from_le_bytes(bytes: [u8; 4]) -> Self {
        Self(u32::from_le_bytes(bytes))
    }
}
