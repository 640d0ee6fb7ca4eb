//! The native part of the Python package. The interface that programs see, with its types, is in `splitsum/__init__.py`.
#![cfg(feature = "python")]

mod analysis;
mod collector;
mod outbox;
mod per_process;
mod recorder;

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::pin,
    time::Duration,
};

use client::{Error, http::Http};
use pyo3::{
    exceptions::{PyException, PyTimeoutError, PyValueError},
    prelude::*,
};

/// How long Ctrl-C may go unnoticed.
const SIGNALS_EVERY: Duration = Duration::from_millis(100);
/// How long a call waits for its threads as it ends. One that asks a silent name server cannot be stopped.
const THREADS_END_WITHIN: Duration = Duration::from_millis(500);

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

/// Runs `work` on this thread, while Python's others go on. Nothing outlives the call but a name's lookup that hangs.
fn run<T: Send>(py: Python<'_>, work: impl Future<Output = T> + Send) -> PyResult<T> {
    let block = || {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let outcome = runtime.block_on(async {
            let mut work = pin!(work);
            loop {
                match tokio::time::timeout(SIGNALS_EVERY, &mut work).await {
                    Ok(outcome) => return Ok(outcome),
                    Err(_) => call_back(|py| py.check_signals()).unwrap_or(Ok(()))?,
                }
            }
        });
        runtime.shutdown_timeout(THREADS_END_WITHIN);
        outcome
    };
    // Tokio panics if it cannot start a thread. PyO3 would raise an exception that `except Exception` does not catch.
    py.detach(|| catch_unwind(AssertUnwindSafe(block)).map_err(client::panicked)?)
}

/// Runs Python's code from within [`run`], unless Python is shutting down. It leaves the runtime, since that code may call
/// this package again.
fn call_back<T>(code: impl FnOnce(Python<'_>) -> T) -> Option<T> {
    tokio::task::block_in_place(|| Python::try_attach(code))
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
