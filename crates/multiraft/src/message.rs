//! What nodes say to each other. Every reply is a `Result<T, Refusal>`, where the request determines `T`.

use std::time::Duration;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::api::{Entry, GroupId, NodeId};
use crate::checkpoint::Manifest;
use crate::net::{CallError, ConnectionClass, Net, Packet};
use crate::raft::{LogEntry, LogId, Membership, ReplicaId, StoredMembership, Types, Vote};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with a `SystemTime`.
    Clock,
    /// Answered with a `Directory`.
    Directory,
    /// "I lead these groups." Answered with a `Result<HeartbeatAck, Refusal>` for each. The reply's blob is the node's
    /// `Room`, which 0.1.0 neither sends nor reads.
    Heartbeats(Vec<Heartbeat>),
    /// Answered with the `RecoveryStatus` of whichever replica of the group the node has.
    RecoveryStatus {
        group: GroupId,
        asker: NodeId,
    },
    /// Makes an empty learner. Answered with its `ReplicaId`.
    AddLearner(GroupId, CommittedMembers),
    /// The blobs are the entry's head and body. The reply's blob is the machine's.
    Propose(Forward),
    /// The blob is the query. The reply's blob is the machine's. A second blob is a `Need` that the group's disks
    /// must meet, which 0.1.0 ignores.
    Read(Forward),
    Raft {
        group: GroupId,
        to: ReplicaId,
        message: RaftMessage,
    },
    /// The blob is for the program that runs the node, and the reply's blob is from it.
    Call,
    /// Answered with whether the node keeps any files of the group, damaged ones included.
    HasFiles(GroupId),
    /// "Will you use this format version?" With `mark`, a node that will first marks its data directory. Answered with
    /// the node's `KeyPin`. Release 0.1.0 calls this a bad request, which is its no.
    Format {
        version: u8,
        mark: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Forward {
    pub group: GroupId,
    pub timeout: Duration,
    /// Nodes that the sender cannot reach. If one of them leads, the receiver passes the request on.
    pub unreachable: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RaftMessage {
    Append(Append),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
    Snapshot { transfer: u64, step: SnapshotStep },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SnapshotStep {
    Begin(Manifest),
    /// The blob continues the machine's state.
    State,
    /// The blob continues the manifest's file at this position.
    File(usize),
    Install(Vote),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the node has no such replica")]
    Empty,
    #[error("the replica cannot take part just now")]
    Unavailable,
    #[error("no leader was found")]
    NotLeader(Option<NodeId>),
    #[error("the node cannot be reached")]
    NotSent,
    /// Nothing was done, and asking again will not help.
    #[error("{0}")]
    Failed(String),
    /// The only refusal after which the request may still take effect.
    #[error("{0}")]
    Unknown(String),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub group: GroupId,
    pub to: ReplicaId,
    pub vote: Vote,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct HeartbeatAck {
    /// Whether the replica's stored vote is the claimed one.
    pub follows: bool,
    /// Whether it could take over: it is recovered, and its disk works.
    pub fit: bool,
    pub applied: Option<u64>,
}

/// Where a replica stands, as a recovering one needs to know it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecoveryStatus {
    pub id: ReplicaId,
    pub term: u64,
    /// Its own log's last entry, synced or not.
    pub last: Option<LogId>,
    pub membership: StoredMembership,
    /// Whether it votes or leads. A mere learner's log proves nothing about what was committed.
    pub counts: bool,
    /// Whether its own disk may be an old copy.
    pub recovering: bool,
    pub committed: CommittedMembers,
}

/// A group's voters and learners as of a committed entry.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CommittedMembers {
    pub at: Option<LogId>,
    pub members: Vec<ReplicaId>,
}

/// An append without its entries' heads and bodies, which travel as blobs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub vote: Vote,
    previous: Option<LogId>,
    committed: Option<LogId>,
    entries: Vec<(LogId, PayloadKind)>,
}

#[derive(Serialize, Deserialize)]
enum PayloadKind {
    Blank,
    Normal,
    Membership(Membership),
}

impl Append {
    pub(crate) fn split(request: AppendEntriesRequest<Types>) -> (Self, Vec<Bytes>) {
        let mut blobs = Vec::with_capacity(2 * request.entries.len());
        let outline = |entry: LogEntry| match entry.payload {
            EntryPayload::Blank => (entry.log_id, PayloadKind::Blank),
            EntryPayload::Membership(membership) => (entry.log_id, PayloadKind::Membership(membership)),
            EntryPayload::Normal(Entry { head, body }) => {
                blobs.extend([head, body]);
                (entry.log_id, PayloadKind::Normal)
            }
        };
        let entries = request.entries.into_iter().map(outline).collect();
        (
            Self {
                vote: request.vote,
                previous: request.prev_log_id,
                committed: request.leader_commit,
                entries,
            },
            blobs,
        )
    }

    pub(crate) fn join(self, blobs: Vec<Bytes>) -> Result<AppendEntriesRequest<Types>, Refusal> {
        let mut blobs = blobs.into_iter();
        let fill = |(log_id, outline)| {
            let payload = match outline {
                PayloadKind::Blank => EntryPayload::Blank,
                PayloadKind::Membership(membership) => EntryPayload::Membership(membership),
                PayloadKind::Normal => {
                    EntryPayload::Normal(Entry { head: next_blob(&mut blobs)?, body: next_blob(&mut blobs)? })
                }
            };
            Ok(LogEntry { log_id, payload })
        };
        let entries = self.entries.into_iter().map(fill).collect::<Result<_, Refusal>>()?;
        Ok(AppendEntriesRequest {
            vote: self.vote,
            prev_log_id: self.previous,
            entries,
            leader_commit: self.committed,
        })
    }
}

pub(crate) fn next_blob(blobs: &mut impl Iterator<Item = Bytes>) -> Result<Bytes, Refusal> {
    blobs.next().ok_or_else(|| Refusal::Failed("a message lacks a part".into()))
}

pub(crate) fn to_blob(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("a plain value can be encoded").into()
}

pub(crate) fn reply<T: Serialize>(result: Result<T, Refusal>) -> Packet {
    Packet::new(&result, Vec::new())
}

pub(crate) fn decode_reply<T: DeserializeOwned>(reply: &Packet) -> Result<T, Refusal> {
    postcard::from_bytes(&reply.message).map_err(|error| Refusal::Unknown(format!("a bad reply: {error}")))?
}

/// A small call on the urgent connection.
pub(crate) async fn call<T: DeserializeOwned>(
    net: &Net,
    node: NodeId,
    request: &Request,
) -> Result<T, Refusal> {
    decode_reply(&net.call(node, ConnectionClass::Urgent, Packet::new(request, Vec::new())).await?)
}

impl From<CallError> for Refusal {
    fn from(error: CallError) -> Self {
        match error {
            CallError::NotSent => Self::NotSent,
            CallError::Unanswered => Self::Unknown(error.to_string()),
        }
    }
}
