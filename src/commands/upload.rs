//! `splitsum upload`: a client for any DAP server.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use client::{Error, Measurement};
use dap::{Time, Vdaf};
use serde_json::json;

use super::collect::{source::Source, times};

/// Upload measurements, one report each.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// The authority that signs the Helper's certificates [default: the system's]
    #[arg(long, value_name = "PEM", conflicts_with = "dir")]
    helper_ca: Option<PathBuf>,
    /// A histogram's bucket (7), a sum's value (120), a count (0 or 1), or a vector (3,0,0,1)
    #[arg(required_unless_present = "input", conflicts_with = "input")]
    measurements: Vec<String>,
    /// Read the measurements from a file, one a line; - is standard input
    #[arg(long, value_name = "FILE")]
    input: Option<PathBuf>,
    /// When they were measured: RFC 3339, Unix seconds or "2h ago"
    #[arg(long, value_name = "TIME", value_parser = times::parse, default_value = "now")]
    at: Time,
    /// How long a request is sent again while it has no outcome
    #[arg(long, value_name = "SPAN", value_parser = node::files::duration::parse, default_value = "30s")]
    timeout: Duration,
    /// Print each report's outcome as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.source.client(args.helper_ca.as_deref())?.with_patience(args.timeout);
    let vdaf = client.task().vdaf;
    let measurements = match &args.input {
        None => parse_lines(vdaf, &args.measurements.join("\n"), "measurement")?,
        Some(path) => {
            let text = match path.to_str() {
                Some("-") => std::io::read_to_string(std::io::stdin()),
                _ => std::fs::read_to_string(path),
            };
            let text = text.with_context(|| format!("cannot read {}", path.display()))?;
            parse_lines(vdaf, &text, &format!("{}, line", path.display()))?
        }
    };
    let outcomes = client.upload_all(&measurements, args.at).await?;
    let failed: Vec<_> =
        (1..).zip(&outcomes).filter_map(|(n, outcome)| Some((n, outcome.as_ref().err()?))).collect();
    if args.json {
        println!("{}", outcomes.iter().map(describe).collect::<serde_json::Value>());
    } else {
        println!("{} of {} reports accepted", outcomes.len() - failed.len(), outcomes.len());
    }
    match failed.first() {
        Some((number, error)) => bail!("{} failed; the first was number {number}: {error}", failed.len()),
        None => Ok(()),
    }
}

fn describe(outcome: &Result<dap::ReportId, Error>) -> serde_json::Value {
    let (outcome, error) = match outcome {
        Ok(id) => return json!({ "outcome": "accepted", "id": id }),
        Err(error @ Error::Unknown { .. }) => ("unknown", error),
        Err(error @ Error::Retry { .. }) => ("retry", error),
        Err(error) => ("refused", error),
    };
    json!({ "outcome": outcome, "error": error.to_string() })
}

/// Reads all lines before anything is sent, so that a slip does not leave half a file uploaded.
fn parse_lines(vdaf: Vdaf, text: &str, place: &str) -> anyhow::Result<Vec<Measurement>> {
    let lines =
        (1..).zip(text.trim_start_matches('\u{feff}').lines()).filter(|(_, line)| !line.trim().is_empty());
    let parsed = lines.map(|(number, line)| parse(vdaf, line).with_context(|| format!("{place} {number}")));
    let measurements: Vec<_> = parsed.collect::<Result<_, _>>()?;
    ensure!(!measurements.is_empty(), "there is no measurement to upload");
    Ok(measurements)
}

fn parse(vdaf: Vdaf, text: &str) -> anyhow::Result<Measurement> {
    let number = |word: &str| match word.to_ascii_lowercase().as_str() {
        "false" => Ok(0),
        "true" => Ok(1),
        digits => digits.replace('_', "").parse::<u64>().context("expected whole numbers from 0 up"),
    };
    let flag = |value: u64| (value <= 1).then_some(value == 1).context("expected 0 or 1");
    let list = text.trim().trim_matches(['[', ']']);
    let words: Vec<_> = if list.contains(',') {
        list.split(',').map(str::trim).collect()
    } else {
        list.split_whitespace().collect()
    };
    let values: Vec<_> = words.into_iter().map(number).collect::<Result<_, _>>()?;
    let measurement = match (vdaf, &values[..]) {
        (Vdaf::Count, &[value]) => Measurement::Count(flag(value)?),
        (Vdaf::Sum { .. }, &[value]) => Measurement::Sum(value),
        (Vdaf::Histogram { .. }, &[bucket]) => Measurement::Histogram(bucket.try_into()?),
        (Vdaf::SumVec { .. }, _) => Measurement::SumVec(values),
        (Vdaf::Multihot { .. }, _) => {
            Measurement::Multihot(values.into_iter().map(flag).collect::<Result<_, _>>()?)
        }
        _ => bail!("this task takes one number for each report"),
    };
    measurement.check(&vdaf)?;
    Ok(measurement)
}

#[cfg(test)]
mod tests {
    use super::*;

    const COUNTERS: Vdaf = Vdaf::SumVec { length: 3, max: 255, chunk_length: 4 };

    #[test]
    fn a_file_as_people_type_it_reads_like_a_clean_one() {
        let read = parse_lines(COUNTERS, "\u{feff}1,2,3\r\n\r\n[1, 2, 3]\r\n 1 2\t3 \r\n", "line").unwrap();
        assert_eq!(read, vec![Measurement::SumVec(vec![1, 2, 3]); 3]);
        assert_eq!(parse(Vdaf::Count, "TRUE").unwrap(), Measurement::Count(true));
    }

    #[test]
    fn a_bad_measurement_is_named_by_its_line() {
        for (bad, cause) in [("1,2,256", "max"), ("1,2", "entries"), ("1,,2,3", "whole"), ("1,-2,3", "whole")]
        {
            let error = parse_lines(COUNTERS, &format!("1,2,3\n\n{bad}"), "line").unwrap_err();
            let message = format!("{error:#}");
            assert!(message.starts_with("line 3: ") && message.contains(cause), "{message}");
        }
        assert!(parse(Vdaf::Count, "2").is_err());
    }
}
