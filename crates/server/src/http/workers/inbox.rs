//! The channel through which other threads reach a worker.

use std::{
    io,
    sync::Arc,
    task::{self, Wake},
    thread::{self, Thread},
    time::Duration,
};

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;

use super::{
    client::{Client, ClientKey},
    requests::Asker,
};
use crate::http::dap::Reply;

/// The `mio` token of a worker's inbox. A connection's token is its slot, which is far smaller.
const INBOX: Token = Token(usize::MAX);

/// Replies, each with the request that it is for.
pub(super) type Replies = Vec<(Asker, Reply)>;

/// What a worker is told.
pub(super) enum Message {
    /// It has become active, and should accept connections.
    Activated,
    /// A client that another worker has passed on.
    Moved(Box<Client>),
    /// A handler wants more of this client's body, or the client has been evicted.
    Woken(ClientKey),
    /// Replies to requests that it has passed to the node.
    Replied(Replies),
    /// The node is stopping.
    Drain,
    /// The drain has run out of time.
    Stop,
}

/// A worker's queue of messages. Sending wakes the worker, whether it is blocked in `epoll` or parked between
/// cycles.
pub(super) struct Inbox {
    queue: Mutex<Queue>,
    waker: Waker,
}

#[derive(Default)]
struct Queue {
    messages: Vec<Message>,
    /// The worker's thread, while it is parked.
    parked: Option<Thread>,
    /// Its task, while it waits as one.
    task: Option<task::Waker>,
    /// Whether the worker may be blocked in `epoll`.
    is_polling: bool,
}

impl Inbox {
    pub(super) fn new(poll: &Poll) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { queue: Mutex::default(), waker: Waker::new(poll.registry(), INBOX)? }))
    }

    /// Removes all messages, the oldest first. The worker is running, so new ones need not wake it.
    pub(super) fn take(&self) -> Vec<Message> {
        std::mem::take(&mut *self.queue.lock()).messages
    }

    /// Parks the worker for `length`, or until there is a message.
    pub(super) fn park(&self, length: Duration) {
        let mut queue = self.queue.lock();
        if queue.messages.is_empty() {
            queue.parked = Some(thread::current());
            drop(queue);
            thread::park_timeout(length);
        }
    }

    /// Waits, as a task, until there is a message.
    pub(super) fn message(&self) -> impl Future<Output = ()> {
        std::future::poll_fn(|context| {
            let mut queue = self.queue.lock();
            if queue.messages.is_empty() {
                queue.task = Some(context.waker().clone());
                return task::Poll::Pending;
            }
            task::Poll::Ready(())
        })
    }

    /// Whether the worker may block in `epoll`, which the next message will then end.
    pub(super) fn may_block(&self) -> bool {
        let mut queue = self.queue.lock();
        queue.is_polling = queue.messages.is_empty();
        queue.is_polling
    }

    pub(super) fn send(&self, message: Message) {
        let mut queue = self.queue.lock();
        queue.messages.push(message);
        // The worker takes all messages at once, so evictions by the hundred cost one system call.
        let (parked, was_polling) = (queue.parked.take(), std::mem::take(&mut queue.is_polling));
        let task = queue.task.take();
        drop(queue);
        task.into_iter().for_each(task::Waker::wake);
        parked.inspect(|thread| thread.unpark());
        if was_polling {
            self.waker.wake().expect("an eventfd can be written");
        }
    }
}

/// The waker that a client's permit and its requests' bodies are given.
pub(super) struct ClientWaker {
    pub inbox: Arc<Inbox>,
    pub key: ClientKey,
}

impl Wake for ClientWaker {
    fn wake(self: Arc<Self>) {
        self.inbox.send(Message::Woken(self.key));
    }
}
