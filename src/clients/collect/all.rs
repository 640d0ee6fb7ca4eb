//! `collect --all`: one process that follows every task of a folder, into one series of files.
//!
//! Each task has a [`Worker`] of its own, so none waits for another. They share their Leader's connections, and the [`Store`].

pub(super) mod jobs;
mod store;
mod worker;

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use admin::setup::read_public_file;
use anyhow::{Context, Result, ensure};
use client::{Aggregator, LeaderTraits, PublicFile, follow::Follower, http::Http};
use dap::{Bucket, SliceName, Task, TaskId};
use tokio::task::JoinHandle;

pub(super) use self::{store::followed_until, worker::short_pause};
use self::{
    store::{Standing, Store},
    worker::{Leader, Shared, Worker},
};
use super::{Args, earliest_bucket, position};
use crate::{
    clients::trusting,
    print::{self, say},
    signals::interruptible_despite_output,
};

/// How the name of a task's public file ends.
const SUFFIX: &str = ".task.json";
/// How often the folder is read again.
const SCAN_EVERY: Duration = Duration::from_secs(5);
/// The least pause between two commits of the store.
const COMMIT_EVERY: Duration = Duration::from_millis(20);
/// A commit writes every task's position, so the pause is also this many times as long as the last one took.
const COMMIT_PAUSES: u32 = 5;

/// What changes when a file is written or replaced.
type Stamp = (u64, u64, i64, i64);

struct Pipeline<'a> {
    args: &'a Args,
    http: Http,
    store: Store,
    shared: Arc<Shared>,
    leaders: HashMap<String, Arc<Leader>>,
    /// The task files as they were last read, with the IDs of the task or the slices in each that could be.
    files: BTreeMap<PathBuf, (Stamp, Option<Vec<TaskId>>)>,
    /// Each task's file and worker. A task that has two files has one worker.
    workers: HashMap<TaskId, (PathBuf, JoinHandle<bool>)>,
    /// How many workers have gone on from an earlier position.
    under_way: usize,
}

pub(super) async fn run(args: &Args) -> Result<()> {
    let (tasks, folder) = (Path::new(&args.source.task), args.state.folder(&args.source)?);
    ensure!(!list(tasks)?.is_empty() || !args.once, "{} has no file named *{SUFFIX}", tasks.display());
    ensure!(
        (args.skip_to.is_none() && args.skip_to_batch.is_none()) || tasks.is_file(),
        "--skip-to is for one task: name its file in place of the folder"
    );
    if args.skip_to.is_some() || args.skip_to_batch.is_some() {
        wanted(args, &read_public_file(tasks)?)?;
    }
    if !args.source.public_by.is_empty() {
        let files = Vec::from_iter(list(tasks)?.keys().filter_map(|path| read_public_file(path).ok()));
        let slices =
            Vec::from_iter(files.iter().flat_map(PublicFile::slices).map(|slice| slice.name().clone()));
        args.source.check_labels(&slices)?;
        ensure!(
            slices.iter().any(|slice| slice.is_slice() && args.source.wants(slice)),
            "--public-by: no task has a slice with these labels"
        );
    }
    let http = trusting(args.source.ca.as_deref())?;
    let _lock = position::lock(&store::positions_path(&folder)).await?;
    let store = Store::open(&folder)?;
    let shared = Arc::new(Shared {
        journal: store.journal(),
        folder,
        quantiles: args.quantiles.clone(),
        horizon: args.once.then(client::now),
        patience: args.patience(),
        fatal: OnceLock::new(),
    });
    let (leaders, files, workers) = Default::default();
    let mut pipeline = Pipeline { args, http, store, shared, leaders, files, workers, under_way: 0 };
    let outcome = interruptible_despite_output(pipeline.follow(tasks)).await;
    // After a failed write, only the next start can tell what is on the disk.
    if pipeline.store.is_sound() {
        pipeline.store.commit()?;
        pipeline.publish()?;
    }
    outcome
}

impl Pipeline<'_> {
    async fn follow(&mut self, tasks: &Path) -> Result<()> {
        self.scan(tasks).await?;
        if self.args.from.is_some() && self.under_way > 0 {
            say!("--from is not used for the {} tasks that are under way in this --state", self.under_way);
        }
        let mut scanned = Instant::now();
        while !(self.args.once && self.workers.values().all(|(_, worker)| worker.is_finished())) {
            if !self.args.once && scanned.elapsed() >= SCAN_EVERY {
                // The folder may be missing for a moment, while it is replaced.
                _ = self.scan(tasks).await.inspect_err(|error| say!("{error:#}"));
                scanned = Instant::now();
            }
            if let Some(cause) = self.shared.fatal.get() {
                anyhow::bail!("{cause}");
            }
            let began = Instant::now();
            self.store.commit()?;
            if self.store.is_ripe() {
                self.publish()?;
            }
            tokio::time::sleep(COMMIT_EVERY.max(COMMIT_PAUSES * began.elapsed()).min(SCAN_EVERY)).await;
        }
        let mut behind = self.files.values().filter(|(_, ids)| ids.is_none()).count();
        let all = behind + self.files.values().flat_map(|(_, ids)| ids).flatten().count();
        for (_, worker) in self.workers.values_mut() {
            behind += usize::from(!worker.await?);
        }
        ensure!(behind == 0, "{behind} of {all} tasks are not up to date");
        Ok(())
    }

    fn publish(&mut self) -> Result<()> {
        self.store.publish()?.map_or(Ok(()), |file| print::text(file.display().to_string()))
    }

    /// Stops the workers of files that have changed or gone, and starts those of files that are new.
    async fn scan(&mut self, tasks: &Path) -> Result<()> {
        let found = list(tasks)?;
        self.files.retain(|path, (stamp, _)| found.get(path) == Some(stamp));
        for (_, (_, worker)) in self.workers.extract_if(|_, (path, _)| !self.files.contains_key(path)) {
            worker.abort();
            // Its successor must start from its last position.
            _ = worker.await;
        }
        for (path, stamp) in found {
            let known = self.files.get(&path).map(|(_, ids)| ids.as_ref());
            let has_failed = known == Some(None);
            if known.flatten().is_none_or(|ids| !ids.iter().all(|id| self.workers.contains_key(id))) {
                let started = self.start_file(&path).inspect_err(|error| {
                    if !has_failed {
                        say!("{} is not followed: {error:#}", path.display());
                    }
                });
                self.files.insert(path, (stamp, started.ok()));
            }
        }
        self.shared.journal.end_scan();
        Ok(())
    }

    fn start_file(&mut self, path: &Path) -> Result<Vec<TaskId>> {
        let file = read_public_file(path)?;
        let slices = wanted(self.args, &file)?;
        let is_followed = slices.iter().any(|(task, _)| self.shared.journal.standing(task.id).is_some());
        let first_added_at = file.slices().filter_map(|slice| slice.traits().added_at).min();
        let start = |(task, traits): (Task, LeaderTraits)| {
            self.start(path, (task, traits), is_followed || traits.added_at > first_added_at)
        };
        slices.into_iter().map(start).collect()
    }

    fn start(&mut self, path: &Path, (task, traits): (Task, LeaderTraits), is_later: bool) -> Result<TaskId> {
        task.check().map_err(anyhow::Error::msg)?;
        let (id, settings) = (task.id, self.args.settings(&task, traits)?);
        let position = match self.shared.journal.standing(id) {
            _ if self.workers.contains_key(&id) => return Ok(id),
            Some(Standing::At(position)) if self.shared.journal.is_unanswered(id) => {
                self.args.corrected_position(&task, &settings, &position)?.unwrap_or(position)
            }
            Some(Standing::At(position) | Standing::Ended(position)) => {
                self.under_way += 1;
                position
            }
            None => {
                self.args.first_position(&task, &settings, self.first_bucket(&task, traits, is_later)?)?
            }
        };
        let aggregator = Aggregator::new(self.http.clone(), [&task.leader_url])?;
        // Each draft has a path of its own.
        let host = String::from_iter(task.leader_url.split_inclusive('/').take(3));
        let leader = self.leaders.entry(host).or_insert_with(|| Leader::new().into());
        let skip_to = self.args.skip_edge(&task)?;
        let follower = Follower::new(task, settings, position);
        let files = [path.into(), credential_of(path, self.args.credential.as_deref())];
        let worker = Worker::new(self.shared.clone(), (leader.clone(), aggregator), follower, files);
        self.workers.insert(id, (path.into(), tokio::spawn(worker.run(skip_to))));
        Ok(id)
    }

    /// Where a task starts that has no position. This machine's clock may be wrong, and the file may have waited for any time. So
    /// that clock can only move the start back from where the file puts it, unless the user's options say otherwise. A slice
    /// that `is_later` than others of its file starts as early as it can hold a report.
    fn first_bucket(&self, task: &Task, leader: LeaderTraits, is_later: bool) -> Result<Bucket> {
        if task.is_leader_selected() {
            return Ok(Bucket(1));
        }
        let back = self.args.last.map(|span| client::now().minus(span.as_secs()));
        let given = self.args.from.or(self.args.at).map(|it| it.time);
        if let Some(time) = given.or(self.shared.journal.first_start(task.id, back)) {
            return Ok(task.bucket_of(time));
        }
        let added_at = leader.added_at.context(
            "its file does not say when the task was added: have its operator write the file again, or run once with this \
             file in place of the folder, and with `--once --from TIME`",
        )?;
        // Its operator's clocks may have been ahead, and a client's may be a little slow.
        let first = added_at.min(client::now()).minus(task.time_precision_secs);
        let first = match SliceName::of(&task.name).is_slice() {
            true if is_later => task.start_of(earliest_bucket(task, leader, added_at)),
            true => first.minus(self.args.lag.unwrap_or_default().as_secs()),
            false => first,
        };
        Ok(task.bucket_of(back.map_or(first, |back| back.min(first))))
    }
}

/// The task in a file, or those of its slices that are to be followed.
fn wanted(args: &Args, file: &PublicFile) -> Result<Vec<(Task, LeaderTraits)>> {
    let slices = Vec::from_iter(file.slices().filter(|slice| args.source.wants(slice.name())));
    args.check_skip(&Vec::from_iter(slices.iter().map(|slice| slice.name().clone())))?;
    Ok(slices.iter().map(|slice| (slice.task(), slice.traits())).collect())
}

/// The task files in the folder `tasks`, or else that one file.
fn list(tasks: &Path) -> Result<BTreeMap<PathBuf, Stamp>> {
    let stamped = |path: PathBuf| {
        let stamp = path.metadata().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
        (path, stamp.unwrap_or_default())
    };
    if tasks.is_file() {
        return Ok([stamped(tasks.into())].into());
    }
    let entries = fs::read_dir(tasks).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let entries = entries.with_context(|| format!("cannot read the folder {}", tasks.display()))?;
    let is_task = |name: &str| name.ends_with(SUFFIX) && !name.starts_with('.');
    let files = entries.iter().filter(|entry| is_task(&entry.file_name().to_string_lossy()));
    Ok(files.map(|entry| stamped(entry.path())).collect())
}

/// The file that is `given`, or else the task's own in that folder, or else the one beside the task's file.
fn credential_of(task_file: &Path, given: Option<&Path>) -> PathBuf {
    let name = task_file.file_name().unwrap_or_default().to_string_lossy();
    let stem = name.strip_suffix(SUFFIX).unwrap_or(&name);
    let own = format!("{stem}.collector.json");
    match given {
        None => task_file.with_file_name(own),
        Some(file) if !file.is_dir() => file.into(),
        // `local up` has the shorter name.
        Some(folder) => {
            Some(folder.join(format!("{stem}.json"))).filter(|it| it.exists()).unwrap_or(folder.join(own))
        }
    }
}
