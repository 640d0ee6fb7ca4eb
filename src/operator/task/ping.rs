//! What a ping costs: the bytes of each report, and the noise in each metric.

use std::fmt;

use client::{
    Batch, Interval,
    metric::{Metric, OfPing},
};
use dap::{Bucket, Shape, SliceName, Task};
use indicatif::HumanCount;
use serde::Serialize;

/// One ping's costs.
#[derive(Serialize)]
pub(super) struct Costs<'a> {
    /// All of a ping's slices cost the same, so this has no labels.
    task: String,
    version: u32,
    /// With X25519 keys, and without HTTP and TLS.
    report_bytes: usize,
    metrics: Vec<OfPing<'a>>,
}

impl<'a> Costs<'a> {
    /// There are none unless the task is a ping.
    pub(super) fn of(task: &'a Task) -> Option<Self> {
        let (metric, shape) = (Metric::of(task).ok().filter(|_| task.is_ping())?, Shape::of_task(task).ok()?);
        // They are read from a result, so that they are those that results will state.
        let (span, totals) = (Interval::of(Bucket(0)), vec![0; shape.output_len]);
        let groups = metric.groups(&Batch { count: 0, span, totals, incomplete: false });
        let metrics = groups.iter().filter_map(|group| group.part).collect();
        let SliceName { name, version, .. } = SliceName::of(&task.name);
        Some(Self { task: name, version, report_bytes: shape.report_bytes(), metrics })
    }

    /// A line for each metric that has noise.
    pub(super) fn noise(&self) -> impl Iterator<Item = String> {
        let width = self.metrics.iter().map(|it| it.metric.chars().count()).max().unwrap_or(0);
        self.metrics.iter().filter_map(move |it| {
            let count = it.count_noise_stddev.map(|it| format!(", and of {it:.1} in its count"));
            let (name, each, count) = (it.metric, it.noise_stddev?, count.unwrap_or_default());
            Some(format!("{name:width$}  noise with a standard deviation of {each:.1} in each total{count}"))
        })
    }
}

impl fmt::Display for Costs<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (task, bytes, metrics) = (&self.task, HumanCount(self.report_bytes as u64), self.metrics.len());
        let exact = if self.noise().next().is_none() { ", with no noise" } else { "" };
        let plural = if metrics == 1 { "" } else { "s" };
        let version = if self.version > 1 { format!(", version {}", self.version) } else { String::new() };
        writeln!(f, "{task}{version}: {metrics} metric{plural} in a report of {bytes} bytes{exact}")?;
        self.noise().try_for_each(|line| writeln!(f, "  {line}"))
    }
}
