//! The admin calls. Each is a JSON `POST` to its name below [`PREFIX`], and can safely be repeated.

use dap::{Role, Task, Time};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use state::{
    GroupId, GroupKind, NodeId,
    control::{Member, TaskSettings, TokenHash},
};

use crate::setup::authority::{Certificates, PublicKeys};

pub const PREFIX: &str = "/v1/";

pub trait Call: Serialize + DeserializeOwned {
    const NAME: &str;
    type Reply: Serialize + DeserializeOwned;
}

macro_rules! calls {
    ($($name:literal: $call:ty => $reply:ty;)*) => {$(
        impl Call for $call {
            const NAME: &str = $name;
            type Reply = $reply;
        }
    )*};
}

calls! {
    "describe": Describe => Cluster;
    "health": ReadHealth => Health;
    "backlog": ReadBacklog => Vec<LaneBacklog>;
    "ledger": Ledger => Vec<LedgerRow>;
    "invite": Invite => ();
    "join": Join => Joined;
    "add-task": AddTask => ();
}

/// The body of every reply but a success. After a 5xx the call may be tried again.
#[derive(Serialize, Deserialize)]
pub struct Failure {
    pub error: String,
}

/// Asks what control holds, without its secrets.
#[derive(Serialize, Deserialize)]
pub struct Describe {}

#[derive(Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub role: Role,
    pub url: String,
    /// False if the node could not reach control, and answered from its cache.
    pub fresh: bool,
    /// Whether every group that reports need has been founded.
    pub formed: bool,
    pub time: Option<Time>,
    pub members: Vec<MemberInfo>,
    pub groups: Vec<GroupInfo>,
    pub tasks: Vec<TaskInfo>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MemberInfo {
    pub id: NodeId,
    #[serde(flatten)]
    pub member: Member,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GroupInfo {
    pub id: GroupId,
    pub kind: GroupKind,
    /// `founding`, `settled` or `moving`.
    pub stage: String,
    /// Where it should be, its preferred leader first.
    pub nodes: Vec<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TaskInfo {
    #[serde(flatten)]
    pub task: Task,
    pub fingerprint: String,
    pub max_report_age_secs: u64,
    pub expire_after_secs: u64,
}

/// Asks one node about itself. It answers without the help of any other.
#[derive(Serialize, Deserialize)]
pub struct ReadHealth {}

#[derive(Debug, Serialize, Deserialize)]
pub struct Health {
    pub node: NodeId,
    pub version: String,
    pub ready: bool,
    pub disk_healthy: bool,
    pub replicas: Vec<cluster::ReplicaStatus>,
    pub alarms: Vec<crate::Alarm>,
}

#[derive(Serialize, Deserialize)]
pub struct ReadBacklog {}

#[derive(Debug, Serialize, Deserialize)]
pub struct LaneBacklog {
    pub lane: GroupId,
    /// Absent if the lane did not answer.
    pub waiting: Option<Waiting>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Waiting {
    pub reports: u64,
    pub bytes: u64,
    pub since: Option<Time>,
}

#[derive(Serialize, Deserialize)]
pub struct Ledger {
    /// A name or an ID.
    pub task: String,
}

pub use crate::LedgerRow;

#[derive(Serialize, Deserialize)]
pub struct Invite {
    pub token: TokenHash,
    pub valid_secs: u64,
}

/// The one call that takes an invitation's token in place of the admin's.
#[derive(Serialize, Deserialize)]
pub struct Join {
    pub member: Member,
    pub keys: PublicKeys,
}

#[derive(Serialize, Deserialize)]
pub struct Joined {
    pub id: NodeId,
    pub certificates: Certificates,
    /// The addresses of some other members.
    pub seeds: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct AddTask(pub TaskSettings);
