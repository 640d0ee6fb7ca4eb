//! The files of `collect --all`: numbered files of results, which appear whole and never change, and every task's position.
//!
//! Rows wait in a hidden file. A commit appends to it, and then replaces the positions, which say how long it is. So after a kill, any
//! rows beyond that length are cut off, and their tasks ask again. Publishing renames the file. If the positions speak of a file that
//! is gone, it was published, whatever its readers have done with it since.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use admin::files::{self, Access};
use anyhow::{Context, Result, ensure};
use client::follow::Position;
use dap::{Bucket, Task, TaskId, Time};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// The version of the layout of the positions' file. The first also had the times of scans, and is read too.
const VERSION: u32 = 2;
/// How long a row waits for others, so that an hour makes few files.
const GATHERING: Duration = Duration::from_secs(10);
/// The folder, inside that of the results, with everything else.
pub(super) const HIDDEN: &str = ".state";

/// How far a task has been followed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Standing {
    At(Position),
    /// The Leader has said that no batch follows this position. A restore from a backup can undo that.
    Ended(Position),
}

#[derive(Default, Serialize, Deserialize)]
struct Positions {
    version: u32,
    /// How many files of results there have been.
    published: u64,
    /// The length of the rows that wait to be the next.
    waiting_bytes: u64,
    tasks: BTreeMap<TaskId, Standing>,
    /// Whether no run has yet read the folder of tasks to its end.
    #[serde(default)]
    is_new: bool,
    /// Where `--last` has put the start of each task that the first such run found, until it has a position.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    starts: BTreeMap<TaskId, Time>,
    /// The tasks that are still at their start, and for which no Leader has ever answered.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    unanswered: BTreeSet<TaskId>,
}

/// What the next commit will store. Workers write here.
pub(super) struct Journal {
    draft: Mutex<Draft>,
    /// How many changes are on the disk.
    committed: watch::Sender<u64>,
}

struct Draft {
    positions: Positions,
    rows: String,
    changes: u64,
}

impl Journal {
    fn draft(&self) -> MutexGuard<'_, Draft> {
        self.draft.lock().expect("no holder panics")
    }

    pub(super) fn standing(&self, task: TaskId) -> Option<Standing> {
        self.draft().positions.tasks.get(&task).cloned()
    }

    pub(super) fn is_unanswered(&self, task: TaskId) -> bool {
        self.draft().positions.unanswered.contains(&task)
    }

    pub(super) fn note_answer(&self, task: TaskId) {
        let mut draft = self.draft();
        draft.changes += u64::from(draft.positions.unanswered.remove(&task));
    }

    /// The start of a task that has no position, if the very first scan has found it. That scan `asks` for one.
    pub(super) fn first_start(&self, task: TaskId, asks: Option<Time>) -> Option<Time> {
        let positions = &mut self.draft().positions;
        if positions.is_new {
            positions.starts.extend(asks.map(|time| (task, time)));
        }
        positions.starts.get(&task).copied()
    }

    /// Notes that the folder of tasks has been read. Any task that comes now is a later one.
    pub(super) fn end_scan(&self) {
        let mut draft = self.draft();
        draft.changes += u64::from(std::mem::take(&mut draft.positions.is_new));
    }

    /// Moves a task on, past the buckets that `rows` tell of. The future ends once both are on the disk.
    pub(super) fn put(
        &self,
        task: TaskId,
        standing: Standing,
        rows: &str,
    ) -> impl Future<Output = ()> + use<> {
        let mut draft = self.draft();
        if draft.positions.tasks.insert(task, standing).is_none() {
            draft.positions.unanswered.insert(task);
        }
        if !rows.is_empty() {
            draft.positions.unanswered.remove(&task);
        }
        draft.positions.starts.remove(&task);
        draft.rows += rows;
        draft.changes += 1;
        let (change, mut committed) = (draft.changes, self.committed.subscribe());
        async move { _ = committed.wait_for(|&committed| committed >= change).await }
    }
}

/// The writer of one folder, whose lock the caller holds.
pub(super) struct Store {
    folder: PathBuf,
    journal: Arc<Journal>,
    /// When the rows that wait are to be published.
    ripe_at: Option<Instant>,
    is_sound: bool,
}

pub(super) fn positions_path(folder: &Path) -> PathBuf {
    folder.join(HIDDEN).join("positions")
}

/// The first bucket of a task that `--all` has not passed, if it has followed that task into this folder.
pub(in crate::clients::collect) fn followed_until(folder: &Path, task: &Task) -> Result<Option<Bucket>> {
    let path = positions_path(folder);
    if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
        return Ok(None);
    }
    let standing = files::read_json::<Positions>(&path)?.tasks.remove(&task.id);
    Ok(standing.map(|(Standing::At(position) | Standing::Ended(position))| position.start()))
}

impl Store {
    /// Goes on from the last commit.
    pub(super) fn open(folder: &Path) -> Result<Self> {
        let path = positions_path(folder);
        let context = || format!("cannot read {}", path.display());
        let mut positions: Positions = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Positions { is_new: true, ..Positions::default() }
            }
            read => serde_json::from_slice(&read.with_context(context)?).with_context(context)?,
        };
        ensure!(positions.version <= VERSION, "{} is of a later release of splitsum", path.display());
        positions.version = VERSION;
        let waiting = waiting_path(folder, positions.published);
        if positions.waiting_bytes > 0 && !waiting.try_exists()? {
            (positions.published, positions.waiting_bytes) = (positions.published + 1, 0);
        } else if positions.waiting_bytes > 0 {
            ensure!(
                waiting.metadata()?.len() >= positions.waiting_bytes,
                "{} has lost rows",
                waiting.display()
            );
        }
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let number =
                name.strip_prefix("batches-").and_then(|rest| rest.strip_suffix(".jsonl")?.parse().ok());
            ensure!(
                number <= Some(positions.published),
                "{} is missing, or older than {name}, so batches would be written twice: put it back, or give \
                 another --state",
                path.display()
            );
        }
        // A kill may have left a new copy of the positions half written.
        for entry in fs::read_dir(folder.join(HIDDEN)).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(".tmp") {
                fs::remove_file(entry.path())?;
            }
        }
        // An earlier run's rows wait no longer, since this run may be as short.
        let ripe_at = (positions.waiting_bytes > 0).then(Instant::now);
        let draft = Mutex::new(Draft { positions, rows: String::new(), changes: 1 });
        let journal = Arc::new(Journal { draft, committed: watch::Sender::new(0) });
        let mut store = Self { folder: folder.into(), journal, ripe_at, is_sound: true };
        // A folder that cannot be written shows now, and not after a batch has been closed.
        store.commit().map(|()| store)
    }

    pub(super) fn journal(&self) -> Arc<Journal> {
        self.journal.clone()
    }

    /// Whether no write has failed.
    pub(super) fn is_sound(&self) -> bool {
        self.is_sound
    }

    /// Whether rows have waited long enough to be published.
    pub(super) fn is_ripe(&self) -> bool {
        self.ripe_at.is_some_and(|time| time <= Instant::now())
    }

    /// Stores the journal's changes, if there are any.
    pub(super) fn commit(&mut self) -> Result<()> {
        let mut draft = self.journal.draft();
        if draft.changes == *self.journal.committed.borrow() {
            return Ok(());
        }
        self.is_sound = false;
        let (rows, changes) = (std::mem::take(&mut draft.rows), draft.changes);
        let (path, offset) =
            (waiting_path(&self.folder, draft.positions.published), draft.positions.waiting_bytes);
        draft.positions.waiting_bytes += rows.len() as u64;
        let positions = serde_json::to_vec(&draft.positions)?;
        drop(draft);
        if !rows.is_empty() {
            if offset == 0 {
                files::write(&path, rows, Access::Public)?;
            } else {
                change(&path, |file| file.write_all_at(rows.as_bytes(), offset))?;
            }
            self.ripe_at.get_or_insert(Instant::now() + GATHERING);
        }
        files::write(&positions_path(&self.folder), positions, Access::Private)?;
        self.journal.committed.send_replace(changes);
        self.is_sound = true;
        Ok(())
    }

    /// Makes the committed rows, if there are any, the next file of results, and returns its path.
    pub(super) fn publish(&mut self) -> Result<Option<PathBuf>> {
        let Positions { published, waiting_bytes, .. } = self.journal.draft().positions;
        if self.ripe_at.take().is_none() {
            return Ok(None);
        }
        self.is_sound = false;
        let waiting = waiting_path(&self.folder, published);
        let path = self.folder.join(format!("batches-{:09}.jsonl", published + 1));
        change(&waiting, |file| file.set_len(waiting_bytes))?;
        files::rename(&waiting, &path)?;
        let mut draft = self.journal.draft();
        (draft.positions.published, draft.positions.waiting_bytes) = (published + 1, 0);
        draft.changes += 1;
        drop(draft);
        self.commit().map(|()| Some(path))
    }
}

fn waiting_path(folder: &Path, published: u64) -> PathBuf {
    folder.join(HIDDEN).join(format!("waiting-{}", published + 1))
}

/// Changes a file that exists, durably.
fn change(path: &Path, change: impl FnOnce(&File) -> std::io::Result<()>) -> Result<()> {
    let changed =
        File::options().write(true).open(path).and_then(|file| change(&file).and_then(|()| file.sync_data()));
    changed.with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use dap::Bucket;

    use super::*;
    use crate::clients::collect::released;

    const TASK: TaskId = TaskId([1; 32]);

    /// The bucket that the stored position starts at.
    fn next(store: &Store) -> u64 {
        let standing = serde_json::to_value(store.journal.standing(TASK)).unwrap();
        standing["at"]["job"]["query"]["start"].as_u64().unwrap_or(0)
    }

    fn advance(store: &mut Store) {
        let bucket = next(store);
        drop(store.journal.put(TASK, Standing::At(Position::at(Bucket(bucket + 1))), &format!("{bucket}\n")));
        store.commit().unwrap();
    }

    /// Each step ends by replacing the positions, so putting the old ones back is a kill just before that. The reader takes
    /// every file away at once.
    #[test]
    fn every_series_of_steps_and_kills_publishes_each_row_once() {
        for series in 0..4_u32.pow(4) {
            let folder = tempfile::tempdir().unwrap();
            let (path, mut read) = (positions_path(folder.path()), BTreeMap::new());
            let mut publish = |store: &mut Store| {
                if let Some(file) = store.publish().unwrap() {
                    assert_eq!(read.insert(file.clone(), fs::read_to_string(&file).unwrap()), None);
                    fs::remove_file(file).unwrap();
                }
            };
            let mut store = Store::open(folder.path()).unwrap();
            for step in (0..4).map(|place| series >> (2 * place)) {
                let before = fs::read(&path).unwrap();
                if step & 1 == 0 {
                    advance(&mut store)
                } else {
                    publish(&mut store)
                }
                if step & 2 != 0 {
                    fs::write(&path, before).unwrap();
                    store = Store::open(folder.path()).unwrap();
                }
            }
            publish(&mut store);
            let expected = String::from_iter((0..next(&store)).map(|bucket| format!("{bucket}\n")));
            assert_eq!(String::from_iter(read.into_values()), expected, "{series:08b}");
        }
    }

    #[test]
    fn a_folder_of_release_0_7_0_goes_on_with_its_positions_and_its_numbering() {
        let folder = released::unpack();
        let (results, task) = (folder.path().join("results"), |name| released::task(folder.path(), name));
        let mut store = Store::open(&results).unwrap();
        advance(&mut store);
        assert_eq!(store.publish().unwrap(), Some(results.join("batches-000000002.jsonl")));
        let starts = ["t", "sized"].map(|name| followed_until(&results, &task(name)).unwrap());
        assert_eq!(starts, [released::NEXT, Bucket(3)].map(Some));
    }

    #[test]
    fn the_first_scans_starts_outlast_a_kill_before_or_after_it_and_later_tasks_get_none() {
        let folder = tempfile::tempdir().unwrap();
        drop(Store::open(folder.path()).unwrap());
        let mut store = Store::open(folder.path()).unwrap();
        assert_eq!(store.journal.first_start(TASK, Some(Time(5))), Some(Time(5)));
        store.journal.end_scan();
        store.commit().unwrap();
        let journal = Store::open(folder.path()).unwrap().journal;
        let starts = [TASK, TaskId([2; 32])].map(|task| journal.first_start(task, Some(Time(9))));
        assert_eq!(starts, [Some(Time(5)), None]);
    }

    #[test]
    fn rows_of_a_run_that_was_killed_are_published_at_once() {
        let folder = tempfile::tempdir().unwrap();
        advance(&mut Store::open(folder.path()).unwrap());
        assert!(Store::open(folder.path()).unwrap().is_ripe());
    }

    #[test]
    fn positions_that_are_older_than_the_results_are_refused() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = Store::open(folder.path()).unwrap();
        advance(&mut store);
        store.publish().unwrap();
        fs::remove_file(positions_path(folder.path())).unwrap();
        assert!(Store::open(folder.path()).err().unwrap().to_string().contains("written twice"));
    }
}
