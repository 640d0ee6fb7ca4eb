//! All of a process's browsers, served by one loop that takes turns and never waits on a socket.
//!
//! A browser here is a few hundred bytes and [a short TLS client](super::short_tls). One in [`SAMPLE`] goes to the
//! [`full`] client instead, as do all until that has shown that their node makes the usual choices.

use std::{
    borrow::Cow,
    cmp::Reverse,
    collections::BinaryHeap,
    io::{self, ErrorKind, Read},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use mio::{Events, Interest, Poll, Token, event::Event, net::TcpStream};
use slab::Slab;
use socket2::SockRef;

use super::{
    UPLOAD_TIMEOUT, full,
    messages::{Order, Outcome},
    node::{Node, Visit},
    short_tls::{Handshake, Session, Traffic},
};
use crate::fleet::{child, endpoint::MAX_REPLY_BYTES, http1};

/// One browser in this many checks the node's certificate and signature, which costs twice what making one does.
const SAMPLE: u64 = 64;
const EVENTS_A_POLL: usize = 1024;
const READ_BYTES: usize = 16 << 10;
/// How often browsers are checked for having waited too long.
const SWEEP_GAP: Duration = Duration::from_secs(1);

pub(super) struct Crowd {
    nodes: Vec<Arc<Node>>,
    poll: Poll,
    events: Events,
    browsers: Slab<Browser>,
    /// When each browser's packets will have crossed the network, the earliest first.
    arrivals: BinaryHeap<Reverse<(Instant, usize)>>,
    buffers: Buffers,
    next_sweep: Instant,
}

/// What all browsers read and write through.
struct Buffers {
    read: Box<[u8]>,
    plain: Vec<u8>,
    wire: Vec<u8>,
}

struct Browser {
    visit: Visit,
    began: Instant,
    stage: Stage,
    /// While its packets cross the network, it does not look at its socket.
    is_crossing: bool,
    socket: Option<TcpStream>,
    /// Events are edge-triggered, so this remembers that bytes may be waiting.
    is_readable: bool,
    /// The node has closed its half.
    is_ending: bool,
    /// What has been read and cannot be used yet, and what the socket has not yet taken.
    received: Vec<u8>,
    unsent: Vec<u8>,
}

enum Stage {
    Unconnected,
    /// The hello is out, and nothing has come back.
    Greeting(Handshake),
    Handshaking(Handshake),
    Requested(Traffic),
    /// The response is on its way here.
    Answered(Outcome),
    /// It waits for the node to close.
    Idle,
}

/// What a browser waits for next.
enum Next {
    Socket,
    /// This many crossings of the network.
    Crossings(u32),
    Nothing,
}

impl Crowd {
    pub(super) fn new(nodes: Vec<Arc<Node>>) -> io::Result<Self> {
        Ok(Self {
            nodes,
            poll: Poll::new()?,
            events: Events::with_capacity(EVENTS_A_POLL),
            browsers: Slab::new(),
            arrivals: BinaryHeap::new(),
            buffers: Buffers { read: vec![0; READ_BYTES].into(), plain: Vec::new(), wire: Vec::new() },
            next_sweep: Instant::now(),
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.browsers.is_empty()
    }

    /// Adds a browser, whose node hears of it after TCP's three crossings.
    pub(super) fn add(&mut self, mut visit: Visit) {
        visit.order.trip.delays.fleet += child::now().saturating_sub(visit.order.given_at);
        let key = self.browsers.insert(Browser {
            visit,
            began: Instant::now(),
            stage: Stage::Unconnected,
            is_crossing: false,
            socket: None,
            is_readable: false,
            is_ending: false,
            received: Vec::new(),
            unsent: Vec::new(),
        });
        self.follow(key, Ok(Next::Crossings(3)));
    }

    /// Does all that has fallen due.
    pub(super) fn turn(&mut self) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => self.events.clear(),
            polled => polled?,
        }
        let note = |event: &Event| {
            (event.token().0, event.is_readable(), event.is_read_closed() || event.is_error())
        };
        for (key, is_readable, is_ending) in Vec::from_iter(self.events.iter().map(note)) {
            let browser = &mut self.browsers[key];
            browser.is_ending |= is_ending;
            browser.is_readable |= is_readable || is_ending;
            if !browser.is_crossing {
                self.advance(key);
            }
        }
        let now = Instant::now();
        while let Some(&Reverse((arrival, key))) = self.arrivals.peek()
            && arrival <= now
        {
            self.arrivals.pop();
            let browser = &mut self.browsers[key];
            browser.visit.order.trip.delays.fleet += arrival.elapsed();
            browser.is_crossing = false;
            self.advance(key);
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_GAP;
            self.browsers.retain(|_, browser| !browser.times_out(now));
        }
        Ok(())
    }

    fn advance(&mut self, key: usize) {
        let browser = &mut self.browsers[key];
        let node = &self.nodes[browser.visit.order.node];
        if let Stage::Unconnected = browser.stage {
            let template = node.template().filter(|_| !browser.visit.order.number.is_multiple_of(SAMPLE));
            let Some(template) = template else {
                let Browser { visit, began, .. } = self.browsers.remove(key);
                tokio::spawn(full::browse(node.clone(), visit, began));
                return;
            };
            let mut socket = match node.connect() {
                Ok(socket) => TcpStream::from_std(socket),
                Err(outcome) => return self.browsers.remove(key).visit.answer(outcome),
            };
            self.buffers.wire.clear();
            browser.stage = Stage::Greeting(template.begin(&mut self.buffers.wire));
            let registered = self.poll.registry().register(&mut socket, Token(key), Interest::READABLE);
            browser.socket = Some(socket);
            let sent = registered.and_then(|()| browser.send(&self.buffers.wire));
            return self.follow(key, sent.map(|()| Next::Socket).map_err(Into::into));
        }
        let next = browser.advance(node, &mut self.buffers);
        self.follow(key, next);
    }

    /// Has a browser wait for what it needs next, or ends it.
    fn follow(&mut self, key: usize, next: Result<Next>) {
        let browser = &mut self.browsers[key];
        let next = next.and_then(|next| {
            // On loopback a connection is made at once and takes a whole request, so room is seldom watched for.
            if let Some(socket) = browser.socket.as_mut().filter(|_| !browser.unsent.is_empty()) {
                self.poll.registry().reregister(
                    socket,
                    Token(key),
                    Interest::READABLE | Interest::WRITABLE,
                )?;
            }
            Ok(next)
        });
        match next {
            Ok(Next::Socket) => {}
            Ok(Next::Crossings(crossings)) => {
                let trip = &mut browser.visit.order.trip;
                let wait = trip.round_trip * crossings / 2;
                trip.delays.network += wait;
                browser.is_crossing = true;
                self.arrivals.push(Reverse((Instant::now() + wait, key)));
            }
            Ok(Next::Nothing) => drop(self.browsers.remove(key)),
            Err(error) => {
                let Browser { visit, stage, .. } = self.browsers.remove(key);
                match stage {
                    Stage::Requested(_) => visit.answer(Outcome::Broken(error.to_string())),
                    Stage::Answered(outcome) => visit.answer(outcome),
                    Stage::Idle => {}
                    _ => visit.answer(Outcome::NoConnection(error.to_string())),
                }
            }
        }
    }
}

impl Browser {
    /// Goes on after an event on its socket, or after a crossing.
    fn advance(&mut self, node: &Node, buffers: &mut Buffers) -> Result<Next> {
        match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Answered(outcome) => self.visit.answer(outcome),
            // The node's answer travels here, and then the end of the handshake and the request travel back.
            Stage::Greeting(handshake) if self.is_readable => {
                self.stage = Stage::Handshaking(handshake);
                return Ok(Next::Crossings(2));
            }
            stage => self.stage = stage,
        }
        self.send(&[])?;
        self.read(&mut buffers.read)?;
        let Buffers { plain, wire, .. } = buffers;
        plain.clear();
        wire.clear();
        match &self.stage {
            Stage::Handshaking(handshake) => {
                let mut rest = &self.received[..];
                if let Some(Session { mut sending, receiving }) = handshake.finish(&mut rest, wire)? {
                    (self.stage, self.received) = (Stage::Requested(receiving), rest.into());
                    // A browser's Finished and its request leave in packets of their own.
                    self.send(wire)?;
                    wire.clear();
                    let Order { task, body, .. } = &mut self.visit.order;
                    http1::write_request(plain, node.endpoint.head(*task), &std::mem::take(body));
                    sending.seal(plain, wire);
                    self.send(wire)?;
                }
            }
            Stage::Requested(receiving) => {
                receiving.clone().open_all(&self.received, plain)?;
                if let Some((response, _)) = http1::parse(plain)? {
                    self.stage = Stage::Answered(Outcome::of(response));
                    return Ok(Next::Crossings(1));
                }
            }
            // All that a node can still say is that it is closing.
            Stage::Idle if self.is_ending => return Ok(Next::Nothing),
            Stage::Idle => self.received = Vec::new(),
            Stage::Unconnected | Stage::Greeting(_) | Stage::Answered(_) => {}
        }
        ensure!(!self.is_ending, "connection closed before message completed");
        Ok(Next::Socket)
    }

    /// Reads all that has arrived.
    fn read(&mut self, scratch: &mut [u8]) -> Result<()> {
        while let Some(socket) = &mut self.socket
            && self.is_readable
        {
            let len = unless_blocked(socket.read(scratch))?;
            self.is_readable = len == scratch.len();
            self.received.extend_from_slice(&scratch[..len]);
            ensure!(self.received.len() <= MAX_REPLY_BYTES, "the response is too large");
        }
        Ok(())
    }

    /// Sends what was left unsent and then `bytes`, and keeps what the socket will not take.
    fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let joined =
            if self.unsent.is_empty() { Cow::from(bytes) } else { [&self.unsent, bytes].concat().into() };
        if let Some(socket) = &self.socket
            && !joined.is_empty()
        {
            let sent = unless_blocked(SockRef::from(socket).send(&joined))?;
            self.unsent = joined[sent..].into();
        }
        Ok(())
    }

    /// Gives up, and says so, if it has waited for longer than a browser does.
    fn times_out(&self, now: Instant) -> bool {
        let is_late =
            !self.is_crossing && !matches!(self.stage, Stage::Idle) && now - self.began > UPLOAD_TIMEOUT;
        if is_late {
            self.visit.answer(Outcome::late(matches!(self.stage, Stage::Requested(_))));
        }
        is_late
    }
}

/// How many bytes were moved, which is none if the socket was not ready.
fn unless_blocked(outcome: io::Result<usize>) -> io::Result<usize> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        outcome => outcome,
    }
}
