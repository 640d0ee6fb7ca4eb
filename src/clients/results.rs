//! `splitsum results`: questions about saved batches. It asks no server.

mod table;

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use admin::{
    files::{self, Access},
    setup::{read_public_file, task_name},
};
use analysis::{Figure, Installs, Question};
use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use client::metric::Percent;
use dap::Time;

use super::{collect::output::Format, parse_label};
use crate::{
    print::{self, csv_text, say},
    times,
};

/// Add up saved batches, and give quantiles, means and rates with 95% intervals. A batch counts where its reports begin.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The public file of each task and version that is to be added up
    #[arg(value_name = "TASK", required = true)]
    tasks: Vec<PathBuf>,
    /// The --state folder of `collect --all`, or a file of JSON lines from any other `collect`. There may be several
    #[arg(long = "in", value_name = "PATH", required = true, num_args = 1..)]
    saved: Vec<PathBuf>,
    /// The buckets that ended most recently, such as 7d. With --every, whole periods or days
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse_exact, conflicts_with_all = ["from", "to"])]
    last: Option<Duration>,
    /// Leave out what is before this time
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    from: Option<Time>,
    /// Leave out what is from this time on
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    to: Option<Time>,
    /// Give figures for each period, such as 1d. They are counted from the start, or else from midnight in UTC
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse_exact)]
    every: Option<Duration>,
    /// Only this metric. It may be repeated
    #[arg(long, value_name = "NAME")]
    metric: Vec<String>,
    /// The percentiles of a metric with buckets
    #[arg(long, value_name = "PERCENTS", value_delimiter = ',', default_value = "50,95")]
    quantiles: Vec<Percent>,
    /// Keep the labels of these dimensions apart: any of the task's by and public_by, and version
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    by: Vec<String>,
    /// Only the reports with this label. It may be repeated for other dimensions
    #[arg(long, value_name = "NAME=LABEL", value_parser = parse_label)]
    only: Vec<(String, String)>,
    /// Compare each other label of this dimension with this one, such as branch=control
    #[arg(long, value_name = "NAME=LABEL", value_parser = parse_label)]
    compare: Option<(String, String)>,
    /// Whether the same installs report in every bucket, which widens the intervals [default: same for a ping, or else different]
    #[arg(long, value_parser = PossibleValuesParser::new(["same", "different"]).map(installs))]
    installs: Option<Installs>,
    /// Also draw the figures in this SVG file
    #[arg(long, value_name = "FILE")]
    chart: Option<PathBuf>,
    /// A table, or one row of JSON or CSV for each figure
    #[arg(
        long,
        value_enum,
        default_value = "table",
        default_value_if("json", "true", "json"),
        hide_possible_values = true
    )]
    format: Format,
    /// Short for --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
}

const DAY: Duration = Duration::from_hours(24);

fn installs(word: String) -> Installs {
    if word == "same" { Installs::Same } else { Installs::Different }
}

pub(crate) fn run(args: Args) -> Result<()> {
    let tasks: Vec<_> = args.tasks.iter().map(|path| read_public_file(path)).collect::<Result<_>>()?;
    let precisions = tasks.iter().map(|file| file.parameters().time_precision_secs);
    let step = precisions.chain(args.every.map(|every| every.min(DAY).as_secs())).fold(1, u64::max);
    let recent_end = args.last.map(|_| client::now().0 / step * step);
    let names = |names: Vec<String>| names.iter().map(|name| task_name::composed(name.trim())).collect();
    let question = Question {
        start: args
            .from
            .map(|it| it.0)
            .or(recent_end.zip(args.last).map(|(end, last)| end.saturating_sub(last.as_secs()))),
        end: args.to.map(|it| it.0).or(recent_end),
        every: args.every.map(|it| it.as_secs()),
        metrics: names(args.metric),
        quantiles: args.quantiles,
        by: names(args.by),
        only: args.only.iter().cloned().collect(),
        compare: args.compare,
        installs: args.installs,
    };
    ensure!(
        question.only.len() == args.only.len(),
        "--only takes one label of a dimension: use --by to see several"
    );
    let is_svg = |path: &PathBuf| path.extension().is_some_and(|it| it.eq_ignore_ascii_case("svg"));
    ensure!(
        args.chart.as_ref().is_none_or(is_svg),
        "a chart is SVG, so give --chart a name that ends in .svg"
    );
    let answer = analysis::analyze(&tasks, &args.saved, &question)?;
    let figures = answer.figures.iter();
    print::text(match args.format {
        Format::Table => table::table(&answer.figures),
        Format::Json => figures.map(|it| Ok(serde_json::to_string(it)? + "\n")).collect::<Result<_>>()?,
        Format::Csv => csv(&answer.figures),
    })?;
    answer.notes.iter().for_each(|note| say!("{note}"));
    // Users' databases have no column for it.
    if args.format == Format::Csv {
        for (task, installs) in BTreeSet::from_iter(answer.figures.iter().map(|it| (&it.task, it.installs))) {
            say!("the intervals of {task:?} assume that {installs}");
        }
    }
    match &args.chart {
        Some(path) => files::write(path, analysis::chart(&answer.figures, question.every)?, Access::Public),
        None => Ok(()),
    }
}

fn csv(figures: &[Figure]) -> String {
    fn cell(value: Option<impl ToString>) -> String {
        value.map(|it| it.to_string()).unwrap_or_default()
    }
    let (time, text) =
        (|secs| print::time(Time(secs)), |text: &Option<String>| cell(text.as_deref().map(csv_text)));
    let columns = |it: &Figure| {
        [
            ("task", csv_text(&it.task)),
            ("metric", csv_text(&it.metric)),
            // DuckDB guesses the quote from the first rows, so even `{}` has it.
            ("labels", format!("\"{}\"", serde_json::json!(it.labels).to_string().replace('"', "\"\""))),
            ("period", cell(it.period.map(time))),
            ("reports_start", time(it.reports_start)),
            ("reports_end", time(it.reports_end)),
            ("batches", it.batches.to_string()),
            ("reports", it.reports.to_string()),
            ("incomplete", it.incomplete.to_string()),
            ("missing_slices", it.missing_slices.to_string()),
            ("statistic", it.statistic.to_string()),
            ("label", text(&it.label)),
            ("total", cell(it.total)),
            ("unit", text(&it.unit)),
            ("estimate", cell(it.estimate)),
            ("low", cell(it.low)),
            ("high", cell(it.high)),
            ("bucket_low", cell(it.bucket_low)),
            ("bucket_high", cell(it.bucket_high)),
            ("difference", cell(it.difference)),
            ("difference_low", cell(it.difference_low)),
            ("difference_high", cell(it.difference_high)),
            ("change", cell(it.change)),
            ("change_low", cell(it.change_low)),
            ("change_high", cell(it.change_high)),
        ]
    };
    let heading = figures.first().map(|it| columns(it).map(|(name, _)| name).join(",") + "\n");
    heading
        .into_iter()
        .chain(figures.iter().map(|it| columns(it).map(|(_, cell)| cell).join(",") + "\n"))
        .collect()
}
