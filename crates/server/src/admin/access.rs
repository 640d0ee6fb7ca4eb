//! What a limited token may ask for, and the calls that make and revoke one.
//!
//! A call that is not listed here needs the admin token. One that a partner's token may make must find its tasks and its
//! partner through [`Session::task`], [`Session::partner`] or [`Session::sees`]. Control checks each change again.

use admin::api::{self, Call};
use http::StatusCode;
use state::control::{ChangeGrants, Grant, Guard, PartnerKey};

use super::{ApiError, Outcome, Session};

/// The calls that show the whole cluster, but no secret.
const CLUSTER_READS: &[&str] = &[
    api::ReadHealth::NAME,
    api::ReadBacklog::NAME,
    api::ReadRecent::NAME,
    admin::status::ReadOverview::NAME,
    api::ListTokens::NAME,
    api::ReadAudit::NAME,
];
/// Those that show only the tasks which their caller sees.
const TASK_READS: &[&str] = &[
    api::Describe::NAME,
    api::Ledger::NAME,
    api::ListJobs::NAME,
    api::ListRequests::NAME,
    api::ListPartners::NAME,
    api::ListPartnerTasks::NAME,
    api::JudgeTasks::NAME,
    api::ReadUsage::NAME,
    api::ListReleases::NAME,
];
/// Those that change only such tasks.
const TASK_CHANGES: &[&str] = &[
    api::LaunchTasks::NAME,
    api::RetireTasks::NAME,
    api::PauseTask::NAME,
    api::EndTask::NAME,
    api::CancelRequests::NAME,
    api::CheckTask::NAME,
];

pub(super) fn check(grant: &Grant, call: &str) -> Outcome<()> {
    let further = match grant {
        Grant { partner: None, .. } => CLUSTER_READS,
        Grant { may_change: true, .. } => TASK_CHANGES,
        _ => &[],
    };
    let refusal =
        || format!("the token {:?} is limited, and may not do this: use the admin's profile", grant.name);
    let is_allowed = TASK_READS.contains(&call) || further.contains(&call);
    is_allowed.then_some(()).ok_or_else(|| ApiError(StatusCode::FORBIDDEN, refusal()))
}

impl Session<'_> {
    /// The limits of the caller's token, if it has any.
    pub(super) fn grant(&self) -> Option<&Grant> {
        self.cache.metadata.grants.get(&self.token)
    }

    /// The only partner that the caller may know of.
    pub(super) fn own_partner(&self) -> Option<PartnerKey> {
        self.grant()?.partner
    }

    /// Whether the caller may know of this partner and its tasks.
    pub(super) fn sees(&self, partner: PartnerKey) -> bool {
        self.own_partner().is_none_or(|own| own == partner)
    }

    pub(super) async fn add_token(&self, api::AddToken { info, token }: api::AddToken) -> Outcome<()> {
        let partner = info.partner.map(|name| self.partner(&name)).transpose()?.map(|(key, _)| key);
        let grant = Grant { name: info.name, partner, may_change: partner.is_some() && !info.read_only };
        Ok(self.propose_as_admin(&ChangeGrants::Add(token, grant)).await??)
    }

    pub(super) async fn revoke_token(&self, api::RevokeToken { name, id }: api::RevokeToken) -> Outcome<()> {
        let guard = Guard { token: Some(self.token), ..Guard::default() };
        let change = match id.filter(|_| self.node.can(state::Capability::ExactRevocations)) {
            Some(id) => ChangeGrants::RevokeOnly(name, id),
            None => ChangeGrants::Revoke(name),
        };
        Ok(self.node.propose_guarded(guard, &change).await???)
    }

    pub(super) async fn tokens(&self, _: api::ListTokens) -> Outcome<Vec<api::TokenInfo>> {
        self.require_fresh()?;
        let metadata = &self.cache.metadata;
        let mut tokens = Vec::from_iter(metadata.grants.iter().map(|(token, grant)| api::TokenInfo {
            id: Some(token.id()),
            name: grant.name.clone(),
            partner: grant.partner.and_then(|key| metadata.partners.get(&key)?.name.clone()),
            read_only: !grant.may_change,
        }));
        tokens.sort();
        Ok(tokens)
    }
}
