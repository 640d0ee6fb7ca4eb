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
use client::{Batch, CollectionJob};
use dap::{Interval, TaskId};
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
    /// See [`PositionFile::keep_ahead`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ahead: Option<(Interval, Batch)>,
}

/// A follower's position file.
pub(super) struct PositionFile<'a> {
    path: &'a Path,
    task: TaskId,
    /// What the file holds.
    saved: Option<Position>,
    /// Whether it would still hold that after a power cut.
    is_durable: bool,
    /// Keeps a second follower away. It is a file of its own, since the position's is replaced at every step.
    lock: File,
}

impl<'a> PositionFile<'a> {
    /// Takes the position at `path`, until this process ends.
    pub(super) async fn lock(path: &'a Path, task: TaskId) -> Result<Self> {
        ensure!(
            !path.is_symlink(),
            "{} is a link, which the first step would replace: name the file itself, or link its folder",
            path.display()
        );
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
                Ok(()) => return Ok(Self { path, task, saved: None, is_durable: true, lock }),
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

    /// Keeps a batch that lies beyond the saved request, until the position has passed its start. The Leader may never show
    /// it again. That fear ends once an earlier batch is printed, and so does what this one proves of the buckets before it.
    pub(super) fn keep_ahead(&mut self, query: Interval, batch: Batch) -> Result<()> {
        let current = self.saved.clone().expect("a request is saved before any beyond it is made");
        self.write(Position { ahead: Some((query, batch)), ..current })
    }

    /// The batch that has been [kept](Self::keep_ahead).
    pub(super) fn ahead(&self) -> Option<&(Interval, Batch)> {
        self.saved.as_ref()?.ahead.as_ref()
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
        let (ready, next) =
            (self.path.with_added_extension("next"), Position { ahead: None, ..self.at(next) });
        files::write_json(&ready, &next, Access::Private)?;
        files::keep_owner(&ready, self.path).with_context(|| format!("cannot write {}", ready.display()))?;
        match len {
            _ if is_printed => {}
            Some(_) => print_durably(text, &printed_since(begun_at, text)?)?,
            None => print_durably(Counter(&self.lock).write(text)?, &[])?,
        }
        fs::rename(&ready, self.path).with_context(|| format!("cannot write {}", self.path.display()))?;
        // The next save writes the file again, which makes the move durable.
        (self.saved, self.is_durable) = (Some(next), false);
        Ok(())
    }

    fn at(&self, job: &CollectionJob) -> Position {
        let ahead = self.ahead().filter(|(found, _)| found.start >= job.query.start).cloned();
        Position {
            version: VERSION,
            task: self.task,
            job: job.clone(),
            printing_at: None,
            is_counted: false,
            ahead,
        }
    }

    fn write(&mut self, position: Position) -> Result<()> {
        if !self.is_durable || self.saved.as_ref() != Some(&position) {
            files::write_json(self.path, &position, Access::Private)?;
            (self.saved, self.is_durable) = (Some(position), true);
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

/// Prints the line `text`, less as much of it as standard output's file is seen to end with.
pub(super) fn print_unless_last(text: &[u8]) -> io::Result<()> {
    let tail = output_len()?.and_then(|len| read_output_from(len.saturating_sub(text.len() as u64)).ok());
    let tail = tail.unwrap_or_default();
    print_durably(text, tail.split_inclusive(|&byte| byte == b'\n').next_back().unwrap_or_default())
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
    use dap::Bucket;

    use super::*;

    #[tokio::test]
    async fn a_batch_that_is_kept_ahead_outlasts_restarts_until_it_has_been_printed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("position");
        let job = |bucket| CollectionJob::new(Interval::of(Bucket(bucket)));
        let restart = async || {
            let mut file = PositionFile::lock(&path, TaskId([1; 32])).await.unwrap();
            file.load().unwrap();
            file
        };
        let query = job(3).query;
        let kept = (query, Batch { count: 100, span: query, totals: vec![i128::MAX] });
        let mut file = restart().await;
        file.save(&job(1)).unwrap();
        file.keep_ahead(query, kept.1.clone()).unwrap();
        for bucket in 1..=3 {
            file.save(&job(bucket)).unwrap();
            drop(file);
            file = restart().await;
            assert_eq!(file.ahead(), Some(&kept), "at bucket {bucket}");
        }
        file.print_and_advance(b"", &job(4)).unwrap();
        assert_eq!(file.ahead(), None);
        drop(file);
        assert_eq!(restart().await.ahead(), None);
    }

    #[test]
    fn only_what_the_file_lacks_is_printed() {
        for (tail, missing) in
            [("", "a,1\n"), ("a,", "1\n"), ("a,1\n", ""), ("b\na,1\nc\n", ""), ("b\n", "a,1\n")]
        {
            assert_eq!(super::missing(b"a,1\n", tail.as_bytes()), missing.as_bytes(), "{tail:?}");
        }
    }
}
