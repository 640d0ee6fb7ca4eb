//! The server's side of HTTP/2 (RFC 9113), over the buffers that a worker lends.
//!
//! A frame is dealt with only when it is whole, and a block of headers only when all of its frames are. So whatever is unfinished is
//! held here, and charged. A small upload whose body is one frame goes from the input straight to the [`Service`]. Every other
//! request has an [`Exchange`]. The connection also pays for its work, in [steps](Turn::steps_left).

mod frame;
mod head;
mod hpack;
mod huffman;
mod inflow;
mod outflow;
mod receive;
mod streams;

use std::time::{Duration, Instant};

use self::{
    frame::{Code, Frame, MAX_31_BITS, PING},
    head::MAX_HEADER_BYTES,
    inflow::Inflow,
    outflow::Outflow,
    streams::{Reply, Request, Stream, Streams},
};
use super::{Load, Service, StreamKey, Turn, exchange::Exchange};
use crate::http::dap;

/// What a client sends before its first frame.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// How that begins. No HTTP/1 request may have this method.
pub(super) const PREFACE_START: &[u8] = b"PRI ";
/// The memory that a connection may come to need without being refused anything: a full table of headers, and an unfinished
/// frame of a body.
const CONNECTION_BYTES: usize = 52 << 10;
/// The payload of the ping whose answer shows that the client has read GOAWAY.
const LEAVING_PING: &[u8] = b"leaving?";

pub(super) struct Http2 {
    stage: Stage,
    /// Whether the client's first frame has come, which must be its settings.
    has_settings: bool,
    /// Whether every new request is refused.
    is_refusing: bool,
    /// The highest ID of a stream that was not refused.
    last_taken_id: u32,
    /// What has arrived, and has not been dealt with: the start of a frame or of a block of headers, or a backlog.
    held: Vec<u8>,
    /// Whether that is waiting for a turn with steps left, and not for the client.
    has_backlog: bool,
    decoder: hpack::Decoder,
    inflow: Inflow,
    outflow: Outflow,
    streams: Streams,
    /// The keys of the requests that [began](Request::Begun) in the input that is being read.
    begun: Vec<usize>,
    /// The keys of the streams that have an exchange.
    exchanging: Vec<usize>,
    /// How many requests have no reply, and how many of those were taken without an exchange.
    unanswered: usize,
    taken: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    AwaitingPreface,
    Open,
    /// The client is about to be told to go away.
    Leaving,
    /// It has been, and its requests are served until it answers the ping that followed.
    Warned,
    /// It has been told the last request that will be served. The connection ends with the last open stream.
    Finishing,
    Ended,
}

impl Turn<'_> {
    fn spend(&mut self, steps: usize) {
        self.steps_left = self.steps_left.saturating_sub(steps);
    }
}

impl Http2 {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            stage: Stage::AwaitingPreface,
            has_settings: false,
            is_refusing: false,
            last_taken_id: 0,
            held: Vec::new(),
            has_backlog: false,
            decoder: hpack::Decoder::new(),
            inflow: Inflow::new(),
            outflow: Outflow::new(),
            streams: Streams::new(now),
            begun: Vec::new(),
            exchanging: Vec::new(),
            unanswered: 0,
            taken: 0,
        }
    }

    /// Takes all of `input`, deals with as much as the turn has steps for, and writes whatever is ready to be sent.
    pub(super) fn advance(&mut self, input: &[u8], turn: &mut Turn<'_>) {
        let mut held = std::mem::take(&mut self.held);
        if !held.is_empty() {
            held.extend_from_slice(input);
        }
        let (mut rest, owed) = (if held.is_empty() { input } else { &held }, self.inflow.owed);
        let outcome = self.read_frames(&mut rest, turn);
        std::mem::take(&mut self.begun).into_iter().for_each(|key| self.begin_exchange(key, turn));
        match outcome {
            Ok(_) if self.has_ended() => {}
            Ok(has_backlog) => {
                self.held = if rest.len() == held.len() { held } else { rest.to_vec() };
                self.has_backlog = has_backlog;
                self.streams.earn(self.inflow.owed - owed, turn.now);
                self.inflow.reopen(turn.output);
            }
            Err(code) => {
                frame::put_go_away(turn.output, self.last_taken_id, code);
                self.abandon(turn.service);
            }
        }
        let visits = self.exchanging.len() + self.outflow.resume(&mut self.streams, turn.output);
        turn.spend(if input.is_empty() { 0 } else { visits });
        self.tend_exchanges(turn);
        if self.stage == Stage::Leaving {
            frame::put_go_away(turn.output, MAX_31_BITS, Code::NoError);
            frame::put(turn.output, PING, 0, 0, LEAVING_PING);
            self.stage = Stage::Warned;
        } else if self.stage == Stage::Finishing && self.streams.open().len() == 0 {
            self.abandon(turn.service);
        }
    }

    /// Deals with the whole frames at the start of `rest`. Returns whether it stopped for lack of steps.
    fn read_frames(&mut self, rest: &mut &[u8], turn: &mut Turn<'_>) -> Result<bool, Code> {
        if self.stage == Stage::AwaitingPreface {
            let Some(preface) = rest.split_off(..PREFACE.len()) else { return Ok(false) };
            Inflow::put_preface(turn.output);
            self.stage = if preface == PREFACE { Stage::Open } else { return Err(Code::Protocol) };
        }
        while !rest.is_empty() && !self.has_ended() {
            if turn.steps_left == 0 {
                return Ok(true);
            }
            let Some(frame) = Frame::take(rest)? else { break };
            self.receive(frame, turn)?;
        }
        Ok(false)
    }

    /// Drops the exchanges that are over, and sets the windows by what the others' handlers have taken.
    fn tend_exchanges(&mut self, turn: &mut Turn<'_>) {
        let mut unfinished = 0;
        self.exchanging.retain(|&key| {
            let Stream { id, request, allowed, .. } = &mut self.streams[key];
            let Request::Exchanging(arriving) = request else {
                unreachable!("only streams with an exchange are listed")
            };
            // A stream that is closed has had its exchange ended.
            if !arriving.exchange.has_ended {
                unfinished += 1;
                self.inflow.reopen_stream(*id, arriving, turn);
                *allowed = self.inflow.allowed(arriving).max(*allowed);
                if arriving.exchange.take_continue() {
                    self.outflow.put_continue(*id, turn.output);
                }
            } else if arriving.exchange.is_answered {
                *request = Request::Passed;
                self.streams.remove_if_done(key, turn.output);
                return false;
            }
            true
        });
        if !matches!(self.stage, Stage::AwaitingPreface | Stage::Ended) {
            self.inflow.resize(unfinished, turn.pressure, turn.output);
        }
    }

    /// Writes a reply, unless its client has cancelled the request, or gone.
    pub(super) fn reply(&mut self, StreamKey(key): StreamKey, reply: dap::Reply, turn: &mut Turn<'_>) {
        let stream = &mut self.streams[key];
        match &mut stream.request {
            Request::Exchanging(arriving) => arriving.exchange.is_answered = true,
            _ => self.taken -= 1,
        }
        self.unanswered -= 1;
        stream.reply = Reply::Sent;
        if stream.is_open {
            self.outflow.put(stream, reply, turn.date, turn.output);
        }
        self.streams.remove_if_done(key, turn.output);
    }

    /// Sends GOAWAY and a ping. Every request that comes before the ping's answer is still served.
    pub(super) fn go_away(&mut self) {
        self.stage = match self.stage {
            Stage::AwaitingPreface => Stage::Ended,
            stage => stage.max(Stage::Leaving),
        };
    }

    /// Refuses every request from now on, in a way that tells the client to send it elsewhere.
    pub(super) fn refuse_more(&mut self) {
        self.is_refusing = true;
    }

    /// Notes that no reply can reach the client, and frees all but the streams that are still owed one.
    pub(super) fn abandon(&mut self, service: &mut dyn Service) {
        (self.stage, self.held, self.has_backlog) = (Stage::Ended, Vec::new(), false);
        (self.decoder, self.outflow) = (hpack::Decoder::new(), Outflow::new());
        Vec::from_iter(self.streams.open()).into_iter().for_each(|key| self.streams.close(key));
        self.for_each_exchange(|exchange| exchange.abandon(service));
    }

    /// See [`Exchange::shed`].
    pub(super) fn shed(&mut self, turn: &mut Turn<'_>) {
        self.for_each_exchange(|exchange| exchange.shed(turn.pressure, turn.service));
    }

    /// See [`Exchange::check_time`]. Here a client is cut off by resetting its stream, before the whole connection
    /// would count as stalled.
    pub(super) fn check_time(&mut self, now: Instant, limit: Duration, service: &mut dyn Service) {
        self.for_each_exchange(|exchange| {
            if exchange.check_time(now, limit, service) || exchange.is_left_open(now) {
                exchange.abandon(service);
            }
        });
    }

    fn for_each_exchange(&mut self, mut visit: impl FnMut(&mut Exchange)) {
        for &key in &self.exchanging {
            if let Request::Exchanging(arriving) = &mut self.streams[key].request {
                visit(&mut arriving.exchange);
            }
        }
    }

    pub(super) fn has_ended(&self) -> bool {
        self.stage == Stage::Ended
    }

    /// Whether frames have arrived that the last turn had no steps for.
    pub(super) fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// See [`Streams::is_bloated`].
    pub(super) fn is_bloated(&self, now: Instant) -> bool {
        self.streams.is_bloated(now)
    }

    /// Whether it holds more of an unfinished block of headers than a request may have.
    pub(super) fn holds_oversized_head(&self) -> bool {
        !self.has_backlog && self.held.len() > 2 * MAX_HEADER_BYTES
    }

    /// Whether some request has a handler of its own.
    pub(super) fn has_handlers(&self) -> bool {
        let mut requests = self.exchanging.iter().map(|&key| &self.streams[key].request);
        requests.any(|request| matches!(request, Request::Exchanging(one) if one.exchange.is_handled))
    }

    pub(super) fn add_to(&self, load: &mut Load) {
        let queued_bytes = self.outflow.bytes();
        // The start of a body's frame has room in the connection's own memory, and its request has a time limit.
        let unfinished_bytes =
            if self.has_backlog || frame::begins_data(&self.held) { 0 } else { self.held.len() };
        load.own_bytes += self.streams.bytes() + self.exchanging.capacity() * size_of::<usize>();
        load.own_bytes += if self.has_ended() { 0 } else { CONNECTION_BYTES };
        load.request_bytes += queued_bytes + self.held.capacity();
        load.unfunded_bytes += unfinished_bytes;
        load.unread_bytes += queued_bytes;
        load.awaits_other |= queued_bytes + unfinished_bytes > 0;
        load.owes_reply |= self.unanswered > 0;
        load.is_working |= self.taken > 0;
        for &key in &self.exchanging {
            if let Request::Exchanging(arriving) = &self.streams[key].request {
                arriving.exchange.add_to(load);
            }
        }
    }
}
