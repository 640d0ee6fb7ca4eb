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
use rustls::server::ResolvesServerCert;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep_until,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::{
    admission::{Acceptor, ConnectionPermit, ConnectionTable, Next},
    dap::DapEndpoint,
    fast_path::Handover,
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
    /// Serves the DAP address with the fast path, and with `hyper` behind it.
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
            async move { endpoint.handle(request).await }
        };
        let tls = tls::server_config(certificate);
        let server = Server::new(Some(tls.clone()), table.limits(), self.shedding.clone(), handler);
        let servers = self.clone();
        let hand_over = Box::new(move |Handover { stream, tls, unread, permit }| {
            if let Ok(stream) = TcpStream::from_std(stream) {
                servers.spawn(server.clone(), stream, Some((tls, unread)), permit);
            }
        });
        let shared = fast_path::Shared { endpoint, tls, hand_over, shedding: self.shedding.clone() };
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
        let server =
            Server::new(certificate.map(tls::server_config), table.limits(), self.shedding.clone(), handler);
        let accepting = self.clone().accept(bind(address)?, Acceptor::new(table), server);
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
        server: Arc<Server<impl Handler>>,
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
                Next::Admitted(stream, permit) => self.spawn(server.clone(), stream, None, permit),
                Next::Later(due) => sleep_until(due.into()).await,
                Next::Empty => {}
            }
        }
    }

    fn spawn(
        &self,
        server: Arc<Server<impl Handler>>,
        stream: TcpStream,
        begun: Option<TlsHandover>,
        permit: ConnectionPermit,
    ) {
        let draining = self.draining.child_token();
        self.connections.spawn(async move { server.serve(stream, begun, permit, &draining).await });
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
