//! The lock under which a queue's file is changed.
//!
//! It is an `flock`, since a program of release 0.6.0 may share the folder. A fork would inherit that, and keep it for good if
//! its parent ended first. So a forked process closes its copies at once.

use std::{
    fs::File,
    io,
    path::Path,
    sync::{Mutex, MutexGuard},
};

/// It is held until it is dropped, or its process dies. Its thread must not fork meanwhile.
pub(crate) struct Lock(Option<File>);

/// The descriptors of this process's locks. Each is opened and closed under this guard, so a fork finds the list exact.
fn descriptors() -> MutexGuard<'static, Vec<i32>> {
    static OPEN: Mutex<Vec<i32>> = Mutex::new(Vec::new());
    OPEN.lock().expect("no holder panics")
}

impl Lock {
    /// Opens the file, and has `lock_file` lock it.
    pub(super) fn take(path: &Path, lock_file: impl Fn(&File) -> io::Result<()>) -> io::Result<Self> {
        #[cfg(unix)]
        forks::watch();
        let lock = {
            let mut open = descriptors();
            // Release 0.8.0 may have left one of root's, and reading it is enough.
            let file = super::files::open(path).or_else(|error| File::open(path).map_err(|_| error))?;
            open.extend(descriptor(&file));
            Self(Some(file))
        };
        lock.0.iter().try_for_each(lock_file)?;
        Ok(lock)
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let mut open = descriptors();
        if let Some(file) = self.0.take() {
            // A process that is being spawned runs no handler, and has a copy until its program starts.
            _ = file.unlock();
            open.retain(|&other| Some(other) != descriptor(&file));
        }
    }
}

#[cfg(unix)]
fn descriptor(file: &File) -> Option<i32> {
    Some(std::os::fd::AsRawFd::as_raw_fd(file))
}

#[cfg(not(unix))]
fn descriptor(_: &File) -> Option<i32> {
    None
}

#[cfg(unix)]
#[expect(unsafe_code, reason = "there is no safe way to hear of a fork")]
mod forks {
    use std::{
        cell::Cell,
        mem::ManuallyDrop,
        sync::{
            MutexGuard,
            atomic::{AtomicBool, Ordering::Relaxed},
        },
    };

    thread_local! {
        /// The list, while this thread forks. With no destructor, it also serves a thread that forks as it ends.
        static HELD: Cell<Option<ManuallyDrop<MutexGuard<'static, Vec<i32>>>>> = const { Cell::new(None) };
    }

    pub(super) fn watch() {
        // A process that was forked during a `Once` would wait for it for ever.
        static IS_WATCHING: AtomicBool = AtomicBool::new(false);
        if !IS_WATCHING.swap(true, Relaxed) {
            // SAFETY: the child's handler only closes descriptors and frees a mutex that its own thread holds.
            unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
        }
    }

    extern "C" fn before() {
        HELD.set(Some(ManuallyDrop::new(super::descriptors())));
    }

    extern "C" fn in_parent() {
        drop(HELD.take().map(ManuallyDrop::into_inner));
    }

    extern "C" fn in_child() {
        if let Some(mut open) = HELD.take().map(ManuallyDrop::into_inner) {
            for descriptor in open.drain(..) {
                // SAFETY: its owner is a thread that this process does not have, so nothing uses or closes it again.
                unsafe { libc::close(descriptor) };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copies_of_a_forked_process_hold_no_lock() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let _copy = Lock::take(file.path(), File::lock).unwrap().0.as_ref().unwrap().try_clone().unwrap();
        file.as_file().try_lock().unwrap();
    }
}
