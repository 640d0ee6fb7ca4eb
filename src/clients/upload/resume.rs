//! What makes an upload safe to resume: each line's report ID follows from the line's number and a random seed.
//!
//! The operators count an ID once. So a line whose fate is unknown can be sent again under the same seed, in a report
//! that is otherwise new, and nothing has to be saved. The IDs do not depend on the measurements, so the seed tells
//! nothing of those.

use std::{fmt, str::FromStr};

use anyhow::Context;
use dap::ReportId;

use super::lines::Lines;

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

/// The lines to send, written as `3-7,500-`, or as `3-7,500-@SEED` to resume an upload.
///
/// They are one word, so that lines that may be stored are never copied without their seed.
#[derive(Clone, Debug)]
pub(super) struct Selection {
    pub lines: Lines,
    /// It is drawn afresh unless it was given.
    pub seed: Seed,
}

impl FromStr for Selection {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let Some((lines, seed)) = text.split_once('@') else {
            return Ok(Self { lines: text.parse()?, seed: Seed(rand::random()) });
        };
        let number = if seed.len() == 32 { u128::from_str_radix(seed, 16).ok() } else { None };
        let seed = number.context("what follows the @ must be the 32 characters that the upload printed")?;
        Ok(Self { lines: lines.parse()?, seed: Seed(seed) })
    }
}

impl fmt::Display for Selection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{:032x}", self.lines, self.seed.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_line_of_the_same_upload_has_the_same_id() {
        let [first, other] = ["1-", "1-"].map(|text| text.parse::<Selection>().unwrap());
        let resumed: Selection = first.to_string().parse().unwrap();
        assert_eq!(resumed.seed.id_of(7), first.seed.id_of(7));
        assert_ne!(first.seed.id_of(7), first.seed.id_of(8));
        assert_ne!(first.seed.id_of(7), other.seed.id_of(7));
        let text = first.to_string();
        assert!(text[..text.len() - 1].parse::<Selection>().is_err());
    }
}
