//! Collecting.

use std::collections::BTreeMap;

use client::{
    CollectionJob, Interval, PublicFile, Task, Time,
    metric::{Metric, Percent, Row},
};
use pyo3::prelude::*;

use crate::{invalid, per_process::PerProcess, raised, run, seconds, trusting};

/// The labels of each slice of a public file.
#[pyfunction]
pub(crate) fn slices(task: &str) -> PyResult<Vec<BTreeMap<String, String>>> {
    let file = PublicFile::from_json(task.as_bytes()).map_err(raised)?;
    Ok(file.slices().map(|slice| slice.name().labels.clone()).collect())
}

#[pyclass(frozen)]
pub(crate) struct Collector(PerProcess<client::Collector>);

#[pymethods]
impl Collector {
    #[new]
    fn new(
        task: &str,
        credential: &str,
        ca: Option<&str>,
        public_by: BTreeMap<String, String>,
    ) -> PyResult<Self> {
        let file = PublicFile::from_json(task.as_bytes()).map_err(raised)?;
        let slice = file.slices().find(|slice| slice.name().labels == public_by);
        let slice = slice.ok_or_else(|| {
            invalid("public_by must be one of those that splitsum.slices gives for the task")
        })?;
        let (task, credential, http) = (slice.to_json(), credential.to_owned(), trusting(ca)?);
        let open = move || {
            client::Collector::from_json(task.as_bytes(), http(), credential.as_bytes()).map_err(raised)
        };
        PerProcess::new(open).map(Self)
    }

    /// The batch in JSON. Everything is checked first, since a request closes its interval for good.
    fn collect(
        &self,
        py: Python<'_>,
        start: u64,
        end: Option<u64>,
        quantiles: Vec<f64>,
        timeout: f64,
    ) -> PyResult<String> {
        let collector = self.0.get()?;
        let task = collector.task();
        let edge = |time| {
            Some(task.bucket_of(Time(time))).filter(|&bucket| task.start_of(bucket) == Time(time)).ok_or_else(
                || {
                    invalid(format!(
                        "start and end must be edges of the task's buckets, which last {} s",
                        task.time_precision_secs
                    ))
                },
            )
        };
        let query = match end {
            Some(end) => Interval { start: edge(start)?, end: edge(end)? },
            None => Interval::of(task.bucket_of(Time(start))),
        };
        let quantiles = percents(collector.task(), quantiles)?;
        let timeout = seconds(timeout)?;
        let batch = run(py, async |_| collector.collect(query, timeout).await)?.map_err(raised)?;
        Ok(Row::new(task, query, Ok(&batch), &quantiles).line())
    }

    fn batch(
        &self,
        py: Python<'_>,
        number: u64,
        last_had: Option<u64>,
        quantiles: Vec<f64>,
        timeout: f64,
    ) -> PyResult<String> {
        let collector = self.0.get()?;
        let quantiles = percents(collector.task(), quantiles)?;
        let timeout = seconds(timeout)?;
        let batch = match last_had {
            Some(last) => run(py, async |_| collector.collect_batch_after(number, last, timeout).await),
            None => run(py, async |_| collector.collect_batch(number, timeout).await),
        }?
        .map_err(raised)?;
        Ok(Row::new(collector.task(), CollectionJob::numbered(number).query, Ok(&batch), &quantiles).line())
    }
}

fn percents(task: &Task, quantiles: Vec<f64>) -> PyResult<Vec<Percent>> {
    let quantiles: Vec<_> =
        quantiles.into_iter().map(Percent::try_from).collect::<Result<_, _>>().map_err(invalid)?;
    if !quantiles.is_empty() && Metric::of(task).ok().is_none_or(|metric| !metric.meaning().has_buckets()) {
        return Err(invalid("quantiles need a task with buckets"));
    }
    Ok(quantiles)
}
