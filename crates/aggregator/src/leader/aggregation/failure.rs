//! The ways in which an attempt at a job can end with its reports still pending, and how long each makes it wait.

use std::time::Duration;

use dap::{Bucket, Reason};
use state::control::Standing;

use super::{dates::Hold, held::KeyWait};
use crate::{error::TransientError, leader::peer::client::PeerError};

/// The wait before a job that the Helper refused is sent again.
const RESEND_REFUSED_AFTER: Duration = Duration::from_secs(10);

/// Why an attempt ended with its reports still pending.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Own(#[from] TransientError),
    #[error("the Helper: {0}")]
    Peer(#[from] PeerError),
    #[error("the task is paused: {0}")]
    Paused(String),
    #[error("the Helper would call its reports too early")]
    TooEarly(Hold),
    #[error("its reports are for a key that the Helper has lost")]
    Keyless(KeyWait),
    #[error("its reports are from before the task starts at the Helper")]
    BeforeStart { latest: Bucket },
    #[error("its reports were made for {made_for}")]
    Mistyped { latest: Bucket, made_for: String, under: Standing },
    #[error("the task is on trial")]
    OnTrial,
    #[error("no batch has a place for its reports")]
    NoPlace,
    /// The Helper works, but this job does not get through.
    #[error("{} ({})", advice(*.0), .1)]
    Stuck(Wait, PeerError),
}

/// Why a job stays as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Wait {
    /// Nothing shows that the fault is this job's.
    Outage,
    /// Its reply has no right receipt, and an inquiry gave no verdicts.
    Unvouched,
    /// It gets no answer, though a test job does.
    FailsAlone,
    /// Its reply has answers that cannot be right.
    WrongReply,
    /// Its one report is refused, and is not yet given up.
    RefusedAlone,
    /// A change would help, but the Helper may have counted it.
    NoProof(Objection),
    /// It is refused, though the Helper has a job with its ID.
    Arrived,
    /// It is said to conflict with an earlier request, though a test job passes.
    Conflict,
}

/// What is said to be wrong with a job's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Objection {
    Invalid,
    TooLarge,
}

impl Objection {
    /// What the ledger says of a report that is given up for this.
    pub(super) fn reason(self) -> Reason {
        match self {
            Self::Invalid => Reason::InvalidMessage,
            Self::TooLarge => Reason::ReportDropped,
        }
    }
}

/// Why a job waits, and what ends the wait. The Helper's own words come after this, since an alarm's length is limited.
fn advice(why: Wait) -> &'static str {
    match why {
        Wait::Outage => "it gets no verdicts",
        Wait::Unvouched => {
            "its reply has no valid receipt. Mend the proxy before the Helper or, if other software has taken the \
             Helper's place, run `task link`"
        }
        Wait::FailsAlone => "it keeps failing while test jobs pass, so newer jobs go first. Tell the Helper",
        Wait::WrongReply => {
            "answers in the Helper's reply are missing, extra or impossible. Mend the proxy before the Helper or, if the \
             reply is the Helper's own, run `task settle`"
        }
        Wait::RefusedAlone => {
            "its one report is refused, and is rejected if that lasts while other jobs pass. If none comes, see `task settle`"
        }
        Wait::NoProof(Objection::Invalid) => {
            "it is called invalid, but the Helper may have counted it. Mend the proxy before the Helper or, if the \
             refusal is the Helper's own, run `task settle`"
        }
        Wait::NoProof(Objection::TooLarge) => {
            "it is too large to reach the Helper, which may have counted an earlier send. Have the limit raised or, if \
             the Helper never took the job, run `task settle`"
        }
        Wait::Arrived => {
            "it is refused, but the Helper already has a job with its ID. Mend the proxy before the Helper"
        }
        Wait::Conflict => {
            "it is said to conflict with an earlier request, which may have counted. Mend the proxy before the Helper or, if \
             the Helper has never counted the job, run `task settle`"
        }
    }
}

impl Failure {
    /// The least time before any job of the task is sent.
    pub(super) fn task_wait(&self) -> Duration {
        match self {
            Self::Peer(PeerError::Unavailable { retry_after: Some(wait), .. }) => *wait,
            _ => Duration::ZERO,
        }
    }

    /// The least time before this job is sent again.
    pub(super) fn job_wait(&self) -> Duration {
        match self {
            Self::Stuck(_, PeerError::Unavailable { retry_after: Some(wait), .. }) => {
                RESEND_REFUSED_AFTER.max(*wait)
            }
            _ if self.is_refusal() => RESEND_REFUSED_AFTER,
            _ => Duration::ZERO,
        }
    }

    /// Whether the same is likely to happen to this job again, while others pass.
    pub(super) fn is_refusal(&self) -> bool {
        matches!(self, Self::Peer(PeerError::Refused(_))) || self.is_jobs_own()
    }

    /// Whether the Helper has been seen to work, so that the task's other jobs need not slow down.
    pub(super) fn is_jobs_own(&self) -> bool {
        matches!(self, Self::Stuck(why, _) if *why != Wait::Unvouched)
    }
}
