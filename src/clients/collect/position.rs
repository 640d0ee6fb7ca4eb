//! The files of `collect --follow`: its position, and the record of what became of every bucket before that.
//!
//! The position is a write-ahead log of one entry. It moves on in the same atomic write that stores the entry and the length
//! of each output. The entry is then appended, and a follower that was killed meanwhile appends whatever is missing.
//! For that time the record has a second name, by which the next follower finds it even if it has been rotated.
//! If there is no record, a new one is written under another name and then renamed, so that no rotation can come too soon.
//!
//! The slices of a task share both files. All of the above is then about the slice that was last changed.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use admin::files::{self, Access};
use anyhow::{Context, Result, bail, ensure};
use client::{
    follow::{Entry, Position},
    metric::Percent,
};
use dap::{Task, TaskId};
use serde::{Deserialize, Serialize, de::IgnoredAny};

use super::{
    heading::Heading,
    output::{self, Fields, Format, Printer},
    sink::{Sink, missing},
};
use crate::print::say;

/// The version of the file's layout. The earlier ones are read too.
const VERSION: u32 = 3;
/// That of release 0.7.0. A file keeps it until a batch that was begun with that release's fields is written. The first version had
/// no [`Contents::unwritten`].
const OLD_FIELDS_VERSION: u32 = 2;

/// How long a follower waits for another on the same file to end. One that was just stopped takes a few seconds.
const LOCK_PATIENCE: Duration = Duration::from_secs(8);

/// What the position's file holds.
#[derive(Serialize, Deserialize)]
struct Contents {
    version: u32,
    task: TaskId,
    #[serde(flatten)]
    position: Position,
    /// The position of each other slice.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    other_slices: BTreeMap<TaskId, Position>,
    /// Whether every slice is still at its start, and no Leader has ever answered.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_unanswered: bool,
    /// The entry before the position, until both outputs surely have it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unwritten: Option<Entry>,
    /// The quantiles that it is written with. With the next run's, a line that is there already would look new.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    quantiles: Vec<Percent>,
    /// Whether it is written with its task's ID, which release 0.8.0 left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_id: bool,
    /// The record's length before that entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recording_at: Option<u64>,
    /// That entry is in a new record, which has been renamed unless it is still there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_in_new_record: bool,
    /// The length of standard output before it, if that is a regular file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    printing_at: Option<u64>,
    /// The heading of CSV that was last printed under.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    heading: String,
}

impl Contents {
    fn position_of(&self, task: &Task) -> Option<&Position> {
        if self.task == task.id { Some(&self.position) } else { self.other_slices.get(&task.id) }
    }
}

/// A follower's position file.
pub(super) struct PositionFile<'a> {
    path: &'a Path,
    printer: Printer<'a>,
    saved: Contents,
    output: Sink,
    heading: Heading,
    /// Keeps a second follower away. It is a file of its own, since the position's is replaced at every step.
    _lock: File,
}

impl<'a> PositionFile<'a> {
    /// Takes the position at `path` until this process ends, and finishes what the last follower was writing. Each of the
    /// `tasks` that has no position starts at `first`, which gets its place among them, and whether the file is new.
    pub(super) async fn open(
        path: &'a Path,
        tasks: &'a [Task],
        mut printer: Printer<'a>,
        output: Sink,
        first: impl Fn(usize, bool) -> Result<Position>,
    ) -> Result<Self> {
        let _lock = lock(path).await?;
        let is_new = !path.try_exists()?;
        let mut saved = if !is_new {
            read(path, printer)?
        } else {
            let position = first(0, true)?;
            let (unwritten, quantiles, recording_at, printing_at, heading) = Default::default();
            Contents {
                version: VERSION,
                task: printer.task.id,
                position,
                other_slices: BTreeMap::new(),
                is_unanswered: true,
                unwritten,
                quantiles,
                has_id: false,
                recording_at,
                is_in_new_record: false,
                printing_at,
                heading,
            }
        };
        let is_known = |task: &Task| saved.position_of(task).is_some();
        ensure!(tasks.iter().any(is_known), "{} follows another task, {}", path.display(), saved.task);
        match tasks.iter().find(|task| task.id == saved.task) {
            Some(task) => printer.task = task,
            None => ensure!(
                saved.unwritten.is_none(),
                "{} holds an unwritten batch of the slice {}: run once with that one among the others",
                path.display(),
                saved.task
            ),
        }
        for (place, task) in tasks.iter().enumerate() {
            if saved.position_of(task).is_none() {
                saved.other_slices.insert(task.id, first(place, is_new)?);
            }
        }
        let heading = Heading::new(&output, &saved.heading)?;
        let mut file = Self { path, printer, saved, output, heading, _lock };
        // A record that cannot be written shows now, and not after a batch has been closed.
        if file.open_record()?.is_none() && file.saved.unwritten.is_none() {
            files::rename(&file.new_record(b"")?, &file.record_path())?;
        }
        file.finish_entry()?;
        if file.head(printer)? == Fields::OfRelease0_7 {
            say!("warning: standard output keeps the columns of its heading: a new file would get more");
        }
        file.write()?;
        Ok(file)
    }

    pub(super) fn position(&self, task: &Task) -> &Position {
        self.saved.position_of(task).expect("the file was opened with this task")
    }

    pub(super) fn is_unanswered(&self) -> bool {
        self.saved.is_unanswered
    }

    pub(super) fn note_answer(&mut self) -> Result<()> {
        if std::mem::take(&mut self.saved.is_unanswered) { self.write() } else { Ok(()) }
    }

    /// Makes `task` the one that the file is about, at `position`. No entry is unwritten.
    fn turn_to(&mut self, task: &'a Task, position: &Position) {
        let saved = &mut self.saved;
        saved.other_slices.insert(saved.task, std::mem::replace(&mut saved.position, position.clone()));
        saved.other_slices.remove(&task.id);
        (saved.task, self.printer.task) = (task.id, task);
    }

    /// Stores the position, if it has changed.
    pub(super) fn save(&mut self, task: &'a Task, position: &Position) -> Result<()> {
        if self.position(task) == position {
            return Ok(());
        }
        self.turn_to(task, position);
        self.write()
    }

    /// Records and prints an entry, and moves on to `next`.
    pub(super) fn record(&mut self, task: &'a Task, entry: Entry, next: &Position) -> Result<()> {
        self.turn_to(task, next);
        (self.saved.recording_at, self.saved.unwritten, self.saved.is_unanswered) =
            (None, Some(entry), false);
        (self.saved.quantiles, self.saved.has_id) = (self.printer.quantiles.into(), true);
        self.finish_entry()
    }

    fn finish_entry(&mut self) -> Result<()> {
        if let Some(entry) = self.saved.unwritten.clone() {
            let quantiles = &self.saved.quantiles.clone();
            let fields = match (self.saved.version, self.saved.has_id) {
                (OLD_FIELDS_VERSION, _) => Fields::OfRelease0_7,
                (_, false) => Fields::OfRelease0_8,
                (_, true) => Fields::All,
            };
            let printer = Printer { quantiles, fields, ..self.printer };
            let printed = Printer { fields: self.head(printer)?, ..printer };
            // Only a follower that was killed has noted where this very batch was being printed.
            self.saved.printing_at = self.saved.printing_at.or(self.output.len()?);
            let (line, mut text) = (printer.entry(&entry).line(), Vec::new());
            let recorded = self.record_once(line.as_bytes());
            recorded.with_context(|| format!("cannot write the record beside {}", self.path.display()))?;
            match &entry.result {
                Ok(batch) => text = printed.batch(entry.interval, batch)?,
                Err(gap) => {
                    let (task, is_alone) = (self.printer.task, self.saved.other_slices.is_empty());
                    let whose = if is_alone { String::new() } else { format!("{}: ", task.name) };
                    say!("{whose}skipped: {} {gap}", output::name(task, entry.interval));
                }
            }
            self.output.append_once(&text, self.saved.printing_at.take())?;
            (self.saved.unwritten, self.saved.quantiles, self.saved.recording_at) = Default::default();
            (self.saved.is_in_new_record, self.saved.has_id) = (false, false);
        }
        if self.saved.printing_at.is_none() {
            self.saved.version = VERSION;
        }
        self.write()?;
        if self.second_name().try_exists()? {
            fs::remove_file(self.second_name())?;
        }
        Ok(())
    }

    /// Sees that standard output has a heading for `printer`, if it needs one. Returns the fields to print with.
    fn head(&mut self, printer: Printer<'_>) -> Result<Fields> {
        if printer.format != Format::Csv {
            return Ok(printer.fields);
        }
        let len = self.output.len()?;
        // An old heading has no column for the mark.
        let has_mark =
            matches!(&self.saved.unwritten, Some(Entry { result: Ok(batch), .. }) if batch.incomplete);
        let fields = self.heading.ensure(&self.output, printer, !has_mark)?;
        self.saved.heading = self.heading.text().into();
        if self.output.len()? != len {
            // No row under a new heading is there already.
            self.saved.printing_at = None;
        }
        Ok(fields)
    }

    /// Stores the position with the place of the unwritten entry's `line`, and sees that exactly one record has that line.
    fn record_once(&mut self, line: &[u8]) -> Result<()> {
        let second_name = self.second_name();
        loop {
            let current = self.open_record()?;
            if self.saved.is_in_new_record {
                if !self.new_name().try_exists()? {
                    return Ok(());
                } else if current.is_none() {
                    return files::rename(&self.new_name(), &self.record_path());
                }
                // Whoever rotates the record has made one meanwhile.
                self.saved.is_in_new_record = false;
                self.write()?;
                fs::remove_file(self.new_name())?;
            }
            if !second_name.try_exists()? {
                if current.is_none() {
                    self.new_record(line)?;
                    (self.saved.is_in_new_record, self.saved.recording_at) = (true, None);
                    self.write()?;
                    continue;
                }
                match fs::hard_link(
                    self.record_path().canonicalize().unwrap_or(self.record_path()),
                    &second_name,
                ) {
                    // It has just been rotated.
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    linked => linked.context("it needs a hard link in the position's folder")?,
                }
            }
            let begun = Sink::open(&second_name)?;
            let len = begun.len()?;
            let Some(at) = self.saved.recording_at.filter(|&at| Some(at) <= len) else {
                self.saved.recording_at = len;
                self.write()?;
                continue;
            };
            let rest = missing(line, &begun.read_from(at)?);
            if rest.is_empty() || current.map_or(Ok(false), |current| begun.is_same_file(&current))? {
                return Ok(begun.append(rest)?);
            }
            // A rotated file may have been read for the last time, so the whole line goes to the current one.
            if rest.len() < line.len() {
                begun.truncate(at)?;
            }
            fs::remove_file(&second_name)?;
            self.saved.recording_at = None;
        }
    }

    fn record_path(&self) -> PathBuf {
        self.path.with_added_extension("record.jsonl")
    }

    /// No pattern for rotated records, such as `FILE.record.*`, matches it.
    fn second_name(&self) -> PathBuf {
        self.path.with_added_extension("appending")
    }

    fn new_name(&self) -> PathBuf {
        self.path.with_added_extension("beginning")
    }

    /// Writes a record under [`Self::new_name`], and returns that.
    fn new_record(&self, contents: &[u8]) -> Result<PathBuf> {
        let path = self.new_name();
        files::write(&path, contents, Access::Private)?;
        files::keep_owner(&path, self.path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    /// The record, if there is one. It is opened anew for each entry, so that it can be rotated like a log.
    fn open_record(&self) -> Result<Option<Sink>> {
        let path = self.record_path();
        // Opening a pipe would wait for its reader.
        ensure!(
            path.metadata().ok().is_none_or(|it| it.is_file()),
            "{} must be a regular file",
            path.display()
        );
        match Sink::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure!(!path.is_symlink(), "{} is a link to nothing", path.display());
                Ok(None)
            }
            opened => opened.map(Some).with_context(|| format!("cannot write {}", path.display())),
        }
    }

    fn write(&self) -> Result<()> {
        files::write_json(self.path, &self.saved, Access::Private)
    }
}

pub(super) async fn lock(path: &Path) -> Result<File> {
    ensure!(
        !path.is_symlink(),
        "{} is a link, and the lock and the record must lie beside the position: name the file itself, or link its folder",
        path.display()
    );
    let lock_path = path.with_added_extension("lock");
    let folder = path.parent().unwrap_or(path);
    files::check_expanded(folder)?;
    let lock = fs::create_dir_all(folder)
        .and_then(|()| File::options().create(true).append(true).open(&lock_path))
        .with_context(|| format!("cannot write {}", lock_path.display()))?;
    let began = Instant::now();
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(fs::TryLockError::WouldBlock) if began.elapsed() < LOCK_PATIENCE => {}
            Err(fs::TryLockError::WouldBlock) => bail!("another follower is using {}", path.display()),
            Err(fs::TryLockError::Error(error)) => bail!("cannot lock {}: {error}", lock_path.display()),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn read(path: &Path, printer: Printer<'_>) -> Result<Contents> {
    #[derive(Deserialize)]
    struct Layout {
        version: u32,
        /// In the first layout, a result that its Leader may never show again.
        ahead: Option<IgnoredAny>,
    }
    let file = path.display();
    let Layout { version, ahead } = files::read_json(path)?;
    ensure!(
        (1..=VERSION).contains(&version),
        "{file}: version is {version}, and this program reads up to {VERSION}"
    );
    ensure!(
        ahead.is_none(),
        "{file} holds an unprinted batch under \"ahead\": copy it, and delete that member"
    );
    let mut contents: Contents = files::read_json(path)?;
    if version < VERSION {
        contents.version = OLD_FIELDS_VERSION;
        contents.heading = Printer { fields: Fields::OfRelease0_7, ..printer }.header();
    }
    Ok(contents)
}
