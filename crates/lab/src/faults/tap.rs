//! An HTTPS proxy between the Leader and one Helper node, which injects network faults and checks what
//! passes.
//!
//! It holds that node's TLS key, so it sees each request and reply. That shows whether a job that is sent
//! again has the same bytes, and gets the same answer.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use bytes::Bytes;
use client::http::Http;
use http::{Request, Response, header::HOST};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use server::config::{Config, KeyFile};
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;

use super::net::{Caller, Network, Route};
use crate::history::{Promise, Recorder};

/// The longest wait for the Helper's reply.
const TIMEOUT: Duration = Duration::from_secs(120);
/// Jobs are remembered in two generations of this many.
const REMEMBERED_JOBS: usize = 200_000;
/// The most bodies that are kept for the search for leaks.
const KEPT_MESSAGES: usize = 50_000;

/// What has passed between the operators.
#[derive(Default)]
pub(super) struct Traffic(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    /// The hash of a job's reply, by the hash of its path and body.
    replies: [HashMap<u64, u64>; 2],
    /// The hash of a job's body, by the hash of its path, under the draft in which the Leader names jobs.
    bodies: [HashMap<u64, u64>; 2],
    /// Bodies are kept if their request's path has one of these in it.
    kept_paths: Vec<String>,
    kept: Vec<Bytes>,
    jobs: u64,
    answered_again: u64,
    lost_replies: u64,
    changed_bodies: u64,
    changed_replies: u64,
}

struct Tap {
    route: Route,
    target: SocketAddr,
    http: Http,
    traffic: Arc<Traffic>,
}

pub(super) fn open(network: &Arc<Network>, traffic: Arc<Traffic>, helper: &Config) -> Result<SocketAddr> {
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let tls = rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let tls = TlsAcceptor::from(Arc::new(tls.with_no_client_auth().with_cert_resolver(helper.dap_tls()?)));
    let http = Http::new(Some(&admin::files::read_text(&KeyFile::Authority.within(&helper.keys_dir))?))?;
    // Faults between the clusters take in all of the Leader's nodes, so any one can stand for the caller.
    let route = network.route(Caller::Named("leader-1".into()), &helper.name);
    let tap = Arc::new(Tap { route, target: helper.listen.dap, http, traffic });
    Ok(network.listen(move |stream| {
        let tls = tls.clone();
        let tap = tap.clone();
        async move {
            let stream = TokioIo::new(tls.accept(stream).await?);
            // A request that has arrived is carried out, even if its sender dies.
            let service = service_fn(|request| {
                let forwarding = tokio::spawn(tap.clone().forward(request));
                async { forwarding.await? }
            });
            anyhow::Ok(http1::Builder::new().serve_connection(stream, service).await?)
        }
    })?)
}

impl Tap {
    async fn forward(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
        let mut route = self.route.clone();
        let (mut head, body) = request.into_parts();
        let path = head.uri.to_string();
        let body = body.collect().await?.to_bytes();
        head.uri = format!("https://{}{path}", self.target).parse()?;
        head.headers.remove(HOST);
        self.cross(&mut route).await;
        let response = self.http.send(Request::from_parts(head, body.clone()), TIMEOUT).await?;
        self.traffic.note(&path, &body, &response);
        if route.condition().loses_replies {
            self.traffic.0.lock().lost_replies += u64::from(response.status().is_success());
            route.until(|condition| !condition.loses_replies).await;
            bail!("the reply is lost");
        }
        self.cross(&mut route).await;
        Ok(response.map(Full::new))
    }

    async fn cross(&self, route: &mut Route) {
        let delay = route.condition().delay;
        if !delay.is_zero() {
            sleep(delay / 2).await;
        }
        route.until(|condition| !condition.is_cut).await;
    }
}

impl Traffic {
    pub(super) fn keep(&self, paths: Vec<String>) {
        self.0.lock().kept_paths = paths;
    }

    pub(super) fn kept(&self) -> Vec<Bytes> {
        self.0.lock().kept.clone()
    }

    fn note(&self, path: &str, body: &Bytes, response: &Response<Bytes>) {
        let mut seen = self.0.lock();
        if seen.kept.len() < KEPT_MESSAGES && seen.kept_paths.iter().any(|part| path.contains(part)) {
            seen.kept.extend([body, response.body()].map(|bytes| Bytes::copy_from_slice(bytes)));
        }
        if !path.contains("/aggregation_jobs") || body.is_empty() {
            return;
        }
        let name = hash(path);
        let body = hash(body);
        let reply = hash(response.body());
        if path.contains("/aggregation_jobs/") {
            let earlier = remember(&mut seen.bodies, name, body);
            seen.changed_bodies += u64::from(earlier.is_some_and(|earlier| earlier != body));
        }
        if response.status().is_success() {
            let earlier = remember(&mut seen.replies, hash((name, body)), reply);
            seen.jobs += u64::from(earlier.is_none());
            seen.answered_again += u64::from(earlier.is_some());
            seen.changed_replies += u64::from(earlier.is_some_and(|earlier| earlier != reply));
        }
    }

    pub(super) fn report(&self, recorder: &Recorder) {
        let seen = self.0.lock();
        recorder.count("jobs", seen.jobs);
        recorder.count("jobs answered again", seen.answered_again);
        recorder.count("replies lost after the Helper had committed", seen.lost_replies);
        for (count, what) in [(seen.changed_bodies, "was sent"), (seen.changed_replies, "was answered")] {
            if count > 0 {
                recorder.breach(Promise::P2, format!("{count} times, a job {what} again with other bytes"));
            }
        }
    }
}

/// Returns the value that `key` had.
fn remember([newer, older]: &mut [HashMap<u64, u64>; 2], key: u64, value: u64) -> Option<u64> {
    if newer.len() >= REMEMBERED_JOBS {
        *older = std::mem::take(newer);
    }
    newer.insert(key, value).or(older.get(&key).copied())
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
