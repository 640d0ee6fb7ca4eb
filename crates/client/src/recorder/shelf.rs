//! Saves that wait beside the store, since their process could not wait for it. Each is one new record, which takes no lock and
//! no read. The next [merge](super::Core::merge) of any process takes them in.

use serde::{Deserialize, Serialize};

use super::{random, running::Running, state::Target};

/// How the name of a record of values begins. Its random ID follows.
const VALUES: &str = "values-";
/// The same for an opt-out, whose name says all. So it needs no room on a full disk, and cannot be damaged.
const OPT_OUT: &str = "off-";

/// Where such records are kept. No call waits for another process.
pub trait Shelf {
    /// How it fails.
    type Error;

    /// Adds a record, whole or not at all. After an error it is not there.
    fn put(&self, name: &str, text: &str) -> Result<(), Self::Error>;

    /// The name of every record, among any others. There are none for a process that is shut out of the shelf, as a worker is.
    fn names(&self) -> Result<Option<Vec<String>>, Self::Error>;

    /// A record's text, unless it is gone.
    fn get(&self, name: &str) -> Result<Option<String>, Self::Error>;

    /// Removes a record if it can. One that stays is not merged again.
    fn remove(&self, name: &str);
}

/// A record of values.
#[derive(Serialize, Deserialize)]
pub(super) struct Save {
    /// How many opt-outs its process had seen. After one more, it is void.
    pub opt_outs: u64,
    pub target: Target,
    pub values: Running,
}

impl Save {
    pub(super) fn put<S: Shelf>(&self, shelf: &S) -> Result<(), S::Error> {
        let json = serde_json::to_string(self).expect("it is plain data");
        shelf.put(&new_name(VALUES), &format!("{} {json}", crc32fast::hash(json.as_bytes())))
    }

    /// There is none if the text is damaged.
    pub(super) fn decode(text: &str) -> Option<Self> {
        let (crc, json) = text.split_once(' ')?;
        serde_json::from_str(json).ok().filter(|_| crc.parse() == Ok(crc32fast::hash(json.as_bytes())))
    }
}

pub(super) fn put_opt_out<S: Shelf>(shelf: &S) -> Result<(), S::Error> {
    shelf.put(&new_name(OPT_OUT), "")
}

fn new_name(kind: &str) -> String {
    format!("{kind}{}", random())
}

/// What is on a shelf, by ID and name.
#[derive(Default)]
pub(super) struct Listing {
    pub values: Vec<(u64, String)>,
    pub opt_outs: Vec<(u64, String)>,
    /// Records of values that are being written, or whose process was killed at that. Their names go on after the ID.
    pub unfinished: Vec<String>,
    /// Whether a record that is not listed is gone.
    is_whole: bool,
}

impl Listing {
    pub(super) fn of<S: Shelf>(shelf: &S) -> Result<Self, S::Error> {
        let names = shelf.names()?;
        let mut listing = Self { is_whole: names.is_some(), ..Self::default() };
        for name in names.into_iter().flatten() {
            match [VALUES, OPT_OUT].map(|kind| name.strip_prefix(kind).map(str::parse)) {
                [Some(Ok(id)), _] => listing.values.push((id, name)),
                [Some(Err(_)), _] => listing.unfinished.push(name),
                [_, Some(Ok(id))] => listing.opt_outs.push((id, name)),
                _ => {}
            }
        }
        // Every process then agrees on which is the last.
        listing.opt_outs.sort();
        Ok(listing)
    }

    pub(super) fn may_have(&self, id: u64) -> bool {
        !self.is_whole || self.values.iter().chain(&self.opt_outs).any(|listed| listed.0 == id)
    }
}
