//! One connection's progress through its requests, of which one at most is unanswered.

use std::{
    io,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token};

use super::{
    Place,
    head::{self, Head, Parsed},
    reply::Encoder,
    session::Session,
};
use crate::{
    api::Reply,
    runtime::{activity::IDLE, tls::HANDSHAKE_WITHIN},
};

/// A slower body passes to `hyper`, behind which the limit on a body's time is kept.
const BODY_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Connection {
    pub session: Session,
    pub place: Place,
    /// The start of the next request.
    pub unread: Vec<u8>,
    pub awaits: Awaits,
    since: Instant,
    is_last: bool,
    watches_writes: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Awaits {
    Hello,
    /// The rest of the handshake, and the first head.
    FirstHead,
    Head,
    Body,
    /// The node owes a reply, and has the connection's key. So nothing is read, and nothing closes it.
    Reply,
}

pub(super) enum Step {
    Wait,
    Close,
    /// To `hyper`, for good.
    HandOver,
}

impl Connection {
    pub fn new(session: Session, place: Place, since: Instant) -> Self {
        let (unread, awaits) = (Vec::new(), Awaits::Hello);
        Self { session, place, unread, awaits, since, is_last: false, watches_writes: false }
    }

    /// Reads as far as the end of the next request, which it appends to `buffer` and shows to `take`.
    /// `take` gets the head and the body, and returns false if `hyper` should have the request instead.
    pub fn advance(
        &mut self,
        buffer: &mut Vec<u8>,
        now: Instant,
        take: impl FnMut(&Head<'_>, &[u8]) -> bool,
    ) -> io::Result<Step> {
        if self.awaits == Awaits::Reply || !self.session.flush()? {
            return Ok(Step::Wait);
        }
        if self.is_last {
            return Ok(Step::Close);
        }
        let start = buffer.len();
        buffer.extend(std::mem::take(&mut self.unread));
        let (step, taken) = match self.find_request(buffer, start, now, take) {
            Ok((step, taken)) => (Ok(step), taken),
            Err(error) => (Err(error), 0),
        };
        self.unread = buffer[start + taken..].to_vec();
        buffer.truncate(start + taken);
        step
    }

    /// Also returns the length of the request, if one was taken.
    fn find_request(
        &mut self,
        buffer: &mut Vec<u8>,
        start: usize,
        now: Instant,
        mut take: impl FnMut(&Head<'_>, &[u8]) -> bool,
    ) -> io::Result<(Step, usize)> {
        let is_first = matches!(self.awaits, Awaits::Hello | Awaits::FirstHead);
        if is_first && self.session.speaks_http2() {
            return Ok((Step::HandOver, 0));
        }
        loop {
            match head::parse(&buffer[start..]) {
                Parsed::Partial => {}
                Parsed::Plain(head) => match buffer[start + head.len..].get(..head.body_len) {
                    Some(body) if take(&head, body) => {
                        (self.awaits, self.is_last) = (Awaits::Reply, head.asks_to_close);
                        return Ok((Step::Wait, head.len + head.body_len));
                    }
                    Some(_) => return Ok((Step::HandOver, 0)),
                    None if self.awaits == Awaits::Body => {}
                    None => (self.awaits, self.since) = (Awaits::Body, now),
                },
                Parsed::Other => return Ok((Step::HandOver, 0)),
            }
            if !self.session.receive(buffer)? {
                return Ok((if self.session.has_read_too_much() { Step::HandOver } else { Step::Wait }, 0));
            }
        }
    }

    /// Queues the reply that the node owes.
    pub fn reply(
        &mut self,
        reply: &Reply,
        encoder: &mut Encoder,
        now: Instant,
        is_draining: bool,
    ) -> io::Result<()> {
        (self.awaits, self.since) = (Awaits::Head, now);
        self.is_last |= is_draining;
        self.session.send(encoder.encode(reply, self.is_last), self.is_last)
    }

    /// Sockets nearly always take a whole reply, so only one that has not is watched for room.
    pub fn watch_writes_if_full(&mut self, registry: &Registry, key: usize) -> io::Result<()> {
        if self.session.has_unsent() && !std::mem::replace(&mut self.watches_writes, true) {
            registry.reregister(
                self.session.stream(),
                Token(key),
                Interest::READABLE | Interest::WRITABLE,
            )?;
        }
        Ok(())
    }

    /// What time alone does to the connection. One that is new has a moment to upload, even in a drain.
    pub fn check_time(&self, now: Instant, is_draining: bool) -> Step {
        let is_between_requests = self.unread.is_empty() && !self.session.has_unsent();
        let (limit, past_it) = match self.awaits {
            Awaits::Reply => return Step::Wait,
            Awaits::Body => (BODY_WITHIN, Step::HandOver),
            Awaits::Head if is_draining && is_between_requests => return Step::Close,
            _ if is_draining => (BODY_WITHIN, Step::Close),
            _ if self.session.is_handshaking() => (HANDSHAKE_WITHIN, Step::Close),
            _ => (2 * IDLE, Step::Close),
        };
        if now - self.since > limit { past_it } else { Step::Wait }
    }
}
