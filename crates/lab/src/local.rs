//! Both operators' clusters on this machine, and `local.json`, the file that describes them.
//!
//! The clusters are set up with the same steps as a real deployment, so the nodes cannot tell the difference.
//! The file can also describe clusters on other machines, if it leaves out each node's process and files.

mod many;
mod ping;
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

pub use self::{
    ping::reference_ping,
    up::{Advertise, DEFAULT_TASKS, Listener, MAX_NODES, Options},
};

/// A Leader cluster, a Helper cluster and their tasks: the contents of `local.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Local {
    /// The cluster that takes uploads and answers collectors.
    pub leader: Operator,
    /// The cluster that verifies reports together with the Leader.
    pub helper: Operator,
    /// The tasks that the two have agreed on.
    pub tasks: Vec<LocalTask>,
    /// The folder that holds `local.json`.
    #[serde(skip)]
    pub dir: PathBuf,
}

/// One operator's cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operator {
    /// The cluster's public URL, with which its tasks' URLs begin.
    pub url: String,
    /// The PEM file of the authority that signs its nodes' certificates.
    pub ca: PathBuf,
    /// Its `admin.toml`, which holds the administrator's credential.
    pub profile: PathBuf,
    /// Its nodes, with the founder first.
    pub nodes: Vec<LocalNode>,
}

/// One node: where it listens and, if it is on this machine, its process and files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalNode {
    /// Its name in its cluster, such as `leader-1`.
    pub name: String,
    /// Where it serves DAP.
    pub url: String,
    /// Where it serves metrics. The health checks are on the same port.
    #[serde(default)]
    pub metrics_url: String,
    /// The process that was last started for it. The ID may be stale, so use [`LocalNode::running`] for
    /// signals.
    pub pid: Option<u32>,
    /// Its `node.toml`.
    #[serde(default)]
    pub config: PathBuf,
    /// The folder with its logs, checkpoints and report IDs.
    #[serde(default)]
    pub data_dir: PathBuf,
    /// The folder in shared memory with its marks. Emptying it while the node is down has the effect of a
    /// reboot.
    #[serde(default)]
    pub mark_dir: PathBuf,
    /// The file that gets its standard output and standard error.
    #[serde(default)]
    pub log: PathBuf,
}

impl Local {
    /// Reads `local.json`, given the file or its folder.
    pub fn load(path: &Path) -> Result<Self> {
        let (local, dir) = admin::local::read(path)?;
        Ok(Self { dir, ..local })
    }

    /// The path of `local.json`.
    pub fn file(&self) -> PathBuf {
        self.dir.join(FILE_NAME)
    }

    fn save(&self) -> Result<()> {
        files::write_json(&self.file(), self, files::Access::Public)
    }

    /// The cluster that plays `role`.
    pub fn operator(&self, role: Role) -> &Operator {
        match role {
            Role::Leader => &self.leader,
            Role::Helper => &self.helper,
        }
    }

    /// The Leader's nodes, and then the Helper's.
    pub fn nodes(&self) -> impl Iterator<Item = &LocalNode> {
        self.leader.nodes.iter().chain(&self.helper.nodes)
    }

    /// Finds a node of either cluster by its name.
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
        Ok(Collector::via(
            self.task(task)?,
            self.leader.aggregator(&entry.path)?,
            entry.credential()?.assume_confirmed(),
        )?)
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
    /// A client for this cluster's admin API.
    pub fn admin(&self) -> Result<Admin> {
        Admin::open(&self.profile)
    }

    /// Reads the certificate of this cluster's authority.
    pub fn ca_pem(&self) -> Result<String> {
        files::read_text(&self.ca)
    }

    /// Every node of this cluster, for the client library to fail over between. `path` is a task's.
    pub fn aggregator(&self, path: &str) -> Result<Aggregator> {
        let http = Http::new(Some(&self.ca_pem()?))?;
        Ok(Aggregator::new(http, self.node_urls().map(|url| url + path))?)
    }

    /// Each node's URL, ending in one slash.
    pub fn node_urls(&self) -> impl Iterator<Item = String> {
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
    /// Guards the folder that [`Local::up`] is, or will be, given.
    pub fn new(dir: &Path) -> Self {
        Self(dir.into())
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        process::kill_all_within(&self.0);
    }
}
