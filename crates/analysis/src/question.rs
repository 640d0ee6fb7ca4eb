//! What is asked, and the periods into which that divides time.

use std::{collections::BTreeSet, fmt, ops::Range};

use client::{PublicFile, metric::Percent};
use serde::{Deserialize, Serialize};

use crate::{Error, Labels, coverage::common, list, refuse};

const DAY_SECS: u64 = 86_400;

/// What to add up, and how to split it. Times are Unix seconds. A batch counts where its reports begin.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// The earliest time. One that is inside a bucket stands for that bucket's end.
    pub start: Option<u64>,
    /// The first time that is left out, likewise.
    pub end: Option<u64>,
    /// Gives figures for each period of this many seconds. Periods are counted from `start`, or else from midnight in UTC.
    pub every: Option<u64>,
    /// The names of the metrics, or none for all. A task that is no ping is a metric of its own name.
    pub metrics: Vec<String>,
    /// What to give of a metric that has buckets.
    pub quantiles: Vec<Percent>,
    /// The dimensions whose labels are kept apart. All others are added up.
    pub by: Vec<String>,
    /// Only reports with these labels.
    pub only: Labels,
    /// A dimension, and the label that its others are compared with.
    pub compare: Option<(String, String)>,
    /// Who is behind the reports. The default is [`Installs::Same`] for a ping, and [`Installs::Different`] for any other task.
    pub installs: Option<Installs>,
}

/// Who sends the reports of one bucket and the next. Totals cannot show that, and an interval depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Installs {
    /// Each report is another install's, or independent of that install's others.
    Different,
    /// An install may send one report in every bucket, with the same values each time.
    Same,
}

impl fmt::Display for Installs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Different => "each report is another install's",
            Self::Same => "the same installs report in every bucket",
        })
    }
}

impl Question {
    /// The same for a task whose buckets last this long.
    pub(crate) fn in_buckets_of(&self, secs: u64) -> Self {
        let edge = |time: u64| time.div_ceil(secs).saturating_mul(secs);
        Self { start: self.start.map(edge), end: self.end.map(edge), ..self.clone() }
    }

    pub(crate) fn compares(&self, dimension: &str) -> bool {
        self.compare.as_ref().is_some_and(|(name, _)| name == dimension)
    }

    pub(crate) fn keeps_apart(&self, dimension: &str) -> bool {
        self.compares(dimension) || self.by.iter().any(|it| it == dimension)
    }

    pub(crate) fn span(&self) -> Range<u64> {
        self.start.unwrap_or(0)..self.end.unwrap_or(u64::MAX)
    }

    /// The period that holds `time`. Without periods it is the span.
    pub(crate) fn period_at(&self, time: u64) -> Option<Range<u64>> {
        let span = Some(self.span()).filter(|span| span.contains(&time))?;
        let Some(every) = self.every else { return Some(span) };
        let start = time - (time - span.start) % every;
        Some(start..start.saturating_add(every).min(span.end))
    }

    /// Whether `time` lies on both sides of an edge of the span, or of a period.
    pub(crate) fn divides(&self, time: &Range<u64>) -> bool {
        common(time, &self.span()).is_some() && self.period_at(time.start).is_none_or(|it| it.end < time.end)
    }

    /// Refuses times and metrics that do not fit the tasks.
    pub(crate) fn check(&self, tasks: &[PublicFile]) -> Result<(), Error> {
        if self.span().is_empty() {
            return refuse("the span ends before it begins");
        }
        match self.every {
            Some(0) => return refuse("a period is at least a second"),
            Some(every) if self.start.is_none() && !DAY_SECS.is_multiple_of(every) => {
                return refuse(
                    "periods of that length do not begin each midnight, so give the start of the first",
                );
            }
            _ => {}
        }
        let mut metrics = BTreeSet::new();
        for file in tasks {
            let (name, task) = (file.name(), file.parameters());
            // A file with slices has a checksum.
            if !file.is_sliced() {
                task.check_id().or_else(|cause| refuse(format!("the file of {:?}: {cause}", task.name)))?;
            }
            let Some(meaning) = &task.options.meaning else {
                return refuse(format!("{:?} has no buckets, labels, mean or rate", name.name));
            };
            if self.every.is_some_and(|every| !every.is_multiple_of(task.time_precision_secs)) {
                return refuse(format!(
                    "a period must be a multiple of the time precision of {:?}",
                    name.name
                ));
            }
            metrics.extend(meaning.metrics.iter().map(|metric| metric.name.clone()));
            metrics.extend((!meaning.is_ping()).then_some(name.name));
        }
        match self.metrics.iter().find(|&name| !metrics.contains(name)) {
            Some(name) => refuse(format!("there is no metric {name:?}: the files have {}", list(metrics))),
            None => Ok(()),
        }
    }
}
