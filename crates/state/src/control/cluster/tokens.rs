//! Replacing a bearer token, with an overlap in which the old ones still work.
//!
//! A backup may hold a token that has been revoked since, and nothing that survives says which. So a restore *suspends* every
//! collector's and Leader's token in it, until that is replaced or the operator keeps it. Admin tokens are never restored.

use std::collections::BTreeSet;

use bytes::Bytes;
use dap::{Role, Time};
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMetadata, Declined, Founded, PartnerKey, TaskRecord, TokenHash};
use crate::{Capability, Format, TaskKey, message::requests};

/// The most tokens of one bearer that may overlap.
pub(in crate::control) const MAX_TOKENS: usize = 16;

requests! {
    V1 Command RotateToken => Result<(), Declined>;
    V1 Command AsAdmin => Option<Bytes>;
    V5 Command RotateTokenUnlessOvertaken => Result<(), Declined>;
    V8 Command SuspendTokens => ();
    V8 Command KeepTokens => ();
}

handlers! { commands: suspend_tokens, keep_tokens, rotate_token, rotate_token_unless_overtaken; }

/// Suspends the token of every collector and Leader. A restored control takes this before its node first runs.
#[derive(Debug, Serialize, Deserialize)]
pub struct SuspendTokens;

/// Lets the suspended tokens work again, except where they have been replaced since the restore.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeepTokens {}

/// A rotation that is refused if another has come since its command began. A call that was held up on its way would
/// otherwise replace the token of a later one with a token that nobody has any more.
#[derive(Debug, Serialize, Deserialize)]
pub struct RotateTokenUnlessOvertaken {
    /// The rotation. It can be repeated while its token is the newest.
    pub rotation: RotateToken,
    /// The [`ClusterMetadata::version`] that the operator's command saw before it made its call.
    pub seen: u64,
}

/// Whose token it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bearer {
    /// The operator, at the admin API.
    Admin,
    /// On the Leader a task's collector, and on the Helper its Leader.
    Task(TaskKey),
    /// On the Helper, a Leader that has an agreement.
    Partner(PartnerKey),
}

/// Adds a token, and lets the older ones lapse. Adding it again can shorten their overlap, and never
/// lengthens it. A token that was itself lapsing is kept for good.
#[derive(Debug, Serialize, Deserialize)]
pub struct RotateToken {
    /// Whose token is replaced.
    pub bearer: Bearer,
    /// The new token.
    pub token: TokenHash,
    /// Cluster time when the request was made.
    pub now: Time,
    /// How long the older tokens go on working.
    pub overlap_secs: u64,
}

/// Applies an encoded command only if this is still an admin token, so a call that was under way when the token
/// was reset cannot undo the reset.
#[derive(Debug, Serialize, Deserialize)]
pub struct AsAdmin {
    /// The token that the caller presented.
    pub token: TokenHash,
    /// The encoded command. The reply is its reply, or `None` if the token has lapsed.
    pub command: Bytes,
}

impl ClusterMetadata {
    /// The one name of a bearer that has several. All the tasks of an agreement take one Leader's tokens.
    fn bearer_behind(&self, bearer: Bearer) -> Bearer {
        let Bearer::Task(task) = bearer else { return bearer };
        let partner = self.tasks.get(&task).map(|record| record.partner);
        partner
            .filter(|it| it.has_agreement() && self.identity.role == Role::Helper)
            .map_or(bearer, Bearer::Partner)
    }

    /// The tokens that `bearer` may show, the newest last. Some may have [lapsed](Self::lapses_at) already.
    pub fn tokens(&self, bearer: Bearer) -> &[TokenHash] {
        match bearer {
            Bearer::Admin => &self.admin_tokens,
            Bearer::Partner(key) => self.partners.get(&key).map_or(&[], |partner| &partner.leader_tokens),
            Bearer::Task(key) if self.identity.role == Role::Helper => {
                self.partner_of(key).map_or(&[], |partner| &partner.leader_tokens)
            }
            Bearer::Task(key) => self.tasks.get(&key).map_or(&[], |record| &record.settings.tokens),
        }
    }

    /// Whether a restore has suspended this token, whoever shows it.
    pub fn is_suspended(&self, token: TokenHash) -> bool {
        self.suspended_tokens.contains(&token)
    }

    /// Whether any token is suspended.
    pub fn has_suspended_tokens(&self) -> bool {
        !self.suspended_tokens.is_empty()
    }

    /// The tasks whose newest token is suspended.
    pub fn tasks_with_suspended_token(&self) -> impl Iterator<Item = &TaskRecord> {
        let waits = |task| self.tokens(Bearer::Task(task)).last().is_some_and(|&it| self.is_suspended(it));
        let tasks = self.tasks.iter().take_while(|_| self.has_suspended_tokens());
        tasks.filter(move |&(&task, _)| waits(task)).map(|(_, record)| record)
    }

    /// The agreements whose Leader's newest token is suspended, by their partners' names.
    pub fn partners_with_suspended_token(&self) -> impl Iterator<Item = &str> {
        let partners = self.named_partners().map(|(_, partner)| partner);
        partners
            .filter(|it| it.leader_tokens.last().is_some_and(|&token| self.is_suspended(token)))
            .filter_map(|it| it.name.as_deref())
    }

    /// Every token of a collector or a Leader, with those that an agreement keeps for its next tasks.
    fn held_tokens(&self) -> BTreeSet<TokenHash> {
        let of_tasks = self.tasks.values().flat_map(|record| &record.settings.tokens);
        let of_leaders = self.partners.values().flat_map(|partner| &partner.leader_tokens);
        let collectors = self.partners.values().flat_map(|it| &it.agreement).flat_map(|it| &it.collectors);
        of_tasks.chain(of_leaders).chain(collectors.flat_map(|it| &it.token)).copied().collect()
    }

    /// When a token stops working, if it has been replaced. Control deletes it only later, once that time is proven.
    pub fn lapses_at(&self, bearer: Bearer, token: TokenHash) -> Option<Time> {
        self.lapsing.get(&(self.bearer_behind(bearer), token)).copied()
    }
}

impl Founded {
    fn suspend_tokens(&mut self, SuspendTokens: SuspendTokens) {
        self.change_metadata().suspended_tokens = self.metadata.held_tokens();
    }

    fn keep_tokens(&mut self, KeepTokens {}: KeepTokens) {
        if self.metadata.has_suspended_tokens() {
            self.change_metadata().suspended_tokens.clear();
            // A backup that has the suspensions would bring them back.
            self.outdate_backups();
        }
    }

    fn rotate_token_unless_overtaken(
        &mut self,
        RotateTokenUnlessOvertaken { rotation, seen }: RotateTokenUnlessOvertaken,
    ) -> Result<(), Declined> {
        let is_repeat = self.metadata.tokens(rotation.bearer).last() == Some(&rotation.token);
        let bearer = self.metadata.bearer_behind(rotation.bearer);
        if !is_repeat && self.cluster.rotated_at.get(&bearer).is_some_and(|&version| version > seen) {
            return Err(Declined("another rotation of that token has come since this one began".into()));
        }
        self.rotate_token(rotation)
    }

    pub(super) fn rotate_token(&mut self, command: RotateToken) -> Result<(), Declined> {
        let RotateToken { bearer: named, token, now, overlap_secs } = command;
        Declined::unless(
            !self.metadata.is_suspended(token),
            "that token is from the restored backup, and is suspended: give a new one, or see `splitsum key keep-tokens --help`",
        )?;
        let bearer = self.metadata.bearer_behind(named);
        let nodes_judge = self.metadata.format.has(Capability::TokenLapses);
        let tokens = self.tokens_of(bearer).ok_or_else(|| Declined("there is no such task".into()))?;
        let (is_known, is_repeat) = (tokens.contains(&token), tokens.last() == Some(&token));
        if is_known && !nodes_judge {
            return Ok(());
        }
        if tokens.len() >= MAX_TOKENS && overlap_secs > 0 && !is_known {
            return Err(Declined(format!(
                "{MAX_TOKENS} tokens overlap already: wait, or rotate with no overlap"
            )));
        }
        tokens.retain(|other| *other != token);
        let older = tokens.clone();
        tokens.push(token);
        if let (Bearer::Task(task), false) = (named, is_known) {
            self.outrank_successor(task, &older);
        }
        let goes_back = !is_repeat && self.metadata.format.has(Capability::ReplacedTokens);
        if let (Bearer::Task(task), true) = (named, !is_known || goes_back) {
            self.replace_collector_token(task, &older, token);
        }
        let until = now.plus(overlap_secs);
        let ClusterMetadata { lapsing, suspended_tokens, .. } = &mut self.metadata;
        lapsing.remove(&(bearer, token));
        for &old in &older {
            // A suspended token gets no overlap, or keeping the others would revive it.
            let until = if suspended_tokens.contains(&old) { Time(0) } else { until };
            lapsing.entry((bearer, old)).and_modify(|at| *at = until.min(*at)).or_insert(until);
        }
        if !nodes_judge {
            self.lapse_tokens(now);
            return Ok(());
        }
        self.cluster.rotated_at.insert(bearer, self.metadata.version);
        if overlap_secs == 0 {
            // The clocks may have stepped, so `now` ends no other bearer's overlap.
            self.delete_tokens(|of, _| of == bearer);
            if bearer == Bearer::Admin && !older.is_empty() {
                // The old token may have leaked, and its thief may have made these.
                self.metadata.grants.clear();
            }
        } else if bearer == Bearer::Admin && !older.is_empty() {
            self.cluster.invitations.values_mut().for_each(|end| *end = until.min(*end));
            if !is_known && self.metadata.format.has(Capability::PromptInvitationEnds) {
                self.cluster.invitations.clear();
            }
        }
        Ok(())
    }

    /// Moves what is known of a task's rotations `to` its new key, or forgets it.
    pub(in crate::control) fn move_tokens(&mut self, task: TaskKey, to: Option<TaskKey>) {
        let (from, to) = (Bearer::Task(task), to.map(Bearer::Task));
        let lapsing = Vec::from_iter(self.metadata.lapsing.extract_if(.., |(of, _), _| *of == from));
        self.metadata.lapsing.extend(lapsing.into_iter().filter_map(|((_, it), at)| Some(((to?, it), at))));
        let version = self.cluster.rotated_at.remove(&from);
        self.cluster.rotated_at.extend(to.zip(version));
    }

    /// Deletes the tokens and invitations whose time has come. The newest token never lapses.
    pub(in crate::control) fn lapse_tokens(&mut self, now: Time) {
        if self.metadata.format >= Format::V2 {
            // Otherwise invitations that nobody uses would pile up until the next join.
            self.cluster.invitations.retain(|_, until| *until > now);
        }
        self.delete_tokens(|_, until| until <= now);
    }

    /// Deletes replaced tokens. An admin token takes every invitation with it, since it may have made them.
    fn delete_tokens(&mut self, is_over: impl Fn(Bearer, Time) -> bool) {
        let lapsed =
            Vec::from_iter(self.metadata.lapsing.extract_if(.., |&(of, _), until| is_over(of, *until)));
        let has_suspended = lapsed.iter().any(|&((_, old), _)| self.metadata.is_suspended(old));
        for ((bearer, old), _) in lapsed {
            self.tokens_of(bearer).into_iter().for_each(|tokens| tokens.retain(|token| *token != old));
            if bearer == Bearer::Admin {
                self.cluster.invitations.clear();
                self.outdate_lane_orders();
            }
        }
        if has_suspended {
            // Every change of the metadata carries this set, so it keeps only the tokens that somebody still has.
            self.metadata.suspended_tokens = &self.metadata.suspended_tokens & &self.metadata.held_tokens();
        }
        self.forget_sole_leaders();
    }

    /// Lanes know no tokens, but they follow each task's revision, which an operator's
    /// [order](crate::lane::SplitJobUnlessRevised) names.
    fn outdate_lane_orders(&mut self) {
        if self.metadata.identity.role == Role::Leader && self.metadata.format.has(Capability::TokenLapses) {
            self.metadata.tasks.change_all(|task| task.closed.skip_revisions(1));
        }
    }

    fn tokens_of(&mut self, bearer: Bearer) -> Option<&mut Vec<TokenHash>> {
        let metadata = self.change_metadata();
        match bearer {
            Bearer::Admin => Some(&mut metadata.admin_tokens),
            Bearer::Partner(key) => Some(&mut metadata.partners.get_mut(&key)?.leader_tokens),
            Bearer::Task(key) if metadata.identity.role == Role::Helper => {
                Some(&mut metadata.partner_of_mut(key)?.leader_tokens)
            }
            Bearer::Task(key) => Some(&mut metadata.tasks.get_mut(&key)?.settings.tokens),
        }
    }
}
