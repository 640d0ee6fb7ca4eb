//! The envelope of every admin change.
//!
//! A node that was paused may go on with a call whose sender has long gone, and would undo whatever the operator has done
//! since. So each call names the *revision* that its sender has just been told, and every call moves the revision on. Only a
//! sender that is still there can learn the next. Nothing else moves it, so batches cannot starve a call.
//!
//! Nor can a partner: a call under its limited token moves the revision only for that partner's own tokens. So the
//! revision does not show whether an admin's call is older than a partner's. If it could undo that, it is refused once, and the
//! revision moves on.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::{Control, Founded, LaunchTasks, PartnerKey, PauseTask, TokenHash};
use crate::{Capability, Machine, Request, message::requests};

requests! {
    V6 Command Guarded => Result<Bytes, Unmet>;
    V6 Query ReadAdminRevision => AdminRevision;
}

handlers! { queries: admin_revision; }

/// Names the latest admin change. None comes twice, even after control has been recovered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminRevision(pub u64);

/// Asks for the revision that the next call under this token must name.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAdminRevision(pub Option<TokenHash>);

/// Applies an encoded command if all of a guard holds. The reply is then that command's.
#[derive(Debug, Serialize, Deserialize)]
pub struct Guarded {
    /// What must hold.
    pub guard: Guard,
    /// Without one, this only ends the calls that came before.
    pub command: Option<Bytes>,
}

/// The conditions of a change.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Guard {
    /// This token may still give the command, so a call that was under way when it was reset cannot undo the reset.
    pub token: Option<TokenHash>,
    /// No other call has come since this one's revision.
    pub call: Option<AdminCall>,
    /// The metadata has this [version](crate::control::ClusterMetadata::version). It is for checks that cannot run in control:
    /// whether two names look alike, for one, depends on Unicode's tables, which differ between builds.
    pub version: Option<u64>,
}

/// One admin call at one node. It may take several commands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AdminCall {
    /// A number that the node has drawn for it.
    pub id: u64,
    /// The revision that it names or, once it is the latest, the one that it has made.
    pub revision: AdminRevision,
}

/// The calls that have made the latest changes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LatestCalls {
    admin: Option<AdminCall>,
    /// Only those that came after the admin's.
    partners: BTreeMap<PartnerKey, AdminCall>,
}

/// The part of a [`Guard`] that does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unmet {
    /// The token may not give that command, or no longer.
    Token,
    /// Another call has come first.
    Revision,
    /// The metadata has changed.
    Version,
}

impl Control {
    pub(in crate::control) fn apply_guarded(
        &mut self,
        index: u64,
        Guarded { guard, command }: Guarded,
    ) -> io::Result<Result<Bytes, Unmet>> {
        let state = self.0.as_mut().expect("only a founded control applies commands");
        if let Err(unmet) = state.pass(guard, command.as_deref()) {
            return Ok(Err(unmet));
        }
        Ok(Ok(command.map(|command| self.apply(index, &command)).transpose()?.unwrap_or_default().into()))
    }
}

impl Founded {
    fn partner_of_token(&self, token: Option<TokenHash>) -> Option<PartnerKey> {
        self.metadata.grants.get(&token?)?.partner
    }

    /// The latest of the calls that end one under this token.
    fn latest_call(&self, token: Option<TokenHash>) -> Option<AdminCall> {
        let LatestCalls { admin, partners } = &self.cluster.latest_calls;
        self.partner_of_token(token).and_then(|partner| partners.get(&partner).copied()).or(*admin)
    }

    /// A recovered control may have lost calls, so a new era has a new revision.
    fn admin_revision(&self, ReadAdminRevision(token): ReadAdminRevision) -> AdminRevision {
        AdminRevision(
            self.latest_call(token).map_or(0, |call| call.revision.0).max(self.metadata.version_at(0)),
        )
    }

    /// Moves the revision on, so that no call which is under way changes anything more.
    pub(super) fn end_calls(&mut self) {
        self.make_latest(0, None);
    }

    fn make_latest(&mut self, id: u64, token: Option<TokenHash>) {
        let call = AdminCall { id, revision: AdminRevision(self.metadata.version_at(self.index)) };
        match self.partner_of_token(token) {
            Some(partner) => _ = self.cluster.latest_calls.partners.insert(partner, call),
            None => self.cluster.latest_calls = LatestCalls { admin: Some(call), partners: BTreeMap::new() },
        }
    }

    /// Whether this command sets a pause or a `keep_results` of a partner that has made a call since the admin's last. Nothing else
    /// that a partner does can be undone.
    fn may_undo_a_partners_call(&self, command: &[u8]) -> bool {
        let metadata = &self.metadata;
        let paused = || Some(metadata.tasks.get(&PauseTask::decode(command).ok()?.task)?.owner());
        let launched = || Some(metadata.agreement(LaunchTasks::decode(command).ok()?.agreement)?.0);
        metadata.format.has(Capability::PartnersOrders)
            && paused()
                .or_else(launched)
                .is_some_and(|partner| self.cluster.latest_calls.partners.contains_key(&partner))
    }

    fn pass(&mut self, Guard { token, call, version }: Guard, command: Option<&[u8]>) -> Result<(), Unmet> {
        let is_overtaken = |call: AdminCall| {
            call.revision != self.admin_revision(ReadAdminRevision(token))
                && self.latest_call(token).is_none_or(|latest| latest.id != call.id)
        };
        if token.is_some_and(|token| !self.metadata.allows(token, command)) {
            return Err(Unmet::Token);
        } else if call.is_some_and(is_overtaken) {
            return Err(Unmet::Revision);
        } else if version.is_some_and(|version| version != self.metadata.version) {
            return Err(Unmet::Version);
        } else if call.is_some()
            && self.partner_of_token(token).is_none()
            && command.is_some_and(|command| self.may_undo_a_partners_call(command))
        {
            self.end_calls();
            return Err(Unmet::Revision);
        }
        if let Some(call) = call {
            self.make_latest(call.id, token);
        }
        Ok(())
    }
}
