//! DAP's resources, and what each method does to them under each draft.

use std::sync::Arc;

use aggregator::{
    KnownTask, MetadataCache,
    wire::{collector_key, vouching::INQUIRY_RESOURCE},
};
use dap::{Draft, JobId, JobNaming, Problem, ProblemType, Role, TaskId, Uploads};
use http::{Method, Uri};

use super::reply::Refusal;

/// What a request's URL names.
pub(super) struct Route {
    pub(super) draft: Draft,
    /// Whether the URL has the draft's path. A task that has moved here keeps a URL without one, and then gives the draft.
    pub(super) names_draft: bool,
    /// Only `hpke_config` can be without one.
    pub(super) task: Option<TaskId>,
    pub(super) resource: Resource,
    /// The [collector's key](collector_key) that the query names.
    pub(super) named_key: Option<String>,
}

/// A resource of DAP. One with an ID is a single job or share, and one without is their collection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Resource {
    HpkeConfig,
    Reports,
    Collections(Option<JobId>),
    Jobs(Option<JobId>),
    Shares(Option<JobId>),
    /// It is no part of DAP: see [`aggregator::wire::vouching`].
    Inquiries,
}

/// What a request asks for. A job that is created has an ID only if the draft has the requester choose it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    Upload,
    Collect(Option<JobId>),
    Poll(JobId),
    Abandon(JobId),
    Job(Option<JobId>),
    Continue(JobId),
    Share,
    Inquire,
    /// A Helper deletes nothing: sums, IDs and results all outlive their resources. A share has no job's ID.
    Discard(Option<JobId>),
}

impl Route {
    /// Finds the resource that `url` names.
    pub(super) fn of(url: &Uri, cache: Option<&MetadataCache>) -> Result<Self, Problem> {
        Self::at(url.path(), url.query(), cache)
    }

    /// Finds the resource at `path`, at the root or below the path of the cluster's own URL. A proxy may or may not have
    /// stripped that.
    pub(super) fn at(
        path: &str,
        query: Option<&str>,
        cache: Option<&MetadataCache>,
    ) -> Result<Self, Problem> {
        Self::parse(path, query, cache).or_else(|problem| {
            let own = cache.and_then(|cache| cache.metadata.identity.url.parse::<Uri>().ok());
            let below = own.and_then(|own| path.strip_prefix(own.path().trim_end_matches('/')));
            Self::parse(below.ok_or(problem)?, query, cache)
        })
    }

    /// Finds the resource at `path`, from the root.
    fn parse(path: &str, query: Option<&str>, cache: Option<&MetadataCache>) -> Result<Self, Problem> {
        let unknown = || {
            Problem::plain(404, "DAP resources are under /v09/, /v18/ and /v21/, and this is none of them")
        };
        // Clients append `/tasks/…` to a URL whether or not it ends in a slash, and ours do.
        let path = path.strip_prefix('/').ok_or_else(unknown)?.trim_start_matches('/');
        let under = |draft: Draft| Some((draft, path.strip_prefix(draft.path())?.trim_start_matches('/')));
        let named = Draft::ALL.into_iter().find_map(under);
        // The drafts that ask for keys without naming a task all get the same reply.
        let ((draft, path), names_draft) = (named.unwrap_or((Draft::V18, path)), named.is_some());
        let draft_for = |task: Option<TaskId>| {
            let known = cache.filter(|_| !names_draft).and_then(|cache| cache.task(&task?));
            known.map_or(draft, |known| known.dap().draft)
        };
        let invalid = |error: dap::InvalidId| {
            Problem::new(draft, ProblemType::InvalidMessage, format!("bad ID: {error}"))
        };
        let value_of = |name| query?.split('&').find_map(|pair| pair.strip_prefix(name));
        if path == "hpke_config" {
            let task = value_of("task_id=").map(str::parse).transpose().map_err(invalid)?;
            return Ok(Self {
                draft: draft_for(task),
                names_draft,
                task,
                resource: Resource::HpkeConfig,
                named_key: None,
            });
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
            INQUIRY_RESOURCE if path == kind => Resource::Inquiries,
            _ => return Err(unknown()),
        };
        let named_key = value_of(collector_key::QUERY).map(String::from);
        Ok(Self { draft: draft_for(task), names_draft, task, resource, named_key })
    }

    /// What `method` does to this resource, or why it is not allowed.
    pub(super) fn action(&self, method: &Method) -> Result<Action, Refusal> {
        use {JobNaming::*, Resource::*};
        let pick = |actions: &[(&str, Action)], allowed| {
            let found = actions.iter().find(|(name, _)| *name == method.as_str());
            found.map(|(_, action)| *action).ok_or(Refusal::Method(allowed))
        };
        let rules = self.draft.rules();
        match (rules.job_naming, self.resource) {
            (_, Reports) => match rules.uploads {
                Uploads::Single => pick(&[("PUT", Action::Upload)], "PUT"),
                Uploads::Bulk => pick(&[("POST", Action::Upload)], "POST"),
            },
            (ByRequester, Collections(Some(id))) => pick(
                &[
                    ("PUT", Action::Collect(Some(id))),
                    ("POST", Action::Poll(id)),
                    ("DELETE", Action::Abandon(id)),
                ],
                "PUT, POST, DELETE",
            ),
            (ByServer, Collections(None)) => pick(&[("POST", Action::Collect(None))], "POST"),
            (ByServer, Collections(Some(id))) => {
                pick(&[("GET", Action::Poll(id)), ("DELETE", Action::Abandon(id))], "GET, DELETE")
            }
            (ByRequester, Jobs(Some(id))) => pick(
                &[
                    ("PUT", Action::Job(Some(id))),
                    ("POST", Action::Continue(id)),
                    ("DELETE", Action::Discard(Some(id))),
                ],
                "PUT, POST, DELETE",
            ),
            (ByServer, Jobs(None)) => pick(&[("POST", Action::Job(None))], "POST"),
            (ByServer, Jobs(Some(id))) => {
                pick(&[("POST", Action::Continue(id)), ("DELETE", Action::Discard(Some(id)))], "POST, DELETE")
            }
            (_, Inquiries) => pick(&[("POST", Action::Inquire)], "POST"),
            (_, Shares(None)) => pick(&[("POST", Action::Share)], "POST"),
            (ByServer, Shares(Some(_))) => pick(&[("DELETE", Action::Discard(None))], "DELETE"),
            _ => Err(Problem::plain(404, "this draft has no such resource").into()),
        }
    }
}

impl Action {
    /// The role that has this action's resource.
    pub(super) fn role(self) -> Role {
        match self {
            Self::Upload | Self::Collect(_) | Self::Poll(_) | Self::Abandon(_) => Role::Leader,
            Self::Job(_) | Self::Continue(_) | Self::Share | Self::Inquire | Self::Discard(_) => Role::Helper,
        }
    }
}

/// The task with this ID, if it is served under `draft`.
pub(super) fn find_task(cache: &MetadataCache, draft: Draft, id: TaskId) -> Result<&Arc<KnownTask>, Problem> {
    let detail = match cache.task(&id) {
        Some(task) if task.dap().draft == draft => return Ok(task),
        Some(task) => format!("this task is served under {}", task.dap().draft.path()),
        None => "there is no such task".into(),
    };
    Err(Problem::new(draft, ProblemType::UnrecognizedTask, detail))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slash_too_many_after_a_published_url_names_the_same_resource() {
        let id = TaskId([7; 32]);
        for (base, draft) in [("/v09/", Draft::V09), ("/v18/", Draft::V18), ("//v09", Draft::V09)] {
            let upload = Route::parse(&format!("{base}/tasks/{id}/reports"), None, None).unwrap();
            assert!((upload.draft, upload.task, upload.resource) == (draft, Some(id), Resource::Reports));
            let keys = Route::parse(&format!("{base}/hpke_config"), None, None).unwrap();
            assert!((keys.draft, keys.resource) == (draft, Resource::HpkeConfig));
        }
    }
}
