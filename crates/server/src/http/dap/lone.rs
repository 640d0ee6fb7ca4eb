//! The commonest request, an upload of one report that passes every check, in two steps that need no task.

use dap::{Draft, Media, Reason, ReportId, Role, TaskId, Time};
use http::Method;
use state::{lane::QueueKey, refusals::RefusalReason};

use super::{
    Reply, conclude, find_task,
    route::{Action, Route},
};
use crate::{
    MetadataCache, Node, TransientError,
    leader::{Applied, upload},
};

pub struct LoneReport {
    pub queue: QueueKey,
    id: ReportId,
    task: TaskId,
    draft: Draft,
    has_origin: bool,
}

impl LoneReport {
    /// `None` for any other request. It refuses nothing, so the catalog may be stale: [`super::handle`] decides.
    pub fn admit(
        cache: &MetadataCache,
        now: Time,
        method: &Method,
        path: &str,
        content_type: &[u8],
        has_origin: bool,
        body: &[u8],
    ) -> Option<Self> {
        let route = Route::parse(path, None).ok()?;
        let (draft, task) = (route.draft, find_task(cache, route.draft, route.task?).ok()?);
        let is_upload = route.action(method).ok()? == Action::Upload
            && cache.role() == Role::Leader
            && Media::Upload.matches(draft, content_type);
        let [report] = is_upload.then(|| dap::upload::decode_request(task.dap(), body))?.ok()?[..] else {
            return None;
        };
        let queue = upload::admit(cache, task, now, &report).ok()?;
        Some(Self { queue, id: report.metadata.id, task: task.dap().id, draft, has_origin })
    }

    /// The reply, given what became of the report's entry.
    pub fn reply(self, node: &Node, applied: Result<&Applied, &TransientError>) -> Reply {
        let outcome = applied.map_err(Clone::clone).and_then(|applied| upload::fate(applied, self.queue));
        if let Some(reason) = refusal_reason(&outcome) {
            node.count_refusal_in(self.queue.task, self.queue.bucket, reason);
        }
        let outcome = outcome.map_err(Into::into);
        let outcome = outcome.and_then(|fate| upload::answer(node, self.draft, [(self.id, fate)]));
        conclude(node, outcome, Some(self.task), self.has_origin)
    }
}

/// Why a report with this fate was turned away, if it was.
fn refusal_reason(fate: &Result<Result<(), Reason>, TransientError>) -> Option<RefusalReason> {
    fate.as_ref().map_or(Some(RefusalReason::Unavailable), |fate| fate.err().map(RefusalReason::Report))
}
