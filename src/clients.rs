//! The commands of a task's clients and its collector: `upload`, `collect` and `firefox`. They work with any DAP server.
//!
//! This module holds what they share: the options that say where the task comes from. That is either a task file, or
//! the `local.json` of clusters that `local up` started.

pub(crate) mod collect;
pub(crate) mod firefox;
pub(crate) mod upload;

use std::path::{Path, PathBuf};

use admin::{
    files::{read_json, read_text},
    local::LocalTask,
};
use anyhow::{Context, Result};
use client::{
    Aggregator, Client, Collector, LeaderSoftware, LeaderTraits,
    http::{Http, roots, tls_config_rereading},
};
use dap::Task;
use serde::Deserialize;

/// The options that name a task, and the authority to trust for its Leader.
#[derive(clap::Args)]
struct Source {
    /// A task's public JSON file, or with --dir a task's name or ID
    task: String,
    /// The folder of `local up`
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// The authority that signs the Leader's certificates [default: the system's]
    #[arg(long, value_name = "PEM", conflicts_with = "dir")]
    ca: Option<PathBuf>,
}

impl Source {
    fn client(&self, helper_ca: Option<&Path>) -> Result<Client> {
        let Some(dir) = &self.dir else {
            return Ok(Client::new(self.task_file()?, trusting(self.ca.as_deref())?, trusting(helper_ca)?)?);
        };
        let (Clusters { leader, helper, tasks }, _) = admin::local::read(dir)?;
        let entry = &LocalTask::find_any(&tasks, &self.task)?;
        let task = entry.task(&leader.url, &helper.url)?;
        Ok(Client::via(task, leader.aggregator(entry)?, helper.aggregator(entry)?)?)
    }

    fn collector(&self, credential: Option<&Path>) -> Result<Collector> {
        let Some(dir) = &self.dir else {
            let task = self.task_file()?;
            let leader = Aggregator::new(trusting(self.ca.as_deref())?, [&task.leader_url])?;
            let credential = read_json(credential.context("a task from a file needs --credential")?)?;
            let credential = admin::setup::check_collector(self.task.as_ref(), credential)?;
            return Ok(Collector::via(task, leader, credential)?);
        };
        let (Clusters { leader, helper, tasks }, _) = admin::local::read(dir)?;
        let entry = &LocalTask::find_any(&tasks, &self.task)?;
        let task = entry.task(&leader.url, &helper.url)?;
        let is_own = credential.is_none_or(|path| *path == entry.collector_credential);
        let credential: client::CollectorCredential =
            read_json(credential.unwrap_or(&entry.collector_credential))?;
        let credential = match is_own {
            true => credential.assume_confirmed(),
            false => admin::setup::check_collector(&entry.task_file, credential)?,
        };
        Ok(Collector::via(task, leader.aggregator(entry)?, credential)?)
    }

    /// The folder of `local up`, if the task comes from one.
    fn local_dir(&self) -> Result<Option<PathBuf>> {
        self.dir.as_deref().map(|dir| Ok(admin::local::read::<Clusters>(dir)?.1)).transpose()
    }

    fn leader_traits(&self) -> Result<LeaderTraits> {
        let Some(dir) = &self.dir else { return read_json(self.task.as_ref()) };
        let (Clusters { tasks, .. }, _) = admin::local::read(dir)?;
        let file = LocalTask::find_any(&tasks, &self.task)?.task_file;
        let traits = if file.is_file() { read_json(&file)? } else { LeaderTraits::default() };
        Ok(LeaderTraits { software: Some(LeaderSoftware::Splitsum), ..traits })
    }

    fn task_file(&self) -> Result<Task> {
        read_json(self.task.as_ref()).context("without --dir, the task is a file")
    }
}

/// The option that says where a command keeps what its next run must know.
#[derive(clap::Args)]
struct StateDir {
    /// Where unfinished uploads and hashes of results are kept [default: D/client-state with --dir, or ~/.local/state/splitsum]
    #[arg(long, value_name = "FOLDER")]
    state: Option<PathBuf>,
}

impl StateDir {
    fn folder(&self, source: &Source) -> Result<PathBuf> {
        Ok(match (&self.state, source.local_dir()?) {
            (Some(folder), _) => folder.clone(),
            (None, Some(dir)) => dir.join("client-state"),
            (None, None) => {
                dirs::state_dir().context("there is no home folder: give --state")?.join("splitsum")
            }
        })
    }
}

/// The part of `local.json` that a client needs.
#[derive(Deserialize)]
struct Clusters {
    leader: Cluster,
    helper: Cluster,
    tasks: Vec<LocalTask>,
}

#[derive(Deserialize)]
struct Cluster {
    url: String,
    ca: PathBuf,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    url: String,
}

impl Cluster {
    /// A local cluster has no load balancer, so the client is given every node, and fails over between them.
    fn aggregator(&self, task: &LocalTask) -> Result<Aggregator> {
        let urls = self.nodes.iter().map(|node| format!("{}/{}", node.url.trim_end_matches('/'), task.path));
        Ok(Aggregator::new(trusting(Some(&self.ca))?, urls)?)
    }
}

/// An HTTP client that trusts the authority in a PEM file, or else the system's, and uses the environment's proxy.
/// It reads them again when a certificate fails, since a follower may outlive an authority.
fn trusting(authority: Option<&Path>) -> Result<Http> {
    let is_lasting = authority.is_none_or(Path::is_file);
    let authority = authority.map(Path::to_owned);
    let read = move || match &authority {
        Some(path) => roots(Some(&read_text(path)?)).with_context(|| path.display().to_string()),
        None => Ok(roots(None)?),
    };
    // A pipe can be read only once.
    let tls = tls_config_rereading(read()?, move || is_lasting.then(&read)?.ok())?;
    Ok(Http::with_tls(tls).with_proxy_from_env())
}
