//! Replacing a bearer token, with an overlap in which the old ones still work.

use bytes::Bytes;
use dap::Time;
use serde::{Deserialize, Serialize};

use super::{Declined, Founded, TokenHash};
use crate::{Format, TaskKey, message::requests};

/// The most tokens of one bearer that may overlap.
const MAX_TOKENS: usize = 16;

requests! {
    76: Command RotateToken => Result<(), Declined>;
    78: Command AsAdmin => Option<Bytes>;
}

/// Whose token it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bearer {
    /// The operator, at the admin API.
    Admin,
    /// On the Leader a task's collector, and on the Helper its Leader.
    Task(TaskKey),
}

/// Adds a token, and lets the older ones lapse. Adding one that is already there changes nothing.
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

impl Founded {
    pub(super) fn rotate_token(&mut self, command: RotateToken) -> Result<(), Declined> {
        let RotateToken { bearer, token, now, overlap_secs } = command;
        let tokens = self.tokens_of(bearer).ok_or_else(|| Declined("there is no such task".into()))?;
        if tokens.contains(&token) {
            return Ok(());
        }
        if tokens.len() >= MAX_TOKENS && overlap_secs > 0 {
            return Err(Declined(format!(
                "{MAX_TOKENS} tokens overlap already: wait, or rotate with no overlap"
            )));
        }
        let older = tokens.clone();
        let until = now.plus(overlap_secs);
        tokens.push(token);
        for old in older {
            self.lapsing.entry((bearer, old)).and_modify(|at| *at = until.min(*at)).or_insert(until);
        }
        self.lapse_tokens(now);
        Ok(())
    }

    /// The newest token never lapses. An admin token takes every invitation with it, since it may have made them.
    pub(super) fn lapse_tokens(&mut self, now: Time) {
        if self.metadata.format >= Format::V2 {
            // Otherwise invitations that nobody uses would pile up until the next join.
            self.invitations.retain(|_, until| *until > now);
        }
        let lapsed: Vec<_> = self.lapsing.extract_if(.., |_, until| *until <= now).collect();
        for ((bearer, old), _) in lapsed {
            self.tokens_of(bearer).into_iter().for_each(|tokens| tokens.retain(|token| *token != old));
            if bearer == Bearer::Admin {
                self.invitations.clear();
            }
        }
    }

    fn tokens_of(&mut self, bearer: Bearer) -> Option<&mut Vec<TokenHash>> {
        let metadata = self.change_metadata();
        match bearer {
            Bearer::Admin => Some(&mut metadata.admin_tokens),
            Bearer::Task(key) => Some(&mut metadata.tasks.get_mut(&key)?.settings.tokens),
        }
    }
}
