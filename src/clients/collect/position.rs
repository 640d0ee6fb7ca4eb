//! The file in which `collect --follow` keeps its place, and printing that survives a crash.
//!
//! The position moves after a batch is printed, so a crash never skips one. To repeat none either, the file
//! first records how long the output was, and a restarted follower looks there for what it was printing. A pipe
//! cannot be read back, so there the kernel [counts](super::pipe) what is written. A batch that was cut off, as in a socket, is
//! printed again whole, since its reader may have died with the first part.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write, stdout},
    os::fd::AsFd,
    path::Path,
    time::{Duration, Instant},
};

use admin::files::{self, Access};
use anyhow::{Context, Result, bail, ensure};
use client::CollectionJob;
use dap::TaskId;
use serde::{Deserialize, Serialize};

use super::pipe::Counter;

/// The version of the file's layout.
const VERSION: u32 = 1;

/// How long a follower waits for another on the same file to end. One that was just stopped takes a few seconds.
const LOCK_PATIENCE: Duration = Duration::from_secs(8);

/// The file's contents.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Position {
    version: u32,
    task: TaskId,
    job: CollectionJob,
    /// The length of the output file when the follower began to print this job's batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    printing_at: Option<u64>,
    /// Whether the lock's file counts how much of this job's batch has gone into a pipe.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_counted: bool,
}

/// A follower's position file.
pub(super) struct PositionFile<'a> {
    path: &'a Path,
    task: TaskId,
    /// What the file is known to hold durably.
    saved: Option<Position>,
    /// Keeps a second follower away. It is a file of its own, since the position's is replaced at every step.
    lock: File,
}

impl<'a> PositionFile<'a> {
    /// Takes the position at `path`, until this process ends.
    pub(super) async fn lock(path: &'a Path, task: TaskId) -> Result<Self> {
        let lock_path = path.with_added_extension("lock");
        let folder = path.parent().unwrap_or(path);
        files::check_expanded(folder)?;
        let lock = fs::create_dir_all(folder)
            .and_then(|()| {
                File::options().create(true).truncate(false).read(true).write(true).open(&lock_path)
            })
            .with_context(|| format!("cannot write {}", lock_path.display()))?;
        let began = Instant::now();
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(Self { path, task, saved: None, lock }),
                Err(fs::TryLockError::WouldBlock) if began.elapsed() < LOCK_PATIENCE => {}
                Err(fs::TryLockError::WouldBlock) => bail!("another follower is using {}", path.display()),
                Err(fs::TryLockError::Error(error)) => bail!("cannot lock {}: {error}", lock_path.display()),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// The request that the last follower was at, if there was one.
    pub(super) fn load(&mut self) -> Result<Option<CollectionJob>> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        if !self.path.try_exists()? {
            return Ok(None);
        }
        let file = self.path.display();
        let Versioned { version } = files::read_json(self.path)?;
        ensure!(version == VERSION, "{file}: version is {version}, and this program reads version {VERSION}");
        let position: Position = files::read_json(self.path)?;
        ensure!(position.task == self.task, "{file} follows another task, {}", position.task);
        Ok(Some(self.saved.insert(position).job.clone()))
    }

    /// Records the present request, if it has changed.
    pub(super) fn save(&mut self, job: &CollectionJob) -> Result<()> {
        let same_batch = self.saved.as_ref().filter(|saved| saved.job.query == job.query);
        self.write(
            same_batch.map_or_else(|| self.at(job), |saved| Position { job: job.clone(), ..saved.clone() }),
        )
    }

    /// Prints `text`, which is the batch of the saved request, and moves on to `next`.
    pub(super) fn print_and_advance(&mut self, text: &[u8], next: &CollectionJob) -> Result<()> {
        let current = self.saved.clone().expect("a request is saved before it is made");
        let (begun_at, len) = (current.printing_at, output_len()?);
        let is_printed = current.is_counted && Counter(&self.lock).covers(text);
        if len.is_none() && !is_printed {
            Counter(&self.lock).reset()?;
        }
        self.write(Position {
            printing_at: begun_at.or(len),
            is_counted: len.is_none() || is_printed,
            ..current
        })?;

        // The next position is made ready beforehand, so that only a rename lies between the printing and the move.
        let ready = self.path.with_added_extension("next");
        files::write_json(&ready, &self.at(next), Access::Private)?;
        files::keep_owner(&ready, self.path).with_context(|| format!("cannot write {}", ready.display()))?;
        match len {
            _ if is_printed => {}
            Some(_) => print_durably(text, &printed_since(begun_at, text)?)?,
            None => print_durably(Counter(&self.lock).write(text)?, &[])?,
        }
        fs::rename(&ready, self.path).with_context(|| format!("cannot write {}", self.path.display()))?;
        // The next save writes the file again, which makes the move durable.
        self.saved = None;
        Ok(())
    }

    fn at(&self, job: &CollectionJob) -> Position {
        Position { version: VERSION, task: self.task, job: job.clone(), printing_at: None, is_counted: false }
    }

    fn write(&mut self, position: Position) -> Result<()> {
        if self.saved.as_ref() != Some(&position) {
            files::write_json(self.path, &position, Access::Private)?;
            self.saved = Some(position);
        }
        Ok(())
    }
}

/// Standard output, if it is a regular file.
fn output_file() -> io::Result<Option<File>> {
    let file = File::from(stdout().as_fd().try_clone_to_owned()?);
    Ok(file.metadata()?.is_file().then_some(file))
}

/// The length of standard output, if it is a regular file.
fn output_len() -> io::Result<Option<u64>> {
    output_file()?.map(|file| Ok(file.metadata()?.len())).transpose()
}

/// What standard output's file has gained since it had the length `begun_at`, when a process began to print `text`.
fn printed_since(begun_at: Option<u64>, text: &[u8]) -> io::Result<Vec<u8>> {
    let Some((at, len)) = begun_at.zip(output_len()?) else { return Ok(Vec::new()) };
    // Another user may have opened the file. If it has then grown by any other length, printing again loses nothing.
    let by_length = || if len == at + text.len() as u64 { text.into() } else { Vec::new() };
    Ok(read_output_from(at).unwrap_or_else(|_| by_length()))
}

/// Prints what `tail` lacks of `text`, and makes it durable if standard output is a file.
fn print_durably(text: &[u8], tail: &[u8]) -> io::Result<()> {
    let mut out = stdout().lock();
    out.write_all(missing(text, tail))?;
    out.flush()?;
    output_file()?.map_or(Ok(()), |file| file.sync_data())
}

/// Prints `text`, unless standard output is a file that is seen to end with it.
pub(super) fn print_unless_last(text: &[u8]) -> io::Result<()> {
    let tail = output_len()?.and_then(|len| read_output_from(len.saturating_sub(text.len() as u64)).ok());
    print_durably(text, &tail.unwrap_or_default())
}

/// Reads standard output's file from `offset` on. A shell opens it for writing only, so it is opened again.
fn read_output_from(offset: u64) -> io::Result<Vec<u8>> {
    let mut file = File::open("/proc/self/fd/1")?;
    let mut tail = Vec::new();
    file.seek(SeekFrom::Start(offset))?;
    file.read_to_end(&mut tail)?;
    Ok(tail)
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
    #[test]
    fn only_what_the_file_lacks_is_printed() {
        for (tail, missing) in
            [("", "a,1\n"), ("a,", "1\n"), ("a,1\n", ""), ("b\na,1\nc\n", ""), ("b\n", "a,1\n")]
        {
            assert_eq!(super::missing(b"a,1\n", tail.as_bytes()), missing.as_bytes(), "{tail:?}");
        }
    }
}
