//! A hash of each result that this collector has had, so that it never takes two answers for one bucket.
//!
//! The operators release a bucket once. If both are restored from backups they forget that, and only the collector can tell.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead, BufReader, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use admin::files;
use anyhow::{Context, Result, ensure};
use client::{Batch, CollectionJob};
use dap::{Bucket, Interval, Task, Time};

use crate::print::say;

/// Where the files are, inside the folder of `--state`.
const FOLDER: &str = "results";

/// One task's results, in a file with a line for each: its start, its end and its hash.
///
/// A selected batch may also have a line with the job that fetched it. It then counts as had only once a line with its bare
/// edges follows, as one does for a batch that will never have a result.
pub(super) struct SeenResults(Option<PathBuf>);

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
        let warn =
            |error: &_| say!("warning: results are not compared with earlier ones: {error:#}: see --state");
        Self(path.inspect_err(warn).ok())
    }

    /// Whether a later run will find what this one notes: the user `has_chosen` the folder, or it has outlasted an earlier result.
    pub(super) fn is_lasting(&self, has_chosen: bool) -> bool {
        self.0.as_ref().is_some_and(|path| has_chosen || path.metadata().is_ok_and(|file| file.len() > 0))
    }

    /// The number of the first selected batch that has had no result, and has not been passed.
    /// Another run that asks for it is refused, for as long as the returned lock is held.
    pub(super) async fn claim_next(&self, task: &Task) -> Result<(Bucket, File)> {
        let path = self
            .0
            .as_ref()
            .context("--next needs a folder to remember batches in: see --state, or use --batch")?;
        let lock = super::position::lock(path).await.context("only one --next runs at a time")?;
        let pass = |next: u64, (start, end)| if start <= next { next.max(end) } else { next };
        let next = self.had(task)?.into_keys().fold(task.start_of(Bucket(1)).0, pass);
        Ok((task.bucket_of(Time(next)), lock))
    }

    /// Keeps the job of a selected batch that has been had from taking a new one.
    pub(super) fn guard(&self, task: &Task, job: &mut CollectionJob) -> Result<()> {
        if !task.is_leader_selected() {
            return Ok(());
        }
        if let Some(earlier) = self.had(task)?.remove(&edges(task, job.query)) {
            *job = earlier.unwrap_or_else(|| job.clone()).repeated();
        } else if let Some(root) = self.0.as_ref().and_then(|path| path.ancestors().nth(2))
            && Some(job.query.start) < super::all::followed_until(root, task)?
        {
            *job = super::all::jobs::find(root, task, job.query)?.unwrap_or_else(|| job.clone()).repeated();
        }
        Ok(())
    }

    /// The same for `--all`, which keeps no such file, but whose folder other commands may have been given.
    pub(super) fn guard_follower(root: &Path, task: &Task, job: &mut CollectionJob) -> Result<()> {
        let path = root.join(FOLDER).join(task.id.to_string());
        Self(Some(path).filter(|path| task.is_leader_selected() && path.exists())).guard(task, job)
    }

    /// The edges of all that has been had or passed, each with its job if that is known.
    fn had(&self, task: &Task) -> Result<BTreeMap<Edges, Option<CollectionJob>>> {
        let (mut had, mut jobs) = (BTreeMap::new(), BTreeMap::new());
        let Some(path) = &self.0 else { return Ok(had) };
        for line in BufReader::new(open(path)?).lines() {
            let line = line.with_context(|| format!("cannot read {}", path.display()))?;
            if let Ok((start, end, _)) = serde_json::from_str::<Line>(&line) {
                if !jobs.contains_key(&(start, end)) {
                    had.insert((start, end), None);
                }
            } else if let Ok(edges) = serde_json::from_str::<Edges>(&line) {
                had.insert(edges, jobs.get(&edges).cloned());
            } else if let Ok(job) = serde_json::from_str::<CollectionJob>(&line) {
                jobs.insert(edges(task, job.query), job);
            }
        }
        Ok(had)
    }

    /// [Checks](Self::check) the result of `job`, and has it printed. A selected batch counts as had only after that.
    pub(super) fn show(
        &self,
        task: &Task,
        job: &CollectionJob,
        batch: &Batch,
        print: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let path = self.0.as_ref().filter(|_| task.is_leader_selected());
        path.map_or(Ok(()), |path| append(&mut open(path)?, path, job))?;
        self.check(task, job.query, batch)?;
        print()?;
        path.map_or(Ok(()), |_| self.pass(task, job.query))
    }

    /// Has `--next` go past these selected batches.
    pub(super) fn pass(&self, task: &Task, batches: Interval) -> Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        append(&mut open(path)?, path, &edges(task, batches))
    }

    /// Remembers the result for `query`, and fails if any of its buckets has had another.
    fn check(&self, task: &Task, query: Interval, batch: &Batch) -> Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        let (start, end) = edges(task, query);
        let hash = blake3::hash(&serde_json::to_vec(&(batch.count, &batch.totals))?).to_hex();
        remember(path, (start, end, hash[..32].into())).with_context(|| super::output::name(task, query))
    }
}

type Line = (u64, u64, String);
type Edges = (u64, u64);

fn edges(task: &Task, interval: Interval) -> Edges {
    (task.start_of(interval.start).0, task.start_of(interval.end).0)
}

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
