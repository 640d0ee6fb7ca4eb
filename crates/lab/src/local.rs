//! Both operators' clusters on this machine, and `local.json`, which describes them.
//!
//! It takes the same steps as a real deployment, so the nodes cannot tell the difference. The same file
//! can describe clusters elsewhere, if it leaves out each node's process and files.

mod ports;
mod process;
mod up;

use std::path::{Path, PathBuf};

use admin::{Admin, files, setup::VdafSpec};
use anyhow::{Context, Result};
use client::CollectorCredential;
use dap::{Draft, Role, Task, TaskId};
use serde::{Deserialize, Serialize};

pub use self::up::{Advertise, DEFAULT_TASKS, Door, MAX_NODES, Options};

const FILE_NAME: &str = "local.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Local {
    pub leader: Operator,
    pub helper: Operator,
    pub tasks: Vec<LocalTask>,
    /// The folder that holds `local.json`.
    #[serde(skip)]
    pub dir: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operator {
    pub url: String,
    pub ca: PathBuf,
    pub profile: PathBuf,
    pub nodes: Vec<LocalNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalNode {
    pub name: String,
    pub url: String,
    #[serde(default)]
    pub metrics_url: String,
    /// The process that was last started. Signals go by [`LocalNode::running`], which never trusts it.
    pub pid: Option<u32>,
    #[serde(default)]
    pub config: PathBuf,
    #[serde(default)]
    pub data_dir: PathBuf,
    /// Deleting this while the node is down has the effect of a reboot.
    #[serde(default)]
    pub mark_dir: PathBuf,
    #[serde(default)]
    pub log: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalTask {
    pub name: String,
    pub id: TaskId,
    pub dap: Draft,
    pub path: String,
    pub vdaf: VdafSpec,
    pub time_precision_secs: u64,
    pub min_batch_size: u64,
    pub collector_credential: PathBuf,
    /// The public parameters, as `upload` and `collect` read them.
    #[serde(default)]
    pub task_file: PathBuf,
}

impl Local {
    /// Reads `local.json`, given the file or its folder.
    pub fn load(path: &Path) -> Result<Self> {
        let file = std::path::absolute(if path.is_dir() { path.join(FILE_NAME) } else { path.into() })?;
        Ok(Self { dir: file.parent().unwrap_or(&file).into(), ..files::read_json(&file)? })
    }

    pub fn file(&self) -> PathBuf {
        self.dir.join(FILE_NAME)
    }

    fn save(&self) -> Result<()> {
        files::write_json(&self.file(), self, files::Access::Public)
    }

    pub fn operator(&self, role: Role) -> &Operator {
        match role {
            Role::Leader => &self.leader,
            Role::Helper => &self.helper,
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = &LocalNode> {
        self.leader.nodes.iter().chain(&self.helper.nodes)
    }

    pub fn node(&self, name: &str) -> Result<&LocalNode> {
        self.nodes().find(|node| node.name == name).with_context(|| format!("no node is named {name:?}"))
    }

    /// Finds a task by its name or ID.
    pub fn entry(&self, word: &str) -> Result<&LocalTask> {
        self.tasks
            .iter()
            .find(|task| admin::setup::task_name::is_same(&task.name, word) || word.parse() == Ok(task.id))
            .with_context(|| {
                let names: Vec<_> = self.tasks.iter().map(|task| &task.name).collect();
                format!("no task has the name or ID {word:?}; the tasks are {names:?}")
            })
    }

    /// The public parameters of the task with this name or ID.
    pub fn task(&self, word: &str) -> Result<Task> {
        let entry = self.entry(word)?;
        let task = Task {
            id: entry.id,
            name: entry.name.clone(),
            draft: entry.dap,
            vdaf: entry.vdaf.0,
            leader_url: format!("{}{}", self.leader.url, entry.path),
            helper_url: format!("{}{}", self.helper.url, entry.path),
            time_precision_secs: entry.time_precision_secs,
            min_batch_size: entry.min_batch_size,
        };
        task.check().map_err(anyhow::Error::msg).with_context(|| format!("task {:?}", task.name))?;
        Ok(task)
    }

    /// Both operators' authorities in PEM, as a client needs them.
    pub fn ca_pem(&self) -> Result<String> {
        Ok(format!("{}\n{}", self.leader.ca_pem()?, self.helper.ca_pem()?))
    }

    /// Stops every node, and keeps its data.
    pub async fn down(&self) -> Result<()> {
        futures::future::join_all(self.nodes().map(LocalNode::stop)).await.into_iter().collect()
    }

    /// Kills the nodes when the guard is dropped, as a test wants after a panic.
    pub fn kill_on_drop(&self) -> Guard {
        Guard(self.dir.clone())
    }
}

impl Operator {
    pub fn admin(&self) -> Result<Admin> {
        Admin::open(&self.profile)
    }

    pub fn ca_pem(&self) -> Result<String> {
        files::read_text(&self.ca)
    }
}

impl LocalTask {
    pub fn credential(&self) -> Result<CollectorCredential> {
        files::read_json(&self.collector_credential)
    }
}

/// Kills every node whose configuration lies in a folder, when it is dropped.
#[must_use]
pub struct Guard(PathBuf);

impl Guard {
    pub fn new(dir: &Path) -> Self {
        Self(dir.into())
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        process::kill_all_within(&self.0);
    }
}
