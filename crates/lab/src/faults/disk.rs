//! Disk faults: a data directory that is emptied, restored from an old copy, damaged or full.

use std::{
    fmt, fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rand::{Rng, seq::IndexedRandom};
use tokio::process::Command;

use super::run;
use crate::system::files_within;

/// What a file system of a node's own may take of this machine's memory.
const OWN_DISK_SIZE: &str = "size=4g";
/// How many files one fault damages.
const DAMAGED_FILES: usize = 6;

/// Deletes what a folder holds. The folder stays, since it may be a mount point.
pub(super) fn empty(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}

/// A data directory as it once was.
pub(super) struct Backup {
    original: PathBuf,
    copy: PathBuf,
}

impl Backup {
    pub(super) async fn of(dir: &Path) -> Result<Self> {
        let copy = dir.with_extension("copy");
        run(Command::new("cp").arg("-aT").arg(dir).arg(&copy)).await?;
        Ok(Self { original: dir.into(), copy })
    }

    pub(super) async fn restore(self) -> Result<()> {
        empty(&self.original)?;
        run(Command::new("cp").arg("-aT").arg(&self.copy).arg(&self.original)).await?;
        Ok(fs::remove_dir_all(&self.copy)?)
    }
}

/// Bytes that were overwritten in some files of a data directory.
pub(super) struct Damage(Vec<Spot>);

struct Spot {
    name: PathBuf,
    file: fs::File,
    offset: u64,
    before: Vec<u8>,
    after: Vec<u8>,
}

impl Damage {
    /// Each spot is one flipped bit, or a block of noise or zeros. Large files are likelier to be hit.
    pub(super) fn inflict(dir: &Path) -> Result<Self> {
        let sized = |path: PathBuf| Some((path.metadata().ok()?.len(), path)).filter(|(size, _)| *size > 0);
        let files: Vec<_> = files_within(dir).into_iter().filter_map(sized).collect();
        let mut rng = rand::rng();
        let mut spots = Vec::new();
        let weight = |(size, _): &(u64, PathBuf)| (*size as f64).powf(0.3);
        for (size, path) in files.choose_multiple_weighted(&mut rng, DAMAGED_FILES, weight)? {
            let file = fs::File::options().read(true).write(true).open(path)?;
            let offset = rng.random_range(0..*size);
            let mut before = vec![0; (size - offset).min(4096) as usize];
            file.read_exact_at(&mut before, offset)?;
            let mut after = before.clone();
            match rng.random_range(0..3) {
                0 => after[0] ^= 1 << rng.random_range(0..8),
                1 => rng.fill(&mut after[..]),
                _ => after.fill(0),
            }
            file.write_all_at(&after, offset)?;
            spots.push(Spot { name: path.strip_prefix(dir)?.into(), file, offset, before, after });
        }
        Ok(Self(spots))
    }

    /// Mends the spots that the node has not cut off or written over.
    pub(super) fn undo(self) -> Result<()> {
        for Spot { file, offset, before, after, .. } in self.0.into_iter().rev() {
            let mut found = vec![0; after.len()];
            if file.read_exact_at(&mut found, offset).is_ok() && found == after {
                file.write_all_at(&before, offset)?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spots: Vec<_> =
            self.0.iter().map(|spot| format!("{}@{}", spot.name.display(), spot.offset)).collect();
        f.write_str(&spots.join(" "))
    }
}

/// A file system in memory, over a data directory. It is unmounted when dropped.
pub(super) struct OwnDisk(PathBuf);

impl OwnDisk {
    pub(super) async fn mount(dir: &Path) -> Result<Self> {
        let contents = Backup::of(dir).await?;
        empty(dir)?;
        let mounted =
            run(Command::new("mount").args(["-t", "tmpfs", "-o", OWN_DISK_SIZE, "drill"]).arg(dir)).await;
        mounted
            .context("clusters.own_disks needs the right to mount: be root, or run under `unshare -rm`")?;
        let disk = Self(dir.into());
        contents.restore().await.map(|()| disk)
    }
}

impl Drop for OwnDisk {
    fn drop(&mut self) {
        _ = std::process::Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

/// Shrinks a file system to what it holds. That fails if the node has just written more, so it tries again.
pub(super) async fn fill(dir: &Path) -> Result<()> {
    let mut outcome = Ok(());
    for slack_bytes in (0..12).map(|step| (4096u64 << step) - 4096) {
        let space = rustix::fs::statvfs(dir)?;
        let used_bytes = (space.f_blocks - space.f_bfree) * space.f_frsize;
        outcome = resize(dir, &format!("size={}", (used_bytes + slack_bytes).max(4096))).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

/// Gives a file system that was filled its full size again.
pub(super) async fn release(dir: &Path) -> Result<()> {
    resize(dir, OWN_DISK_SIZE).await
}

async fn resize(dir: &Path, size: &str) -> Result<()> {
    run(Command::new("mount").args(["-o", &format!("remount,{size}")]).arg(dir)).await
}
