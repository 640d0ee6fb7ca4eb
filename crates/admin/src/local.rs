//! The tasks in `local.json`, the file in which `splitsum local up` describes the clusters that it started.
//!
//! The test tools write that file. Its tasks are defined here because `upload --dir` and `collect --dir` read them too,
//! and those commands are also in a build without the test tools.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use dap::{Draft, Task, TaskId, TaskOptions};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use transport::CollectorCredential;

use crate::{
    files,
    setup::{VdafSpec, read_public_file, task_name},
};

/// The file's name, in the folder that `local up` is given.
pub const FILE_NAME: &str = "local.json";
/// It holds a million tasks.
const MAX_FILE_MB: u64 = 1024;

/// Reads `local.json`, given the file or its folder. Returns its contents, and the folder's absolute path.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<(T, PathBuf)> {
    let file = std::path::absolute(if path.is_dir() { path.join(FILE_NAME) } else { path.into() })?;
    Ok((files::read_json_up_to(&file, MAX_FILE_MB)?, file.parent().unwrap_or(&file).into()))
}

/// One task that both clusters have, with the files that its clients and its collector need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalTask {
    /// The name by which commands refer to the task.
    pub name: String,
    /// The task's ID in DAP's messages and URLs.
    pub id: TaskId,
    /// The draft that the task speaks.
    pub dap: Draft,
    /// What follows an operator's or a node's URL for this task, such as `v09/`.
    pub path: String,
    /// The type of its measurements.
    pub vdaf: VdafSpec,
    /// The length of a time bucket.
    pub time_precision_secs: u64,
    /// The fewest reports whose total is released.
    pub min_batch_size: u64,
    /// The parameters that most tasks leave out.
    #[serde(flatten)]
    pub options: TaskOptions,
    /// The file with the collector's private key and token.
    pub collector_credential: PathBuf,
    /// The file with the public parameters, as `upload` and `collect` read it without `--dir`.
    #[serde(default)]
    pub task_file: PathBuf,
}

impl LocalTask {
    /// Finds the task whose name or ID is `word`. The error lists the names that there are.
    pub fn find<'a>(tasks: &'a [Self], word: &str) -> Result<&'a Self> {
        let is_meant = |task: &&Self| task_name::is_same(&task.name, word) || word.parse() == Ok(task.id);
        tasks
            .iter()
            .find(is_meant)
            .with_context(|| task_name::unknown(word, tasks.iter().map(|it| &*it.name)))
    }

    /// The task that `word` means, or its slices. It may also be one that `task propose` or `task apply` has added, which
    /// `local.json` lacks. Its public file must then be in the current folder, or `word` must be that file's path.
    pub fn find_any(tasks: &[Self], word: &str) -> Result<Vec<Self>> {
        if let Some(found) = Self::covered(tasks, word)? {
            return Ok(found);
        } else if Path::new(word).is_file() {
            return Self::of_file(word.into());
        }
        let beside = std::fs::read_dir(".").into_iter().flatten().flatten();
        let proposed = beside.filter_map(|entry| Self::of_file(entry.path()).ok()).flatten();
        let all = Vec::from_iter(tasks.iter().cloned().chain(proposed));
        Self::covered(&all, word)?
            .map_or_else(|| Self::find(&all, word).map(|task| vec![task.clone()]), Ok)
            .map_err(|error| {
                anyhow::anyhow!("{error}. For one from `task propose`, give the path of its NAME.task.json")
            })
    }

    /// The tasks that `word` [covers](task_name::covers), if there are any. They must be of one version.
    fn covered(tasks: &[Self], word: &str) -> Result<Option<Vec<Self>>> {
        let (id, wide) = (word.parse().ok(), task_name::word(word));
        let is_meant = |task: &&Self| Some(task.id) == id || task_name::covers(&wide, &task.name, None);
        let found = Vec::from_iter(tasks.iter().filter(is_meant).cloned());
        task_name::check_one_version(word, found.iter().map(|task| &*task.name))?;
        Ok(Some(found).filter(|found| !found.is_empty()))
    }

    /// The tasks whose public file this is, with the credential that `task propose` would put beside it.
    pub fn of_file(task_file: PathBuf) -> Result<Vec<Self>> {
        let stem = task_file.to_str().and_then(|path| path.strip_suffix(".task.json"));
        let stem = stem.with_context(|| format!("{} is not named NAME.task.json", task_file.display()))?;
        let entry = |task: Task| Self {
            name: task.name,
            id: task.id,
            dap: task.draft,
            path: task.draft.path().into(),
            vdaf: VdafSpec(task.vdaf.clone()),
            time_precision_secs: task.time_precision_secs,
            min_batch_size: task.min_batch_size,
            options: task.options,
            collector_credential: format!("{stem}.collector.json").into(),
            task_file: task_file.clone(),
        };
        Ok(read_public_file(&task_file)?.slices().map(|slice| entry(slice.task())).collect())
    }

    /// The task's public parameters, checked, for the clusters at these URLs.
    pub fn task(&self, leader_url: &str, helper_url: &str) -> Result<Task> {
        let task = Task {
            id: self.id,
            name: self.name.clone(),
            draft: self.dap,
            vdaf: self.vdaf.0.clone(),
            leader_url: format!("{leader_url}{}", self.path),
            helper_url: format!("{helper_url}{}", self.path),
            time_precision_secs: self.time_precision_secs,
            min_batch_size: self.min_batch_size,
            options: self.options.clone(),
        };
        task.check().map_err(anyhow::Error::msg).with_context(|| format!("task {:?}", task.name))?;
        Ok(task)
    }

    /// Reads the collector's credential from its file.
    pub fn credential(&self) -> Result<CollectorCredential> {
        files::read_json(&self.collector_credential)
    }
}
