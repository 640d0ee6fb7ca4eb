//! The general HTTP server: `hyper`, for HTTP/1.1 and HTTP/2, with every buffer bounded and charged to the
//! connection's permit.

mod activity;
mod detached;
mod streams;
#[cfg(test)]
mod tests;

use std::{
    convert::Infallible,
    future::poll_fn,
    io::Cursor,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use http::{HeaderValue, Request, Response, Version, header::CONNECTION};
use http_body_util::Full;
use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto::Builder,
};
use rustls::{ServerConfig, ServerConnection};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, BufReader},
    sync::Semaphore,
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use self::{
    activity::{ADVANCE_BYTES, Activity, Exchange, WatchedSocket},
    detached::DetachOnDrop,
    streams::{NewStreams, Streams},
};
use super::{
    admission::{ConnectionPermit, MAX_STALL, PortLimits},
    dap::token,
};
use crate::tls::{self, speaks_http2};

pub(super) use self::activity::RequestBody;

/// The most that an HTTP/2 request's headers may hold.
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// The most that one read takes, and so the most that a connection buffers.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// The buffer between the socket and `rustls`, which would otherwise make a system call for every 4 KB.
const SOCKET_BUFFER_BYTES: usize = 32 << 10;
/// The same for an HTTP/2 connection with a narrow window, which carries little.
const NARROW_SOCKET_BUFFER_BYTES: usize = 4 << 10;
/// The memory of an HTTP/1.1 connection with full buffers: those two, `hyper`'s for writing, and two TLS records.
const HTTP1_BYTES: usize = 112 << 10;
/// The same for HTTP/2: a frame each way, the tables of headers, and two TLS records.
const HTTP2_BYTES: usize = 80 << 10;
/// The most requests that an HTTP/2 connection with a narrow window may have under way.
const NARROW_STREAMS: u32 = 256;
/// The same with a wide window. A relay sends thousands of uploads a second on each of a few connections.
const WIDE_STREAMS: u32 = 1024;
/// The most requests that a client may cancel before the node has looked at them. A proxy passes on its clients'
/// cancellations, and they pile up while the node is paused.
const MAX_UNSEEN_RESETS: usize = WIDE_STREAMS as usize;
/// The larger of the two HTTP/2 flow-control windows. It lets a job cross a long link at speed.
const WIDE_WINDOW_BYTES: u32 = 1 << 20;
/// One connection in this many may have a wide window, and together those take at most an eighth of their
/// port's memory. They are rationed because a client can fill its window before its request is judged.
const CONNECTIONS_A_WIDE_WINDOW: usize = 64;
/// Every other connection's window, which is HTTP/2's default.
const NARROW_WINDOW_BYTES: u32 = 65_535;

/// Answers requests that have this type of body.
pub(crate) trait Handler<B = RequestBody>: Clone + Send + Sync + 'static {
    fn handle(
        &self,
        request: Request<B>,
    ) -> impl Future<Output = Response<Bytes>> + Send + 'static + use<Self, B>;
}

impl<H, F, B> Handler<B> for H
where
    H: Fn(Request<B>) -> F + Clone + Send + Sync + 'static,
    F: Future<Output = Response<Bytes>> + Send + 'static,
{
    fn handle(
        &self,
        request: Request<B>,
    ) -> impl Future<Output = Response<Bytes>> + Send + 'static + use<H, F, B> {
        self(request)
    }
}

/// A TLS connection that another thread began, and the plaintext that it has taken.
pub(super) type TlsHandover = (ServerConnection, Vec<u8>);

/// What the connections of one port share.
pub(super) struct Server {
    tls: Option<Arc<ServerConfig>>,
    shedding: Arc<AtomicBool>,
    /// A permit for each wide window that the port can afford.
    wide_windows: Semaphore,
}

/// The most requests that an HTTP/2 connection with this window may have under way.
fn max_streams(window_bytes: u32) -> u32 {
    if window_bytes == WIDE_WINDOW_BYTES { WIDE_STREAMS } else { NARROW_STREAMS }
}

/// `hyper`'s settings for a connection with this HTTP/2 window.
fn protocols(window_bytes: u32, streams: NewStreams) -> Builder<NewStreams> {
    let mut http = Builder::new(streams);
    http.http1().max_buf_size(READ_BUFFER_BYTES).header_read_timeout(None).writev(false).half_close(true);
    http.http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(max_streams(window_bytes))
        .max_pending_accept_reset_streams(MAX_UNSEEN_RESETS)
        .max_header_list_size(MAX_HEADER_BYTES)
        .initial_stream_window_size(window_bytes)
        .initial_connection_window_size(window_bytes);
    http
}

impl Server {
    pub(super) fn new(
        tls: Option<Arc<ServerConfig>>,
        limits: &PortLimits,
        shedding: Arc<AtomicBool>,
    ) -> Arc<Self> {
        let affordable = limits.bytes / 8 / WIDE_WINDOW_BYTES as usize;
        let wide_windows = limits.connections.div_ceil(CONNECTIONS_A_WIDE_WINDOW).min(affordable);
        Arc::new(Self { tls, shedding, wide_windows: Semaphore::new(wide_windows) })
    }

    /// Serves one connection to its end: waits for memory, finishes the TLS handshake, and then speaks HTTP.
    pub(super) async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        begun: Option<TlsHandover>,
        handler: impl Handler,
        permit: ConnectionPermit,
        draining: &CancellationToken,
    ) -> Option<()> {
        let (tls, unread) = begun.unzip();
        let is_http2 = tls.as_ref().is_some_and(speaks_http2);
        let wide = is_http2.then(|| self.wide_windows.try_acquire().ok()).flatten();
        let (bytes, socket_buffer_bytes) = match (is_http2, &wide) {
            (false, _) => (HTTP1_BYTES, SOCKET_BUFFER_BYTES),
            (true, Some(_)) => (HTTP2_BYTES + SOCKET_BUFFER_BYTES, SOCKET_BUFFER_BYTES),
            (true, None) => (HTTP2_BYTES, NARROW_SOCKET_BUFFER_BYTES),
        };
        let advance_bytes = if is_http2 { ADVANCE_BYTES } else { 0 };
        permit.unless_evicted(permit.reserve(bytes + advance_bytes)).await?;
        let Some(config) = self.tls.clone() else {
            return Box::pin(self.serve_http(
                stream,
                handler,
                Activity::new(permit, bytes, None),
                None,
                draining,
            ))
            .await;
        };
        let stream = BufReader::with_capacity(socket_buffer_bytes, stream);
        let stream = permit.unless_evicted(Box::pin(tls::accept(config, stream, tls))).await?;
        let stream = stream.inspect_err(|error| permit.table().handshakes.note_error(error)).ok()?;
        let window_bytes = if wide.is_some() { WIDE_WINDOW_BYTES } else { NARROW_WINDOW_BYTES };
        let window_bytes = speaks_http2(stream.get_ref().1).then_some(window_bytes);
        let activity = Activity::new(permit, bytes, window_bytes.map(|bytes| bytes as usize));
        let (reader, writer) = tokio::io::split(stream);
        let reader = Cursor::new(unread.unwrap_or_default()).chain(reader);
        Box::pin(self.serve_http(tokio::io::join(reader, writer), handler, activity, window_bytes, draining))
            .await
    }

    /// Serves requests until the client leaves, or the connection is evicted, times out or is drained.
    /// `draining` is this connection's own token, so cancelling it closes no other.
    async fn serve_http<S>(
        &self,
        stream: S,
        handler: impl Handler,
        activity: Arc<Activity>,
        window_bytes: Option<u32>,
        draining: &CancellationToken,
    ) -> Option<()>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let window_bytes = window_bytes.unwrap_or(NARROW_WINDOW_BYTES);
        let places = Arc::new(Semaphore::new(max_streams(window_bytes) as usize));
        let service = service_fn(|request| {
            let (exchange, request) = Exchange::begin(&activity, request);
            let is_shed = self.shedding.load(Relaxed);
            let is_http2 = request.version() == Version::HTTP_2;
            if is_shed && is_http2 {
                draining.cancel();
            }
            // An upload is stored even if its client has gone, and counts as a stream until then. The peer and the
            // collector ask again, so their work ends with their request.
            let is_public = token(request.headers()).is_none();
            let work = handler.handle(request);
            let places = places.clone();
            async move {
                let place = places.acquire_owned().await;
                let work = async move {
                    let mut reply = work.await;
                    drop(place);
                    if is_shed && !is_http2 {
                        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                    }
                    exchange.reply(reply).map(Full::new)
                };
                Ok::<_, Infallible>(if is_public {
                    DetachOnDrop::new(work).await
                } else {
                    Box::pin(work).await
                })
            }
        });
        let mut streams = Streams::default();
        let http = protocols(window_bytes, streams.new.clone());
        let socket = TokioIo::new(WatchedSocket::new(stream, activity.clone()));
        let mut connection = pin!(http.serve_connection(socket, service));
        tokio::select! {
            biased;
            ended = poll_fn(|context| streams.poll_with(connection.as_mut(), context)) => return ended.ok(),
            tells_client = activity.closing(draining) => tells_client.then_some(())?,
        }
        // HTTP/2 sends GOAWAY and a ping, and serves every request that comes before the ping's answer. HTTP/1.1
        // finishes the request under way, if there is one.
        connection.as_mut().graceful_shutdown();
        let connection = poll_fn(|context| streams.poll_with(connection.as_mut(), context));
        tokio::select! {
            biased;
            ended = timeout(2 * MAX_STALL, connection) => ended.ok()?.ok(),
            () = activity.lingered(), if !draining.is_cancelled() => None,
        }
    }
}
