//! Parsing one line for a task that has a meaning: a value, and then a label for each dimension that `--by` leaves open.

use admin::setup::task_name::composed;
use anyhow::{Context, Result, anyhow, bail, ensure};
use client::{
    Measurement,
    metric::{self, Metric, Value},
};
use dap::{Task, Vdaf};

use super::measurement::{Parser, marked_number, may_have_thousands_point, number, shown, with_point};

/// The options that say how values are written.
#[derive(Clone, Default, clap::Args)]
pub(super) struct Notation {
    /// Every value's label in one of the task's dimensions; any others follow the value, as in 850,branch=control
    #[arg(long, value_name = "NAME=LABEL")]
    by: Vec<String>,
    /// Read 1.250 as a fraction, and do not suspect its point of separating thousands
    #[arg(long)]
    decimal_point: bool,
    /// Read 850,5 and 1,250 as fractions, and take no comma for a separator
    #[arg(long, conflicts_with = "decimal_point")]
    decimal_comma: bool,
    /// Take measurements of the task's vdaf, such as the number of a bucket, in place of values
    #[arg(long, conflicts_with_all = ["by", "decimal_point", "decimal_comma"])]
    raw: bool,
}

/// Reads the values of one task.
pub(super) struct Values {
    task: Task,
    notation: Notation,
}

impl Notation {
    /// How to read the task's lines, unless they hold bare measurements.
    pub(super) fn of(&self, task: &Task) -> Result<Option<Values>> {
        if self.raw || task.options.meaning.is_none() && self.by.is_empty() {
            ensure!(
                !self.decimal_comma,
                "--decimal-comma is for a task that has a meaning: this one takes whole numbers"
            );
            return Ok(None);
        }
        ensure!(
            !self.decimal_comma || !task.is_ping(),
            "--decimal-comma is not for a ping: numbers in JSON have a point"
        );
        let notation = Self { by: self.by.iter().map(|text| composed(text)).collect(), ..*self };
        let by = notation.labels()?;
        Metric::of(task).and_then(|metric| metric.check_labels(&by)).context("--by")?;
        Ok(Some(Values { task: task.clone(), notation }))
    }

    fn labels(&self) -> Result<Vec<(&str, &str)>> {
        self.by
            .iter()
            .map(|text| named(text).context("--by takes NAME=LABEL, such as branch=control"))
            .collect()
    }
}

fn named(text: &str) -> Option<(&str, &str)> {
    text.split_once('=').map(|(name, label)| (name.trim(), label.trim()))
}

impl Values {
    /// The decimal mark, if the user has named it.
    pub(super) fn decimal_mark(&self) -> Option<char> {
        self.notation.decimal_comma.then_some(',').or(self.notation.decimal_point.then_some('.'))
    }

    /// The measurement on `line`, or `None` if it has only empty cells.
    pub(super) fn parse(&self, parser: &mut Parser, line: &str) -> Result<Option<Measurement>> {
        let accented = (!line.is_ascii()).then(|| composed(line));
        let (metric, line) = (Metric::of(&self.task)?, accented.as_deref().unwrap_or(line).trim());
        let meaning = metric.meaning();
        if meaning.is_ping() {
            return ping(metric, line);
        }
        let mut by = self.notation.labels()?;
        let (given, open) = (by.len(), meaning.by.len() - by.len());
        let has_labels = !meaning.labels.is_empty();
        let is_label = has_labels && matches!(self.task.vdaf, Vdaf::Histogram { .. });
        let width = if has_labels && !is_label { meaning.labels.len() } else { 1 };
        if open == 0 && width > 1 {
            let numbers = Some(parser.values(line)?).filter(|numbers| !numbers.is_empty());
            return Ok(numbers.map(|numbers| metric.measurement(&numbers[..], &by)).transpose()?);
        }
        // A label that has its line to itself needs no quotes, whatever it holds.
        if is_label
            && open == 0
            && let Ok(measurement) = metric.measurement(line, &by)
        {
            return Ok(Some(measurement));
        }
        let mut cells = parser.texts(line)?;
        if cells.is_empty() {
            return Ok(None);
        } else if cells.len() == 1 && open > 0 {
            cells = cells[0].split_ascii_whitespace().map(String::from).collect();
        }
        ensure!(
            cells.len() <= width + open,
            "it has {} cells, where the task takes {width} for the value and {open} for dimensions; write a number with \
             no separator of thousands, and give --decimal-comma if it has one",
            cells.len()
        );
        let (value, labels) = cells.split_at(width.min(cells.len()));
        for label in labels {
            by.push(dimension_of(metric, &by[..given], label.trim())?);
        }
        let (first, unit) = (value[0].trim(), meaning.unit.as_deref());
        let numbers = value.iter().map(|cell| marked_number(without_unit(cell, unit), self.decimal_mark()));
        let value = match () {
            () if is_label => Value::Label(first),
            () if meaning.rate => Value::Flag(flag(first)?),
            () if meaning.buckets.is_empty() => Value::Numbers(&numbers.collect::<Result<Vec<_>>>()?),
            () => Value::Number(self.real(first, unit)?),
        };
        Ok(Some(metric.measurement(value, &by)?))
    }

    /// A number that may have a sign and a fraction, and the task's own unit.
    fn real(&self, cell: &str, unit: Option<&str>) -> Result<f64> {
        let text = without_unit(cell, unit);
        let Notation { decimal_point, decimal_comma, .. } = self.notation;
        let plain = text.replace('_', "");
        let pointed = if decimal_comma { plain.replacen(',', ".", 1) } else { with_point(&plain) };
        let value = pointed.parse().ok().with_context(|| {
            let unit = unit.map(|unit| format!(" of {unit}")).unwrap_or_default();
            let advice = if may_have_thousands_point(&plain.replacen(',', ".", 1)) {
                ": its comma may separate thousands, so leave it out, or give --decimal-comma"
            } else {
                ", with no separator but a decimal point or comma"
            };
            format!("{} is not a number{unit}{advice}", shown(text))
        })?;
        ensure!(
            decimal_point || !may_have_thousands_point(text),
            "the point in {text:?} may separate thousands: write the number without it{}",
            if decimal_comma { "" } else { ", or give --decimal-point" }
        );
        Ok(value)
    }
}

/// The measurement of a ping, whose line is an object of JSON.
fn ping(metric: Metric<'_>, line: &str) -> Result<Option<Measurement>> {
    if line.is_empty() {
        return Ok(None);
    }
    let example = format!("{{{:?}: ...}}", metric.meaning().metrics[0].name);
    ensure!(
        line.starts_with('{'),
        "the task is a ping, so each line is one object of JSON, such as {example}"
    );
    let values: metric::Values = serde_json::from_str(line).map_err(|error| match error.is_eof() {
        true => anyhow!("its object is not closed: write each ping on one line"),
        false => anyhow!(
            "it is not a ping in JSON: {}",
            error.to_string().replace("at line 1 column", "at column")
        ),
    })?;
    Ok(Some(metric.measurement(&values, &[])?))
}

/// A unit that starts like a number is left on, since it could be part of the value.
fn without_unit<'a>(cell: &'a str, unit: Option<&str>) -> &'a str {
    let unit = unit.filter(|unit| !unit.starts_with(|c: char| c.is_ascii_digit() || c == '.'));
    unit.and_then(|unit| cell.trim_end().strip_suffix(unit)).unwrap_or(cell).trim_end()
}

/// The dimension and the label in `cell`. It needs no name if just one of those that were not `given` has the label.
fn dimension_of<'a>(metric: Metric<'a>, given: &[(&str, &str)], cell: &'a str) -> Result<(&'a str, &'a str)> {
    let dimensions = &metric.meaning().by;
    let open = dimensions.iter().filter(|(name, _)| given.iter().all(|(other, _)| other != name));
    let mut having = open.clone().filter(|(_, labels)| labels.iter().any(|it| it.eq_ignore_ascii_case(cell)));
    match (having.next(), having.next(), named(cell)) {
        (Some((name, _)), None, _) => Ok((name, cell)),
        (Some((one, _)), Some((other, _)), _) => {
            bail!("both {one} and {other} have one of its labels: write NAME=LABEL")
        }
        (None, _, Some(named)) => Ok(named),
        (None, _, None) => {
            let causes =
                open.filter_map(|(name, _)| Some(metric.check_labels(&[(name, cell)]).err()?.to_string()));
            bail!(Vec::from_iter(causes).join("; or "))
        }
    }
}

fn flag(cell: &str) -> Result<bool> {
    match &*cell.to_ascii_lowercase() {
        "yes" => Ok(true),
        "no" => Ok(false),
        other => {
            number(other).ok().filter(|&it| it <= 1).map(|it| it == 1).context("the task takes true or false")
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn parse(meaning: &serde_json::Value, by: &[&str], line: &str) -> Result<Option<Measurement>> {
        parse_as(
            Notation { by: by.iter().map(|&text| text.into()).collect(), ..Notation::default() },
            meaning,
            line,
        )
    }

    fn parse_as(notation: Notation, meaning: &serde_json::Value, line: &str) -> Result<Option<Measurement>> {
        let vdaf = serde_json::from_value::<dap::Meaning>(meaning.clone())?.vdaf(dap::Draft::V18, |_| 2);
        let task = json!({
            "id": dap::TaskId([1; 32]), "name": "t", "draft": 18, "vdaf": vdaf, "leader_url": "https://l/",
            "helper_url": "https://h/", "time_precision_secs": 3600, "min_batch_size": 1, "meaning": meaning,
        });
        let values = notation.of(&serde_json::from_value(task)?)?.unwrap();
        values.parse(&mut Parser::new(vdaf).with_decimal_mark(values.decimal_mark()), line)
    }

    fn timing() -> serde_json::Value {
        json!({"buckets": [100, 1000], "unit": "ms", "by": {"arm": ["a", "b", "other"], "os": ["x; y", "other"]}})
    }

    #[test]
    fn a_value_and_its_labels_are_read_however_they_are_spelled() {
        for (by, line) in [
            (&["arm=b", "os=x; y"][..], "850"),
            (&["arm=b", "os=x; y"], " 850.5 ms,,"),
            (&["arm=b", "os=x; y"], "\"8.5e2\""),
            (&["arm=b", "os=x; y"], "\"850,5\""),
            (&["os=x; y"], "850,25;b"),
            (&["os=x; y"], "850,5\tb"),
            (&["os=x; y"], "850ms b"),
            (&["os=x; y"], "1_000\tarm = B"),
            (&[], "850,\"x; y\",b"),
            (&[], "\"850\";\"arm=b\";\"os=x; y\";"),
        ] {
            assert!(parse(&timing(), by, line).unwrap() == Some(Measurement::Histogram(7)), "{line}");
        }
        assert!(parse(&timing(), &[], " ,, ").unwrap().is_none());
        for line in ["slow, at a cafe\u{301}", "\"Slow, at a Café\","] {
            let read = parse(&json!({"labels": ["ok", "slow, at a café"]}), &[], line).unwrap();
            assert!(read == Some(Measurement::Histogram(1)), "{line}");
        }
        for line in ["850", "850ms", "850 ms ,"] {
            let read = parse(&json!({"mean": {"max": 900}, "unit": "ms"}), &[], line).unwrap();
            assert!(read == Some(Measurement::Sum(850)), "{line}");
        }
        assert!(parse(&json!({"mean": {"max": 900}, "unit": "ms"}), &[], "ms").is_err());
        let counters = json!({"labels": ["dns", "tls"], "mean": {"max": 9}, "by": {"arm": ["a", "b"]}});
        for (by, line) in [(&["arm=b"][..], "[1, 2]"), (&[], "1,2,b")] {
            assert!(parse(&counters, by, line).unwrap() == Some(Measurement::SumVec(vec![0, 0, 0, 1, 2, 9])));
        }
    }

    #[test]
    fn zeros_after_a_named_decimal_mark_leave_a_number_whole() {
        let mean = json!({"mean": {"max": 20_000}});
        for (decimal_comma, line, read) in [
            (true, "12,000", Some(12)),
            (true, "12,500", None),
            (true, "12.000", None),
            (true, "1.200,000", None),
            (false, "12.000", Some(12)),
            (false, "\"12,000\"", None),
        ] {
            let notation = Notation { decimal_comma, decimal_point: !decimal_comma, ..Notation::default() };
            assert!(parse_as(notation, &mean, line).ok().flatten() == read.map(Measurement::Sum), "{line}");
        }
        let notation = Notation { decimal_comma: true, ..Notation::default() };
        let read =
            parse_as(notation, &json!({"mean": {"max": 20_000}, "labels": ["a", "b"]}), "12,000;3,000");
        assert!(read.unwrap() == Some(Measurement::SumVec(vec![12, 3])));
    }

    #[test]
    fn a_decimal_comma_is_refused_where_it_would_be_read_as_a_separator() {
        let notation = Notation { decimal_comma: true, ..Notation::default() };
        assert!(notation.of(&super::super::state::tests::task()).is_err());
    }

    #[test]
    fn a_value_that_is_wrong_or_has_two_readings_is_refused_with_its_cause() {
        let both = &["arm=a", "os=other"][..];
        for (by, line, cause) in [
            (both, "1,200", "2 cells"),
            (both, "0,5", "--decimal-comma"),
            (both, "\"1,200\"", "--decimal-comma"),
            (both, "1.200,5;", "not a number"),
            (both, "1 200", "not a number"),
            (both, "1.200", "--decimal-point"),
            (both, "2s", "not a number of ms"),
            (both, "NaN", "finite"),
            (both, "-3", "below 0"),
            (both, "850,b", "2 cells"),
            (&["os=other"], "1,200", "unknown arm"),
            (&["os=other"], "850", "no arm is given"),
            (&["os=other"], ",a", "not a number"),
            (&[], "850,other,other", "NAME=LABEL"),
            (&["arm"], "850", "NAME=LABEL"),
            (&["arm=c"], "850", "--by: unknown arm"),
        ] {
            let message = format!("{:#}", parse(&timing(), by, line).unwrap_err());
            assert!(message.contains(cause), "{line}: {message}");
        }
    }
}
