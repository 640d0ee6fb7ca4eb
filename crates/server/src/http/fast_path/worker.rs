//! One thread's connections, and the turns in which it serves them.

use std::{
    io::{self, ErrorKind},
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant, SystemTime},
};

use mio::{Events, Interest, Poll, Token, net::TcpStream};
use rustls::ServerConnection;
use slab::Slab;

use super::{
    DOOR, Handover, Inbox, Message, Owner, Setting,
    connection::{Awaits, Connection, Step},
    dispatcher::Door,
    head::Head,
    reply::Encoder,
    requests::Requests,
    session::Session,
};
use crate::{http::admission::ConnectionPermit, tls};

/// Requests gather in their sockets for this long. They would wait for their entry anyway, and a wake-up costs
/// more than a request does. A reply does not wait.
const TURN: Duration = Duration::from_millis(1);
/// While connections are being made. Handshakes are much cheaper in a row, and their clients are far away.
const LONG_TURN: Duration = Duration::from_millis(2);
const LONG_TURNS_FOR: Duration = Duration::from_millis(10);
const EVENTS_A_TURN: usize = 256;
/// How often time limits are checked and the date is read.
const SWEEP: Duration = Duration::from_secs(1);
/// A turn's reports leave for their entry once there are this many bytes of them.
const BUFFER_BYTES: usize = 64 << 10;

pub(super) struct Worker {
    setting: Arc<Setting>,
    poll: Poll,
    inbox: Arc<Inbox>,
    /// The first thread has it.
    door: Option<Door>,
    connections: Slab<Connection>,
    requests: Requests,
    encoder: Encoder,
    /// The requests taken in this turn.
    buffer: Vec<u8>,
    now: Instant,
    next_sweep: Instant,
    long_turns_until: Instant,
    is_draining: bool,
}

impl Worker {
    pub fn new(setting: Arc<Setting>, poll: Poll, inbox: Arc<Inbox>, door: Option<Door>) -> Self {
        Self {
            requests: Requests::new(setting.endpoint.clone(), inbox.clone()),
            setting,
            poll,
            inbox,
            door,
            connections: Slab::new(),
            encoder: Encoder::default(),
            buffer: Vec::new(),
            now: Instant::now(),
            next_sweep: Instant::now(),
            long_turns_until: Instant::now(),
            is_draining: false,
        }
    }

    /// Returns once told to drain, when the last connection has gone.
    pub fn run(mut self) {
        self.inbox.thread.get_or_init(thread::current);
        let mut events = Events::with_capacity(EVENTS_A_TURN);
        while !(self.is_draining && self.connections.is_empty()) {
            let sweep = (!self.connections.is_empty()).then_some(self.next_sweep);
            let due = sweep.into_iter().chain(self.door.as_ref().and_then(|door| door.due)).min();
            match self.poll.poll(&mut events, due.map(|due| due.saturating_duration_since(Instant::now()))) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled.expect("epoll fails only when it is misused"),
            }
            if self.turn(&events) < EVENTS_A_TURN / 2 {
                let turn = if self.now < self.long_turns_until { LONG_TURN } else { TURN };
                thread::park_timeout(turn.saturating_sub(self.now.elapsed()));
            }
        }
    }

    /// Returns how many connections had news.
    fn turn(&mut self, events: &Events) -> usize {
        self.now = Instant::now();
        self.requests.begin_turn();
        let is_sweep_due = self.now >= self.next_sweep;
        if is_sweep_due {
            self.next_sweep = self.now + SWEEP;
            self.encoder.set_date(SystemTime::now());
        }
        let mut ready = Vec::new();
        for event in events {
            if let Some(connection) = self.connections.get_mut(event.token().0) {
                connection.session.note(event);
                ready.push(event.token().0);
            } else if let Some(door) = self.door.as_mut().filter(|_| event.token() == DOOR) {
                door.due.get_or_insert(self.now);
            }
        }
        if let Some(door) = &mut self.door {
            door.admit(self.now);
        }
        let was_draining = self.is_draining;
        let messages = mem::take(&mut *self.inbox.messages.lock());
        messages.into_iter().for_each(|message| self.hear(message, &mut ready));
        if is_sweep_due {
            // The kernel will not tell again of bytes that were left unread for lack of memory.
            ready.extend(self.connections.iter().filter(|(_, one)| one.is_paused).map(|(key, _)| key));
            ready.sort_unstable();
            ready.dedup();
        }
        self.greet(&ready);
        ready.iter().for_each(|&key| self.advance(key));
        self.requests.submit(&mut self.buffer);
        if is_sweep_due || self.is_draining != was_draining {
            for key in Vec::from_iter(self.connections.iter().map(|(key, _)| key)) {
                self.take_step(key, Ok(self.connections[key].check_time(self.now, self.is_draining)));
            }
        }
        ready.len()
    }

    fn hear(&mut self, message: Message, ready: &mut Vec<usize>) {
        match message {
            Message::Accepted(streams) => ready
                .extend(streams.into_iter().filter_map(|(stream, permit)| self.open(stream, permit).ok())),
            Message::Answered(answers) => {
                let is_last = self.setting.shedding.load(Relaxed);
                for (key, reply) in answers {
                    match self.connections[key].reply(&reply, &mut self.encoder, self.now, is_last) {
                        Ok(()) => self.advance(key),
                        Err(error) => self.take_step(key, Err(error)),
                    }
                }
            }
            Message::Evicted(key) => self.evict(key),
            // The door passes it on to every thread, this one included, behind its last connections.
            Message::Drain => match self.door.take() {
                Some(door) => door.close(self.now),
                None => self.is_draining = true,
            },
        }
    }

    fn open(&mut self, mut stream: TcpStream, permit: ConnectionPermit) -> io::Result<usize> {
        let tls = ServerConnection::new(self.setting.tls.clone()).map_err(io::Error::other)?;
        self.long_turns_until = self.now + LONG_TURNS_FOR;
        let key = self.connections.vacant_key();
        self.poll.registry().register(&mut stream, Token(key), Interest::READABLE)?;
        permit.set_owner(Arc::new(Owner { inbox: self.inbox.clone(), key }).into());
        Ok(self.connections.insert(Connection::new(Session::new(stream, tls), permit, self.now)))
    }

    /// Closes an evicted connection, unless a last look finds that a request has begun to arrive. HTTP/1.1 has no
    /// way to warn a client, so one that is still on the wire is left for its client to send again.
    fn evict(&mut self, key: usize) {
        let is_evicted = |connection: &&mut Connection| connection.permit.is_evicted();
        let Some(connection) = self.connections.get_mut(key).filter(is_evicted) else { return };
        connection.session.assume_readable();
        self.advance(key);
        if self.connections.get_mut(key).filter(is_evicted).is_some() {
            self.take_step(key, Ok(Step::Close));
        }
    }

    /// Answers the hellos that have arrived, with one batch of X25519 for them all.
    fn greet(&mut self, ready: &[usize]) {
        let (mut keys, mut shares) = (Vec::new(), Vec::new());
        for &key in ready {
            let Some(connection) = self.connections.get_mut(key).filter(|new| new.awaits == Awaits::Hello)
            else {
                continue;
            };
            let mut share = None;
            match connection.session.read(|start| share = tls::x25519_share(start)) {
                Ok(true) => connection.awaits = Awaits::FirstHead,
                Ok(false) => {}
                Err(error) => self.take_step(key, Err(error)),
            }
            keys.extend(share.map(|_| key));
            shares.extend(share);
        }
        for (key, agreement) in keys.into_iter().zip(tls::agree(&shares)) {
            let session = &mut self.connections[key].session;
            let greeted = session.process(agreement).and_then(|()| session.flush());
            self.take_step(key, greeted.map(|_| Step::Wait));
        }
    }

    fn advance(&mut self, key: usize) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        let start = self.buffer.len();
        let take = |head: &Head<'_>, body: &[u8]| self.requests.take(key, start, head, body);
        let step = connection.advance(&mut self.buffer, self.now, take);
        if step.is_ok() {
            connection.update_permit(self.now);
        }
        self.take_step(key, step);
        if self.buffer.len() >= BUFFER_BYTES {
            self.requests.submit(&mut self.buffer);
        }
    }

    /// A failure closes the connection. It is the client's affair, so nothing is logged.
    fn take_step(&mut self, key: usize, step: io::Result<Step>) {
        let (connection, registry) = (&mut self.connections[key], self.poll.registry());
        match step {
            Ok(Step::Wait) if connection.awaits == Awaits::Reply => {}
            Ok(Step::Wait) if connection.watch_writes_if_full(registry, key).is_ok() => {}
            Ok(Step::HandOver) if registry.deregister(connection.session.stream()).is_ok() => {
                let Connection { session, permit, unread, .. } = self.connections.remove(key);
                let (stream, tls) = session.into_parts();
                (self.setting.hand_over)(Handover { stream: stream.into(), tls, unread, permit });
            }
            _ => drop(self.connections.remove(key)),
        }
    }
}
