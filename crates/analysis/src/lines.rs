//! Reads the JSON lines of any release's collectors into one form.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufRead, BufReader, Read},
    ops::Range,
    path::{Path, PathBuf},
};

use client::follow::Gap;
use dap::{SliceName, TaskId};
use serde::Deserialize;

use crate::{Error, Labels, refuse};

/// Far more than the longest batch takes, with 10,000 totals and their labels.
const MAX_LINE_BYTES: u64 = 64 << 20;

/// A batch, or buckets that a follower has skipped.
pub(crate) struct Line<'t> {
    pub name: SliceName,
    /// Before release 0.9.0, only `collect --all` wrote it.
    pub id: Option<TaskId>,
    text: &'t [u8],
    fields: Fields,
}

/// What is read of a [`Row`](client::metric::Row).
#[derive(Deserialize)]
struct Fields {
    task: String,
    version: Option<u32>,
    #[serde(default)]
    public_by: Labels,
    task_id: Option<TaskId>,
    batch: Option<u32>,
    start: Option<u64>,
    end: Option<u64>,
    skipped: Option<Gap>,
    count: Option<u64>,
    #[serde(default)]
    totals: Vec<i128>,
    reports_start: Option<u64>,
    reports_end: Option<u64>,
    incomplete: Option<bool>,
}

/// What became of a line's place, which is its seconds, or its number if the task has a `batch_size`.
pub(crate) enum Outcome<'l> {
    Skipped(Gap),
    Batch {
        /// The seconds that were collected.
        time: Range<u64>,
        /// Those that had reports. Release 0.7.0 wrote neither these nor the mark.
        reports: Option<Range<u64>>,
        incomplete: Option<bool>,
        count: u64,
        totals: &'l [i128],
    },
}

/// All that a line shows of its task's parameters, by which one without an ID is told from another task's.
#[derive(Deserialize, PartialEq)]
pub(crate) struct Traits {
    unit: Option<String>,
    noise_stddev: Option<f32>,
    metric: Option<String>,
    label: Option<String>,
    #[serde(default)]
    by: Labels,
    #[serde(default, alias = "groups")]
    cells: Vec<Self>,
}

impl<'t> Line<'t> {
    pub(crate) fn parse(text: &'t [u8]) -> Result<Self, Error> {
        let mut fields: Fields = parse(text)?;
        let (name, labels) = (std::mem::take(&mut fields.task), std::mem::take(&mut fields.public_by));
        let name = match fields.version {
            // Release 0.7.0 wrote a name whole, even one that is now read as a slice's.
            None if labels.is_empty() => SliceName::of(&name),
            version => SliceName { name, version: version.unwrap_or(1), labels },
        };
        Ok(Self { name, id: fields.task_id, text, fields })
    }

    pub(crate) fn traits(&self) -> Result<Traits, Error> {
        parse(self.text)
    }

    pub(crate) fn is_numbered(&self) -> bool {
        self.fields.batch.is_some()
    }

    /// Its place, and what became of that.
    pub(crate) fn outcome(&self) -> Result<(Range<u64>, Outcome<'_>), Error> {
        let Fields { batch, start, end, skipped, count, reports_start, reports_end, incomplete, .. } =
            self.fields;
        let time = start.zip(end).map(|(start, end)| start..end).filter(|it| !it.is_empty());
        let reports = reports_start.zip(reports_end).map(|(start, end)| start..end);
        let place = batch.map(u64::from).map(|number| number..number + 1).or(time.clone());
        match (place, skipped, time.zip(count)) {
            (Some(place), Some(gap), _) => Ok((place, Outcome::Skipped(gap))),
            _ if reports.as_ref().is_some_and(Range::is_empty) => refuse("its reports end before they begin"),
            (Some(place), None, Some((time, count))) => {
                Ok((place, Outcome::Batch { time, reports, incomplete, count, totals: &self.fields.totals }))
            }
            _ => refuse("a batch needs a start, a later end and a count"),
        }
    }
}

/// Gives `take` each line of a file, or of a folder's `*.jsonl`.
pub(crate) fn read(path: &Path, take: &mut impl FnMut(Line<'_>) -> Result<(), Error>) -> Result<(), Error> {
    let failed = |error: io::Error| Error(format!("{}: {error}", path.display()));
    if path.is_dir() {
        let paths: io::Result<BTreeSet<_>> =
            fs::read_dir(path).map_err(failed)?.map(|it| Ok(it?.path())).collect();
        let is_saved = |path: &&PathBuf| path.extension().is_some_and(|it| it == "jsonl") && !path.is_dir();
        return paths.map_err(failed)?.iter().filter(is_saved).try_for_each(|path| read(path, take));
    }
    let (mut file, mut line) = (BufReader::new(File::open(path).map_err(failed)?), Vec::new());
    for number in 1u64.. {
        line.clear();
        if file.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line).map_err(failed)? == 0 {
            break;
        }
        let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line).trim_ascii();
        if !text.is_empty() {
            let taken = Line::parse(text).and_then(&mut *take);
            taken.map_err(|cause| Error(format!("{}, line {number}: {cause}", path.display())))?;
        }
    }
    Ok(())
}

fn parse<'t, T: Deserialize<'t>>(text: &'t [u8]) -> Result<T, Error> {
    serde_json::from_slice(text)
        .or_else(|error| refuse(format!("not a batch in JSON, as `collect --json` writes: {error}")))
}
