//! The calls that change keys and tokens.

use admin::api;
use state::{
    GroupId,
    control::{self, Bearer},
};

use super::{ApiError, Outcome, Session};

impl Session<'_> {
    pub(super) async fn rotate_key(&self, api::RotateKey { after }: api::RotateKey) -> Outcome<()> {
        Ok(self.node.rotate_key(after).await??)
    }

    pub(super) async fn close_key(&self, api::CloseKey { id, force }: api::CloseKey) -> Outcome<()> {
        Ok(self.propose_as_admin(&control::CloseKey { id, force, now: self.now()? }).await??)
    }

    pub(super) async fn reopen_key(&self, api::ReopenKey { id }: api::ReopenKey) -> Outcome<()> {
        Ok(self.propose_as_admin(&control::ReopenKey { id, now: self.now()? }).await??)
    }

    pub(super) async fn import_key(
        &self,
        api::ImportKey { id, secret, replace, no_task_moved }: api::ImportKey,
    ) -> Outcome<()> {
        // Nothing enters control that a node could not then use.
        crypto::hpke::PrivateKey::from_secret(&secret).map_err(ApiError::invalid)?;
        let is_known = self.cache.metadata.keys.iter().any(|key| key.secret.expose() == secret.expose());
        if !is_known && !no_task_moved {
            self.require_starts()?;
        }
        Ok(self.propose_as_admin(&control::ImportKey { id, secret, replace, now: self.now()? }).await??)
    }

    /// Fails if a task may have run elsewhere, and has no start. Another server's key would let its old reports in.
    fn require_starts(&self) -> Outcome<()> {
        self.require_fresh()?;
        let is_exposed = |record: &&control::TaskRecord| {
            let is_withdrawn = record.standing.phase == control::Phase::Withdrawn;
            // A Leader made its own bound IDs, but a Helper cannot tell whether an offer was new.
            let is_new = self.cache.role() == dap::Role::Leader && record.settings.task.id.is_bound();
            record.starts_at.is_none() && !is_new && !is_withdrawn
        };
        let exposed = self.cache.metadata.tasks.values().filter(is_exposed);
        let names = Vec::from_iter(exposed.map(|record| &record.settings.task.name));
        if names.is_empty() {
            return Ok(());
        }
        Err(control::Declined(format!(
            "the tasks {names:?} have no start, so with this key they could release again what another server has \
             released: give them one with `task import --expire-earlier`, or say --no-task-moved"
        ))
        .into())
    }

    pub(super) async fn schedule_keys(
        &self,
        api::ScheduleKeys { every_secs }: api::ScheduleKeys,
    ) -> Outcome<()> {
        Ok(self.propose_as_admin(&control::ScheduleKeys { every_secs }).await??)
    }

    pub(super) async fn reset_admin(&self, api::ResetAdmin { token }: api::ResetAdmin) -> Outcome<()> {
        tracing::warn!("resetting the admin token with this node's keys");
        let command =
            control::RotateToken { bearer: Bearer::Admin, token, now: self.now()?, overlap_secs: 0 };
        Ok(self.node.propose(GroupId::CONTROL, &command).await??)
    }

    pub(super) async fn rotate_token(&self, call: api::RotateToken) -> Outcome<()> {
        let bearer = match &call.task {
            Some(task) => Bearer::Task(self.task(task)?.0),
            None => Bearer::Admin,
        };
        let command = control::RotateToken {
            bearer,
            token: call.token,
            now: self.now()?,
            overlap_secs: call.overlap_secs,
        };
        Ok(self.propose_as_admin(&command).await??)
    }
}

/// What holds up the scheduled rotation of keys, in words that follow "waits for".
pub(super) fn rotation_waits_for(metadata: &control::ClusterMetadata) -> Option<String> {
    let what = "a closed key to be deleted: close those that are no longer used";
    (!metadata.has_room_for_key()).then(|| what.into())
}
