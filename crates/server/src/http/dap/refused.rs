//! Turns refusals into replies, and sees that none goes uncounted.

use dap::{ProblemType, Reason, Role, TaskId};
use http::Method;
use state::refusals::RefusalReason;

use super::{
    Refusal, Reply,
    route::{Resource, Route},
};
use crate::Node;

/// The reply for a refusal. A 503 is noted for the metrics and its alarm.
pub(crate) fn refuse(node: &Node, refusal: Refusal, task: Option<TaskId>) -> Reply {
    if let Refusal::Later(transient) = &refusal {
        node.note_deferred(transient);
    }
    refusal.into_reply(task)
}

/// Counts a request that was refused before any report was read from it, if it was an upload to a known task.
/// It counts as one, whatever it held.
pub(super) fn count_unread(node: &Node, route: &Route, method: &Method, refusal: &Refusal) {
    let is_upload = route.resource == Resource::Reports && [Method::PUT, Method::POST].contains(method);
    let cache = node.cache().filter(|cache| is_upload && cache.role() == Role::Leader);
    let Some(task) = cache.as_ref().and_then(|cache| cache.task(&route.task?)) else { return };
    let reason = match refusal {
        Refusal::Later(_) => RefusalReason::Unavailable,
        Refusal::Method(_) => RefusalReason::WrongProtocol,
        Refusal::Problem(problem) => match problem.status {
            408 => RefusalReason::TooSlow,
            413 => RefusalReason::TooLarge,
            415 => RefusalReason::WrongProtocol,
            _ if problem.is(ProblemType::UnrecognizedTask) => RefusalReason::WrongProtocol,
            _ => RefusalReason::Report(Reason::InvalidMessage),
        },
    };
    node.count_refusal(task, None, reason);
}
