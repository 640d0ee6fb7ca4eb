//! x

use std::time::Duration;

use crate::{error::TransientError, leader::peer::client::PeerError};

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
    #[error("its reports were made for {0}, and wait for `splitsum task repair` on both sides")]
    Mistyped(String),
    #[error("{0} answers in the Helper's reply are missing, extra or impossible")]
    WrongReply(usize),
    #[error(
        "it is too large to reach the Helper, which may have counted an earlier send (see `task split`): {0}"
    )]
    TooLargeInDoubt(PeerError),
}

impl Failure {
    /// The least time before any job of the task is sent.
    pub fn task_wait(&self) -> Duration {
        match self {
            Self::Peer(PeerError::Unavailable { retry_after: Some(wait), .. }) => *wait,
            _ => Duration::ZERO,
        }
    }

    /// The least time before this job is sent again.
    pub fn job_wait(&self) -> Duration {
        if self.is_refusal() { RESEND_REFUSED_AFTER } else { Duration::ZERO }
    }

    /// Whether the same is likely to happen to this job again, while others pass.
    pub fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::Peer(PeerError::Refused(_))
                | Self::Mistyped(_)
                | Self::WrongReply(_)
                | Self::TooLargeInDoubt(_)
        )
    }
}
