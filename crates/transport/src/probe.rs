//! What a device asks a splitsum Leader about a date: whether it would now store a report of it, and which reports of it are
//! [uncounted](Uncounted).
//!
//! Each question is in the query of a request for keys, and its answer has a [`Receipt`]. A Leader that does not know the
//! question gives its keys.

use dap::{ReportId, TaskId, Time};

use crate::{random, receipt::Receipt};

/// Whether a report would be stored. The Leader refuses this as it would the report, or gives an empty reply.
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
        Self::parse(parameter(query, "probe=")?)
    }

    fn parse(text: &str) -> Option<Self> {
        let (date, nonce) = text.split_once('-')?;
        Some(Self { date: Time(date.parse().ok()?), nonce: nonce.parse().ok()? })
    }

    /// What says yes.
    pub fn receipt(self) -> Receipt {
        Receipt::of(&self.nonce.to_be_bytes())
    }
}

/// Which of these reports a collected batch has surely not counted. The reply has a byte for each, which is 1 if so.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uncounted {
    /// Their date, and what makes the question new.
    pub probe: Probe,
    /// At most [`Self::MAX_IDS`].
    pub ids: Vec<ReportId>,
}

impl Uncounted {
    /// They take 1.5 KB of a URL, and some proxies allow only 2 KB.
    pub const MAX_IDS: usize = 64;

    /// What to get, below the Leader's URL.
    pub fn resource(&self, task: TaskId) -> String {
        let (Probe { date, nonce }, ids) =
            (self.probe, Vec::from_iter(self.ids.iter().map(ReportId::to_string)));
        format!("hpke_config?task_id={task}&uncounted={}-{nonce}.{}", date.0, ids.join("."))
    }

    /// The question in a request's query.
    pub fn in_query(query: &str) -> Option<Self> {
        let mut parts = parameter(query, "uncounted=")?.splitn(1 + Self::MAX_IDS, '.');
        let probe = Probe::parse(parts.next()?)?;
        Some(Self { probe, ids: parts.map(|id| id.parse().ok()).collect::<Option<_>>()? })
    }
}

fn parameter<'a>(query: &'a str, start: &str) -> Option<&'a str> {
    query.split('&').find_map(|pair| pair.strip_prefix(start))
}
