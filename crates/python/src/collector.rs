//! Collecting.

use client::{
    CollectionJob, Interval, Time,
    metric::{Metric, Percent, Row},
};
use pyo3::prelude::*;

use crate::{invalid, raised, run, seconds, trusting};

#[pyclass(frozen)]
pub(crate) struct Collector(client::Collector);

#[pymethods]
impl Collector {
    #[new]
    fn new(task: &str, credential: &str, ca: Option<&str>) -> PyResult<Self> {
        client::Collector::from_json(task.as_bytes(), trusting(ca)?, credential.as_bytes())
            .map(Self)
            .map_err(raised)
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
        let task = self.0.task();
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
        let quantiles = self.quantiles(quantiles)?;
        let batch = run(py, self.0.collect(query, seconds(timeout)?))?.map_err(raised)?;
        Ok(Row::new(task, query, Ok(&batch), &quantiles).line())
    }

    fn batch(&self, py: Python<'_>, number: u64, quantiles: Vec<f64>, timeout: f64) -> PyResult<String> {
        let quantiles = self.quantiles(quantiles)?;
        let batch = run(py, self.0.collect_batch(number, seconds(timeout)?))?.map_err(raised)?;
        Ok(Row::new(self.0.task(), CollectionJob::numbered(number).query, Ok(&batch), &quantiles).line())
    }
}

impl Collector {
    fn quantiles(&self, quantiles: Vec<f64>) -> PyResult<Vec<Percent>> {
        let quantiles: Vec<_> =
            quantiles.into_iter().map(Percent::try_from).collect::<Result<_, _>>().map_err(invalid)?;
        if !quantiles.is_empty()
            && Metric::of(self.0.task()).ok().is_none_or(|metric| metric.meaning().buckets.is_empty())
        {
            return Err(invalid("quantiles need a task with buckets"));
        }
        Ok(quantiles)
    }
}
