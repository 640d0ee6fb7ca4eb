//! A hash of each result that this collector has had, so that it never takes two answers for one bucket.
//!
//! The operators release a bucket once. If both are restored from backups they forget that, and only the collector can tell.

mod history;

use std::{
    collections::{BTreeSet, HashSet},
    fs::File,
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Once,
};

use admin::files;
use anyhow::{Context, Result, bail};
use client::{Batch, CollectionJob};
use dap::{Bucket, Interval, SliceName, Task, Time};

use self::history::{History, Note};
use crate::print::say;

/// Where the files are, inside the folder of `--state`.
const FOLDER: &str = "results";

/// One task's results, in a file with a line for each: its start, its end and its hash.
///
/// A selected batch may also have a line with the job that fetched it. It then counts as had only once a line with its bare
/// edges follows, as one does for a batch that will never have a result.
#[derive(Default)]
pub(super) struct SeenResults {
    path: Option<PathBuf>,
    history: History,
}

impl SeenResults {
    /// The task's file in the folder `root`. Without one, results are still right unless both operators have gone back in
    /// time, so that costs only a warning.
    pub(super) fn new(root: Result<PathBuf>, task: &Task) -> Self {
        let path = root.and_then(|root| {
            let folder = root.join(FOLDER);
            files::check_expanded(&folder)?;
            files::create_private_dir(&folder)?;
            let path = folder.join(task.id.to_string());
            open(&path).map(|_| path)
        });
        static WARNING: Once = Once::new();
        let warn = |error: &_| {
            WARNING.call_once(|| {
                say!("warning: results are not compared with earlier ones: {error:#}: see --state")
            })
        };
        Self { path: path.inspect_err(warn).ok(), ..Self::default() }
    }

    /// The same for `--all`, which keeps no such file, but whose folder other commands may have been given.
    pub(super) fn of_others(root: &Path, task: &Task) -> Self {
        Self { path: Some(root.join(FOLDER).join(task.id.to_string())), ..Self::default() }
    }

    /// Whether the file is there.
    pub(super) fn exists(&self) -> bool {
        self.path.as_ref().is_some_and(|path| path.exists())
    }

    /// Whether a later run will find what this one notes: the user `has_chosen` the folder, or it has outlasted an earlier result.
    pub(super) fn is_lasting(&self, has_chosen: bool) -> bool {
        self.path.as_ref().is_some_and(|path| has_chosen || path.metadata().is_ok_and(|file| file.len() > 0))
    }

    /// Keeps any other `--next` for this task away, or for any slice of its version, for as long as the returned lock is held.
    pub(super) async fn lock_next(&self, task: &Task) -> Result<File> {
        let (path, name) = (self.path_for_next()?, SliceName::of(&task.name));
        let shared = path.with_file_name(&blake3::hash(name.whole().as_bytes()).to_hex()[..32]);
        super::position::lock(if name.is_slice() { &shared } else { path })
            .await
            .context("only one --next runs at a time")
    }

    fn path_for_next(&self) -> Result<&Path> {
        self.path
            .as_deref()
            .context("--next needs a folder to remember batches in: see --state, or use --batch")
    }

    /// The number of the first selected batch that has had no result, and has not been passed.
    pub(super) fn next(&self, task: &Task) -> Result<Bucket> {
        let path = self.path_for_next()?;
        let (mut next, mut ahead, mut begun) = (task.start_of(Bucket(1)).0, BTreeSet::new(), HashSet::new());
        history::read(path, task, 0, |note| {
            match note {
                Note::Job(edges, _) => _ = begun.insert(edges),
                Note::Result((start, end, _)) if begun.contains(&(start, end)) => {}
                Note::Result((start, end, _)) | Note::Passed((start, end)) => {
                    begun.remove(&(start, end));
                    ahead.insert((start, end));
                }
            }
            while let Some(&(_, end)) = ahead.first().filter(|&&(start, _)| start <= next) {
                next = next.max(end);
                ahead.pop_first();
            }
        })?;
        Ok(task.bucket_of(Time(next)))
    }

    /// Keeps the job of a selected batch that has been had from taking a new one.
    pub(super) fn guard(&mut self, task: &Task, job: &mut CollectionJob) -> Result<()> {
        let Some(path) = self.path.as_ref().filter(|_| task.is_leader_selected()) else { return Ok(()) };
        let edges = edges(task, job.query);
        if let Some(earlier) = self.history.around(path, task, edges)?.had(edges) {
            *job = earlier.unwrap_or(job).clone().repeated();
        } else if let Some(root) = path.ancestors().nth(2)
            && Some(job.query.start) < super::all::followed_until(root, task)?
        {
            *job = super::all::jobs::find(root, task, job.query)?.unwrap_or_else(|| job.clone()).repeated();
        }
        Ok(())
    }

    /// [Checks](Self::check) the result of `job`, and has it printed. A selected batch counts as had only after that.
    pub(super) fn show(
        &mut self,
        task: &Task,
        job: &CollectionJob,
        batch: &Batch,
        print: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let path = self.path.clone().filter(|_| task.is_leader_selected());
        path.as_ref().map_or(Ok(()), |path| append(&mut open(path)?, path, job))?;
        self.check(task, job.query, batch)?;
        print()?;
        path.map_or(Ok(()), |_| self.pass(task, job.query))
    }

    /// Has `--next` go past these selected batches.
    pub(super) fn pass(&self, task: &Task, batches: Interval) -> Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        append(&mut open(path)?, path, &edges(task, batches))
    }

    /// Remembers the result for `query`, and fails if any of its buckets has had another.
    fn check(&mut self, task: &Task, query: Interval, batch: &Batch) -> Result<()> {
        let hash = blake3::hash(&serde_json::to_vec(&(batch.count, &batch.totals))?).to_hex();
        self.remember(task, edges(task, query), hash[..32].into())
            .with_context(|| super::output::name(task, query))
    }

    fn remember(&mut self, task: &Task, (start, end): Edges, hash: String) -> Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let (mut file, new) = (open(path)?, (start, end, hash));
        file.lock()?;
        let earlier = self.history.around(path, task, (start, end))?.results();
        match earlier.filter(|old| start < old.1 && old.0 < end).min_by_key(|&old| *old != new) {
            None => append(&mut file, path, &new),
            Some(old) if *old == new => Ok(()),
            Some(old) => bail!(
                "the result differs from an earlier one for the same buckets, so the operators have lost data, as by restoring \
                 backups: tell them both\nto take it all the same, delete the line {} from {}",
                serde_json::to_string(old)?,
                path.display()
            ),
        }
    }
}

type Line = (u64, u64, String);
type Edges = (u64, u64);

fn edges(task: &Task, interval: Interval) -> Edges {
    (task.start_of(interval.start).0, task.start_of(interval.end).0)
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
        let mut seen = super::SeenResults { path: Some(file.path().into()), ..Default::default() };
        let results = [
            (10, 30, "a", true),
            (10, 30, "b", false),
            (20, 30, "a", false),
            (30, 40, "b", true),
            (10, 30, "a", true),
            // These lie beyond the part of the file that is in memory.
            (1 << 30, 1 << 31, "c", true),
            (30, 40, "c", false),
            (1 << 30, 1 << 32, "c", false),
        ];
        for (start, end, hash, is_taken) in results {
            let outcome = seen.remember(&crate::times::tests::hourly(), (start, end), hash.into());
            assert_eq!(outcome.is_ok(), is_taken, "{start} to {end}, {hash}");
        }
    }
}
