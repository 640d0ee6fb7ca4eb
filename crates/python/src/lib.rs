//! The native part of the Python package. The interface that programs see, with its types, is in `splitsum/__init__.py`.
#![cfg(feature = "python")]

mod collector;
mod outbox;

use std::{pin::pin, time::Duration};

use client::{Error, http::Http};
use pyo3::{
    exceptions::{PyException, PyTimeoutError, PyValueError},
    prelude::*,
};

/// How long Ctrl-C may go unnoticed.
const SIGNALS_EVERY: Duration = Duration::from_millis(100);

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
        collector::Collector,
        outbox::{Outbox, OutboxFullError},
    };
}

/// Runs `work` on this thread, while Python's others go on. No thread or connection outlives the call, so a process may fork.
fn run<T: Send>(py: Python<'_>, work: impl Future<Output = T> + Send) -> PyResult<T> {
    py.detach(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let mut work = pin!(work);
            loop {
                match tokio::time::timeout(SIGNALS_EVERY, &mut work).await {
                    Ok(outcome) => return Ok(outcome),
                    Err(_) => Python::try_attach(|py| py.check_signals()).unwrap_or(Ok(()))?,
                }
            }
        })
    })
}

fn trusting(authority: Option<&str>) -> PyResult<Http> {
    Ok(Http::new(authority).map_err(invalid)?.with_proxy_from_env())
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
