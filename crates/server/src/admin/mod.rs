//! The admin endpoint: the server's side of [`admin::api`], and the status page.
//!
//! A request's bearer token is checked before its body is read. A change is made only under a token that
//! control confirms. Reading falls back on the cached metadata, so that `status` works in an outage.

mod access;
mod audit;
mod backups;
mod body;
mod change;
mod check;
mod deletion;
mod inspect;
mod jobs;
mod keys;
mod members;
mod needs;
mod partners;
mod refetch;
mod releases;
mod requests;
mod restores;
mod status_page;
mod task_checks;
mod tasks;
mod traffic;
mod turns;
mod usage;

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use admin::{
    api::{self, Call},
    backup,
};
use aggregator::{MetadataCache, Node, TransientError, token_hash};
use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, header};
use state::{
    GroupId,
    control::{AdminCall, AdminRevision, Bearer, Declined, TokenHash},
};
use tokio::time::{Instant, timeout};

use self::body::{CallBody, answer, answer_each};
use crate::http::{HungUp, RequestBody};
use crate::{config::Config, http::dap::bearer_token};

const NOT_AN_ADMIN: &str = "the token is not one of this cluster's admin tokens";
/// How long a call may take. It is shorter than the client's wait, so that the client hears why it failed.
const CALL_TIMEOUT: Duration = Duration::from_secs(7);
/// How long a call waits for control's metadata before it falls back on the cache.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// How long after its arrival a call that waits for its turn is told to ask again.
const TURN_PATIENCE: Duration = Duration::from_secs(5);
/// How long a call waits for the lanes to hear of its change.
const LANES_PATIENCE: Duration = Duration::from_secs(2);

/// The admin endpoint of one node.
pub(crate) struct AdminEndpoint {
    node: Arc<Node>,
    host: multiraft::Host,
    probe: Arc<crate::probe::Probe>,
    /// The hash of this node's [reset token](Config::reset_token).
    reset_token: TokenHash,
    keys_share_data_device: bool,
    /// See [`api::Health::crashed_before`].
    crashed_before: Option<dap::Time>,
    samples: Arc<traffic::Samples>,
    started: Instant,
    held_snapshot: backups::HeldSnapshot,
    turns: turns::Turns,
}

/// The context of one call. Each handler is a method of it.
struct Session<'a> {
    endpoint: &'a AdminEndpoint,
    node: &'a Arc<Node>,
    cache: Arc<MetadataCache>,
    /// Whether `cache` was read from control for this call.
    is_fresh: bool,
    /// The hash of the caller's bearer token.
    token: TokenHash,
    /// The call, if it names a revision.
    call: Option<AdminCall>,
    /// Whether control has applied any of its commands.
    has_changed: AtomicBool,
}

/// A failed call: its HTTP status, and the reason for the operator.
struct ApiError(StatusCode, String);

type Outcome<T> = Result<T, ApiError>;

impl AdminEndpoint {
    /// Reads what calls need from the node's files, so that none waits for a disk, and starts to sample traffic.
    pub(crate) fn start(
        node: Arc<Node>,
        host: multiraft::Host,
        probe: Arc<crate::probe::Probe>,
        config: &Config,
        crashed_before: Option<dap::Time>,
    ) -> anyhow::Result<Self> {
        let reset_token = token_hash(config.reset_token()?.expose());
        let keys_share_data_device = config.keys_share_data_device()?;
        let copy = config.made_mark_dir()?.join("traffic.json");
        let samples = Arc::new(traffic::restore(&copy));
        node.spawn(traffic::keep_sampling(node.clone(), host.clone(), samples.clone(), copy.into()));
        Ok(Self {
            node,
            host,
            probe,
            reset_token,
            keys_share_data_device,
            crashed_before,
            samples,
            started: Instant::now(),
            held_snapshot: Default::default(),
            turns: Default::default(),
        })
    }

    /// Answers one request to the node's admin address.
    pub(crate) async fn handle(&self, request: Request<RequestBody>) -> Response<Bytes> {
        if request.method() == Method::GET
            && let Some(file) = status_page::file(request.uri().path())
        {
            return file;
        }
        let token = bearer_token(request.headers()).map(token_hash);
        let (named, arrived) = (call_of(request.headers()).map(|call| call.revision), Instant::now());
        let waited = number_in(request.headers(), api::WAITED_HEADER).map(Duration::from_millis);
        let turn = token.zip(named).and_then(|(token, named)| self.turns.claim(token, named));
        let outcome = timeout(CALL_TIMEOUT, self.serve(request)).await;
        drop(turn);
        let response = Response::builder()
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::CACHE_CONTROL, "no-store");
        let response = match outcome
            .unwrap_or_else(|_| Err(ApiError::unavailable("the cluster did not answer in time")))
        {
            Ok(body) => response.body(body),
            Err(ApiError(StatusCode::UNAUTHORIZED, error)) => {
                let response =
                    response.status(StatusCode::UNAUTHORIZED).header(header::WWW_AUTHENTICATE, "Bearer");
                response.body(json(&api::Failure { error, revision: None, ahead: None }))
            }
            Err(ApiError(status @ StatusCode::PRECONDITION_FAILED, error)) if let Some(token) = token => {
                let since = waited.and_then(|waited| arrived.checked_sub(waited)).unwrap_or(arrived);
                let (revision, ahead) = match self.turns.wait(token, since, arrived + TURN_PATIENCE).await {
                    Ok(turn) => {
                        let latest = timeout(REFRESH_TIMEOUT, self.node.admin_revision(Some(token))).await;
                        (latest.ok().and_then(Result::ok).inspect(|&latest| turn.give(latest)), None)
                    }
                    Err(ahead) => (named, Some(ahead)),
                };
                let status = revision.map_or(StatusCode::SERVICE_UNAVAILABLE, |_| status);
                response.status(status).body(json(&api::Failure { error, revision, ahead }))
            }
            Err(ApiError(status, error)) => {
                response.status(status).body(json(&api::Failure { error, revision: None, ahead: None }))
            }
        };
        response.expect("the headers are constants")
    }

    /// What a node that has no metadata tells any caller.
    fn why_out_of_touch(&self) -> String {
        let control = self.host.replicas().into_iter().find(|replica| replica.group.0 == GroupId::CONTROL.0);
        match control {
            Some(multiraft::ReplicaStatus { halted: Some(cause), .. }) => {
                format!("the node's replica of control has halted: {cause}")
            }
            // No token can be checked yet, so the nodes are given by their numbers alone.
            Some(replica) if !replica.waits_for.is_empty() => {
                let silent = Vec::from_iter(replica.waits_for.iter().map(|node| format!("node {node}")));
                format!(
                    "node {} is waiting: {}",
                    self.node.id.0,
                    admin::status::waiting_for(&silent.join(" and "))
                )
            }
            _ => api::OUT_OF_TOUCH.into(),
        }
    }

    /// Authenticates a call, and routes it by its name. A caller without a token cannot tell which names exist.
    async fn serve(&self, request: Request<RequestBody>) -> Outcome<Bytes> {
        let (head, body) = request.into_parts();
        let bearer = bearer_token(&head.headers)
            .ok_or_else(|| ApiError::unauthorized("the request has no bearer token"))?;
        let token = token_hash(bearer);
        let name =
            head.uri.path().strip_prefix(api::PREFIX).filter(|_| head.method == Method::POST).unwrap_or("");
        let mut session = Session::open(self, token, call_of(&head.headers)).await?;
        // An older command would make its change, and then fail to read its outcome.
        if number_in(&head.headers, api::FORMAT_HEADER) < Some(u8::from(session.cache.metadata.format).into())
        {
            session.call = None;
        }
        let body = CallBody::new(body);
        if name == api::Join::NAME {
            session.check_invitation().await?;
            return answer(body.audited(&session), |call| session.join(call)).await;
        }
        if name == api::ResetAdmin::NAME {
            if token != self.reset_token {
                return Err(ApiError::unauthorized("the token does not come from this node's keys"));
            }
            return answer(body.audited(&session), |call| session.reset_admin(call)).await;
        }
        if let Some(grant) = session.grant() {
            access::check(grant, name)?;
        } else if !self.node.accepts_token(&session.cache, Bearer::Admin, token)? {
            session.require_fresh()?;
            return Err(ApiError::unauthorized(NOT_AN_ADMIN));
        }
        match name {
            api::Describe::NAME => answer(body, |call| session.describe(call)).await,
            api::ReadHealth::NAME => answer(body, |call| session.health(call)).await,
            api::ReadBacklog::NAME => answer(body, |call| session.backlog(call)).await,
            api::ReadRecent::NAME => answer(body, |call| session.recent(call)).await,
            admin::status::ReadOverview::NAME => answer(body, |call| session.overview(call, bearer)).await,
            api::Ledger::NAME => answer_each(body, |call| session.ledger(call)).await,
            api::CheckTask::NAME => answer(body, |call| session.check(call)).await,
            api::ListJobs::NAME => answer_each(body, |call| session.jobs(call)).await,
            api::ListRequests::NAME => answer_each(body, |call| session.requests(call)).await,
            api::ListPartners::NAME => answer(body, |call| session.partners(call)).await,
            api::ListPartnerTasks::NAME => answer(body, |call| session.partner_tasks(call)).await,
            api::JudgeTasks::NAME => {
                answer(body, |api::JudgeTasks(call)| session.launch_tasks(call, true)).await
            }
            api::JudgeDeletion::NAME => answer_each(body, |call| session.judge_deletion(call)).await,
            api::JudgeWithdrawal::NAME => answer_each(body, |call| session.judge_withdrawal(call)).await,
            api::ReadUsage::NAME => answer(body, |call| session.usage(call)).await,
            api::ListReleases::NAME => answer(body, |call| session.releases(call)).await,
            api::ReadAudit::NAME => answer(body, |call| session.audit(call)).await,
            api::ListTokens::NAME => answer(body, |call| session.tokens(call)).await,
            backup::ReadPiece::NAME => answer(body, |call| session.backup_piece(call)).await,
            backup::ReadResults::NAME => answer(body, |call| session.backup_results(call)).await,
            backup::ReadAges::NAME => answer(body, |call| session.backup_ages(call)).await,
            api::FindToken::NAME => answer(body, |call| session.find_token(call)).await,
            _ if head.extensions.get::<HungUp>().is_some() => Err(ApiError::unavailable(HungUp::REFUSAL)),
            api::RevokeToken::NAME => answer(body.audited(&session), |call| session.revoke_token(call)).await,
            _ => session.in_turn(Box::pin(session.change(name, body.audited(&session)))).await,
        }
    }
}

impl<'a> Session<'a> {
    async fn open(endpoint: &'a AdminEndpoint, token: TokenHash, call: Option<AdminCall>) -> Outcome<Self> {
        let node = &endpoint.node;
        let is_known = |it: &MetadataCache| {
            it.metadata.grants.contains_key(&token) || it.metadata.tokens(Bearer::Admin).contains(&token)
        };
        // A command makes hundreds of calls in a row. Only strangers' wait for the pause between two reads of control.
        let is_known = node.cache().is_some_and(|it| is_known(&it));
        let refresh = async { if is_known { node.refresh_at_once().await } else { node.refresh().await } };
        let fresh = timeout(REFRESH_TIMEOUT, refresh).await.ok().and_then(Result::ok);
        let cache = fresh.clone().or_else(|| node.cache());
        let cache = cache.ok_or_else(|| ApiError::unavailable(endpoint.why_out_of_touch()))?;
        Ok(Self { endpoint, node, cache, is_fresh: fresh.is_some(), token, call, has_changed: false.into() })
    }

    /// Routes the calls that change the cluster.
    async fn change(&self, name: &str, body: CallBody<'_>) -> Outcome<Bytes> {
        tracing::info!(call = name, "admin call");
        match name {
            api::Invite::NAME => answer(body, |call| self.invite(call)).await,
            api::AddToken::NAME => answer(body, |call| self.add_token(call)).await,
            api::AddPartner::NAME => answer(body, |call| self.add_partner(call)).await,
            api::ChangePartner::NAME => answer(body, |call| self.change_partner(call)).await,
            api::AbandonPartner::NAME => answer(body, |call| self.abandon_partner(call)).await,
            api::LinkPartner::NAME => answer(body, |call| self.link_partner(call)).await,
            api::LaunchTasks::NAME => answer(body, |call| self.launch_tasks(call, false)).await,
            api::RetireTasks::NAME => answer(body, |call| self.retire_tasks(call)).await,
            api::MoveTask::NAME => answer(body, |call| self.move_task(call)).await,
            api::ImportTask::NAME => answer(body, |call| self.import_task(call)).await,
            api::AddTask::NAME => answer(body, |call| self.add_task(call)).await,
            api::StartTask::NAME => answer_each(body, |call| self.start_task(call)).await,
            api::HandOverTask::NAME => answer(body, |call| self.hand_over_task(call)).await,
            api::DrainMembers::NAME => answer(body, |call| self.drain(call)).await,
            api::RemoveMember::NAME => answer(body, |call| self.remove(call)).await,
            api::PauseTask::NAME => answer_each(body, |call| self.pause_task(call)).await,
            api::WithdrawTask::NAME => answer_each(body, |call| self.withdraw_task(call)).await,
            api::DeleteTask::NAME => answer_each(body, |call| self.delete_task(call)).await,
            api::KeepResults::NAME => answer_each(body, |call| self.keep_results(call)).await,
            api::RepairTask::NAME => answer(body, |call| self.repair_task(call)).await,
            api::LinkTask::NAME => answer(body, |call| self.link_task(call)).await,
            api::EndTask::NAME => answer_each(body, |call| self.end_task(call)).await,
            api::HalveJob::NAME => answer(body, |call| self.halve(call)).await,
            api::SettleJob::NAME => answer(body, |call| self.settle(call)).await,
            api::RefetchShare::NAME => answer(body, |call| self.refetch(call)).await,
            api::CancelRequests::NAME => answer_each(body, |call| self.cancel_requests(call)).await,
            api::RecoverTasks::NAME => answer_each(body, |call| self.recover_tasks(call)).await,
            backup::Begin::NAME => answer(body, |call| self.begin_backup(call)).await,
            backup::End::NAME => answer(body, |call| self.end_backup(call)).await,
            api::RotateKey::NAME => answer(body, |call| self.rotate_key(call)).await,
            api::CloseKey::NAME => answer(body, |call| self.close_key(call)).await,
            api::ReopenKey::NAME => answer(body, |call| self.reopen_key(call)).await,
            api::AbandonKeys::NAME => answer(body, |call| self.abandon_keys(call)).await,
            api::ImportKey::NAME => answer(body, |call| self.import_key(dap::KeyKind::X25519, call)).await,
            api::ImportXWingKey::NAME => {
                answer(body, |api::ImportXWingKey(call)| self.import_key(dap::KeyKind::XWing, call)).await
            }
            api::ChooseKeys::NAME => answer(body, |call| self.choose_keys(call)).await,
            api::ChangePolicy::NAME => answer(body, |call| self.change_policy(call)).await,
            api::ChangeLaunchPolicy::NAME => {
                answer(body, async |call: api::ChangeLaunchPolicy| self.propose_as_admin(&call).await).await
            }
            api::DemandNoise::NAME => answer(body, |call| self.demand_noise(call)).await,
            api::ScheduleKeys::NAME => answer(body, |call| self.schedule_keys(call)).await,
            api::RotatePartnerToken::NAME => answer(body, |call| self.rotate_partner_token(call)).await,
            api::KeepTokens::NAME => answer(body, |call: api::KeepTokens| self.keep_tokens(call)).await,
            api::RotateToken::NAME => answer_each(body, |call| self.rotate_token(call)).await,
            _ => {
                Err(ApiError(StatusCode::NOT_FOUND, "this version of splitsum has no such admin call".into()))
            }
        }
    }

    /// Reads control's metadata afresh, and fails unless that still holds the session's token, and no other call has come.
    async fn confirm_admin(&self) -> Outcome<Arc<MetadataCache>> {
        self.end_earlier_calls().await?;
        let cache = self.node.refresh().await?;
        let is_held = self.node.accepts_token(&cache, Bearer::Admin, self.token)?;
        is_held.then_some(cache).ok_or_else(|| ApiError::unauthorized(NOT_AN_ADMIN))
    }

    fn require_fresh(&self) -> Outcome<()> {
        self.is_fresh.then_some(()).ok_or_else(|| ApiError::unavailable(api::NO_CONTROL))
    }

    fn now(&self) -> Outcome<dap::Time> {
        self.node.now().ok_or_else(|| ApiError::unavailable("the node does not know the cluster's time yet"))
    }
}

fn number_in(headers: &http::HeaderMap, name: &str) -> Option<u64> {
    headers.get(name)?.to_str().ok()?.trim_matches('"').parse().ok()
}

/// A new call, with the revision that a request names.
fn call_of(headers: &http::HeaderMap) -> Option<AdminCall> {
    Some(AdminCall {
        id: rand::random(),
        revision: AdminRevision(number_in(headers, header::IF_MATCH.as_str())?),
    })
}

fn json(value: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(value).expect("replies have only string keys").into()
}

impl ApiError {
    fn invalid(cause: impl std::fmt::Display) -> Self {
        Self(StatusCode::BAD_REQUEST, format!("{cause:#}"))
    }

    fn conflict(cause: impl std::fmt::Display) -> Self {
        Self(StatusCode::CONFLICT, cause.to_string())
    }

    fn unauthorized(cause: &str) -> Self {
        Self(StatusCode::UNAUTHORIZED, cause.into())
    }

    fn unavailable(cause: impl std::fmt::Display) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, cause.to_string())
    }
}

impl From<TransientError> for ApiError {
    fn from(transient: TransientError) -> Self {
        match transient {
            // Waiting does not help until an operator has upgraded the other nodes.
            TransientError::NotRaised(_) => Self(StatusCode::CONFLICT, transient.to_string()),
            _ => Self::unavailable(transient),
        }
    }
}

impl From<Declined> for ApiError {
    fn from(Declined(cause): Declined) -> Self {
        Self(StatusCode::CONFLICT, cause)
    }
}
