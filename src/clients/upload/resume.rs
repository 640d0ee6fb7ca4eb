//! What makes an upload safe to resume: each line's report ID follows from the line's number and a random seed.
//!
//! The operators count an ID once. So a line whose fate is unknown can be sent again under the same seed, in a report
//! that is otherwise new, and no report has to be saved. The IDs do not depend on the measurements, so the seed tells
//! nothing of those.
//!
//! They forget an ID once its batch is collected, so in another bucket it could count again. A seed is therefore never
//! stored without its upload's time.

use std::{fmt, str::FromStr};

use anyhow::Context;
use dap::{ReportId, Time};

/// The seed of one upload's report IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Seed(u128);

impl Seed {
    pub(super) fn id_of(self, line: u64) -> ReportId {
        let input = [&self.0.to_le_bytes()[..], &line.to_le_bytes()].concat();
        let hash = blake3::derive_key("splitsum upload, a line's report ID", &input);
        ReportId(*hash.first_chunk().expect("the hash is longer than an ID"))
    }
}

/// What the reports of one upload have in common, however often it is resumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Origin {
    /// When they were measured.
    pub at: Time,
    pub seed: Seed,
}

impl Origin {
    /// That of a new upload.
    pub(super) fn fresh(at: Time) -> Self {
        Self { at, seed: Seed(rand::random()) }
    }
}

impl FromStr for Origin {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parse = || {
            let (at, seed) = text.split_once('-').filter(|(_, seed)| seed.len() == 32)?;
            Some(Self { at: Time(at.parse().ok()?), seed: Seed(u128::from_str_radix(seed, 16).ok()?) })
        };
        parse().context("it is no time and seed")
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:032x}", self.at.0, self.seed.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_line_of_the_same_upload_has_the_same_id() {
        let [first, other] = [Time(1_799_161_200); 2].map(Origin::fresh);
        let text = first.to_string();
        assert_eq!(text.parse::<Origin>().unwrap(), first);
        assert_ne!(first.seed.id_of(7), first.seed.id_of(8));
        assert_ne!(first.seed.id_of(7), other.seed.id_of(7));
        assert!(text[..text.len() - 1].parse::<Origin>().is_err());
    }
}
