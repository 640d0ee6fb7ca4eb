//! The jobs that have fetched selected batches from other software. If that has named a job, nothing else fetches its batch again.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use client::{CollectionJob, Collector};
use dap::{Interval, JobNaming, Task};

fn path(folder: &Path, task: &Task) -> PathBuf {
    folder.join(super::store::HIDDEN).join(format!("jobs-{}", task.id))
}

/// Stores a job that has given its result, if it is of that kind.
pub(super) async fn keep(folder: &Path, collector: &Collector, job: &CollectionJob) -> Result<()> {
    let task = collector.task();
    if !task.is_leader_selected()
        || task.draft.rules().job_naming == JobNaming::ByRequester
        || collector.is_leader_splitsum() && collector.finds_leader_splitsum().await.unwrap_or(false)
    {
        return Ok(());
    }
    let (path, line) = (path(folder, task), format!("\n{}", serde_json::to_string(job)?));
    let append = |mut file: File| file.write_all(line.as_bytes()).and_then(|()| file.sync_data());
    let written = File::options().create(true).append(true).open(&path).and_then(append);
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// The job that was kept for a batch.
pub(in crate::clients::collect) fn find(
    folder: &Path,
    task: &Task,
    batch: Interval,
) -> Result<Option<CollectionJob>> {
    let path = path(folder, task);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let mut jobs = bytes.rsplit(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
    Ok(jobs.find(|job: &CollectionJob| job.query == batch))
}
