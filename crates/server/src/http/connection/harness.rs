//! Drives a connection as a worker would, under virtual time, for the tests and the fuzzer. Every step checks the bound on
//! its memory.

use std::{
    pin::Pin,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use http::{HeaderValue, Request, StatusCode};
use http_body::Body;
use tokio::task::AbortHandle;

use super::{Connection, RequestBody, Service, StreamKey, Turn, UploadHead};
use crate::{
    http::{
        admission::{Holding, Pressure},
        dap::{Refusal, empty},
    },
    tls::Greeting,
};

/// The memory of a port that has this connection alone.
const PORT_BYTES: usize = 16 << 20;
/// The most that one read takes.
const READ_BYTES: usize = 64 << 10;
/// How far one read can take a connection past that. HTTP/2's headers are compressed, so it can hold many large heads.
const OVERSHOOT_BYTES: usize = 12 << 20;

/// A node whose handlers run only when they are told to.
#[derive(Default)]
pub(super) struct Node {
    /// The uploads that were taken whole, and have no reply yet.
    taken: Vec<(StreamKey, Vec<u8>)>,
    /// The other requests without a reply, each with what its handler has read.
    pub handlers: Vec<(StreamKey, Request<RequestBody>, Vec<u8>)>,
    /// The bodies of the requests that have succeeded.
    pub stored: Vec<Vec<u8>>,
}

impl Service for Node {
    fn would_take(&self, head: &UploadHead<'_>, _: usize) -> bool {
        head.path == "/reports"
    }

    fn take_upload(&mut self, stream: StreamKey, head: &UploadHead<'_>, body: &[u8]) -> bool {
        self.taken.extend((head.path == "/reports").then(|| (stream, body.to_vec())));
        head.path == "/reports"
    }

    fn start(&mut self, stream: StreamKey, request: Request<RequestBody>) -> Option<AbortHandle> {
        self.handlers.push((stream, request, Vec::new()));
        None
    }

    fn waker(&self) -> Waker {
        Waker::noop().clone()
    }
}

/// A connection without TLS, its node, and both ends of its socket.
pub(super) struct Rig {
    pub connection: Connection,
    pub node: Node,
    /// What the client has sent, and the node has not read.
    pub unread: Vec<u8>,
    /// What the node has sent.
    pub sent: Vec<u8>,
    /// How much of that the client has left in the socket, if it has stopped reading.
    pub blocked_bytes: Option<usize>,
    pub holding: Holding,
    pub steps_a_turn: usize,
    /// The least pressure on the port, from its other connections.
    pub pressure: Pressure,
    now: Instant,
}

impl Rig {
    pub(super) fn new() -> Self {
        let now = Instant::now();
        let holding = Holding::NEW;
        let (connection, node) = (Connection::new(now), Node::default());
        let mut rig = Self {
            connection,
            node,
            unread: Vec::new(),
            sent: Vec::new(),
            blocked_bytes: None,
            holding,
            steps_a_turn: usize::MAX,
            pressure: Pressure::Easy,
            now,
        };
        rig.turn(|connection, turn| connection.begin(Greeting::default(), turn));
        rig
    }

    pub(super) fn send(&mut self, bytes: &[u8]) {
        self.unread.extend_from_slice(bytes);
        self.turn(|_, _| {});
    }

    pub(super) fn pass(&mut self, span: Duration) {
        self.now += span;
    }

    /// Lets time pass, and applies the time limits as a worker's sweep would.
    pub(super) fn wait(&mut self, span: Duration) {
        self.pass(span);
        if self.connection.needs_checking(self.now) {
            self.turn(|connection, turn| connection.check_time(false, turn));
        }
    }

    /// Answers the uploads that were taken whole, and lets each handler that is `chosen` read all that it can.
    pub(super) fn run_handlers(&mut self, mut chosen: impl FnMut(&Request<RequestBody>) -> bool) {
        self.answer(&mut chosen);
    }

    fn answer(&mut self, chosen: &mut dyn FnMut(&Request<RequestBody>) -> bool) {
        let Node { taken, handlers, stored } = &mut self.node;
        let mut replies = Vec::from_iter(taken.iter().map(|(stream, _)| (*stream, empty(StatusCode::OK))));
        stored.extend(taken.drain(..).map(|(_, body)| body));
        handlers.retain_mut(|(stream, request, read)| {
            if !chosen(request) {
                return true;
            }
            let reply = loop {
                if request.uri().path() == "/refused" {
                    break empty(StatusCode::FORBIDDEN);
                }
                if request.uri().path() == "/page" {
                    break http::Response::new("a page".into());
                }
                match Pin::new(request.body_mut()).poll_frame(&mut Context::from_waker(Waker::noop())) {
                    Poll::Pending => return true,
                    Poll::Ready(Some(Ok(frame))) => {
                        read.extend(frame.into_data().expect("it has no trailers"))
                    }
                    Poll::Ready(Some(Err(error))) => break Refusal::from(error).into_reply(None),
                    Poll::Ready(None) => {
                        stored.push(std::mem::take(read));
                        break empty(StatusCode::OK);
                    }
                }
            };
            replies.push((*stream, reply));
            false
        });
        self.turn(|connection, turn| {
            replies.into_iter().for_each(|(stream, reply)| connection.reply(stream, reply, turn));
        });
    }

    /// Gives the connection a turn that starts with `act`, and then one for each read that it wants.
    pub(super) fn turn(&mut self, act: impl FnOnce(&mut Connection, &mut Turn<'_>)) {
        let (mut act, mut input) = (Some(act), Vec::new());
        loop {
            let pressure = match self.holding.request_bytes {
                bytes if bytes > PORT_BYTES => Pressure::Full,
                bytes if bytes > PORT_BYTES / 2 => Pressure::Tight,
                _ => Pressure::Easy,
            }
            .max(self.pressure);
            let (date, mut wire) = (HeaderValue::from_static("today"), Vec::new());
            let mut turn = Turn {
                now: self.now,
                date: &date,
                pressure,
                is_shedding: false,
                unsent_bytes: self.blocked_bytes.unwrap_or(0),
                steps_left: self.steps_a_turn,
                service: &mut self.node,
                output: &mut Vec::new(),
                wire: &mut wire,
            };
            let could_send = !self.connection.has_stopped_sending();
            if let Some(act) = act.take() {
                act(&mut self.connection, &mut turn);
            }
            _ = self.connection.advance(&mut input, &mut turn);
            assert!(could_send || turn.wire.is_empty(), "it has sent something after its end");
            self.blocked_bytes.iter_mut().for_each(|bytes| *bytes += turn.wire.len());
            turn.unsent_bytes = self.blocked_bytes.unwrap_or(0);
            let wants_input = self.connection.wants_input(&turn);
            self.sent.append(&mut wire);
            let is_owed = !self.node.taken.is_empty() || !self.node.handlers.is_empty();
            assert!(!(is_owed && self.connection.is_detached()), "it would move away from a reply");
            self.holding = self.connection.standing(self.blocked_bytes.unwrap_or(0), self.now).1;
            assert!(self.holding.bytes < PORT_BYTES + OVERSHOOT_BYTES, "it holds {}", self.holding.bytes);
            if pressure == Pressure::Full {
                // A worker answers these at once.
                let refused = Vec::from_iter(self.node.handlers.drain(..).map(|(stream, ..)| stream));
                if !refused.is_empty() {
                    self.node.taken.extend(refused.into_iter().map(|stream| (stream, Vec::new())));
                    return self.run_handlers(|_| true);
                }
            }
            if !wants_input || self.unread.is_empty() {
                return;
            }
            let mut read = Vec::from_iter(self.unread.drain(..self.unread.len().min(READ_BYTES)));
            self.connection.decrypt((&mut read, 0), &mut input, &mut wire).expect("it has no TLS");
        }
    }

    /// Frees what the rig holds, so that what is left is the connection's and its requests'.
    #[cfg(test)]
    pub(super) fn free_own_memory(&mut self) {
        (self.unread, self.sent, self.node.stored) = Default::default();
        self.node.taken.shrink_to_fit();
        self.node.handlers.shrink_to_fit();
    }

    /// Checks that the connection ends by itself once its client falls silent, and leaves no request unanswered.
    pub(super) fn fall_silent(mut self) {
        self.unread.clear();
        // A request that was sent ahead takes a round of its own.
        for _ in 0..READ_BYTES {
            self.run_handlers(|_| true);
            if self.connection.is_finished() {
                return assert!(self.node.handlers.is_empty() && self.node.taken.is_empty());
            }
            self.wait(Duration::from_secs(300));
        }
        panic!("the connection stays open for ever");
    }
}

/// Sends `start`, and then follows `script`, in which a byte says what happens next: most send that many of the bytes
/// that follow.
///
/// # Panics
/// If the connection breaks one of its invariants.
#[cfg_attr(not(feature = "fuzzing"), allow(unreachable_pub))]
pub fn run_script(start: &[u8], mut script: &[u8]) {
    let mut rig = Rig::new();
    rig.send(start);
    while let Some(&step) = script.split_off_first() {
        match step {
            0..=247 => rig.send(script.split_off(..script.len().min(step.into())).expect("it is that long")),
            248 | 249 => rig.run_handlers(|_| true),
            250 => rig.run_handlers(|_| false),
            251 => rig.wait(Duration::from_secs(20)),
            252 => rig.blocked_bytes = rig.blocked_bytes.xor(Some(0)),
            253 => rig.turn(Connection::evict),
            254 => rig.turn(|connection, turn| connection.check_time(true, turn)),
            255 => rig.connection.end_input(),
        }
    }
    rig.fall_silent();
}
