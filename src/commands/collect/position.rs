//! The file in which `collect --follow` keeps its place.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use client::CollectionJob;
use dap::{Task, TaskId};
use node::files::{self, Access};
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Position {
    version: u32,
    task: TaskId,
    job: CollectionJob,
}

pub fn save(path: &Path, task: &Task, job: &CollectionJob) -> Result<()> {
    files::write_json(path, &Position { version: VERSION, task: task.id, job: job.clone() }, Access::Private)
}

pub fn load(path: &Path, task: &Task) -> Result<CollectionJob> {
    let (json, file): (serde_json::Value, _) = (files::read_json(path)?, path.display());
    let version = &json["version"];
    ensure!(*version == VERSION, "{file}: version is {version}, and this program reads version {VERSION}");
    let position: Position = serde_json::from_value(json).with_context(|| file.to_string())?;
    ensure!(position.task == task.id, "{file} follows another task, {}", position.task);
    Ok(position.job)
}
