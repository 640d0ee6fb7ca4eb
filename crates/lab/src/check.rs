//! The checker, which judges the histories of a drill against the five promises.
//!
//! Counts and totals must equal what clients sent, with one exception. A report may count or not if none of
//! its tries got a final answer, or if its batch closed after such a try. Only one check compares the clocks
//! of two machines: that no batch closes before its end.
//!
//! | Promise | Is broken by |
//! |---|---|
//! | P1 | A count that differs from the valid reports that were accepted. A ledger that does not balance, or differs from the history. |
//! | P2 | A total that differs. Operators whose ledgers disagree. A job that is sent or answered again with other bytes. |
//! | P3 | A batch that closes unasked, below its minimum, or before its end. A result that changes or overlaps another. A report that is accepted after its batch's result. |
//! | P4 | A planted share, or a key or token, in the nodes' files, logs or metrics, or in jobs and replies. |
//! | P5 | A 5xx other than 503 with `Retry-After`. A sound upload or collection that is refused for good. A node that ends by itself, or does not recover. Reports or batches that are left when `patience` has run out. |
//!
//! The search for shares is repeated with each node's storage key. It must then find that operator's own sums, so a
//! search that sees nothing cannot pass.
//!
//! With [noise](crate::noise), each total must be within its reach, and all of a task's must have its spread.
//!
//! `truth` folds the histories into what each bucket must hold, `promises` compares that with the results and
//! ledgers, and `service` sums up availability and latency.

mod promises;
mod service;
#[cfg(test)]
mod tests;
mod truth;

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Result, ensure};
use serde::Serialize;

pub use self::service::{FaultService, NodeService};
use self::{service::Service, truth::Truth};
use crate::history::{Event, Promise, Reader};

/// The most breaches of one promise that are described. Further ones are only counted.
const MAX_LISTED: usize = 20;

/// What the checker found.
#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    /// The promises that were broken, and how.
    pub breaches: BTreeMap<Promise, Breaches>,
    /// How many reports, results, faults and so on were seen, which shows that each check had something to
    /// check.
    pub counts: BTreeMap<String, u64>,
    /// How each Leader node served first tries over the whole drill.
    pub nodes: Vec<NodeService>,
    /// The same for the ten seconds after each fault began.
    pub faults: Vec<FaultService>,
}

/// The times that one promise was broken.
#[derive(Debug, Default, Serialize)]
pub struct Breaches {
    /// How many there were.
    pub count: u64,
    /// Descriptions of the first few.
    pub first: Vec<String>,
}

impl Verdict {
    /// Whether every promise was kept.
    pub fn holds(&self) -> bool {
        self.breaches.is_empty()
    }

    fn breach(&mut self, promise: Promise, what: String) {
        let breaches = self.breaches.entry(promise).or_default();
        breaches.count += 1;
        if breaches.first.len() < MAX_LISTED {
            breaches.first.push(what);
        }
    }

    fn count(&mut self, what: &str, amount: u64) {
        *self.counts.entry(what.into()).or_default() += amount;
    }
}

/// Judges the histories of one drill together.
///
/// `outside_faults` are faults that the drill did not inject itself, each with its time in microseconds since
/// the Unix epoch and a description. They affect only the figures for service.
pub fn judge(histories: &[PathBuf], outside_faults: &[(u64, String)]) -> Result<Verdict> {
    let mut verdict = Verdict::default();
    let mut truth = Truth::default();
    let mut faults = outside_faults.to_vec();
    let mut seen = Vec::new();
    for path in histories {
        let mut reader = Reader::open(path)?;
        let header = reader.header.clone();
        ensure!(!seen.contains(&header.began_unix_us), "{}: this history was given twice", path.display());
        seen.push(header.began_unix_us);
        let mut source = truth.source(&header);
        while let Some(event) = reader.next_event()? {
            match event {
                Event::Upload(upload) => source.upload(upload, &mut verdict),
                Event::Collection(collection) => source.collection(collection),
                Event::Ledger { at, role, task, rows } => source.ledger(at, role, task, rows),
                Event::Fault { at, what } => faults.push((header.began_unix_us + at, what)),
                Event::Breach { promise, what } => verdict.breach(promise, what),
                Event::Count { what, amount } => verdict.count(&what, amount),
                Event::End => {}
            }
        }
        source.finish(&mut verdict);
    }
    for task in truth.tasks.values() {
        promises::check(task, &mut verdict)?;
    }
    ensure!(
        verdict.counts.get("reports accepted") > Some(&0),
        "no report was accepted, so there is nothing to judge"
    );
    verdict.count("faults", faults.len() as u64);
    let mut service = Service::new(faults);
    for path in histories {
        service.read(Reader::open(path)?)?;
    }
    (verdict.nodes, verdict.faults) = service.summary();
    Ok(verdict)
}
