//! What the two kinds of browser share: the node that they visit, and the order that they answer.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, TcpStream},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::channel::mpsc;
use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

use super::{
    messages::{Answer, Order, Outcome},
    short_tls::Template,
};
use crate::fleet::endpoint::Endpoint;

/// What `connect` says when this machine is short of ports or memory.
const SHORTAGES: [Errno; 5] =
    [Errno::ADDRNOTAVAIL, Errno::ADDRINUSE, Errno::AGAIN, Errno::NOBUFS, Errno::NOMEM];

pub(super) struct Node {
    pub endpoint: Endpoint,
    address: SocketAddr,
    /// It is `None` without TLS.
    template: Option<Template>,
    /// Whether its last full handshake passed every check, and made the choices that the short client needs.
    is_usual: AtomicBool,
}

/// One browser's order. The process ends once none is left, so it is kept for as long as the connection is open.
pub(super) struct Visit {
    pub order: Order,
    pub answers: mpsc::UnboundedSender<Answer>,
}

impl Visit {
    pub(super) fn answer(&self, outcome: Outcome) {
        let Order { number, trip, .. } = self.order;
        _ = self.answers.unbounded_send(Answer { number, outcome, delays: trip.delays });
    }
}

impl Node {
    pub(super) fn new(endpoint: Endpoint, address: SocketAddr) -> anyhow::Result<Self> {
        let template = endpoint.hello()?.and_then(Template::new);
        Ok(Self { endpoint, address, template, is_usual: false.into() })
    }

    /// The short client's hello, if that client will do for this node.
    pub(super) fn template(&self) -> Option<&Template> {
        self.template.as_ref().filter(|_| self.is_usual.load(Relaxed))
    }

    pub(super) fn note_handshake(&self, is_usual: bool) {
        self.is_usual.store(is_usual, Relaxed);
    }

    /// Begins a connection, and does not wait for it.
    pub(super) fn connect(&self) -> Result<TcpStream, Outcome> {
        let unsent = |error: io::Error| Outcome::Unsent(format!("no socket for a browser: {error}"));
        let socket = self.socket().map_err(unsent)?;
        if let Err(error) = socket.connect(&self.address.into()) {
            match Errno::from_io_error(&error) {
                Some(Errno::INPROGRESS) => {}
                Some(errno) if SHORTAGES.contains(&errno) => return Err(unsent(error)),
                _ => return Err(Outcome::NoConnection(error.to_string())),
            }
        }
        Ok(socket.into())
    }

    /// On loopback each browser has an address of its own, because one address has only some 28,000 ports.
    fn socket(&self) -> io::Result<Socket> {
        let socket = Socket::new(Domain::for_address(self.address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        if self.address.is_ipv4() && self.address.ip().is_loopback() {
            // A port that `bind` chose would be closed to every other program's `connect`, from any address.
            setsockopt(&socket, IpBindAddressNoPort, &true)?;
            socket
                .bind(&SocketAddr::from((Ipv4Addr::new(127, 1, rand::random(), rand::random()), 0)).into())?;
        }
        Ok(socket)
    }
}
