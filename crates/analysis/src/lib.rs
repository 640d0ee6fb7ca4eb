//! Adds up saved batches, and gives quantiles, means and rates with their 95% intervals. `splitsum results` and Python's
//! `analyze` are thin covers of [`analyze`].
//!
//! `saved` reads the batches, and adds up those of one task. `sample` adds up a metric's groups and versions, `estimate` has the
//! statistics, and `figures` makes the rows.

#![warn(missing_docs, unreachable_pub)]

mod chart;
mod coverage;
mod estimate;
mod figures;
mod sample;
mod saved;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::PathBuf,
};

use client::{PublicFile, metric::Percent};
use serde::{Deserialize, Serialize};

pub use self::{
    chart::chart,
    figures::{Figure, Statistic},
};

/// The dimension that every task has, besides those of its `by` and `public_by`.
const VERSION: &str = "version";
const DAY_SECS: u64 = 86_400;

/// Dimensions, each with a label.
pub type Labels = BTreeMap<String, String>;

/// What to add up, and how to split it. Times are Unix seconds. A batch counts where its reports begin.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// The earliest time.
    pub start: Option<u64>,
    /// The first time that is left out.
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
}

impl Question {
    fn keeps_apart(&self, dimension: &str) -> bool {
        self.by.iter().chain(self.compare.iter().map(|it| &it.0)).any(|it| it == dimension)
    }

    /// Those of `labels` that are kept apart, or `None` if reports with them are left out.
    fn select<'a>(&self, labels: impl Iterator<Item = (&'a str, &'a str)> + Clone) -> Option<Labels> {
        let is_wanted =
            |(name, label): (&str, &str)| self.only.get(name).is_none_or(|it| it.eq_ignore_ascii_case(label));
        let kept = labels.clone().filter(|(name, _)| self.keeps_apart(name));
        labels
            .into_iter()
            .all(is_wanted)
            .then(|| kept.map(|(name, label)| (name.into(), label.into())).collect())
    }

    fn span(&self) -> Range<u64> {
        self.start.unwrap_or(0)..self.end.unwrap_or(u64::MAX)
    }

    /// The start of the period that holds `time`, which is in the span.
    fn period_of(&self, time: u64) -> Option<u64> {
        self.every.map(|every| time - (time - self.span().start) % every)
    }

    fn period(&self, start: Option<u64>) -> Range<u64> {
        let span = self.span();
        start
            .zip(self.every)
            .map_or(span.clone(), |(start, every)| start..start.saturating_add(every).min(span.end))
    }

    fn check(&self, tasks: &[PublicFile]) -> Result<(), Error> {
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
        if let Some(unknown) = self.metrics.iter().find(|&name| !metrics.contains(name)) {
            return refuse(format!("there is no metric {unknown:?}: the files have {}", list(metrics)));
        }
        let labelled = self.only.iter().chain(self.compare.iter().map(|(name, label)| (name, label)));
        for (name, label) in
            labelled.map(|(name, label)| (name, Some(label))).chain(self.by.iter().map(|it| (it, None)))
        {
            let mut labels = BTreeSet::new();
            for file in tasks {
                let Some(own) = dimensions(file).remove(name) else {
                    let (task, known) = (file.name().whole(), list(dimensions(file).into_keys()));
                    return refuse(format!("{task:?} has no dimension {name:?}: it has {known}"));
                };
                labels.extend(own);
            }
            if let Some(label) = label.filter(|label| !labels.iter().any(|it| it.eq_ignore_ascii_case(label)))
            {
                return refuse(format!("{name:?} has no label {label:?}: it has {}", list(labels)));
            }
        }
        Ok(())
    }
}

/// Every dimension of a task, with its labels.
fn dimensions(file: &PublicFile) -> BTreeMap<String, BTreeSet<String>> {
    let mut all = BTreeMap::from([(VERSION.to_owned(), BTreeSet::from([file.name().version.to_string()]))]);
    for (name, labels) in file.parameters().options.meaning.iter().flat_map(|meaning| &meaning.by) {
        all.entry(name.clone()).or_default().extend(labels.iter().cloned());
    }
    for (name, label) in file.slices().flat_map(|slice| slice.name().labels.clone()) {
        all.entry(name).or_default().insert(label);
    }
    all
}

/// What the batches say.
#[derive(Clone, Debug, Serialize)]
pub struct Answer {
    /// By task, metric, labels and period.
    pub figures: Vec<Figure>,
    /// What a reader of the figures must be told, such as that batches were left out.
    pub notes: Vec<String>,
}

/// Answers `question` about `tasks`. Each of `saved` is a file of JSON lines that a collector wrote, or a folder of such `*.jsonl`.
pub fn analyze(tasks: &[PublicFile], saved: &[PathBuf], question: &Question) -> Result<Answer, Error> {
    question.check(tasks)?;
    let mut reader = saved::Reader::new(tasks, question)?;
    saved.iter().try_for_each(|path| reader.read(path))?;
    let (sums, mut notes) = reader.finish();
    if sums.is_empty() {
        let (from, to) = (
            question.start.map(|it| format!(" from {}", date(it))),
            question.end.map(|it| format!(" before {}", date(it))),
        );
        notes.insert(
            0,
            format!(
                "no saved batch of that task and those labels begins{}{}",
                from.unwrap_or_default(),
                to.unwrap_or_default()
            ),
        );
        return refuse(notes.join("; "));
    }
    let figures = figures::figures(tasks, &sums, question, &mut notes)?;
    Ok(Answer { figures, notes })
}

/// Why a question has no answer.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

fn refuse<T>(cause: impl Into<String>) -> Result<T, Error> {
    Err(Error(cause.into()))
}

/// The first few of `texts`, for a message.
fn list(texts: impl IntoIterator<Item = String>) -> String {
    client::metric::list(&Vec::from_iter(texts))
}

/// A time in RFC 3339, in UTC.
fn date(secs: u64) -> String {
    const END_OF_9999: u64 = 253_402_300_799;
    humantime::format_rfc3339_seconds(
        std::time::UNIX_EPOCH + std::time::Duration::from_secs(secs.min(END_OF_9999)),
    )
    .to_string()
}
