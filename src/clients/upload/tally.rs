//! The record of what became of each line, and of how to send those that are left.

use std::{
    io::{BufWriter, Stdout, Write, stdout},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail};
use client::Error;
use dap::ReportId;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use super::{lines::Lines, ticket::Ticket};
use crate::print::{self, say};

/// How often the accepted lines are saved. That only spares the next run work, after a kill.
const SAVE_EVERY: Duration = Duration::from_secs(5);

/// Whether a line that has failed like this is left for another run. The user can mend such a thing as a proxy's password.
pub(super) fn leaves_line_open(error: &Error) -> bool {
    error.is_transient() || matches!(error, Error::Input(_))
}

/// Takes each line's outcome, in the order of the lines.
pub(super) struct Tally<'a> {
    selected: &'a Lines,
    ticket: Ticket,
    saved_at: Instant,
    /// Whether this run or an earlier one may have stored any line.
    may_be_stored: bool,
    total: u64,
    accepted: u64,
    /// The last line that has an outcome.
    settled: u64,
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
    /// For `total` measurements on the `selected` lines.
    pub(super) fn new(selected: &'a Lines, total: u64, ticket: Ticket, json: bool) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len}, {eta} left\n{msg}");
        let bar = ProgressBar::new(total).with_style(style.expect("the template is sound"));
        Self {
            selected,
            may_be_stored: ticket.is_resumed,
            ticket,
            saved_at: Instant::now(),
            total,
            accepted: 0,
            settled: 0,
            refused: Lines::default(),
            untold: Lines::default(),
            left: Lines::default(),
            first_failure: None,
            json: json.then(|| BufWriter::new(stdout())),
            bar: bar.with_finish(ProgressFinish::AndClear),
        }
    }

    /// Saves the accepted lines, unless that has only just been done.
    pub(super) fn save_progress(&mut self) {
        if self.saved_at.elapsed() >= SAVE_EVERY {
            self.save();
        }
    }

    fn save(&mut self) {
        self.saved_at = Instant::now();
        if let Err(error) = self.ticket.save() {
            self.say(&format!("warning: the next run will repeat some work: {error:#}"));
        }
    }

    /// Writes a line on standard error, above the progress bar.
    pub(super) fn say(&self, text: &str) {
        self.bar.suspend(|| say!("{text}"));
    }

    pub(super) fn record(&mut self, line: u64, outcome: Result<ReportId, Error>) {
        let lines = match &outcome {
            Ok(_) => self.ticket.state.accepted.get_or_insert_default(),
            Err(error) if leaves_line_open(error) => &mut self.left,
            Err(Error::Unknown { .. }) => &mut self.untold,
            Err(_) if self.ticket.is_resumed => &mut self.untold,
            Err(_) => &mut self.refused,
        };
        // Blank lines between two of one kind are taken in, which keeps the ranges few.
        let first = if lines.contains(self.settled) { self.settled } else { line };
        lines.add(self.selected, first..=line);
        self.may_be_stored |= matches!(outcome, Ok(_) | Err(Error::Unknown { .. }));
        let outcome = outcome.map_err(|error| match error {
            Error::Unknown { .. } => error,
            _ if self.ticket.is_resumed => {
                Error::unknown(format!("an earlier run may have stored it, and this one ended in: {error}"))
            }
            _ => error,
        });
        let name = match &outcome {
            Ok(_) => "accepted",
            Err(Error::Unknown { .. }) => "unknown",
            Err(Error::Retry { .. } | Error::Input(_)) => "retry",
            Err(_) => "refused",
        };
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

    /// Prints the summary, and saves what another run needs to know.
    pub(super) fn finish(mut self) -> Result<()> {
        self.bar.finish_and_clear();
        let mut summary = format!("{} of {} reports accepted", self.accepted, self.total);
        if let earlier @ 1.. = self.ticket.state.digest.count - self.total {
            summary += &format!(", besides {earlier} in earlier runs");
        }
        let printed = match self.json.take() {
            Some(mut out) => writeln!(out, "{}]", if self.settled == 0 { "[" } else { "" })
                .and_then(|()| out.flush())
                .map_err(Into::into),
            None => print::text(summary.clone()),
        };
        if let Err(error) = printed {
            say!("warning: cannot write to standard output: {error}\n{summary}");
        }
        let Some((line, error)) = &self.first_failure else {
            if !self.ticket.is_named {
                _ = self.ticket.delete().inspect_err(|error| say!("warning: {error:#}"));
            } else if self.total > 0 {
                self.save();
            }
            return Ok(());
        };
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
        if !self.may_be_stored {
            self.ticket.note_unsent();
            text += "\nnothing was stored, so the same command can be run again as it is";
            bail!(text);
        }
        if !self.left.is_empty() {
            text += &format!("\nto send the rest, {}", self.ticket.run_again());
        }
        self.save();
        bail!(text)
    }
}
