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

pub(super) const HANDLERS: &[super::Handler] = &[
    added::HANDLER,
    agreements::HANDLER,
    deletion::HANDLER,
    groups::HANDLER,
    handshake::HANDLER,
    helper_keys::HANDLER,
    own_reports::HANDLER,
    ownership::HANDLER,
    launches::HANDLER,
    partners::HANDLER,
    policy::HANDLER,
    put::HANDLER,
    standing::HANDLER,
    start::HANDLER,
    succession::HANDLER,
    takeover::HANDLER,
    tasks::HANDLER,
];
