//! A worker: one thread's connections, and the event loop that serves them.

use std::{
    io::{self, ErrorKind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use mio::{Events, Interest, Poll, Token, net::TcpStream};
use rustls::{ServerConfig, ServerConnection};
use slab::Slab;

use super::{
    connection::{Awaits, Connection, Step},
    dispatcher::{Dispatcher, LISTENER},
    head::Head,
    inbox::{EvictionWaker, Inbox, Message},
    reply::ReplyEncoder,
    requests::Requests,
    session::Session,
};
use crate::{
    http::{admission::ConnectionPermit, dap::DapEndpoint},
    tls,
};

/// The length of a poll cycle. Requests gather in their sockets meanwhile: they would wait for their log
/// entry anyway, and a wake-up costs more than a request does. A reply cuts the cycle short.
const CYCLE: Duration = Duration::from_millis(1);
/// The length of a cycle while new connections are arriving. Handshakes are much cheaper in batches, and
/// their clients are far away.
const LONG_CYCLE: Duration = Duration::from_millis(2);
/// How long after the last new connection the cycles stay long.
const LONG_CYCLES_FOR: Duration = Duration::from_millis(10);
/// The most sockets that one poll reports. After a cycle with half as many, the next starts at once.
const EVENTS_A_CYCLE: usize = 256;
/// How often time limits are checked and the date is read.
const SWEEP_GAP: Duration = Duration::from_secs(1);
/// A cycle's reports are submitted early once there are this many bytes of them.
const BUFFER_BYTES: usize = 64 << 10;

/// A connection that the fast path gives up, for `hyper` to serve from now on.
pub(crate) struct Handover {
    pub stream: std::net::TcpStream,
    pub tls: ServerConnection,
    /// Plaintext that has been taken from `tls`, from the start of a request.
    pub unread: Vec<u8>,
    pub permit: ConnectionPermit,
}

/// What all workers share.
pub(crate) struct Shared {
    pub endpoint: Arc<DapEndpoint>,
    pub tls: Arc<ServerConfig>,
    /// Whether every reply is its connection's last.
    pub shedding: Arc<AtomicBool>,
    pub hand_over: Box<dyn Fn(Handover) + Send + Sync>,
}

/// One thread's state.
pub(super) struct Worker {
    shared: Arc<Shared>,
    poll: Poll,
    inbox: Arc<Inbox>,
    /// Only the first worker has one.
    dispatcher: Option<Dispatcher>,
    connections: Slab<Connection>,
    requests: Requests,
    encoder: ReplyEncoder,
    /// The bytes of the requests taken in this cycle.
    buffer: Vec<u8>,
    now: Instant,
    next_sweep: Instant,
    long_cycles_until: Instant,
    is_draining: bool,
}

impl Worker {
    pub(super) fn new(
        shared: Arc<Shared>,
        poll: Poll,
        inbox: Arc<Inbox>,
        dispatcher: Option<Dispatcher>,
    ) -> Self {
        Self {
            requests: Requests::new(shared.endpoint.clone(), inbox.clone()),
            shared,
            poll,
            inbox,
            dispatcher,
            connections: Slab::new(),
            encoder: ReplyEncoder::default(),
            buffer: Vec::new(),
            now: Instant::now(),
            next_sweep: Instant::now(),
            long_cycles_until: Instant::now(),
            is_draining: false,
        }
    }

    /// Returns once told to drain, when the last connection has gone.
    pub(super) fn run(mut self) {
        self.inbox.attach();
        let mut events = Events::with_capacity(EVENTS_A_CYCLE);
        while !(self.is_draining && self.connections.is_empty()) {
            let sweep = (!self.connections.is_empty()).then_some(self.next_sweep);
            let due =
                sweep.into_iter().chain(self.dispatcher.as_ref().and_then(|dispatcher| dispatcher.due)).min();
            match self.poll.poll(&mut events, due.map(|due| due.saturating_duration_since(Instant::now()))) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled.expect("epoll fails only when it is misused"),
            }
            if self.cycle(&events) < EVENTS_A_CYCLE / 2 {
                let cycle = if self.now < self.long_cycles_until { LONG_CYCLE } else { CYCLE };
                thread::park_timeout(cycle.saturating_sub(self.now.elapsed()));
            }
        }
    }

    /// Runs one poll cycle: accepts, handles messages, answers hellos, reads requests, and submits their
    /// reports. Returns how many connections were ready.
    fn cycle(&mut self, events: &Events) -> usize {
        self.now = Instant::now();
        self.requests.begin_cycle();
        let is_sweep_due = self.now >= self.next_sweep;
        if is_sweep_due {
            self.next_sweep = self.now + SWEEP_GAP;
            self.encoder.set_date(SystemTime::now());
        }
        let mut ready = Vec::new();
        for event in events {
            if let Some(connection) = self.connections.get_mut(event.token().0) {
                connection.session.note(event);
                ready.push(event.token().0);
            } else if let Some(dispatcher) = self.dispatcher.as_mut().filter(|_| event.token() == LISTENER) {
                dispatcher.due.get_or_insert(self.now);
            }
        }
        if let Some(dispatcher) = &mut self.dispatcher {
            dispatcher.admit(self.now);
        }
        let was_draining = self.is_draining;
        let messages = self.inbox.take();
        messages.into_iter().for_each(|message| self.handle_message(message, &mut ready));
        if is_sweep_due {
            // The kernel will not tell again of bytes that were left unread for lack of memory.
            ready.extend(self.connections.iter().filter(|(_, one)| one.is_paused).map(|(key, _)| key));
            ready.sort_unstable();
            ready.dedup();
        }
        self.answer_hellos(&ready);
        ready.iter().for_each(|&key| self.advance(key));
        self.requests.submit(&mut self.buffer);
        if is_sweep_due || self.is_draining != was_draining {
            for key in Vec::from_iter(self.connections.iter().map(|(key, _)| key)) {
                self.take_step(key, Ok(self.connections[key].check_time(self.now, self.is_draining)));
            }
        }
        ready.len()
    }

    fn handle_message(&mut self, message: Message, ready: &mut Vec<usize>) {
        match message {
            Message::Accepted(streams) => ready
                .extend(streams.into_iter().filter_map(|(stream, permit)| self.open(stream, permit).ok())),
            Message::Replied(answers) => {
                let is_last = self.shared.shedding.load(Relaxed);
                for (key, reply) in answers {
                    match self.connections[key].reply(&reply, &mut self.encoder, self.now, is_last) {
                        Ok(()) => self.advance(key),
                        Err(error) => self.take_step(key, Err(error)),
                    }
                }
            }
            Message::Evicted(key) => self.evict(key),
            // The dispatcher passes it on to every thread, this one included, behind its last connections.
            Message::Drain => match self.dispatcher.take() {
                Some(dispatcher) => dispatcher.close(self.now),
                None => self.is_draining = true,
            },
        }
    }

    fn open(&mut self, mut stream: TcpStream, permit: ConnectionPermit) -> io::Result<usize> {
        let tls = ServerConnection::new(self.shared.tls.clone()).map_err(io::Error::other)?;
        self.long_cycles_until = self.now + LONG_CYCLES_FOR;
        let key = self.connections.vacant_key();
        self.poll.registry().register(&mut stream, Token(key), Interest::READABLE)?;
        permit.set_owner(Arc::new(EvictionWaker { inbox: self.inbox.clone(), key }).into());
        Ok(self.connections.insert(Connection::new(Session::new(stream, tls), permit, self.now)))
    }

    /// Closes an evicted connection, unless a last look finds that a request has begun to arrive. HTTP/1.1 has no
    /// way to warn a client, so one that is still on the wire is left for its client to send again.
    fn evict(&mut self, key: usize) {
        let is_evicted = |connection: &&mut Connection| connection.permit.is_evicted();
        let Some(connection) = self.connections.get_mut(key).filter(is_evicted) else { return };
        connection.session.assume_readable();
        self.answer_hellos(&[key]);
        self.advance(key);
        if self.connections.get_mut(key).filter(is_evicted).is_some() {
            self.take_step(key, Ok(Step::Close));
        }
    }

    /// Replies the hellos that have arrived, with one batch of X25519 for them all.
    fn answer_hellos(&mut self, ready: &[usize]) {
        let mut keys = Vec::new();
        let mut shares = Vec::new();
        for &key in ready {
            let Some(connection) = self.connections.get_mut(key).filter(|new| new.awaits == Awaits::Hello)
            else {
                continue;
            };
            let mut share = None;
            match connection.session.read(|start| share = tls::x25519_share(start)) {
                Ok(true) => connection.note_hello(Instant::now()),
                Ok(false) => {}
                Err(error) => self.take_step(key, Err(error)),
            }
            keys.extend(share.map(|_| key));
            shares.extend(share);
        }
        for (key, agreement) in keys.into_iter().zip(tls::agree(&shares)) {
            let session = &mut self.connections[key].session;
            let answered = session.process(agreement).and_then(|()| session.flush());
            self.take_step(key, answered.map(|_| Step::Wait));
        }
    }

    /// Lets a connection make what progress it can.
    fn advance(&mut self, key: usize) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        let start = self.buffer.len();
        let take = |head: &Head<'_>, body: &[u8]| self.requests.take(key, start, head, body);
        let step = connection.advance(&mut self.buffer, self.now, take);
        if step.is_ok() {
            connection.update_permit(Instant::now());
        }
        self.take_step(key, step);
        if self.buffer.len() >= BUFFER_BYTES {
            self.requests.submit(&mut self.buffer);
        }
    }

    /// Keeps, closes or hands over a connection. An I/O error closes it, and is not logged, since it concerns
    /// only that client.
    fn take_step(&mut self, key: usize, step: io::Result<Step>) {
        let connection = &mut self.connections[key];
        let registry = self.poll.registry();
        if let Err(error) = &step
            && connection.session.is_handshaking()
        {
            connection.permit.table().handshakes.note_error(error);
        }
        match step {
            Ok(Step::Wait) if connection.awaits == Awaits::Reply => {}
            Ok(Step::Wait) if connection.watch_writes_if_full(registry, key).is_ok() => {}
            Ok(Step::HandOver) if registry.deregister(connection.session.stream()).is_ok() => {
                let Connection { session, permit, unread, .. } = self.connections.remove(key);
                let (stream, tls) = session.into_parts();
                (self.shared.hand_over)(Handover { stream: stream.into(), tls, unread, permit });
            }
            _ => drop(self.connections.remove(key)),
        }
    }
}
