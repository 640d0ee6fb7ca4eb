//! The files of `collect --follow`: its position, and the record of what became of every bucket before that.
//!
//! The position is a write-ahead log of one entry. It moves on in the same atomic write that stores the entry and the length
//! of each output. The entry is then appended, and a follower that was killed meanwhile appends whatever is missing.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write, stdout},
    os::fd::{AsFd, AsRawFd},
    path::Path,
    time::{Duration, Instant},
};

use admin::files::{self, Access};
use anyhow::{Context, Result, bail, ensure};
use client::{
    follow::{Entry, Position},
    metric::Percent,
};
use dap::TaskId;
use serde::{Deserialize, Serialize, de::IgnoredAny};

use super::output::{self, Printer};
use crate::print::say;

/// The version of the file's layout. The first had no [`Contents::unwritten`], and is read too.
const VERSION: u32 = 2;

/// How long a follower waits for another on the same file to end. One that was just stopped takes a few seconds.
const LOCK_PATIENCE: Duration = Duration::from_secs(8);

/// What the position's file holds.
#[derive(Serialize, Deserialize)]
struct Contents {
    version: u32,
    task: TaskId,
    #[serde(flatten)]
    position: Position,
    /// The entry before the position, until both outputs surely have it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unwritten: Option<Entry>,
    /// The quantiles that it is written with. With the next run's, a line that is there already would look new.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    quantiles: Vec<Percent>,
    /// The record's length before that entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recording_at: Option<u64>,
    /// The length of standard output before it, if that is a regular file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    printing_at: Option<u64>,
}

/// A follower's position file.
pub(super) struct PositionFile<'a> {
    path: &'a Path,
    printer: Printer<'a>,
    saved: Contents,
    /// Keeps a second follower away. It is a file of its own, since the position's is replaced at every step.
    _lock: File,
}

impl<'a> PositionFile<'a> {
    /// Takes the position at `path` until this process ends, and finishes what the last follower was writing. A new file
    /// starts at `first`.
    pub(super) async fn open(path: &'a Path, printer: Printer<'a>, first: Position) -> Result<Self> {
        let _lock = lock(path).await?;
        let saved = if path.try_exists()? {
            read(path, printer.task.id)?
        } else {
            Output::standard()?.append_unless_last(printer.header().as_bytes())?;
            let (unwritten, quantiles, recording_at, printing_at) = Default::default();
            Contents {
                version: VERSION,
                task: printer.task.id,
                position: first,
                unwritten,
                quantiles,
                recording_at,
                printing_at,
            }
        };
        let mut file = Self { path, printer, saved, _lock };
        // A record that cannot be written shows now, and not after a batch has been closed.
        file.open_record()?;
        file.finish_entry()?;
        Ok(file)
    }

    pub(super) fn position(&self) -> &Position {
        &self.saved.position
    }

    /// Stores the position, if it has changed.
    pub(super) fn save(&mut self, position: &Position) -> Result<()> {
        if self.saved.position == *position {
            return Ok(());
        }
        self.saved.position = position.clone();
        self.write()
    }

    /// Records and prints an entry, and moves on to `next`.
    pub(super) fn record(&mut self, entry: Entry, next: &Position) -> Result<()> {
        self.saved.recording_at = self.open_record()?.len()?;
        // A file of the first layout may say where this very batch was being printed.
        self.saved.printing_at = self.saved.printing_at.or(Output::standard()?.len()?);
        (self.saved.position, self.saved.unwritten) = (next.clone(), Some(entry));
        self.saved.quantiles = self.printer.quantiles.into();
        self.write()?;
        self.finish_entry()
    }

    fn finish_entry(&mut self) -> Result<()> {
        if let Some(entry) = self.saved.unwritten.take() {
            let quantiles = &std::mem::take(&mut self.saved.quantiles);
            let printer = Printer { quantiles, ..self.printer };
            let (line, mut text) = (printer.entry(&entry).line(), Vec::new());
            let recorded = self.open_record()?.append_once(line.as_bytes(), self.saved.recording_at.take());
            recorded.with_context(|| format!("cannot write the record beside {}", self.path.display()))?;
            match &entry.result {
                Ok(batch) => text = printer.batch(entry.interval, batch)?,
                Err(gap) => say!("skipped: {} {gap}", output::name(self.printer.task, entry.interval)),
            }
            Output::standard()?.append_once(&text, self.saved.printing_at.take())?;
        }
        self.write()
    }

    /// It is opened anew for each entry, so that it can be rotated like a log.
    fn open_record(&self) -> Result<Output> {
        let path = self.path.with_added_extension("record.jsonl");
        let context = || format!("cannot write {}", path.display());
        if !path.try_exists().with_context(context)? {
            ensure!(!path.is_symlink(), "{} is a link to nothing", path.display());
            files::write(&path, "", Access::Private)?;
            files::keep_owner(&path, self.path).with_context(context)?;
        }
        ensure!(path.is_file(), "{} must be a regular file", path.display());
        Ok(Output(File::options().append(true).open(&path).with_context(context)?))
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

fn read(path: &Path, task: TaskId) -> Result<Contents> {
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
    let contents: Contents = files::read_json(path)?;
    ensure!(contents.task == task, "{file} follows another task, {}", contents.task);
    Ok(Contents { version: VERSION, ..contents })
}

/// The record, or standard output. Only a regular file can be read back, so any other may get a text twice.
struct Output(File);

impl Output {
    fn standard() -> io::Result<Self> {
        Ok(Self(stdout().as_fd().try_clone_to_owned()?.into()))
    }

    /// Its length, if it is a regular file.
    fn len(&self) -> io::Result<Option<u64>> {
        self.0.metadata().map(|file| file.is_file().then_some(file.len()))
    }

    /// Appends what is missing of `text`, which a process began to append when the length was `begun_at`.
    fn append_once(&self, text: &[u8], begun_at: Option<u64>) -> io::Result<()> {
        let Some((at, len)) = begun_at.zip(self.len()?) else { return self.append(text) };
        // Another user may have opened the file. If it has then grown by any other length, writing again loses nothing.
        let by_length = |_| if len == at + text.len() as u64 { text.into() } else { Vec::new() };
        self.append(missing(text, &self.read_from(at).unwrap_or_else(by_length)))
    }

    /// Appends the line `text`, less as much of it as the file is seen to end with.
    fn append_unless_last(&self, text: &[u8]) -> io::Result<()> {
        let tail = self.len()?.and_then(|len| self.read_from(len.saturating_sub(text.len() as u64)).ok());
        let tail = tail.unwrap_or_default();
        self.append(missing(
            text,
            tail.split_inclusive(|&byte| byte == b'\n').next_back().unwrap_or_default(),
        ))
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.0).write_all(bytes)?;
        self.len()?.map_or(Ok(()), |_| self.0.sync_data())
    }

    /// The file is open only for writing, so it is opened again.
    fn read_from(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut file = File::open(format!("/proc/self/fd/{}", self.0.as_raw_fd()))?;
        let mut tail = Vec::new();
        file.seek(SeekFrom::Start(offset))?;
        file.read_to_end(&mut tail)?;
        Ok(tail)
    }
}

/// The part of `text` that `tail` lacks. Other programs may have added lines of their own to the same file.
fn missing<'a>(text: &'a [u8], tail: &[u8]) -> &'a [u8] {
    if text.is_empty() || tail.windows(text.len()).any(|window| window == text) {
        &[]
    } else {
        text.strip_prefix(tail).unwrap_or(text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_file_lacks_is_appended() {
        for (tail, added) in
            [("", "a,1\n"), ("a,", "1\n"), ("a,1\n", ""), ("b\na,1\nc\n", ""), ("b\n", "a,1\n")]
        {
            let output = Output(tempfile::tempfile().unwrap());
            output.append(format!("a,1\n{tail}").as_bytes()).unwrap();
            output.append_once(b"a,1\n", Some(4)).unwrap();
            assert_eq!(output.read_from(4).unwrap(), format!("{tail}{added}").as_bytes(), "{tail:?}");
        }
    }
}
