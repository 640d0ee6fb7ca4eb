//! Limited tokens for the admin API: those that only read, and those that serve one partner.

use serde::{Deserialize, Serialize};

use crate::control::{
    AskForEnd, CancelRequests, ClusterMetadata, Declined, EndTask, EndTaskNow, Founded, LaunchTasks, Partner,
    PartnerKey, PauseTask, RetireTasks, TokenHash,
};
use crate::{Request, TaskKey, message::requests};

/// The most limited tokens. Every node gets them all with each change of the metadata.
const MAX_GRANTS: usize = 1000;

requests! {
    V6 Command ChangeGrants => Result<(), Declined>;
}

handlers! { commands: change_grants; }

/// What a limited token may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// What the operator and the audit log call the token.
    pub name: String,
    /// The only partner whose tasks it sees. Without one it sees the whole cluster, and changes nothing.
    pub partner: Option<PartnerKey>,
    /// Whether it may launch, pause and end that partner's tasks.
    pub may_change: bool,
}

/// Makes or revokes a limited token.
#[derive(Debug, Serialize, Deserialize)]
pub enum ChangeGrants {
    /// Adds a token. Asking again changes nothing.
    Add(TokenHash, Grant),
    /// Deletes the token that has this name, if any has.
    Revoke(String),
    /// The same, but only if it has this [ID](TokenHash::id). It needs format 7.
    RevokeOnly(String, u32),
}

impl TokenHash {
    /// Tells a token from the few others of its bearer, and may be shown.
    pub fn id(&self) -> u32 {
        let [a, b, c, d, ..] = self.0;
        u32::from_be_bytes([a, b, c, d])
    }
}

impl ClusterMetadata {
    /// Whether the holder of `token` may have this encoded command applied. A limited token may have only those listed here.
    pub(super) fn allows(&self, token: TokenHash, command: Option<&[u8]>) -> bool {
        let Some(&Grant { partner: Some(partner), may_change: true, .. }) = self.grants.get(&token) else {
            return self.admin_tokens.contains(&token);
        };
        let Some(command) = command else { return true };
        let owns = |task: &TaskKey| self.tasks.get(task).is_some_and(|record| record.owner() == partner);
        let has = |agreement| self.agreement(agreement).is_some_and(|(owner, _)| owner == partner);
        LaunchTasks::decode(command).is_ok_and(|it| has(it.agreement))
            || RetireTasks::decode(command).is_ok_and(|it| it.tasks.iter().all(owns))
            || PauseTask::decode(command).is_ok_and(|it| owns(&it.task))
            || EndTask::decode(command).is_ok_and(|it| owns(&it.task))
            || EndTaskNow::decode(command).is_ok_and(|it| owns(&it.0.task))
            || AskForEnd::decode(command).is_ok_and(|it| owns(&it.0.task))
            || CancelRequests::decode(command).is_ok_and(|it| owns(&it.task))
    }
}

impl Founded {
    fn change_grants(&mut self, change: ChangeGrants) -> Result<(), Declined> {
        match change {
            ChangeGrants::Add(token, grant) => self.add_grant(token, grant),
            ChangeGrants::RevokeOnly(name, id) => {
                let is_held =
                    self.metadata.grants.iter().any(|(token, it)| it.name == name && token.id() == id);
                if is_held { self.change_grants(ChangeGrants::Revoke(name)) } else { Ok(()) }
            }
            ChangeGrants::Revoke(name) => {
                self.change_metadata().grants.retain(|_, grant| grant.name != name);
                // A late copy of the call that made the token would otherwise bring it back.
                self.end_calls();
                Ok(())
            }
        }
    }

    fn add_grant(&mut self, token: TokenHash, grant: Grant) -> Result<(), Declined> {
        let ClusterMetadata { grants, admin_tokens, partners, .. } = &self.metadata;
        if grants.get(&token) == Some(&grant) {
            return Ok(());
        }
        let name = &grant.name;
        Partner::check_name(name).map_err(|Declined(rule)| Declined(rule.replace("partner", "token")))?;
        Declined::unless(
            grant.partner.is_none_or(|key| partners.get(&key).is_some()),
            "there is no such partner",
        )?;
        Declined::unless(
            !grants.contains_key(&token) && !admin_tokens.contains(&token),
            "that token is in use",
        )?;
        Declined::unless(
            grants.values().all(|other| other.name != *name),
            format_args!(
                "another token is named {name:?}: choose another name, or run `splitsum token revoke {name}`"
            ),
        )?;
        Declined::unless(
            grants.len() < MAX_GRANTS,
            format_args!("there are {MAX_GRANTS} tokens: revoke some"),
        )?;
        self.change_metadata().grants.insert(token, grant);
        Ok(())
    }
}
