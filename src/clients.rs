//! Where `upload` and `collect` find a task, its operators and its credential.

pub mod collect;
pub mod firefox;
pub mod upload;

use std::path::{Path, PathBuf};

use admin::files::{read_json, read_text};
use anyhow::Context;
use client::{Aggregator, Client, Collector, http::Http};
use dap::Task;
use lab::local::Local;

#[derive(clap::Args)]
pub struct Source {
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
    pub fn client(&self, helper_ca: Option<&Path>) -> anyhow::Result<Client> {
        match &self.dir {
            Some(dir) => Local::load(dir)?.client(&self.task),
            None => Ok(Client::new(self.task_file()?, trusting(self.ca.as_deref())?, trusting(helper_ca)?)?),
        }
    }

    pub fn collector(&self, credential: Option<&Path>) -> anyhow::Result<Collector> {
        let (task, leader, credential) = match &self.dir {
            Some(dir) => {
                let local = Local::load(dir)?;
                let Some(credential) = credential else { return local.collector(&self.task) };
                (
                    local.task(&self.task)?,
                    local.leader.aggregator(&local.entry(&self.task)?.path)?,
                    credential,
                )
            }
            None => {
                let task = self.task_file()?;
                let leader = Aggregator::new(trusting(self.ca.as_deref())?, [&task.leader_url])?;
                (task, leader, credential.context("a task from a file needs --credential")?)
            }
        };
        Ok(Collector::via(task, leader, read_json(credential)?)?)
    }

    /// The folder of `local up`, if the task comes from one.
    pub fn local_dir(&self) -> anyhow::Result<Option<PathBuf>> {
        self.dir.as_deref().map(|dir| Ok(Local::load(dir)?.dir)).transpose()
    }

    /// The file of the Leader's authority, if one was named.
    pub fn ca(&self) -> Option<&Path> {
        self.ca.as_deref()
    }

    fn task_file(&self) -> anyhow::Result<Task> {
        read_json(self.task.as_ref()).context("without --dir, the task is a file")
    }
}

fn trusting(authority: Option<&Path>) -> anyhow::Result<Http> {
    match authority {
        Some(path) => Http::new(Some(&read_text(path)?)).with_context(|| path.display().to_string()),
        None => Ok(Http::new(None)?),
    }
}
