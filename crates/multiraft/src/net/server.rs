//! Incoming connections: accepts them, hands each request to a handler, and writes back the replies.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio_util::sync::CancellationToken;

use super::Net;
use super::frame::{self, JOIN, KEEPALIVE, NAME, Packet};
use super::stream::Stream;
use super::tls::Credential;
use crate::api::NodeId;
use crate::ticks::Wake;

/// No connection is accepted while this many handshakes are under way.
const HANDSHAKES: usize = 256;
/// How long a caller may hold one of those places.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause after a failed `accept`, as when the process is out of files.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// A connection is not read while this many of its requests are unanswered.
const REQUESTS: usize = 4096;
/// A request of which no more has arrived for this long gets no more keepalives, so its caller gives up the connection.
const RECEIVING_TICKS: u32 = 30;
/// This end closes a connection that has been idle for this long. A caller closes its own much sooner, so
/// only those of vanished nodes last.
const ABANDONED_TICKS: u32 = 3000;

/// Answers a node's request. Each future is first polled in the order in which its link sent the requests.
pub(crate) type Handler = Arc<dyn Fn(Credential, Packet) -> BoxFuture<'static, Packet> + Send + Sync>;

/// One incoming connection.
pub(crate) struct Inbound {
    replies: mpsc::Sender<(u64, Packet)>,
    pub closed: CancellationToken,
    /// For how many more ticks a request that has arrived in part counts as on its way.
    receiving_ticks: AtomicU32,
    /// Whether a reply has been queued since the last tick.
    replied: AtomicBool,
    idle_ticks: AtomicU32,
    /// The caller, and its name for the link that this connection began.
    name: OnceLock<(NodeId, Bytes)>,
    /// The number of the last request that has been handed on, from this connection or one that has joined it.
    last_call: watch::Sender<u64>,
}

/// Opens the socket on which other nodes call this one.
pub(crate) async fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let explain =
        |error: io::Error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"));
    TcpListener::bind(address).await.map_err(explain)
}

/// Accepts connections until it is dropped, and serves each in a task of its own.
pub(crate) async fn listen(net: Arc<Net>, listener: TcpListener, handler: Handler) {
    let handshakes = Arc::new(Semaphore::new(HANDSHAKES));
    loop {
        let permit = handshakes.clone().acquire_owned().await.expect("never closed");
        match listener.accept().await {
            Ok((socket, _)) => {
                let closed = net.stop.child_token();
                let serve = serve(net.clone(), socket, permit, handler.clone(), closed.clone());
                tokio::spawn(async move {
                    if let Some(Err(error)) = closed.run_until_cancelled(serve).await {
                        tracing::debug!(%error, "a connection from another node ended");
                    }
                    closed.cancel();
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection from another node");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn serve(
    net: Arc<Net>,
    socket: TcpStream,
    handshake: OwnedSemaphorePermit,
    handler: Handler,
    closed: CancellationToken,
) -> io::Result<()> {
    let accepted = tokio::time::timeout(HANDSHAKE_TIMEOUT, Box::pin(net.tls.accept(socket))).await?;
    let (stream, peer, address) = accepted.inspect_err(super::warn_if_misconfigured)?;
    drop(handshake);
    // A caller's address is asked for directories, so only a member's is kept.
    let trusted = net.tls.trust.lock().check(peer);
    match trusted {
        Ok(()) => net.heard_from(peer.node, address),
        Err(error) => super::warn_if_misconfigured(&error),
    }
    let (replies, mut frames) = mpsc::channel(REQUESTS);
    let inbound = Arc::new(Inbound {
        replies,
        closed,
        receiving_ticks: AtomicU32::new(0),
        replied: AtomicBool::new(false),
        idle_ticks: AtomicU32::new(0),
        name: OnceLock::new(),
        last_call: watch::Sender::new(0),
    });
    net.inbound.lock().push(inbound.clone());
    let (mut reader, mut writer) = tokio::io::split(stream);
    // Polling the writer second lets it send, without another wake-up, the replies that were ready at once.
    tokio::try_join!(biased; inbound.receive(&net, peer, &mut reader, handler), frame::write_all(&mut writer, &mut frames))?;
    Ok(())
}

impl Inbound {
    async fn receive(
        self: &Arc<Self>,
        net: &Net,
        peer: Credential,
        reader: &mut tokio::io::ReadHalf<Stream>,
        handler: Handler,
    ) -> io::Result<()> {
        // The first connection of the link that this one serves.
        let mut first = self.clone();
        loop {
            let (call, request) =
                frame::read(reader, || first.receiving_ticks.store(RECEIVING_TICKS, Relaxed)).await?;
            self.idle_ticks.store(0, Relaxed);
            match call {
                NAME => _ = self.name.set((peer.node, request.message)),
                JOIN => {
                    let name = (peer.node, request.message);
                    let named = net.inbound.lock().iter().find(|it| it.name.get() == Some(&name)).cloned();
                    first = named.ok_or_else(|| io::Error::other("the link to be joined has ended"))?;
                    self.replies.send((JOIN, Packet::default())).await.map_err(io::Error::other)?;
                }
                _ => {
                    first.hand_on(call, || handler(peer, request)).await?;
                    continue;
                }
            }
            self.receiving_ticks.store(0, Relaxed);
        }
    }

    /// Begins to `answer` a request, once those before it have been begun. If one of them is lost, this connection's
    /// keepalives end, and so the caller closes it.
    async fn hand_on(
        self: &Arc<Self>,
        call: u64,
        answer: impl FnOnce() -> BoxFuture<'static, Packet>,
    ) -> io::Result<()> {
        let is_due = |last: &u64| *last >= call.saturating_sub(1);
        if !is_due(&self.last_call.borrow()) {
            let turn = async { _ = self.last_call.subscribe().wait_for(is_due).await };
            self.closed.run_until_cancelled(turn).await.ok_or(io::ErrorKind::ConnectionAborted)?;
        }
        if *self.last_call.borrow() >= call {
            return Err(io::Error::other("a request's number has been used"));
        }
        let slot = self.replies.clone().reserve_owned().await.map_err(io::Error::other)?;
        self.receiving_ticks.store(0, Relaxed);
        self.idle_ticks.store(0, Relaxed);
        let (answer, this) = (answer(), self.clone());
        let mut reply = Box::pin(async move {
            slot.send((call, answer.await));
            this.replied.store(true, Relaxed);
        });
        // The first poll hands an append to its group, which keeps a leader's appends in order.
        if futures::poll!(tokio::task::unconstrained(&mut reply)).is_pending() {
            tokio::spawn(reply);
        }
        self.last_call.send_replace(call);
        Ok(())
    }

    /// Sends a keepalive to a caller who is waiting, and closes the connection if it is abandoned. Returns whether no
    /// caller is waiting.
    pub(crate) fn tick(&self, wake: Wake) -> bool {
        let count_down = |left: u32| (left > 0).then(|| left.saturating_sub(wake.ticks));
        let is_receiving = self.receiving_ticks.fetch_update(Relaxed, Relaxed, count_down).is_ok();
        let owes_reply = is_receiving || self.replies.capacity() < REQUESTS;
        let has_just_replied = self.replied.swap(false, Relaxed) && wake.ticks == 1;
        if owes_reply && !has_just_replied {
            _ = self.replies.try_send((KEEPALIVE, Packet::default()));
        }
        let idle_ticks = self.idle_ticks.fetch_add(wake.ticks, Relaxed);
        if idle_ticks >= ABANDONED_TICKS && self.replies.capacity() + 1 >= REQUESTS {
            self.closed.cancel();
        }
        !owes_reply
    }
}
