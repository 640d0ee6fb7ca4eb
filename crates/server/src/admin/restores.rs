//! The call that lets tasks go on after the cluster has been restored from an old copy.

use admin::api;
use state::control::AcceptRestore;

use super::{Outcome, Session};

impl Session<'_> {
    pub(super) async fn recover_tasks(&self, call: api::RecoverTasks) -> Outcome<Vec<String>> {
        self.require_fresh()?;
        let only = call.task.map(|word| self.task(&word).map(|(_, record)| record.partner)).transpose()?;
        let stopped = self.cache.tasks().filter(|task| {
            task.partner.showed_restore_at.is_some() && only.is_none_or(|only| only == task.partner_key)
        });
        let (partners, names) = stopped.map(|task| (task.partner_key, task.dap().name.clone())).unzip();
        self.propose_as_admin(&AcceptRestore { partners, expires: call.drop_reports }).await?;
        Ok(names)
    }
}
