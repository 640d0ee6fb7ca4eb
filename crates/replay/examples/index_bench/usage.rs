//! What the process uses, as the kernel counts it.

use std::{
    cmp::Reverse,
    fs::{self, File, Metadata},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::{
    fs::{Advice, fadvise},
    time::{ClockId, clock_gettime},
};
use walkdir::WalkDir;

/// Counts all threads, the one that makes the IDs and the one that evicts included.
pub struct Meter {
    start: Instant,
    cpu: Duration,
    written_bytes: u64,
    reads: u64,
}

impl Meter {
    pub fn start() -> Result<Self> {
        Ok(Self {
            start: Instant::now(),
            cpu: clock_gettime(ClockId::ProcessCPUTime).try_into()?,
            written_bytes: counter("io", "wchar:")?,
            reads: counter("io", "syscr:")?,
        })
    }

    pub fn print(&self, phase: &str, ids: u64) -> Result<()> {
        let (now, ids) = (Self::start()?, ids as f64);
        let seconds = self.start.elapsed().as_secs_f64();
        println!(
            "{phase}: {seconds:.2} s, {:.0} IDs/s; an ID: {:.3} µs of CPU, {:.1} bytes written, {:.4} reads",
            ids / seconds,
            (now.cpu - self.cpu).as_secs_f64() * 1e6 / ids,
            (now.written_bytes - self.written_bytes) as f64 / ids,
            (now.reads - self.reads) as f64 / ids,
        );
        Ok(())
    }
}

pub fn print_size(dir: &Path, ids: u64) -> Result<()> {
    let files = files(dir);
    let disk: u64 = files.iter().map(|(_, metadata)| metadata.len()).sum();
    println!(
        "    {ids} IDs in {} files; an ID: {:.1} bytes of disk, {:.2} of memory; peak memory {} MB",
        files.len(),
        disk as f64 / ids as f64,
        resident_bytes()? as f64 / ids as f64,
        counter("status", "VmHWM:")? * 1024 / 1_000_000,
    );
    Ok(())
}

/// Stands in for a machine with little memory, until the returned value is dropped.
pub fn cap_page_cache(dir: &Path, memory_bytes: u64) -> mpsc::Sender<()> {
    let (dir, (guard, stop)) = (dir.to_owned(), mpsc::channel());
    thread::spawn(move || {
        while stop.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
            evict(&dir, memory_bytes.saturating_sub(resident_bytes().expect("the kernel reports memory")));
        }
    });
    guard
}

/// Drops all but the newest `keep_bytes` of the files from the page cache.
pub fn evict(dir: &Path, keep_bytes: u64) {
    let mut bytes = 0;
    for (path, metadata) in files(dir) {
        bytes += metadata.len();
        // A file may have been deleted since it was listed.
        if bytes > keep_bytes
            && let Ok(file) = File::open(path)
        {
            fadvise(&file, 0, None, Advice::DontNeed).expect("a plain file takes advice");
        }
    }
}

/// Newest first, and once each however many links they have.
fn files(dir: &Path) -> Vec<(PathBuf, Metadata)> {
    let entries = WalkDir::new(dir).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    let mut files: Vec<_> = entries
        .filter_map(|entry| entry.metadata().ok().map(|metadata| (entry.into_path(), metadata)))
        .collect();
    files.sort_by_key(|(_, metadata)| Reverse((metadata.mtime(), metadata.ino())));
    files.dedup_by_key(|(_, metadata)| metadata.ino());
    files
}

fn resident_bytes() -> Result<u64> {
    Ok(counter("status", "VmRSS:")? * 1024)
}

fn counter(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file))?;
    let value = text.split_whitespace().skip_while(|&word| word != name).nth(1);
    Ok(value.with_context(|| format!("no {name} in /proc/self/{file}"))?.parse()?)
}
