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
use rustls::{ServerConfig, server::ResolvesServerCert};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{
    activity::{Activity, IDLE},
    direct, tls,
};
use crate::{Node, Trouble, api::Refusal};

const HANDSHAKE_WITHIN: Duration = Duration::from_secs(10);
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// The most that one read takes, and so the most that a connection buffers.
const READ_BUFFER_BYTES: usize = 128 << 10;
const MAX_STREAMS: u32 = 256;
/// A connection may always have this many requests under way. For more, all share `max_connections` places.
const OWN_REQUESTS: usize = 4;
/// Large enough for a job to cross a long link at speed.
const WINDOW_BYTES: u32 = 1 << 20;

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

#[derive(Clone, Default)]
pub(super) struct Servers {
    draining: CancellationToken,
    connections: TaskTracker,
}

struct Server<H> {
    tls: Option<Arc<ServerConfig>>,
    http: Builder<TokioExecutor>,
    handler: H,
    shared_requests: Arc<Semaphore>,
    /// Takes the commonest uploads in place of `handler`.
    uploads: Option<Arc<Node>>,
}

impl Servers {
    pub fn listen(
        &self,
        address: SocketAddr,
        certificate: Option<Arc<dyn ResolvesServerCert>>,
        max_connections: u32,
        handler: impl Handler,
        uploads: Option<Arc<Node>>,
    ) -> io::Result<()> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Accepted sockets inherit this.
        socket.set_nodelay(true)?;
        socket.bind(address)?;
        let mut http = Builder::new(TokioExecutor::new());
        http.http1().max_buf_size(READ_BUFFER_BYTES).header_read_timeout(None).writev(false);
        http.http2()
            .timer(TokioTimer::new())
            .max_concurrent_streams(MAX_STREAMS)
            .max_header_list_size(MAX_HEADER_BYTES)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES);
        let (tls, shared_requests) =
            (certificate.map(tls::server_config), Semaphore::new(max_connections as usize).into());
        let server = Arc::new(Server { tls, http, handler, shared_requests, uploads });
        let accepting = self.clone().accept(socket.listen(4096)?, max_connections, server);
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
        let slots = Arc::new(Semaphore::new(max_connections as usize));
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
            let Ok(slot) = slots.clone().try_acquire_owned() else { continue };
            let (server, draining) = (server.clone(), self.draining.child_token());
            self.connections.spawn(async move {
                server.serve(stream, &draining).await;
                drop(slot);
            });
        }
    }
}

impl<H: Handler> Server<H> {
    async fn serve(&self, stream: TcpStream, draining: &CancellationToken) -> Option<()> {
        let Some(config) = self.tls.clone() else {
            return Box::pin(self.serve_any(stream, draining)).await;
        };
        let mut stream = Box::pin(timeout(HANDSHAKE_WITHIN, tls::accept(config, stream))).await.ok()?.ok()?;
        let mut unread = Vec::new();
        if let Some(node) = &self.uploads
            && stream.get_ref().1.alpn_protocol() != Some(b"h2")
        {
            let activity = Activity::default();
            let mut uploads = pin!(direct::serve(node, &mut stream, &activity));
            unread = tokio::select! {
                biased;
                ended = &mut uploads => ended.ok()??,
                () = activity.closing(draining) => {
                    return timeout(IDLE, activity.is_busy().then_some(uploads)?).await.ok().map(drop);
                }
            };
        }
        Box::pin(async {
            let (reader, writer) = tokio::io::split(stream);
            self.serve_any(tokio::io::join(Cursor::new(unread).chain(reader), writer), draining).await
        })
        .await
    }

    async fn serve_any<S>(&self, stream: S, draining: &CancellationToken) -> Option<()>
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
        let mut connection = pin!(self.http.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            ended = connection.as_mut() => return ended.ok(),
            () = activity.closing(draining) => {}
        }
        connection.as_mut().graceful_shutdown();
        timeout(IDLE, connection).await.ok()?.ok()
    }
}
