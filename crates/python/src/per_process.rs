//! State that a forked process makes anew.

use pyo3::prelude::*;

/// A value with locks and connections, and the way to make it.
pub(crate) struct PerProcess<T> {
    make: Box<dyn Fn() -> PyResult<T> + Send + Sync>,
    made: client::PerProcess<T>,
}

impl<T> PerProcess<T> {
    pub(crate) fn new(make: impl Fn() -> PyResult<T> + Send + Sync + 'static) -> PyResult<Self> {
        Ok(Self { made: client::PerProcess::new(make()?), make: Box::new(make) })
    }

    pub(crate) fn get(&self) -> PyResult<&T> {
        self.made.get(&self.make)
    }
}
