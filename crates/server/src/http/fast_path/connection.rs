//! One connection's progress through its requests, of which one at most is unanswered.

use std::{
    io,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token};

use super::{
    head::{self, Head, Parsed},
    reply::Encoder,
    session::Session,
};
use crate::http::dap::{
    Reply,
    min_rate::{MAX_TIME, time_bought},
};
use crate::{
    http::admission::{CONNECTION_BYTES, ConnectionPermit, MAX_IDLE, Usage, Wait},
    tls::HANDSHAKE_WITHIN,
};

/// A slower body passes to `hyper`, which can refuse a request before its body ends. That takes ten times the
/// memory, so on a crowded port the body stays here.
const BODY_WITHIN: Duration = Duration::from_secs(1);
/// [`CONNECTION_BYTES`] covers a handshake and request of this size. A longer one may be in two buffers.
const USUAL_READ_BYTES: usize = 4 << 10;
/// This much of a handshake and request is read however little memory is left.
const UNPAUSED_BYTES: usize = 6 << 10;

pub(super) struct Connection {
    pub session: Session,
    pub permit: ConnectionPermit,
    /// The start of the next request.
    pub unread: Vec<u8>,
    pub awaits: Awaits,
    /// It is not being read, because its request is long and its port has no memory for it.
    pub is_paused: bool,
    /// When the node began to await that.
    since: Instant,
    /// The time up to which the client has kept to the minimum rate, or at which it became idle.
    paid_until: Instant,
    /// How many of the bytes read since the last reply have been credited to `paid_until`.
    credited_bytes: usize,
    /// The most memory that it has needed, since buffers are slow to shrink.
    bytes: usize,
    usage: Usage,
    is_last: bool,
    watches_writes: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Awaits {
    Hello,
    /// The rest of the handshake, and the start of the first head.
    FirstHead,
    /// The start of another request.
    Nothing,
    /// The rest of a head, or room for the last reply.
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
    pub fn new(session: Session, permit: ConnectionPermit, now: Instant) -> Self {
        Self {
            session,
            permit,
            unread: Vec::new(),
            awaits: Awaits::Hello,
            is_paused: false,
            since: now,
            paid_until: now,
            credited_bytes: 0,
            bytes: CONNECTION_BYTES,
            usage: Usage::NEW,
            is_last: false,
            watches_writes: false,
        }
    }

    /// Tells the port's table where the connection stands after [`Self::advance`].
    pub fn update_permit(&mut self, now: Instant) {
        let read_bytes = self.session.read_bytes();
        let has_begun = match self.awaits {
            Awaits::FirstHead => !self.unread.is_empty(),
            Awaits::Nothing => read_bytes > 0 || !self.unread.is_empty() || self.session.has_unsent(),
            _ => false,
        };
        if has_begun {
            (self.awaits, self.since, self.paid_until) = (Awaits::Head, now, now);
        }
        let needed = CONNECTION_BYTES + 2 * read_bytes.saturating_sub(USUAL_READ_BYTES);
        self.bytes = self.bytes.max(needed);
        let wait = match self.awaits {
            Awaits::Reply => None,
            Awaits::Nothing => Some(Wait::idle(self.since, self.usage)),
            _ => {
                let fresh_bytes = read_bytes - std::mem::replace(&mut self.credited_bytes, read_bytes);
                self.paid_until = now.min(self.paid_until + time_bought(fresh_bytes, self.bytes));
                Some(Wait::busy(self.paid_until, self.usage))
            }
        };
        self.permit.update(wait, self.bytes, now);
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
        if self.awaits == Awaits::Head && self.session.read_bytes() == 0 && self.unread.is_empty() {
            // It was only the last reply that was under way.
            (self.awaits, self.since) = (Awaits::Nothing, now);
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
                    None => (self.awaits, self.since, self.paid_until) = (Awaits::Body, now, now),
                },
                // HTTP/2's preface ends up here too, so its handshake is made as cheaply as any other.
                Parsed::Other => return Ok((Step::HandOver, 0)),
            }
            let may_read = |read_bytes| {
                self.is_paused = read_bytes > UNPAUSED_BYTES && self.permit.table().is_nearly_out_of_memory();
                !self.is_paused
            };
            if !self.session.receive(buffer, may_read)? {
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
        is_last: bool,
    ) -> io::Result<()> {
        (self.awaits, self.since) = (Awaits::Nothing, now);
        (self.paid_until, self.credited_bytes) = (now, 0);
        self.usage.note_reply(reply.status());
        self.is_last |= is_last;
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
        let (limit, past_it) = match self.awaits {
            Awaits::Reply => return Step::Wait,
            Awaits::Body if self.permit.table().has_spare_memory() => (BODY_WITHIN, Step::HandOver),
            Awaits::Body => (MAX_TIME, Step::Close),
            Awaits::Nothing if is_draining => return Step::Close,
            _ if is_draining => (BODY_WITHIN, Step::Close),
            _ if self.session.is_handshaking() => (HANDSHAKE_WITHIN, Step::Close),
            Awaits::Head => (MAX_TIME, Step::Close),
            _ => (MAX_IDLE, Step::Close),
        };
        if now - self.since > limit { past_it } else { Step::Wait }
    }
}
