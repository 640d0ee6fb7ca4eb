//! State that a forked process makes anew.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use once_cell::race::OnceBox;

/// A value that belongs to one process. Another thread may be changing it as the process forks, and would never finish. So a
/// fork neither uses nor drops its parent's, and takes no lock to get its own.
pub struct PerProcess<T> {
    process: Process,
    /// It is missing only during a drop.
    value: Option<T>,
    of_fork: OnceBox<Self>,
}

impl<T> PerProcess<T> {
    /// This process's value.
    pub fn new(value: T) -> Self {
        Self { process: Process::this(), value: Some(value), of_fork: OnceBox::new() }
    }

    /// This process's value, which `make` gives if it has none yet.
    pub fn get<E>(&self, make: impl FnOnce() -> Result<T, E>) -> Result<&T, E> {
        let mut last = std::iter::successors(Some(self), |it| it.of_fork.get()).last().unwrap_or(self);
        if last.process != Process::this() {
            last = last.of_fork.get_or_try_init(|| make().map(Self::new).map(Box::new))?;
        }
        Ok(last.value.as_ref().expect("it has not been dropped"))
    }
}

impl<T> Drop for PerProcess<T> {
    fn drop(&mut self) {
        if self.process != Process::this() {
            std::mem::forget(self.value.take());
        }
    }
}

/// A process's ID may be an ancestor's: in a namespace of its own, or once the numbers have come round. So its forks are counted too.
#[derive(PartialEq)]
struct Process {
    id: u32,
    forks: u64,
}

static FORKS: AtomicU64 = AtomicU64::new(0);

impl Process {
    fn this() -> Self {
        #[cfg(unix)]
        count_forks();
        Self { id: std::process::id(), forks: FORKS.load(Relaxed) }
    }
}

#[cfg(unix)]
#[expect(unsafe_code, reason = "there is no safe way to hear of a fork")]
fn count_forks() {
    extern "C" fn in_child() {
        FORKS.fetch_add(1, Relaxed);
    }
    // A process that was forked during a `Once` would wait for it for ever. Threads that race here only count each fork twice.
    static IS_COUNTING: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
    if !IS_COUNTING.load(Relaxed) {
        // SAFETY: the handler only changes an atomic number.
        unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
        IS_COUNTING.store(true, Relaxed);
    }
}
