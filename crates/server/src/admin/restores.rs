//! The call that lets tasks go on after the cluster has been restored from an old copy, or recovered.

use std::collections::BTreeSet;

use admin::api;
use aggregator::TransientError;
use dap::Role;
use futures::future::join_all;
use state::{
    control::{AcceptRestore, AcceptRestoreOf, TaskRecord},
    lane::ReadBacklogBytes,
};

use super::{Outcome, Session};

impl Session<'_> {
    pub(super) async fn recover_tasks(&self, call: api::RecoverTasks) -> Outcome<Vec<String>> {
        self.require_fresh()?;
        let (metadata, expires) = (&self.cache.metadata, call.drop_reports);
        if metadata.identity.role == Role::Helper && metadata.is_era_undated() {
            return Err(TransientError::Busy(
                "control has just been recovered, and is about to stop the tasks",
            )
            .into());
        }
        let is_for_all = call.task.is_none();
        if expires && is_for_all {
            self.drop_forgotten().await?;
        }
        let is_stopped = |task: &&TaskRecord| metadata.partners[&task.partner].has_stopped(&task.handshake);
        let stopped: Vec<_> = match call.task.map(|word| self.task(&word)).transpose()? {
            None => metadata.tasks.values().filter(is_stopped).collect(),
            Some((_, record)) if !is_stopped(&record) => Vec::new(),
            Some((task, record)) => {
                self.propose_as_admin(&AcceptRestoreOf { task, expires }).await?;
                return Ok(vec![record.settings.task.name.clone()]);
            }
        };
        let (mut partners, mut names): (BTreeSet<_>, Vec<_>) =
            stopped.iter().map(|task| (task.partner, task.settings.task.name.clone())).unzip();
        let taskless = metadata.exposing_partners().filter(|&key| is_for_all && partners.insert(key));
        names.extend(taskless.map(|key| metadata.name_of_all_tasks(key)));
        self.propose_as_admin(&AcceptRestore { partners: partners.into_iter().collect(), expires }).await?;
        Ok(names)
    }

    /// Drops the waiting reports of tasks that control has forgotten. A lane that is down holds up nothing, and its alarm later asks
    /// for this call again.
    async fn drop_forgotten(&self) -> Outcome<()> {
        let read = async |lane| (lane, self.node.read(lane, &ReadBacklogBytes).await.unwrap_or_default());
        let backlogs = join_all(Vec::from_iter(self.cache.metadata.placement.lanes().map(read))).await;
        // This comes after the lanes, so that no new task is taken for a forgotten one.
        let cache = self.confirm_admin().await?;
        for (lane, backlog) in backlogs {
            for task in backlog.into_keys().filter(|task| !cache.metadata.tasks.contains_key(task)) {
                self.leader()?.lanes().drop_waiting(lane, task).await?;
            }
        }
        Ok(())
    }
}
