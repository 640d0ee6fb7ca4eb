//! Accepts connections, and distributes them to the workers in round-robin order. A client's address is never
//! kept.

use std::{io, sync::Arc, time::Instant};

use mio::{
    Interest, Registry, Token,
    net::{TcpListener, TcpStream},
};

use super::inbox::{Inbox, Message};
use crate::http::admission::{Acceptor, ConnectionTable, Next};

/// The `mio` token of the listening socket.
pub(super) const LISTENER: Token = Token(usize::MAX - 1);
/// The most connections that go to one worker at a time. Those that arrive together stay together, so that
/// their handshakes fill a SIMD batch.
const GROUP_SIZE: usize = 16;
/// The most groups that are accepted in one cycle, so that the first worker also serves its own connections.
const MAX_GROUPS_A_CYCLE: usize = 64;

/// The owner of the listening socket. The first worker runs it.
pub(super) struct Dispatcher {
    listener: TcpListener,
    acceptor: Acceptor<TcpStream>,
    inboxes: Vec<Arc<Inbox>>,
    /// A count that picks the next worker.
    groups_sent: usize,
    /// When to accept next, if a connection may be waiting.
    pub due: Option<Instant>,
}

impl Dispatcher {
    pub(super) fn new(
        listener: std::net::TcpListener,
        registry: &Registry,
        table: Arc<ConnectionTable>,
        inboxes: Vec<Arc<Inbox>>,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Self { listener, acceptor: Acceptor::new(table), inboxes, groups_sent: 0, due: None })
    }

    /// Accepts and distributes the waiting connections for which the port has room.
    pub(super) fn admit(&mut self, now: Instant) {
        for _ in 0..MAX_GROUPS_A_CYCLE {
            let mut group = Vec::new();
            for _ in 0..GROUP_SIZE {
                if self.due.is_none_or(|due| due > now) {
                    break;
                }
                match self.acceptor.next(now, || self.listener.accept().map(|(stream, _)| stream)) {
                    Next::Admitted(stream, permit) => group.push((stream, permit)),
                    Next::Empty => self.due = None,
                    Next::Later(due) => self.due = Some(due),
                }
            }
            if group.is_empty() {
                return;
            }
            self.inboxes[self.groups_sent % self.inboxes.len()].send(Message::Accepted(group));
            self.groups_sent += 1;
        }
    }

    /// Admits those who are already waiting, and then tells every thread to drain.
    pub(super) fn close(mut self, now: Instant) {
        self.due = Some(now);
        self.admit(now);
        self.inboxes.iter().for_each(|inbox| inbox.send(Message::Drain));
    }
}
