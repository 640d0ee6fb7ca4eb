//! Adds up saved batches, and gives quantiles, means and rates with their 95% intervals. `splitsum results` and Python's
//! `analyze` are thin covers of [`analyze`].
//!
//! Every line is read before anything is added. `lines` reads them, `saved` finds whose each is, and `coverage` keeps one copy of
//! each batch. `due` then finds what is lacking, from the public files and the `question`. `sample` adds up one metric, `strata`
//! makes two branches comparable, `estimate` has the statistics, and `figures` makes the rows.

#![warn(missing_docs, unreachable_pub)]

mod chart;
mod coverage;
mod dimensions;
mod due;
mod estimate;
mod figures;
mod lines;
mod question;
mod sample;
mod saved;
mod strata;
mod sums;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, path::PathBuf};

use client::PublicFile;
use serde::Serialize;

use self::saved::Saved;
pub use self::{
    chart::chart,
    figures::{Figure, Statistic},
    question::{Installs, Question},
};

/// Dimensions, each with a label.
pub type Labels = BTreeMap<String, String>;

/// What the batches say.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Answer {
    /// By task, metric, labels and period.
    pub figures: Vec<Figure>,
    /// What a reader of the figures must be told, such as that batches were left out.
    pub notes: Vec<String>,
}

/// Answers `question` about `tasks`. Each of `saved` is a file of JSON lines that a collector wrote, or a folder of such `*.jsonl`.
pub fn analyze(tasks: &[PublicFile], saved: &[PathBuf], question: &Question) -> Result<Answer, Error> {
    question.check(tasks)?;
    let mut by_name = Saved::of_each_name(tasks, question)?;
    for path in saved {
        lines::read(path, &mut |line| {
            by_name.get_mut(&line.name.name).map_or(Ok(()), |task| task.add(line))
        })?;
    }
    let dimensions = Vec::from_iter(by_name.values().map(dimensions::Dimensions::of));
    dimensions::check(&dimensions, question)?;
    let mut answer = Answer::default();
    for (task, dimensions) in by_name.values().zip(&dimensions) {
        figures::add_to(&mut answer, task, dimensions)?;
    }
    if answer.figures.is_empty() {
        let edge =
            |word, time: Option<u64>| time.map(|it| format!(" {word} {}", date(it))).unwrap_or_default();
        let (from, to) = (edge("from", question.start), edge("before", question.end));
        answer.notes.insert(0, format!("no saved batch of that task and those labels begins{from}{to}"));
        return refuse(answer.notes.join("; "));
    }
    if let Some((name, label)) = &question.compare
        && !answer.figures.iter().any(|it| it.labels[name].eq_ignore_ascii_case(label))
    {
        return refuse(format!(
            "no saved batch of that time has {name}={label}, so there is nothing to compare with"
        ));
    }
    Ok(answer)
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
