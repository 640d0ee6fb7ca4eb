//! Proposing an admin change in its [envelope](Guarded).
//!
//! Format 5 has no envelope. There the metadata's version stands in for the revision, since a change moves that too.

use bytes::Bytes;
use state::{
    Capability, Command, GroupId,
    control::{
        AdminRevision, AsAdmin, Guard, Guarded, IfUnchanged, ReadAdminRevision, ScheduleKeys, TokenHash,
        Unmet,
    },
};

use super::Core;
use crate::error::TransientError;

impl Core {
    /// The revision that an admin call under this token must name.
    pub async fn admin_revision(&self, token: Option<TokenHash>) -> Result<AdminRevision, TransientError> {
        match self.can(Capability::AdminRevisions) {
            true => self.read(GroupId::CONTROL, &ReadAdminRevision(token)).await,
            false => Ok(AdminRevision(self.refresh().await?.metadata.version)),
        }
    }

    /// Has control apply a command, if `guard` holds when it does.
    pub async fn propose_guarded<C: Command>(
        &self,
        guard: Guard,
        command: &C,
    ) -> Result<Result<C::Reply, Unmet>, TransientError> {
        let encoded = Bytes::from(self.encode(command)?);
        if self.can(Capability::AdminRevisions) {
            return decode::<C>(
                self.propose(GroupId::CONTROL, &Guarded { guard, command: Some(encoded) }).await?,
            );
        }
        let revision = guard.call.map(|call| (call.revision.0, Unmet::Revision));
        match revision.or(guard.version.map(|version| (version, Unmet::Version))) {
            Some((version, unmet)) if self.can(Capability::Conditions) => {
                let reply =
                    self.propose_under_token(guard, &IfUnchanged { version, command: encoded }).await?;
                if matches!(reply, Ok(Some(_))) {
                    self.move_past(version).await?;
                }
                decode::<C>(reply.and_then(|reply| reply.ok_or(unmet)))
            }
            _ => self.propose_under_token(guard, command).await,
        }
    }

    /// Gives the metadata a new version if a command has left it as it was, by setting a value that it has.
    async fn move_past(&self, version: u64) -> Result<(), TransientError> {
        let cache = self.refresh().await?;
        if cache.metadata.version == version {
            let command =
                self.encode(&ScheduleKeys { every_secs: cache.metadata.rotate_keys_every_secs })?.into();
            self.propose(GroupId::CONTROL, &IfUnchanged { version, command }).await?;
        }
        Ok(())
    }

    async fn propose_under_token<C: Command>(
        &self,
        Guard { token, .. }: Guard,
        command: &C,
    ) -> Result<Result<C::Reply, Unmet>, TransientError> {
        let Some(token) = token else { return self.propose(GroupId::CONTROL, command).await.map(Ok) };
        let order = AsAdmin { token, command: self.encode(command)?.into() };
        decode::<C>(self.propose(GroupId::CONTROL, &order).await?.ok_or(Unmet::Token))
    }
}

fn decode<C: Command>(reply: Result<Bytes, Unmet>) -> Result<Result<C::Reply, Unmet>, TransientError> {
    match reply {
        Ok(reply) => C::decode_reply(&reply).map(Ok).map_err(TransientError::local),
        Err(unmet) => Ok(Err(unmet)),
    }
}
