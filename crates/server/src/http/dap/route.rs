//! The resources of both drafts, and what each method does to them.

use dap::{Draft, JobId, Problem, ProblemType, TaskId};
use http::Method;

use super::Refusal;

pub(super) struct Route {
    pub draft: Draft,
    /// Only `hpke_config` can be without one.
    pub task: Option<TaskId>,
    pub resource: Resource,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Resource {
    HpkeConfig,
    Reports,
    Collections(Option<JobId>),
    Jobs(Option<JobId>),
    Shares(Option<JobId>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    Upload,
    Collect(Option<JobId>),
    Poll(JobId),
    Abandon(JobId),
    Job(Option<JobId>),
    Continue(JobId),
    Share,
    /// A Helper deletes nothing: sums, IDs and results all outlive their resources.
    Discard,
}

impl Route {
    pub fn parse(path: &str, query: Option<&str>) -> Result<Self, Problem> {
        let unknown =
            || Problem::plain(404, "DAP resources are under /v09/ and /v18/, and this is none of them");
        // Clients append `/tasks/…` to a URL whether or not it ends in a slash, and ours do.
        let path = path.strip_prefix('/').ok_or_else(unknown)?.trim_start_matches('/');
        let under = |draft: Draft| Some((draft, path.strip_prefix(draft.path())?.trim_start_matches('/')));
        let (draft, path) = Draft::ALL.into_iter().find_map(under).ok_or_else(unknown)?;
        let invalid = |error: dap::InvalidId| {
            Problem::new(draft, ProblemType::InvalidMessage, format!("bad ID: {error}"))
        };
        if path == "hpke_config" {
            let named =
                query.and_then(|query| query.split('&').find_map(|pair| pair.strip_prefix("task_id=")));
            let task = named.map(str::parse).transpose().map_err(invalid)?;
            return Ok(Self { draft, task, resource: Resource::HpkeConfig });
        }
        let (task, path) =
            path.strip_prefix("tasks/").and_then(|path| path.split_once('/')).ok_or_else(unknown)?;
        let task = Some(task.parse().map_err(invalid)?);
        let (kind, id) = path.split_once('/').map_or((path, None), |(kind, id)| (kind, Some(id)));
        let id = id.map(str::parse).transpose().map_err(|error| Problem { taskid: task, ..invalid(error) });
        let resource = match kind {
            "reports" if path == kind => Resource::Reports,
            "collection_jobs" => Resource::Collections(id?),
            "aggregation_jobs" => Resource::Jobs(id?),
            "aggregate_shares" => Resource::Shares(id?),
            _ => return Err(unknown()),
        };
        Ok(Self { draft, task, resource })
    }

    pub fn action(&self, method: &Method) -> Result<Action, Refusal> {
        use {Draft::*, Resource::*};
        let pick = |actions: &[(&str, Action)], allowed| {
            let found = actions.iter().find(|(name, _)| *name == method.as_str());
            found.map(|(_, action)| *action).ok_or(Refusal::Method(allowed))
        };
        match (self.draft, self.resource) {
            (V09, Reports) => pick(&[("PUT", Action::Upload)], "PUT"),
            (V18, Reports) => pick(&[("POST", Action::Upload)], "POST"),
            (V09, Collections(Some(id))) => pick(
                &[
                    ("PUT", Action::Collect(Some(id))),
                    ("POST", Action::Poll(id)),
                    ("DELETE", Action::Abandon(id)),
                ],
                "PUT, POST, DELETE",
            ),
            (V18, Collections(None)) => pick(&[("POST", Action::Collect(None))], "POST"),
            (V18, Collections(Some(id))) => {
                pick(&[("GET", Action::Poll(id)), ("DELETE", Action::Abandon(id))], "GET, DELETE")
            }
            (V09, Jobs(Some(id))) => pick(
                &[
                    ("PUT", Action::Job(Some(id))),
                    ("POST", Action::Continue(id)),
                    ("DELETE", Action::Discard),
                ],
                "PUT, POST, DELETE",
            ),
            (V18, Jobs(None)) => pick(&[("POST", Action::Job(None))], "POST"),
            (V18, Jobs(Some(id))) => {
                pick(&[("POST", Action::Continue(id)), ("DELETE", Action::Discard)], "POST, DELETE")
            }
            (_, Shares(None)) => pick(&[("POST", Action::Share)], "POST"),
            (V18, Shares(Some(_))) => pick(&[("DELETE", Action::Discard)], "DELETE"),
            _ => Err(Problem::plain(404, "this draft has no such resource").into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slash_too_many_after_a_published_url_names_the_same_resource() {
        let id = TaskId([7; 32]);
        for (base, draft) in [("/v09/", Draft::V09), ("/v18/", Draft::V18), ("//v09", Draft::V09)] {
            let upload = Route::parse(&format!("{base}/tasks/{id}/reports"), None).unwrap();
            assert!((upload.draft, upload.task, upload.resource) == (draft, Some(id), Resource::Reports));
            let keys = Route::parse(&format!("{base}/hpke_config"), None).unwrap();
            assert!((keys.draft, keys.resource) == (draft, Resource::HpkeConfig));
        }
    }
}
