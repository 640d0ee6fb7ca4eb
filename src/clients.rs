//! The commands of a task's clients and its collector: `upload`, `collect`, `results` and `firefox`. They work with any DAP server.
//!
//! This module holds what they share: the options that say where the task comes from. That is either a task file, or
//! the `local.json` of clusters that `local up` started.

pub(crate) mod collect;
pub(crate) mod firefox;
pub(crate) mod results;
pub(crate) mod upload;

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use admin::{
    files::{read_json, read_text},
    local::LocalTask,
    setup::{read_public_file, task_name},
};
use anyhow::{Context, Result, bail};
use client::{
    Aggregator, Client, Collector, CollectorCredential, LeaderSoftware, LeaderTraits, PublicFile, Slice,
    http::{Http, roots, tls_config_rereading},
};
use dap::{SliceName, Task, TaskId};
use serde::Deserialize;

use crate::print::say;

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
    /// For a task with slices: a label that both operators see. A client gives one for each dimension, and a collector any or none
    #[arg(long, value_name = "NAME=LABEL", value_parser = parse_label)]
    public_by: Vec<(String, String)>,
}

/// A dimension's name, and a label.
fn parse_label(text: &str) -> Result<(String, String)> {
    let (name, label) = text.split_once('=').context("give NAME=LABEL, such as country=DE")?;
    Ok((task_name::composed(name.trim()), task_name::composed(label.trim())))
}

/// Whether a slice has this label in this dimension, in either case.
fn has_label(slice: &SliceName, (name, label): &(String, String)) -> bool {
    slice.labels.get(name).is_some_and(|its| its.eq_ignore_ascii_case(label))
}

/// What a collector needs besides its task.
struct Reach {
    leader: Aggregator,
    credential: PathBuf,
    /// The public file that must name the credential's key, unless the credential is the task's own.
    checked_against: Option<PathBuf>,
}

impl Reach {
    /// A collector for each task, with the credential that its file holds now.
    fn collectors(&self, tasks: &[Task]) -> Result<Vec<Collector>> {
        let credential: CollectorCredential = read_json(&self.credential)?;
        let credential = match &self.checked_against {
            Some(file) => admin::setup::check_collector(file, credential)?,
            None => credential.assume_confirmed(),
        };
        let collector =
            |task: &Task| Ok(Collector::via(task.clone(), self.leader.clone(), credential.clone())?);
        tasks.iter().map(collector).collect()
    }

    fn collector(&self, task: &Task) -> Result<Collector> {
        Ok(self.collectors(std::slice::from_ref(task))?.remove(0))
    }
}

impl Source {
    /// The client of the task, or of the slice that `--public-by` chooses. An upload that `began` in a slice stays there.
    fn client(&self, helper_ca: Option<&Path>, began: Option<TaskId>) -> Result<Client> {
        let Some(dir) = &self.dir else {
            let file = self.task_file()?;
            let slice = self.choose(&file, began)?;
            let client = Client::new(slice.task(), trusting(self.ca.as_deref())?, trusting(helper_ca)?)?;
            return Ok(client.with_leader(slice.traits()));
        };
        let (Clusters { leader, helper, tasks }, _) = admin::local::read(dir)?;
        let entries = LocalTask::find_any(&tasks, &self.task)?;
        let entry = match &entries[..] {
            [only] if self.public_by.is_empty() => only,
            _ => {
                let file = read_public_file(&entries[0].task_file)?;
                let name = self.choose(&file, began)?.name().to_string();
                entries
                    .iter()
                    .find(|it| it.name == name)
                    .with_context(|| format!("{} has no slice {name}", self.task))?
            }
        };
        let task = entry.task(&leader.url, &helper.url)?;
        let client = Client::via(task, leader.aggregator(entry)?, helper.aggregator(entry)?)?;
        Ok(client.with_leader(local_traits(std::slice::from_ref(entry))?[0]))
    }

    fn choose<'a>(&self, file: &'a PublicFile, began: Option<TaskId>) -> Result<Slice<'a>> {
        if let Some(slice) = began.and_then(|id| file.slice_with_id(id)) {
            return Ok(slice);
        }
        let labels = Vec::from_iter(self.public_by.iter().map(|(name, label)| (&**name, &**label)));
        let slice = file.choose(&labels).context("--public-by")?.context(
            "--public-by: the task lists neither such a label nor `other` in its place, so nothing is sent",
        )?;
        for (name, label) in self.public_by.iter().filter(|given| !has_label(slice.name(), given)) {
            say!("warning: the task does not list {name}={label}, so this goes to {name}=other");
        }
        Ok(slice)
    }

    /// Whether a collector wants the task with this name. `--public-by` may give some of a slice's labels, and may give several
    /// for one dimension. It says nothing of a task that lacks the dimension.
    fn wants(&self, task: &SliceName) -> bool {
        let has =
            |name: &String| self.public_by.iter().any(|given| given.0 == *name && has_label(task, given));
        self.public_by.iter().all(|(name, _)| has(name) || !task.labels.contains_key(name))
    }

    /// Refuses a collector's label that none of these slices has. Beside a known one, it would leave totals out unnoticed.
    fn check_labels(&self, slices: &[SliceName]) -> Result<()> {
        let is_unknown = |given: &&(String, String)| !slices.iter().any(|slice| has_label(slice, given));
        match self.public_by.iter().find(is_unknown) {
            Some((name, label)) => bail!("--public-by: no slice has the label {name}={label}"),
            None => Ok(()),
        }
    }

    /// The task or the wanted slices, what their file says of the Leader, and how to collect them.
    fn to_collect(&self, credential: Option<&Path>) -> Result<(Vec<Task>, Vec<LeaderTraits>, Reach)> {
        const NONE: &str = "--public-by: the task has no slice with these labels";
        let Some(dir) = &self.dir else {
            let file = self.task_file()?;
            self.check_labels(&Vec::from_iter(file.slices().map(|slice| slice.name().clone())))?;
            let slices = file.slices().filter(|slice| self.wants(slice.name()));
            let (tasks, traits): (Vec<_>, _) = slices.map(|slice| (slice.task(), slice.traits())).unzip();
            let reach = Reach {
                leader: Aggregator::new(
                    trusting(self.ca.as_deref())?,
                    [&tasks.first().context(NONE)?.leader_url],
                )?,
                credential: credential.context("a task from a file needs --credential")?.into(),
                checked_against: Some(self.task.clone().into()),
            };
            return Ok((tasks, traits, reach));
        };
        let (Clusters { leader, helper, tasks }, _) = admin::local::read(dir)?;
        let mut entries = LocalTask::find_any(&tasks, &self.task)?;
        self.check_labels(&Vec::from_iter(entries.iter().map(|entry| SliceName::of(&entry.name))))?;
        entries.retain(|entry| self.wants(&SliceName::of(&entry.name)));
        let first = entries.first().context(NONE)?;
        let credential = credential.unwrap_or(&first.collector_credential);
        let reach = Reach {
            leader: leader.aggregator(first)?,
            credential: credential.into(),
            checked_against: (credential != first.collector_credential).then(|| first.task_file.clone()),
        };
        let tasks =
            entries.iter().map(|entry| entry.task(&leader.url, &helper.url)).collect::<Result<_>>()?;
        Ok((tasks, local_traits(&entries)?, reach))
    }

    /// The folder of `local up`, if the task comes from one.
    fn local_dir(&self) -> Result<Option<PathBuf>> {
        self.dir.as_deref().map(|dir| Ok(admin::local::read::<Clusters>(dir)?.1)).transpose()
    }

    fn task_file(&self) -> Result<PublicFile> {
        read_public_file(self.task.as_ref()).context("without --dir, the task is a file")
    }
}

/// What is known of the Leader of each of these tasks of `local up`, which have one public file.
fn local_traits(entries: &[LocalTask]) -> Result<Vec<LeaderTraits>> {
    let path = &entries[0].task_file;
    let file = path.is_file().then(|| read_public_file(path)).transpose()?;
    let known = HashMap::<_, _>::from_iter(
        file.iter().flat_map(PublicFile::slices).map(|it| (it.name().to_string(), it.traits())),
    );
    let traits = entries.iter().map(|entry| known.get(&entry.name).copied().unwrap_or_default());
    Ok(traits.map(|traits| LeaderTraits { software: Some(LeaderSoftware::Splitsum), ..traits }).collect())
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
