//! State that a forked process makes anew.

use std::sync::{Arc, Mutex};

use pyo3::prelude::*;

/// A value with locks and connections. Another thread may be using those as the process forks, and would never give them back.
pub(crate) struct PerProcess<T> {
    make: Box<dyn Fn() -> PyResult<T> + Send + Sync>,
    /// It is locked only under the interpreter's lock, which a thread that forks has.
    made: Mutex<(u32, Arc<T>)>,
}

impl<T> PerProcess<T> {
    pub(crate) fn new(make: impl Fn() -> PyResult<T> + Send + Sync + 'static) -> PyResult<Self> {
        Ok(Self { made: Mutex::new((std::process::id(), make()?.into())), make: Box::new(make) })
    }

    pub(crate) fn get(&self, _: Python<'_>) -> PyResult<Arc<T>> {
        let (mut made, process) = (self.made.lock().expect("no holder panics"), std::process::id());
        if made.0 != process {
            // Dropping the parent's could wait for one of its locks.
            std::mem::forget(std::mem::replace(&mut *made, (process, (self.make)()?.into())));
        }
        Ok(made.1.clone())
    }
}
