//! Reads saved batches, and adds up the bare totals of those that belong together. Memory grows with the answer, and by a few
//! words for each batch.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::{self, BufRead, BufReader, Read},
    ops::Range,
    path::Path,
};

use client::{Batch, Bucket, Interval, PublicFile, Slice, follow::Gap, metric::Metric};
use dap::{SliceName, TaskId};
use serde::Deserialize;

use crate::{
    Error, Labels, Question, VERSION,
    coverage::{Coverage, Extent, Novelty, hull, overlap},
    date, list, refuse,
};

/// Far more than the longest batch takes, with 10,000 totals and their labels.
const MAX_LINE_BYTES: u64 = 64 << 20;
/// More than a task with a meaning can reach, and so little that no sum overflows.
const MAX_TOTAL: u128 = 1 << 80;

/// What is read of a [`Row`](client::metric::Row).
#[derive(Deserialize)]
struct Line {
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

/// What shows whether a line without a task's ID has the task's meaning.
#[derive(Deserialize, PartialEq)]
struct Names {
    #[serde(default)]
    groups: Vec<GroupNames>,
}

#[derive(Deserialize, PartialEq)]
struct GroupNames {
    metric: Option<String>,
    #[serde(default)]
    by: Labels,
    cells: Vec<CellName>,
}

#[derive(Deserialize, PartialEq)]
struct CellName {
    label: String,
}

/// What batches share if they are added up.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub task: String,
    /// The slice's labels and version, as far as they are kept apart.
    pub labels: Labels,
    pub period: Option<u64>,
}

/// What a sum was made of.
#[derive(Clone, Debug)]
pub(crate) struct Basis {
    pub batches: u64,
    /// The seconds that had reports.
    pub time: Range<u64>,
    pub incomplete: bool,
    pub missing_slices: u64,
}

impl Basis {
    pub(crate) fn add(&mut self, other: &Self) {
        self.batches += other.batches;
        self.time = hull(self.time.clone(), other.time.clone());
        self.incomplete |= other.incomplete;
        self.missing_slices += other.missing_slices;
    }
}

pub(crate) struct Sum {
    pub batch: Batch,
    pub basis: Basis,
}

/// By their place, and their task's position among the files.
pub(crate) type Sums = BTreeMap<(Place, usize), Sum>;

struct KnownSlice<'a> {
    file: usize,
    slice: Slice<'a>,
    /// `None` if the question leaves it out.
    labels: Option<Labels>,
    coverage: Coverage,
}

pub(crate) struct Reader<'a> {
    tasks: &'a [PublicFile],
    question: &'a Question,
    slices: BTreeMap<SliceName, KnownSlice<'a>>,
    /// For each task, its number of totals and their names.
    shapes: Vec<(usize, Names)>,
    hasher: RandomState,
    sums: Sums,
    /// The names of the batches that share a name with one of the tasks, and belong to none.
    strangers: BTreeSet<String>,
    is_marked: bool,
    unmarked: u64,
}

impl<'a> Reader<'a> {
    pub(crate) fn new(tasks: &'a [PublicFile], question: &'a Question) -> Result<Self, Error> {
        let mut slices = BTreeMap::new();
        for (file, slice) in
            tasks.iter().enumerate().flat_map(|(place, file)| file.slices().map(move |it| (place, it)))
        {
            let name = slice.name().clone();
            let version = name.version.to_string();
            let labels =
                name.labels.iter().map(|(name, label)| (&**name, &**label)).chain([(VERSION, &*version)]);
            let known =
                KnownSlice { file, slice, labels: question.select(labels), coverage: Coverage::default() };
            if slices.insert(name.clone(), known).is_some() {
                return refuse(format!("two files are of {:?}", name.whole()));
            }
        }
        let shapes = tasks.iter().map(shape).collect::<Result<_, _>>()?;
        let (hasher, sums, strangers) = Default::default();
        Ok(Self { tasks, question, slices, shapes, hasher, sums, strangers, is_marked: false, unmarked: 0 })
    }

    /// Reads a file, or a folder's `*.jsonl`.
    pub(crate) fn read(&mut self, path: &Path) -> Result<(), Error> {
        let failed = |error: io::Error| Error(format!("{}: {error}", path.display()));
        if path.is_dir() {
            let paths: io::Result<BTreeSet<_>> =
                fs::read_dir(path).map_err(failed)?.map(|it| Ok(it?.path())).collect();
            let is_saved = |path: &&std::path::PathBuf| {
                path.extension().is_some_and(|it| it == "jsonl") && !path.is_dir()
            };
            return paths.map_err(failed)?.iter().filter(is_saved).try_for_each(|path| self.read(path));
        }
        let (mut file, mut line) = (BufReader::new(File::open(path).map_err(failed)?), Vec::new());
        for number in 1u64.. {
            line.clear();
            if file.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line).map_err(failed)? == 0 {
                break;
            }
            let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line).trim_ascii();
            if !text.is_empty() {
                self.add(text)
                    .map_err(|cause| Error(format!("{}, line {number}: {cause}", path.display())))?;
            }
        }
        Ok(())
    }

    fn add(&mut self, text: &[u8]) -> Result<(), Error> {
        let line: Line = parse(text)?;
        let name = SliceName { name: line.task, version: line.version.unwrap_or(1), labels: line.public_by };
        let known =
            self.slices.get_mut(&name).filter(|it| line.task_id.is_none_or(|id| it.slice.may_have(id)));
        let Some(KnownSlice { file, labels, coverage, .. }) = known else {
            if self.tasks.iter().any(|file| file.name().name == name.name) {
                self.strangers.insert(name.to_string());
            }
            return Ok(());
        };
        let Some(labels) = labels else { return Ok(()) };
        let time = line.start.zip(line.end).map(|(start, end)| start..end).filter(|it| !it.is_empty());
        let place = line.batch.map(u64::from).map(|number| number..number + 1).or(time.clone());
        let (place, time, count) = match (place, time, line.count) {
            (Some(place), ..) if line.skipped.is_some() => {
                coverage.expect(place);
                return Ok(());
            }
            (Some(place), Some(time), Some(count)) => (place, time, count),
            _ => return refuse("a batch needs a start, a later end and a count"),
        };
        let (length, names) = &self.shapes[*file];
        if line.totals.len() != *length || (line.task_id.is_none() && parse::<Names>(text)? != *names) {
            return refuse(format!(
                "this batch has other buckets or labels than the file of {:?}",
                name.whole()
            ));
        } else if line.totals.iter().any(|total| total.unsigned_abs() > MAX_TOTAL) {
            return refuse("a total is larger than the task allows");
        }
        let digest = self.hasher.hash_one((count, &line.totals));
        let is_new = match coverage.add(Extent { place, time: time.clone(), digest }) {
            Novelty::New => true,
            Novelty::Repeated => false,
            Novelty::Conflicting => {
                return refuse(format!(
                    "another batch of {:?} overlaps this one, which begins {}",
                    name.to_string(),
                    date(time.start)
                ));
            }
        };
        let time = line.reports_start.unwrap_or(time.start)..line.reports_end.unwrap_or(time.end);
        let span = self.question.span();
        let counts_until = match span.contains(&time.start) {
            true => self.question.period(self.question.period_of(time.start)).end,
            false => span.start,
        };
        coverage.spills.extend(
            (is_new && time.start < counts_until && counts_until < time.end)
                .then_some(counts_until..time.end),
        );
        if !span.contains(&time.start) {
            return Ok(());
        }
        coverage.is_counted = true;
        self.is_marked |= line.incomplete == Some(true);
        self.unmarked += u64::from(is_new && line.incomplete.is_none());
        let place =
            Place { task: name.name, labels: labels.clone(), period: self.question.period_of(time.start) };
        let basis = Basis {
            batches: is_new.into(),
            time,
            incomplete: line.incomplete == Some(true),
            missing_slices: 0,
        };
        let empty = || Sum { batch: empty_batch(*length), basis: Basis { batches: 0, ..basis.clone() } };
        let sum = self.sums.entry((place, *file)).or_insert_with(empty);
        // A mark may have come since the batch was first saved.
        sum.basis.add(&basis);
        if !is_new {
            return Ok(());
        }
        sum.batch.count =
            sum.batch.count.checked_add(count).map_or_else(|| refuse("the count is too large"), Ok)?;
        sum.batch.totals.iter_mut().zip(line.totals).for_each(|(sum, total)| *sum += total);
        Ok(())
    }

    /// The sums, marked with what they lack, and the same in words.
    pub(crate) fn finish(mut self) -> (Sums, Vec<String>) {
        let (question, mut holes, mut missing) = (self.question, BTreeSet::new(), BTreeSet::new());
        let mut spills = 0;
        let first_added = Vec::from_iter(
            self.tasks.iter().map(|file| file.slices().filter_map(|it| it.traits().added_at).min()),
        );
        let versions = Vec::from_iter(self.tasks.iter().map(|file| file.name().version));
        for (name, KnownSlice { file, slice, labels, coverage }) in &self.slices {
            let Some(labels) = labels else { continue };
            let is_numbered = self.tasks[*file].parameters().is_leader_selected();
            let mut own = coverage.holes(is_numbered);
            own.retain(|hole| overlap(hole, &question.span()));
            holes.extend(own.iter().map(|hole| (hole.start, name.to_string())));
            let mut counted_in = None;
            spills += coverage.spills.len();
            missing.extend((!coverage.is_counted).then(|| name.to_string()));
            // A slice that came with its task is due from the first report on, even one that is dated before the task.
            let added_at =
                slice.traits().added_at.filter(|&at| Some(at) > first_added[*file]).map_or(0, |time| time.0);
            let place = |period| Place { task: name.name.clone(), labels: labels.clone(), period };
            for ((place, its_file), Sum { basis, .. }) in
                self.sums.range_mut((place(None), 0)..=(place(Some(u64::MAX)), usize::MAX))
            {
                basis.incomplete |= own.iter().any(|hole| overlap(hole, &question.period(place.period)));
                let since_added = basis.time.start.max(added_at)..basis.time.end;
                let is_due =
                    !name.labels.is_empty() && versions[*its_file] == name.version && !since_added.is_empty();
                if is_due
                    && !coverage.reaches(&since_added, is_numbered)
                    && counted_in.replace(place.period) != Some(place.period)
                {
                    basis.missing_slices += 1;
                    missing.insert(name.to_string());
                }
            }
        }
        let Self { is_marked, unmarked, strangers, .. } = self;
        let notes = [
            is_marked.then(|| "INCOMPLETE: an operator has marked a batch, since reports may be missing".into()),
            (spills > 0).then(|| format!("{spills} of the batches cross an edge of the span or of a period, and count whole where they begin")),
            holes.first().map(|(start, name)| {
                let (count, start) = (holes.len(), date(*start));
                format!("INCOMPLETE: batches were skipped or are not among the files (gaps: {count}; the first is of {name:?}, from {start})")
            }),
            (!missing.is_empty()).then(|| format!("these slices or versions have no batch of their own for some of the time: {}", list(missing))),
            (!strangers.is_empty()).then(|| format!("left out, since no given file has their version, slice or ID: batches of {}", list(strangers))),
            (unmarked > 0).then(|| format!("{unmarked} of the batches were saved by release 0.7.0 or earlier, which marked none as incomplete")),
        ];
        (self.sums, notes.into_iter().flatten().collect())
    }
}

fn parse<'t, T: Deserialize<'t>>(text: &'t [u8]) -> Result<T, Error> {
    serde_json::from_slice(text)
        .or_else(|error| refuse(format!("not a batch in JSON, as `collect --json` writes: {error}")))
}

fn empty_batch(totals: usize) -> Batch {
    Batch { count: 0, span: Interval::of(Bucket(0)), totals: vec![0; totals], incomplete: false }
}

fn shape(file: &PublicFile) -> Result<(usize, Names), Error> {
    let task = file.parameters();
    let length = dap::Shape::of_task(task).or_else(|error| refuse(error.to_string()))?.output_len;
    let groups = Metric::of(task).or_else(|error| refuse(error.to_string()))?.groups(&empty_batch(length));
    Ok((length, parse(serde_json::json!({ "groups": groups }).to_string().as_bytes())?))
}
