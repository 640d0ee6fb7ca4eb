//! The record of what became of each line, and of how to send those that are left.

use std::{
    io::{BufWriter, Stdout, Write, stdout},
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail};
use client::Error;
use dap::ReportId;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use super::{
    lines::Lines,
    unfinished::{Ending, Unfinished},
};
use crate::print::{self, say};

/// How often the accepted lines are saved. That only spares the next run work, after a kill.
const SAVE_EVERY: Duration = Duration::from_secs(5);

/// Takes each line's outcome, in the order of the lines.
pub(super) struct Tally<'a> {
    selected: &'a Lines,
    pub upload: Unfinished,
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
    /// Whether the process has had a signal to end.
    pub is_told_to_stop: Arc<AtomicBool>,
}

impl<'a> Tally<'a> {
    /// For `total` measurements on the `selected` lines.
    pub(super) fn new(selected: &'a Lines, total: u64, upload: Unfinished, json: bool) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len}, {eta} left\n{msg}");
        let bar = ProgressBar::new(total).with_style(style.expect("the template is sound"));
        Self {
            selected,
            may_be_stored: upload.is_resumed,
            upload,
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
            is_told_to_stop: Arc::default(),
        }
    }

    /// Says how to resume if the saved state is lost too, as with a container.
    pub(super) fn say_how_to_resume(&self) {
        if !self.upload.is_resumed {
            self.say(&format!(
                "if killed, run it again; on another machine, add `{}`",
                self.options(self.selected)
            ));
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
        if let Err(error) = self.upload.save() {
            self.say(&format!("warning: the next run will repeat some work: {error:#}"));
        }
    }

    /// Writes a line on standard error, above the progress bar.
    pub(super) fn say(&self, text: &str) {
        self.bar.suspend(|| say!("{text}"));
    }

    pub(super) fn record(&mut self, line: u64, outcome: Result<ReportId, Error>) {
        let lines = match &outcome {
            Ok(_) => self.upload.state.accepted.get_or_insert_default(),
            Err(error) if error.is_transient() => &mut self.left,
            Err(Error::Unknown { .. }) => &mut self.untold,
            Err(_) if self.upload.is_resumed => &mut self.untold,
            Err(_) => &mut self.refused,
        };
        // Blank lines between two of one kind are taken in, which keeps the ranges few.
        let first = if lines.contains(self.settled) { self.settled } else { line };
        lines.add(self.selected, first..=line);
        self.may_be_stored |= matches!(outcome, Ok(_) | Err(Error::Unknown { .. }));
        let outcome = outcome.map_err(|error| match error {
            Error::Unknown { .. } => error,
            _ if self.upload.is_resumed => {
                Error::unknown(format!("an earlier run may have stored it, and this one ended in: {error}"))
            }
            _ => error,
        });
        let name = match &outcome {
            Ok(_) => "accepted",
            Err(Error::Unknown { .. }) => "unknown",
            Err(Error::Retry { .. }) => "retry",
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

    /// Prints the summary, and keeps the state if another run needs it. It fails just if a report was not accepted, or it was
    /// told to stop, since a failure invites another run. A success ends the process.
    pub(super) async fn finish(mut self) -> Result<()> {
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
        let Some((line, error)) = &self.first_failure else {
            match self.upload.succeed(&self.is_told_to_stop).await {
                Ok(Ending::Stopped) => {
                    bail!(
                        "it was told to stop, though every line was accepted: run it again to finish it, which sends nothing"
                    )
                }
                ending => warn_if_kept(ending.map(drop)),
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
        if !self.left.is_empty() && !self.may_be_stored {
            // The next run draws a seed of its own, and lines that were sent under both would count twice.
            text += "\nnothing was stored, so run it again as a new upload, without the options above";
        } else if !self.left.is_empty() {
            text += &format!(
                "\nto send the rest, run it again; on another machine, add `{}`",
                self.options(&self.left)
            );
        } else if self.upload.is_resumed {
            text += &format!("\nrunning it again cannot help: {}", self.upload.how_to_forget());
        }
        if self.may_be_stored {
            self.upload.state.is_settled = self.left.is_empty();
            self.save();
        } else {
            warn_if_kept(self.upload.forget().await);
        }
        bail!(text)
    }

    /// The options that send `lines` to the same bucket, under the same report IDs.
    fn options(&self, lines: &Lines) -> String {
        let origin = self.upload.state.origin;
        format!("--at {} --lines {lines}@{origin}", origin.at.0)
    }
}

fn warn_if_kept(deletion: Result<()>) {
    if let Err(error) = deletion {
        say!("warning: the next upload from this input will be taken for this one: {error:#}");
    }
}
