//! The file in which `collect --follow` keeps its place.
//!
//! The position moves after a batch is printed, so a crash never skips one. To repeat none either, the file first
//! records how long the output was, and a restarted follower looks there for what it was printing.

use std::{fs, path::Path};

use admin::files::{self, Access};
use anyhow::{Context, Result, ensure};
use client::CollectionJob;
use dap::TaskId;
use serde::{Deserialize, Serialize};

use super::resumable;

const VERSION: u32 = 1;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Position {
    version: u32,
    task: TaskId,
    job: CollectionJob,
    /// The length of the output file when the follower began to print this job's batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    printing_at: Option<u64>,
}

/// A follower's position file.
pub struct PositionFile<'a> {
    path: &'a Path,
    task: TaskId,
    /// What the file is known to hold durably.
    saved: Option<Position>,
}

impl<'a> PositionFile<'a> {
    pub fn new(path: &'a Path, task: TaskId) -> Self {
        Self { path, task, saved: None }
    }

    /// The request that the last follower was at.
    pub fn load(&mut self) -> Result<CollectionJob> {
        let (json, file): (serde_json::Value, _) = (files::read_json(self.path)?, self.path.display());
        let version = &json["version"];
        ensure!(
            *version == VERSION,
            "{file}: version is {version}, and this program reads version {VERSION}"
        );
        let position: Position = serde_json::from_value(json).with_context(|| file.to_string())?;
        ensure!(position.task == self.task, "{file} follows another task, {}", position.task);
        Ok(self.saved.insert(position).job.clone())
    }

    /// Records the present request, if it has changed.
    pub fn save(&mut self, job: &CollectionJob) -> Result<()> {
        let same_batch = self.saved.as_ref().filter(|saved| saved.job.query == job.query);
        self.write(self.at(job, same_batch.and_then(|saved| saved.printing_at)))
    }

    /// Prints `text`, which is the batch of the saved request, and moves on to `next`.
    pub fn print_and_advance(&mut self, text: &[u8], next: &CollectionJob) -> Result<()> {
        let current = self.saved.clone().expect("a request is saved before it is made");
        let begun_at = current.printing_at;
        self.write(Position { printing_at: begun_at.or(resumable::output_len()?), ..current })?;

        // A pipe cannot be read back. So the next position is made ready beforehand, and only a rename lies between
        // the printing and the move.
        let ready = self.path.with_added_extension("next");
        files::write_json(&ready, &self.at(next, None), Access::Private)?;
        resumable::print(text, begun_at)?;
        fs::rename(&ready, self.path).with_context(|| format!("cannot write {}", self.path.display()))?;
        // The next save writes the file again, which makes the move durable.
        self.saved = None;
        Ok(())
    }

    fn at(&self, job: &CollectionJob, printing_at: Option<u64>) -> Position {
        Position { version: VERSION, task: self.task, job: job.clone(), printing_at }
    }

    fn write(&mut self, position: Position) -> Result<()> {
        if self.saved.as_ref() != Some(&position) {
            files::write_json(self.path, &position, Access::Private)?;
            self.saved = Some(position);
        }
        Ok(())
    }
}
