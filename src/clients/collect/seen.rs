//! A hash of each result that this collector has had, so that it never takes two answers for one bucket.
//!
//! The operators release a bucket once. If both are restored from backups they forget that, and only the collector can tell.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{BufRead, BufReader, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use admin::files;
use anyhow::{Context, Result, ensure};
use client::Batch;
use dap::{Bucket, Interval, Task, Time};

use crate::print::say;

/// One task's results, in a file with a line for each: its start, its end and its hash. Passed batches have no hash.
pub(super) struct SeenResults(Option<PathBuf>);

impl SeenResults {
    /// The task's file in the folder `root`. Without one, results are still right unless both operators have gone back in
    /// time, so that costs only a warning.
    pub(super) fn new(root: Result<PathBuf>, task: &Task) -> Self {
        let path = root.and_then(|root| {
            let folder = root.join("results");
            files::check_expanded(&folder)?;
            files::create_private_dir(&folder)?;
            let path = folder.join(task.id.to_string());
            open(&path).map(|_| path)
        });
        let warn =
            |error: &_| say!("warning: results are not compared with earlier ones: {error:#}: see --state");
        Self(path.inspect_err(warn).ok())
    }

    /// The number of the first selected batch that has had no result, and has not been passed.
    pub(super) fn first_unseen(&self, task: &Task) -> Result<Bucket> {
        let path = self
            .0
            .as_ref()
            .context("--next needs a folder to remember batches in: see --state, or use --batch")?;
        let text = std::io::read_to_string(open(path)?)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let edges = |line| {
            serde_json::from_str::<Line>(line)
                .map(|it| (it.0, it.1))
                .or_else(|_| serde_json::from_str(line))
                .ok()
        };
        let done = BTreeSet::from_iter(text.lines().filter_map(edges));
        let pass = |next: u64, (start, end)| if start <= next { next.max(end) } else { next };
        Ok(task.bucket_of(Time(done.into_iter().fold(task.start_of(Bucket(1)).0, pass))))
    }

    /// Remembers that these selected batches will never have a result.
    pub(super) fn pass(&self, task: &Task, batches: Interval) -> Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        append(&mut open(path)?, path, &[batches.start, batches.end].map(|edge| task.start_of(edge).0))
    }

    /// Remembers the result for `query`, and fails if any of its buckets has had another.
    pub(super) fn check(&self, task: &Task, query: Interval, batch: &Batch) -> Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        let [start, end] = [query.start, query.end].map(|edge| task.start_of(edge).0);
        let hash = blake3::hash(&serde_json::to_vec(&(batch.count, &batch.totals))?).to_hex();
        remember(path, (start, end, hash[..32].into())).with_context(|| super::output::name(task, query))
    }
}

type Line = (u64, u64, String);

fn remember(path: &Path, new: Line) -> Result<()> {
    let mut file = open(path)?;
    file.lock()?;
    for line in BufReader::new(&file).lines() {
        let line = line.with_context(|| format!("cannot read {}", path.display()))?;
        // A line that a crash has cut short is of a result that was never shown.
        let Ok(old) = serde_json::from_str::<Line>(&line) else { continue };
        if old == new {
            return Ok(());
        }
        ensure!(
            old.1 <= new.0 || new.1 <= old.0,
            "the result differs from an earlier one for the same buckets, so the operators have lost data, as by restoring \
             backups: tell them both\nto take it all the same, delete the line {line} from {}",
            path.display()
        );
    }
    append(&mut file, path, &new)
}

fn append(file: &mut File, path: &Path, line: &impl serde::Serialize) -> Result<()> {
    let line = format!("\n{}", serde_json::to_string(line)?);
    let written = file.write_all(line.as_bytes()).and_then(|()| file.sync_data());
    written.with_context(|| format!("cannot write {}", path.display()))
}

fn open(path: &Path) -> Result<File> {
    let file = File::options().create(true).read(true).append(true).mode(0o600).open(path);
    file.with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_bucket_takes_no_second_result_with_other_totals_or_other_edges() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "\n[10,30,\"cut").unwrap();
        let results = [
            (10, 30, "a", true),
            (10, 30, "b", false),
            (20, 30, "a", false),
            (30, 40, "b", true),
            (10, 30, "a", true),
        ];
        for (start, end, hash, is_taken) in results {
            let outcome = super::remember(file.path(), (start, end, hash.into()));
            assert_eq!(outcome.is_ok(), is_taken, "{start} to {end}, {hash}");
        }
    }
}
