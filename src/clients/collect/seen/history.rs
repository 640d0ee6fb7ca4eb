//! Reading a task's file of results, so that a batch costs a follower no more after years than at first.
//!
//! Only the lines about a window of buckets are kept in memory. While requests stay inside it, only new lines are read.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{BufRead, BufReader, Seek, SeekFrom},
    os::unix::fs::MetadataExt,
    path::Path,
};

use anyhow::{Context, Result};
use client::CollectionJob;
use dap::Task;

use super::{Edges, Line, edges, open};

/// How far a window reaches past the request that began it. A follower reads the whole file once for each window.
const WINDOW_BUCKETS: u64 = 10_000;

/// One line of the file.
pub(super) enum Note {
    Result(Line),
    /// The job that has fetched a selected batch.
    Job(Edges, CollectionJob),
    /// These selected batches have been printed, or will never have a result.
    Passed(Edges),
}

/// What the file says of the buckets in a window.
#[derive(Default)]
pub(super) struct History {
    window: Edges,
    inode: u64,
    /// Where the last line that was read begins.
    offset: u64,
    results: BTreeSet<Line>,
    jobs: BTreeMap<Edges, CollectionJob>,
    had: BTreeSet<Edges>,
}

impl History {
    /// Brings it up to date, for a window that holds these buckets.
    pub(super) fn around(&mut self, path: &Path, task: &Task, (start, end): Edges) -> Result<&Self> {
        let file = open(path)?.metadata()?;
        if start < self.window.0
            || self.window.1 < end
            || file.ino() != self.inode
            || file.len() < self.offset
        {
            let window = (start, end.saturating_add(WINDOW_BUCKETS.saturating_mul(task.time_precision_secs)));
            *self = Self { window, inode: file.ino(), ..Self::default() };
        }
        let window = self.window;
        let is_near = |(start, end): Edges| start < window.1 && window.0 < end;
        self.offset = read(path, task, self.offset, |note| match note {
            Note::Result(line @ (start, end, _)) if is_near((start, end)) => {
                if !self.jobs.contains_key(&(start, end)) {
                    self.had.insert((start, end));
                }
                self.results.insert(line);
            }
            Note::Job(edges, job) if is_near(edges) => _ = self.jobs.insert(edges, job),
            Note::Passed(edges) if is_near(edges) => _ = self.had.insert(edges),
            _ => {}
        })?;
        Ok(self)
    }

    pub(super) fn results(&self) -> impl Iterator<Item = &Line> {
        self.results.iter()
    }

    /// Whether a selected batch has been had or passed, with its job if that is known.
    pub(super) fn had(&self, edges: Edges) -> Option<Option<&CollectionJob>> {
        self.had.contains(&edges).then(|| self.jobs.get(&edges))
    }
}

/// Gives each line from `offset` on, and returns where the last begins. That may be half written, so the next read repeats it.
pub(super) fn read(path: &Path, task: &Task, mut offset: u64, mut take: impl FnMut(Note)) -> Result<u64> {
    let (mut file, mut line) = (BufReader::new(open(path)?), Vec::new());
    let context = || format!("cannot read {}", path.display());
    file.seek(SeekFrom::Start(offset)).with_context(context)?;
    loop {
        line.clear();
        file.read_until(b'\n', &mut line).with_context(context)?;
        let note = if line.starts_with(b"{") {
            serde_json::from_slice(&line).map(|job: CollectionJob| Note::Job(edges(task, job.query), job))
        } else if line.contains(&b'"') {
            serde_json::from_slice(&line).map(Note::Result)
        } else {
            serde_json::from_slice(&line).map(Note::Passed)
        };
        // A line that a crash has cut short is of a result that was never shown.
        note.into_iter().for_each(&mut take);
        if !line.ends_with(b"\n") {
            return Ok(offset);
        }
        offset += line.len() as u64;
    }
}
