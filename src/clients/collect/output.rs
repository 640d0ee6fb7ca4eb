//! A collected batch as a table, JSON or CSV.

use std::{
    fmt::Display,
    io::{self, Write},
};

use client::{
    Batch,
    follow::{Entry, Gap},
    metric::{Cell, Group, Metric, OfPing, Percent, Quantile, Range, Row},
};
use dap::{Bucket, Interval, SliceName, Task};
use indicatif::HumanCount;

use crate::print;
use crate::print::csv_text;

/// How batches are printed.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Format {
    /// Totals with bars
    Table,
    /// One object a line, for each batch
    Json,
    /// One row for each total of each batch, or for each quantile
    Csv,
}

/// Which fields a batch is written with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fields {
    All,
    /// For a batch that release 0.8.0 began to write. Its JSON had no ID.
    OfRelease0_8,
    /// For a file of CSV that has the heading of release 0.7.0 or earlier, and for a batch that such a release began to write.
    OfRelease0_7,
}

/// The columns of CSV that release 0.7.0 lacked. They come last, so that the others keep their places.
const ADDED_COLUMNS: &str = ",reports_start,reports_end,incomplete";

/// Whether a line is a heading of CSV, of any task and release.
pub(super) fn is_heading(line: &[u8]) -> bool {
    line.strip_prefix(b"batch,").unwrap_or(line).starts_with(b"start,end,count,")
}

/// Writes one task's results.
#[derive(Clone, Copy)]
pub(super) struct Printer<'a> {
    pub task: &'a Task,
    pub format: Format,
    pub quantiles: &'a [Percent],
    pub fields: Fields,
}

/// How a message names an interval.
pub(super) fn name(task: &Task, interval: Interval) -> String {
    if task.is_leader_selected() {
        return match interval.end.0 - 1 {
            last if last > interval.start.0 => format!("every batch from {} to {last}", interval.start.0),
            _ => start(task, interval.start),
        };
    }
    let [start, end] = edges(task, interval);
    format!("the interval from {start} to {end}")
}

/// How a message names where a batch starts.
pub(super) fn start(task: &Task, start: Bucket) -> String {
    if task.is_leader_selected() { format!("batch {}", start.0) } else { print::time(task.start_of(start)) }
}

/// The option that has a follower go on from `edge`.
pub(super) fn skip_option(task: &Task, edge: Bucket) -> String {
    let option = match task.is_leader_selected() {
        true => format!("--skip-to-batch {}", edge.0),
        false => format!("--skip-to {}", start(task, edge)),
    };
    if dap::SliceName::of(&task.name).is_slice() {
        format!("{option} {}", skip_for(&task.name))
    } else {
        option
    }
}

/// The option that keeps a skip to the slices with this name, as a shell needs it.
pub(super) fn skip_for(name: &str) -> String {
    format!("--skip-for {}", shlex::try_quote(name).unwrap_or_default())
}

fn edges(task: &Task, interval: Interval) -> [String; 2] {
    [interval.start, interval.end].map(|edge| print::time(task.start_of(edge)))
}

impl<'a> Printer<'a> {
    /// One line of a follower's record.
    pub(super) fn entry(&self, entry: &'a Entry) -> Row<'a> {
        self.row(entry.interval, entry.result.as_ref())
    }

    fn row(&self, interval: Interval, result: Result<&'a Batch, &Gap>) -> Row<'a> {
        let row = Row::new(self.task, interval, result, self.quantiles);
        match self.fields {
            Fields::All => row,
            Fields::OfRelease0_8 => row.as_in_release_0_8(),
            Fields::OfRelease0_7 => row.as_in_release_0_7(),
        }
    }

    /// The task's name, in the parts that are written.
    fn name(&self) -> SliceName {
        match self.fields {
            Fields::OfRelease0_7 => SliceName { name: self.task.name.clone(), version: 1, labels: [].into() },
            _ => SliceName::of(&self.task.name),
        }
    }

    fn groups(&self, batch: &Batch) -> Vec<Group<'a>> {
        Metric::of(self.task).map(|metric| metric.groups(batch)).unwrap_or_default()
    }

    /// The quantiles that are shown of a group. In a ping, not every metric has any.
    fn quantiles_of(&self, group: &Group<'_>) -> &'a [Percent] {
        if group.has_ranges() { self.quantiles } else { &[] }
    }

    /// What comes before the first batch.
    pub(super) fn header(&self) -> String {
        if self.format != Format::Csv {
            return String::new();
        }
        let number = if self.task.is_leader_selected() { "batch," } else { "" };
        let added = if self.fields == Fields::OfRelease0_7 { "" } else { ADDED_COLUMNS };
        let slice = String::from_iter(self.slice_cells().map(|(column, _)| format!(",{column}")));
        format!("{number}start,end,count,{}{added}{slice}\n", self.columns())
    }

    /// The last columns of CSV, with their cells, if the task is a slice or a later version.
    fn slice_cells(&self) -> impl Iterator<Item = (String, String)> {
        let SliceName { version, labels, .. } = self.name();
        let version = (version > 1 || !labels.is_empty()).then(|| ("version".into(), version.to_string()));
        version
            .into_iter()
            .chain(labels.into_iter().map(|(name, label)| (format!("public_{name}"), csv_text(&label))))
    }

    /// The times that a batch covers, and its number between `around` if it has one.
    fn extent(&self, query: Interval, batch: &Batch, around: [&str; 2]) -> (String, [String; 2]) {
        match self.task.is_leader_selected() {
            true => (around.join(&query.start.0.to_string()), edges(self.task, batch.span)),
            false => (String::new(), edges(self.task, query)),
        }
    }

    /// The columns that depend on the task and the quantiles.
    fn columns(&self) -> String {
        let Some(meaning) = &self.task.options.meaning else { return "index,total".into() };
        let by = String::from_iter(meaning.by.keys().map(|name| format!("by_{name},")));
        let (metric, noise) = if meaning.is_ping() { ("metric,", ",noise_stddev") } else { ("", "") };
        match self.quantiles {
            [] => format!("index,total,task,{metric}{by}reports,label,low,high,unit,mean{noise}"),
            _ => format!("task,{metric}{by}reports,percent,low,high,unit"),
        }
    }

    /// The result that the request for `query` got.
    pub(super) fn batch(&self, query: Interval, batch: &'a Batch) -> io::Result<Vec<u8>> {
        let mut out = Vec::new();
        match self.format {
            Format::Json => out = self.row(query, Ok(batch)).line().into(),
            Format::Csv => self.csv(&mut out, query, batch)?,
            Format::Table => self.table(&mut out, query, batch)?,
        }
        Ok(out)
    }

    fn csv(&self, out: &mut impl Write, query: Interval, batch: &Batch) -> io::Result<()> {
        let (number, [start, end]) = self.extent(query, batch, ["", ","]);
        let head = format!("{number}{start},{end},{}", batch.count);
        let added = match self.fields {
            Fields::OfRelease0_7 => String::new(),
            _ => format!(",{},{}", edges(self.task, batch.span).join(","), batch.incomplete),
        };
        let added = added + &String::from_iter(self.slice_cells().map(|(_, cell)| format!(",{cell}")));
        if self.task.options.meaning.is_none() {
            return (0..)
                .zip(&batch.totals)
                .try_for_each(|(index, total)| writeln!(out, "{head},{index},{total}{added}"));
        }
        let name = self.name().name;
        for group in self.groups(batch) {
            let unit = csv_text(group.unit.unwrap_or_default());
            let ends = |range: Option<Range>| {
                let Range { low, high } = range.unwrap_or_default();
                format!("{},{},{unit}", or_empty(low), or_empty(high))
            };
            let noise = group.part.map(|it| format!(",{}", or_empty(it.noise_stddev))).unwrap_or_default();
            let metric = group.part.map(|it| it.metric);
            let labels = [&*name].into_iter().chain(metric).chain(group.by.values().copied());
            let whose = format!("{},{}", Vec::from_iter(labels.map(csv_text)).join(","), group.count);
            for &percent in self.quantiles_of(&group) {
                writeln!(
                    out,
                    "{head},{whose},{percent},{}{added}",
                    ends(group.quantile(percent).map(|it| it.range))
                )?;
            }
            if self.quantiles.is_empty() {
                for Cell { index, label, range, total, mean } in group.cells {
                    let (label, mean) = (csv_text(&label), or_empty(mean));
                    writeln!(
                        out,
                        "{head},{index},{total},{whose},{label},{},{mean}{noise}{added}",
                        ends(range)
                    )?;
                }
            }
        }
        Ok(())
    }

    fn table(&self, out: &mut impl Write, query: Interval, batch: &Batch) -> io::Result<()> {
        let (task, (number, [start, end])) = (self.task, self.extent(query, batch, ["batch ", ", "]));
        writeln!(
            out,
            "{}, {number}{start} to {end}: {} reports",
            task.name.escape_debug(),
            HumanCount(batch.count)
        )?;
        if batch.incomplete {
            writeln!(
                out,
                "INCOMPLETE: an operator has recovered or restored its cluster, so reports may be missing."
            )?;
        }
        if self.fields != Fields::OfRelease0_7 && !task.is_leader_selected() && batch.span != query {
            writeln!(out, "They are all from {}.", edges(task, batch.span).join(" to "))?;
        }
        if let Some(stddev) = task.noise_stddev() {
            writeln!(out, "Each total has noise, with a standard deviation of {stddev:.1}.")?;
        }
        if task.options.meaning.is_none() {
            let mut bars = (0..).zip(cells(&batch.totals, 48));
            return bars.try_for_each(|(index, bar)| writeln!(out, "{index:>5}  {}", bar.trim_end()));
        }
        for group in self.groups(batch) {
            let unit = group.unit.map(|unit| format!(" {unit}")).unwrap_or_default();
            let mean = |cell: &Cell<'_>| match cell.mean {
                None => String::new(),
                Some(share) if group.counts_reports => format!("{:.2}%", 100.0 * share),
                Some(mean) => format!("{mean:.3}{unit}"),
            };
            if let Some(OfPing { metric, noise_stddev, count_noise_stddev, .. }) = group.part {
                let about = if count_noise_stddev.is_some() { "about " } else { "" };
                writeln!(out, "\n{metric}: {about}{} reports", group.count)?;
                if let Some(stddev) = noise_stddev {
                    writeln!(out, "  Each total has noise, with a standard deviation of {stddev:.1}.")?;
                }
            }
            if !group.by.is_empty() {
                let labels = Vec::from_iter(group.by.iter().map(|(name, label)| format!("{name}={label}")));
                writeln!(out, "\n{}: {} reports", labels.join(", "), group.count)?;
            }
            let totals = Vec::from_iter(group.cells.iter().map(|cell| cell.total));
            let columns = labels(&group).into_iter().zip(flush_right(group.cells.iter().map(mean)));
            for ((label, mean), bar) in columns.zip(cells(&totals, if totals.len() > 1 { 40 } else { 0 })) {
                writeln!(out, "  {label}  {mean}  {}", bar.trim_end())?;
            }
            // An install's ping has one value, however many events it stands for.
            let by = if group.part.is_some() { " by install" } else { "" };
            for &percent in self.quantiles_of(&group) {
                match group.quantile(percent) {
                    Some(Quantile { range, .. }) => writeln!(out, "  p{percent}{by}: {range}{unit}")?,
                    None => writeln!(out, "  p{percent}{by}: too few reports")?,
                }
            }
        }
        Ok(())
    }
}

fn or_empty(value: Option<impl Display>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// The labels of a group's totals, all of one width.
pub(crate) fn labels(group: &Group<'_>) -> Vec<String> {
    flush_right(group.cells.iter().map(|cell| match cell.range.and(group.unit) {
        Some(unit) => format!("{} {unit}", cell.label),
        None => cell.label.to_string(),
    }))
}

fn flush_right(texts: impl Iterator<Item = String> + Clone) -> Vec<String> {
    let width = texts.clone().map(|text| text.chars().count()).max().unwrap_or(0);
    texts.map(|text| format!("{text:>width$}")).collect()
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
    use super::*;

    #[test]
    fn every_format_gives_the_hours_that_had_reports() {
        let task = crate::times::tests::hourly();
        let (query, span) = (Interval { start: Bucket(0), end: Bucket(23) }, Interval::of(Bucket(22)));
        let batch = Batch { count: 5, span, totals: vec![4], incomplete: false };
        for (format, shown) in [
            (Format::Json, r#""reports_start":79200,"reports_end":82800"#),
            (Format::Csv, ",5,0,4,1970-01-01T22:00:00Z,1970-01-01T23:00:00Z"),
            (Format::Table, "all from 1970-01-01T22:00:00Z to 1970-01-01T23:00:00Z"),
        ] {
            let printer = Printer { task: &task, format, quantiles: &[], fields: Fields::All };
            let text = String::from_utf8(printer.batch(query, &batch).unwrap()).unwrap();
            assert!(text.contains(shown), "{text}");
        }
    }

    #[test]
    fn every_format_says_whether_a_batch_is_incomplete() {
        let (task, span) = (crate::times::tests::hourly(), Interval::of(Bucket(22)));
        for (format, mark) in
            [(Format::Json, r#""incomplete":true"#), (Format::Csv, ",true\n"), (Format::Table, "INCOMPLETE")]
        {
            for incomplete in [false, true] {
                let batch = Batch { count: 5, span, totals: vec![4], incomplete };
                let printer = Printer { task: &task, format, quantiles: &[], fields: Fields::All };
                let text = String::from_utf8(printer.batch(span, &batch).unwrap()).unwrap();
                assert_eq!(text.contains(mark), incomplete, "{text}");
            }
        }
    }

    #[test]
    fn a_negative_total_is_aligned_and_has_no_bar() {
        assert_eq!(super::cells(&[-12, 4], 1), ["-12  ", "  4 █"]);
    }

    #[test]
    fn only_a_total_of_zero_has_no_bar() {
        assert_eq!(super::cells(&[0, 1, 500, 1000], 2), ["   0   ", "   1 ▏ ", " 500 █ ", "1000 ██"]);
    }
}
