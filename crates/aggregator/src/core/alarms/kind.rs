//! The kinds of alarm, and the words for each.

use serde::{Deserialize, Serialize};

/// What an alarm is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlarmKind {
    /// The Helper does not answer, or says that it is unavailable.
    HelperUnavailable,
    /// The Helper refuses a job. The job is kept, and resent slowly.
    JobRefused,
    /// The Helper accepted a report that the Leader cannot, or answered for other reports. Lasts until a restart.
    HelperDisagrees,
    /// The Helper refuses to release a sealed batch.
    BatchRefused,
    /// In the last hour, the Leader has deleted a job that this Helper had counted.
    JobAbandoned,
    /// Uploads are refused, because the disk is down to its reserve.
    DiskLow,
    /// A port has no place, memory or valid certificate for new clients, or had no room in the last half minute.
    ClientsTurnedAway,
    /// This node has not been able to read control for some time, so it works from its cache.
    ControlUnreadable,
    /// Some background work keeps failing. The detail says which, and why.
    WorkStalled,
    /// This node answers a noticeable share of its requests with 503.
    RequestsDeferred,
    /// This node refuses most uploads of a task for good, or its gateway refuses many relayed requests.
    UploadsRefused,
    /// Most of a task's reports are rejected when they are verified.
    ReportsRejected,
    /// The Helper calls reports too early, so the operators' clocks disagree. They are kept, and sent later.
    ReportsRetried,
    /// This node's log of a lane lacks reports that the lane's state lists.
    LogIncomplete,
    /// The Helper has not confirmed a new task, so its uploads get 503.
    TaskUnconfirmed,
    /// A test has shown that the Helper holds the task with other parameters. Its reports wait.
    TaskPaused,
    /// The Helper holds a working task with other parameters, which costs some reports or batches.
    TaskDiffers,
    /// Reports wait, because clients spell an operator's URL otherwise than the task does, or because they are from
    /// before the task starts at the Helper.
    ReportsHeld,
    /// The Helper's time is over a minute from this cluster's.
    HelperClock,
    /// The wall clocks of this cluster's nodes disagree.
    ClocksDisagree,
    /// The other operator has shown that this whole cluster was restored from an old copy, or `recover` has stopped tasks.
    ClusterRestored,
    /// Backups are in use, and a task, a key or a token is newer than the latest.
    BackupOutdated,
    /// A task has no start although a key is imported, so it could release again what another server has released.
    TaskWithoutStart,
    /// The cluster has been restored, and a token from its backup has been neither replaced nor kept.
    TokensSuspended,
    /// This node's witness is on the volume of its keys or its data, so a copy of those holds it too.
    WitnessNotApart,
}

impl AlarmKind {
    /// Every kind. Each has a series in the metrics, and a row in the manual's table of alarms.
    pub const ALL: &[Self] = &[
        Self::HelperUnavailable,
        Self::JobRefused,
        Self::HelperDisagrees,
        Self::BatchRefused,
        Self::JobAbandoned,
        Self::DiskLow,
        Self::ClientsTurnedAway,
        Self::ControlUnreadable,
        Self::WorkStalled,
        Self::RequestsDeferred,
        Self::UploadsRefused,
        Self::ReportsRejected,
        Self::ReportsRetried,
        Self::LogIncomplete,
        Self::TaskUnconfirmed,
        Self::TaskPaused,
        Self::TaskDiffers,
        Self::ReportsHeld,
        Self::HelperClock,
        Self::ClocksDisagree,
        Self::ClusterRestored,
        Self::BackupOutdated,
        Self::TaskWithoutStart,
        Self::TokensSuspended,
        Self::WitnessNotApart,
    ];

    /// The kind as metrics and JSON spell it, such as `disk_low`.
    pub fn name(self) -> String {
        serde_json::json!(self).as_str().expect("a kind is written as its name").into()
    }

    /// What the alarm means, and what to do about it.
    pub fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::HelperUnavailable => (
                "The Helper does not answer, or is busy",
                "Run `splitsum task check TASK`, and tell the Helper's operator. Uploads wait on disk, so \
                 watch the free space",
            ),
            Self::JobRefused => (
                "The Helper refuses a job, which is kept and sent again",
                "Follow the detail, or run `splitsum task check TASK`, which finds a changed token or a missing task",
            ),
            Self::HelperDisagrees => (
                "The Helper has counted other reports, so a batch is withheld",
                "Tell the Helper's operator. The alarm lasts until the node restarts",
            ),
            Self::BatchRefused => (
                "A sealed batch cannot be finished",
                "Compare both operators' ledgers. The sound buckets can be collected in other intervals",
            ),
            Self::JobAbandoned => {
                ("The Leader has deleted a job that had counted", "Tell the Leader's operator")
            }
            Self::DiskLow => {
                ("A disk is nearly full", "Add space or nodes, or clear what holds up the backlog")
            }
            Self::ClientsTurnedAway => (
                "Clients cannot connect",
                "Raise the limit of connections or add nodes, or mend the proxy or the certificate",
            ),
            Self::ControlUnreadable => {
                ("A node hears of no new task, key or batch", "Start control's nodes, or mend the network")
            }
            Self::WorkStalled => {
                ("Background work keeps failing", "Mend the cause, which is often a group without a majority")
            }
            Self::RequestsDeferred => (
                "Requests are answered with 503",
                "Look for a full disk, a group without a leader, or a restore at either operator. Otherwise add nodes",
            ),
            Self::UploadsRefused => {
                ("Many uploads are refused for good", "See the counts by reason in `splitsum ledger TASK`")
            }
            Self::ReportsRejected => {
                ("Most reports fail verification", "Check the clients' parameters and keys")
            }
            Self::ReportsRetried => {
                ("Reports wait for the Helper's clock", "Compare both clusters' clocks with the true time")
            }
            Self::LogIncomplete => (
                "A node cannot read some waiting reports",
                "Stop that node. If the next leader can read them, start it with an empty data_dir",
            ),
            Self::TaskUnconfirmed => (
                "A task awaits the Helper, so it takes no uploads",
                "Have the Helper accept it, or run `splitsum task check TASK`",
            ),
            Self::TaskPaused => (
                "A task is paused, so its reports wait",
                "Repair the side that differs or, if an operator paused it, run `splitsum task resume TASK`",
            ),
            Self::TaskDiffers => {
                ("The Helper holds a working task with other parameters", "Move its clients to a new task")
            }
            Self::ReportsHeld => (
                "Reports are held back",
                "Follow the detail soon, since they are dropped a day after max_report_age",
            ),
            Self::HelperClock => (
                "The Helper's clock differs from this cluster's",
                "Compare both clusters' clocks with the true time",
            ),
            Self::ClocksDisagree => ("This cluster's clocks disagree", "Mend their time service"),
            Self::ClusterRestored => (
                "The cluster came back from an old copy or a recovery, so tasks have stopped",
                "Follow the manual's guide to recovery",
            ),
            Self::TaskWithoutStart => (
                "A task could release another server's buckets again",
                "Run `splitsum task start TASK --at TIME`",
            ),
            Self::TokensSuspended => (
                "A restore has suspended the tokens in its backup",
                "Replace those that may have been revoked, and then run `splitsum key keep-tokens`",
            ),
            Self::WitnessNotApart => (
                "Old copies of a node's disks could pass for current",
                "Give its witness a volume that is left out of every snapshot and backup",
            ),
            Self::BackupOutdated => ("The latest backup lacks a task, a key or a token", "Make a backup"),
        }
    }
}
