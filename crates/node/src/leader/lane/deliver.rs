//! Sending a fixed job to the Helper, and acting on its answer or its refusal.

use std::time::Duration;

use bytes::Bytes;
use dap::{Draft, JobId, Media, ProblemType, Reason};
use futures::future::try_join_all;
use http::Method;
use state::lane::{Halve, NoteInvalid, NoteRefusal, ReadAccepted};

use super::{
    attempt::{Attempt, Prepared},
    reply::{self, Verdicts},
};
use crate::{
    AlarmKind, Trouble,
    catalog::KnownTask,
    leader::peer::{Call, Called, PeerError},
};

/// Doubles with each failure, so that a slow Helper gets the time it needs.
const FIRST_TIMEOUT: Duration = Duration::from_secs(5);
const RESEND_REFUSED_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Own(#[from] Trouble),
    #[error("the Helper: {0}")]
    Peer(#[from] PeerError),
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

    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Peer(PeerError::Refused(_)))
    }
}

impl Attempt {
    /// Sends the job, and settles it, splits it or fails, as the Helper's answer demands.
    pub(super) async fn deliver(
        &self,
        task: &KnownTask,
        prepared: Prepared,
        was_invalid: bool,
    ) -> Result<(), Failure> {
        let Called { outcome, may_have_acted } = self.send(task, &prepared).await;
        let outcome = match outcome {
            Ok(response) => self.judge(task, prepared, response).await,
            Err(PeerError::Refused(problem)) if problem.is(ProblemType::InvalidMessage) => {
                self.narrow_down(prepared, was_invalid, PeerError::Refused(problem)).await
            }
            Err(error @ PeerError::Refused(_)) => {
                self.node.propose(self.lane, &NoteRefusal { id: self.id, may_have_acted }).await?;
                Err(error.into())
            }
            Err(error) => Err(error.into()),
        };
        if let Err(Failure::Peer(error)) = &outcome {
            let kind = match error {
                PeerError::Refused(_) => AlarmKind::JobRefused,
                PeerError::Unavailable { .. } => AlarmKind::HelperUnavailable,
            };
            self.node.alarms.raise(
                kind,
                Some(&task.dap().name),
                format!("job {} of {}: {error}", self.id, self.lane),
            );
        }
        outcome
    }

    async fn send(&self, task: &KnownTask, prepared: &Prepared) -> Called {
        let (method, resource) = match task.dap().draft {
            Draft::V09 => (Method::PUT, format!("aggregation_jobs/{}", self.id)),
            Draft::V18 => (Method::POST, "aggregation_jobs".into()),
        };
        let (body, timeout) = (prepared.request.clone(), FIRST_TIMEOUT * (1 << self.failures.min(4)));
        Call { task, method, resource, media: Media::JobRequest, body, timeout }.make(&self.node).await
    }

    async fn judge(&self, task: &KnownTask, prepared: Prepared, response: Bytes) -> Result<(), Failure> {
        let (draft, id, bytes) = (task.dap().draft, self.id, prepared.sent.len() * task.verifier.work());
        let read = move || {
            let (verdicts, disagreements) = reply::read(draft, &prepared.leading, &prepared.sent, &response)?;
            Ok::<_, PeerError>((prepared.outcome(id, verdicts, true), disagreements))
        };
        let (outcome, disagreements) = self.node.add_up(bytes, read).await?;
        if disagreements > 0 {
            let detail =
                format!("job {id}: {disagreements} answers cannot be right, so the batch may not match");
            self.node.alarms.raise(AlarmKind::HelperDisagrees, Some(&task.dap().name), detail);
        }
        self.settle(outcome).await
    }

    /// The Helper called the bytes invalid, so it has counted none of them and never will.
    async fn narrow_down(
        &self,
        prepared: Prepared,
        was_invalid: bool,
        refusal: PeerError,
    ) -> Result<(), Failure> {
        let is_alone = prepared.sent.len() == 1;
        let others_pass = (is_alone || !was_invalid) && self.note_invalid().await?;
        if !is_alone {
            let halves = [(); 2].map(|()| JobId(self.node.world.platform.random()));
            self.node.propose(self.lane, &Halve { id: self.id, halves, even_in_doubt: true }).await?;
            Ok(())
        } else if others_pass {
            let rejected = vec![(prepared.sent[0].0, Reason::InvalidMessage)];
            self.settle(prepared.outcome(self.id, Verdicts { accepted: Vec::new(), rejected }, false)).await
        } else {
            Err(refusal.into())
        }
    }

    /// Returns whether the Helper has accepted a job of the task, in any lane, since this one's first refusal.
    async fn note_invalid(&self) -> Result<bool, Trouble> {
        let (lanes, query) =
            (Vec::from_iter(self.node.refresh().await?.view.placement.lanes()), ReadAccepted(self.task));
        let counts = try_join_all(lanes.into_iter().map(|lane| self.node.read(lane, &query))).await?;
        self.node.propose(self.lane, &NoteInvalid { id: self.id, accepted: counts.into_iter().sum() }).await
    }
}
