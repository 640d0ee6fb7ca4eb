//! Accepts connections and serves HTTP/1.1 and HTTP/2 on them. A client's address is never read.

use std::{
    convert::Infallible,
    io::{self, Cursor},
    net::SocketAddr,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::ready};
use http::{Request, Response};
use http_body_util::Full;
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
};
use rustls::{ServerConfig, ServerConnection, server::ResolvesServerCert};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, BufReader},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{
    activity::{Activity, IDLE},
    direct::{self, Handover, Place},
    tls,
};
use crate::{Node, Trouble, api::Refusal};

const MAX_HEADER_BYTES: u32 = 16 << 10;
/// The most that one read takes, and so the most that a connection buffers.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// `rustls` asks for 4 KB at a time.
const SOCKET_BUFFER_BYTES: usize = 32 << 10;
const MAX_STREAMS: u32 = 256;
/// A connection may always have this many requests under way. For more, all share `max_connections` places.
const OWN_REQUESTS: usize = 4;
/// Large enough for a job to cross a long link at speed.
const WIDE_WINDOW_BYTES: u32 = 1 << 20;
/// A client can fill its window before its request is judged, so only one connection in this many has a wide one.
const CONNECTIONS_A_WIDE_WINDOW: u32 = 64;
const NARROW_WINDOW_BYTES: u32 = 65_535;

pub(super) trait Handler: Send + Sync + 'static {
    fn handle(
        &self,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<Bytes>> + Send + 'static + use<Self>;
}

impl<H, F> Handler for H
where
    H: Fn(Request<Incoming>) -> F + Send + Sync + 'static,
    F: Future<Output = Response<Bytes>> + Send + 'static,
{
    fn handle(
        &self,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<Bytes>> + Send + 'static + use<H, F> {
        self(request)
    }
}

/// A TLS connection that another thread began, and the plaintext that it has taken.
type Begun = (ServerConnection, Vec<u8>);

#[derive(Clone, Default)]
pub(super) struct Servers {
    draining: CancellationToken,
    connections: TaskTracker,
}

struct Server<H> {
    tls: Option<Arc<ServerConfig>>,
    handler: H,
    shared_requests: Arc<Semaphore>,
    wide_windows: Semaphore,
}

impl Servers {
    /// Serves the DAP address. `handler` gets the connections that [`direct`] hands over.
    pub fn listen_for_dap(
        &self,
        address: SocketAddr,
        certificate: Arc<dyn ResolvesServerCert>,
        node: Arc<Node>,
        handler: impl Handler,
    ) -> io::Result<()> {
        let tls = tls::server_config(certificate);
        let server = Server::new(Some(tls.clone()), node.settings.max_connections, handler);
        let servers = self.clone();
        let hand_over = Box::new(move |Handover { stream, tls, unread, place }| {
            if let Ok(stream) = TcpStream::from_std(stream) {
                servers.spawn(server.clone(), stream, Some((tls, unread)), place);
            }
        });
        let setting = direct::Setting { node, tls, hand_over };
        let drain = direct::start(bind(address)?.into_std()?, setting, &self.connections)?;
        tokio::spawn(self.draining.clone().cancelled_owned().map(|()| drain()));
        Ok(())
    }

    pub fn listen(
        &self,
        address: SocketAddr,
        certificate: Option<Arc<dyn ResolvesServerCert>>,
        max_connections: u32,
        handler: impl Handler,
    ) -> io::Result<()> {
        let server = Server::new(certificate.map(tls::server_config), max_connections, handler);
        let accepting = self.clone().accept(bind(address)?, max_connections, server);
        tokio::spawn(self.draining.clone().run_until_cancelled_owned(accepting));
        Ok(())
    }

    /// Stops accepting, and returns once every request under way has been answered.
    pub async fn drain(&self) {
        self.draining.cancel();
        self.connections.close();
        self.connections.wait().await;
    }

    async fn accept(self, listener: TcpListener, max_connections: u32, server: Arc<Server<impl Handler>>) {
        let places = Arc::new(Semaphore::new(max_connections as usize));
        loop {
            let stream = match listener.accept().await {
                Ok((stream, _)) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            // Past the limit a connection is closed at once, so that its client can try another node.
            if let Ok(place) = places.clone().try_acquire_owned() {
                self.spawn(server.clone(), stream, None, place);
            }
        }
    }

    fn spawn(
        &self,
        server: Arc<Server<impl Handler>>,
        stream: TcpStream,
        begun: Option<Begun>,
        place: Place,
    ) {
        let draining = self.draining.child_token();
        self.connections.spawn(async move {
            server.serve(stream, begun, &draining).await;
            drop(place);
        });
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

fn protocols(window_bytes: u32) -> Builder<TokioExecutor> {
    let mut http = Builder::new(TokioExecutor::new());
    http.http1().max_buf_size(READ_BUFFER_BYTES).header_read_timeout(None).writev(false);
    http.http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(MAX_HEADER_BYTES)
        .initial_stream_window_size(window_bytes)
        .initial_connection_window_size(window_bytes);
    http
}

impl<H: Handler> Server<H> {
    fn new(tls: Option<Arc<ServerConfig>>, max_connections: u32, handler: H) -> Arc<Self> {
        let shared_requests = Semaphore::new(max_connections as usize).into();
        let wide_windows = Semaphore::new(max_connections.div_ceil(CONNECTIONS_A_WIDE_WINDOW) as usize);
        Arc::new(Self { tls, handler, shared_requests, wide_windows })
    }

    async fn serve(
        &self,
        stream: TcpStream,
        begun: Option<Begun>,
        draining: &CancellationToken,
    ) -> Option<()> {
        let Some(config) = self.tls.clone() else {
            return Box::pin(self.serve_any(stream, NARROW_WINDOW_BYTES, draining)).await;
        };
        let (tls, unread) = begun.unzip();
        let stream = BufReader::with_capacity(SOCKET_BUFFER_BYTES, stream);
        let stream = Box::pin(tls::accept(config, stream, tls)).await.ok()?;
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        let wide = is_http2.then(|| self.wide_windows.try_acquire().ok()).flatten();
        let window_bytes = if wide.is_some() { WIDE_WINDOW_BYTES } else { NARROW_WINDOW_BYTES };
        let (reader, writer) = tokio::io::split(stream);
        let reader = Cursor::new(unread.unwrap_or_default()).chain(reader);
        Box::pin(self.serve_any(tokio::io::join(reader, writer), window_bytes, draining)).await
    }

    async fn serve_any<S>(&self, stream: S, window_bytes: u32, draining: &CancellationToken) -> Option<()>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let (activity, own_requests) = (Activity::default(), Arc::new(Semaphore::new(OWN_REQUESTS)));
        let service = service_fn(|request| {
            activity.begin();
            let take = |places: &Arc<Semaphore>| places.clone().try_acquire_owned().ok();
            let reply = match take(&own_requests).or_else(|| take(&self.shared_requests)) {
                Some(place) => self.handler.handle(request).inspect(|_| drop(place)).left_future(),
                None => {
                    let refusal = Refusal::Later(Trouble::Busy("too many requests are under way"));
                    ready(refusal.into_reply(None)).right_future()
                }
            };
            reply.map(|reply| Ok::<_, Infallible>(reply.map(Full::new)))
        });
        let http = protocols(window_bytes);
        let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            ended = connection.as_mut() => return ended.ok(),
            () = activity.closing(draining) => {}
        }
        connection.as_mut().graceful_shutdown();
        timeout(IDLE, connection).await.ok()?.ok()
    }
}
