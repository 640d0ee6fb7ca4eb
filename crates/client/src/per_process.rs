//! State that a forked process makes anew.

use once_cell::race::OnceBox;

/// A value that belongs to one process. Another thread may be changing it as the process forks, and would never finish. So a
/// fork neither uses nor drops its parent's, and takes no lock to get its own.
pub struct PerProcess<T> {
    process: u32,
    /// It is missing only during a drop.
    value: Option<T>,
    of_fork: OnceBox<Self>,
}

impl<T> PerProcess<T> {
    /// This process's value.
    pub fn new(value: T) -> Self {
        Self { process: std::process::id(), value: Some(value), of_fork: OnceBox::new() }
    }

    /// This process's value, which `make` gives if it has none yet.
    pub fn get<E>(&self, make: impl FnOnce() -> Result<T, E>) -> Result<&T, E> {
        let mut last = std::iter::successors(Some(self), |it| it.of_fork.get()).last().unwrap_or(self);
        if last.process != std::process::id() {
            last = last.of_fork.get_or_try_init(|| make().map(Self::new).map(Box::new))?;
        }
        Ok(last.value.as_ref().expect("it has not been dropped"))
    }
}

impl<T> Drop for PerProcess<T> {
    fn drop(&mut self) {
        if self.process != std::process::id() {
            std::mem::forget(self.value.take());
        }
    }
}
