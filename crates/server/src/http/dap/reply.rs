//! Building replies, and the problem document for each way in which a request can be refused.

use bytes::Bytes;
use dap::{Draft, Malformed, Media, Problem, ProblemType, Role, Task, TaskId};
use http::{
    HeaderValue, Response, StatusCode, Uri,
    header::{
        ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS, ALLOW, CONTENT_TYPE, LOCATION,
        RETRY_AFTER, WWW_AUTHENTICATE,
    },
};
use state::control::BatchError;

use aggregator::{Core, RequestError, TransientError};

/// A whole HTTP response.
pub(crate) type Reply = Response<Bytes>;

/// Why a request is answered with a problem document.
pub(crate) enum Refusal {
    /// The request is at fault, and changed nothing.
    Problem(Problem),
    /// The resource takes only these methods.
    Method(&'static str),
    /// The request may or may not have taken effect, and should be sent again.
    Later(TransientError),
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        Self::Problem(problem)
    }
}

impl From<Malformed> for Refusal {
    fn from(fault: Malformed) -> Self {
        Self::Problem(fault.into())
    }
}

impl From<TransientError> for Refusal {
    fn from(error: TransientError) -> Self {
        Self::Later(error)
    }
}

impl Refusal {
    /// How `draft` words one of the aggregator's errors.
    pub(super) fn of(draft: Draft, error: RequestError) -> Self {
        Self::Problem(match error {
            RequestError::Transient(error) => return Self::Later(error),
            RequestError::Invalid(problem) => problem,
            RequestError::Batch(error) => batch_problem(draft, error),
            RequestError::Obstructed(error, obstacle @ dap::Obstacle::LostBefore { batch }) => Problem {
                detail: format!(
                    "this Leader has no batch with that number. It has skipped to {batch}, since the numbers before that may \
                     have been used before it took the task over, or went on with it"
                ),
                obstacle: Some(obstacle.into()),
                ..batch_problem(draft, error)
            },
            RequestError::Obstructed(error, obstacle @ dap::Obstacle::Moved { at }) => Problem {
                detail: format!(
                    "the task has moved to another Leader at the time {}: collect each side of that edge on its own",
                    at.0
                ),
                obstacle: Some(obstacle.into()),
                ..batch_problem(draft, error)
            },
            RequestError::Obstructed(error, obstacle) => {
                Problem { obstacle: Some(obstacle.into()), ..batch_problem(draft, error) }
            }
            RequestError::UnknownCollectionJob => Problem::plain(404, "there is no such collection job"),
            RequestError::UnknownAggregationJob => Problem::new(
                draft,
                ProblemType::UnrecognizedAggregationJob,
                "there is no such aggregation job",
            ),
            RequestError::AlreadyFinished => Problem::new(
                draft,
                ProblemType::InvalidMessage,
                "every report of this job finished in its first step",
            ),
            RequestError::JobIdReused => {
                Problem::plain(409, "this aggregation job was made with another request")
            }
            RequestError::JobCancelled => {
                Problem::plain(409, "the Leader has cancelled this aggregation job")
            }
            RequestError::JobTooLarge { reports } => {
                let detail = format!("a job of this task may hold {reports} reports");
                Problem::plain(413, detail)
            }
            RequestError::InvalidTestJob => Problem::plain(400, "a test job holds one report"),
        })
    }

    /// The problem document. Use [`refuse`] for anything that may be a 503, so that it is counted.
    pub(crate) fn into_reply(self, task: Option<TaskId>) -> Reply {
        let (problem, header) = match self {
            Self::Problem(problem) if problem.status == 401 => (problem, Some((WWW_AUTHENTICATE, "Bearer"))),
            Self::Problem(problem) => (problem, None),
            Self::Method(allowed) => {
                (Problem::plain(405, format!("this resource takes {allowed}")), Some((ALLOW, allowed)))
            }
            Self::Later(error) => {
                // The cluster's inner workings are for its log, not for strangers.
                let detail = if let TransientError::Busy(cause) = error {
                    cause
                } else {
                    "the cluster cannot do this now"
                };
                (Problem::plain(503, detail), Some((RETRY_AFTER, "1")))
            }
        };
        let status = StatusCode::from_u16(problem.status).expect("problems are made with valid statuses");
        let body = serde_json::to_vec(&Problem { taskid: task.or(problem.taskid), ..problem });
        let mut reply = empty(status).map(|_| body.expect("a problem is plain data").into());
        reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(Problem::MEDIA_TYPE));
        reply.headers_mut().extend(header.map(|(name, value)| (name, HeaderValue::from_static(value))));
        reply
    }
}

/// A reply with no body.
pub(crate) fn empty(status: StatusCode) -> Reply {
    let mut reply = Reply::default();
    *reply.status_mut() = status;
    reply
}

/// A reply that holds one of DAP's messages.
pub(crate) fn message(status: StatusCode, draft: Draft, media: Media, body: impl Into<Bytes>) -> Reply {
    let mut reply = empty(status).map(|_| body.into());
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media.name(draft)));
    reply
}

/// Names the task's new `resource`, by a path alone so that it holds at whichever address was asked.
pub(crate) fn located(mut reply: Reply, task: &Task, role: Role, resource: String) -> Reply {
    let base = if role == Role::Leader { &task.leader_url } else { &task.helper_url };
    let base =
        base.parse::<Uri>().map_or_else(|_| format!("/{}", task.draft.path()), |url| url.path().into());
    let path = format!("{}/tasks/{}/{resource}", base.trim_end_matches('/'), task.id);
    reply.headers_mut().extend(HeaderValue::try_from(path).map(|path| (LOCATION, path)));
    reply
}

/// The problem for a batch that cannot be collected.
pub(super) fn batch_problem(draft: Draft, error: BatchError) -> Problem {
    let kind = match error {
        BatchError::Overlap => ProblemType::BatchOverlap,
        BatchError::Expired | BatchError::ExpiredAtHelper => ProblemType::BatchInvalid,
        // DAP has no type for this, and collectors take `batchInvalid` for an expiry.
        BatchError::Forgotten | BatchError::Deleted => return Problem::plain(410, error.to_string()),
        BatchError::TooSmall => ProblemType::InvalidBatchSize,
        BatchError::Mismatch => ProblemType::BatchMismatch,
        BatchError::OtherInterval | BatchError::TooManyRequests => {
            return Problem::plain(409, error.to_string());
        }
    };
    Problem::new(draft, kind, error.to_string())
}

/// The reply for a refusal. A 503 is noted for the metrics and its alarm.
pub(super) fn refuse(core: &Core, refusal: Refusal, task: Option<TaskId>) -> Reply {
    if let Refusal::Later(error) = &refusal {
        core.losses.note_deferred(error);
    }
    refusal.into_reply(task)
}

/// The reply for a request's outcome. With `is_for_any_page`, CORS lets a script of any origin read it.
pub(super) fn conclude(
    core: &Core,
    outcome: Result<Reply, Refusal>,
    task: Option<TaskId>,
    is_for_any_page: bool,
) -> Reply {
    let reply = outcome.unwrap_or_else(|refusal| refuse(core, refusal, task));
    if is_for_any_page { allow_any_page(reply) } else { reply }
}

/// Lets a page of any origin read `reply`, and its `Retry-After` unless it exposes another header.
pub(crate) fn allow_any_page(mut reply: Reply) -> Reply {
    reply.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    reply
        .headers_mut()
        .entry(ACCESS_CONTROL_EXPOSE_HEADERS)
        .or_insert(HeaderValue::from_static("retry-after"));
    reply
}
