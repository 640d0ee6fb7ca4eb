//! Recording and flushing.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use client::{
    Client, Error, PublicFile, ReportId, SlicedOutbox, Time,
    metric::{Value, Values},
    outbox::Flush,
};
use pyo3::{exceptions::PyOSError, prelude::*};

use crate::{invalid, pairs, per_process::PerProcess, raised, run, seconds, trusting};

/// A value of built-in types, as `splitsum/_values.py` makes it. A `bool` is a number too, so it is tried first.
#[derive(FromPyObject)]
pub(crate) enum Given {
    Flag(bool),
    Whole(u64),
    Label(String),
    Numbers(Vec<u64>),
    Number(f64),
    Named(#[pyo3(from_py_with = named)] Values),
}

fn named(given: &Bound<'_, PyAny>) -> PyResult<Values> {
    let given: BTreeMap<String, Given> = given.extract()?;
    Ok(given.iter().fold(Values::new(), |values, (name, given)| values.with(name, given.value())))
}

impl Given {
    pub(crate) fn of(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        value.extract().map_err(|_| {
            invalid(
                "a value is a number, a label, a bool, a list of whole numbers from 0 up, or a dict of such",
            )
        })
    }

    pub(crate) fn value(&self) -> Value<'_> {
        match self {
            &Self::Flag(flag) => Value::Flag(flag),
            Self::Whole(whole) if *whole >> f64::MANTISSA_DIGITS != 0 => {
                Value::Numbers(std::slice::from_ref(whole))
            }
            &Self::Whole(whole) => Value::Number(whole as f64),
            Self::Label(label) => Value::Label(label),
            Self::Numbers(numbers) => Value::Numbers(numbers),
            &Self::Number(number) => Value::Number(number),
            Self::Named(values) => Value::Named(values),
        }
    }
}

#[pyclass(frozen)]
pub(crate) struct Outbox(PerProcess<SlicedOutbox>);

#[pymethods]
impl Outbox {
    #[new]
    fn new(
        task: &str,
        folder: PathBuf,
        authorities: (Option<String>, Option<String>),
        headers: BTreeMap<String, String>,
        max_bytes: u64,
        timeout: f64,
    ) -> PyResult<Self> {
        let file = PublicFile::from_json(task.as_bytes()).map_err(raised)?;
        let folder = std::path::absolute(Path::new(".").join(folder))?;
        let connect = Arc::new(connecting(authorities, headers, timeout)?);
        if let Some(slice) = file.slices().next() {
            connect(slice.to_json().as_bytes()).map_err(raised)?;
        }
        let open = move || {
            let connect = connect.clone();
            let outbox =
                SlicedOutbox::open(&folder, file.clone(), move |slice| connect(slice.to_json().as_bytes()));
            let outbox = outbox.map_err(failed)?.with_max_bytes(max_bytes);
            // A file or a folder that will not do shows now.
            match file.is_sliced() {
                true => _ = outbox.in_use().map_err(failed)?,
                false => _ = outbox.choose(&[]).map_err(failed)?,
            }
            Ok(outbox)
        };
        PerProcess::new(open).map(Self)
    }

    fn record(
        &self,
        py: Python<'_>,
        value: &Bound<'_, PyAny>,
        by: BTreeMap<String, String>,
        public_by: BTreeMap<String, String>,
        time: Option<u64>,
    ) -> PyResult<Option<String>> {
        let given = Given::of(value)?;
        let all = self.0.get()?;
        let measurement = given.value().measurement(all.file().parameters(), &pairs(&by)).map_err(invalid)?;
        let Some(outbox) = py.detach(|| all.choose(&pairs(&public_by))).map_err(failed)? else {
            return Ok(None);
        };
        let on_signal =
            || Python::try_attach(|py| py.check_signals()).unwrap_or(Ok(())).map_err(io::Error::other);
        let id = py.detach(|| outbox.try_record_measurement(measurement, time.map(Time), on_signal));
        Ok(Some(id.map_err(failed)?.to_string()))
    }

    fn queued(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        let outbox = self.0.get()?;
        Ok(py.detach(|| outbox.queued())?.iter().map(ToString::to_string).collect())
    }

    /// Returns its state, and a pause's end and cause.
    fn flush(
        &self,
        py: Python<'_>,
        settled: Py<PyAny>,
    ) -> PyResult<(&'static str, Option<u64>, Option<String>)> {
        let outbox = self.0.get()?;
        let settled = &settled;
        let flush = run(py, async |caller| {
            let tell = |id: ReportId, outcome: Result<(), Error>| {
                let outcome = (id.to_string(), outcome.err().map(|error| error.to_string()));
                caller.ask(move |py| settled.call1(py, outcome).map(drop))
            };
            outbox.try_flush(tell).await
        });
        Ok(match flush?? {
            Flush::Done => ("done", None, None),
            Flush::Busy => ("busy", None, None),
            Flush::Paused { until, cause } => ("paused", Some(until.0), cause.map(|cause| cause.to_string())),
        })
    }
}

/// What makes the client of a public file, with the Leader's and the Helper's authorities.
pub(crate) fn connecting(
    (leader, helper): (Option<String>, Option<String>),
    headers: BTreeMap<String, String>,
    timeout: f64,
) -> PyResult<impl Fn(&[u8]) -> Result<Client, Error>> {
    let (leader, helper, patience) =
        (trusting(leader.as_deref())?, trusting(helper.as_deref())?, seconds(timeout)?);
    Ok(move |file: &[u8]| {
        Client::from_json(file, leader(), helper())?.with_patience(patience).with_headers(&headers)
    })
}

pub(crate) fn failed(error: io::Error) -> PyErr {
    match error.kind() {
        io::ErrorKind::InvalidInput => invalid(error),
        io::ErrorKind::QuotaExceeded => OutboxFullError::new_err(error.to_string()),
        _ => error.into(),
    }
}

pyo3::create_exception!(splitsum, OutboxFullError, PyOSError, "The outbox has reached its `max_bytes`.");
