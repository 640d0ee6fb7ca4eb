//! The admin calls. Each is a JSON `POST` to its name below [`PREFIX`], and can safely be repeated.
//! A `task` is a name or an ID.

use dap::{HpkeConfig, JobId, Role, Secret, Task, Time};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use state::{
    GroupId, GroupKind, NodeId,
    control::{KeyState, Member, Policy, TaskSettings, TokenHash},
};

pub use state::control::ChangePolicy;

use crate::setup::Terms;
use crate::setup::authority::{Certificates, PublicKeys};
pub use aggregator::{
    LedgerRow,
    metrics::{Sample, Waiting},
};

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
    "recent": ReadRecent => Vec<Sample>;
    "overview": ReadOverview => Overview;
    "ledger": Ledger => Vec<LedgerRow>;
    "invite": Invite => ();
    "join": Join => Joined;
    "add-task": AddTask => ();
    "drain-members": DrainMembers => ();
    "remove-member": RemoveMember => ();
    "check-task": CheckTask => Vec<Finding>;
    "repair-task": RepairTask => ();
    "link-task": LinkTask => ();
    "end-task": EndTask => ();
    "list-jobs": ListJobs => Vec<JobInfo>;
    "halve-job": HalveJob => bool;
    "rotate-key": RotateKey => ();
    "close-key": CloseKey => ();
    "reopen-key": ReopenKey => ();
    "import-key": ImportKey => ();
    "change-policy": ChangePolicy => ();
    "schedule-keys": ScheduleKeys => ();
    "rotate-token": RotateToken => ();
    "reset-admin": ResetAdmin => ();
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
    /// The cluster's format version.
    #[serde(default)]
    pub format: state::Format,
    pub time: Option<Time>,
    pub members: Vec<MemberInfo>,
    pub groups: Vec<GroupInfo>,
    pub tasks: Vec<TaskInfo>,
    /// The oldest first.
    pub keys: Vec<KeyInfo>,
    pub rotate_keys_every_secs: Option<u64>,
    /// What holds up scheduled rotation, if anything does.
    #[serde(default)]
    pub rotation_waits_for: Option<String>,
    /// The limits within which a Helper takes new tasks.
    #[serde(default)]
    pub policy: Policy,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct KeyInfo {
    pub id: u8,
    pub state: KeyState,
    pub since: Option<Time>,
    /// When it last decrypted a report, to within an hour.
    #[serde(default)]
    pub last_used: Option<Time>,
    #[serde(default)]
    pub imported: bool,
    /// Its public half.
    #[serde(default)]
    pub config: Option<HpkeConfig>,
}

impl From<&state::control::Key> for KeyInfo {
    fn from(key: &state::control::Key) -> Self {
        let private = crypto::hpke::PrivateKey::from_secret(&key.secret).ok();
        Self {
            id: key.id,
            state: key.state,
            since: key.since,
            last_used: key.usage.last_used,
            imported: key.usage.is_imported,
            config: private.map(|private| private.config(key.id)),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MemberInfo {
    pub id: NodeId,
    #[serde(flatten)]
    pub member: Member,
    pub duty: Duty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    /// It is in a triple, and holds that triple's groups.
    Placed,
    Spare,
    Draining,
    /// No group needs it any longer, so it can be removed.
    Drained,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GroupInfo {
    pub id: GroupId,
    pub kind: GroupKind,
    /// `founding`, `settled` or `moving`.
    pub stage: String,
    /// Where it should be, its preferred leader first.
    pub nodes: Vec<NodeId>,
    /// A lane that is offered no uploads, and only answers for what it holds.
    pub dormant: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TaskInfo {
    #[serde(flatten)]
    pub task: Task,
    pub fingerprint: String,
    /// The collector's public key.
    #[serde(default)]
    pub collector: Option<HpkeConfig>,
    pub max_report_age_secs: u64,
    pub expire_after_secs: u64,
    pub ends_at: Option<Time>,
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
    /// How much more its disk takes before uploads are refused.
    pub room_bytes: Option<u64>,
    pub replicas: Vec<multiraft::ReplicaStatus>,
    pub alarms: Vec<aggregator::Alarm>,
    /// Whether one device holds both the data and the key that encrypts it.
    #[serde(default)]
    pub keys_share_data_device: bool,
    /// The newest format version that the node agrees to.
    #[serde(default)]
    pub offers_format: state::Format,
}

#[derive(Serialize, Deserialize)]
pub struct ReadBacklog {}

#[derive(Debug, Serialize, Deserialize)]
pub struct LaneBacklog {
    pub lane: GroupId,
    /// Absent if the lane did not answer.
    pub waiting: Option<Waiting>,
}

/// Asks one node for its last quarter of an hour, the oldest sample first.
#[derive(Serialize, Deserialize)]
pub struct ReadRecent {}

/// Asks one node to ask all of them.
#[derive(Serialize, Deserialize)]
pub struct ReadOverview {}

#[derive(Serialize, Deserialize)]
pub struct Overview {
    pub status: super::status::Status,
    /// The sum over the nodes that answered.
    pub recent: Vec<Sample>,
}

#[derive(Serialize, Deserialize)]
pub struct Ledger {
    pub task: String,
}

#[derive(Serialize, Deserialize)]
pub struct Invite {
    pub token: TokenHash,
    pub valid_secs: u64,
}

/// Takes an invitation's token in place of the admin's.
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
    /// Every member's key, once the cluster pins them.
    #[serde(default)]
    pub pins: std::collections::BTreeMap<NodeId, state::control::KeyPin>,
}

#[derive(Serialize, Deserialize)]
pub struct AddTask {
    #[serde(flatten)]
    pub settings: TaskSettings,
    /// Only a Helper looks at them.
    #[serde(default)]
    pub terms: Terms,
}

/// Corrects the parameters of the task that has this one's ID, unless it has counted a report.
#[derive(Serialize, Deserialize)]
pub struct RepairTask(pub AddTask);

#[derive(Serialize, Deserialize)]
pub struct DrainMembers {
    pub ids: Vec<NodeId>,
    pub undo: bool,
}

#[derive(Serialize, Deserialize)]
pub struct RemoveMember {
    pub id: NodeId,
}

#[derive(Serialize, Deserialize)]
pub struct CheckTask {
    pub task: String,
}

/// The result of one test of one of the Helper's addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub address: String,
    pub subject: String,
    pub ok: bool,
    pub detail: String,
}

/// Changes the parts of the Helper link that are given.
#[derive(Default, Serialize, Deserialize)]
pub struct LinkTask {
    pub task: String,
    pub token: Option<Secret>,
    pub ca_pem: Option<String>,
    pub system_ca: bool,
    /// Without the path of the task's Helper URL.
    pub addresses: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct EndTask {
    pub task: String,
    pub after_secs: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ListJobs {
    pub task: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobInfo {
    pub id: JobId,
    pub lane: GroupId,
    pub reports: u64,
    /// When its oldest report arrived.
    pub since: Time,
    /// Only a job that the Helper has refused can be split.
    pub refused: bool,
    /// A send is under way or got no answer, so the Helper may have counted it.
    pub in_doubt: bool,
}

/// The reply is false if the job is not open.
#[derive(Serialize, Deserialize)]
pub struct HalveJob {
    pub task: String,
    pub job: JobId,
    /// Halve it even if it is in doubt.
    #[serde(default)]
    pub accept_risk: bool,
}

#[derive(Serialize, Deserialize)]
pub struct RotateKey {
    /// The ID of the newest key that the caller knows.
    pub after: u8,
}

/// Closes a retired HPKE key.
#[derive(Serialize, Deserialize)]
pub struct CloseKey {
    pub id: u8,
    /// Close it even if it may be in use.
    pub force: bool,
}

/// Takes uploads under a closed HPKE key again.
#[derive(Serialize, Deserialize)]
pub struct ReopenKey {
    pub id: u8,
}

/// Adds another server's X25519 private key under its configuration ID.
#[derive(Serialize, Deserialize)]
pub struct ImportKey {
    pub id: u8,
    pub secret: Secret,
    /// Replace a key with that ID, if the cluster has no task yet.
    pub replace: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ScheduleKeys {
    pub every_secs: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct RotateToken {
    /// Without one, it is the admin token.
    pub task: Option<String>,
    pub token: TokenHash,
    pub overlap_secs: u64,
}

/// Makes this the only admin token. It takes the answering node's reset token in place of the admin's.
#[derive(Serialize, Deserialize)]
pub struct ResetAdmin {
    pub token: TokenHash,
}
