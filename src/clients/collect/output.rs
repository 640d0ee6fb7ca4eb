//! A collected batch as a table, JSON or CSV.

use std::io::{self, Write};

use client::{
    Batch,
    follow::{Entry, Gap},
};
use dap::{Interval, NoiseScale, Task};
use indicatif::HumanCount;
use serde::Serialize;

use crate::print;

/// How batches are printed.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Format {
    /// Totals with bars
    Table,
    /// One object a line, for each batch
    Json,
    /// One row for each total of each batch
    Csv,
}

/// The first line of CSV output.
pub(crate) const CSV_HEADER: &str = "start,end,count,index,total";

/// One batch in JSON.
#[derive(Serialize)]
struct Row<'a> {
    task: &'a str,
    start: u64,
    end: u64,
    count: u64,
    totals: &'a [i128],
    #[serde(skip_serializing_if = "Option::is_none")]
    noise_stddev: Option<f64>,
}

/// Buckets that a follower has skipped, in JSON.
#[derive(Serialize)]
struct Skipped<'a> {
    task: &'a str,
    start: u64,
    end: u64,
    skipped: Gap,
}

/// Writes one line of a follower's record.
pub(super) fn entry(out: &mut impl Write, task: &Task, entry: &Entry) -> io::Result<()> {
    let [start, end] = [entry.interval.start, entry.interval.end].map(|edge| task.start_of(edge).0);
    match entry.result {
        Ok(ref result) => batch(out, Format::Json, task, entry.interval, result),
        Err(skipped) => {
            writeln!(out, "{}", serde_json::to_string(&Skipped { task: &task.name, start, end, skipped })?)
        }
    }
}

/// How a message names an interval.
pub(super) fn name(task: &Task, interval: Interval) -> String {
    let [start, end] = [interval.start, interval.end].map(|edge| print::time(task.start_of(edge)));
    format!("the interval from {start} to {end}")
}

/// Writes the result that the request for `query` got.
pub(crate) fn batch(
    out: &mut impl Write,
    format: Format,
    task: &Task,
    query: Interval,
    batch: &Batch,
) -> io::Result<()> {
    let Batch { count, totals, .. } = batch;
    let edges = [query.start, query.end].map(|edge| task.start_of(edge));
    let [start, end] = edges.map(print::time);
    let noise_stddev = task.noise_scale().map(NoiseScale::stddev);
    match format {
        Format::Json => {
            let row = Row {
                task: &task.name,
                start: edges[0].0,
                end: edges[1].0,
                count: *count,
                totals,
                noise_stddev,
            };
            writeln!(out, "{}", serde_json::to_string(&row)?)?;
        }
        Format::Csv => {
            for (index, total) in totals.iter().enumerate() {
                writeln!(out, "{start},{end},{count},{index},{total}")?;
            }
        }
        Format::Table => {
            writeln!(out, "{}, {start} to {end}: {} reports", task.name.escape_debug(), HumanCount(*count))?;
            if let Some(stddev) = noise_stddev {
                writeln!(out, "Each total has noise, with a standard deviation of {stddev:.1}.")?;
            }
            for (index, cell) in cells(totals, 48).iter().enumerate() {
                writeln!(out, "{index:>5}  {}", cell.trim_end())?;
            }
        }
    }
    out.flush()
}

/// Each total with its bar, all of one width. The largest bar is `columns` long.
pub(crate) fn cells(totals: &[i128], columns: usize) -> Vec<String> {
    const EIGHTHS: [&str; 8] = ["", "▏", "▎", "▍", "▌", "▋", "▊", "▉"];
    let largest = totals.iter().copied().max().unwrap_or(0).max(1);
    let digits = totals.iter().map(|total| total.to_string().len()).max().unwrap_or(0);
    let cell = |&total: &i128| {
        let eighths = (total as f64 / largest as f64 * (8 * columns) as f64).ceil() as usize;
        format!("{total:>digits$} {:<columns$}", "█".repeat(eighths / 8) + EIGHTHS[eighths % 8])
    };
    totals.iter().map(cell).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_negative_total_is_aligned_and_has_no_bar() {
        assert_eq!(super::cells(&[-12, 4], 1), ["-12  ", "  4 █"]);
    }

    #[test]
    fn only_a_total_of_zero_has_no_bar() {
        assert_eq!(super::cells(&[0, 1, 500, 1000], 2), ["   0   ", "   1 ▏ ", " 500 █ ", "1000 ██"]);
    }
}
