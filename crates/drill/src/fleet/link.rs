//! One worker's connections to one node.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use bytes::Bytes;
use client::http::Error;
use dap::Draft;
use http::{HeaderValue, Request, Response, Uri, header::HOST};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::{Mutex, OwnedSemaphorePermit, Semaphore},
};
use tokio_rustls::TlsConnector;

use super::{Mode, Plan, make::Upload};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that gave no response gets one try in this time, until it answers again.
const PROBE_PERIOD: Duration = Duration::from_millis(500);
const STREAMS_PER_CONNECTION: usize = 100;
const MAX_REPLY_BYTES: usize = 1 << 20;

pub(super) struct Link {
    mode: Mode,
    host: String,
    port: u16,
    authority: HeaderValue,
    tls: Option<TlsConnector>,
    /// Where each task's uploads go.
    resources: Vec<(Draft, Uri)>,
    connections: usize,
    /// One permit for each request that the connections can carry at once.
    slots: Arc<Semaphore>,
    /// HTTP/1.1 connections, taken in turn so that all of them are used.
    idle: RefCell<VecDeque<Connection>>,
    /// HTTP/2 connections.
    shared: Vec<Mutex<Option<http2::SendRequest<Full<Bytes>>>>>,
    turn: Cell<usize>,
    next_probe: Cell<Option<Instant>>,
    /// The reports that are waiting for this node.
    load: Cell<usize>,
}

/// The connection of an install that opens its own. It keeps its slot, or its next request would queue again.
pub(super) struct Own(Connection, OwnedSemaphorePermit);

enum Connection {
    One(http1::SendRequest<Full<Bytes>>),
    Two(http2::SendRequest<Full<Bytes>>),
}

impl Link {
    pub fn new(plan: &Plan, url: &str, roots: &Arc<rustls::RootCertStore>) -> anyhow::Result<Self> {
        let base: Uri = url.parse()?;
        client::http::check_url(&base)?;
        let authority = base.authority().context("a node's URL has no host")?;
        let is_tls = base.scheme_str() == Some("https");
        let prefix = if plan.mode == Mode::Http2 { url } else { base.path() };
        let resources = plan.targets.iter().map(|target| {
            let uri = format!("{prefix}{}{}", target.path, client::upload::resource(&target.task));
            anyhow::Ok((target.task.draft, uri.parse()?))
        });
        let connections = plan.connections.div_ceil(plan.workers * plan.leader.urls.len());
        let (shared, streams) =
            if plan.mode == Mode::Http2 { (connections, STREAMS_PER_CONNECTION) } else { (0, 1) };
        Ok(Self {
            mode: plan.mode,
            host: authority.host().trim_matches(['[', ']']).into(),
            port: authority.port_u16().unwrap_or(if is_tls { 443 } else { 80 }),
            authority: authority.as_str().parse()?,
            tls: is_tls.then(|| super::tls::connector(plan, roots)).transpose()?,
            resources: resources.collect::<Result<_, _>>()?,
            connections,
            slots: Semaphore::new(connections * streams).into(),
            idle: RefCell::default(),
            shared: (0..shared).map(|_| Mutex::default()).collect(),
            turn: Cell::default(),
            next_probe: Cell::default(),
            load: Cell::default(),
        })
    }

    /// Opens the connections that are kept, so that their handshakes are not part of the run.
    pub async fn warm_up(&self) {
        for _ in 0..self.connections {
            let opened = match self.mode {
                Mode::NewConnection => return,
                Mode::Http2 => self.take().await.map(drop),
                Mode::Pooled | Mode::Bulk => {
                    self.connect().await.map(|new| self.idle.borrow_mut().push_back(new))
                }
            };
            if opened.is_err() {
                return;
            }
        }
    }

    /// Whether the next upload should come here: the node is not swamped, and is up or due for a probe.
    pub fn volunteers(&self, now: Instant, max_load: usize) -> bool {
        match self.next_probe.get() {
            _ if self.load.get() >= max_load => false,
            None => true,
            Some(probe) if now < probe => false,
            Some(_) => {
                self.next_probe.set(Some(now + PROBE_PERIOD));
                true
            }
        }
    }

    /// Whether a request would have to wait for a connection.
    pub fn is_full(&self) -> bool {
        self.slots.available_permits() == 0
    }

    /// Makes one try. `own` holds the connection of an install that opens its own, between its requests.
    pub async fn send(
        &self,
        upload: &Upload,
        own: &mut Option<Own>,
        timeout: Duration,
    ) -> Result<Response<Bytes>, Error> {
        let (kept, slot) = own.take().map(|Own(connection, slot)| (connection, slot)).unzip();
        let exchange = async |slot| {
            let mut connection = match kept {
                Some(connection) => connection,
                None => self.take().await?,
            };
            let response = connection.exchange(self.request(upload)).await;
            let response = response.map_err(|error| Error::Broken(error.to_string()))?;
            match self.mode {
                Mode::Pooled | Mode::Bulk => self.idle.borrow_mut().push_back(connection),
                Mode::NewConnection => *own = Some(Own(connection, slot)),
                Mode::Http2 => {}
            }
            Ok(response)
        };
        self.load.update(|load| load + upload.reports.len());
        // Each wait has its own limit. With one for both, a long queue would leave every request too little
        // time, and each would take its connection down with it.
        let slot = match slot {
            Some(slot) => Ok(slot),
            None => tokio::time::timeout(timeout, self.slots.clone().acquire_owned())
                .await
                .map(|slot| slot.expect("the semaphore is never closed")),
        };
        let result = match slot {
            Ok(slot) => {
                tokio::time::timeout(timeout, exchange(slot)).await.unwrap_or(Err(Error::Timeout(timeout)))
            }
            Err(_) => Err(Error::Connect("no connection came free in time".into())),
        };
        self.load.update(|load| load - upload.reports.len());
        self.next_probe.set(result.is_err().then(|| Instant::now() + PROBE_PERIOD));
        result
    }

    fn request(&self, upload: &Upload) -> Request<Full<Bytes>> {
        let (draft, uri) = &self.resources[upload.task];
        let head = client::upload::head(*draft).uri(uri.clone());
        let head = if self.mode == Mode::Http2 { head } else { head.header(HOST, &self.authority) };
        head.body(Full::new(upload.body.clone())).expect("the parts were parsed before")
    }

    /// A connection that is ready for a request.
    async fn take(&self) -> Result<Connection, Error> {
        if self.mode == Mode::Http2 {
            let turn = self.turn.replace((self.turn.get() + 1) % self.shared.len());
            let mut shared = self.shared[turn].lock().await;
            if let Some(sender) = shared.as_ref().filter(|sender| !sender.is_closed()) {
                return Ok(Connection::Two(sender.clone()));
            }
            let connection = self.connect().await?;
            if let Connection::Two(sender) = &connection {
                *shared = Some(sender.clone());
            }
            return Ok(connection);
        }
        let kept = self.idle.borrow_mut().pop_front();
        if let Some(Connection::One(mut sender)) = kept
            && sender.ready().await.is_ok()
        {
            return Ok(Connection::One(sender));
        }
        self.connect().await
    }

    async fn connect(&self) -> Result<Connection, Error> {
        let connect = async {
            let tcp = TcpStream::connect((self.host.as_str(), self.port)).await?;
            tcp.set_nodelay(true)?;
            if self.mode == Mode::NewConnection {
                // Otherwise closed connections linger, and one machine runs out of ports in a second.
                tcp.set_zero_linger()?;
            }
            match &self.tls {
                Some(tls) => {
                    self.handshake(tls.connect(ServerName::try_from(self.host.clone())?, tcp).await?).await
                }
                None => self.handshake(tcp).await,
            }
        };
        // Boxed, so that the handshake's state is not part of every upload's future.
        match Box::pin(tokio::time::timeout(CONNECT_TIMEOUT, connect)).await {
            Ok(result) => result.map_err(|error| Error::Connect(error.to_string())),
            Err(elapsed) => Err(Error::Connect(elapsed.to_string())),
        }
    }

    async fn handshake(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> anyhow::Result<Connection> {
        let stream = TokioIo::new(stream);
        if self.mode == Mode::Http2 {
            let (sender, driver) = http2::handshake(TokioExecutor::new(), stream).await?;
            tokio::spawn(driver);
            Ok(Connection::Two(sender))
        } else {
            let (sender, driver) = http1::handshake(stream).await?;
            tokio::spawn(driver);
            Ok(Connection::One(sender))
        }
    }
}

impl Connection {
    async fn exchange(
        &mut self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Bytes>, Box<dyn std::error::Error + Send + Sync>> {
        let response = match self {
            Self::One(sender) => {
                sender.ready().await?;
                sender.send_request(request).await?
            }
            Self::Two(sender) => sender.send_request(request).await?,
        };
        let (head, body) = response.into_parts();
        Ok(Response::from_parts(head, Limited::new(body, MAX_REPLY_BYTES).collect().await?.to_bytes()))
    }
}
