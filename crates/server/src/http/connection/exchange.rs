//! One request, from its head until its body has ended and it has been answered, under either version of HTTP.
//!
//! A small upload is *gathered*: its handler starts only when it is whole, so that it can join its cycle's batch. Any
//! other request's handler starts at once, and reads the body from a [pipe](super::pipe) as it arrives. A small upload
//! that arrives in one piece needs no exchange at all.

use std::time::{Duration, Instant};

use http::{
    HeaderName, HeaderValue, Method, Request,
    header::{CONTENT_ENCODING, CONTENT_TYPE, EXPECT, ORIGIN},
    request::Parts,
};
use tokio::task::AbortHandle;

use super::{
    Load, Service, StreamKey, Turn, UploadHead,
    pipe::{PipeWriter, RequestBody, pipe},
};
use crate::http::admission::Pressure;
use crate::http::dap::{
    BATCHED_BYTES, BodyError, SMALL_BYTES, may_be_upload,
    min_rate::{MAX_TIME, time_for_job},
};

/// The memory of a request apart from its head and body, while it is gathered.
const GATHERED_BYTES: usize = 1 << 10;
/// The same once it has a handler.
const HANDLED_BYTES: usize = 4 << 10;
/// The memory of a header apart from its text.
const HEADER_BYTES: usize = 128;
/// The most of a body that is read only to be thrown away: twice the longest that any request may keep.
pub(super) const MAX_DISCARDED_BYTES: usize = 32 << 20;

pub(super) struct Exchange {
    stream: StreamKey,
    /// The request, while it is gathered.
    gathered: Option<(Parts, RequestBody)>,
    pipe: PipeWriter,
    /// Stops the handler, if its work is of no use without its client.
    handler: Option<AbortHandle>,
    /// Whether a handler has been started.
    pub is_handled: bool,
    head_bytes: usize,
    /// How many bytes of the body have arrived.
    pub received: usize,
    /// How many of those came when the handler had let go of the body, or it had failed.
    pub discarded: usize,
    began: Instant,
    /// The client may send nothing until it is told to continue.
    pub awaits_continue: bool,
    /// No more of the body will arrive.
    pub has_ended: bool,
    /// The body was given up before its end.
    has_failed: bool,
    pub is_answered: bool,
}

impl<'a> UploadHead<'a> {
    /// `None` if the request has a header that only its handler can judge.
    pub(super) fn of(
        method: &'a Method,
        path: &'a str,
        headers: impl IntoIterator<Item = (&'a HeaderName, &'a HeaderValue)>,
    ) -> Option<Self> {
        let (mut content_type, mut has_origin) = (None, false);
        for (name, value) in headers {
            match *name {
                CONTENT_TYPE => _ = content_type.get_or_insert(value.as_bytes()),
                ORIGIN => has_origin = true,
                CONTENT_ENCODING => return None,
                _ => {}
            }
        }
        Some(Self { method, path, content_type: content_type?, has_origin })
    }
}

impl Exchange {
    /// Begins a request whose body has the `declared` length.
    pub(super) fn begin(
        stream: StreamKey,
        head: Parts,
        declared: Option<u64>,
        turn: &mut Turn<'_>,
    ) -> Box<Self> {
        let headers =
            head.headers.iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
        let target = head.uri.path_and_query().map_or(0, |target| target.as_str().len())
            + head.uri.authority().map_or(0, |authority| authority.as_str().len());
        let expect = head.headers.get(EXPECT);
        let awaits_continue =
            expect.is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"100-continue"));
        let is_small = declared.is_none_or(|len| len <= BATCHED_BYTES as u64);
        // A refusal that comes before the body costs an outbox nothing, so a handler judges any head that may get one.
        let is_welcome = || {
            let upload = UploadHead::of(&head.method, head.uri.path(), &head.headers);
            turn.pressure == Pressure::Easy
                && upload
                    .zip(declared)
                    .is_some_and(|(upload, len)| turn.service.would_take(&upload, len as usize))
        };
        let is_gathered = declared == Some(0)
            || (is_small && may_be_upload(head.uri.path()) && (!awaits_continue || is_welcome()));
        let (pipe, body) = pipe(declared);
        let mut exchange = Box::new(Self {
            stream,
            head_bytes: head.method.as_str().len() + target + headers.sum::<usize>(),
            gathered: Some((head, body)),
            pipe,
            handler: None,
            is_handled: false,
            received: 0,
            discarded: 0,
            began: turn.now,
            awaits_continue,
            has_ended: false,
            has_failed: false,
            is_answered: false,
        });
        if !is_gathered {
            exchange.start_handler(turn.service);
        }
        exchange
    }

    /// Takes the next `bytes` of the body.
    pub(super) fn push(&mut self, bytes: &[u8], is_end: bool, service: &mut dyn Service) {
        self.received += bytes.len();
        self.awaits_continue &= self.received == 0 && !is_end;
        self.has_ended = is_end;
        if !bytes.is_empty() && !self.pipe.write(bytes) {
            self.discarded += bytes.len();
        }
        if is_end {
            self.pipe.end(Ok(()));
            if let Some(head) = self
                .gathered
                .as_ref()
                .and_then(|(head, _)| UploadHead::of(&head.method, head.uri.path(), &head.headers))
                && self.received <= BATCHED_BYTES
                && service.take_upload(self.stream, &head, &self.pipe.lock().bytes)
            {
                self.gathered = None;
            }
        }
        if is_end || self.received >= BATCHED_BYTES {
            self.start_handler(service);
        }
    }

    /// Stops gathering a body that has filled the `window` of bytes that may wait for a handler, since no more could come.
    pub(super) fn gather_within(&mut self, window: usize, service: &mut dyn Service) {
        if self.received >= window {
            self.start_handler(service);
        }
    }

    /// Gives the body up, and throws away what more arrives. Its handler words the refusal, and counts it.
    pub(super) fn fail(&mut self, error: BodyError, service: &mut dyn Service) {
        self.has_failed |= !self.has_ended;
        self.pipe.end(Err(error));
        self.start_handler(service);
    }

    /// Notes that the client has gone. A request that is whole is still handled, unless its client would ask again.
    pub(super) fn abandon(&mut self, service: &mut dyn Service) {
        self.fail(BodyError::BrokeOff, service);
        (self.has_ended, self.awaits_continue) = (true, false);
        self.handler.take().inspect(|handler| handler.abort());
    }

    fn start_handler(&mut self, service: &mut dyn Service) {
        if let Some((head, body)) = self.gathered.take() {
            self.is_handled = true;
            self.pipe.lock().writer = (!self.has_ended).then(|| service.waker());
            self.handler = service.start(self.stream, Request::from_parts(head, body));
        }
    }

    /// Whether to send `100 Continue` now: at once for a gathered body, and else when the handler has first asked for it.
    pub(super) fn take_continue(&mut self) -> bool {
        let is_due = self.awaits_continue
            && !self.is_answered
            && !self.has_failed
            && (self.gathered.is_some() || self.pipe.lock().has_been_asked);
        self.awaits_continue &= !is_due;
        is_due
    }

    /// How many bytes of the body wait for the handler.
    pub(super) fn held(&self) -> usize {
        self.pipe.lock().held()
    }

    /// Whether it is unfinished, and its handler has not been granted memory for a large body.
    fn is_unfunded(&self) -> bool {
        !self.has_ended
            && !self.has_failed
            && !self.is_answered
            && self.received.saturating_sub(self.held()) <= SMALL_BYTES
    }

    /// Refuses an unfinished body for lack of memory. One whose handler has memory is spared unless the port is full.
    pub(super) fn shed(&mut self, pressure: Pressure, service: &mut dyn Service) {
        if self.is_unfunded() || (pressure == Pressure::Full && !self.has_ended) {
            self.fail(BodyError::NoMemory, service);
        }
    }

    /// Refuses a gathered body that has taken longer than `limit`. Returns whether the client must be cut off, because
    /// it is still sending long after its refusal.
    pub(super) fn check_time(&mut self, now: Instant, limit: Duration, service: &mut dyn Service) -> bool {
        if self.gathered.is_some() && now - self.began > limit {
            self.fail(BodyError::BrokeOff, service);
        }
        let taken = if self.is_answered { 0 } else { self.received - self.discarded };
        !self.has_ended && now - self.began > MAX_TIME + time_for_job(taken)
    }

    /// Whether it has had its refusal and all of its time, and its body has still not ended.
    pub(super) fn is_left_open(&self, now: Instant) -> bool {
        self.is_answered && !self.has_ended && now - self.began > MAX_TIME
    }

    pub(super) fn add_to(&self, load: &mut Load) {
        let pipe = self.pipe.lock();
        let (held, memory, is_let_go) = (pipe.held(), pipe.memory(), pipe.is_dropped);
        drop(pipe);
        let bytes = if self.gathered.is_some() {
            GATHERED_BYTES + self.head_bytes + memory
        } else if self.is_answered || (self.has_failed && is_let_go) {
            GATHERED_BYTES
        } else {
            // Past this size, the handler's own budget is charged.
            HANDLED_BYTES + self.head_bytes + memory + SMALL_BYTES.min(self.received.saturating_sub(held))
        };
        load.request_bytes += bytes;
        if self.is_unfunded() {
            load.unfunded_bytes += bytes;
        } else if !self.has_ended {
            load.funded_bytes += memory;
        }
        load.is_working |= self.has_ended && !self.is_answered;
        if !self.has_ended {
            load.oldest_body = Some(load.oldest_body.map_or(self.began, |oldest| oldest.min(self.began)));
        }
        load.has_large_body |= self.gathered.is_none() && !self.has_ended;
        load.awaits_handler |= self.gathered.is_none() && held > 0;
    }
}
