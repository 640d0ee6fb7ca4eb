//! Sends a node's requests to the Helper through another member, while only this node cannot reach it, is turned
//! away by a proxy before it, or has a path to it that loses jobs.
//!
//! Such a node is otherwise sound, so it keeps the lanes that it leads, and every batch would wait for them. This module
//! sends the requests and the probes, and [`Ways`] decides what follows from them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use http::{
    HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri,
    header::{AUTHORIZATION, CONTENT_TYPE},
    request::Builder,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use state::{NodeId, format};
use tokio::time::{Instant, sleep};
use transport::http::Error;

use super::ways::{Destination, Ways};
use crate::{
    core::Core,
    wire::{test_job::TEST_HEADER, vouching::INQUIRY_RESOURCE},
};

/// The first byte of a [call](crate::env::Groups::call) that carries a request.
pub(crate) const CALL_TAG: u8 = b'h';
/// How long the Helper has to answer a probe, and how much longer than its request a member has.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The wait between two rounds of probes of one address.
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// How many other members are tried in each round.
const MEMBERS_TRIED: usize = 2;
/// The headers that a probe takes over from the request that has failed.
const PROBE_HEADERS: [HeaderName; 2] = [AUTHORIZATION, CONTENT_TYPE];

type Reply = Result<Response<Bytes>, Error>;

/// A request that has failed, and how. It is probed with its own method, since a proxy may go by that, but with no body.
/// No request of DAP's may be empty, so that changes nothing, and the Helper answers it at once.
struct Obstacle {
    method: Method,
    url: Uri,
    /// Its `Authorization` and its `Content-Type`, if it had them.
    headers: [Option<HeaderValue>; 2],
    /// The status that it got, if it got a reply.
    status: Option<StatusCode>,
}

impl Obstacle {
    /// Whether a reply with this status may have come from something that knows which node has asked. The others are
    /// about the request's body.
    fn may_be(status: StatusCode, url: &Uri) -> bool {
        let is_hidden = status.is_client_error() && url.path().ends_with(INQUIRY_RESOURCE);
        !(status.is_success() || is_hidden || matches!(status.as_u16(), 400 | 409 | 413 | 415))
    }

    /// The same request without its body, unless it was for a public resource.
    fn empty_request(&self) -> Option<Builder> {
        self.headers[0].as_ref()?;
        let request = Request::builder().method(&self.method).uri(&self.url);
        let headers = PROBE_HEADERS
            .into_iter()
            .zip(&self.headers)
            .filter_map(|(name, value)| Some((name, value.as_ref()?)));
        Some(headers.fold(request, |request, (name, value)| request.header(name, value)))
    }

    /// Whether a probe with this outcome has got past it.
    fn is_passed_by(&self, reply: &Reply) -> bool {
        reply
            .as_ref()
            .is_ok_and(|reply| !reply.status().is_server_error() && Some(reply.status()) != self.status)
    }
}

/// This node's ways to its Helpers.
#[derive(Clone, Default)]
pub(super) struct Detours(Arc<Mutex<Ways>>);

impl Detours {
    /// Sends a request once. If it fails, the way for later ones is looked into.
    pub(super) async fn send(
        &self,
        core: &Arc<Core>,
        to: &Destination,
        request: Request<Bytes>,
        timeout: Duration,
    ) -> Reply {
        let via = self.0.lock().choose(to, Instant::now());
        let (method, url) = (request.method().clone(), request.uri().clone());
        let headers = PROBE_HEADERS.map(|name| request.headers().get(name).cloned());
        let reply = send_via(core, via, to, request, timeout).await;
        let status = reply.as_ref().ok().map(Response::status);
        if status.is_none_or(|status| Obstacle::may_be(status, &url)) {
            let is_lost = matches!(reply, Err(Error::Timeout(_)));
            if self.0.lock().note_failure(to, via, is_lost) {
                core.spawn(self.clone().probe(
                    core.clone(),
                    to.clone(),
                    Obstacle { method, url, headers, status },
                ));
            }
        }
        reply
    }

    /// Keeps a detour for as long as this node meets the obstacle and another does not.
    ///
    /// A proxy may turn a node away from every resource, or only from those of tasks. So the Helper's keys are probed,
    /// and so is the resource that has failed.
    async fn probe(self, core: Arc<Core>, to: Destination, obstacle: Obstacle) {
        let keys = Request::get(format!("{}/hpke_config", to.base.trim_end_matches('/')));
        let probes = [Some(keys), obstacle.empty_request()].into_iter().flatten();
        let probes = Vec::from_iter(probes.flat_map(|it| it.header(TEST_HEADER, "1").body(Bytes::new())));
        let passes = async |via, probe: &Request<Bytes>| {
            obstacle.is_passed_by(&send_via(&core, via, &to, probe.clone(), PROBE_TIMEOUT).await)
        };
        let mut via = None;
        loop {
            let last = via.take();
            let losers = self.0.lock().take_losers(&to);
            for way in losers {
                if join_all(probes.iter().map(|probe| passes(way, probe))).await.iter().all(|&passed| passed)
                {
                    self.0.lock().blame(&to, way, Instant::now());
                }
            }
            for probe in &probes {
                if via.is_some() {
                    break;
                }
                let ways =
                    self.0.lock().rank(&to, last.into_iter().chain(some_others(&core)), Instant::now());
                for way in ways {
                    if passes(way, probe).await {
                        via = way;
                        break;
                    }
                }
            }
            if via != last {
                tracing::warn!(address = to.base, ?via, "the way from this node to the Helper has changed");
            }
            self.0.lock().set(&to, via);
            sleep(PROBE_EVERY).await;
            if self.0.lock().end_probes(&to) {
                return;
            }
        }
    }
}

/// A few other members, from a random place among them.
fn some_others(core: &Core) -> Vec<NodeId> {
    let Some(cache) = core.cache() else { return Vec::new() };
    let others = Vec::from_iter(cache.metadata.members.keys().copied().filter(|&id| id != core.id));
    let start = u128::from_le_bytes(core.env.platform.random()) as usize % others.len().max(1);
    others[start..].iter().chain(&others[..start]).take(MEMBERS_TRIED).copied().collect()
}

type Headers = Vec<(String, Vec<u8>)>;

/// A request, as one member hands it to another.
#[derive(Serialize, Deserialize)]
struct Errand {
    ca_pem: Option<String>,
    method: String,
    url: String,
    headers: Headers,
    body: Bytes,
    timeout: Duration,
}

/// What came of an [`Errand`].
#[derive(Serialize, Deserialize)]
enum Report {
    Reply { status: u16, headers: Headers, body: Bytes },
    Unsent(String),
    Broken(String),
    TimedOut,
}

fn list(headers: &http::HeaderMap) -> Headers {
    headers.iter().map(|(name, value)| (name.to_string(), value.as_bytes().into())).collect()
}

async fn send_via(
    core: &Core,
    via: Option<NodeId>,
    to: &Destination,
    request: Request<Bytes>,
    timeout: Duration,
) -> Reply {
    let Some(member) = via else { return core.env.peer.send(to.ca_pem.as_deref(), request, timeout).await };
    let (head, body) = request.into_parts();
    let (method, url, headers) = (head.method.to_string(), head.uri.to_string(), list(&head.headers));
    let errand = Errand { ca_pem: to.ca_pem.clone(), method, url, headers, body, timeout };
    let call = format::append(&errand, vec![CALL_TAG]).into();
    let report = core.env.groups.call(member, call, timeout + PROBE_TIMEOUT).await;
    match report.and_then(|report| format::decode(&report).ok()) {
        Some(Report::Reply { status, headers, body }) => {
            let reply = Response::builder().status(status);
            let reply = headers.into_iter().fold(reply, |reply, (name, value)| reply.header(name, value));
            reply.body(body).map_err(|error| Error::Broken(error.to_string()))
        }
        Some(Report::Unsent(cause)) => Err(Error::Connect(cause)),
        Some(Report::Broken(cause)) => Err(Error::Broken(cause)),
        // The member may have sent it, and then failed.
        Some(Report::TimedOut) | None => Err(Error::Timeout(timeout)),
    }
}

/// Answers another member's call, given what follows its tag. The request takes no further detour.
pub(crate) async fn answer(core: &Core, call: &[u8]) -> Option<Bytes> {
    let Errand { ca_pem, method, url, headers, body, timeout } = format::decode(call).ok()?;
    let request = Request::builder().method(method.as_str()).uri(url);
    let request = headers.into_iter().fold(request, |request, (name, value)| request.header(name, value));
    let report = match core.env.peer.send(ca_pem.as_deref(), request.body(body).ok()?, timeout).await {
        Ok(reply) => Report::Reply {
            status: reply.status().as_u16(),
            headers: list(reply.headers()),
            body: reply.into_body(),
        },
        Err(Error::Timeout(_)) => Report::TimedOut,
        // The caller wraps the cause in the same kind of error again.
        Err(Error::Connect(cause)) => Report::Unsent(cause),
        Err(Error::Broken(cause)) => Report::Broken(cause),
        Err(error) if error.may_have_arrived() => Report::Broken(error.to_string()),
        Err(error) => Report::Unsent(error.to_string()),
    };
    Some(format::append(&report, Vec::new()).into())
}
