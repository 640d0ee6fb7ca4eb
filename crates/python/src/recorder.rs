//! Running values, and their pings.

use std::{collections::BTreeMap, path::PathBuf};

use client::recorder::Verb;
use pyo3::prelude::*;

use crate::{
    invalid,
    outbox::{Given, connecting, failed},
    pairs, run,
};

#[pyclass(frozen)]
pub(crate) struct Recorder(client::Recorder);

#[pymethods]
impl Recorder {
    #[new]
    fn new(
        task: &str,
        folder: PathBuf,
        public_by: BTreeMap<String, String>,
        authorities: (Option<String>, Option<String>),
        headers: BTreeMap<String, String>,
        timeout: f64,
    ) -> PyResult<Self> {
        let connect = connecting(authorities, headers, timeout)?;
        client::Recorder::open(folder, task.as_bytes(), &pairs(&public_by), connect).map(Self).map_err(failed)
    }

    fn record(&self, verb: &str, metric: &str, value: &Bound<'_, PyAny>) -> PyResult<()> {
        let refusal =
            self.0.record(verb.parse::<Verb>().map_err(invalid)?, metric, Given::of(value)?.value());
        refusal.map_or(Ok(()), |cause| Err(invalid(cause)))
    }

    /// Returns its state, time and cause.
    fn tick(&self, py: Python<'_>) -> PyResult<(&'static str, Option<u64>, Option<String>)> {
        let (state, until, cause) = run(py, async |_| self.0.tick().await)??.parts();
        Ok((state, until.map(|until| until.0), cause))
    }

    fn save(&self, py: Python<'_>) -> PyResult<()> {
        Ok(py.detach(|| self.0.save())?)
    }

    fn set_enabled(&self, py: Python<'_>, is_enabled: bool) -> PyResult<()> {
        Ok(py.detach(|| self.0.set_enabled(is_enabled))?)
    }

    fn is_enabled(&self) -> bool {
        self.0.is_enabled()
    }
}
