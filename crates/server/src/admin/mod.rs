//! The admin endpoint: one operator's own administration, as JSON over HTTPS.
//!
//! A request's bearer token is checked before its body is read. A change is made only under a token
//! that control confirms, while reading falls back on the cached view, so that `status` works in an outage.

mod check;
mod inspect;
mod jobs;
mod keys;
mod members;
mod repair;
mod status_page;
mod tasks;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, header};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Incoming;
use state::{
    Command, GroupId,
    control::{AsAdmin, Declined, TokenHash},
};
use tokio::time::timeout;

use crate::config::Config;
use crate::http::dap::bearer_token;
use admin::api::{self, Call};
use aggregator::{MetadataCache, Node, TransientError, token_hash};

const NOT_AN_ADMIN: &str = "the token is not one of this cluster's admin tokens";
const MAX_BODY_BYTES: usize = 1 << 20;
/// Shorter than the client's wait, so that it hears why.
const CALL_TIMEOUT: Duration = Duration::from_secs(7);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

/// What the endpoint needs from the node's own files. It is read once, so that no call waits for a disk.
#[derive(Clone, Copy)]
pub struct NodeFacts {
    /// The hash of this node's [reset token](Config::reset_token).
    reset: TokenHash,
    keys_share_data_device: bool,
}

impl NodeFacts {
    /// Reads them from the folders that `config` names.
    pub fn read(config: &Config) -> anyhow::Result<Self> {
        let reset = token_hash(config.reset_token()?.expose());
        Ok(Self { reset, keys_share_data_device: config.keys_share_data_device()? })
    }
}

/// What a call is served with.
struct Session<'a> {
    node: &'a Arc<Node>,
    host: &'a multiraft::Host,
    cache: Arc<MetadataCache>,
    /// Whether `cache` was read from control for this call.
    fresh: bool,
    token: TokenHash,
}

struct Refusal(StatusCode, String);

type Outcome<T> = Result<T, Refusal>;

/// Answers one request to the node's admin address.
pub async fn handle(
    node: &Arc<Node>,
    host: &multiraft::Host,
    facts: NodeFacts,
    request: Request<Incoming>,
) -> Response<Bytes> {
    if request.method() == Method::GET
        && let Some(file) = status_page::file(request.uri().path())
    {
        return file;
    }
    let outcome = timeout(CALL_TIMEOUT, serve(node, host, facts, request)).await;
    let response = Response::builder()
        .header(header::CONTENT_TYPE, "application/json")
        .header(header::CACHE_CONTROL, "no-store");
    let response = match outcome.unwrap_or_else(|_| Err(Refusal::later("the cluster did not answer in time")))
    {
        Ok(body) => response.body(body),
        Err(Refusal(StatusCode::UNAUTHORIZED, error)) => {
            let response =
                response.status(StatusCode::UNAUTHORIZED).header(header::WWW_AUTHENTICATE, "Bearer");
            response.body(json(&api::Failure { error }))
        }
        Err(Refusal(status, error)) => response.status(status).body(json(&api::Failure { error })),
    };
    response.expect("the headers are constants")
}

async fn serve(
    node: &Arc<Node>,
    host: &multiraft::Host,
    facts: NodeFacts,
    request: Request<Incoming>,
) -> Outcome<Bytes> {
    let (head, body) = request.into_parts();
    let bearer = bearer_token(&head.headers)
        .ok_or_else(|| Refusal::unauthorized("the request has no bearer token"))?;
    let token = token_hash(bearer);
    let name =
        head.uri.path().strip_prefix(api::PREFIX).filter(|_| head.method == Method::POST).unwrap_or("");
    let session = Session::open(node, host, token).await?;
    if name == api::Join::NAME {
        session.check_invitation().await?;
        return answer(body, |call| session.join(call)).await;
    }
    if name == api::ResetAdmin::NAME {
        if token != facts.reset {
            return Err(Refusal::unauthorized("the token does not come from this node's keys"));
        }
        return answer(body, |call| session.reset_admin(call)).await;
    }
    if !session.cache.metadata.admin_tokens.contains(&token) {
        session.require_fresh()?;
        return Err(Refusal::unauthorized(NOT_AN_ADMIN));
    }
    match name {
        api::Describe::NAME => answer(body, |call| session.describe(call)).await,
        api::ReadHealth::NAME => answer(body, |call| session.health(call, facts)).await,
        api::ReadBacklog::NAME => answer(body, |call| session.backlog(call)).await,
        api::ReadRecent::NAME => answer(body, |call| session.recent(call)).await,
        admin::status::ReadOverview::NAME => answer(body, |call| session.overview(call, bearer)).await,
        api::Ledger::NAME => answer(body, |call| session.ledger(call)).await,
        api::CheckTask::NAME => answer(body, |call| session.check(call)).await,
        api::ListJobs::NAME => answer(body, |call| session.jobs(call)).await,
        _ => session.change(name, body).await,
    }
}

impl<'a> Session<'a> {
    async fn open(node: &'a Arc<Node>, host: &'a multiraft::Host, token: TokenHash) -> Outcome<Self> {
        let fresh = timeout(REFRESH_TIMEOUT, node.refresh()).await.ok().and_then(Result::ok);
        let cache = fresh.clone().or_else(|| node.cache());
        let cache = cache
            .ok_or_else(|| Refusal::later("the node has not yet reached its cluster's control group"))?;
        Ok(Self { node, host, cache, fresh: fresh.is_some(), token })
    }

    async fn change(&self, name: &str, body: Incoming) -> Outcome<Bytes> {
        self.require_fresh()?;
        tracing::info!(call = name, "admin call");
        match name {
            api::Invite::NAME => answer(body, |call| self.invite(call)).await,
            api::AddTask::NAME => answer(body, |call| self.add_task(call)).await,
            api::DrainMembers::NAME => answer(body, |call| self.drain(call)).await,
            api::RemoveMember::NAME => answer(body, |call| self.remove(call)).await,
            api::RepairTask::NAME => answer(body, |call| self.repair_task(call)).await,
            api::LinkTask::NAME => answer(body, |call| self.link_task(call)).await,
            api::EndTask::NAME => answer(body, |call| self.end_task(call)).await,
            api::HalveJob::NAME => answer(body, |call| self.halve(call)).await,
            api::RotateKey::NAME => answer(body, |call| self.rotate_key(call)).await,
            api::CloseKey::NAME => answer(body, |call| self.close_key(call)).await,
            api::ReopenKey::NAME => answer(body, |call| self.reopen_key(call)).await,
            api::ImportKey::NAME => answer(body, |call| self.import_key(call)).await,
            api::ChangePolicy::NAME => answer(body, |call| self.change_policy(call)).await,
            api::ScheduleKeys::NAME => answer(body, |call| self.schedule_keys(call)).await,
            api::RotateToken::NAME => answer(body, |call| self.rotate_token(call)).await,
            _ => {
                Err(Refusal(StatusCode::NOT_FOUND, "this version of splitsum has no such admin call".into()))
            }
        }
    }

    /// Gives control a command, which it applies only if the session's token is still in force.
    async fn order<C: Command>(&self, command: &C) -> Outcome<C::Reply> {
        let order = AsAdmin { token: self.token, command: self.node.encode(command)?.into() };
        let reply = self.node.propose(GroupId::CONTROL, &order).await?;
        C::decode_reply(&reply.ok_or_else(|| Refusal::unauthorized(NOT_AN_ADMIN))?).map_err(Refusal::later)
    }

    fn require_fresh(&self) -> Outcome<()> {
        self.fresh
            .then_some(())
            .ok_or_else(|| Refusal::later("the node cannot reach a majority of the control group"))
    }

    fn now(&self) -> Outcome<dap::Time> {
        self.node.now().ok_or_else(|| Refusal::later("the node does not know the cluster's time yet"))
    }
}

async fn answer<C: Call, F>(body: Incoming, serve: impl FnOnce(C) -> F) -> Outcome<Bytes>
where
    F: Future<Output = Outcome<C::Reply>>,
{
    let body = Limited::new(body, MAX_BODY_BYTES).collect().await.map_err(|error| match error
        .is::<LengthLimitError>()
    {
        true => Refusal(StatusCode::PAYLOAD_TOO_LARGE, "an admin call has at most 1 MB".into()),
        false => Refusal::invalid("the body was cut short"),
    })?;
    let call = serde_json::from_slice(&body.to_bytes())
        .map_err(|error| Refusal::invalid(format!("{}: {error}", C::NAME)))?;
    Ok(json(&serve(call).await?))
}

fn json(value: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(value).expect("replies have only string keys").into()
}

impl Refusal {
    fn invalid(cause: impl std::fmt::Display) -> Self {
        Self(StatusCode::BAD_REQUEST, format!("{cause:#}"))
    }

    fn unauthorized(cause: &str) -> Self {
        Self(StatusCode::UNAUTHORIZED, cause.into())
    }

    fn later(cause: impl std::fmt::Display) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, cause.to_string())
    }
}

impl From<TransientError> for Refusal {
    fn from(transient: TransientError) -> Self {
        match transient {
            // Waiting does not help until an operator has upgraded the other nodes.
            TransientError::NotRaised(_) => Self(StatusCode::CONFLICT, transient.to_string()),
            _ => Self::later(transient),
        }
    }
}

impl From<Declined> for Refusal {
    fn from(Declined(cause): Declined) -> Self {
        Self(StatusCode::CONFLICT, cause)
    }
}
