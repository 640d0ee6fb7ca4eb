//! The calls that add, drain and remove nodes.

use std::time::Duration;

use admin::{api, authority::CertificateRequest};
use state::{Format, GroupId, NodeId, control};

use super::{ApiError, Outcome, Session};

/// The longest that an invitation may last.
const MAX_INVITATION_SECS: u64 = 7 * 86_400;
/// How many other members' addresses a new node is given.
const SEEDS: usize = 8;
/// How long a node has to answer before it is taken to be down.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

impl Session<'_> {
    pub(super) async fn invite(&self, api::Invite { token, valid_secs }: api::Invite) -> Outcome<()> {
        if !(1..=MAX_INVITATION_SECS).contains(&valid_secs) {
            return Err(ApiError::invalid("an invitation lasts from a second to 7 days"));
        }
        let until = self.now()?.plus(valid_secs);
        // An invitation ends with the token that made it.
        let until = self
            .cache
            .metadata
            .lapses_at(control::Bearer::Admin, self.token)
            .map_or(until, |end| end.min(until));
        self.propose_as_admin(&control::Invite { token, until }).await
    }

    pub(super) async fn drain(&self, api::DrainMembers { ids, undo }: api::DrainMembers) -> Outcome<()> {
        let command = control::Drain { nodes: ids.into_iter().collect(), undo };
        Ok(self.propose_as_admin(&command).await??)
    }

    pub(super) async fn remove(&self, api::RemoveMember { id }: api::RemoveMember) -> Outcome<()> {
        // A node that runs may still be one of control's voters, and the operator stops it next. One that is
        // only out of this node's reach may be a voter too, and a removed node is shut out for good.
        let placement = &self.cache.metadata.placement;
        let is_needed = async || {
            let control = multiraft::GroupId(GroupId::CONTROL.0);
            let node = multiraft::NodeId(id.0);
            self.answers(id).await
                || !self.endpoint.host.survey(control, ANSWER_WITHIN / 2).await.is_up_without(node)
        };
        if !placement.is_placed(id) && !placement.is_steady() && is_needed().await {
            return Err(control::Declined(control::STILL_MOVING.into()).into());
        }
        Ok(self.propose_as_admin(&control::Remove(id)).await??)
    }

    /// Whether a node is running. It is asked repeatedly, because the first call to a node that was down
    /// fails at once, and only starts a new connection.
    async fn answers(&self, id: NodeId) -> bool {
        let ask = async {
            while self.node.env.groups.clock_of(id, ANSWER_WITHIN).await.is_none() {
                tokio::time::sleep(ANSWER_WITHIN / 10).await;
            }
        };
        tokio::time::timeout(ANSWER_WITHIN, ask).await.is_ok()
    }

    pub(super) async fn check_invitation(&self) -> Outcome<()> {
        let query = control::IsInvited { token: self.token, now: self.now()? };
        let invited = self.node.read(GroupId::CONTROL, &query).await?;
        invited
            .then_some(())
            .ok_or_else(|| ApiError::unauthorized("the invitation is unknown or has run out"))
    }

    pub(super) async fn join(&self, api::Join { member, keys }: api::Join) -> Outcome<api::Joined> {
        let metadata = &self.cache.metadata;
        let request =
            CertificateRequest::new(&member, &metadata.identity.url, &keys).map_err(ApiError::invalid)?;
        let others = metadata.members.values().filter(|other| other.address != member.address);
        let seeds = others.take(SEEDS).map(|other| other.address.clone()).collect();
        let name = member.name.clone();
        let key = request.pin();
        // A new key would shut out the machine that has the old one.
        if let Some((&id, _)) = metadata.members.iter().find(|(_, other)| **other == member)
            && metadata.pins.get(&id).is_some_and(|pinned| *pinned != key)
            && self.answers(id).await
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
            Format::V2 | Format::V3 | Format::V4 | Format::V5 => {
                self.node.propose(GroupId::CONTROL, &control::JoinWithKey(command, key)).await??
            }
        };
        tracing::info!(name, id = id.0, "a node joined");
        let certificates = request.sign(&metadata.authority, id, now).map_err(ApiError::invalid)?;
        // The others learn the key from this node's directory, should control go down before they have read it.
        _ = self.node.refresh().await;
        let mut pins = metadata.pins.clone();
        pins.extend((metadata.format > Format::V1).then_some((id, key)));
        Ok(api::Joined { id, certificates, seeds, pins })
    }
}
