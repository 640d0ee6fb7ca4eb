//! How many replicas each of a cluster's groups has.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{control::Founded, message::requests};

const THREE_OR_FIVE: &str = "a cluster keeps 3 or 5 copies";

requests! {
    V6 Command SetCopies => bool;
}

/// The number of voters in each group. It is written as a figure, and displayed as a word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub enum Copies {
    /// Any one node may fail.
    #[default]
    Three = 3,
    /// Any two may.
    Five = 5,
}

impl Copies {
    /// The number itself.
    pub fn count(self) -> usize {
        self as usize
    }

    /// How many of a group's replicas may fail.
    pub fn minority(self) -> usize {
        self.count() / 2
    }
}

impl TryFrom<u8> for Copies {
    type Error = &'static str;

    fn try_from(count: u8) -> Result<Self, Self::Error> {
        [Self::Three, Self::Five].into_iter().find(|&it| it as u8 == count).ok_or(THREE_OR_FIVE)
    }
}

impl From<Copies> for u8 {
    fn from(copies: Copies) -> Self {
        copies as Self
    }
}

impl FromStr for Copies {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.trim().parse::<u8>().map_err(|_| THREE_OR_FIVE)?.try_into()
    }
}

impl fmt::Display for Copies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Three => "three",
            Self::Five => "five",
        })
    }
}

/// Chooses the number of copies for good. The reply is false once a second node has joined.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetCopies(pub Copies);

impl Founded {
    pub(super) fn set_copies(&mut self, SetCopies(copies): SetCopies) -> bool {
        let is_new = self.metadata.last_node.0 == 1;
        if is_new {
            self.change_metadata().copies = copies;
        }
        is_new
    }
}
