//! How a device asks a splitsum Leader whether it would now store a report of some date, without sending one.
//!
//! The question is in the query of a request for keys. The Leader refuses it as it would the report, or gives an empty reply
//! with a [`Receipt`]. A Leader that does not know the question gives its keys.

use dap::{TaskId, Time};

use crate::{random, receipt::Receipt};

/// One such question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    /// The report's date.
    pub date: Time,
    /// It is random, so no cache has the answer, and it names no client.
    nonce: u64,
}

impl Probe {
    /// A question that has not been asked before.
    pub fn new(date: Time) -> Self {
        Self { date, nonce: random::number() }
    }

    /// What to get, below the Leader's URL.
    pub fn resource(self, task: TaskId) -> String {
        format!("hpke_config?task_id={task}&probe={}-{}", self.date.0, self.nonce)
    }

    /// The question in a request's query.
    pub fn in_query(query: &str) -> Option<Self> {
        let (date, nonce) = query.split('&').find_map(|pair| pair.strip_prefix("probe="))?.split_once('-')?;
        Some(Self { date: Time(date.parse().ok()?), nonce: nonce.parse().ok()? })
    }

    /// What says yes.
    pub fn receipt(self) -> Receipt {
        Receipt::of(&self.nonce.to_be_bytes())
    }
}
