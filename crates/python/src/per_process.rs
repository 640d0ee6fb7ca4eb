//! State that a forked process makes anew.

use std::thread;

use pyo3::prelude::*;

/// A value with locks and connections, and the way to make it.
pub(crate) struct PerProcess<T> {
    make: Box<dyn Fn() -> PyResult<T> + Send + Sync>,
    made: client::PerProcess<T>,
}

impl<T: Send> PerProcess<T> {
    pub(crate) fn new(make: impl Fn() -> PyResult<T> + Send + Sync + 'static) -> PyResult<Self> {
        // That takes about 30 KB of stack, which the caller's thread may lack. At its limit of threads, it has no other.
        let made = thread::scope(|scope| match thread::Builder::new().spawn_scoped(scope, &make) {
            Ok(thread) => thread.join().map_err(client::panicked)?,
            Err(_) => make(),
        });
        Ok(Self { made: client::PerProcess::new(made?), make: Box::new(make) })
    }

    pub(crate) fn get(&self) -> PyResult<&T> {
        self.made.get(&self.make)
    }
}
