//! The path from the Leader to the Helper. A script can make it lossy, or make the Helper a foreign one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use aggregator::wire::{
    agreement::{self, ShareAsk},
    bundle::{Answers, BundledJob, JobAnswer},
    test_job::NOT_STARTED_HEADER,
    vouching::{INQUIRY_RESOURCE, Inquiry, RECEIPT_HEADER},
};
use bytes::Bytes;
use client::http::Error;
use dap::{
    Draft, Problem, ProblemType, Reason, ReportId, Time,
    job::{Answer, encode_response},
};
use http::{Method, Request, Response, StatusCode};
use parking_lot::Mutex;
use state::NodeId;
use tokio::sync::oneshot;

use super::{Cluster, History, Liar, Mark, TaskInfo, seams::or_never};

/// A request of the Leader's.
pub struct Sent {
    pub task: Arc<TaskInfo>,
    /// Empty if it asks for a share, or is a test job or an inquiry.
    pub reports: Vec<ReportId>,
    pub request: Request<Bytes>,
}

pub(super) const TEST_HEADER: &str = "splitsum-test";

/// Whether the Leader sends this to test the Helper.
pub fn is_test(request: &Request<Bytes>) -> bool {
    request.headers().contains_key(TEST_HEADER) || is_fence(request)
}

/// Whether this is the junk that the Leader puts under a DAP-09 job's ID. No real job is as short.
pub fn is_fence(request: &Request<Bytes>) -> bool {
    // An empty aggregation parameter, and the query type `fixed_size`.
    let id_bytes = if request.body().starts_with(&[0, 0, 0, 0, 2]) { size_of::<dap::BatchId>() } else { 0 };
    request.method() == Method::PUT && (1..64 + id_bytes).contains(&request.body().len())
}

/// Whether the Leader sends this to ask about a job.
pub fn is_inquiry(request: &Request<Bytes>) -> bool {
    Inquiry::decode(request.body()).is_some()
}

fn refusal(problem: &Problem) -> Response<Bytes> {
    let reply = Response::builder().status(problem.status).header("retry-after", "1");
    reply.body(serde_json::to_vec(problem).unwrap().into()).unwrap()
}

/// What becomes of a request.
pub enum Act {
    Pass,
    Lose,
    LoseReply,
    /// The reply takes this much longer.
    Delay(Duration),
    /// Two more nodes get it too.
    Repeat,
    /// Under DAP-18 the answer comes later, at another location.
    Defer,
    /// The same, but it takes the first time, and the Leader is told to poll after the second.
    DeferFor(Duration, Duration),
    /// The Leader gets 500, and the answer waits under the job's digest, as if an asynchronous Janus had finished it earlier.
    FailAsJanus,
    /// The Helper's nodes never see it.
    Refuse(Problem),
    /// No connection can be made.
    Unreachable,
    /// A proxy closes the connection, and passes nothing on.
    Close,
    /// The Helper gets it, but the Leader gets this in place of the reply.
    Overrule(Problem),
    /// The Leader gets this at once, and the Helper gets the request a second later.
    RefuseEarly(Problem),
    /// Each report gets this verdict, though the Helper's nodes never see it.
    RejectAs(Reason),
    /// Changes the last byte of the request's body.
    Damage,
    /// The same, for a Helper that checks no digest and gives no receipt.
    DamageUnnoticed,
    /// Changes the body of a successful reply.
    Rewrite(Box<dyn FnOnce(Bytes) -> Bytes + Send>),
}

impl Act {
    /// What a Helper does with a job that its quota defers.
    pub fn over_quota() -> Self {
        Self::Refuse(Problem::plain(503, "this partner has used up its quota of reports for now"))
    }
}

type Script = Box<dyn FnMut(&Sent) -> Act + Send>;
type Reply = Result<Response<Bytes>, Error>;

fn broken() -> Error {
    Error::Broken("reset".into())
}

pub struct Wire {
    helper: Arc<Cluster>,
    history: Arc<History>,
    script: Mutex<Option<Script>>,
    /// Whether the script gets test jobs and inquiries too. Otherwise they pass.
    scripts_tests: AtomicBool,
    /// What becomes of each bundle that has no jobs. No script gets those.
    pub empty_bundles: Mutex<Option<fn() -> Act>>,
    /// The Helper knows nothing of splitsum's own headers, and so takes a test job for a real one.
    pub is_foreign: AtomicBool,
    /// The Helper calls every job that holds one of these invalid. That depends on the bytes alone, so never heals.
    pub poison: Mutex<BTreeSet<ReportId>>,
    /// A proxy gives this status to each request for the Helper's keys.
    pub status_of_keys: Mutex<Option<StatusCode>>,
    /// What a path that a foreign Helper lacks gets, if not 404.
    pub status_of_unknown_paths: Mutex<Option<u16>>,
    /// No connection can be made to the link's addresses, for this reason.
    pub link_fails: Mutex<Option<&'static str>>,
    /// The Helper gives its keys only to a request that names a task.
    pub has_keys_by_task: AtomicBool,
    /// This one of the Leader's nodes gets no reply to anything.
    pub cut_off: Mutex<Option<NodeId>>,
    /// But its requests without a body pass, as on a path that drops large packets.
    pub passes_empty_requests: AtomicBool,
    /// A proxy strips the headers of replies whose names begin like this.
    pub strips: Mutex<Option<&'static str>>,
    /// Replies have a `Date`, which is wrong by this many seconds.
    pub date_error_secs: Mutex<Option<i64>>,
    /// A proxy answers this one of the Leader's nodes with this status, whenever the path holds this text.
    pub barred: Mutex<Option<(NodeId, u16, &'static str)>>,
    /// That proxy lets each GET through.
    pub spares_reads: AtomicBool,
    /// A proxy before this one of the Helper's nodes answers everything with this status.
    pub refusing: Mutex<Option<(NodeId, u16)>>,
    /// A proxy strips this header of requests.
    pub strips_from_requests: Mutex<Option<&'static str>>,
    /// A proxy knows only DAP's resources.
    pub hides_inquiries: AtomicBool,
    /// How many requests the Leader has sent, and how many bytes their bodies had.
    pub traffic: [std::sync::atomic::AtomicUsize; 2],
    pub link: super::link::Link,
    /// It answers for its own task, in place of the Helper.
    pub(super) liar: Mutex<Option<Arc<Liar>>>,
    /// The history hears of nothing, since the story judges what comes of it.
    pub is_unrecorded: AtomicBool,
    /// It changes what some partners say, while the history hears of nothing.
    pub forger: Mutex<Option<Arc<super::Forger>>>,
    /// The agreements that the Helper has been seen to hold, by their IDs.
    agreements: Mutex<BTreeMap<Vec<u8>, state::control::Agreement>>,
    /// Deferred answers by their path, once they are ready.
    deferred: Mutex<BTreeMap<String, Option<Reply>>>,
}

impl Wire {
    pub fn new(helper: &Arc<Cluster>, history: &Arc<History>) -> Arc<Self> {
        let (helper, history) = (helper.clone(), history.clone());
        let (script, scripts_tests, is_foreign, poison, liar, deferred) = Default::default();
        let (status_of_keys, strips, cut_off, barred, strips_from_requests, hides_inquiries) =
            Default::default();
        Arc::new(Self {
            helper,
            history,
            script,
            scripts_tests,
            empty_bundles: Default::default(),
            is_foreign,
            poison,
            status_of_keys,
            strips,
            date_error_secs: Default::default(),
            cut_off,
            passes_empty_requests: Default::default(),
            barred,
            status_of_unknown_paths: Default::default(),
            link_fails: Default::default(),
            has_keys_by_task: Default::default(),
            spares_reads: Default::default(),
            refusing: Default::default(),
            strips_from_requests,
            hides_inquiries,
            traffic: Default::default(),
            link: Default::default(),
            agreements: Default::default(),
            is_unrecorded: Default::default(),
            forger: Default::default(),
            liar,
            deferred,
        })
    }

    /// Decides the fate of each real job, and of each request for a share.
    pub fn script(&self, script: impl FnMut(&Sent) -> Act + Send + 'static) {
        *self.script.lock() = Some(Box::new(script));
        self.scripts_tests.store(false, Relaxed);
    }

    /// Like [`Self::script`], for test jobs too, which a proxy cannot tell from the others.
    pub fn proxy(&self, script: impl FnMut(&Sent) -> Act + Send + 'static) {
        self.script(script);
        self.scripts_tests.store(true, Relaxed);
    }

    /// Treats every request alike. The function that it returns counts them.
    pub fn always<F: Fn() -> Act + Send + 'static>(&self, act: F) -> impl Fn() -> u64 + use<F> {
        let sends = Arc::new(Mutex::new(0));
        let counter = sends.clone();
        self.script(move |_| {
            *counter.lock() += 1;
            act()
        });
        move || *sends.lock()
    }

    pub fn heal(&self) {
        *self.script.lock() = None;
    }

    pub(super) async fn send(
        self: &Arc<Self>,
        from: NodeId,
        now: Time,
        mut request: Request<Bytes>,
    ) -> Reply {
        self.traffic[0].fetch_add(1, Relaxed);
        self.traffic[1].fetch_add(request.body().len(), Relaxed);
        let is_spared = request.body().is_empty() && self.passes_empty_requests.load(Relaxed);
        if *self.cut_off.lock() == Some(from) && !is_spared {
            return std::future::pending().await;
        }
        if request.uri().host() == Some("helper") {
            let asks_for_keys = matches!(Inquiry::decode(request.body()), Some(Inquiry::Keys(_)));
            assert!(asks_for_keys, "the Leader uses the addresses that it was given");
            let token = request.headers()[http::header::AUTHORIZATION].as_bytes();
            assert!(!token.ends_with(super::LEADER_TOKEN.as_ref()), "its token goes to no other");
            return Err(Error::Connect("only clients reach this URL".into()));
        }
        if let Some(cause) = *self.link_fails.lock() {
            return Err(Error::Connect(cause.into()));
        }
        let path = request.uri().path();
        let barred = self.barred.lock().filter(|&(node, _, part)| node == from && path.contains(part));
        let barred = barred.filter(|_| !(self.spares_reads.load(Relaxed) && request.method() == Method::GET));
        let is_hidden = self.hides_inquiries.load(Relaxed) && path.ends_with(INQUIRY_RESOURCE);
        if let Some(status) = barred.map(|(_, status, _)| status).or(is_hidden.then_some(404)) {
            super::env::pass(self.helper.env.delay()).await;
            return Ok(refusal(&Problem::plain(status, "no")));
        }
        if let Some(name) = *self.strips_from_requests.lock() {
            request.headers_mut().remove(name);
        }
        let mut reply = self.pass_on(from, now, request).await?;
        if let Some(error) = *self.date_error_secs.lock() {
            let secs = self.helper.time().0.saturating_add_signed(error);
            let date = httpdate::fmt_http_date(std::time::UNIX_EPOCH + Duration::from_secs(secs));
            reply.headers_mut().insert(http::header::DATE, date.parse().unwrap());
        }
        if let Some(prefix) = *self.strips.lock() {
            let names =
                Vec::from_iter(reply.headers().keys().filter(|it| it.as_str().starts_with(prefix)).cloned());
            names.iter().for_each(|name| _ = reply.headers_mut().remove(name));
        }
        Ok(reply)
    }

    async fn pass_on(self: &Arc<Self>, from: NodeId, now: Time, request: Request<Bytes>) -> Reply {
        let env = &self.helper.env;
        if let Some(answer) = self.deferred.lock().get(request.uri().path()) {
            env.mark(Mark::AnswerPolled);
            return answer.clone().unwrap_or_else(|| Ok(Response::default()));
        }
        let host = request.uri().host().and_then(|host| host.strip_prefix("helper-")?.parse().ok());
        let to = NodeId(host.expect("the Leader uses the addresses that it was given"));
        let refusing = self.refusing.lock().filter(|&(node, _)| node == to);
        if let Some((_, status)) = refusing {
            super::env::pass(env.delay()).await;
            let page = Response::builder().header("retry-after", "600").body(Bytes::new()).unwrap();
            return Ok(if status == 200 { page } else { refusal(&Problem::plain(status, "no")) });
        }
        if request.uri().path().ends_with("/hpke_config") {
            let is_unnamed = self.has_keys_by_task.load(Relaxed) && request.uri().query().is_none();
            if let Some(status) = self.status_of_keys.lock().or(is_unnamed.then_some(StatusCode::BAD_REQUEST))
            {
                return Ok(Response::builder().status(status).body(Bytes::new()).unwrap());
            }
            let reply = if env.transit().await { self.helper.serve(to, request).await } else { None };
            let mut reply = reply.ok_or_else(broken)?;
            if self.is_foreign.load(Relaxed) {
                reply.headers_mut().remove(aggregator::wire::test_job::SPANS_HEADER);
            }
            return Ok(reply);
        }
        if self.is_unrecorded.load(Relaxed) {
            let is_up = env.transit().await && self.helper.is_founded();
            let forger = self.forger.lock().clone();
            let serve = async |request| if is_up { self.helper.serve(to, request).await } else { None };
            let reply = match forger {
                Some(forger) => forger.pass(request, serve).await,
                None => serve(request).await,
            };
            return reply.ok_or_else(broken);
        }
        if let Some(id) = agreement::named_by(request.uri().path()) {
            return self.pass_to_partner(id, [from, to], now, request).await;
        }
        // A node is looking for a way to the Helper.
        if request.body().is_empty() {
            return self.helper.serve(to, request).await.ok_or_else(broken);
        }
        let liar = self.liar.lock().clone();
        let liar = liar.filter(|liar| request.uri().path().contains(&liar.task.dap.id.to_string()));
        if is_inquiry(&request) && (liar.is_some() || self.is_foreign.load(Relaxed)) {
            let status = self.status_of_unknown_paths.lock().unwrap_or(404);
            return Ok(refusal(&Problem::plain(status, "no such resource")));
        }
        if let Some(liar) = liar {
            self.history.check_verifier_shares(&liar.task, request.body());
            return if env.transit().await { Ok(liar.answer(&request)) } else { Err(broken()) };
        }
        // A question about a partner may go by one of its tasks that the story does not use.
        if !self
            .history
            .record
            .lock()
            .tasks
            .iter()
            .any(|it| request.uri().path().contains(&it.dap.id.to_string()))
        {
            assert!(is_test(&request) || is_inquiry(&request), "a task without reports has a job");
            return self.helper.serve(to, request).await.ok_or_else(broken);
        }
        assert!(!is_fence(&request) || self.is_foreign.load(Relaxed), "a splitsum Helper is sent a fence");
        let sent = Arc::new(self.history.leader_sent(from, [now, self.helper.time()], request));
        let act = if sent.reports.iter().any(|id| self.poison.lock().contains(id)) {
            Act::Refuse(Problem::new(sent.task.dap.draft, ProblemType::InvalidMessage, "poison"))
        } else if (is_test(&sent.request) || is_inquiry(&sent.request)) && !self.scripts_tests.load(Relaxed) {
            Act::Pass
        } else {
            self.script.lock().as_mut().map_or(Act::Pass, |script| script(&sent))
        };
        match act {
            Act::Lose => std::future::pending().await,
            Act::LoseReply => {
                _ = self.exchange(to, &sent).await;
                std::future::pending().await
            }
            Act::Delay(time) => {
                let reply = self.exchange(to, &sent).await;
                tokio::time::sleep(time).await;
                reply
            }
            Act::Repeat => {
                for _ in 0..2 {
                    tokio::spawn(self.clone().deliver(self.helper.any_id(), sent.clone()));
                }
                self.exchange(to, &sent).await
            }
            Act::Defer if sent.task.dap.draft != Draft::V09 => Ok(self.defer(to, sent, None)),
            Act::DeferFor(takes, retry_after) => {
                let mut reply = self.defer(to, sent, Some(takes));
                reply.headers_mut().insert("retry-after", retry_after.as_secs().into());
                Ok(reply)
            }
            Act::FailAsJanus => {
                let id = aggregator::wire::vouching::Digest::of(sent.request.body()).job_id();
                let answer = self.exchange(to, &sent).await;
                self.deferred.lock().insert(format!("{}/{id}", sent.request.uri().path()), Some(answer));
                Ok(refusal(&Problem::plain(500, "no")))
            }
            Act::Refuse(problem) => {
                self.history.helper_refused(&sent);
                super::env::pass(env.delay()).await;
                Ok(refusal(&problem))
            }
            Act::Overrule(problem) => self.exchange(to, &sent).await.map(|_| refusal(&problem)),
            Act::RefuseEarly(problem) => {
                let delivery = self.clone().deliver(to, sent);
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    delivery.await
                });
                Ok(refusal(&problem))
            }
            Act::RejectAs(reason) => {
                let inits = dap::job::decode_request(&sent.task.dap, sent.request.body()).unwrap();
                let answers = inits.iter().map(|init| (init.share.metadata.id, Answer::Reject(reason)));
                Ok(Response::new(encode_response(&sent.task.dap, answers).into()))
            }
            act @ (Act::Damage | Act::DamageUnnoticed) => {
                self.history.helper_refused(&sent);
                let damage =
                    |body: Bytes| [&body[..body.len() - 1], &[!body[body.len() - 1]]].concat().into();
                let mut request = sent.request.clone().map(damage);
                if matches!(act, Act::Damage) {
                    return self.helper.serve(to, request).await.ok_or_else(broken);
                }
                request.headers_mut().remove("content-digest");
                let mut reply = self.helper.serve(to, request).await.ok_or_else(broken)?;
                reply.headers_mut().remove(RECEIPT_HEADER);
                Ok(reply)
            }
            Act::Unreachable => {
                self.history.helper_refused(&sent);
                super::env::pass(env.delay()).await;
                Err(Error::Connect("refused".into()))
            }
            Act::Close => {
                super::env::pass(env.delay()).await;
                Err(broken())
            }
            Act::Rewrite(change) => {
                let reply = self.exchange(to, &sent).await?;
                Ok(if reply.status().is_success() { reply.map(change) } else { reply })
            }
            Act::Pass | Act::Defer => self.exchange(to, &sent).await,
        }
    }

    /// The history hears of each job of a bundle, and each share of a wave, as if it had gone by itself, and the script of the whole.
    async fn pass_to_partner(
        &self,
        id: state::control::AgreementId,
        [from, to]: [NodeId; 2],
        now: Time,
        request: Request<Bytes>,
    ) -> Reply {
        let (env, body) = (&self.helper.env, request.body().clone());
        let agreed =
            self.helper.nodes().iter().find_map(|node| Some(node.cache()?.metadata.agreement(id)?.1.clone()));
        let agreed = {
            let mut known = self.agreements.lock();
            known.extend(agreed.map(|it| (id.0.to_vec(), it)));
            known.get(&id.0[..]).cloned()
        };
        let alone = |BundledJob { task, id, body, .. }| {
            let path = format!("/tasks/{task}/aggregation_jobs");
            let request = id.map_or(Request::post(&path), |id| Request::put(format!("{path}/{id}")));
            self.history.leader_sent(from, [now, self.helper.time()], request.body(body).unwrap())
        };
        let bundle = agreed.as_ref().and_then(|it| agreement::bundle_in(it, &body));
        let of_empty =
            self.empty_bundles.lock().filter(|_| bundle.as_ref().is_some_and(|it| it.jobs.is_empty()));
        let jobs = Vec::from_iter(bundle.into_iter().flat_map(|it| it.jobs).map(alone));
        let share_alone = |ShareAsk { task, request, .. }| {
            let request = Request::post(format!("/tasks/{task}/aggregate_shares")).body(request);
            self.history.leader_sent(from, [now, self.helper.time()], request.unwrap())
        };
        let asks = agreed.as_ref().and_then(|it| agreement::share_asks_in(it, &body));
        let asks = Vec::from_iter(asks.into_iter().flatten().map(share_alone));
        let act = jobs.first().or(asks.first()).zip(self.script.lock().as_mut()).map_or(
            of_empty.map_or(Act::Pass, |act| act()),
            |(first, script)| {
                let reports = jobs.iter().flat_map(|job| job.reports.clone()).collect();
                script(&Sent { task: first.task.clone(), reports, request: request.clone() })
            },
        );
        match act {
            Act::Lose => return std::future::pending().await,
            Act::Close | Act::Unreachable => return Err(broken()),
            Act::Refuse(problem) => {
                jobs.iter().for_each(|job| self.history.helper_refused(job));
                super::env::pass(env.delay()).await;
                return Ok(refusal(&problem));
            }
            _ => {}
        }
        let reply = if env.transit().await { self.helper.serve(to, request).await } else { None };
        let answered = |sent: &[Sent]| agreed.as_ref().zip(reply.as_ref()).filter(|_| !sent.is_empty());
        let shares: Option<Vec<Option<Bytes>>> =
            answered(&asks).and_then(|(agreed, reply)| agreement::answers_in(agreed, &body, reply.body()));
        for (ask, share) in asks.iter().zip(shares.into_iter().flatten()) {
            let Some(share) = share else { continue };
            let reply = Response::new(state::control::ResultBody::decode(share).message);
            self.history.helper_answered(ask, self.helper.time(), &reply);
        }
        let answers: Option<Answers> =
            answered(&jobs).and_then(|(agreed, reply)| agreement::answers_in(agreed, &body, reply.body()));
        for (job, answer) in jobs.iter().zip(answers.into_iter().flat_map(|it| it.jobs)) {
            let JobAnswer::Verdicts { body, not_started_before } = answer else { continue };
            let mut reply = Response::new(body);
            reply.headers_mut().extend(
                not_started_before
                    .map(|it| (NOT_STARTED_HEADER.parse::<http::HeaderName>().unwrap(), it.0.into())),
            );
            self.history.record.lock().helper_disputes = self.helper.machines.lock().disputes.all.clone();
            self.history.helper_answered(job, self.helper.time(), &reply);
        }
        let reply = if env.transit().await { reply.ok_or_else(broken)? } else { return Err(broken()) };
        match act {
            Act::LoseReply => std::future::pending().await,
            Act::Delay(delay) => {
                tokio::time::sleep(delay).await;
                Ok(reply)
            }
            Act::Rewrite(change) if reply.status().is_success() => Ok(reply.map(change)),
            _ => Ok(reply),
        }
    }

    /// When the Leader hangs up, the Helper may drop the request wherever it stands, or finish it.
    async fn exchange(self: &Arc<Self>, to: NodeId, sent: &Arc<Sent>) -> Reply {
        let delivery = self.clone().deliver(to, sent.clone());
        if self.helper.env.chance(0.5) {
            return delivery.await;
        }
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(async move { sender.send(delivery.await) });
        or_never(receiver).await
    }

    async fn deliver(self: Arc<Self>, to: NodeId, sent: Arc<Sent>) -> Reply {
        self.helper.env.transit().await.then_some(()).ok_or_else(broken)?;
        // A restore may have begun meanwhile, and no real node runs before its control is founded.
        self.helper.is_founded().then_some(()).ok_or_else(broken)?;
        let mut request = sent.request.clone();
        if self.is_foreign.load(Relaxed) {
            request.headers_mut().remove(TEST_HEADER);
        }
        let knows_inquiries = self.helper.metadata().format.has(state::Capability::Vouching);
        let mut reply = self.helper.serve(to, request).await.ok_or_else(broken)?;
        if self.is_foreign.load(Relaxed) {
            reply.headers_mut().remove(RECEIPT_HEADER);
        }
        if reply.headers().contains_key(NOT_STARTED_HEADER) || is_inquiry(&sent.request) {
            let start = self.helper.metadata().tasks.with_id(&sent.task.dap.id).and_then(|it| it.1.starts_at);
            self.history.note_helper_start(sent.task.key, start.unwrap_or_default());
        }
        if knows_inquiries || !is_inquiry(&sent.request) || reply.status() != StatusCode::NOT_FOUND {
            self.history.record.lock().helper_disputes = self.helper.machines.lock().disputes.all.clone();
            self.history.helper_answered(&sent, self.helper.time(), &reply);
        }
        self.helper.env.transit().await.then_some(reply).ok_or_else(broken)
    }

    fn defer(self: &Arc<Self>, to: NodeId, sent: Arc<Sent>, takes: Option<Duration>) -> Response<Bytes> {
        let (wire, path) = (self.clone(), format!("/later/{}", self.deferred.lock().len()));
        let reply = Response::builder().status(StatusCode::ACCEPTED).header("location", &path);
        self.deferred.lock().insert(path.clone(), None);
        tokio::spawn(async move {
            tokio::time::sleep(takes.unwrap_or_else(|| wire.helper.env.millis(0..1500))).await;
            let answer = wire.clone().deliver(to, sent).await;
            wire.deferred.lock().insert(path, Some(answer));
        });
        reply.body(Bytes::new()).unwrap()
    }
}
