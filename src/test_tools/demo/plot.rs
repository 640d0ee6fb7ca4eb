//! What happens in the story, and when: its acts, and the drill that plays them.

use std::time::Duration;

use anyhow::Result;
use indicatif::HumanCount;
use lab::{
    fleet::Mode,
    scenario::{Fault, Kind, Scenario},
};

/// The peak that splitsum is built for, in reports a second.
const FULL_PEAK: u64 = 60_000;
/// The peak that one core can carry, when it runs both clusters and their clients.
const PEAK_A_CORE: u64 = 7_500;
/// With more nodes than this on each core, a machine is crowded: its nodes slow their pace, and reply later.
const CROWDED_NODES_A_CORE: usize = 24;
/// The peak, as a multiple of the usual rate.
const BURST_TIMES: u64 = 20;
/// The times below are those of a story that lasts this many seconds.
pub(super) const USUAL_SECS: u64 = 120;
/// A Helper of more nodes is cut off from the Leader instead of losing power, since it would be slow to start again.
const MOST_NODES_TO_RESTART: usize = 12;

/// The two stock tasks, one under each draft, with batches that are short enough to close during the story.
const TASKS: &str = r#"
[[task]]
name = "page-load"
dap = 18
vdaf = { type = "histogram", length = 32, chunk_length = 6 }
time_precision = "10s"
min_batch_size = 100

[[task]]
name = "errors"
dap = 9
vdaf = { type = "sumvec", length = 8, max = 255, chunk_length = 10 }
time_precision = "15s"
min_batch_size = 100
"#;

/// One part of the story. It lasts until the next begins.
pub(super) struct Act {
    pub begins: Duration,
    pub title: &'static str,
    pub caption: String,
}

/// The story, fitted to a machine and a number of nodes.
pub(super) struct Plot {
    /// The clusters and the rates, in words.
    pub setting: String,
    /// The burst's reports a second.
    pub peak: f64,
    pub acts: Vec<Act>,
    pub scenario: Scenario,
}

impl Plot {
    pub(super) fn new(nodes: usize, cores: usize, length: Duration) -> Result<Self> {
        let (leaders, helpers) = (nodes.div_ceil(2), nodes / 2);
        let is_crowded = nodes >= CROWDED_NODES_A_CORE * cores;
        let peak = FULL_PEAK.min(PEAK_A_CORE * cores as u64);
        let usual = peak / BURST_TIMES;
        // Each node gets a few connections, and the whole fleet enough for the peak.
        let at_scale = if is_crowded { Mode::Pooled.connections_at_scale(leaders, peak as f64) } else { 0 };
        let connections = (peak as usize / 16).max(8 * leaders).max(at_scale);
        let [usual_text, peak_text, connections_text] = [usual, peak, connections as u64].map(HumanCount);
        let scale = match 100 * peak / FULL_PEAK {
            100 => "the full rates".into(),
            percent => format!(
                "rates scaled to {percent}% of the full ones, which need {} cores",
                FULL_PEAK / PEAK_A_CORE
            ),
        };
        let setting = format!(
            "A Leader of {leaders} nodes, a Helper of {helpers} and their clients share {cores} cores, at {scale}: \
             {usual_text} reports a second, and {peak_text} at the peak. They come one to a request, on \
             {connections_text} kept HTTP/1.1 connections, as from a proxy. Browsers, which each open their own, would \
             cost several times as much. One report in a hundred is forged, and one is sent twice."
        );

        let time = |secs: u32| length * secs / USUAL_SECS as u32;
        let act = |secs, title, caption: &str| Act { begins: time(secs), title, caption: caption.into() };
        let can_restart = helpers <= MOST_NODES_TO_RESTART;
        let outage = if can_restart { "The whole Helper loses power." } else { "The Helper is cut off." };
        let acts = vec![
            act(
                0,
                "Baseline",
                &format!("{usual_text} reports a second. Each batch is collected as it ends."),
            ),
            act(15, "Burst", &format!("{peak_text} reports a second.")),
            act(45, "Calm", "The usual rate again."),
            act(55, "Leader crash", "The Helper adds jobs whose replies get lost, and leader-1 is killed."),
            act(70, "Helper crash", "Replies get lost again, and helper-1 is killed."),
            act(85, "Helper outage", &format!("{outage} Uploads are stored, and wait.")),
            act(
                105,
                "Drain",
                "The Helper is back, and the backlog drains. Then the last batches are collected, and every disk is searched.",
            ),
        ];

        let fault = |secs, kind, lasts, node: &str| Fault {
            at: time(secs),
            kind,
            lasts: time(lasts),
            nodes: vec![node.into()],
            ..Fault::default()
        };
        let between_operators =
            |secs, kind, lasts| Fault { others: vec!["helper".into()], ..fault(secs, kind, lasts, "leader") };
        let workers = Mode::Pooled.default_workers(peak as f64);
        let fleet = format!("[[fleet]]\nrate = {usual}\nconnections = {connections}\nworkers = {workers}");
        let text = format!("duration = '{}s'\n{TASKS}\n{fleet}", length.as_secs());
        let mut scenario = Scenario::parse(&text, "the story")?;
        scenario.fault = vec![
            Fault { nodes: Vec::new(), times: Some(BURST_TIMES as f64), ..fault(15, Kind::Burst, 30, "") },
            between_operators(55, Kind::LostReplies, 4),
            fault(58, Kind::Crash, 5, "leader-1"),
            between_operators(70, Kind::LostReplies, 4),
            fault(73, Kind::Crash, 5, "helper-1"),
            if can_restart {
                fault(85, Kind::PowerCut, 20, "helper")
            } else {
                between_operators(85, Kind::Partition, 20)
            },
        ];
        // A batch is asked for once its uploads have ended, so that none is refused as late.
        scenario.collectors.race = 0.0;
        let clusters = &mut scenario.clusters;
        (clusters.leaders, clusters.helpers, clusters.is_direct) = (Some(leaders), Some(helpers), true);
        Ok(Self { setting, peak: peak as f64, acts, scenario })
    }
}
