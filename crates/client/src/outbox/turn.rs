//! The right to flush a folder, which spares the work of doing so twice.
//!
//! A fork inherits an `flock`, and would keep it after its parent was killed. So on Unix this is a lock of `fcntl`, which
//! belongs to one process. That does not part a process's threads, so they have a list.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

/// The lock files that are taken, each with its process, since a fork copies the list.
fn taken() -> MutexGuard<'static, Vec<(u32, PathBuf)>> {
    static TAKEN: Mutex<Vec<(u32, PathBuf)>> = Mutex::new(Vec::new());
    TAKEN.lock().expect("no holder panics")
}

/// It ends when it is dropped, or its process dies.
pub(crate) struct Turn {
    // Closing any descriptor of the file ends the process's lock, so this is closed before another thread may open it.
    _file: File,
    _entry: Entry,
}

struct Entry((u32, PathBuf));

impl Entry {
    fn add(path: &Path) -> Option<Self> {
        let (key, mut taken) = ((std::process::id(), path.to_owned()), taken());
        (!taken.contains(&key)).then(|| {
            taken.push(key.clone());
            Self(key)
        })
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        taken().retain(|key| *key != self.0);
    }
}

impl Turn {
    /// There is none while another has it.
    pub(super) fn take(folder: &Path) -> io::Result<Option<Self>> {
        let path = folder.canonicalize()?.join("flush.lock");
        let Some(entry) = Entry::add(&path) else { return Ok(None) };
        let file = File::options().create(true).read(true).append(true).open(path)?;
        Ok(try_lock(&file)?.then_some(Self { _file: file, _entry: entry }))
    }
}

#[cfg(unix)]
fn try_lock(file: &File) -> io::Result<bool> {
    use rustix::{
        fs::{FlockOperation, fcntl_lock},
        io::Errno,
    };
    match fcntl_lock(file, FlockOperation::NonBlockingLockExclusive) {
        Err(Errno::AGAIN | Errno::ACCESS) => Ok(false),
        locked => Ok(locked.map(|()| true)?),
    }
}

#[cfg(not(unix))]
fn try_lock(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Err(std::fs::TryLockError::WouldBlock) => Ok(false),
        locked => Ok(locked.map(|()| true)?),
    }
}
