//! One worker's pool of connections to one node, with a circuit breaker for when the node is down.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use client::http::Error;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use h2::client::SendRequest;
use http::Response;
use tokio::{
    net::TcpStream,
    sync::{Mutex, OwnedSemaphorePermit, Semaphore},
};

use super::{
    Mode, Plan,
    endpoint::{Connection, Endpoint, Resource},
    make::Upload,
    network::Trip,
    relay,
};

/// The longest wait for the TCP and TLS handshakes, on top of the simulated network's delay.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The kept connections to a node are opened in about this many rounds.
const WARM_UP_ROUNDS: usize = 32;
/// A node that gave no response gets one try in this time, until it answers again.
const PROBE_PERIOD: Duration = Duration::from_millis(500);
/// The most requests that one HTTP/2 connection carries at once.
const STREAMS_PER_CONNECTION: usize = 100;
/// The same for a relay. It is so many that the node's own limit decides, and the rest wait in the connection.
const STREAMS_PER_RELAY_CONNECTION: usize = 4096;

/// The connections to one node, and whether that node is fit for more uploads.
pub(super) struct Link {
    mode: Mode,
    pub endpoint: Endpoint,
    /// How many connections are opened before the run.
    connections: usize,
    /// It has no connection of its own, and opens one only if the other nodes fail.
    pub is_standby: bool,
    /// One permit for each request that the connections can carry at once.
    slots: Arc<Semaphore>,
    /// HTTP/1.1 connections, taken in turn so that all of them are used.
    idle: RefCell<VecDeque<Connection>>,
    /// HTTP/2 connections.
    shared: Vec<Mutex<Option<SendRequest<Bytes>>>>,
    next_shared: Cell<usize>,
    /// While the node gives no response, when it may be tried again.
    next_probe: Cell<Option<Instant>>,
    /// The reports that are waiting for this node.
    load: Cell<usize>,
}

/// The connection of an install that opens its own. It keeps its slot, or its next request would queue again.
pub(super) struct OwnConnection(Connection, OwnedSemaphorePermit);

impl Link {
    pub(super) fn new(
        plan: &Plan,
        worker: usize,
        node: usize,
        roots: &Arc<rustls::RootCertStore>,
    ) -> anyhow::Result<Self> {
        let url = &plan.leader.urls[node];
        let planned = plan.connections_between(worker, node);
        let connections = planned.max(1);
        let (shared, streams) = match plan.mode {
            Mode::Http2 => (connections, STREAMS_PER_CONNECTION),
            Mode::Ohttp => (connections, STREAMS_PER_RELAY_CONNECTION),
            Mode::Pooled | Mode::Bulk | Mode::NewConnection | Mode::Browser => (0, 1),
        };
        Ok(Self {
            mode: plan.mode,
            endpoint: Endpoint::new(plan.mode, url, &Resource::all(plan), roots)?,
            connections: planned,
            is_standby: planned == 0,
            slots: Semaphore::new(connections * streams).into(),
            idle: RefCell::default(),
            shared: (0..shared).map(|_| Mutex::default()).collect(),
            next_shared: Cell::default(),
            next_probe: Cell::default(),
            load: Cell::default(),
        })
    }

    /// Opens the connections that are kept, so that their handshakes are not part of the run.
    pub(super) async fn warm_up(&self) {
        let open = async |_| {
            let trip = &mut Trip::default();
            match self.mode {
                Mode::NewConnection | Mode::Browser => Ok(()),
                Mode::Http2 | Mode::Ohttp => self.take(None, trip).await.map(drop),
                Mode::Pooled | Mode::Bulk => {
                    self.connect(trip).await.map(|new| self.idle.borrow_mut().push_back(new))
                }
            }
        };
        // A node reads new connections in cycles, so one at a time would take a cycle or two each.
        let at_once = self.connections.div_ceil(WARM_UP_ROUNDS);
        _ = stream::iter(0..self.connections).map(Ok).try_for_each_concurrent(at_once, open).await;
    }

    /// Whether the next upload should come here: the node is not swamped, and is up or due for a probe.
    pub(super) fn is_available(&self, now: Instant, max_load: usize) -> bool {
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
    pub(super) fn is_full(&self) -> bool {
        self.slots.available_permits() == 0
    }

    /// Makes one try. `own` holds the connection of an install that opens its own, between its requests.
    pub(super) async fn send(
        &self,
        upload: &Upload,
        own: &mut Option<OwnConnection>,
        trip: &mut Trip,
        timeout: Duration,
    ) -> Result<Response<Bytes>, Error> {
        let (kept, slot) = own.take().map(|OwnConnection(connection, slot)| (connection, slot)).unzip();
        let exchange = async |slot| {
            let mut connection = self.take(kept, trip).await?;
            let response = loop {
                match self.endpoint.upload(&mut connection, upload.task, upload.body.clone(), trip).await {
                    // As any HTTP/2 client does after GOAWAY (RFC 9113, section 8.7). It is still the first try.
                    Err(Error::Connect(_)) => connection = self.take(None, trip).await?,
                    outcome => break outcome?,
                }
            };
            match self.mode {
                Mode::Pooled | Mode::Bulk => self.idle.borrow_mut().push_back(connection),
                Mode::NewConnection => *own = Some(OwnConnection(connection, slot)),
                Mode::Http2 | Mode::Ohttp | Mode::Browser => {}
            }
            match &upload.response_key {
                Some(key) => relay::decapsulate(key, response),
                None => Ok(response),
            }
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

    /// A connection that is ready for a request, at the moment when that request would reach the node.
    async fn take(&self, kept: Option<Connection>, trip: &mut Trip) -> Result<Connection, Error> {
        let open = if self.mode.is_http2() {
            let position = self.next_shared.replace((self.next_shared.get() + 1) % self.shared.len());
            let mut shared = self.shared[position].lock().await;
            let Some(Ok(sender)) = OptionFuture::from(shared.clone().map(SendRequest::ready)).await else {
                let connection = self.connect(trip).await?;
                if let Connection::Two(sender) = &connection {
                    *shared = Some(sender.clone());
                }
                return Ok(connection);
            };
            Connection::Two(sender)
        } else {
            let kept = kept.or_else(|| self.idle.borrow_mut().pop_front());
            let Some(Connection::One(mut connection)) = kept else { return self.connect(trip).await };
            if !connection.is_reusable() {
                return self.connect(trip).await;
            }
            Connection::One(connection)
        };
        trip.cross(1).await;
        Ok(open)
    }

    async fn connect(&self, trip: &mut Trip) -> Result<Connection, Error> {
        trip.cross(3).await;
        let timeout = CONNECT_TIMEOUT + trip.round_trip;
        let connect = async {
            let tcp = TcpStream::connect((self.endpoint.host.as_str(), self.endpoint.port)).await?;
            if self.mode == Mode::NewConnection {
                // Otherwise closed connections linger, and one machine runs out of ports in a second.
                tcp.set_zero_linger()?;
            }
            self.endpoint.handshake(tcp, trip).await
        };
        // Boxed, so that the handshake's state is not part of every upload's future.
        match Box::pin(tokio::time::timeout(timeout, connect)).await {
            Ok(Ok((connection, _driver))) => Ok(connection),
            Ok(Err(error)) => Err(Error::Connect(error.to_string())),
            Err(elapsed) => Err(Error::Connect(elapsed.to_string())),
        }
    }
}
