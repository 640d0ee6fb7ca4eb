//! Accepts connections, and deals them to the threads. A client's address is never kept.

use std::{io, sync::Arc, time::Instant};

use mio::{
    Interest, Registry,
    net::{TcpListener, TcpStream},
};

use super::{DOOR, Inbox, Message};
use crate::http::admission::{Acceptor, ConnectionTable, Next};

/// Those that arrive together stay together, up to this many, so that their handshakes fill the vector lanes.
const HAND: usize = 16;
const MAX_HANDS_A_TURN: usize = 64;

pub(super) struct Door {
    listener: TcpListener,
    acceptor: Acceptor<TcpStream>,
    inboxes: Vec<Arc<Inbox>>,
    hands: usize,
    /// When to accept next, if a connection may be waiting.
    pub due: Option<Instant>,
}

impl Door {
    pub fn new(
        listener: std::net::TcpListener,
        registry: &Registry,
        table: Arc<ConnectionTable>,
        inboxes: Vec<Arc<Inbox>>,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, DOOR, Interest::READABLE)?;
        Ok(Self { listener, acceptor: Acceptor::new(table), inboxes, hands: 0, due: None })
    }

    pub fn admit(&mut self, now: Instant) {
        for _ in 0..MAX_HANDS_A_TURN {
            let mut hand = Vec::new();
            for _ in 0..HAND {
                if self.due.is_none_or(|due| due > now) {
                    break;
                }
                match self.acceptor.next(now, || self.listener.accept().map(|(stream, _)| stream)) {
                    Next::Admitted(stream, permit) => hand.push((stream, permit)),
                    Next::Nobody => self.due = None,
                    Next::Later(due) => self.due = Some(due),
                }
            }
            if hand.is_empty() {
                return;
            }
            self.inboxes[self.hands % self.inboxes.len()].send(Message::Accepted(hand));
            self.hands += 1;
        }
    }

    /// Admits those who are already waiting, and then tells every thread to drain.
    pub fn close(mut self, now: Instant) {
        self.due = Some(now);
        self.admit(now);
        self.inboxes.iter().for_each(|inbox| inbox.send(Message::Drain));
    }
}
