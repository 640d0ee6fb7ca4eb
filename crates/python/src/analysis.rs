//! Questions about saved batches.

use std::path::PathBuf;

use client::PublicFile;
use pyo3::prelude::*;

use crate::{invalid, raised};

/// The figures in JSON, the notes, and the chart if one is wanted.
#[pyfunction]
pub(crate) fn analyze(
    py: Python<'_>,
    tasks: Vec<String>,
    saved: Vec<PathBuf>,
    question: &str,
    with_chart: bool,
) -> PyResult<(String, Vec<String>, Option<String>)> {
    py.detach(|| {
        let tasks: Result<Vec<_>, _> =
            tasks.iter().map(|json| PublicFile::from_json(json.as_bytes())).collect();
        let question: ::analysis::Question = serde_json::from_str(question).map_err(invalid)?;
        let answer = ::analysis::analyze(&tasks.map_err(raised)?, &saved, &question).map_err(invalid)?;
        let chart = with_chart
            .then(|| ::analysis::chart(&answer.figures, question.every))
            .transpose()
            .map_err(invalid)?;
        Ok((serde_json::to_string(&answer.figures).map_err(invalid)?, answer.notes, chart))
    })
}
