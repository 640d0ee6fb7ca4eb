//! The calls that rotate keys and tokens.

use state::{
    GroupId,
    control::{self, Bearer},
};

use super::{Outcome, Session, api};

impl Session<'_> {
    pub(super) async fn rotate_key(&self, api::RotateKey { after }: api::RotateKey) -> Outcome<()> {
        Ok(self.node.rotate_key(after).await??)
    }

    pub(super) async fn schedule_keys(
        &self,
        api::ScheduleKeys { every_secs }: api::ScheduleKeys,
    ) -> Outcome<()> {
        Ok(self.order(&control::ScheduleKeys { every_secs }).await??)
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
        Ok(self.order(&command).await??)
    }
}
