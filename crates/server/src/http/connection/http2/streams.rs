//! A connection's table of streams. It never shrinks, so it is charged its high-water mark, and only the connection's end frees it.

use std::{
    collections::VecDeque,
    ops::{Index, IndexMut},
    time::{Duration, Instant},
};

use slab::Slab;

use super::{
    frame::{self, Code},
    head::Head,
    inflow::Arriving,
};

/// The most requests that a client may have under way. A relay sends thousands a second on each of a few connections.
pub(super) const MAX_STREAMS: usize = 1024;
/// The most that the table holds, with those that are cancelled. A proxy passes on its clients' cancellations, and their
/// uploads are still stored.
const MAX_KEPT_STREAMS: usize = 2 * MAX_STREAMS;
/// How many the smallest table holds.
const MIN_ROOM: usize = 4;
/// A table up to this size is part of any connection's cost.
const MODEST_BYTES: usize = 8 << 10;
/// A client earns a larger one for this long by sending bodies of its size. For a thousand streams that is 10 KB a second.
const EARNED_FOR: Duration = Duration::from_secs(5);

/// A request keeps its key until it is answered, even if its client cancels it, so a reply never finds another there.
pub(super) struct Stream {
    pub id: u32,
    pub request: Request,
    pub reply: Reply,
    /// Whether it has neither been reset, nor lost its connection.
    pub is_open: bool,
    /// Whether the client has sent END_STREAM.
    pub has_ended: bool,
    pub is_head: bool,
    /// How many bytes of DATA the client has been allowed in all.
    pub allowed: usize,
    /// What the client has added to the reply's window, less what has been sent.
    pub credit: i64,
}

pub(super) enum Request {
    /// Only its head has come, in the input that is being read. If the whole body follows there, it may need no exchange.
    Begun(Box<Head>),
    Exchanging(Box<Arriving>),
    /// It arrived whole and was taken at once, or its exchange is over.
    Passed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reply {
    Owed,
    /// Some of its body waits for the client's window.
    Blocked,
    Sent,
}

pub(super) struct Streams {
    by_key: Slab<Stream>,
    /// The ID and the key of each that is open. IDs only rise, so it stays in order.
    open: VecDeque<(u32, u32)>,
    /// The highest ID that has had headers.
    pub last_id: u32,
    earned_until: Instant,
}

impl Streams {
    pub(super) fn new(now: Instant) -> Self {
        Self { by_key: Slab::new(), open: VecDeque::new(), last_id: 0, earned_until: now }
    }

    /// Whether another stream is within the limits, and within the present memory unless the table `may_grow`.
    pub(super) fn has_room(&self, may_grow: bool) -> bool {
        let most = if may_grow { MAX_KEPT_STREAMS } else { self.by_key.capacity().max(MIN_ROOM) };
        self.open.len() < MAX_STREAMS && self.by_key.len() < most
    }

    /// Adds a stream whose ID is the highest, and returns its key.
    pub(super) fn insert(&mut self, stream: Stream) -> usize {
        self.open.push_back((stream.id, self.by_key.vacant_key() as u32));
        self.by_key.insert(stream)
    }

    /// The key of the stream with this ID, unless it is closed. A stream that has never been opened is the connection's error.
    pub(super) fn find(&self, id: u32) -> Result<Option<usize>, Code> {
        if id > self.last_id || id.is_multiple_of(2) {
            return Err(Code::Protocol);
        }
        Ok(self.place_of(id).map(|place| self.open[place].1 as usize))
    }

    fn place_of(&self, id: u32) -> Option<usize> {
        // Bodies mostly come for the newest, and replies for the oldest.
        let usual = [self.open.len().checked_sub(1)?, 0].into_iter().find(|&place| self.open[place].0 == id);
        usual.or_else(|| self.open.binary_search_by_key(&id, |&(id, _)| id).ok())
    }

    pub(super) fn get_mut(&mut self, key: usize) -> Option<&mut Stream> {
        self.by_key.get_mut(key)
    }

    /// The keys of the open streams.
    pub(super) fn open(&self) -> impl ExactSizeIterator<Item = usize> {
        self.open.iter().map(|&(_, key)| key as usize)
    }

    /// Notes that no more frames of a stream may pass, either way.
    pub(super) fn close(&mut self, key: usize) {
        self[key].is_open = false;
        if let Some(place) = self.place_of(self[key].id) {
            self.open.remove(place);
        }
    }

    /// Removes a stream if both its request and its reply are over. A client that is still sending is told to stop.
    pub(super) fn remove_if_done(&mut self, key: usize, out: &mut Vec<u8>) {
        let Stream { id, request: Request::Passed, reply, is_open, has_ended, .. } = self[key] else {
            return;
        };
        if reply == Reply::Sent || (reply == Reply::Blocked && !is_open) {
            if is_open && !has_ended {
                frame::put_reset(out, id, Code::NoError);
            }
            self.close(key);
            self.by_key.remove(key);
        }
    }

    /// The table's own memory.
    pub(super) fn bytes(&self) -> usize {
        self.by_key.capacity() * size_of::<Stream>() + self.open.capacity() * size_of::<(u32, u32)>()
    }

    /// Notes that this many bytes of bodies have come.
    pub(super) fn earn(&mut self, body_bytes: usize, now: Instant) {
        let part = body_bytes as f64 / self.bytes().max(MODEST_BYTES) as f64;
        self.earned_until = (self.earned_until.max(now) + EARNED_FOR.mul_f64(part)).min(now + EARNED_FOR);
    }

    /// Whether the table is large, and the client has lately sent too little to need it.
    pub(super) fn is_bloated(&self, now: Instant) -> bool {
        now >= self.earned_until && self.bytes() > MODEST_BYTES
    }
}

impl Index<usize> for Streams {
    type Output = Stream;

    fn index(&self, key: usize) -> &Stream {
        &self.by_key[key]
    }
}

impl IndexMut<usize> for Streams {
    fn index_mut(&mut self, key: usize) -> &mut Stream {
        &mut self.by_key[key]
    }
}
