//! Parsing measurements, as people and spreadsheets write them.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use client::Measurement;
use dap::Vdaf;

/// Reads a file, or standard input for `-`.
pub(super) fn read(vdaf: Vdaf, path: &Path) -> anyhow::Result<Vec<Measurement>> {
    let mut bytes = Vec::new();
    let read = match path.to_str() {
        Some("-") => std::io::copy(&mut std::io::stdin(), &mut bytes),
        _ => std::fs::File::open(path).and_then(|mut file| std::io::copy(&mut file, &mut bytes)),
    };
    read.with_context(|| format!("cannot read {}", path.display()))?;
    parse_lines(vdaf, &encoding_rs::UTF_8.decode(&bytes).0, &format!("{}, line", path.display()))
}

/// Reads all lines before anything is sent, so that a slip does not leave half a file uploaded.
pub(super) fn parse_lines(vdaf: Vdaf, text: &str, place: &str) -> anyhow::Result<Vec<Measurement>> {
    let lines = (1..).zip(text.lines()).filter(|(_, line)| !entries(line).is_empty());
    let parsed = lines.map(|(number, line)| parse(vdaf, line).with_context(|| format!("{place} {number}")));
    let measurements: Vec<_> = parsed.collect::<Result<_, _>>()?;
    ensure!(!measurements.is_empty(), "there is no measurement to upload");
    Ok(measurements)
}

/// Splits a line into its numbers. A line has one kind of separator, so that the decimal comma in `1,5;2`
/// splits nothing.
fn entries(line: &str) -> Vec<&str> {
    let list = line.trim().trim_matches(['[', ']']);
    let words: Vec<_> = match [';', ','].into_iter().find(|&mark| list.contains(mark)) {
        Some(separator) => list.split(separator).collect(),
        None => list.split_whitespace().collect(),
    };
    let mut words: Vec<_> = words.into_iter().map(|word| word.trim().trim_matches('"')).collect();
    while words.pop_if(|word| word.is_empty()).is_some() {}
    words
}

fn parse(vdaf: Vdaf, line: &str) -> anyhow::Result<Measurement> {
    let number = |word: &str| match word.to_ascii_lowercase().as_str() {
        "false" => Ok(0),
        "true" => Ok(1),
        digits => {
            let value = digits.replace('_', "").parse::<u64>().ok();
            value.with_context(|| format!("{word:?} is not a whole number from 0 up"))
        }
    };
    let flag = |value: u64| (value <= 1).then_some(value == 1).context("expected 0 or 1");
    let values: Vec<_> = entries(line).into_iter().map(number).collect::<Result<_, _>>()?;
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
        let typed = "\u{feff}1,2,3\r\n\r\n[1, 2, 3]\r\n 1 2\t3 \r\n1;2;3;\r\n\"1\",\"2\",\"3\"\r\n,,\r\n";
        for bytes in [typed.into(), Vec::from_iter(typed.encode_utf16().flat_map(u16::to_le_bytes))] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, bytes).unwrap();
            assert_eq!(read(COUNTERS, file.path()).unwrap(), vec![Measurement::SumVec(vec![1, 2, 3]); 5]);
        }
        assert_eq!(parse(Vdaf::Count, "TRUE").unwrap(), Measurement::Count(true));
    }

    #[test]
    fn a_bad_measurement_is_named_by_its_line() {
        for (bad, cause) in [
            ("1,2,256", "max"),
            ("1,2", "entries"),
            ("1,,2,3", "whole"),
            ("1,-2,3", "\"-2\""),
            ("1,5;2", "\"1,5\""),
        ] {
            let error = parse_lines(COUNTERS, &format!("1,2,3\n\n{bad}"), "line").unwrap_err();
            let message = format!("{error:#}");
            assert!(message.starts_with("line 3: ") && message.contains(cause), "{message}");
        }
        assert!(parse(Vdaf::Count, "2").is_err());
    }
}
