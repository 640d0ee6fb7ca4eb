//! The windows that a client is given. Two rules keep its requests out of each other's way:
//!
//! - The connection's window is opened again at once, also for bytes that wait for a handler. So a request that has
//!   memory can always finish, and one without blocks no other. The window costs nothing, since the socket is read only
//!   when the node is ready for more.
//! - A stream's window is opened only as its handler takes its bytes, so that window bounds what a waiting request
//!   holds. The more requests are arriving on a connection, the narrower each one's is.
//!
//! A stream is never reset for bytes that it was once allowed. Go's client takes a stream's credit first, and may acknowledge a
//! narrower window before it writes that frame.

use super::{
    frame::{self, FIRST_WINDOW, setting},
    head::{Head, MAX_HEADER_BYTES},
    streams::MAX_STREAMS,
};
use crate::http::{
    admission::Pressure,
    connection::{
        Service, StreamKey, Turn,
        exchange::{Exchange, MAX_DISCARDED_BYTES},
    },
    dap::SMALL_BYTES,
};

/// The connection's window, and the widest that a stream's gets. It lets a job cross a long link at speed.
const WINDOW_BYTES: usize = 1 << 20;
/// What the windows of a connection's unfinished requests come to together, unless each is as narrow as it gets.
const ALL_WINDOWS_BYTES: usize = 8 << 20;
/// A window is opened again once one part in this many of it has been used.
const UPDATE_SHARE: usize = 4;

pub(super) struct Inflow {
    /// The window of each stream, as the client was last told.
    window: usize,
    /// The one before, until the client has acknowledged that.
    earlier: Option<usize>,
    /// For how many bytes the connection's window has yet to be opened again.
    pub owed: usize,
}

/// A request that has an exchange.
pub(super) struct Arriving {
    pub exchange: Box<Exchange>,
    pub declared: Option<u64>,
    /// What its frames have taken from its window, padding included, and for how much of that it has been opened again.
    pub flow_bytes: usize,
    released: usize,
}

impl Inflow {
    pub(super) fn new() -> Self {
        Self { window: WINDOW_BYTES, earlier: Some(FIRST_WINDOW as usize), owed: 0 }
    }

    /// Appends the node's first frames.
    pub(super) fn put_preface(out: &mut Vec<u8>) {
        let settings = [
            (setting::MAX_CONCURRENT_STREAMS, MAX_STREAMS),
            (setting::INITIAL_WINDOW_SIZE, WINDOW_BYTES),
            (setting::MAX_HEADER_LIST_SIZE, MAX_HEADER_BYTES),
        ];
        frame::put_settings(out, &settings);
        frame::put_window_update(out, 0, WINDOW_BYTES - FIRST_WINDOW as usize);
    }

    /// The widest window that the client may believe a stream to have.
    pub(super) fn widest(&self) -> usize {
        self.window.max(self.earlier.unwrap_or(0))
    }

    pub(super) fn note_ack(&mut self) {
        self.earlier = None;
    }

    /// Opens the connection's window, if that is due.
    pub(super) fn reopen(&mut self, out: &mut Vec<u8>) {
        if self.owed >= WINDOW_BYTES / UPDATE_SHARE {
            frame::put_window_update(out, 0, std::mem::take(&mut self.owed));
        }
    }

    /// Opens the window of stream `id` for what its handler has taken, if that is due.
    pub(super) fn reopen_stream(&self, id: u32, arriving: &mut Arriving, turn: &mut Turn<'_>) {
        arriving.exchange.gather_within(self.window, turn.service);
        let used = arriving.flow_bytes - arriving.released;
        let taken = used.saturating_sub(arriving.exchange.held());
        if taken > 0 && used >= self.window / UPDATE_SHARE {
            frame::put_window_update(turn.output, id, taken);
            arriving.released += taken;
        }
    }

    /// How many bytes of DATA a request may now have sent in all.
    pub(super) fn allowed(&self, arriving: &Arriving) -> usize {
        arriving.released + self.widest()
    }

    /// Sets the streams' window for this many `unfinished` requests, unless the client has yet to acknowledge the last.
    pub(super) fn resize(&mut self, unfinished: usize, pressure: Pressure, out: &mut Vec<u8>) {
        let fair = match pressure {
            Pressure::Easy => ALL_WINDOWS_BYTES / unfinished.max(1),
            _ if unfinished == 0 => self.window,
            _ => 0,
        };
        // It is set to a power of two, and widened only by much, so that it seldom changes.
        let wanted = 1 << fair.clamp(SMALL_BYTES, WINDOW_BYTES).ilog2();
        let is_due = wanted < self.window || wanted >= WINDOW_BYTES.min(4 * self.window);
        if is_due && wanted != self.window && self.earlier.is_none() {
            frame::put_settings(out, &[(setting::INITIAL_WINDOW_SIZE, wanted)]);
            self.earlier = Some(std::mem::replace(&mut self.window, wanted));
        }
    }
}

impl Arriving {
    pub(super) fn begin(key: usize, head: Head, turn: &mut Turn<'_>) -> Box<Self> {
        let declared = head.declared;
        let exchange = Exchange::begin(StreamKey(key), head.into_parts(), declared, turn);
        Box::new(Self { exchange, declared, flow_bytes: 0, released: 0 })
    }

    /// Passes on the next `bytes` of the body, unless that has been given up.
    pub(super) fn push(&mut self, bytes: &[u8], is_end: bool, service: &mut dyn Service) {
        match &mut *self.exchange {
            Exchange { has_ended: true, .. } => {}
            exchange if exchange.discarded > MAX_DISCARDED_BYTES => exchange.abandon(service),
            exchange => exchange.push(bytes, is_end, service),
        }
    }
}
