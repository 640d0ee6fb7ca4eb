//! Where the measurements come from. They are read twice: once to check them all, and once to send them.

use std::{
    ffi::OsString,
    fs::{File, Metadata},
    io::{BufRead, BufReader, BufWriter, Cursor, Read, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow};
use client::Measurement;
use dap::{Reading, Vdaf};
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::{Deserialize, Serialize};

use super::{lines::Lines, measurement, steady::SteadyFile, value::Values};

/// The longest line. It leaves 10 bytes for each entry of the longest vector.
const MAX_LINE_BYTES: usize = 1 << 20;

/// Measurements, one a line.
pub(super) struct Input {
    /// What an error calls a line, before its number.
    place: String,
    text: Text,
    pub supply: Supply,
    /// How the lines are read, unless they are bare measurements.
    values: Option<Values>,
}

/// Where the measurements come from. [Old tickets' names](super::released) have a hash of it, so its JSON must not change.
#[derive(Serialize)]
pub(super) enum Supply {
    /// A regular file, by its absolute path.
    File(OsString),
    /// Standard input, or another pipe.
    Stream,
    Arguments(Vec<String>),
}

/// What tells some measurements, on their lines, from any others.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Digest {
    pub count: u64,
    pub last_line: u64,
    hash: String,
}

enum Text {
    /// A regular file, which may be larger than memory.
    File(SteadyFile),
    /// What cannot be read twice. It is not put in a temporary file, since measurements are private.
    Held(Arc<[u8]>),
}

impl Input {
    pub(super) fn of_arguments(arguments: &[String]) -> Self {
        let text = Text::Held(arguments.join("\n").into_bytes().into());
        Self { place: "measurement".into(), text, supply: Supply::Arguments(arguments.into()), values: None }
    }

    /// Opens a file, or standard input for `-`.
    pub(super) fn open(path: &Path) -> Result<Self> {
        let hold = |mut reader: Box<dyn Read>| {
            let mut bytes = Vec::new();
            reader.read_to_end(&mut bytes).map(|_| Text::Held(bytes.into()))
        };
        let text = match path.to_str() {
            Some("-") => hold(Box::new(std::io::stdin())),
            _ if path.metadata().is_ok_and(|file| has_true_length(&file)) => {
                File::open(path).and_then(SteadyFile::new).map(Text::File)
            }
            _ => File::open(path).and_then(|file| hold(Box::new(file))),
        };
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        let is_file = path != "-" && path.is_file();
        let supply = if is_file { Supply::File(std::path::absolute(path)?.into()) } else { Supply::Stream };
        Ok(Self { place: format!("{}, line", path.display()), text, supply, values: None })
    }

    pub(super) fn with_values(self, values: Option<Values>) -> Self {
        Self { values, ..self }
    }

    /// Checks the first measurements on the `selected` lines, up to `most`, and hashes them.
    pub(super) fn digest(&self, vdaf: &Vdaf, selected: &Lines, most: u64) -> Result<Digest> {
        let (mut hasher, mut count, mut last_line) = (BufWriter::new(blake3::Hasher::new()), 0, 0);
        for read in self.read(vdaf, selected).take(most as usize) {
            let (line, measurement) = read?;
            let mut add = |number: u64| hasher.write_all(&number.to_le_bytes());
            add(line)?;
            match measurement {
                Measurement::Count(flag) => add(flag.into()),
                Measurement::Sum(value) => add(value),
                Measurement::Histogram(bucket) => add(bucket as u64),
                Measurement::SumVec(values) => values.into_iter().try_for_each(add),
                Measurement::Multihot(flags) => flags.into_iter().map(u64::from).try_for_each(add),
                Measurement::Ping(readings) => readings.into_iter().try_for_each(|reading| match reading {
                    // The first number says how many follow.
                    Reading::Absent => add(0),
                    Reading::Bucket(bucket) => [1, bucket as u64].into_iter().try_for_each(&mut add),
                    Reading::Counts(counts) => {
                        [counts.len() as u64].into_iter().chain(counts).try_for_each(&mut add)
                    }
                }),
            }?;
            (count, last_line) = (count + 1, line);
        }
        Ok(Digest { count, last_line, hash: hasher.into_inner()?.finalize().to_string() })
    }

    /// The measurements on the `selected` lines, each with its line's number, from the start of the input.
    pub(super) fn read(
        &self,
        vdaf: &Vdaf,
        selected: &Lines,
    ) -> impl Iterator<Item = Result<(u64, Measurement)>> {
        let bytes: Box<dyn Read> = match &self.text {
            Text::File(file) => Box::new(file.reader()),
            Text::Held(bytes) => Box::new(Cursor::new(bytes)),
        };
        let decoder = DecodeReaderBytesBuilder::new()
            .encoding(Some(encoding_rs::UTF_8))
            .bom_override(true)
            .build(bytes);
        let lines = split_lines(BufReader::new(decoder));
        let decimal_mark = self.values.as_ref().and_then(Values::decimal_mark);
        let mut parser = measurement::Parser::new(vdaf.clone()).with_decimal_mark(decimal_mark);
        let mut is_first = !matches!(self.supply, Supply::Arguments(_));
        let mut lines = (1..).zip(lines).peekable();
        lines.next_if(|(_, line)| is_first && line.as_ref().is_ok_and(|line| parser.take_separator(line)));
        // A read that fails would fail for every later line too.
        let is_wanted = |(number, line): &(u64, Result<String>)| {
            selected.contains(*number) || line.as_ref().is_err_and(|error| error.is::<std::io::Error>())
        };
        lines.filter(is_wanted).filter_map(move |(number, line)| {
            let has_words = is_first && line.as_deref().is_ok_and(may_be_heading);
            let parse = |line: String| match &self.values {
                Some(values) => values.parse(&mut parser, &line),
                None => parser.parse(&line),
            };
            let mut parsed = line.and_then(parse).transpose()?;
            is_first = false;
            if has_words {
                let advice = format!("if this is a heading, leave it out with `--lines {}-`", number + 1);
                parsed = parsed.map_err(|error| anyhow!("{error:#}: {advice}"));
            }
            Some(parsed.map(|it| (number, it)).with_context(|| format!("{} {number}", self.place)))
        })
    }
}

/// Whether a line has words, and no cell that starts like a number.
fn may_be_heading(line: &str) -> bool {
    line.contains(char::is_alphabetic)
        && !line.trim_start().starts_with('{')
        && line.split([',', ';', '\t']).all(|cell| !cell.trim().starts_with(|c: char| c.is_ascii_digit()))
}

/// Whether this is a regular file that holds as much as it states. Those in /proc and /sys take up no blocks, and state
/// a page or nothing.
fn has_true_length(file: &Metadata) -> bool {
    file.is_file() && (file.blocks() > 0 || file.len() > 64 << 10)
}

/// The lines of `text`, in bounded memory. Spreadsheets on a Mac may end one with a carriage return alone.
fn split_lines(text: impl BufRead) -> impl Iterator<Item = Result<String>> {
    let mut bytes = text.bytes().peekable();
    std::iter::from_fn(move || {
        bytes.peek()?;
        let mut line = Vec::new();
        while let Some(byte) = bytes.next() {
            match byte {
                Err(error) => return Some(Err(error.into())),
                Ok(b'\n') => break,
                Ok(b'\r') => {
                    bytes.next_if(|next| matches!(next, Ok(b'\n')));
                    break;
                }
                Ok(byte) if line.len() <= MAX_LINE_BYTES => line.push(byte),
                Ok(_) => {}
            }
        }
        if line.len() > MAX_LINE_BYTES {
            return Some(Err(anyhow!("it is longer than 1 MB: write one measurement on each line")));
        }
        Some(String::from_utf8(line).map_err(Into::into))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const COUNTERS: &Vdaf = &Vdaf::SumVec { length: 3, max: 255, chunk_length: 4 };

    fn read(bytes: &[u8], lines: &str) -> Result<Vec<(u64, Measurement)>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        Input::open(file.path())?.read(COUNTERS, &lines.parse()?).collect()
    }

    #[test]
    fn a_file_as_people_type_it_reads_like_a_clean_one() {
        let typed = "\u{feff}1,2,3\r\n\r\n[1, 2, 3]\r\n 1 2\t3 \r\n1;2;3;\r\"1\",\"2\",\"3\"\r\n,,\r\n";
        let expected = [1, 3, 4, 5, 6].map(|line| (line, Measurement::SumVec(vec![1, 2, 3])));
        for bytes in [typed.into(), Vec::from_iter(typed.encode_utf16().flat_map(u16::to_le_bytes))] {
            assert_eq!(read(&bytes, "1-").unwrap(), expected);
        }
    }

    #[test]
    fn a_first_line_that_names_the_separator_is_heeded_even_if_it_is_left_out() {
        for text in ["sep=;\r\n1;2,0;3\r\n", "\u{feff}\"SEP=|\"\n1|2|3", "sep=,\n1,2,3", "sep=\t\n1\t2\t3"] {
            for lines in ["1-", "2-"] {
                assert_eq!(read(text.as_bytes(), lines).unwrap(), [(2, Measurement::SumVec(vec![1, 2, 3]))]);
            }
        }
        assert!(read(b"sep=;\n1,2,3", "1-").is_err() && read(b"1,2,3\nsep=;", "1-").is_err());
    }

    #[test]
    fn lines_that_end_in_a_carriage_return_are_read_one_at_a_time() {
        let mut text = Cursor::new(b"1,2,3\r".repeat(10_000));
        assert_eq!(split_lines(&mut text).next().unwrap().unwrap(), "1,2,3");
        assert!(text.position() < 100);
    }

    #[test]
    fn a_file_that_changes_after_its_check_gives_no_line_that_was_not_checked() {
        let (sum, all) = (&Vdaf::Sum { max: 1 << 31 }, "1-".parse().unwrap());
        let whole = "1234567890\n".repeat(100_000);
        let changes = [
            (&whole[..], &whole[..700_005]),
            (&whole[..], &whole.replace('0', "1")),
            (whole.trim_end(), &format!("{}0\n", whole.trim_end())),
        ];
        for (before, after) in changes {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, before).unwrap();
            let input = Input::open(file.path()).unwrap();
            assert_eq!(input.read(sum, &all).map(Result::unwrap).count(), 100_000);
            let mut again = input.read(sum, &all);
            again.next().unwrap().unwrap();
            std::fs::write(&file, after).unwrap();
            let odd = again.find(|read| !matches!(read, Ok((_, Measurement::Sum(1_234_567_890)))));
            assert!(matches!(odd, Some(Err(_))), "{odd:?}");
        }
    }

    #[test]
    fn half_a_line_of_utf_16_is_no_measurement() {
        let (sum, all) = (&Vdaf::Sum { max: 1 << 31 }, "1-".parse().unwrap());
        for spell in [u16::to_le_bytes, u16::to_be_bytes] {
            let whole = Vec::from_iter("\u{feff}1234\n1234\n1234\n".encode_utf16().flat_map(spell));
            // The file is cut at each byte of its second line, and the rest is written once it is open, or never.
            let grown = (13..=22).map(|cut| (cut, whole.len()));
            for (cut, later) in grown.chain((13..22).step_by(2).map(|cut| (cut, cut))) {
                let file = tempfile::NamedTempFile::new().unwrap();
                std::fs::write(&file, &whole[..cut]).unwrap();
                let input = Input::open(file.path()).unwrap();
                std::fs::write(&file, &whole[..later]).unwrap();
                match input.read(sum, &all).take(3).collect::<Result<Vec<_>>>() {
                    Ok(read) => assert_eq!(read, [1, 2].map(|line| (line, Measurement::Sum(1234))), "{cut}"),
                    Err(error) => assert!(![20, 22].contains(&cut), "{cut}: {error:#}"),
                }
            }
        }
    }

    #[test]
    fn a_file_that_states_no_length_is_read_whole() {
        let (input, all) = (Input::open("/proc/self/statm".as_ref()).unwrap(), "1-".parse().unwrap());
        let sizes = &Vdaf::SumVec { length: 7, max: u64::MAX >> 1, chunk_length: 4 };
        assert_eq!(input.read(sizes, &all).map(Result::unwrap).count(), 1);
    }

    #[test]
    fn a_heading_is_refused_with_the_option_that_leaves_it_out() {
        let text = b"\nok,slow,failed\n1,2,3\n";
        assert!(
            format!("{:#}", read(text, "1-").unwrap_err())
                .contains("heading, leave it out with `--lines 3-`")
        );
        assert_eq!(read(text, "3-").unwrap().len(), 1);
        assert!(!format!("{:#}", read(b"NaN,2,3", "1-").unwrap_err()).contains("heading"));
    }

    #[test]
    fn a_secret_file_is_not_quoted() {
        let secret = "Zm9vYmFyLXNlY3JldC10b2tlbg";
        for text in [secret.into(), format!("{{\"token\":\"{secret}\"}}"), format!("token = '{secret}'\tx y")]
        {
            let message = format!("{:#}", read(text.as_bytes(), "1-").unwrap_err());
            assert!(message.contains("line 1: ") && !message.contains(&secret[..8]), "{message}");
        }
    }

    #[test]
    fn a_long_line_gets_a_short_refusal() {
        for (bytes, cause) in
            [(2 * MAX_LINE_BYTES, "longer than 1 MB"), (MAX_LINE_BYTES, "not a whole number")]
        {
            let text = [&b"1,2,3\n"[..], &vec![b'x'; bytes], b"\n1,2,3"].concat();
            let message = format!("{:#}", read(&text, "1-").unwrap_err());
            assert!(message.contains("line 2: ") && message.contains(cause) && message.len() < 400);
            assert_eq!(read(&text, "1,3").unwrap().len(), 2);
        }
    }

    #[test]
    fn a_bad_measurement_is_named_by_its_line_unless_that_is_left_out() {
        let text = b"1,2,3\n\n1,2,256\n";
        assert!(format!("{:#}", read(text, "1-").unwrap_err()).contains(", line 3: "));
        assert_eq!(read(text, "1-2").unwrap().len(), 1);
    }
}
