//! A scripted server on loopback, in place of both operators.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use dap::{Draft, HpkeConfig, Task, TaskId, Vdaf};
use http::{Request, Response, header::CONTENT_TYPE};
use http_body_util::{BodyExt, Full};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use tokio::net::TcpListener;
use transport::probe::{Probe, Uncounted};

/// No response closes the connection without one.
pub(super) type Scripted = Option<Response<Bytes>>;

pub(super) struct StandIn {
    pub url: String,
    pub seen: Arc<Mutex<Seen>>,
}

#[derive(Default)]
pub(super) struct Seen {
    pub connections: usize,
    /// Each fetch gets keys with a new configuration ID.
    pub key_fetches: u8,
    /// The headers of all requests for keys.
    pub asked_with: http::HeaderMap,
    /// The key that each fetch gets, in place of a new one.
    pub only_key: Option<crypto::hpke::PrivateKey>,
    /// The headers of each reply with keys.
    pub key_headers: http::HeaderMap,
    /// Whether it says yes to each probe.
    pub clears_dates: bool,
    /// Whether the script answers the question which reports have counted.
    pub is_asked_of_refusals: bool,
    /// All other requests.
    pub requests: Vec<Request<Bytes>>,
}

impl StandIn {
    /// `script` gets each request, and how many came before it.
    pub(super) async fn start(
        script: impl Fn(usize, &Request<Bytes>) -> Scripted + Send + Sync + 'static,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let this = Self { url: format!("http://{}/", listener.local_addr().unwrap()), seen: Arc::default() };
        let (seen, script) = (this.seen.clone(), Arc::new(script));
        let service = hyper::service::service_fn(move |request: Request<hyper::body::Incoming>| {
            let (seen, script) = (seen.clone(), script.clone());
            async move {
                let (head, body) = request.into_parts();
                let request = Request::from_parts(head, body.collect().await.unwrap().to_bytes());
                let response = seen.lock().unwrap().answer(request, &*script);
                response.map(|response| response.map(Full::new)).ok_or("scripted to hang up")
            }
        });
        let seen = this.seen.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                seen.lock().unwrap().connections += 1;
                let service = service.clone();
                tokio::spawn(async move {
                    auto::Builder::new(TokioExecutor::new())
                        .serve_connection(TokioIo::new(stream), service)
                        .await
                });
            }
        });
        this
    }

    pub(super) fn task(&self, draft: Draft) -> Task {
        Task {
            id: TaskId([draft.into(); 32]),
            name: format!("{draft:?}"),
            draft,
            vdaf: Vdaf::Histogram { length: 4, chunk_length: 2 },
            leader_url: format!("{}{}", self.url, draft.path()),
            helper_url: format!("{}{}", self.url, draft.path()),
            time_precision_secs: 3600,
            min_batch_size: 10,
            options: Default::default(),
        }
    }

    pub(super) fn bodies(&self) -> Vec<Bytes> {
        self.seen.lock().unwrap().requests.iter().map(|request| request.body().clone()).collect()
    }
}

impl Seen {
    fn answer(
        &mut self,
        request: Request<Bytes>,
        script: &dyn Fn(usize, &Request<Bytes>) -> Scripted,
    ) -> Scripted {
        let is_question =
            self.is_asked_of_refusals && request.uri().query().and_then(Uncounted::in_query).is_some();
        if request.uri().path().ends_with("/hpke_config") && !is_question {
            self.key_fetches += 1;
            self.asked_with.extend(request.headers().clone());
            let key = self.only_key.clone().unwrap_or_else(crypto::hpke::PrivateKey::generate);
            let usable = key.config(self.key_fetches);
            let foreign = HpkeConfig { id: 0, kem_id: 0x10, ..usable.clone() };
            let mut response = Response::new(HpkeConfig::encode_list(&[foreign, usable]).into());
            *response.headers_mut() = self.key_headers.clone();
            let probe = request.uri().query().and_then(Probe::in_query).filter(|_| self.clears_dates);
            response.headers_mut().extend(probe.map(|it| (CONTENT_TYPE, it.receipt().content_type())));
            return Some(response);
        }
        let response = script(self.requests.len(), &request);
        self.requests.push(request);
        response
    }
}

pub(super) fn reply(status: u16, body: impl Into<Bytes>) -> Scripted {
    Some(Response::builder().status(status).body(body.into()).unwrap())
}

/// An address of ours that refuses connections for as long as the socket is kept.
pub(super) fn dead_url() -> (String, tokio::net::TcpSocket) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    (format!("http://{}/", socket.local_addr().unwrap()), socket)
}
