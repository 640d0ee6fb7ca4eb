//! Serves the DAP address. Browsers' requests are most of what a node does, so they take a path of their own.
//!
//! A few threads each own some connections and serve them in *turns*, with no task for a connection and no
//! wake-up for a request. The handshakes of a turn share their X25519, and its reports join an entry together.
//! Only HTTP/1.1's commonest forms are taken: a public resource, a small body with one `Content-Length`, and no
//! header that changes framing. At anything else the connection passes to `hyper` for good.

mod connection;
mod dispatcher;
mod head;
mod reply;
mod requests;
mod session;
mod worker;

use std::{
    io,
    sync::{Arc, atomic::AtomicBool},
    task::Wake,
    thread,
};

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;
use rustls::{ServerConfig, ServerConnection};
use tokio::runtime::Handle;
use tokio_util::task::TaskTracker;

use self::{dispatcher::Door, requests::Answers, worker::Worker};
use super::admission::{ConnectionPermit, ConnectionTable};
use crate::http::dap::DapEndpoint;

const INBOX: Token = Token(usize::MAX);
const DOOR: Token = Token(usize::MAX - 1);

/// A connection that this module will not serve any further.
pub(super) struct Handover {
    pub stream: std::net::TcpStream,
    pub tls: ServerConnection,
    /// Plaintext that has been taken from `tls`, from the start of a request.
    pub unread: Vec<u8>,
    pub permit: ConnectionPermit,
}

/// What the threads share.
pub(super) struct Setting {
    pub endpoint: Arc<DapEndpoint>,
    pub tls: Arc<ServerConfig>,
    /// Whether every reply is its connection's last.
    pub shedding: Arc<AtomicBool>,
    pub hand_over: Box<dyn Fn(Handover) + Send + Sync>,
}

/// Starts the threads, which `tracker` waits for. Returns what tells them to finish their requests and end.
pub(super) fn start(
    listener: std::net::TcpListener,
    table: Arc<ConnectionTable>,
    setting: Setting,
    tracker: &TaskTracker,
) -> io::Result<impl FnOnce() + use<>> {
    let (settings, setting) = (setting.endpoint.node.settings.clone(), Arc::new(setting));
    let polls = (0..settings.cores()).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
    let inboxes = polls.iter().map(Inbox::new).collect::<io::Result<Vec<_>>>()?;
    let first = inboxes[0].clone();
    let mut door = Some(Door::new(listener, polls[0].registry(), table, inboxes.clone())?);
    for (poll, inbox) in polls.into_iter().zip(inboxes) {
        let worker = Worker::new(setting.clone(), poll, inbox, door.take());
        let (runtime, token) = (Handle::current(), tracker.token());
        thread::Builder::new().name("serve".into()).spawn(move || {
            let (_runtime, _token) = (runtime.enter(), token);
            worker.run();
        })?;
    }
    Ok(move || first.send(Message::Drain))
}

enum Message {
    Accepted(Vec<(mio::net::TcpStream, ConnectionPermit)>),
    Answered(Answers),
    /// The connection with this key may have been evicted.
    Evicted(usize),
    /// No connection comes after this.
    Drain,
}

/// How a thread is reached, whether it waits for its sockets or for its next turn.
struct Inbox {
    messages: Mutex<Vec<Message>>,
    waker: Waker,
    thread: std::sync::OnceLock<thread::Thread>,
}

impl Inbox {
    fn new(poll: &Poll) -> io::Result<Arc<Self>> {
        let waker = Waker::new(poll.registry(), INBOX)?;
        Ok(Arc::new(Self { messages: Mutex::default(), waker, thread: Default::default() }))
    }

    fn send(&self, message: Message) {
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

/// How the port's table reaches the thread that owns a connection.
struct Owner {
    inbox: Arc<Inbox>,
    key: usize,
}

impl Wake for Owner {
    fn wake(self: Arc<Self>) {
        self.inbox.send(Message::Evicted(self.key));
    }
}
