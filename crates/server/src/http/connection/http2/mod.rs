//! HTTP/2, by the `h2` crate, which is given buffers in place of a socket and polled by hand.
//!
//! `h2` is given [a few frames at a time](inlet), and each is taken from it as soon as it is parsed, so nothing waits there
//! unseen. The connection is charged for [its tables](tables), and for the [steps](Turn::steps_left) that it causes. Two rules of flow control keep
//! requests out of each other's way:
//!
//! - The connection's window is opened again at once, also for bytes that wait for a handler. So a request that has
//!   memory can always finish, and one without blocks no other. The window costs nothing, since the socket is read only
//!   when the node is ready for more.
//! - A stream's window is opened only as its handler takes its bytes, so that window bounds what a waiting request
//!   holds. The more requests are arriving on a connection, the narrower each one's is.
//!
//! Go's client takes a stream's credit first, and may acknowledge a narrower window before it writes that frame. So each
//! narrowing leaves every stream room for one frame, whatever it holds.

mod header_block;
mod inlet;
mod tables;

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use futures::FutureExt;
use h2::{
    Reason, RecvStream,
    server::{self, Handshake, SendResponse},
};
use http::{
    Method, Request, Response, StatusCode,
    header::{CONTENT_LENGTH, DATE},
    request::Parts,
};
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use self::{
    inlet::{BadFrame, HEAD_BYTES, Inlet, MAX_PAYLOAD_BYTES},
    tables::Tables,
};
use super::{
    Load, Service, StreamKey, Turn, UploadHead,
    exchange::{Exchange, MAX_DISCARDED_BYTES},
};
use crate::http::{
    admission::Pressure,
    dap::{Reply, SMALL_BYTES},
};

/// How a client's first bytes begin if it speaks HTTP/2. No HTTP/1 request may have this method.
pub(super) const PREFACE_START: &[u8] = b"PRI ";
/// The most requests that a client may have under way. A relay sends thousands a second on each of a few connections.
const MAX_STREAMS: usize = 1024;
/// The most that a request's headers may hold.
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// The connection's window, and the widest that a stream's gets. It lets a job cross a long link at speed.
const WINDOW_BYTES: usize = 1 << 20;
/// The narrowest window that `h2` enforces. It opens one again only once a third of it is used, and this then still has
/// room for a frame. The client is told [`SMALL_BYTES`].
const MIN_WINDOW_BYTES: usize = MAX_PAYLOAD_BYTES * 3 / 2;
/// What the windows of a connection's unfinished requests come to together, unless each is as narrow as it gets.
const ALL_WINDOWS_BYTES: usize = 8 << 20;
/// What `h2` may spend on keeping track of small DATA frames. A slice of nothing but one-byte frames costs far less, and
/// they are all taken before the next.
const SMALL_FRAMES_BYTES: usize = 4 << 20;
/// The memory of `h2`'s own state: its buffers for frames, and the tables of headers.
const CONNECTION_BYTES: usize = 52 << 10;
/// The most frames in a slice. While the port is full, it is as many as the smallest table has room for.
const SLICE_FRAMES: usize = 64;
const FULL_SLICE_FRAMES: usize = 4;
/// The [steps](Turn::steps_left) that a frame takes, and how many bytes of headers take one more.
const FRAME_STEPS: usize = 8;
const HEAD_BYTES_A_STEP: usize = 32;

pub(super) struct Http2 {
    state: State,
    wire: Wire,
    inlet: Inlet,
    /// What has arrived, and has not been given to `h2`: the start of a frame's head or of a block of headers, or a backlog.
    held: Vec<u8>,
    /// Whether that is waiting for a turn with steps left, and not for the client.
    has_backlog: bool,
    tables: Tables,
    /// Whether every new request is refused.
    is_refusing: bool,
    streams: Slab<Stream>,
    /// The keys of the streams that have an exchange.
    exchanging: Vec<usize>,
    unanswered: usize,
    /// The bytes of replies that wait in `h2` for the client's window. Each of those replies holds a clone.
    queued_bytes: Arc<AtomicUsize>,
    /// The window of each stream, and the bytes for which the connection's has been opened early.
    stream_window: usize,
    advanced_bytes: usize,
    /// Whether the slice that `h2` is being given puts `stream_window` in force.
    has_ack: bool,
    /// Whether `h2` has yet to write the settings with the narrowest window.
    is_narrowest_due: bool,
}

enum State {
    Opening(Box<Handshake<Wire, ReplyBody>>),
    Open(Box<server::Connection<Wire, ReplyBody>>),
    Ended,
}

/// A request keeps its key until it is answered, even if its client cancels it, so a reply never finds another there.
struct Stream {
    /// It is `None` once the request is answered, or the connection has ended.
    respond: Option<SendResponse<ReplyBody>>,
    is_head: bool,
    /// It is `None` if the request arrived whole and was taken at once.
    exchange: Option<Box<Arriving>>,
}

struct Arriving {
    exchange: Box<Exchange>,
    /// It is `None` once the connection has ended.
    body: Option<RecvStream>,
    /// For how many of its bytes the stream's window has been opened again.
    released: usize,
}

impl Http2 {
    pub(super) fn new(now: Instant) -> Self {
        let wire = Wire::default();
        let handshake = server::Builder::new()
            .max_concurrent_streams(MAX_STREAMS as u32)
            // A proxy passes on its clients' cancellations, and they pile up while the node is paused.
            .max_pending_accept_reset_streams(MAX_STREAMS)
            // It also passes on their malformed requests. A reset costs no memory, since it is written at once.
            .max_local_error_reset_streams(None)
            .max_header_list_size(MAX_HEADER_BYTES)
            .initial_window_size(WINDOW_BYTES as u32)
            .initial_connection_window_size(WINDOW_BYTES as u32)
            .data_frame_budget(SMALL_FRAMES_BYTES)
            .handshake(wire.clone());
        Self {
            state: State::Opening(Box::new(handshake)),
            wire,
            inlet: Inlet::new(),
            held: Vec::new(),
            has_backlog: false,
            tables: Tables::new(now),
            is_refusing: false,
            streams: Slab::new(),
            exchanging: Vec::new(),
            unanswered: 0,
            queued_bytes: Arc::default(),
            stream_window: WINDOW_BYTES,
            advanced_bytes: 0,
            has_ack: false,
            is_narrowest_due: false,
        }
    }

    /// Takes all of `input`, deals with as much as the turn has steps for, and writes whatever is ready to be sent.
    pub(super) fn advance(&mut self, input: &mut Vec<u8>, turn: &mut Turn<'_>) {
        let mut held = std::mem::take(&mut self.held);
        let is_held = !held.is_empty();
        if is_held {
            held.append(input);
        }
        let bytes = if is_held { &held } else { &*input };
        let (mut rest, mut slice_bytes) = (&bytes[..], Vec::with_capacity(bytes.len().min(2 * SMALL_BYTES)));
        // This sends the replies that have been queued, which frees their streams.
        self.give(&mut slice_bytes, turn);
        self.has_backlog = !rest.is_empty() && !self.has_ended();
        while self.has_backlog && turn.steps_left > 0 {
            self.give_slice(&mut rest, &mut slice_bytes, turn);
        }
        if !self.has_ended() {
            self.held = if is_held && rest.len() == bytes.len() { held } else { rest.to_vec() };
        }
    }

    /// Gives `h2` the next slice of `rest`, by way of `bytes`.
    fn give_slice(&mut self, rest: &mut &[u8], bytes: &mut Vec<u8>, turn: &mut Turn<'_>) {
        let most = if turn.pressure == Pressure::Full { FULL_SLICE_FRAMES } else { SLICE_FRAMES };
        let slice = match self.inlet.cut(rest, most, bytes) {
            Ok(slice) => slice,
            Err(BadFrame) => {
                if let State::Open(connection) = &mut self.state {
                    connection.abrupt_shutdown(Reason::PROTOCOL_ERROR);
                }
                self.give(&mut Vec::new(), turn);
                return self.abandon(turn.service);
            }
        };
        (self.has_backlog, self.has_ack) = (!slice.is_last, slice.has_ack);
        let streams = self.open_streams();
        self.tables.note(&slice, streams, turn.now);
        let visits = self.exchanging.len() + if slice.has_settings { streams } else { 0 };
        let steps = slice.frames * FRAME_STEPS + slice.head_bytes / HEAD_BYTES_A_STEP + visits;
        turn.steps_left = turn.steps_left.saturating_sub(steps);
        self.give(bytes, turn);
    }

    /// Has `h2` read `bytes`, takes what it finds there, and lets it write.
    fn give(&mut self, bytes: &mut Vec<u8>, turn: &mut Turn<'_>) {
        let (has_input, written) = (!bytes.is_empty(), turn.output.len());
        self.wire.trade(bytes, turn.output);
        self.poll(turn);
        if has_input || !self.exchanging.is_empty() {
            self.read_bodies(turn);
            self.poll(turn);
        }
        self.wire.trade(bytes, turn.output);
        self.is_narrowest_due = self.is_narrowest_due && !tell_narrowest(&mut turn.output[written..]);
    }

    /// How many streams `h2` has: those with a request under way, and those whose reply waits for the client's window.
    fn open_streams(&self) -> usize {
        self.streams.len() + Arc::strong_count(&self.queued_bytes) - 1
    }

    /// Lets `h2` read and write, and begins the requests that it finds.
    fn poll(&mut self, turn: &mut Turn<'_>) {
        let context = &mut Context::from_waker(Waker::noop());
        loop {
            match &mut self.state {
                State::Opening(handshake) => match handshake.poll_unpin(context) {
                    Poll::Ready(Ok(connection)) => self.state = State::Open(Box::new(connection)),
                    Poll::Ready(Err(_)) => self.abandon(turn.service),
                    Poll::Pending => return,
                },
                State::Open(connection) => match connection.poll_accept(context) {
                    Poll::Ready(Some(Ok((request, respond)))) => self.begin(request, respond, turn),
                    Poll::Ready(_) => self.abandon(turn.service),
                    Poll::Pending => return,
                },
                State::Ended => return,
            }
        }
    }

    fn begin(
        &mut self,
        request: Request<RecvStream>,
        mut respond: SendResponse<ReplyBody>,
        turn: &mut Turn<'_>,
    ) {
        // `h2` stops counting a stream that is cancelled, but its upload is still stored.
        let most = match turn.pressure {
            // The tables may not grow, so room is left in them for the next slice.
            Pressure::Full => self.tables.room().saturating_sub(FULL_SLICE_FRAMES).max(FULL_SLICE_FRAMES),
            _ => 2 * MAX_STREAMS - SLICE_FRAMES,
        };
        if self.is_refusing || self.open_streams() >= most {
            return respond.send_reset(Reason::REFUSED_STREAM);
        }
        if turn.is_shedding {
            self.go_away();
        }
        let (head, mut body) = request.into_parts();
        let (key, is_head) = (self.streams.vacant_key(), head.method == Method::HEAD);
        let first = match body.poll_data(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Some(Ok(data))) => data,
            _ => Bytes::new(),
        };
        let is_whole = body.is_end_stream();
        let is_taken = is_whole
            && first.len() <= SMALL_BYTES
            && UploadHead::of(&head)
                .is_some_and(|head| turn.service.take_upload(StreamKey(key), &head, &first));
        let exchange = if is_taken {
            _ = body.flow_control().release_capacity(first.len());
            None
        } else {
            let declared = head.headers.get(CONTENT_LENGTH).and_then(|len| len.to_str().ok()?.parse().ok());
            let declared = if is_whole { Some(first.len() as u64) } else { declared };
            let mut exchange =
                Exchange::begin(StreamKey(key), detached(head), declared, turn.now, turn.service);
            exchange.push(&first, is_whole, turn.service);
            self.exchanging.push(key);
            Some(Box::new(Arriving { exchange, body: Some(body), released: 0 }))
        };
        self.unanswered += 1;
        self.streams.insert(Stream { respond: Some(respond), is_head, exchange });
    }

    /// Moves what has arrived into each request's pipe, and sets the windows by what the pipes then hold.
    fn read_bodies(&mut self, turn: &mut Turn<'_>) {
        let (mut unfinished, mut held, mut is_overdrawn) = (0, 0, false);
        let most_unreleased = if std::mem::take(&mut self.has_ack) {
            self.stream_window - MIN_WINDOW_BYTES
        } else {
            usize::MAX
        };
        self.exchanging.retain(|&key| {
            let Stream { respond, exchange: Some(arriving), .. } = &mut self.streams[key] else {
                unreachable!("only streams with an exchange are listed")
            };
            arriving.read(respond.as_mut(), most_unreleased, turn.service);
            let Arriving { exchange, released, .. } = &**arriving;
            if exchange.has_ended && exchange.is_answered {
                self.streams.remove(key);
                return false;
            }
            unfinished += usize::from(!exchange.has_ended);
            held += exchange.received - released;
            is_overdrawn |= !exchange.has_ended && exchange.held() > exchange.received - released;
            true
        });
        let State::Open(connection) = &mut self.state else { return };
        if std::mem::replace(&mut self.advanced_bytes, held) != held {
            connection.set_target_window_size((WINDOW_BYTES + held).min(i32::MAX as usize) as u32);
        }
        let fair = match turn.pressure {
            Pressure::Easy => (ALL_WINDOWS_BYTES / unfinished.max(1)).clamp(1, WINDOW_BYTES),
            _ if unfinished == 0 => self.stream_window,
            _ => MIN_WINDOW_BYTES,
        };
        // It is set to a power of two, and widened only by much, so that it seldom changes. A stream whose window was
        // opened ahead of its handler would get a whole new one with each widening.
        let wanted = MIN_WINDOW_BYTES.max(1 << fair.ilog2());
        let is_due = wanted < self.stream_window
            || (wanted >= WINDOW_BYTES.min(4 * self.stream_window) && !is_overdrawn);
        // That fails while the client has not acknowledged the last change.
        if is_due && wanted != self.stream_window && connection.set_initial_window_size(wanted as u32).is_ok()
        {
            (self.stream_window, self.is_narrowest_due) = (wanted, wanted == MIN_WINDOW_BYTES);
        }
    }

    /// Queues a reply, for the next [`Self::advance`] to write.
    pub(super) fn reply(&mut self, StreamKey(key): StreamKey, reply: Reply, turn: &mut Turn<'_>) {
        let stream = &mut self.streams[key];
        let (respond, is_head) = (stream.respond.take(), stream.is_head);
        match &mut stream.exchange {
            Some(arriving) => arriving.exchange.is_answered = true,
            None => drop(self.streams.remove(key)),
        }
        self.unanswered -= 1;
        let Some(mut respond) = respond else { return };
        let (mut head, body) = reply.into_parts();
        head.headers.insert(DATE, turn.date.clone());
        if !body.is_empty() {
            head.headers.insert(CONTENT_LENGTH, body.len().into());
        }
        let has_body = !body.is_empty() && !is_head;
        // Either fails only if the client has cancelled the request, or gone.
        if let Ok(mut stream) = respond.send_response(Response::from_parts(head, ()), !has_body)
            && has_body
        {
            _ = stream.send_data(ReplyBody::new(body, &self.queued_bytes), true);
        }
    }

    /// Sends GOAWAY and a ping. Every request that comes before the ping's answer is still served.
    pub(super) fn go_away(&mut self) {
        match &mut self.state {
            State::Open(connection) => connection.graceful_shutdown(),
            _ => self.state = State::Ended,
        }
    }

    /// Refuses every request from now on, in a way that tells the client to send it elsewhere.
    pub(super) fn refuse_more(&mut self) {
        self.is_refusing = true;
    }

    /// Notes that no reply can reach the client, and frees `h2`'s tables, which any of its streams would keep alive.
    pub(super) fn abandon(&mut self, service: &mut dyn Service) {
        (self.state, self.held, self.has_backlog) = (State::Ended, Vec::new(), false);
        for (_, stream) in &mut self.streams {
            stream.respond = None;
            stream.exchange.iter_mut().for_each(|arriving| arriving.body = None);
        }
        self.for_each_exchange(|exchange| exchange.abandon(service));
    }

    /// See [`Exchange::shed`].
    pub(super) fn shed(&mut self, turn: &mut Turn<'_>) {
        self.for_each_exchange(|exchange| exchange.shed(turn.pressure, turn.service));
    }

    /// See [`Exchange::check_time`]. Here a client is cut off by resetting its stream.
    pub(super) fn check_time(&mut self, now: Instant, limit: Duration, service: &mut dyn Service) {
        self.for_each_exchange(|exchange| {
            if exchange.check_time(now, limit, service) {
                exchange.abandon(service);
            }
        });
    }

    fn for_each_exchange(&mut self, mut visit: impl FnMut(&mut Exchange)) {
        for &key in &self.exchanging {
            self.streams[key].exchange.iter_mut().for_each(|arriving| visit(&mut arriving.exchange));
        }
    }

    pub(super) fn has_ended(&self) -> bool {
        matches!(self.state, State::Ended)
    }

    /// Whether frames have arrived that the last turn had no steps for.
    pub(super) fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// See [`Tables::are_bloated`].
    pub(super) fn is_bloated(&self, now: Instant) -> bool {
        self.tables.are_bloated(now)
    }

    /// Whether it holds more of an unfinished block of headers than a request may have.
    pub(super) fn holds_oversized_head(&self) -> bool {
        !self.has_backlog && self.held.len() > 2 * MAX_HEADER_BYTES as usize
    }

    /// Whether some request needs a handler of its own.
    pub(super) fn has_exchanges(&self) -> bool {
        !self.exchanging.is_empty()
    }

    pub(super) fn add_to(&self, load: &mut Load) {
        let queued_bytes = self.queued_bytes.load(Relaxed);
        let unfinished_bytes = if self.has_backlog { 0 } else { self.held.len() };
        load.own_bytes += match self.state {
            State::Ended => self.streams.capacity() * size_of::<Stream>(),
            _ => CONNECTION_BYTES + self.tables.bytes() + self.inlet.bytes(),
        };
        load.request_bytes += queued_bytes + self.held.capacity();
        load.unfunded_bytes += unfinished_bytes;
        load.awaits_other |= queued_bytes + unfinished_bytes > 0;
        load.owes_reply |= self.unanswered > 0;
        load.is_working |= self.streams.len() > self.exchanging.len();
        for &key in &self.exchanging {
            self.streams[key].exchange.iter().for_each(|arriving| arriving.exchange.add_to(load));
        }
    }
}

/// Puts the window that a client is told in the settings among `frames`, and returns whether they were there.
fn tell_narrowest(mut frames: &mut [u8]) -> bool {
    /// The start of a SETTINGS frame that has only the initial window.
    const START: &[u8] = &[0, 0, 6, 4, 0, 0, 0, 0, 0, 0, 4];
    while let Some(&[high, middle, low]) = frames.first_chunk()
        && let Some(frame) =
            frames.split_off_mut(..HEAD_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize)
    {
        if frame.starts_with(START) {
            frame[START.len()..].copy_from_slice(&(SMALL_BYTES as u32).to_be_bytes());
            return true;
        }
    }
    false
}

/// A copy of `head` that holds only what it is charged for. As `h2` makes it, its target keeps a whole buffer of frames
/// alive, and its map is as large as the last requests' were.
fn detached(mut head: Parts) -> Parts {
    head.uri = head.uri.to_string().try_into().unwrap_or_default();
    head.headers = head.headers.iter().map(|(name, value)| (name.clone(), value.clone())).collect();
    head.extensions.clear();
    head
}

impl Arriving {
    /// Takes what has arrived. It opens the window for what the handler has taken, and for all but `most_unreleased` bytes.
    fn read(
        &mut self,
        respond: Option<&mut SendResponse<ReplyBody>>,
        most_unreleased: usize,
        service: &mut dyn Service,
    ) {
        let Self { exchange, body: Some(body), released } = self else { return };
        let context = &mut Context::from_waker(Waker::noop());
        while !exchange.has_ended {
            match body.poll_data(context) {
                Poll::Pending => break,
                Poll::Ready(None) => exchange.push(&[], true, service),
                Poll::Ready(Some(Ok(data))) if exchange.discarded <= MAX_DISCARDED_BYTES => {
                    exchange.push(&data, body.is_end_stream(), service);
                }
                Poll::Ready(Some(_)) => exchange.abandon(service),
            }
        }
        // Trailers are ignored, and would stay in `h2` until the reply.
        _ = body.poll_trailers(context);
        let taken =
            exchange.received - if exchange.has_ended { 0 } else { exchange.held().min(most_unreleased) };
        if taken > *released {
            _ = body.flow_control().release_capacity(taken - std::mem::replace(released, taken));
        }
        let Some(respond) = respond else { return };
        if respond.poll_reset(context).is_ready() {
            exchange.abandon(service);
        } else if exchange.take_continue() {
            let mut interim = Response::new(());
            *interim.status_mut() = StatusCode::CONTINUE;
            _ = respond.send_informational(interim);
        }
    }
}

/// A reply's body, which is counted for as long as `h2` keeps it.
struct ReplyBody {
    bytes: Bytes,
    len: usize,
    queued_bytes: Arc<AtomicUsize>,
}

impl ReplyBody {
    fn new(bytes: Bytes, queued_bytes: &Arc<AtomicUsize>) -> Self {
        queued_bytes.fetch_add(bytes.len(), Relaxed);
        Self { len: bytes.len(), bytes, queued_bytes: queued_bytes.clone() }
    }
}

impl Drop for ReplyBody {
    fn drop(&mut self) {
        self.queued_bytes.fetch_sub(self.len, Relaxed);
    }
}

impl Buf for ReplyBody {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

/// What `h2` takes for its socket. It holds the worker's buffers while `h2` is polled, and nothing otherwise.
#[derive(Clone, Default)]
struct Wire(Arc<Mutex<WireBuffers>>);

#[derive(Default)]
struct WireBuffers {
    input: Vec<u8>,
    read: usize,
    output: Vec<u8>,
}

impl Wire {
    fn trade(&self, input: &mut Vec<u8>, output: &mut Vec<u8>) {
        let mut buffers = self.0.lock();
        std::mem::swap(&mut buffers.input, input);
        std::mem::swap(&mut buffers.output, output);
        buffers.read = 0;
    }
}

impl AsyncRead for Wire {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let WireBuffers { input, read, .. } = &mut *self.0.lock();
        let len = out.remaining().min(input.len() - *read);
        out.put_slice(&input[*read..][..len]);
        *read += len;
        if len == 0 { Poll::Pending } else { Poll::Ready(Ok(())) }
    }
}

impl AsyncWrite for Wire {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.lock().output.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
