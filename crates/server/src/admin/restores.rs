//! The call that lets tasks go on after the cluster has been restored from an old copy, or recovered.

use std::collections::BTreeSet;

use admin::api;
use state::control::AcceptRestore;

use super::{Outcome, Session};

impl Session<'_> {
    pub(super) async fn recover_tasks(&self, call: api::RecoverTasks) -> Outcome<Vec<String>> {
        self.require_fresh()?;
        let only = call.task.map(|word| self.task(&word).map(|(_, record)| record.partner)).transpose()?;
        let metadata = &self.cache.metadata;
        let stopped = metadata.tasks.values().filter(|task| {
            let shown_at = metadata.partners[&task.partner].showed_restore_at;
            shown_at.or(task.handshake.restores.recovery_noticed_at).is_some()
                && only.is_none_or(|only| only == task.partner)
        });
        let (partners, names): (BTreeSet<_>, _) =
            stopped.map(|task| (task.partner, task.settings.task.name.clone())).unzip();
        let partners = partners.into_iter().collect();
        self.propose_as_admin(&AcceptRestore { partners, expires: call.drop_reports }).await?;
        Ok(names)
    }
}
