//! The right to flush a folder, which spares the work of doing so twice.
//!
//! A fork inherits an `flock`, and would keep it after its parent was killed. So on Unix this is a lock of `fcntl`, which
//! belongs to one process. That does not part a process's threads, so they have a list.

use std::{
    convert::Infallible,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

use once_cell::race::OnceBox;

use super::files;
use crate::PerProcess;

/// The lock files that this process has taken.
fn taken() -> MutexGuard<'static, Vec<PathBuf>> {
    static TAKEN: OnceBox<PerProcess<Mutex<Vec<PathBuf>>>> = OnceBox::new();
    let taken = TAKEN.get_or_init(|| PerProcess::new(Mutex::default()).into());
    let Ok(taken) = taken.get(|| Ok::<_, Infallible>(Mutex::default()));
    taken.lock().expect("no holder panics")
}

/// It ends when it is dropped, or its process dies.
pub(crate) struct Turn {
    // Closing any descriptor of the file ends the process's lock, so this is closed before another thread may open it.
    _file: File,
    _entry: Entry,
}

struct Entry(PathBuf);

impl Entry {
    fn add(path: &Path) -> Option<Self> {
        let (key, mut taken) = (path.to_owned(), taken());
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
        let file = match files::open(&path) {
            // Release 0.8.0 may have left one of root's.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                fs::remove_file(&path).and_then(|()| files::open(&path))?
            }
            opened => opened?,
        };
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
