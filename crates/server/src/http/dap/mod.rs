//! DAP over HTTP: turns requests into calls to the node's Leader or Helper, and their outcomes into replies.
//!
//! A request's resource and task are found, and its credential is checked, before any of its body is read. Nothing
//! here touches a socket, so the simulator serves its requests with the same [`DapEndpoint`].

mod batch;
mod body;
mod collection;
mod gateway;
pub(crate) mod min_rate;
mod partner;
mod reply;
mod route;
mod taskprov;
mod upload;

use std::sync::Arc;

use aggregator::{
    KnownTask, MetadataCache, Node, RequestError,
    helper::{AggregationJobs, Helper, JobBody, JobReader},
    leader::{Leader, Uploads},
    token_hash,
    wire::{
        lost_keys::token_to_ask,
        status::split_token,
        test_job::{self, SPANS_HEADER, TEST_HEADER, TIME_HEADER},
        vouching::{self, Digest, Inquiry, RECEIPT_HEADER},
    },
};
use bytes::Bytes;
use dap::{JobId, JobNaming, Media, Problem, ProblemType, Role, TaskId, Time};
use http::{
    HeaderMap, HeaderValue, Method, Request, StatusCode, Uri,
    header::{
        ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_EXPOSE_HEADERS,
        ACCESS_CONTROL_MAX_AGE, AUTHORIZATION, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_TYPE, ORIGIN,
    },
};
use state::control::{BatchError, Bearer, Key, TokenHash};
use transport::{
    oblivious::GATEWAY_PATH,
    probe::{Probe, Uncounted},
    receipt::{PROMISE_HEADER, Receipt},
};

use super::HungUp;

pub(crate) use self::{
    batch::{BATCHED_BYTES, UploadBatch, UploadHead},
    body::{BodyError, Content, SMALL_BYTES},
    reply::{Refusal, Reply, allow_any_page, empty},
    upload::may_be_upload,
};
use self::{
    body::{BodyBudget, BodyPermit, Sender},
    reply::{conclude, located, message, refuse},
    route::{Action, Resource, Route, find_task},
};

/// Requests about a batch are a few dozen bytes, and extensions could add this much.
const SMALL_BODY_BYTES: usize = 128 << 10;
/// How much of an unknown encoding's name a refusal repeats.
const MAX_ENCODING_BYTES: usize = 40;
/// The `Cache-Control` of published keys.
const KEYS_LIFETIME: HeaderValue = {
    assert!(Key::CACHE_SECS == 86_400);
    HeaderValue::from_static("max-age=86400")
};

/// Answers the requests to a node's DAP address.
pub struct DapEndpoint {
    /// The node that does the work.
    pub node: Arc<Node>,
    bodies: BodyBudget,
    /// A Helper's requests under way. A connection that waits for a reply is never evicted, so each partner has only so many.
    under_way: Option<aggregator::Shares<state::control::PartnerKey>>,
    /// Answers the requests that the gateway has decrypted. Its memory is its own, since each of those requests already
    /// holds some of this endpoint's, and they would otherwise wait for each other.
    behind_gateway: Option<Box<Self>>,
}

/// An authorized request to one of a task's resources, whose body has not been read.
struct TaskRequest<'a, B> {
    task: &'a Arc<KnownTask>,
    headers: &'a HeaderMap,
    body: B,
}

impl<B> TaskRequest<'_, B> {
    /// Refuses a body that is not said to be of the type `media`, or is compressed.
    fn check_type(&self, media: Media) -> Result<(), Refusal> {
        let draft = self.task.dap().draft;
        if !self.headers.get(CONTENT_TYPE).is_some_and(|name| media.matches(draft, name.as_bytes())) {
            let detail = format!("the content type must be {}", media.name(draft));
            return Err(Problem::new(draft, ProblemType::InvalidMessage, detail).with_status(415).into());
        }
        check_encoding(self.headers)
    }
}

impl DapEndpoint {
    /// An endpoint whose request bodies share the memory that the node's settings allow them.
    pub fn new(node: Arc<Node>) -> Self {
        let bodies = || BodyBudget::megabytes(node.settings.requests_memory_mb);
        let target = Self { node: node.clone(), bodies: bodies(), under_way: None, behind_gateway: None };
        Self { bodies: bodies(), under_way: None, behind_gateway: Some(target.into()), node }
    }

    /// Answers one request.
    pub async fn handle<B>(&self, request: Request<B>) -> http::Response<Bytes>
    where
        B: Content,
    {
        match &self.behind_gateway {
            Some(target) if request.uri().path() == GATEWAY_PATH => {
                gateway::handle(self, target, request).await
            }
            _ => self.handle_dap(request).await,
        }
    }

    async fn handle_dap<B: Content>(&self, request: Request<B>) -> Reply {
        let (head, body) = request.into_parts();
        if let Some(agreement) = aggregator::wire::agreement::named_by(head.uri.path()) {
            return conclude(
                &self.node,
                Box::pin(self.serve_partner(agreement, &head, body)).await,
                None,
                false,
            );
        }
        let route = match self.route(&head.uri).await {
            Ok(route) => route,
            Err(later @ Refusal::Later(_)) => return conclude(&self.node, Err(later), None, true),
            Err(refusal) => return refusal.into_reply(None),
        };
        let is_public = matches!(route.resource, Resource::HpkeConfig | Resource::Reports);
        let outcome = match (&head.method, route.task) {
            (&Method::OPTIONS, _) if is_public => Ok(preflight()),
            // It would count as a sign that its collector still waits.
            (method, _)
                if head.extensions.get::<HungUp>().is_some()
                    && matches!(route.action(method), Ok(Action::Collect(_) | Action::Poll(_))) =>
            {
                Err(aggregator::TransientError::Busy(HungUp::REFUSAL).into())
            }
            (_, Some(id)) if route.resource != Resource::HpkeConfig => {
                self.serve_task(&route, id, &head, body).await
            }
            (&Method::GET | &Method::HEAD, task) => {
                let query = head.uri.query().unwrap_or_default();
                match (task, Probe::in_query(query), Uncounted::in_query(query)) {
                    (Some(id), Some(probe), _) => {
                        Box::pin(upload::answer_probe(&self.node, route.draft, id, probe)).await
                    }
                    (Some(id), _, Some(asked)) => {
                        Box::pin(upload::answer_uncounted(&self.node, route.draft, id, asked)).await
                    }
                    _ => hpke_config(&self.node, &route).await,
                }
            }
            _ => Err(Refusal::Method("GET, HEAD")),
        };
        if let Err(refusal) = &outcome {
            Box::pin(upload::count_unread(&self.node, &route, &head.method, refusal)).await;
        }
        // Any page may upload. Keys are cached, so their replies must not depend on who asked.
        let is_for_any_page =
            route.resource == Resource::HpkeConfig || (is_public && head.headers.contains_key(ORIGIN));
        let mut reply = conclude(&self.node, outcome, route.task, is_for_any_page);
        // A poll is a GET under DAP-18, and a cache may store it although it had a token.
        if !is_public {
            reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        }
        reply
    }

    /// What `url` names. If only its task can tell the draft, the cache must know whether there is such a task.
    async fn route(&self, url: &Uri) -> Result<Route, Refusal> {
        let route = Route::of(url, self.node.cache().as_deref())?;
        let Some(id) = route.task.filter(|_| !route.names_draft) else { return Ok(route) };
        let cache = Box::pin(self.node.cache_with(|cache| cache.task(&id).is_some())).await?;
        Ok(Route::of(url, Some(&cache))?)
    }

    async fn serve_task<B: Content>(
        &self,
        route: &Route,
        id: TaskId,
        head: &http::request::Parts,
        body: B,
    ) -> Result<Reply, Refusal> {
        let (method, headers) = (&head.method, &head.headers);
        let action = route.action(method).or_else(|refusal| {
            // If the URL names no draft, only the task can say which methods it takes.
            if let Some(cache) = self.node.cache().filter(|_| !route.names_draft) {
                find_task(&cache, route.draft, id)?;
            }
            Err(refusal)
        })?;
        let is_allowed = |cache: &MetadataCache, task: &KnownTask| match (action, token(headers)) {
            (Action::Upload, _) => Ok(true),
            (_, Some(token)) => {
                let accepts =
                    |token| self.node.accepts_token(cache, Bearer::Task(task.key), token_hash(token));
                match split_token(token).filter(|_| action.role() == Role::Helper) {
                    Some((agreed, _)) if accepts(agreed)? => Ok(true),
                    _ => accepts(token),
                }
            }
            (_, None) => Ok(false),
        };
        let suffices = |cache: &MetadataCache| {
            cache.task(&id).is_some_and(|task| matches!(is_allowed(cache, task), Ok(true)))
        };
        let mut cache = self.node.cache_admitting(suffices).await?;
        if let (Action::Job(_) | Action::Share, Some(helper)) = (action, self.node.helper())
            && headers.contains_key(dap::taskprov::HEADER)
            && cache.task(&id).is_none()
        {
            Box::pin(self.provision(helper, &cache, id, headers)).await?;
            cache = self.node.cache_with(suffices).await?;
        }
        let task = find_task(&cache, route.draft, id)?;
        if cache.role() != action.role() {
            let detail = format!("this is a {}, which has no such resource", cache.role());
            return Err(Problem::plain(404, detail).into());
        }
        let asks_for_keys = matches!(action, Action::Inquire)
            && token(headers).map(token_hash) == Some(token_hash(token_to_ask(&task.settings).as_bytes()));
        if !asks_for_keys && !is_allowed(&cache, task)? {
            let detail = match token(headers).is_some_and(|it| cache.metadata.is_suspended(token_hash(it))) {
                true => {
                    "this aggregator has been restored from a backup, which has suspended the token: ask its operator"
                }
                false => "the token is missing or wrong",
            };
            let problem = Problem::new(route.draft, ProblemType::UnauthorizedRequest, detail);
            return Err(problem.with_status(401).into());
        }
        let _place = (action.role() == Role::Helper).then(|| self.place_for(task.owner_key)).transpose()?;
        let request = TaskRequest { task, headers, body };
        let leader = || self.node.leader().expect("the node has the action's role");
        let helper = || self.node.helper().expect("the node has the action's role");
        let refusal = |error| Refusal::of(route.draft, error);
        // The rare actions are boxed, so that an upload's future stays small.
        match action {
            Action::Upload => {
                let is_small =
                    request.body.size_hint().exact().is_some_and(|len| len <= BATCHED_BYTES as u64);
                leader().uploads.check_room(&cache, is_small)?;
                self.upload(&leader().uploads, request).await
            }
            Action::Collect(job) => Box::pin(self.create_collection_job(leader(), job, request)).await,
            Action::Poll(job) => {
                let state = Box::pin(leader().collection_jobs.poll(
                    task,
                    job,
                    transport::long_poll::is_wanted(headers),
                ))
                .await
                .map_err(refusal)?;
                Ok(collection::answer(task, state, headers))
            }
            Action::Abandon(job) => {
                Box::pin(leader().collection_jobs.delete(task, job)).await?;
                Ok(empty(StatusCode::NO_CONTENT))
            }
            Action::Job(job) => Box::pin(self.initialize_job(helper(), job, request)).await,
            Action::Continue(job) => {
                let Err(error) = Box::pin(helper().aggregation_jobs.continue_job(task, job)).await;
                Err(refusal(error))
            }
            Action::Share => {
                Box::pin(self.aggregate_share(helper(), route.named_key.as_deref(), request)).await
            }
            Action::Inquire if asks_for_keys => Box::pin(self.name_lost_keys(helper(), request)).await,
            Action::Inquire => Box::pin(self.answer_inquiry(helper(), request)).await,
            Action::Discard(Some(job)) => {
                Box::pin(helper().aggregation_jobs.delete_job(task, job)).await?;
                Ok(empty(StatusCode::NO_CONTENT))
            }
            Action::Discard(None) => Ok(empty(StatusCode::NO_CONTENT)),
        }
    }

    /// An error means that the body held no reports to count. The Leader has counted any other refusal.
    async fn upload<B: Content>(
        &self,
        uploads: &Uploads,
        request: TaskRequest<'_, B>,
    ) -> Result<Reply, Refusal> {
        let task = request.task;
        let declared = request.body.size_hint().exact();
        let credit = uploads.await_credit(task, declared.unwrap_or(0)).await?;
        let reading =
            std::pin::pin!(self.read(request, Media::Upload, Uploads::max_body_bytes(task), Sender::Anyone));
        let (outcome, credit) = credit.hold_during(reading).await;
        let (body, _memory) = outcome?;
        match credit.filter(|_| declared.is_some()) {
            Some(credit) => credit.spend(),
            None => uploads.await_credit(task, body.len() as u64).await?.spend(),
        }
        let receipt = Receipt::of(&body);
        let outcome = uploads.upload(task, body).await?;
        if let Some(follow_up) = upload::follow_up(uploads, &outcome) {
            follow_up.await;
        }
        let answer = upload::answer(task.dap().draft, task.dap().rules(), outcome, receipt);
        Ok(answer.unwrap_or_else(|refusal| refuse(&self.node, refusal, Some(task.dap().id))))
    }

    async fn create_collection_job<B: Content>(
        &self,
        leader: &Leader,
        id: Option<JobId>,
        request: TaskRequest<'_, B>,
    ) -> Result<Reply, Refusal> {
        let (task, headers) = (request.task, request.headers);
        let may_hold = transport::long_poll::is_wanted(headers);
        let refusal = |error| Refusal::of(task.dap().draft, error);
        let (body, _memory) = self
            .read(request, Media::CollectionRequest, SMALL_BODY_BYTES, Sender::Authorized(task.owner_key))
            .await?;
        if let Some(id) = id {
            let state =
                leader.collection_jobs.create_named(task, id, &body, may_hold).await.map_err(refusal)?;
            return Ok(
                state.map_or(empty(StatusCode::CREATED), |state| collection::answer(task, state, headers))
            );
        }
        let (id, state) = leader.collection_jobs.create(task, &body, may_hold).await.map_err(refusal)?;
        let reply = collection::answer(task, state, headers);
        let Some(id) = id else { return Ok(reply) };
        Ok(located(reply, task.dap(), Role::Leader, format!("collection_jobs/{id}")))
    }

    async fn initialize_job<B: Content>(
        &self,
        helper: &Helper,
        id: Option<JobId>,
        request: TaskRequest<'_, B>,
    ) -> Result<Reply, Refusal> {
        let (task, headers) = (request.task, request.headers);
        let is_test = request.headers.contains_key(TEST_HEADER);
        let leader_time = test_job::leader_time(request.headers);
        if task.standing.is_open_to_repair() && test_job::is_hopeless(&task.settings, request.headers) {
            return Err(Problem::plain(409, "this Helper holds the task with other parameters").into());
        }
        let refusal = |error| Refusal::of(task.dap().draft, error);
        let created =
            |body: Vec<u8>| message(StatusCode::CREATED, task.dap().draft, Media::JobResponse, body);
        let (body, _memory) = self.read_job(request, is_test).await?;
        let digest = body.digest;
        if Inquiry::is_genuine(&task.settings, &body.bytes) {
            return inquiry_reply(helper, task, headers, &body.bytes, digest).await;
        }
        if is_test {
            let mut reply = created(AggregationJobs::answer_test(task, &body.bytes).map_err(refusal)?);
            let cache = self.node.cache_with(|_| true).await?;
            let key = find_task(&cache, task.dap().draft, task.dap().id)?.key;
            reply.headers_mut().extend(test_job::reply_headers(&cache.metadata, key, agreed_token(headers)));
            return Ok(self.with_receipt(task, digest, self.with_cluster_time(reply, leader_time)));
        }
        let (leader, token) = (named_leader(headers), agreed_token(headers));
        helper.check_generations(task, headers, leader, token).await?;
        let task = &helper.task_for(task, leader, token).await?;
        let response = helper.aggregation_jobs.initialize(task, id, body).await.map_err(refusal)?;
        let mut reply = self.with_cluster_time(created(response.body), leader_time);
        if let Some(time) = response.not_started_before {
            reply.headers_mut().insert(test_job::NOT_STARTED_HEADER, time.0.into());
        }
        let reply = self.with_receipt(task, digest, reply);
        Ok(match id {
            Some(_) => reply,
            // The draft asks for the step only with a deferred answer, but Janus's Leader abandons any job without it.
            None => {
                located(reply, task.dap(), Role::Helper, format!("aggregation_jobs/{}?step=0", response.id))
            }
        })
    }

    async fn name_lost_keys<B: Content>(
        &self,
        helper: &Helper,
        request: TaskRequest<'_, B>,
    ) -> Result<Reply, Refusal> {
        let (task, draft) = (request.task, request.task.dap().draft);
        let (body, digest, _memory) =
            self.read_from_leader(request, Media::JobRequest, SMALL_BODY_BYTES).await?;
        let answer =
            helper.name_lost_keys(task, &body, digest).await.map_err(|error| Refusal::of(draft, error))?;
        Ok(message(StatusCode::OK, draft, Media::JobResponse, answer))
    }

    async fn aggregate_share<B: Content>(
        &self,
        helper: &Helper,
        named_key: Option<&str>,
        request: TaskRequest<'_, B>,
    ) -> Result<Reply, Refusal> {
        let task = request.task;
        let draft = task.dap().draft;
        let (body, digest, _memory) =
            self.read_from_leader(request, Media::ShareRequest, SMALL_BODY_BYTES).await?;
        let restores = &task.handshake.restores;
        let is_lost =
            |bucket| restores.lost.is_some_and(|it| it.contains(bucket)) || restores.past.has_lost(bucket);
        let is_first_bucket_gone = |cause| match cause {
            // A Leader that names the key makes an inquiry next. One of 0.5.0 would ask for ever.
            BatchError::Forgotten if named_key.is_none() => {
                dap::collect::ShareRequest::decode(task.dap(), &body).is_ok_and(|it| is_lost(it.batch.start))
            }
            _ => cause == BatchError::Expired,
        };
        let share = match helper.aggregate_share(task, &body, named_key).await {
            // This never changes, so with a receipt the Leader can tell collectors that it is final.
            Err(error @ RequestError::Batch(cause)) if is_first_bucket_gone(cause) => {
                return Ok(self.with_receipt(
                    task,
                    digest,
                    Refusal::of(draft, error).into_reply(Some(task.dap().id)),
                ));
            }
            outcome => outcome.map_err(|error| Refusal::of(draft, error))?,
        };
        let mut reply = message(StatusCode::OK, draft, Media::Share, share.body.message);
        // A receipt cannot cover the mark. Without one, a splitsum Leader asks again in an inquiry, whose answer has it.
        if !share.body.is_incomplete {
            reply = self.with_receipt(task, digest, reply);
        }
        Ok(match draft.rules().job_naming {
            JobNaming::ByRequester => reply,
            JobNaming::ByServer => {
                located(reply, task.dap(), Role::Helper, format!("aggregate_shares/{}", share.id))
            }
        })
    }

    /// An inquiry and its reply have the media types of a job's, which any proxy before a Helper lets through.
    async fn answer_inquiry<B: Content>(
        &self,
        helper: &Helper,
        request: TaskRequest<'_, B>,
    ) -> Result<Reply, Refusal> {
        let (task, headers) = (request.task, request.headers);
        let (body, digest, _memory) =
            self.read_from_leader(request, Media::JobRequest, AggregationJobs::MAX_BODY_BYTES).await?;
        inquiry_reply(helper, task, headers, &body, digest).await
    }

    /// Reads the body of a Leader's request, and refuses one that was damaged on its way.
    async fn read_from_leader<B: Content>(
        &self,
        request: TaskRequest<'_, B>,
        media: Media,
        limit: usize,
    ) -> Result<(Bytes, Digest, BodyPermit), Refusal> {
        let headers = request.headers;
        let sender = Sender::Authorized(request.task.owner_key);
        let (body, memory) = self.read(request, media, limit, sender).await?;
        let digest = Digest::of(&body);
        check_digest(digest, headers)?;
        Ok((body, digest, memory))
    }

    /// The same for a job. A test is not trimmed, since it is padded to find out how long a job may be.
    async fn read_job<B: Content>(
        &self,
        request: TaskRequest<'_, B>,
        is_test: bool,
    ) -> Result<(JobBody, BodyPermit), Refusal> {
        request.check_type(Media::JobRequest)?;
        let mut reader = JobReader::new(request.task);
        let (limit, trims) = (AggregationJobs::MAX_BODY_BYTES, (!is_test).then_some(&mut reader));
        let (kept, memory) = body::read_or_trim(
            &self.bodies,
            request.body,
            limit,
            Sender::Authorized(request.task.owner_key),
            trims,
        )
        .await?;
        let body = reader.finish(kept);
        check_digest(body.digest, request.headers)?;
        Ok((body, memory))
    }

    /// Reads a body of up to `limit` bytes, if the request says that it is of the type `media`.
    async fn read<B: Content>(
        &self,
        request: TaskRequest<'_, B>,
        media: Media,
        limit: usize,
        sender: Sender,
    ) -> Result<(Bytes, BodyPermit), Refusal> {
        request.check_type(media)?;
        body::read(&self.bodies, request.body, limit, sender).await
    }

    /// Tells the Leader this cluster's time.
    fn with_cluster_time(&self, mut reply: Reply, leader_time: Option<Time>) -> Reply {
        if let Some(Time(secs)) = self.node.time_for_job(leader_time) {
            reply.headers_mut().insert(TIME_HEADER, secs.into());
        }
        reply
    }

    fn with_receipt(&self, task: &KnownTask, request: Digest, mut reply: Reply) -> Reply {
        let receipt = vouching::receipt(&task.settings, request, &reply);
        reply.headers_mut().insert(RECEIPT_HEADER, receipt);
        reply
    }
}

/// The name that a moved task's Leader adds to its token.
fn named_leader(headers: &HeaderMap) -> Option<state::control::LeaderId> {
    token(headers).and_then(split_token).map(|(_, id)| id)
}

/// A Leader's token, without that name.
fn agreed_token(headers: &HeaderMap) -> Option<TokenHash> {
    token(headers).map(|shown| token_hash(split_token(shown).map_or(shown, |(agreed, _)| agreed)))
}

async fn inquiry_reply(
    helper: &Helper,
    task: &Arc<KnownTask>,
    headers: &HeaderMap,
    body: &[u8],
    digest: Digest,
) -> Result<Reply, Refusal> {
    if let Some(Inquiry::Job(..) | Inquiry::Sift(_) | Inquiry::Compare(_)) = Inquiry::decode(body) {
        helper.check_generations(task, headers, named_leader(headers), agreed_token(headers)).await?;
    }
    let draft = task.dap().draft;
    let answer = helper
        .answer_inquiry(task, agreed_token(headers), body, digest)
        .await
        .map_err(|error| Refusal::of(draft, error))?;
    Ok(message(StatusCode::OK, draft, Media::JobResponse, answer))
}

async fn hpke_config(node: &Node, route: &Route) -> Result<Reply, Refusal> {
    let cache = node.cache_with(|cache| route.task.is_none_or(|id| cache.task(&id).is_some())).await?;
    if let Some(id) = route.task {
        find_task(&cache, route.draft, id)?;
    }
    let mut reply = message(StatusCode::OK, route.draft, Media::HpkeConfigList, cache.configs.clone());
    reply.headers_mut().insert(CACHE_CONTROL, KEYS_LIFETIME);
    if let Some(spans) = cache.spans() {
        reply.headers_mut().insert(SPANS_HEADER, spans.clone());
    }
    if cache.role() == Role::Leader {
        reply.headers_mut().insert(PROMISE_HEADER, HeaderValue::from_static("1"));
        reply.headers_mut().insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static(PROMISE_HEADER));
    }
    Ok(reply)
}

fn check_digest(digest: Digest, headers: &HeaderMap) -> Result<(), Refusal> {
    if digest.is_contradicted_by(headers) {
        return Err(Problem::plain(400, "the body does not match its Content-Digest").into());
    }
    Ok(())
}

/// Refuses a compressed body. DAP's messages are mostly ciphertext, so compression would gain nothing.
fn check_encoding(headers: &HeaderMap) -> Result<(), Refusal> {
    let mut encodings = headers.get_all(CONTENT_ENCODING).iter().map(HeaderValue::as_bytes);
    let Some(name) = encodings.find(|name| !name.is_empty() && !name.eq_ignore_ascii_case(b"identity"))
    else {
        return Ok(());
    };
    let name = name[..name.len().min(MAX_ENCODING_BYTES)].escape_ascii();
    Err(Problem::plain(415, format!("the content encoding {name} is not supported: send the body as it is"))
        .into())
}

/// The token that a request carries, in either of the headers that DAP allows.
pub(crate) fn token(headers: &HeaderMap) -> Option<&[u8]> {
    bearer_token(headers).or_else(|| Some(headers.get("dap-auth-token")?.as_bytes()))
}

/// The token in an `Authorization: Bearer` header.
pub(crate) fn bearer_token(headers: &HeaderMap) -> Option<&[u8]> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.as_bytes().split_at_checked("bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"bearer ").then(|| token.trim_ascii())
}

/// The answer to a CORS preflight request for a public resource.
fn preflight() -> Reply {
    let mut reply = empty(StatusCode::NO_CONTENT);
    for (name, value) in [
        (ACCESS_CONTROL_ALLOW_METHODS, "GET, PUT, POST"),
        // Tracing libraries add headers to a page's requests. The wildcard covers no credential.
        (ACCESS_CONTROL_ALLOW_HEADERS, "content-type, *"),
        (ACCESS_CONTROL_MAX_AGE, "86400"),
    ] {
        reply.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    reply
}
