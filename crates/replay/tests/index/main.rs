//! The index, through its public interface.

mod cohorts;
mod damage;
mod lifecycle;
mod model;

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use splitsum_replay::{Checkpoint, Index, Minute, Record, Store};
use tempfile::TempDir;

/// A work directory, with room for checkpoints beside it.
struct Disk(TempDir);

struct Saved {
    manifest: Vec<u8>,
    dir: TempDir,
}

impl Disk {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn work_dir(&self) -> PathBuf {
        self.0.path().join("work")
    }

    fn empty(&self) -> Index {
        Index::open(&self.work_dir(), "ids", None).unwrap()
    }

    fn open(&self, saved: &Saved) -> std::io::Result<Index> {
        Index::open(&self.work_dir(), "ids", Some((&saved.manifest, saved.dir.path())))
    }

    fn save(&self, checkpoint: Checkpoint) -> std::io::Result<Saved> {
        let dir = TempDir::new_in(self.0.path())?;
        Ok(Saved { manifest: checkpoint(dir.path())?, dir })
    }

    /// Inserts new records, and takes a checkpoint.
    fn add(&self, index: &mut Index, records: &[Record]) -> Saved {
        assert_eq!(index.insert(records).unwrap(), vec![None; records.len()]);
        self.save(index.checkpoint()).unwrap()
    }
}

fn minute(number: u32) -> Minute {
    Minute::floor(Duration::from_mins(number.into()))
}

fn records(numbers: Range<u64>, expiry_minute: u32) -> Vec<Record> {
    let expires = minute(expiry_minute);
    numbers.map(|number| Record { key: u128::from(number) << 16, value: !number, expires }).collect()
}

fn assert_holds(index: &mut Index, records: &[Record]) {
    let rivals: Vec<_> = records.iter().map(|record| Record { value: 0, ..*record }).collect();
    let owners: Vec<_> = records.iter().map(|record| Some(record.value)).collect();
    assert!(index.insert(&rivals).unwrap() == owners, "a record is missing or has changed");
}

fn wait_for_merges(index: &Index) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while index.stats().merging {
        assert!(Instant::now() < deadline, "merging never ends");
        thread::sleep(Duration::from_millis(1));
    }
}

fn files(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}
