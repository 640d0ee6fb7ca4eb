//! A batch as the command and the packages give it to programs.

use std::collections::BTreeMap;

use dap::{Interval, SliceName, Task, TaskId};
use serde::Serialize;

use super::{Group, Metric, Percent, Quantile};
use crate::{Batch, follow::Gap};

/// One batch in JSON, or buckets that a follower has skipped.
#[derive(Serialize)]
pub struct Row<'a> {
    /// The name that users see, which all versions and slices share.
    task: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u32>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    public_by: BTreeMap<String, String>,
    /// Two tasks may have one name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub task_id: Option<TaskId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    batch: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    start: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<u64>,
    #[serde(flatten)]
    result: Option<Totals<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    skipped: Option<Gap>,
}

#[derive(Serialize)]
struct Totals<'a> {
    count: u64,
    totals: &'a [i128],
    #[serde(flatten)]
    added: Option<Added>,
    #[serde(skip_serializing_if = "Option::is_none")]
    noise_stddev: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    unit: Option<&'a str>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    groups: Vec<GroupRow<'a>>,
}

/// The fields that release 0.7.0 lacked.
#[derive(Serialize)]
struct Added {
    /// The start of the first bucket that has reports. Empty ones may have been joined to it.
    reports_start: u64,
    /// The end of the last such bucket.
    reports_end: u64,
    incomplete: bool,
}

#[derive(Serialize)]
struct GroupRow<'a> {
    #[serde(flatten)]
    group: Group<'a>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    quantiles: Vec<Quantile>,
}

impl<'a> Row<'a> {
    /// What became of `interval`, with these quantiles of each group.
    pub fn new(
        task: &'a Task,
        interval: Interval,
        result: Result<&'a Batch, &Gap>,
        quantiles: &[Percent],
    ) -> Self {
        // Only its result shows which times a selected batch covers.
        let batch = task.is_leader_selected().then_some(interval.start.0);
        let span = if batch.is_some() { result.ok().map(|it| it.span) } else { Some(interval) };
        let (start, end) = span.map(|it| (task.start_of(it.start).0, task.start_of(it.end).0)).unzip();
        let metric = Metric::of(task).ok();
        let with_quantiles = |group: Group<'a>| GroupRow {
            quantiles: quantiles.iter().filter_map(|&percent| group.quantile(percent)).collect(),
            group,
        };
        let totals = result.ok().map(|batch| Totals {
            count: batch.count,
            totals: &batch.totals,
            added: Some(Added {
                reports_start: task.start_of(batch.span.start).0,
                reports_end: task.start_of(batch.span.end).0,
                incomplete: batch.incomplete,
            }),
            noise_stddev: task.noise_stddev(),
            unit: metric.and_then(|metric| metric.meaning().unit.as_deref()),
            groups: metric.iter().flat_map(|metric| metric.groups(batch)).map(with_quantiles).collect(),
        });
        let SliceName { name, version, labels } = SliceName::of(&task.name);
        Self {
            task: name,
            version: Some(version).filter(|&version| version > 1 || !labels.is_empty()),
            public_by: labels,
            task_id: Some(task.id),
            batch,
            start,
            end,
            result: totals,
            skipped: result.err().copied(),
        }
    }

    /// The row as release 0.8.0 wrote it, to finish a line that it had begun.
    pub fn as_in_release_0_8(self) -> Self {
        Self { task_id: None, ..self }
    }

    /// The same for release 0.7.0, which took no name apart.
    pub fn as_in_release_0_7(self) -> Self {
        let name = SliceName { name: self.task, version: self.version.unwrap_or(1), labels: self.public_by };
        let result = self.result.map(|totals| Totals { added: None, ..totals });
        Self {
            task: name.to_string(),
            version: None,
            public_by: BTreeMap::new(),
            task_id: None,
            result,
            ..self
        }
    }

    /// As a line of JSON.
    pub fn line(&self) -> String {
        serde_json::to_string(self).expect("a row is plain data") + "\n"
    }
}
