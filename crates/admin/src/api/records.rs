//! The calls about limited tokens, the audit log and released batches.

use dap::{Epsilon, TaskId, Time};
use serde::{Deserialize, Serialize};
use state::control::{ResultKey, TokenHash};

pub use state::control::{AuditEntry, AuditPage, ReadAudit};

use super::Call;

calls! {
    "add-token": AddToken => ();
    "revoke-token": RevokeToken => ();
    "list-tokens": ListTokens => Vec<TokenInfo>;
    "audit": ReadAudit => AuditPage;
    "releases": ListReleases => Releases;
}

/// A limited token, without the token itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenInfo {
    /// What the operator and the audit log call it.
    pub name: String,
    /// The only partner whose tasks it sees.
    pub partner: Option<String>,
    /// Whether it changes nothing. Only a partner's token can change anything.
    pub read_only: bool,
    /// Tells it from other tokens that have had its name. Only a list has this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<u32>,
}

/// Adds a limited token.
#[derive(Serialize, Deserialize)]
pub struct AddToken {
    /// What it may do.
    #[serde(flatten)]
    pub info: TokenInfo,
    /// Its hash.
    pub token: TokenHash,
}

/// Deletes a limited token. It needs no revision, so that token's own calls cannot hold it off.
#[derive(Serialize, Deserialize)]
pub struct RevokeToken {
    /// The token's name.
    pub name: String,
    /// Its [`TokenInfo::id`], so that a late call spares the token that has replaced it.
    #[serde(rename = "token_id")]
    pub id: Option<u32>,
}

/// Asks for the limited tokens, by name.
#[derive(Serialize, Deserialize)]
pub struct ListTokens {}

/// Asks for the next of the batches that this operator has released, by task and then by time.
#[derive(Serialize, Deserialize)]
pub struct ListReleases {
    /// Only those of the partner with this name.
    pub partner: Option<String>,
    /// Only those of the task with this name or ID.
    pub task: Option<String>,
    /// The [`Releases::next`] of the reply before.
    pub after: Option<ResultKey>,
}

/// A page of released batches.
#[derive(Default, Serialize, Deserialize)]
pub struct Releases {
    /// There may be none although more follow.
    pub releases: Vec<Release>,
    /// Where to go on, unless this is the last page.
    pub next: Option<ResultKey>,
}

/// A batch for which this operator has encrypted its share to a collector.
#[derive(Debug, Serialize, Deserialize)]
pub struct Release {
    /// The partner's name or, if it has none, its URL.
    pub partner: String,
    /// The task's name.
    pub task: String,
    /// Its ID.
    pub task_id: TaskId,
    /// The batch's number, if the Leader has selected it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<dap::BatchNumber>,
    /// Otherwise the start of its first bucket.
    pub start: Option<Time>,
    /// And the end of its last.
    pub end: Option<Time>,
    /// How many reports it has.
    pub count: u64,
    /// The epsilon of its noise, if it has any.
    pub epsilon: Option<Epsilon>,
    /// The fingerprint of the key that the share was encrypted to.
    pub collector_key: String,
}
