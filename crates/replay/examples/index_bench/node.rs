//! Indexes driven as a node drives them: each saves a checkpoint on another thread when its table is full.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use splitsum_replay::{Index, Minute, Record, Store};
use tempfile::TempDir;

pub struct Node {
    dir: PathBuf,
    shards: Vec<Shard>,
}

struct Shard {
    dir: PathBuf,
    index: Index,
    saving: Option<JoinHandle<io::Result<Saved>>>,
    saved: Option<Saved>,
}

struct Saved {
    manifest: Vec<u8>,
    dir: TempDir,
}

impl Shard {
    fn open(dir: &Path, saved: Option<Saved>) -> Result<Self> {
        let from = saved.as_ref().map(|saved| (&saved.manifest[..], saved.dir.path()));
        Ok(Self { dir: dir.into(), index: Index::open(&dir.join("work"), "ids", from)?, saving: None, saved })
    }

    fn start_saving(&mut self) -> io::Result<()> {
        self.finish_saving()?;
        let (checkpoint, dir, previous) =
            (self.index.checkpoint(), TempDir::new_in(&self.dir)?, self.saved.take());
        self.saving = Some(thread::spawn(move || {
            let manifest = checkpoint(dir.path())?;
            drop(previous);
            Ok(Saved { manifest, dir })
        }));
        Ok(())
    }

    fn finish_saving(&mut self) -> io::Result<()> {
        if let Some(saving) = self.saving.take() {
            self.saved = Some(saving.join().expect("saving does not panic")?);
        }
        Ok(())
    }
}

impl Store for Shard {
    fn insert(&mut self, records: &[Record]) -> io::Result<Vec<Option<u64>>> {
        let owners = self.index.insert(records)?;
        if self.index.wants_checkpoint() {
            self.start_saving()?;
        }
        Ok(owners)
    }

    fn get(&self, key: u128) -> io::Result<Option<u64>> {
        self.index.get(key)
    }

    fn forget_through(&mut self, watermark: Minute) {
        self.index.forget_through(watermark);
    }

    fn forget(&mut self, expiries: &[std::ops::Range<Minute>]) {
        self.index.forget(expiries);
    }
}

impl Node {
    pub fn create(dir: &Path, indexes: usize) -> Result<Self> {
        Ok(Self {
            dir: dir.into(),
            shards: (0..indexes).map(|_| Shard::open(dir, None)).collect::<Result<_>>()?,
        })
    }

    pub fn indexes(&mut self) -> &mut [impl Store] {
        &mut self.shards
    }

    /// Waits for merges, and saves everything.
    pub fn settle(&mut self) -> Result<()> {
        for shard in &mut self.shards {
            shard.finish_saving()?;
            while shard.index.stats().merging {
                thread::sleep(Duration::from_millis(5));
            }
            shard.start_saving()?;
            shard.finish_saving()?;
        }
        Ok(())
    }

    pub fn restart(self) -> Result<Self> {
        let saved: Vec<_> = self.shards.into_iter().map(|shard| shard.saved).collect();
        let shards = saved.into_iter().map(|saved| Shard::open(&self.dir, saved)).collect::<Result<_>>()?;
        Ok(Self { dir: self.dir, shards })
    }

    /// Forgets, and gives back the disk space.
    pub fn expire(&mut self, watermark: Minute) -> Result<()> {
        self.shards.iter_mut().for_each(|shard| shard.forget_through(watermark));
        self.settle()
    }

    /// Copies the first index into `dir` and opens it there.
    pub fn replicate(&self, dir: &Path) -> Result<Index> {
        let saved = self.shards[0].saved.as_ref().expect("the node has settled");
        fs::create_dir(dir)?;
        for file in fs::read_dir(&saved.dir)? {
            let file = file?;
            let copy = dir.join(file.file_name());
            fs::copy(file.path(), &copy)?;
            File::open(copy)?.sync_all()?;
        }
        Ok(Index::open(&dir.join("work"), "ids", Some((&saved.manifest, dir)))?)
    }
}
