//! Judges histories against the five promises.
//!
//! It demands equality. Only a report whose every try ended without a final answer, or whose batch closed
//! after such a try, may count or not. Only the check that no batch closes before its end compares the
//! clocks of two machines.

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

/// Breaches of one promise past this many are only counted.
const MAX_LISTED: usize = 20;

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub breaches: BTreeMap<Promise, Breaches>,
    /// How much each check had to go on.
    pub counts: BTreeMap<String, u64>,
    /// First tries over the whole run.
    pub nodes: Vec<NodeService>,
    /// First tries in the ten seconds after each fault began.
    pub faults: Vec<FaultService>,
}

#[derive(Debug, Default, Serialize)]
pub struct Breaches {
    pub count: u64,
    pub first: Vec<String>,
}

impl Verdict {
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

/// Judges the histories of one drill together. `outside_faults` are faults that came from elsewhere, each with its
/// time in microseconds since the Unix epoch.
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
