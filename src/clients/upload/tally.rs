//! The record of what became of each line, and of how to send those that are left.

use std::io::{BufWriter, Stdout, Write, stdout};

use anyhow::{Result, anyhow, bail};
use client::Error;
use dap::ReportId;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use super::{lines::Lines, resume::Origin};
use crate::print;

/// How many times, at most, a long upload says how to resume it after a kill.
const KILL_NOTES: u64 = 100;

/// Takes each line's outcome, in the order of the lines.
pub(super) struct Tally<'a> {
    selected: &'a Lines,
    origin: Origin,
    total: u64,
    accepted: u64,
    /// The last line that has an outcome.
    settled: u64,
    /// How many lines must have an outcome before the next note on how to resume.
    next_note: u64,
    refused: Lines,
    /// The lines that were not sent, or whose outcome is unknown.
    left: Lines,
    first_failure: Option<(u64, Error)>,
    /// Where each outcome is printed at once, with `--json`.
    json: Option<BufWriter<Stdout>>,
    bar: ProgressBar,
}

impl<'a> Tally<'a> {
    /// For `total` measurements on the `selected` lines.
    pub(super) fn new(selected: &'a Lines, total: u64, origin: Origin, json: bool) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len}, {eta} left\n{msg}");
        let bar = ProgressBar::new(total).with_style(style.expect("the template is sound"));
        Self {
            selected,
            origin,
            total,
            accepted: 0,
            settled: 0,
            next_note: 0,
            refused: Lines::default(),
            left: Lines::default(),
            first_failure: None,
            json: json.then(|| BufWriter::new(stdout())),
            bar: bar.with_finish(ProgressFinish::AndClear),
        }
    }

    /// Now and then, says how to resume after a kill. Each note stays true, and a later one only saves work.
    pub(super) fn say_how_to_resume(&mut self) {
        if self.bar.position() < self.next_note {
            return;
        }
        self.next_note = self.bar.position() + self.total.div_ceil(KILL_NOTES);
        let mut left = self.left.clone();
        left.add(self.selected, self.settled + 1..=u64::MAX);
        let note = format!("if killed now: `{}` sends the rest", self.options(&left));
        if self.bar.is_hidden() {
            self.say(&note);
        } else {
            self.bar.set_message(note);
            self.bar.force_draw();
        }
    }

    /// Writes a line on standard error, which may have been closed with its terminal.
    pub(super) fn say(&self, text: &str) {
        _ = self.bar.suspend(|| writeln!(std::io::stderr(), "{text}"));
    }

    pub(super) fn record(&mut self, line: u64, outcome: Result<ReportId, Error>) {
        let (name, lines) = match &outcome {
            Ok(_) => ("accepted", None),
            Err(Error::Unknown { .. }) => ("unknown", Some(&mut self.left)),
            Err(Error::Retry { .. }) => ("retry", Some(&mut self.left)),
            Err(_) => ("refused", Some(&mut self.refused)),
        };
        if let Some(lines) = lines {
            // Blank lines between two of one kind are taken in, which keeps the ranges few.
            let first = if lines.contains(self.settled) { self.settled } else { line };
            lines.add(self.selected, first..=line);
        }
        if let Some(out) = &mut self.json {
            let entry = match &outcome {
                Ok(id) => json!({ "line": line, "outcome": name, "id": id }),
                Err(error) => json!({ "line": line, "outcome": name, "error": error.to_string() }),
            };
            // The upload goes on if the reader has left.
            _ = write!(out, "{}{entry}", if self.settled == 0 { '[' } else { ',' });
        }
        match outcome {
            Ok(_) => self.accepted += 1,
            Err(error) => _ = self.first_failure.get_or_insert((line, error)),
        }
        self.settled = line;
        self.bar.inc(1);
    }

    /// Notes that the input has ended, or has become `unreadable`. That may be sooner than when it was checked.
    pub(super) fn note_end(&mut self, unreadable: Option<anyhow::Error>) {
        if self.bar.position() == self.total {
            return;
        }
        let cause = unreadable.unwrap_or_else(|| anyhow!("it is shorter"));
        self.left.add(self.selected, self.settled + 1..=u64::MAX);
        let error = Error::Input(format!("the input has changed since it was checked: {cause:#}"));
        self.first_failure.get_or_insert((self.settled + 1, error));
    }

    /// Prints the summary. It fails unless every report was accepted.
    pub(super) fn finish(mut self) -> Result<()> {
        self.bar.finish_and_clear();
        match self.json.take() {
            Some(mut out) => _ = writeln!(out, "{}]", if self.settled == 0 { "[" } else { "" }),
            None => print::text(format!("{} of {} reports accepted", self.accepted, self.total))?,
        }
        let Some((line, error)) = &self.first_failure else { return Ok(()) };
        let mut text = format!("{} failed; the first was number {line}: {error}", self.total - self.accepted);
        if !self.refused.is_empty() {
            text += &format!("\nrefused: lines {}", self.refused);
        }
        if !self.left.is_empty() {
            text += &format!("\nto send the rest, run it again with `{}`", self.options(&self.left));
        }
        bail!(text)
    }

    /// The options that send `lines` to the same bucket, under the same report IDs.
    fn options(&self, lines: &Lines) -> String {
        format!("--at {} --lines {lines}@{}", self.origin.at.0, self.origin)
    }
}
