//! The calls that add, drain and remove nodes.

use admin::{api, authority::CertificateRequest};
use state::{Format, GroupId, control};

use super::{ApiError, Outcome, Session};

/// The longest that an invitation may last.
const MAX_INVITATION_SECS: u64 = 7 * 86_400;
/// How many other members' addresses a new node is given.
const SEEDS: usize = 8;

impl Session<'_> {
    pub(super) async fn invite(&self, api::Invite { token, valid_secs }: api::Invite) -> Outcome<()> {
        if !(1..=MAX_INVITATION_SECS).contains(&valid_secs) {
            return Err(ApiError::invalid("an invitation lasts from a second to 7 days"));
        }
        let now = self.now()?;
        let until = now.plus(valid_secs);
        // An invitation ends with the token that made it.
        let until = self
            .cache
            .metadata
            .lapses_at(control::Bearer::Admin, self.token)
            .map_or(until, |end| end.min(until));
        let invite = control::Invite { token, until };
        match self.node.can(state::Capability::DatedInvitations) {
            true => self.propose_as_admin(&control::DateInvitations { now, new: Some(invite) }).await,
            false => self.propose_as_admin(&invite).await,
        }
    }

    pub(super) async fn drain(&self, api::DrainMembers { ids, undo }: api::DrainMembers) -> Outcome<()> {
        let command = control::Drain { nodes: ids.into_iter().collect(), undo };
        Ok(self.propose_as_admin(&command).await??)
    }

    pub(super) async fn remove(&self, api::RemoveMember { id }: api::RemoveMember) -> Outcome<()> {
        let by = self.groups_that_release(id).await;
        if by.is_none() && !self.cache.metadata.placement.is_placed(id) {
            return Err(control::Declined(control::STILL_MOVING.into()).into());
        }
        let outcome = match by.filter(|_| self.node.can(state::Capability::Mending)) {
            Some(by) => self.propose_as_admin(&control::RemoveReleased { node: id, by }).await,
            None => self.propose_as_admin(&control::Remove(id)).await,
        };
        Ok(outcome??)
    }

    pub(super) async fn check_invitation(&self) -> Outcome<()> {
        let query = control::IsInvited { token: self.token, now: self.now()? };
        let invited = self.node.read(GroupId::CONTROL, &query).await?;
        invited
            .then_some(())
            .ok_or_else(|| ApiError::unauthorized("the invitation is unknown or has run out"))
    }

    pub(super) async fn join(&self, api::Join { member, keys, format }: api::Join) -> Outcome<api::Joined> {
        let metadata = &self.cache.metadata;
        check_format(format, metadata.format)?;
        let request =
            CertificateRequest::new(&member, &metadata.identity.url, &keys).map_err(ApiError::invalid)?;
        let others = metadata.members.values().filter(|other| other.address != member.address);
        let seeds = others.take(SEEDS).map(|other| other.address.clone()).collect();
        let name = member.name.clone();
        let key = request.pin();
        // A new key would shut out the machine that has the old one.
        if let Some((&id, _)) =
            metadata.members.iter().find(|(_, other)| other.is_replaced_by(&member, metadata.format))
            && metadata.pins.get(&id).is_some_and(|pinned| *pinned != key)
            && self.runs(id).await
        {
            return Err(
                control::Declined(format!("{name:?} is running: stop it before it joins again")).into()
            );
        }
        let now = self.now()?;
        let command = control::Join { token: self.token, now, member };
        let id = match metadata.format {
            // Such a cluster takes no work, but a lost member holds its version back until it has been replaced.
            Format::V1 => self.node.propose(GroupId::CONTROL, &command).await??,
            _ => self.node.propose(GroupId::CONTROL, &control::JoinWithKey(command, key)).await??,
        };
        tracing::info!(name, id = id.0, "a node joined");
        let certificates = request.sign(&metadata.authority, id, now).map_err(ApiError::invalid)?;
        // The others learn the key from this node's directory, should control go down before they have read it.
        if let Ok(cache) = self.node.refresh().await {
            // The format may have been raised meanwhile. Joining again with a newer release takes this member's place.
            check_format(format, cache.metadata.format)?;
        }
        let mut pins = metadata.pins.clone();
        pins.extend((metadata.format > Format::V1).then_some((id, key)));
        Ok(api::Joined { id, certificates, seeds, pins })
    }
}

/// Refuses a node that cannot read the cluster's format. It would be given a place, or another machine's, and then be shut out.
fn check_format(newest_read: Option<u8>, format: Format) -> Result<(), control::Declined> {
    let needed = u8::from(format);
    if newest_read.unwrap_or(Format::V4.into()) >= needed {
        return Ok(());
    }
    Err(control::Declined(format!(
        "the cluster is at format {needed}: join with the release that its nodes run"
    )))
}
