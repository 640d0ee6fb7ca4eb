//! Accepts connections, and deals them to the threads. A client's address is never kept.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, net::TcpListener};
use tokio::sync::Semaphore;

use super::{DOOR, Inbox, Message};

/// Those that arrive together stay together, up to this many, so that their handshakes fill the vector lanes.
const HAND: usize = 16;
const MAX_HANDS_A_TURN: usize = 64;
/// The usual cause is a lack of file descriptors, which takes time to pass.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub(super) struct Door {
    listener: TcpListener,
    places: Arc<Semaphore>,
    inboxes: Vec<Arc<Inbox>>,
    hands: usize,
    /// When to accept next, if a connection may be waiting.
    pub due: Option<Instant>,
}

impl Door {
    pub fn new(
        listener: std::net::TcpListener,
        registry: &Registry,
        max_connections: u32,
        inboxes: Vec<Arc<Inbox>>,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, DOOR, Interest::READABLE)?;
        let places = Arc::new(Semaphore::new(max_connections as usize));
        Ok(Self { listener, places, inboxes, hands: 0, due: None })
    }

    pub fn admit(&mut self, now: Instant) {
        for _ in 0..MAX_HANDS_A_TURN {
            let mut hand = Vec::new();
            for _ in 0..HAND {
                match self.due.is_some_and(|due| due <= now).then(|| self.listener.accept()) {
                    None => break,
                    // Past the limit a connection is closed at once, so that its client can try another node.
                    Some(Ok((stream, _))) => {
                        hand.extend(self.places.clone().try_acquire_owned().map(|place| (stream, place)))
                    }
                    Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => self.due = None,
                    Some(Err(error)) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        self.due = Some(now + PAUSE_AFTER_FAILURE);
                    }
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
