//! `splitsum results`: questions about saved batches. It asks no server.

use std::{path::PathBuf, time::Duration};

use admin::{
    files::{self, Access},
    setup::{read_public_file, task_name},
};
use analysis::{Figure, Question, Statistic};
use anyhow::{Result, ensure};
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
    if let Some(path) = &args.chart {
        files::write(path, analysis::chart(&answer.figures)?, Access::Public)?;
    }
    let figures = answer.figures.iter();
    print::text(match args.format {
        Format::Table => print::table(
            ["metric", "labels", "from", "reports", "", "estimate", "95% interval", "change", ""],
            figures.map(table_row),
        ),
        Format::Json => figures.map(|it| Ok(serde_json::to_string(it)? + "\n")).collect::<Result<_>>()?,
        Format::Csv => csv(&answer.figures),
    })?;
    answer.notes.iter().for_each(|note| say!("{note}"));
    Ok(())
}

fn table_row(it: &Figure) -> [String; 9] {
    let (scale, unit) = match (it.statistic, &it.unit) {
        (Statistic::Share, _) => (100.0, "%".into()),
        (_, unit) => (1.0, unit.as_ref().map(|unit| format!(" {unit}")).unwrap_or_default()),
    };
    let number = |value: f64| four_digits(scale * value);
    let percent = |share: f64| format!("{:+.1}%", 100.0 * share);
    let change = match (it.change, it.change_low.or(it.change_high), it.difference_low.or(it.difference_high))
    {
        (Some(change), ..) => {
            format!("{} ({})", percent(change), range(it.change_low, it.change_high, percent))
        }
        (_, Some(_), _) => range(it.change_low, it.change_high, percent),
        (.., Some(_)) => range(it.difference_low, it.difference_high, number) + &unit,
        _ => String::new(),
    };
    let marks = [
        it.incomplete.then(|| "INCOMPLETE".into()),
        (it.missing_slices > 0).then(|| format!("lacks slices: {}", it.missing_slices)),
    ];
    [
        it.name(),
        it.group(),
        print::time(Time(it.period.unwrap_or(it.reports_start))),
        it.reports.to_string(),
        it.label.as_ref().map_or(it.statistic.to_string(), |label| format!("{} of {label}", it.statistic)),
        it.estimate.map(|value| number(value) + &unit).unwrap_or_default(),
        if it.low.or(it.high).is_some() {
            range(it.low, it.high, number) + &unit
        } else {
            "too few reports".into()
        },
        change,
        Vec::from_iter(marks.into_iter().flatten()).join(", "),
    ]
}

fn range(low: Option<f64>, high: Option<f64>, show: impl Fn(f64) -> String) -> String {
    match (low.map(&show), high.map(&show)) {
        (Some(low), Some(high)) => format!("{low} to {high}"),
        (Some(low), None) => format!("over {low}"),
        (None, Some(high)) => format!("up to {high}"),
        (None, None) => "any".into(),
    }
}

/// With four significant digits, or all of a whole number's.
fn four_digits(value: f64) -> String {
    let decimals = if value == 0.0 { 0.0 } else { (3.0 - value.abs().log10().floor()).clamp(0.0, 9.0) };
    format!("{value:.*}", decimals as usize)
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
            ("labels", csv_text(&serde_json::json!(it.labels).to_string())),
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
