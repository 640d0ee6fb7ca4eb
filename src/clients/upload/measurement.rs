//! Parsing one line into a measurement, as people and spreadsheets write them.
//!
//! A report cannot be taken back, and nobody can look at it later. So a line that has two readings is refused.

use anyhow::{Context, Result, bail, ensure};
use client::Measurement;
use csv_core::{ReadFieldResult, Reader, ReaderBuilder};
use dap::Vdaf;

/// Parses the lines of one task.
pub(super) struct Parser {
    vdaf: Vdaf,
    /// One for each separator that a line may have. A line has one kind, so that the decimal comma in `1,5;2` splits nothing.
    readers: Vec<(char, Reader)>,
    decimal_mark: Option<char>,
}

fn reader(separator: u8) -> (char, Reader) {
    (separator.into(), ReaderBuilder::new().delimiter(separator).build())
}

impl Parser {
    pub(super) fn new(vdaf: Vdaf) -> Self {
        Self { vdaf, readers: [b';', b',', b'\t'].map(reader).into(), decimal_mark: None }
    }

    /// Goes by the decimal mark that the user has named. It is no separator, unless the file says so.
    pub(super) fn with_decimal_mark(mut self, decimal_mark: Option<char>) -> Self {
        self.readers.retain(|&(mark, _)| Some(mark) != decimal_mark);
        Self { decimal_mark, ..self }
    }

    /// Heeds a file's first line if it names the separator, as `sep=;` does for Excel. Returns whether it does.
    pub(super) fn take_separator(&mut self, line: &str) -> bool {
        let line = line.trim_matches(['"', ' ']).to_ascii_lowercase();
        let &[b's', b'e', b'p', b'=', mark @ (b';' | b',' | b'\t' | b'|')] = line.as_bytes() else {
            return false;
        };
        self.readers = vec![reader(mark)];
        true
    }

    /// Which reader splits `line`: that of the first kind of separator that stands outside quotes. Between tabs, commas
    /// that all stand between digits are parts of numbers.
    fn kind(&self, line: &str) -> Option<usize> {
        let is_used = |mark: char| line.split('"').step_by(2).any(|unquoted| unquoted.contains(mark));
        let is_in_number = |it: &[u8]| it[1] != b',' || it[0].is_ascii_digit() && it[2].is_ascii_digit();
        let has_tabs =
            self.readers.len() > 1 && is_used('\t') && line.as_bytes().windows(3).all(is_in_number);
        self.readers.iter().position(|&(mark, _)| is_used(mark) && !(mark == ',' && has_tabs))
    }

    /// The measurement on `line`, or `None` if it has only empty cells.
    pub(super) fn parse(&mut self, line: &str) -> Result<Option<Measurement>> {
        let values = self.values(line)?;
        let flag = |value: u64| (value <= 1).then_some(value == 1).context("expected 0 or 1");
        let measurement = match (&self.vdaf, &values[..]) {
            (_, []) => return Ok(None),
            (Vdaf::Count, &[value]) => Measurement::Count(flag(value)?),
            (Vdaf::Sum { .. }, &[value]) => Measurement::Sum(value),
            (Vdaf::Histogram { .. }, &[bucket]) => Measurement::Histogram(bucket.try_into()?),
            (Vdaf::SumVec { .. } | Vdaf::L1BoundSum { .. } | Vdaf::MultiproofSumVec { .. }, _) => {
                Measurement::SumVec(values)
            }
            (Vdaf::Multihot { .. }, _) => {
                Measurement::Multihot(values.into_iter().map(flag).collect::<Result<_, _>>()?)
            }
            _ => {
                bail!(
                    "this task takes one number for each report, with no separator in it, and not {}",
                    shown(line)
                )
            }
        };
        measurement.check(&self.vdaf)?;
        Ok(Some(measurement))
    }

    /// The cells of a line that may hold any text.
    pub(super) fn texts(&mut self, line: &str) -> Result<Vec<String>> {
        let kind = self.kind(line).unwrap_or(0);
        cells(&mut self.readers[kind].1, line)
    }

    pub(super) fn values(&mut self, line: &str) -> Result<Vec<u64>> {
        // A line that is one quoted cell holds the whole measurement.
        let line = line.trim();
        let cell = line.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        let list = cell.filter(|cell| !cell.contains('"')).unwrap_or(line);
        let list = match list.strip_prefix('[') {
            Some(rest) => rest
                .strip_suffix(']')
                .context("its [ is not closed at its end: it may have been cut short")?,
            None => list,
        };
        let decimal_mark = self.decimal_mark;
        let number = |cell: &str| marked_number(cell, decimal_mark);
        let Some((separator, reader)) = self.kind(list).map(|kind| &mut self.readers[kind]) else {
            return list.split_ascii_whitespace().map(number).collect();
        };
        let cells = cells(reader, list)?;
        let mut values = Vec::with_capacity(cells.len());
        for (place, cell) in cells.iter().enumerate() {
            if *separator == '\t' && cell.trim().contains(' ') {
                let mut words = cell.split_ascii_whitespace();
                ensure!(
                    !words.clone().skip(1).any(is_thousands),
                    "{} may be one number or several",
                    shown(cell)
                );
                words.try_for_each(|word| number(word).map(|value| values.push(value)))?;
            } else {
                let is_spaced = || cells.iter().any(|cell| cell.starts_with(' '));
                ensure!(
                    !(*separator == ',' && place > 0 && is_thousands(cell) && is_spaced()),
                    "the comma before {cell} may separate thousands, since other commas have a space after them"
                );
                values.push(number(cell)?);
            }
        }
        Ok(values)
    }
}

/// The cells of one line of CSV, without any empty ones at its end.
fn cells(reader: &mut Reader, line: &str) -> Result<Vec<String>> {
    reader.reset();
    // Only inside quotes does the reader take a line break for text, and ask for more.
    let line = format!("{line}\n");
    let mut cells = Vec::new();
    let (mut rest, mut cell, mut filled) = (line.as_bytes(), vec![0; line.len() + 1], 0);
    loop {
        let (result, read, written) = reader.read_field(rest, &mut cell[filled..]);
        (rest, filled) = (&rest[read..], filled + written);
        match result {
            ReadFieldResult::Field { record_end } => {
                cells.push(String::from_utf8_lossy(&cell[..std::mem::take(&mut filled)]).into_owned());
                if record_end {
                    break;
                }
            }
            _ if filled > 0 => bail!("its last quote is not closed: it may have been cut short"),
            _ => break,
        }
    }
    while cells.pop_if(|cell| cell.trim().is_empty()).is_some() {}
    Ok(cells)
}

/// How a message names a part of a line. Only what is short and like a number is quoted, since a file of keys or
/// tokens may have been given by mistake.
pub(super) fn shown(text: &str) -> String {
    let is_numeric =
        text.len() < 16 && !text.contains(|c: char| c.is_alphabetic() && !matches!(c, 'e' | 'E'));
    if is_numeric { format!("{text:?}") } else { "its text".into() }
}

/// Whether `word` could follow a separator of thousands.
fn is_thousands(word: &str) -> bool {
    word.len() == 3 && word.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether `number` is like `1.200`.
pub(super) fn may_have_thousands_point(number: &str) -> bool {
    let parts = number.trim_start_matches(['-', '+']).split_once('.');
    parts.is_some_and(|(whole, fraction)| {
        is_thousands(fraction) && (1..=3).contains(&whole.len()) && whole != "0"
    })
}

/// The number in one cell, with a point for its comma if that cannot separate thousands: in `0,5`, but not in `1,200`.
pub(super) fn with_point(number: &str) -> String {
    let pointed = number.replacen(',', ".", 1);
    if may_have_thousands_point(&pointed) { number.into() } else { pointed }
}

/// A [`number`], which may also be like `12,000` if that has the decimal mark that the user has named.
pub(super) fn marked_number(cell: &str, decimal_mark: Option<char>) -> Result<u64> {
    let parts = decimal_mark.and_then(|mark| cell.trim().split_once(mark));
    let whole = parts.filter(|&(_, fraction)| fraction == "000").and_then(|(whole, _)| whole.parse().ok());
    whole.map_or_else(|| number(cell), Ok)
}

/// A whole number, which may be written as `1200`, `1_200`, `1200.0` or `1.200e+03`, or a truth value.
pub(super) fn number(cell: &str) -> Result<u64> {
    if let Ok(value) = cell.parse() {
        return Ok(value);
    }
    let word = cell.trim();
    let word = word.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(word);
    let text = with_point(&word.to_ascii_lowercase().replace('_', ""));
    if let Ok(flag) = text.parse::<bool>() {
        return Ok(flag.into());
    }
    let not_whole = || format!("{} is not a whole number from 0 up, with no separator in it", shown(word));
    let (mantissa, exponent) = text.split_once('e').unwrap_or((&text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let exponent: usize = exponent.parse().ok().with_context(not_whole)?;
    whole.parse::<u64>().ok().with_context(not_whole)?;
    let (moved, rest) = fraction
        .split_at_checked(exponent)
        .with_context(|| format!("{} may have been rounded: write all of its digits", shown(word)))?;
    ensure!(
        !may_have_thousands_point(&text),
        "the point in {word:?} may separate thousands: write the number without it"
    );
    ensure!(rest.bytes().all(|byte| byte == b'0'), not_whole());
    format!("{whole}{moved}").parse().ok().with_context(not_whole)
}

#[cfg(test)]
mod tests {
    use super::*;

    const COUNTERS: Vdaf = Vdaf::SumVec { length: 3, max: 4095, chunk_length: 4 };

    #[test]
    fn whole_numbers_are_read_however_they_are_spelled() {
        let lines = [
            "1200,0,1",
            "1200.0,0.000,1.00",
            "1.200000e+03 0.0e+00 1.000e+00",
            "1_200\tFALSE\ttrue\t\t",
            "\"1200,0,1\"",
            "1200,000;0,000;1,0",
            "1200,0\t0,0\t1,00",
            "\"1200,0\",\"0,0\",1",
            "\"[1200, 0, 1]\"",
            "\"1200\", \"0\", \"1\",",
        ];
        for line in lines {
            let parsed = Parser::new(COUNTERS).parse(line).unwrap();
            assert_eq!(parsed, Some(Measurement::SumVec(vec![1200, 0, 1])), "{line}");
        }
    }

    #[test]
    fn a_line_that_is_wrong_or_has_two_readings_is_refused_with_its_cause() {
        for (bad, cause) in [
            ("1,2,4096", "max"),
            ("1,2", "entries"),
            ("[1, 2, 3", "cut short"),
            ("\"1\",\"2\",\"3", "cut short"),
            ("1, 2, 3]", "whole"),
            ("1,,2,3", "whole"),
            ("1\t\t2\t3", "whole"),
            ("1,-2,3", "\"-2\""),
            ("1,2.5,3", "\"2.5\""),
            ("1,5;2", "\"1,5\""),
            ("\"1,200\",3,", "\"1,200\""),
            ("1,200, 3", "thousands"),
            ("1 200\t3", "one number or several"),
            ("1\u{a0}200 3", "whole"),
            ("1.000;2;3", "thousands"),
            ("1,000;2;3", "\"1,000\""),
            ("1.000,0;2;3", "whole"),
            ("1.2E+03,2,3", "rounded"),
        ] {
            let message = format!("{:#}", Parser::new(COUNTERS).parse(bad).unwrap_err());
            assert!(message.contains(cause), "{bad}: {message}");
        }
        assert!(Parser::new(Vdaf::Count).parse("2").is_err());
        assert!(Parser::new(Vdaf::Sum { max: 4095 }).parse("\"1,200\"").is_err());
    }
}
