//! The record of what became of each line, and of how to send those that are left.

use std::io::{BufWriter, Stdout, Write, stdout};

use anyhow::{Result, anyhow, bail};
use client::Error;
use dap::ReportId;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use super::{
    lines::Lines,
    resume::{Origin, Selection},
};
use crate::print::{self, say};

/// How many times, at most, a long upload says how to resume it after a kill.
const KILL_NOTES: u64 = 100;

/// Takes each line's outcome, in the order of the lines.
pub(super) struct Tally<'a> {
    selected: &'a Lines,
    origin: Origin,
    /// Whether an earlier run may have stored any of the lines.
    is_resumed: bool,
    total: u64,
    accepted: u64,
    /// The last line that has an outcome.
    settled: u64,
    /// How many lines must have an outcome before the next note on how to resume.
    next_note: u64,
    refused: Lines,
    /// The lines that are refused now, but that an earlier run or try may have stored.
    untold: Lines,
    /// The lines that were not sent, or whose outcome is unknown.
    left: Lines,
    first_failure: Option<(u64, Error)>,
    /// Where each outcome is printed at once, with `--json`.
    json: Option<BufWriter<Stdout>>,
    bar: ProgressBar,
}

impl<'a> Tally<'a> {
    /// For `total` measurements on the lines of `selection`.
    pub(super) fn new(selection: &'a Selection, total: u64, origin: Origin, json: bool) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len}, {eta} left\n{msg}");
        let bar = ProgressBar::new(total).with_style(style.expect("the template is sound"));
        Self {
            selected: &selection.lines,
            origin,
            is_resumed: selection.origin.is_some(),
            total,
            accepted: 0,
            settled: 0,
            next_note: 0,
            refused: Lines::default(),
            untold: Lines::default(),
            left: Lines::default(),
            first_failure: None,
            json: json.then(|| BufWriter::new(stdout())),
            bar: bar.with_finish(ProgressFinish::AndClear),
        }
    }

    /// Before the first line is sent, and now and then after that, says how to resume after a kill. Each note stays true, and a later one only saves work.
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

    /// Writes a line on standard error, above the progress bar.
    pub(super) fn say(&self, text: &str) {
        self.bar.suspend(|| say!("{text}"));
    }

    pub(super) fn record(&mut self, line: u64, outcome: Result<ReportId, Error>) {
        let lines = match &outcome {
            Ok(_) => None,
            Err(error) if error.is_transient() => Some(&mut self.left),
            Err(Error::Unknown { .. }) => Some(&mut self.untold),
            Err(_) if self.is_resumed => Some(&mut self.untold),
            Err(_) => Some(&mut self.refused),
        };
        let outcome = outcome.map_err(|error| match error {
            Error::Unknown { .. } => error,
            _ if self.is_resumed => Error::Unknown {
                cause: format!("an earlier run may have stored it, and this one ended in: {error}"),
                after: None,
            },
            _ => error,
        });
        let name = match &outcome {
            Ok(_) => "accepted",
            Err(Error::Unknown { .. }) => "unknown",
            Err(Error::Retry { .. }) => "retry",
            Err(_) => "refused",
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

    /// Prints the summary. It fails just if a report was not accepted, since a failure invites another run.
    pub(super) fn finish(mut self) -> Result<()> {
        self.bar.finish_and_clear();
        let summary = format!("{} of {} reports accepted", self.accepted, self.total);
        let printed = match self.json.take() {
            Some(mut out) => writeln!(out, "{}]", if self.settled == 0 { "[" } else { "" })
                .and_then(|()| out.flush())
                .map_err(Into::into),
            None => print::text(summary.clone()),
        };
        if let Err(error) = printed {
            say!("warning: cannot write to standard output: {error}\n{summary}");
        }
        let Some((line, error)) = &self.first_failure else { return Ok(()) };
        let mut text = format!("{} failed; the first was number {line}: {error}", self.total - self.accepted);
        if !self.refused.is_empty() {
            text += &format!("\nrefused: lines {}", self.refused);
        }
        if !self.untold.is_empty() {
            text += &format!(
                "\nno longer taken, but perhaps counted before, so never send them anew: lines {}",
                self.untold
            );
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
