//! Replies, and the three ways to refuse a request.

use bytes::Bytes;
use dap::{Draft, Malformed, Media, Problem, Role, Task, TaskId};
use http::{
    HeaderValue, Response, StatusCode, Uri,
    header::{ALLOW, CONTENT_TYPE, LOCATION, RETRY_AFTER, WWW_AUTHENTICATE},
};

use crate::TransientError;

pub type Reply = Response<Bytes>;

pub enum Refusal {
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
    fn from(transient: TransientError) -> Self {
        Self::Later(transient)
    }
}

impl Refusal {
    pub fn into_reply(self, task: Option<TaskId>) -> Reply {
        let (problem, header) = match self {
            Self::Problem(problem) if problem.status == 401 => (problem, Some((WWW_AUTHENTICATE, "Bearer"))),
            Self::Problem(problem) => (problem, None),
            Self::Method(allowed) => {
                (Problem::plain(405, format!("this resource takes {allowed}")), Some((ALLOW, allowed)))
            }
            Self::Later(transient) => {
                // The cluster's inner workings are for its log, not for strangers.
                let detail = if let TransientError::Busy(cause) = transient {
                    cause
                } else {
                    "the cluster cannot do this now"
                };
                (Problem::plain(503, detail), Some((RETRY_AFTER, "1")))
            }
        };
        let status = StatusCode::from_u16(problem.status).expect("problems are made with valid statuses");
        let body = serde_json::to_vec(&Problem { taskid: task.or(problem.taskid), ..problem });
        let mut reply = message(status, Draft::V18, Media::Problem, body.expect("a problem is plain data"));
        reply.headers_mut().extend(header.map(|(name, value)| (name, HeaderValue::from_static(value))));
        reply
    }
}

pub fn empty(status: StatusCode) -> Reply {
    let mut reply = Reply::default();
    *reply.status_mut() = status;
    reply
}

pub fn message(status: StatusCode, draft: Draft, media: Media, body: impl Into<Bytes>) -> Reply {
    let mut reply = empty(status).map(|_| body.into());
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media.name(draft)));
    reply
}

/// Names the task's new `resource`, by a path alone so that it holds at whichever address was asked.
pub fn located(mut reply: Reply, task: &Task, role: Role, resource: String) -> Reply {
    let base = if role == Role::Leader { &task.leader_url } else { &task.helper_url };
    let base =
        base.parse::<Uri>().map_or_else(|_| format!("/{}", task.draft.path()), |url| url.path().into());
    let path = format!("{}/tasks/{}/{resource}", base.trim_end_matches('/'), task.id);
    reply.headers_mut().extend(HeaderValue::try_from(path).map(|path| (LOCATION, path)));
    reply
}
