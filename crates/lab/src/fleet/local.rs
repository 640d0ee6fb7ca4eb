//! Fleets, clients and collectors for the clusters that a `local.json` describes. Tasks go by name or ID.

use client::{Aggregator, Client, Collector};

use super::{Operator, Plan, Target};
use crate::local::{self, Local};

const LARKSPUR_TASKS: [&str; 2] = ["page-load", "errors"];

impl Local {
    /// The default plan for the named tasks. Without names it takes Larkspur's two, or else all.
    pub fn plan(&self, tasks: &[impl AsRef<str>]) -> anyhow::Result<Plan> {
        let names: Vec<&str> = match tasks {
            [] if LARKSPUR_TASKS.iter().all(|name| self.entry(name).is_ok()) => LARKSPUR_TASKS.into(),
            [] => self.tasks.iter().map(|task| task.name.as_str()).collect(),
            named => named.iter().map(AsRef::as_ref).collect(),
        };
        let target = |name| {
            anyhow::Ok(Target { path: self.entry(name)?.path.clone(), ..Target::new(self.task(name)?) })
        };
        let targets = names.into_iter().map(target).collect::<Result<_, _>>()?;
        Ok(Plan { targets, ..Plan::new(self.leader.for_fleet()?, self.helper.for_fleet()?, []) })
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
}

impl local::Operator {
    /// Every node of this operator, for the client library. `path` is a task's.
    pub fn aggregator(&self, path: &str) -> anyhow::Result<Aggregator> {
        let operator = self.for_fleet()?;
        operator.aggregator(operator.http()?, path)
    }

    fn for_fleet(&self) -> anyhow::Result<Operator> {
        let urls = self.nodes.iter().map(|node| format!("{}/", node.url.trim_end_matches('/')));
        Ok(Operator { urls: urls.collect(), ca_pem: Some(self.ca_pem()?) })
    }
}
