//! What the cluster counts and with whom: tasks, partners, agreements and moves between Leaders.

mod added;
mod agreements;
mod deletion;
mod groups;
mod handshake;
mod helper_keys;
mod launches;
mod open_sums;
mod own_reports;
pub(super) mod ownership;
mod partners;
mod policy;
mod put;
mod repair;
mod standing;
mod start;
mod succession;
mod takeover;
mod task_table;
mod tasks;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use self::succession::Succession;
pub use self::{
    added::DateTasksBack,
    agreements::{
        AddPartner, Agreement, AgreementId, ChangePartner, Collector, Limits, MoveTask, PartnerChange,
    },
    deletion::{DeleteTasks, DeletedIndexes, DeletedTask, DeletedTasks, TaskLabel},
    groups::PutTaskIn,
    handshake::{AgreeToEnd, AskForEnd, ConfirmTasks, Handshake, NoteDifference, NoteNamed},
    helper_keys::{
        AbandonKeys, HelperConfig, HelperKey, KeyName, NoteHelperConfigs, NoteHelperKeys, ReadHelperConfigs,
    },
    launches::{Launch, LaunchTasks, RetireTasks, Room},
    open_sums::Slices,
    own_reports::{DoubtOwnReport, DoubtedReport, NoteOwnReport, OwnReport, ReadOwnReport},
    ownership::{
        ClaimTask, HandOver, HandOverWait, HearOfDeparture, HearOfEnd, NoteEarliestStart, NoteTenure, Owners,
        Ownership, Tenure, Term,
    },
    partners::{DeclareSoftware, NoteHelperVouches, Partner, PartnerKey, SetHelperLink, Software},
    policy::{ChangeLaunchPolicy, ChangePolicy, DemandNoise, LaunchPolicy, Policy},
    put::{Put, PutTask},
    standing::{
        FixTask, NoteHelperEnd, NoteTest, PauseTask, PauseTaskUnlessOvertaken, Phase, Standing, WithdrawTask,
    },
    start::{ImportTask, Start, StartTask},
    succession::{Departure, HearOutgoingRestore, LeaderId, NoteDeparture, ResumeTask, Successor},
    takeover::{NoteSuccessor, TakeOverByToken, TakeOverLate},
    task_table::{TaskIndexes, Tasks},
    tasks::{AddTask, Advance, EndTask, EndTaskNow, HelperLink, RepairTask, TaskRecord, TaskSettings},
};
use crate::{TaskKey, control::TokenHash};

handlers! {
    added, agreements, deletion, groups, handshake, helper_keys, own_reports, ownership, launches, partners,
    policy, put, standing, start, succession, takeover, tasks
}

part! {
    /// What only control knows of tasks and partners.
    Catalog {
        /// The era and the index of each task's last [`PauseTask`], from format 5 on.
        last_pause_orders: BTreeMap<TaskKey, u64>,
        /// The valid reports with which this Leader has tested its tasks' Helpers.
        own_reports: BTreeMap<TaskKey, OwnReport>,
        /// The public keys that each Helper has advertised, where a test needs them.
        helper_configs: BTreeMap<PartnerKey, Vec<HelperConfig>>,
        /// Each collector's token that a rotation has replaced.
        replaced_tokens: BTreeSet<TokenHash>,
    }
}
