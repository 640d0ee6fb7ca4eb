//! A worker's share of the listening socket. Each active worker accepts for itself, after it has served the connections
//! that it has. So an overloaded node leaves newcomers in the kernel's queue. A client's address is never kept.

use std::{os::fd::AsRawFd, sync::Arc, time::Instant};

use mio::{
    Interest, Registry, Token,
    net::{TcpListener, TcpStream},
    unix::SourceFd,
};
use parking_lot::Mutex;

use crate::http::admission::{Acceptor, ConnectionPermit, ConnectionTable, Next};

/// The `mio` token of the listening socket.
pub(super) const LISTENER: Token = Token(usize::MAX - 1);

/// One worker's handle on the socket, which closes when the last is dropped.
#[derive(Clone)]
pub(super) struct Listener {
    shared: Arc<(TcpListener, Mutex<Acceptor<TcpStream>>)>,
    is_watched: bool,
    /// When to accept next, if a connection may be waiting.
    pub due: Option<Instant>,
}

impl Listener {
    pub(super) fn new(socket: std::net::TcpListener, table: Arc<ConnectionTable>) -> Self {
        let shared = Arc::new((TcpListener::from_std(socket), Mutex::new(Acceptor::new(table))));
        Self { shared, is_watched: false, due: None }
    }

    /// Has `registry` report newcomers, or no longer. If it has no memory for that, the next call tries again.
    pub(super) fn watch(&mut self, registry: &Registry, is_wanted: bool) {
        let source = &mut SourceFd(&self.shared.0.as_raw_fd());
        let changed = match (self.is_watched, is_wanted) {
            (false, true) => registry.register(source, LISTENER, Interest::READABLE),
            (true, false) => registry.deregister(source),
            _ => return,
        };
        if changed.is_ok() {
            self.is_watched = is_wanted;
        }
    }

    /// Accepts up to `most` of the waiting connections for which the port has room.
    pub(super) fn accept(&mut self, now: Instant, most: usize) -> Vec<(TcpStream, ConnectionPermit)> {
        let (socket, acceptor) = &*self.shared;
        let mut accepted = Vec::new();
        while accepted.len() < most && self.due.is_some_and(|due| due <= now) {
            match acceptor.lock().next(now, || socket.accept().map(|(stream, _)| stream)) {
                Next::Admitted(stream, permit) => accepted.push((stream, permit)),
                Next::Empty => self.due = None,
                Next::Later(due) => self.due = Some(due),
            }
        }
        accepted
    }
}
