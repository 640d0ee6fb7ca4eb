//! Recording and flushing.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
};

use client::{Client, Time, metric::Value, outbox::Flush};
use pyo3::{exceptions::PyOSError, prelude::*};

use crate::{call_back, invalid, per_process::PerProcess, raised, run, seconds, trusting};

/// A value of built-in types, as `splitsum/_values.py` makes it. A `bool` is a number too, so it is tried first.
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
pub(crate) struct Outbox(PerProcess<client::Outbox>);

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
        let (task, folder, patience) =
            (task.to_owned(), std::path::absolute(Path::new(".").join(folder))?, seconds(timeout)?);
        let (leader, helper) = (trusting(leader_ca)?, trusting(helper_ca)?);
        let open = move || {
            let client = Client::from_json(task.as_bytes(), leader(), helper()).map_err(raised)?;
            Ok(client::Outbox::open(&folder, client.with_patience(patience))?.with_max_bytes(max_bytes))
        };
        PerProcess::new(open).map(Self)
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
        let outbox = self.0.get(py)?;
        let measurement = given.value().measurement(outbox.client().task(), &by).map_err(invalid)?;
        let on_signal =
            || Python::try_attach(|py| py.check_signals()).unwrap_or(Ok(())).map_err(io::Error::other);
        match py.detach(|| outbox.try_record_measurement(measurement, time.map(Time), on_signal)) {
            Ok(id) => Ok(id.to_string()),
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Err(invalid(error)),
            Err(error) if error.kind() == io::ErrorKind::QuotaExceeded => {
                Err(OutboxFullError::new_err(error.to_string()))
            }
            Err(error) => Err(error.into()),
        }
    }

    fn queued(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        let outbox = self.0.get(py)?;
        Ok(py.detach(|| outbox.queued())?.iter().map(ToString::to_string).collect())
    }

    /// Returns its state, and a pause's end and cause.
    fn flush(
        &self,
        py: Python<'_>,
        settled: Py<PyAny>,
    ) -> PyResult<(&'static str, Option<u64>, Option<String>)> {
        let outbox = self.0.get(py)?;
        let flush = outbox.try_flush(|id, outcome| {
            let outcome = (id.to_string(), outcome.err().map(|error| error.to_string()));
            let told = call_back(|py| settled.call1(py, outcome).map(drop).map_err(io::Error::from));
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
