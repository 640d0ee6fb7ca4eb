//! The admin API's calls and replies.
//!
//! Each call is a JSON `POST` to its name below [`PREFIX`], with a bearer token, and is idempotent. Fields
//! that a release adds have defaults, so that a command can talk to nodes of an older one.
//!
//! A call that changes something names the latest [`AdminRevision`] in `If-Match`. With any other it gets 412, and is told it.

use dap::{HpkeConfig, JobId, Role, Secret, Task, TaskId, Time};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use state::{
    GroupId, GroupKind, NodeId,
    control::{AdminRevision, KeyState, Member, Policy, Software, TaskSettings, TokenHash},
};

use crate::{
    authority::{Certificates, PublicKeys},
    terms::Terms,
};

pub use state::control::{ChangeLaunchPolicy, ChangePolicy, DemandNoise, KeepTokens};

pub use aggregator::{LedgerRow, metrics::Waiting};

/// The path below which the calls lie.
pub const PREFIX: &str = "/v1/";

/// The header in which a caller names the newest format version that it reads. From format 8 on, a cluster takes a
/// change only from a caller that reads its format.
pub const FORMAT_HEADER: &str = "splitsum-format";

/// The header in which a caller says for how many milliseconds it has tried this call. That is its place in the line.
pub const WAITED_HEADER: &str = "splitsum-waited";

/// The error with which a node answers every call until it has read its cluster's metadata.
pub const OUT_OF_TOUCH: &str = "the node has not yet reached its cluster's control group";

/// What a node says of a call that needs control, while it cannot read that.
pub const NO_CONTROL: &str = "the node cannot reach a majority of the control group";

/// A request to the admin endpoint. The value is the request's body.
pub trait Call: Serialize + DeserializeOwned + 'static {
    /// The last segment of the call's path.
    const NAME: &str;
    /// The body of a successful reply.
    type Reply: Serialize + DeserializeOwned;

    /// Whether a reply came from the cache of a node that cannot reach control.
    fn is_stale(_: &Self::Reply) -> bool {
        false
    }
}

impl Call for Describe {
    const NAME: &str = "describe";
    type Reply = Cluster;

    fn is_stale(cluster: &Cluster) -> bool {
        !cluster.fresh
    }
}

macro_rules! calls {
    ($($name:literal: $call:ty => $reply:ty;)*) => {$(
        impl Call for $call {
            const NAME: &str = $name;
            type Reply = $reply;
        }
    )*};
}

mod each;
mod partners;
mod records;
mod task_filter;

pub use self::{each::*, partners::*, records::*, task_filter::*};

calls! {
    "health": ReadHealth => Health;
    "backlog": ReadBacklog => Vec<LaneBacklog>;
    "recent": ReadRecent => Vec<Sample>;
    "ledger": Ledger => Vec<LedgerRow>;
    "ledger": LedgerPage => Vec<LedgerRow>;
    "invite": Invite => ();
    "join": Join => Joined;
    "add-task": AddTask => ();
    "import-task": ImportTask => ();
    "start-task": StartTask => ();
    "hand-over-task": HandOverTask => ();
    "drain-members": DrainMembers => ();
    "remove-member": RemoveMember => ();
    "check-task": CheckTask => Vec<Finding>;
    "repair-task": RepairTask => ();
    "link-task": LinkTask => ();
    "pause-task": PauseTask => ();
    "withdraw-task": WithdrawTask => ();
    "judge-withdrawal": JudgeWithdrawal => ();
    "delete-task": DeleteTask => ();
    "judge-deletion": JudgeDeletion => ();
    "keep-results": KeepResults => ();
    "end-task": EndTask => ();
    "recover-tasks": RecoverTasks => Vec<String>;
    "list-jobs": ListJobs => Vec<JobInfo>;
    "halve-job": HalveJob => bool;
    "settle-job": SettleJob => bool;
    "refetch-share": RefetchShare => RequestInfo;
    "list-requests": ListRequests => Vec<RequestInfo>;
    "cancel-requests": CancelRequests => ();
    "rotate-key": RotateKey => ();
    "close-key": CloseKey => ();
    "reopen-key": ReopenKey => ();
    "abandon-keys": AbandonKeys => Vec<u8>;
    "import-key": ImportKey => ();
    "import-x-wing-key": ImportXWingKey => ();
    "choose-keys": ChooseKeys => ();
    "change-policy": ChangePolicy => ();
    "change-launch-policy": ChangeLaunchPolicy => ();
    "demand-noise": DemandNoise => ();
    "schedule-keys": ScheduleKeys => ();
    "rotate-token": RotateToken => ();
    "rotate-partner-token": RotatePartnerToken => ();
    "keep-tokens": KeepTokens => ();
    "find-token": FindToken => Vec<TaskId>;
    "reset-admin": ResetAdmin => ();
}

/// The body of every reply but a success. After a 5xx the call may be tried again.
#[derive(Serialize, Deserialize)]
pub struct Failure {
    /// The reason, in words for an operator.
    pub error: String,
    /// With 412, the revision to name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<AdminRevision>,
    /// With 412, how many callers still wait ahead of this one, if its turn has not come. The revision is then its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ahead: Option<usize>,
}

/// Asks for the cluster's metadata with all of its tasks, but without its secrets. Commands use [`DescribeWith`].
#[derive(Serialize, Deserialize)]
pub struct Describe {}

/// A cluster's metadata, as control holds it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Cluster {
    /// Whether it is a Leader or a Helper.
    pub role: Role,
    /// The base URL that its tasks name.
    pub url: String,
    /// Tells it from every other cluster, even at the same URL. A restore keeps it. A node of 0.8.0 does not say.
    #[serde(default)]
    pub id: Option<String>,
    /// False if the node could not reach control, and answered from its cache.
    pub fresh: bool,
    /// Whether every group that reports need has been founded.
    pub formed: bool,
    /// How many replicas each group has.
    #[serde(default)]
    pub copies: state::control::Copies,
    /// The cluster's format version.
    pub format: state::Format,
    /// The version of control's metadata that this shows.
    #[serde(default)]
    pub version: Option<u64>,
    /// Cluster time, if the node knows it.
    pub time: Option<Time>,
    /// The nodes that have joined and have not been removed.
    pub members: Vec<MemberInfo>,
    /// Its Raft groups: control, the lanes and the shards.
    pub groups: Vec<GroupInfo>,
    /// The tasks that were asked for. Those that were withdrawn are never among them.
    pub tasks: Vec<TaskInfo>,
    /// How many more there are beyond the limit, unless that is zero.
    #[serde(default)]
    pub more_tasks: usize,
    /// Where each further page of as many tasks begins, so that all can be asked for at once.
    #[serde(default)]
    pub next_pages: Vec<u32>,
    /// Whether a restore or a recovery may have made it forget tasks and partners. If [`TaskFilter::near`] has an ID, this is about
    /// that task.
    #[serde(default)]
    pub may_have_forgotten: bool,
    /// Its HPKE keys, the oldest first.
    pub keys: Vec<KeyInfo>,
    /// The period of scheduled key rotation, if that is on.
    pub rotate_keys_every_secs: Option<u64>,
    /// What holds up scheduled rotation, if anything does.
    pub rotation_waits_for: Option<String>,
    /// The limits within which a Helper takes new tasks.
    pub policy: Policy,
    /// The rest of that.
    #[serde(default)]
    pub launch_policy: state::control::LaunchPolicy,
}

/// One of the cluster's HPKE keys, without its private half.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeyInfo {
    /// The HPKE configuration ID, by which reports name the key.
    pub id: u8,
    /// What kind of key it is.
    #[serde(default)]
    pub kind: dap::KeyKind,
    /// Where it is in its life cycle.
    pub state: KeyState,
    /// When it entered that state.
    pub since: Option<Time>,
    /// When it last decrypted a report, to within an hour.
    pub last_used: Option<Time>,
    /// Whether it came from another server, through [`ImportKey`].
    pub imported: bool,
    /// Its public half.
    pub config: Option<HpkeConfig>,
}

impl From<&state::control::Key> for KeyInfo {
    fn from(key: &state::control::Key) -> Self {
        let private = crypto::hpke::PrivateKey::new(key.kind, &key.secret).ok();
        Self {
            id: key.id,
            kind: key.kind,
            state: key.state,
            since: key.since,
            last_used: key.usage.last_used,
            imported: key.usage.is_imported,
            config: private.map(|private| private.config(key.id)),
        }
    }
}

/// One node of the cluster.
#[derive(Debug, Serialize, Deserialize)]
pub struct MemberInfo {
    /// The number that it was given when it joined.
    pub id: NodeId,
    /// Its name, zone and addresses.
    #[serde(flatten)]
    pub member: Member,
    /// Whether it holds groups.
    pub duty: Duty,
}

/// A member's part in the placement of groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    /// It is in a triple, and holds that triple's groups.
    Placed,
    /// It holds no group, and can replace a node that fails.
    Spare,
    /// It was told to drain, and groups are still moving.
    Draining,
    /// No group needs it any longer, so it can be removed.
    Drained,
}

/// One Raft group, and where control has placed it.
#[derive(Debug, Serialize, Deserialize)]
pub struct GroupInfo {
    /// Its number, which also determines its kind.
    pub id: GroupId,
    /// Whether it is control, a lane or a shard.
    pub kind: GroupKind,
    /// `founding`, `settled` or `moving`.
    pub stage: String,
    /// Where it should be, its preferred leader first.
    pub nodes: Vec<NodeId>,
    /// A lane that is offered no uploads, and only answers for what it holds.
    pub dormant: bool,
}

/// One task, without its verify key and tokens.
#[derive(Debug, Serialize, Deserialize)]
pub struct TaskInfo {
    /// The parameters that clients see.
    #[serde(flatten)]
    pub task: Task,
    /// The hash that the two operators compare to know that they hold the same task.
    pub fingerprint: String,
    /// The collector's public key.
    pub collector: Option<HpkeConfig>,
    /// The [IDs](TokenHash::id) of the tokens that it takes, with those whose overlap may be over. Only the admin is told, and not
    /// by a node of 0.8.0.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub token_ids: Vec<u32>,
    /// How old a report may be when it is uploaded.
    pub max_report_age_secs: u64,
    /// How long after its end a bucket expires, if it has not been collected.
    pub expire_after_secs: u64,
    /// The cluster added it at this time or later. A task from before format 7 does not say.
    pub added_at: Option<Time>,
    /// When it starts, if it may have run elsewhere. A Leader that knows the Helper's start gives the later of the two.
    pub starts_at: Option<Time>,
    /// The time that [`EndTask`] set, if any.
    pub ends_at: Option<Time>,
    /// How long each result is kept, unless that is for good.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep_results_secs: Option<u64>,
    /// Whether an operator has [paused](PauseTask) it.
    pub paused: bool,
    /// The name of its partner, if that has an agreement.
    #[serde(default)]
    pub partner: Option<String>,
    /// What the other operator is declared to run.
    #[serde(default)]
    pub partner_software: Software,
    /// On a Leader, whether the Helper has yet to confirm it.
    #[serde(default)]
    pub unconfirmed: bool,
    /// On a Helper, whether the Leader has yet to agree to its end.
    #[serde(default)]
    pub end_pending: bool,
    /// On a Leader, whether the Helper has given the task to another Leader, now or from some edge on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub moved_away: bool,
    /// On a Helper, the task's last move to another Leader.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hand_over: Option<HandOverInfo>,
}

/// How a task's [hand-over](HandOverTask) stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HandOverInfo {
    /// The edge from which the buckets are the new token's. It may be put off until the earlier Leader has answered.
    pub at: Time,
    /// What must happen before that token works.
    pub awaits: Option<state::control::HandOverWait>,
}

/// Asks one node about itself. It answers without the help of any other.
#[derive(Serialize, Deserialize)]
pub struct ReadHealth {}

/// One node's account of itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct Health {
    /// Who answered, so that the caller can tell if an address leads to another node.
    pub node: NodeId,
    /// The release of splitsum that it runs.
    pub version: String,
    /// Whether it can take uploads or jobs.
    pub ready: bool,
    /// Whether it has passed `/readyz` within its `stop_notice_secs`, so that a load balancer may still use it.
    #[serde(default)]
    pub in_balancer: bool,
    /// False while its disk is full, failing or hung.
    pub disk_healthy: bool,
    /// Its `mark_dir`, while that has no room for new marks.
    pub full_mark_dir: Option<String>,
    /// How many milliseconds acknowledgements have lately waited for its witness, if that is over a second.
    pub slow_witness_ms: Option<u64>,
    /// How much more its disk takes before uploads are refused.
    pub room_bytes: Option<u64>,
    /// Its replica of each group that it holds.
    pub replicas: Vec<multiraft::ReplicaStatus>,
    /// The alarms that it has raised and not yet cleared.
    pub alarms: Vec<aggregator::Alarm>,
    /// Whether one device holds both the data and the key that encrypts it.
    pub keys_share_data_device: bool,
    /// The newest format version that the node agrees to.
    pub offers_format: state::Format,
    /// When it last started after a crash, which loses the counts of refused uploads that were not yet in the ledger.
    pub crashed_before: Option<Time>,
    /// Whether it has counts of refused uploads that it has failed to write to the ledger.
    pub holds_refusals: bool,
}

/// Asks each of a Leader's lanes what waits in it.
#[derive(Serialize, Deserialize)]
pub struct ReadBacklog {}

/// The reports that one lane has stored and not yet finished.
#[derive(Debug, Serialize, Deserialize)]
pub struct LaneBacklog {
    /// The lane that was asked.
    pub lane: GroupId,
    /// Absent if the lane did not answer.
    pub waiting: Option<Waiting>,
}

/// Asks one node for its traffic in the last quarter of an hour, the oldest sample first.
#[derive(Serialize, Deserialize)]
pub struct ReadRecent {}

/// A node's traffic during one step of time, as averages per second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// When the step ended.
    pub time: Time,
    /// Uploaded reports that were stored.
    pub stored: f32,
    /// Reports that jobs accepted.
    pub aggregated: f32,
    /// Reports that jobs rejected.
    pub rejected: f32,
    /// Requests that got 503.
    pub deferred: f32,
    /// Not a rate: the reports that waited at `time`.
    pub pending: u64,
    /// How many lanes `pending` covers: those that the node led.
    #[serde(default)]
    pub lanes_counted: u32,
    /// How many lanes the cluster had. A sum that covers fewer is not the whole backlog.
    #[serde(default)]
    pub lanes: u32,
    /// The reports that waited in each lane of which the node had a replica in service, whoever led it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub by_lane: Vec<(GroupId, u64)>,
    /// How many nodes' samples were added up to this one.
    #[serde(default = "one_node")]
    pub nodes: u32,
}

fn one_node() -> u32 {
    1
}

impl Sample {
    /// The length of a step.
    pub const STEP_SECS: u64 = 5;

    /// Adds another node's sample for the same step.
    pub fn add(&mut self, other: &Self) {
        self.stored += other.stored;
        self.aggregated += other.aggregated;
        self.rejected += other.rejected;
        self.deferred += other.deferred;
        self.pending += other.pending;
        self.nodes += other.nodes;
        self.lanes_counted += other.lanes_counted;
        self.lanes = self.lanes.max(other.lanes);
        self.by_lane.extend(&other.by_lane);
    }

    /// Ends the adding. If some lane's leader has given no sample, the other replicas' counts stand in.
    pub fn completed(mut self) -> Self {
        let by_lane = std::collections::BTreeMap::from_iter(std::mem::take(&mut self.by_lane));
        if self.lanes_counted < self.lanes && by_lane.len() >= self.lanes as usize {
            (self.pending, self.lanes_counted) = (by_lane.values().sum(), self.lanes);
        }
        self
    }
}

/// Asks what became of a task's reports, bucket by bucket.
#[derive(Serialize, Deserialize)]
pub struct Ledger {
    /// The task's name or ID.
    pub task: String,
}

/// Asks for a part of a [`Ledger`], which may be too long for one reply.
#[derive(Serialize, Deserialize)]
pub struct LedgerPage {
    /// The task's name or ID.
    pub task: String,
    /// No bucket that starts before this is wanted.
    #[serde(default)]
    pub from: Time,
    /// The most rows that are wanted.
    pub rows: Option<usize>,
}

/// Lets nodes [`Join`] with a token, for a while.
#[derive(Serialize, Deserialize)]
pub struct Invite {
    /// The hash of the invitation's token.
    pub token: TokenHash,
    /// How long it lasts, from a second to 7 days.
    pub valid_secs: u64,
}

/// Adds a node to the cluster. It is authorised by an invitation's token in place of the admin's.
#[derive(Serialize, Deserialize)]
pub struct Join {
    /// The node's name, zone and addresses.
    pub member: Member,
    /// The keys that it wants certificates for.
    pub keys: PublicKeys,
    /// The newest format version that the joining build reads. Release 0.4.0 and earlier do not say.
    #[serde(default)]
    pub format: Option<u8>,
}

/// What a new node needs in order to start.
#[derive(Serialize, Deserialize)]
pub struct Joined {
    /// Its number in the cluster.
    pub id: NodeId,
    /// Its certificates, signed by the cluster's authority.
    pub certificates: Certificates,
    /// The addresses of some other members.
    pub seeds: Vec<String>,
    /// Every member's key, once the cluster pins them.
    #[serde(default)]
    pub pins: std::collections::BTreeMap<NodeId, state::control::KeyPin>,
}

/// Adds a task in this cluster's role.
#[derive(Serialize, Deserialize)]
pub struct AddTask {
    /// Its parameters and secrets.
    #[serde(flatten)]
    pub settings: TaskSettings,
    /// The operator's conditions for accepting it.
    #[serde(default)]
    pub terms: Terms,
}

/// Adds a task that may have run elsewhere, so that it takes no report from before its start.
#[derive(Serialize, Deserialize)]
pub struct ImportTask {
    /// The task.
    pub task: AddTask,
    /// When its file says that it starts.
    pub start: state::control::Start,
    /// What its file says that the other operator runs.
    #[serde(default)]
    pub software: Software,
}

/// Gives a task the start that the operator has typed, which may be a past one.
#[derive(Serialize, Deserialize)]
pub struct StartTask {
    /// The task's name or ID.
    pub task: String,
    /// When it starts. It is zero for a task that never ran elsewhere.
    pub at: Time,
    /// Lets the start be put off, which expires the earlier buckets that have no result.
    pub may_expire: bool,
}

/// Has a Helper give a task's buckets from an edge on to the Leader that gets a new token.
#[derive(Serialize, Deserialize)]
pub struct HandOverTask {
    /// The task's name or ID.
    pub task: String,
    /// The new token.
    pub token: TokenHash,
    /// It is rounded up to a bucket's edge. The default is the earliest that is safe.
    pub at: Option<Time>,
    /// Does not wait for the earlier Leader's answer.
    pub drop_reports: bool,
}

/// Corrects the parameters of the task that has this one's ID, unless it has counted a report.
#[derive(Serialize, Deserialize)]
pub struct RepairTask(pub AddTask);

/// Stops or restarts the Leader's jobs of a task. Uploads are stored meanwhile.
#[derive(Serialize, Deserialize)]
pub struct PauseTask {
    /// The task's name or ID.
    pub task: String,
    /// False to resume.
    pub paused: bool,
}

/// Ends a task that has counted no report, and frees its name.
#[derive(Serialize, Deserialize)]
pub struct WithdrawTask {
    /// The task's name or ID.
    pub task: String,
    /// Do so even if reports are waiting. They are rejected.
    pub drop_reports: bool,
}

/// Fails if that withdrawal would, and changes nothing.
#[derive(Serialize, Deserialize)]
pub struct JudgeWithdrawal(pub WithdrawTask);

/// Fails if a [`DeleteTask`] that drops no reports would, and changes nothing.
#[derive(Serialize, Deserialize)]
pub struct JudgeDeletion {
    /// The task's name or ID.
    pub task: String,
}

/// Deletes a task with its secrets, reports and results. Its ID is never taken again.
#[derive(Serialize, Deserialize)]
pub struct DeleteTask {
    /// The task's name or ID.
    pub task: String,
    /// Do so even if it runs, or has reports that are not yet collected.
    pub drop_reports: bool,
}

/// Sets how long the results of a task without an agreement are kept.
#[derive(Serialize, Deserialize)]
pub struct KeepResults {
    /// The task's name or ID.
    pub task: String,
    /// `None` is for good.
    pub secs: Option<u64>,
}

/// Moves every group off some members, so that they can be removed.
#[derive(Serialize, Deserialize)]
pub struct DrainMembers {
    /// The members to drain.
    pub ids: Vec<NodeId>,
    /// Cancel their draining instead.
    pub undo: bool,
}

/// Removes a member, which shuts it out for good.
#[derive(Serialize, Deserialize)]
pub struct RemoveMember {
    /// The member's number.
    pub id: NodeId,
}

/// Has a Leader test each address of a task's Helper, with requests that count no report.
#[derive(Serialize, Deserialize)]
pub struct CheckTask {
    /// The task's name or ID.
    pub task: String,
}

/// The result of one test of one of the Helper's addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    /// The base URL that was tested.
    pub address: String,
    /// Which test it was: `address`, `keys`, `clock`, `task`, `end`, `move` or `parameters`.
    pub subject: String,
    /// Whether the test passed.
    pub ok: bool,
    /// What was found, in words for an operator.
    pub detail: String,
}

impl Finding {
    /// The subject of the test that fails once another Leader has the task.
    pub const MOVE: &str = "move";
}

/// Changes how a Leader reaches a task's Helper. Parts that are not given stay as they are.
#[derive(Default, Serialize, Deserialize)]
pub struct LinkTask {
    /// The task's name or ID.
    pub task: String,
    /// The bearer token to present to the Helper.
    pub token: Option<Secret>,
    /// The authority to trust for the Helper's certificates, in PEM.
    pub ca_pem: Option<String>,
    /// Trust the system's authorities instead.
    pub system_ca: bool,
    /// Where to send jobs, each without the path of the task's Helper URL.
    pub addresses: Vec<String>,
    /// See [`Terms::accept_risk`].
    #[serde(default)]
    pub accept_risk: bool,
    /// What the Helper runs.
    #[serde(default)]
    pub software: Option<Software>,
}

/// Makes a task take no reports from some time on. An end can only be brought forward.
#[derive(Serialize, Deserialize)]
pub struct EndTask {
    /// The task's name or ID.
    pub task: String,
    /// How long from now, by cluster time.
    pub after_secs: u64,
    /// Has a Helper end it without the Leader's agreement, and so reject what that goes on taking.
    #[serde(default)]
    pub drop_reports: bool,
}

/// Asks a Leader for the intervals of a task that collectors have asked for, and that have no result yet.
#[derive(Serialize, Deserialize)]
pub struct ListRequests {
    /// The task's name or ID.
    pub task: String,
}

/// An interval that a collector has asked for.
#[derive(Debug, Serialize, Deserialize)]
pub struct RequestInfo {
    /// Its number, if the Leader has selected it. The times then mean nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<dap::BatchNumber>,
    /// The start of its first bucket.
    pub start: Time,
    /// The end of its last bucket.
    pub end: Time,
    /// Whether it is closed already, so that it can no longer be cancelled.
    pub sealed: bool,
}

/// Deletes collectors' requests for intervals that are not yet sealed.
#[derive(Serialize, Deserialize)]
pub struct CancelRequests {
    /// The task's name or ID.
    pub task: String,
    /// Only the intervals that hold this time. With `None`, all of them.
    pub at: Option<Time>,
}

/// Has a Leader fetch the Helper's share of a collected batch again, and give collectors the new copy.
#[derive(Serialize, Deserialize)]
pub struct RefetchShare {
    /// The task's name or ID.
    pub task: String,
    /// Any time in the batch.
    pub at: Time,
    /// The number of a batch that the Leader has selected, in place of that time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<dap::BatchNumber>,
    /// Fetch nothing, and go back to the first copy.
    pub undo: bool,
}

/// Lets tasks go on that were stopped because the cluster had been restored from an old copy. The reply has their names.
#[derive(Serialize, Deserialize)]
pub struct RecoverTasks {
    /// The name or ID of a task. `None` stands for every task.
    pub task: Option<String>,
    /// Whether every bucket expires that may have lost a report, or a result.
    pub drop_reports: bool,
}

/// Asks a Leader for a task's open aggregation jobs, the oldest first.
#[derive(Serialize, Deserialize)]
pub struct ListJobs {
    /// The task's name or ID.
    pub task: String,
}

/// An aggregation job that has not finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobInfo {
    /// What [`HalveJob`] and the Leader's log call it.
    pub id: JobId,
    /// The lane that holds its reports.
    pub lane: GroupId,
    /// How many reports it has.
    pub reports: u64,
    /// When its oldest report arrived.
    pub since: Time,
    /// Whether the Helper has refused it. Only such a job can be split.
    pub refused: bool,
    /// It has been sent, so the Helper may have counted it.
    pub in_doubt: bool,
}

/// Splits a job that the Helper refuses into two. The reply is false if the job is not open.
#[derive(Serialize, Deserialize)]
pub struct HalveJob {
    /// The task's name or ID.
    pub task: String,
    /// The job, as [`ListJobs`] gave it.
    pub job: JobId,
    /// Split it even if it is in doubt.
    #[serde(default)]
    pub accept_risk: bool,
}

/// Has the Leader take the Helper's answers to a job at their word, at the risk of its batches. The reply is false if the job is
/// not open.
#[derive(Serialize, Deserialize)]
pub struct SettleJob {
    /// The task's name or ID.
    pub task: String,
    /// The job, as [`ListJobs`] gave it.
    pub job: JobId,
}

/// Adds a pending HPKE key, which will take over from the current one.
#[derive(Serialize, Deserialize)]
pub struct RotateKey {
    /// The ID of the newest key that the caller knows, so that repeating the call adds no second key.
    pub after: u8,
}

/// [`RotateKey`], which also says what kinds of key this rotation and later ones make.
#[derive(Serialize, Deserialize)]
pub struct ChooseKeys {
    /// See [`RotateKey::after`].
    pub after: u8,
    /// Whether an X-Wing key is advertised ahead of the X25519 one.
    pub x_wing: bool,
}

/// [`ImportKey`] for an X-Wing key. It is a call of its own, so that no older node takes the key for an X25519 one.
#[derive(Serialize, Deserialize)]
pub struct ImportXWingKey(pub ImportKey);

/// Closes a retired HPKE key.
#[derive(Serialize, Deserialize)]
pub struct CloseKey {
    /// The key's HPKE configuration ID.
    pub id: u8,
    /// Close it even if it may be in use.
    pub force: bool,
}

/// Has the reports rejected that wait for keys which a task's Helper has lost. The reply has those keys' IDs.
#[derive(Serialize, Deserialize)]
pub struct AbandonKeys {
    /// The task's name or ID.
    pub task: String,
}

/// Takes uploads under a closed HPKE key again.
#[derive(Serialize, Deserialize)]
pub struct ReopenKey {
    /// The key's HPKE configuration ID.
    pub id: u8,
}

/// Adds another server's X25519 private key under its configuration ID.
#[derive(Serialize, Deserialize)]
pub struct ImportKey {
    /// The HPKE configuration ID by which clients know the key.
    pub id: u8,
    /// The private key's 32 bytes.
    pub secret: Secret,
    /// Replace a key with that ID, if the cluster has no task yet.
    pub replace: bool,
    /// The operator's word that no task here which lacks a start has ever run on another server.
    #[serde(default)]
    pub no_task_moved: bool,
}

/// Turns the scheduled rotation of HPKE keys on or off.
#[derive(Serialize, Deserialize)]
pub struct ScheduleKeys {
    /// The period, or `None` for off.
    pub every_secs: Option<u64>,
}

/// Replaces the admin token, or the token that a task accepts.
#[derive(Serialize, Deserialize)]
pub struct RotateToken {
    /// The task's name or ID. Without one, the admin token is replaced.
    pub task: Option<String>,
    /// The hash of the new token.
    pub token: TokenHash,
    /// How long the old token is still accepted.
    pub overlap_secs: u64,
}

/// Has a Helper replace the token of the Leader that has an agreement, whether or not that has a task.
#[derive(Serialize, Deserialize)]
pub struct RotatePartnerToken {
    /// The partner's name.
    pub partner: String,
    /// The hash of the new token.
    pub token: TokenHash,
    /// How long the old token is still accepted.
    pub overlap_secs: u64,
}

/// Asks which tasks have a token as their newest.
#[derive(Serialize, Deserialize)]
pub struct FindToken {
    /// The token's hash.
    pub token: TokenHash,
}

/// Replaces every admin token, for an operator who has lost theirs. It is authorised by the answering node's
/// reset token in place of the admin's.
#[derive(Serialize, Deserialize)]
pub struct ResetAdmin {
    /// The hash of the new admin token.
    pub token: TokenHash,
    /// Whether it holds whatever other calls have come first.
    #[serde(default)]
    pub insists: bool,
}
