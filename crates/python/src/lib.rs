//! The native part of the Python package. The interface that programs see, with its types, is in `splitsum/__init__.py`.
#![cfg(feature = "python")]

mod analysis;
mod collector;
mod outbox;
mod per_process;
mod recorder;
mod running;

use std::{collections::BTreeMap, time::Duration};

use client::{Error, http::Http};
use pyo3::{
    exceptions::{PyException, PyTimeoutError, PyValueError},
    prelude::*,
};

use crate::running::run;

pyo3::create_exception!(
    splitsum,
    RefusedError,
    PyException,
    "A server has refused a request, or has broken the protocol."
);

#[pymodule(name = "_core")]
mod native {
    #[pymodule_export]
    use super::{
        RefusedError,
        analysis::analyze,
        collector::{Collector, slices},
        outbox::{Outbox, OutboxFullError},
        recorder::Recorder,
    };
}

/// What makes clients that trust this authority, each with connections of its own.
fn trusting(authority: Option<&str>) -> PyResult<impl Fn() -> Http + use<>> {
    let http = Http::new(authority).map_err(invalid)?;
    Ok(move || http.clone().with_proxy_from_env())
}

fn pairs(labels: &BTreeMap<String, String>) -> Vec<(&str, &str)> {
    labels.iter().map(|(name, label)| (name.as_str(), label.as_str())).collect()
}

fn seconds(secs: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(secs.min(u32::MAX.into())).map_err(|_| invalid("the timeout is negative"))
}

fn invalid(cause: impl ToString) -> PyErr {
    PyValueError::new_err(cause.to_string())
}

fn raised(error: Error) -> PyErr {
    match error {
        Error::Input(cause) => invalid(cause),
        error if error.is_transient() => PyTimeoutError::new_err(error.to_string()),
        error => RefusedError::new_err(error.to_string()),
    }
}
