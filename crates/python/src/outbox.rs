//! Recording and flushing.

use std::{collections::BTreeMap, io, path::PathBuf};

use client::{Client, Time, metric::Value, outbox::Flush};
use pyo3::{exceptions::PyOSError, prelude::*};

use crate::{invalid, raised, run, seconds, trusting};

/// A value as Python has it. A `bool` is a number too, so it is tried first.
#[derive(FromPyObject)]
enum Given {
    Flag(bool),
    Whole(u64),
    Label(String),
    Numbers(Vec<u64>),
    Number(f64),
}

impl Given {
    fn value(&self) -> Value<'_> {
        match self {
            &Self::Flag(flag) => Value::Flag(flag),
            Self::Whole(whole) if *whole >> f64::MANTISSA_DIGITS != 0 => {
                Value::Numbers(std::slice::from_ref(whole))
            }
            &Self::Whole(whole) => Value::Number(whole as f64),
            Self::Label(label) => Value::Label(label),
            Self::Numbers(numbers) => Value::Numbers(numbers),
            &Self::Number(number) => Value::Number(number),
        }
    }
}

#[pyclass(frozen)]
pub(crate) struct Outbox(client::Outbox);

#[pymethods]
impl Outbox {
    #[new]
    fn new(
        task: &str,
        folder: PathBuf,
        leader_ca: Option<&str>,
        helper_ca: Option<&str>,
        max_bytes: u64,
        timeout: f64,
    ) -> PyResult<Self> {
        let client =
            Client::from_json(task.as_bytes(), trusting(leader_ca)?, trusting(helper_ca)?).map_err(raised)?;
        Ok(Self(
            client::Outbox::open(folder, client.with_patience(seconds(timeout)?))?.with_max_bytes(max_bytes),
        ))
    }

    fn record(
        &self,
        py: Python<'_>,
        value: &Bound<'_, PyAny>,
        by: BTreeMap<String, String>,
        time: Option<u64>,
    ) -> PyResult<String> {
        let given: Given = value.extract().map_err(|_| {
            invalid("a value is a number, a label, a bool, or a list of whole numbers from 0 up")
        })?;
        let by = Vec::from_iter(by.iter().map(|(name, label)| (name.as_str(), label.as_str())));
        let measurement = given.value().measurement(self.0.client().task(), &by).map_err(invalid)?;
        match py.detach(|| self.0.record_measurement(measurement, time.map(Time))) {
            Ok(id) => Ok(id.to_string()),
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Err(invalid(error)),
            Err(error) if error.kind() == io::ErrorKind::QuotaExceeded => {
                Err(OutboxFullError::new_err(error.to_string()))
            }
            Err(error) => Err(error.into()),
        }
    }

    fn queued(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        Ok(py.detach(|| self.0.queued())?.iter().map(ToString::to_string).collect())
    }

    /// Returns its state, and a pause's end and cause.
    fn flush(
        &self,
        py: Python<'_>,
        settled: Py<PyAny>,
    ) -> PyResult<(&'static str, Option<u64>, Option<String>)> {
        let flush = self.0.try_flush(|id, outcome| {
            let outcome = (id.to_string(), outcome.err().map(|error| error.to_string()));
            let told = Python::try_attach(|py| settled.call1(py, outcome).map(drop).map_err(io::Error::from));
            told.unwrap_or_else(|| Err(io::Error::other("Python is shutting down")))
        });
        Ok(match run(py, flush)?? {
            Flush::Done => ("done", None, None),
            Flush::Busy => ("busy", None, None),
            Flush::Paused { until, cause } => ("paused", Some(until.0), cause.map(|cause| cause.to_string())),
        })
    }
}

pyo3::create_exception!(splitsum, OutboxFullError, PyOSError, "The outbox has reached its `max_bytes`.");
