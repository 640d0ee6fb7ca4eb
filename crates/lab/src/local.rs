//! Both operators' clusters on this machine, and `local.json`, which describes them.
//!
//! It takes the same steps as a real deployment, so the nodes cannot tell the difference. The same file
//! can describe clusters elsewhere, if it leaves out each node's process and files.

mod ports;
mod process;
mod up;

use std::path::{Path, PathBuf};

use admin::{
    Admin, files,
    local::{FILE_NAME, LocalTask},
};
use anyhow::{Context, Result};
use client::{Aggregator, Client, Collector, http::Http};
use dap::{Role, Task};
use serde::{Deserialize, Serialize};

pub use self::up::{Advertise, DEFAULT_TASKS, Listener, MAX_NODES, Options};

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

impl Local {
    /// Reads `local.json`, given the file or its folder.
    pub fn load(path: &Path) -> Result<Self> {
        let (local, dir) = admin::local::read(path)?;
        Ok(Self { dir, ..local })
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
        LocalTask::find(&self.tasks, word)
    }

    /// The public parameters of the task with this name or ID.
    pub fn task(&self, word: &str) -> Result<Task> {
        self.entry(word)?.task(&self.leader.url, &self.helper.url)
    }

    /// A client that moves on to another node when one fails.
    pub fn client(&self, task: &str) -> anyhow::Result<Client> {
        let path = &self.entry(task)?.path;
        Ok(Client::via(self.task(task)?, self.leader.aggregator(path)?, self.helper.aggregator(path)?)?)
    }

    /// A collector that moves on to another node when one fails.
    pub fn collector(&self, task: &str) -> anyhow::Result<Collector> {
        let entry = self.entry(task)?;
        Ok(Collector::via(self.task(task)?, self.leader.aggregator(&entry.path)?, entry.credential()?)?)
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

    /// Every node of this cluster, for the client library to fail over between. `path` is a task's.
    pub fn aggregator(&self, path: &str) -> Result<Aggregator> {
        let http = Http::new(Some(&self.ca_pem()?))?;
        Ok(Aggregator::new(http, self.node_urls().map(|url| url + path))?)
    }

    /// Each node's URL, ending in one slash.
    pub(crate) fn node_urls(&self) -> impl Iterator<Item = String> {
        self.nodes.iter().map(|node| format!("{}/", node.url.trim_end_matches('/')))
    }
}

/// The cluster of a node that `local up` named, such as `leader-2`.
pub(crate) fn role_of(name: &str) -> Role {
    if name.starts_with("leader") { Role::Leader } else { Role::Helper }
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
