//! Availability and latency: how well each Leader node served first tries, overall and just after each fault.

use std::collections::BTreeMap;

use anyhow::Result;
use hdrhistogram::Histogram;
use serde::Serialize;

use crate::history::{Answer, Event, Reader, TryKind};

/// How long after its start a fault is held responsible for the service.
const WINDOW_US: u64 = 10_000_000;

/// The service in the ten seconds after one fault began.
#[derive(Debug, Serialize)]
pub struct FaultService {
    /// When the fault began.
    pub unix_secs: f64,
    /// A description of the fault.
    pub what: String,
    /// The figures of each Leader node that was tried in that time.
    pub nodes: Vec<NodeService>,
}

/// How one node answered first tries. Latency counts from an upload's scheduled time. Reports that came too
/// late for their batch are left out.
#[derive(Debug, Serialize)]
pub struct NodeService {
    /// The node's name.
    pub node: String,
    /// The reports whose first try went to this node.
    pub first_tries: u64,
    /// How many of those it accepted.
    pub accepted: u64,
    /// The median latency.
    pub p50_ms: f64,
    /// The 99th percentile of latency.
    pub p99_ms: f64,
    /// The longest latency.
    pub max_ms: f64,
}

/// The figures so far, while histories are read.
pub(super) struct Service {
    overall: Nodes,
    /// Each fault's time, description and figures, in order of time.
    faults: Vec<(u64, String, Nodes)>,
}

/// By node name: the reports accepted, and the latencies of all first tries in microseconds.
#[derive(Default)]
struct Nodes(BTreeMap<String, (u64, Histogram<u64>)>);

impl Service {
    pub(super) fn new(mut faults: Vec<(u64, String)>) -> Self {
        faults.sort();
        let faults = faults.into_iter().map(|(at, what)| (at, what, Nodes::default())).collect();
        Self { overall: Nodes::default(), faults }
    }

    pub(super) fn read(&mut self, mut reader: Reader) -> Result<()> {
        while let Some(event) = reader.next_event()? {
            let Event::Upload(upload) = event else { continue };
            let (Some(node), TryKind::First) = (upload.node, upload.kind) else { continue };
            let with = |answer| upload.reports.iter().filter(|sent| sent.answer == answer).count() as u64;
            let tries = upload.reports.len() as u64 - with(Answer::Closed);
            let accepted = with(Answer::Accepted);
            let at = reader.header.began_unix_us + upload.scheduled;
            let begun = self.faults.partition_point(|fault| fault.0 <= at);
            let recent = self.faults[..begun].iter_mut().rev().take_while(|fault| at - fault.0 < WINDOW_US);
            for nodes in recent.map(|fault| &mut fault.2).chain([&mut self.overall]) {
                nodes.add(&reader.header.nodes[node], tries, accepted, upload.waited_us + upload.took_us)?;
            }
        }
        Ok(())
    }

    pub(super) fn summary(self) -> (Vec<NodeService>, Vec<FaultService>) {
        let fault = |(at, what, nodes): (u64, _, Nodes)| FaultService {
            unix_secs: at as f64 / 1e6,
            what,
            nodes: nodes.summary(),
        };
        (self.overall.summary(), self.faults.into_iter().map(fault).collect())
    }
}

impl Nodes {
    fn add(&mut self, node: &str, tries: u64, accepted: u64, latency_us: u64) -> Result<()> {
        let entry = match self.0.get_mut(node) {
            Some(entry) => entry,
            None => self.0.entry(node.into()).or_insert((0, Histogram::new(2)?)),
        };
        entry.0 += accepted;
        Ok(if tries > 0 { entry.1.record_n(latency_us, tries) } else { Ok(()) }?)
    }

    fn summary(self) -> Vec<NodeService> {
        let summary = |(node, (accepted, latency_us)): (String, (u64, Histogram<u64>))| {
            let [p50_ms, p99_ms, max_ms] =
                [0.5, 0.99, 1.0].map(|q| latency_us.value_at_quantile(q) as f64 / 1e3);
            NodeService { node, first_tries: latency_us.len(), accepted, p50_ms, p99_ms, max_ms }
        };
        self.0.into_iter().map(summary).collect()
    }
}
