//! Accepts connections and serves HTTP/1.1 and HTTP/2 on them. A client's address is never read.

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

use ::hyper::body::Incoming;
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
    hyper::{Begun, Handler, RequestBody, Server},
};
use crate::tls;

/// What the kernel queues for a client that does not read. By default it takes up to 4 MB for each.
const MAX_UNSENT_BYTES: u32 = 32 << 10;
/// How many newcomers the kernel queues. It takes `net.core.somaxconn` instead if that is less.
const BACKLOG: u32 = 65_535;

#[derive(Clone, Default)]
pub(crate) struct Servers {
    shedding: Arc<AtomicBool>,
    draining: CancellationToken,
    connections: TaskTracker,
}

impl Servers {
    /// Serves the DAP address. `handler` gets the connections that [`fast_path`] hands over.
    pub fn listen_for_dap(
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
        let setting = fast_path::Setting { endpoint, tls, hand_over, shedding: self.shedding.clone() };
        let drain = fast_path::start(bind(address)?.into_std()?, table, setting, &self.connections)?;
        tokio::spawn(self.draining.clone().cancelled_owned().map(|()| drain()));
        Ok(())
    }

    /// Serves the admin or metrics address. `handler` must not wait long for a body.
    pub fn listen(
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
    pub fn shed(&self) {
        self.shedding.store(true, Relaxed);
    }

    /// Stops accepting, and returns once every request under way has been answered.
    pub async fn drain(&self) {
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
                    Next::Nobody => Poll::Pending,
                    next => Poll::Ready(next),
                }
            });
            match next.await {
                Next::Admitted(stream, permit) => self.spawn(server.clone(), stream, None, permit),
                Next::Later(due) => sleep_until(due.into()).await,
                Next::Nobody => {}
            }
        }
    }

    fn spawn(
        &self,
        server: Arc<Server<impl Handler>>,
        stream: TcpStream,
        begun: Option<Begun>,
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
