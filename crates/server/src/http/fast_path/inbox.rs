//! The channel through which other threads reach a worker.

use std::{
    io,
    sync::{Arc, OnceLock},
    task::Wake,
    thread::{self, Thread},
};

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;

use crate::http::{admission::ConnectionPermit, dap::Reply};

/// The `mio` token of a worker's inbox. A connection's token is its key, which is far smaller.
const INBOX: Token = Token(usize::MAX);

/// Replies, each for the connection with that key.
pub(super) type Replies = Vec<(usize, Reply)>;

/// What a worker is told.
pub(super) enum Message {
    /// New connections for it to serve.
    Accepted(Vec<(mio::net::TcpStream, ConnectionPermit)>),
    /// Replies to requests that it has passed to the node.
    Replied(Replies),
    /// The connection with this key may have been evicted.
    Evicted(usize),
    /// The node is stopping, and no connection comes after this.
    Drain,
}

/// A worker's queue of messages. Sending wakes the worker, whether it is blocked in `epoll` or parked between
/// cycles.
pub(super) struct Inbox {
    messages: Mutex<Vec<Message>>,
    waker: Waker,
    thread: OnceLock<Thread>,
}

impl Inbox {
    pub(super) fn new(poll: &Poll) -> io::Result<Arc<Self>> {
        let waker = Waker::new(poll.registry(), INBOX)?;
        Ok(Arc::new(Self { messages: Mutex::default(), waker, thread: Default::default() }))
    }

    /// Makes the calling thread the one that messages wake.
    pub(super) fn attach(&self) {
        self.thread.get_or_init(thread::current);
    }

    /// Removes all messages, the oldest first.
    pub(super) fn take(&self) -> Vec<Message> {
        std::mem::take(&mut self.messages.lock())
    }

    pub(super) fn send(&self, message: Message) {
        let mut messages = self.messages.lock();
        messages.push(message);
        let is_first = messages.len() == 1;
        drop(messages);
        // The thread takes all messages at once, so evictions by the hundred cost one system call.
        if is_first {
            self.waker.wake().expect("an eventfd can be written");
            self.thread.get().inspect(|thread| thread.unpark());
        }
    }
}

/// The waker that a connection's permit is given. It tells the connection's worker of an eviction.
pub(super) struct EvictionWaker {
    pub inbox: Arc<Inbox>,
    pub key: usize,
}

impl Wake for EvictionWaker {
    fn wake(self: Arc<Self>) {
        self.inbox.send(Message::Evicted(self.key));
    }
}
