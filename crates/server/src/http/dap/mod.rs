//! DAP over HTTP: finds the resource and the task, checks the credential, and only then reads the body.

mod body;
mod lone;
pub mod min_rate;
mod refused;
mod reply;
mod route;

use std::sync::Arc;

use bytes::Bytes;
use dap::{Draft, Media, Problem, ProblemType, Role, TaskId};
use http::{
    HeaderMap, HeaderValue, Method, Request, StatusCode,
    header::{
        ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
        ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE,
        ORIGIN,
    },
};
use http_body::Body;
use state::control::Key;

pub(crate) use self::{body::BodyBudget, refused::refuse};
pub use self::{
    body::SMALL_BYTES,
    lone::LoneReport,
    reply::{Refusal, Reply, empty, located, message},
};
use self::{
    body::Sender,
    route::{Action, Resource, Route},
};
use crate::{MetadataCache, Node, cache::KnownTask, helper, leader, test_job::TEST_HEADER, token_hash};

/// Requests about a batch are a few dozen bytes, and extensions could add this much.
const SMALL_BODY_BYTES: usize = 128 << 10;

/// Answers one request to the node's DAP address.
pub async fn handle<B>(node: &Arc<Node>, request: Request<B>) -> Reply
where
    B: Body<Data = Bytes> + Unpin,
{
    let (head, body) = request.into_parts();
    let route = match Route::parse(head.uri.path(), head.uri.query()) {
        Ok(route) => route,
        Err(problem) => return Refusal::Problem(problem).into_reply(None),
    };
    let is_public = matches!(route.resource, Resource::HpkeConfig | Resource::Reports);
    let outcome = match (&head.method, route.task) {
        (&Method::OPTIONS, _) if is_public => Ok(preflight()),
        (method, Some(id)) if route.resource != Resource::HpkeConfig => {
            serve_task(node, &route, id, method, &head.headers, body).await
        }
        (&Method::GET | &Method::HEAD, _) => hpke_config(node, &route).await,
        _ => Err(Refusal::Method("GET, HEAD")),
    };
    if let Err(refusal) = &outcome {
        refused::count_unread(node, &route, &head.method, refusal);
    }
    // Any page may upload. Keys are cached, so their replies must not depend on who asked.
    let is_for_any_page =
        route.resource == Resource::HpkeConfig || (is_public && head.headers.contains_key(ORIGIN));
    conclude(node, outcome, route.task, is_for_any_page)
}

fn conclude(
    node: &Node,
    outcome: Result<Reply, Refusal>,
    task: Option<TaskId>,
    is_for_any_page: bool,
) -> Reply {
    let mut reply = outcome.unwrap_or_else(|refusal| refuse(node, refusal, task));
    if is_for_any_page {
        reply.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        reply.headers_mut().insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("retry-after"));
    }
    reply
}

async fn serve_task<B: Body<Data = Bytes> + Unpin>(
    node: &Arc<Node>,
    route: &Route,
    id: TaskId,
    method: &Method,
    headers: &HeaderMap,
    body: B,
) -> Result<Reply, Refusal> {
    let action = route.action(method)?;
    let is_allowed = |task: &KnownTask| action == Action::Upload || is_authorized(task, headers);
    let cache = node.cache_with(|cache| cache.task(&id).is_some_and(|task| is_allowed(task))).await?;
    let task = find_task(&cache, route.draft, id)?;
    if cache.role() != action.role() {
        return Err(
            Problem::plain(404, format!("this is a {}, which has no such resource", cache.role())).into()
        );
    }
    if !is_allowed(task) {
        let problem =
            Problem::new(route.draft, ProblemType::UnauthorizedRequest, "the token is missing or wrong");
        return Err(problem.with_status(401).into());
    }
    let declared = body.size_hint().exact();
    let read = |media: Media, limit| {
        let named = headers.get(CONTENT_TYPE).is_some_and(|name| media.matches(route.draft, name.as_bytes()));
        async move {
            if !named {
                let detail = format!("the content type must be {}", media.name(route.draft));
                return Err(Problem::new(route.draft, ProblemType::InvalidMessage, detail)
                    .with_status(415)
                    .into());
            }
            let sender = if action == Action::Upload { Sender::Anyone } else { Sender::Authorized };
            body::read(&node.bodies, body, limit, sender).await
        }
    };
    // The rare actions are boxed, so that an upload's future stays small.
    match action {
        Action::Upload => {
            let turn = leader::upload::await_turn(node, task, declared.unwrap_or(0)).await?;
            let reading = std::pin::pin!(read(Media::Upload, leader::upload::max_body_bytes(task)));
            let (outcome, turn) = turn.hold_during(reading).await;
            let (body, _memory) = outcome?;
            match turn.filter(|_| declared.is_some()) {
                Some(turn) => turn.spend(),
                None => leader::upload::await_turn(node, task, body.len() as u64).await?.spend(),
            }
            leader::upload::upload(node, task, body).await
        }
        Action::Collect(job) => {
            let (body, _memory) = read(Media::CollectionRequest, SMALL_BODY_BYTES).await?;
            Box::pin(leader::collect::create(node, task, job, &body)).await
        }
        Action::Poll(job) => Box::pin(leader::collect::poll(node, task, job)).await,
        Action::Abandon(job) => Box::pin(leader::collect::delete(node, task, job)).await,
        Action::Job(job) => {
            let (body, _memory) = read(Media::JobRequest, helper::job::MAX_BODY_BYTES).await?;
            if headers.contains_key(TEST_HEADER) {
                return helper::test::answer(node, task, &body);
            }
            Box::pin(helper::job::run(node, task, job, body)).await
        }
        Action::Continue(job) => {
            Err(Box::pin(helper::job::refuse_to_continue(node, task, job)).await?.into())
        }
        Action::Share => {
            let (body, _memory) = read(Media::ShareRequest, SMALL_BODY_BYTES).await?;
            Box::pin(helper::share::release(node, task, &body)).await
        }
        Action::Discard => Ok(empty(StatusCode::NO_CONTENT)),
    }
}

async fn hpke_config(node: &Node, route: &Route) -> Result<Reply, Refusal> {
    let cache = node.cache_with(|cache| route.task.is_none_or(|id| cache.task(&id).is_some())).await?;
    if let Some(id) = route.task {
        find_task(&cache, route.draft, id)?;
    }
    let mut reply = message(StatusCode::OK, route.draft, Media::HpkeConfigList, cache.configs.clone());
    const { assert!(Key::CACHE_SECS == 86_400) };
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("max-age=86400"));
    Ok(reply)
}

fn find_task(cache: &MetadataCache, draft: Draft, id: TaskId) -> Result<&Arc<KnownTask>, Problem> {
    let detail = match cache.task(&id) {
        Some(task) if task.dap().draft == draft => return Ok(task),
        Some(task) => format!("this task is served under {}", task.dap().draft.path()),
        None => "there is no such task".into(),
    };
    Err(Problem::new(draft, ProblemType::UnrecognizedTask, detail))
}

/// Only hashes are compared, so the time that this takes says nothing about a token.
fn is_authorized(task: &KnownTask, headers: &HeaderMap) -> bool {
    let token = bearer_token(headers).or_else(|| Some(headers.get("dap-auth-token")?.as_bytes()));
    token.is_some_and(|token| task.settings.tokens.contains(&token_hash(token)))
}

pub fn bearer_token(headers: &HeaderMap) -> Option<&[u8]> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.as_bytes().split_at_checked("bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"bearer ").then(|| token.trim_ascii())
}

fn preflight() -> Reply {
    let mut reply = empty(StatusCode::NO_CONTENT);
    for (name, value) in [
        (ACCESS_CONTROL_ALLOW_METHODS, "GET, PUT, POST"),
        (ACCESS_CONTROL_ALLOW_HEADERS, "content-type"),
        (ACCESS_CONTROL_MAX_AGE, "86400"),
    ] {
        reply.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    reply
}

impl Action {
    fn role(self) -> Role {
        match self {
            Self::Upload | Self::Collect(_) | Self::Poll(_) | Self::Abandon(_) => Role::Leader,
            Self::Job(_) | Self::Continue(_) | Self::Share | Self::Discard => Role::Helper,
        }
    }
}
