//! The node's HTTP servers: the listening sockets, and how they stop.
//!
//! A connection first gets a permit from [`admission`]. On the DAP port it is then served by [`fast_path`],
//! which hands it to [`hyper`] at the first request that is out of the ordinary. The admin and metrics ports
//! use [`hyper`] alone. Both servers pass DAP requests to [`dap`]. A client's address is never read.

pub(crate) mod admission;
pub(crate) mod dap;
mod fast_path;
mod hyper;

use std::{
    future::poll_fn,
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Instant,
};

use futures::FutureExt;
use http::Request;
use rustls::{ServerConfig, server::ResolvesServerCert};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep_until,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::{
    admission::{Acceptor, ConnectionPermit, ConnectionTable, Next},
    dap::DapEndpoint,
    fast_path::{GuestSocket, Handover, UploadTray},
    hyper::{Handler, RequestBody, Server, TlsHandover},
};
use crate::tls;

use ::hyper::body::Incoming;

/// What the kernel queues for a client that does not read. By default it takes up to 4 MB for each.
const MAX_UNSENT_BYTES: u32 = 32 << 10;
/// How many newcomers the kernel queues. It takes `net.core.somaxconn` instead if that is less.
const BACKLOG: u32 = 65_535;

/// A handle on all of a node's ports, with which they are opened and then stopped together.
#[derive(Clone, Default)]
pub(crate) struct Servers {
    /// Set by [`Self::shed`].
    shedding: Arc<AtomicBool>,
    /// Cancelled by [`Self::drain`].
    draining: CancellationToken,
    /// The connections' tasks and the fast path's threads, for a drain to wait on.
    connections: TaskTracker,
}

impl Servers {
    /// Serves the DAP address with the fast path, and with `hyper` behind it. With the setting `stock_front_end`, it
    /// is served by `hyper` and unaltered `rustls` alone.
    pub(crate) fn listen_for_dap(
        &self,
        address: SocketAddr,
        certificate: Arc<dyn ResolvesServerCert>,
        table: Arc<ConnectionTable>,
        endpoint: Arc<DapEndpoint>,
    ) -> io::Result<()> {
        let shared = endpoint.clone();
        let handler = move |request| {
            let endpoint = shared.clone();
            async move { Box::pin(endpoint.handle(request)).await }
        };
        if endpoint.node.settings.stock_front_end {
            return self.listen_with_hyper(address, Some(tls::stock_config(certificate)), table, handler);
        }
        let tls = tls::tuned_config(certificate);
        let server = Server::new(Some(tls.clone()), table.limits(), self.shedding.clone());
        let (servers, for_tasks) = (self.clone(), server.clone());
        let hand_over = Box::new(move |Handover { stream, tls, unread, permit }| {
            if let Ok(stream) = TcpStream::from_std(stream) {
                let begun = Some((tls, unread));
                tokio::spawn(servers.serve(for_tasks.clone(), stream, begun, handler.clone(), permit));
            }
        });
        let (servers, shared) = (self.clone(), endpoint.clone());
        let serve_guest = Box::new(move |handover: Handover<GuestSocket>, tray: UploadTray| {
            let Handover { stream, tls, unread, permit } = handover;
            let endpoint = shared.clone();
            let handler = move |request| tray.clone().answer(endpoint.clone(), request);
            servers.serve(server.clone(), stream, Some((tls, unread)), handler, permit).boxed()
        });
        let shedding = self.shedding.clone();
        let shared = fast_path::Shared { endpoint, tls, hand_over, serve_guest, shedding };
        let drain = fast_path::start(bind(address)?.into_std()?, table, shared, &self.connections)?;
        tokio::spawn(self.draining.clone().cancelled_owned().map(|()| drain()));
        Ok(())
    }

    /// Serves the admin or metrics address. `handler` must not wait long for a body.
    pub(crate) fn listen(
        &self,
        address: SocketAddr,
        certificate: Option<Arc<dyn ResolvesServerCert>>,
        table: Arc<ConnectionTable>,
        handler: impl Handler<Incoming>,
    ) -> io::Result<()> {
        let handler =
            move |request: Request<RequestBody>| handler.handle(request.map(RequestBody::into_trusted));
        self.listen_with_hyper(address, certificate.map(tls::stock_config), table, handler)
    }

    fn listen_with_hyper(
        &self,
        address: SocketAddr,
        tls: Option<Arc<ServerConfig>>,
        table: Arc<ConnectionTable>,
        handler: impl Handler,
    ) -> io::Result<()> {
        let server = Server::new(tls, table.limits(), self.shedding.clone());
        let accepting = self.clone().accept(bind(address)?, Acceptor::new(table), server, handler);
        tokio::spawn(self.draining.clone().run_until_cancelled_owned(accepting));
        Ok(())
    }

    /// From now on each connection ends after its next reply, and its client is told so. Idle connections are left
    /// alone, since closing one would race with its next request.
    pub(crate) fn shed(&self) {
        self.shedding.store(true, Relaxed);
    }

    /// Stops accepting, and returns once every request under way has been answered.
    pub(crate) async fn drain(&self) {
        self.shed();
        self.draining.cancel();
        self.connections.close();
        self.connections.wait().await;
    }

    async fn accept(
        self,
        listener: TcpListener,
        mut acceptor: Acceptor<TcpStream>,
        server: Arc<Server>,
        handler: impl Handler,
    ) {
        loop {
            let next = poll_fn(|context| {
                let accept = || match listener.poll_accept(context) {
                    Poll::Ready(accepted) => accepted.map(|(stream, _)| stream),
                    Poll::Pending => Err(ErrorKind::WouldBlock.into()),
                };
                match acceptor.next(Instant::now(), accept) {
                    Next::Empty => Poll::Pending,
                    next => Poll::Ready(next),
                }
            });
            match next.await {
                Next::Admitted(stream, permit) => {
                    tokio::spawn(self.serve(server.clone(), stream, None, handler.clone(), permit));
                }
                Next::Later(due) => sleep_until(due.into()).await,
                Next::Empty => {}
            }
        }
    }

    /// The work of serving one connection with `hyper`, which a drain waits for.
    fn serve<H: Handler, S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
        &self,
        server: Arc<Server>,
        stream: S,
        begun: Option<TlsHandover>,
        handler: H,
        permit: ConnectionPermit,
    ) -> impl Future<Output = ()> + Send + use<H, S> {
        let draining = self.draining.child_token();
        self.connections.track_future(async move {
            server.serve(stream, begun, handler, permit, &draining).await;
        })
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these two.
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
