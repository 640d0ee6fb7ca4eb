//! What one connection has shown about its sender. Nothing here, or elsewhere in the pace, knows who that is.
//!
//! A sender that has run out of connections or streams sends again as soon as it is answered, every time. Such a connection is
//! *pressed*. "As soon as" is the connection's own quickest turn, so it holds at any distance. A sender with requests to spare
//! sends when its own clients do, which is often later.

use std::time::{Duration, Instant};

/// A turn that takes this much longer than the quickest has left the connection idle. It is two ticks of most kernels' clocks.
const IDLE: Duration = Duration::from_micros(8333);
/// The same for a connection that is pressed, whose sender may only have been kept from its core.
pub(super) const CLEARLY_IDLE: Duration = Duration::from_millis(15);
/// A connection is pressed once it has not been idle for this long. That is six turns at the longest period.
const PRESSED_AFTER: Duration = Duration::from_millis(200);

/// See the module's header.
#[derive(Clone, Copy, Default)]
pub struct Habit {
    /// Its hello may be a browser's. Any other new connection is likely to be joining a pool nearby.
    pub may_be_browser: bool,
    /// It carries many requests at once, as under HTTP/2.
    pub is_multiplexed: bool,
    /// When a request of its last succeeded, and whether one had before that.
    pub(super) last_reply: Option<Instant>,
    has_returned: bool,
    /// The shortest time from a reply to the bytes that followed it, and when it last took much longer.
    quickest_and_idle: Option<(Duration, Instant)>,
    is_pressed: bool,
}

/// What the kernel knows of a connection's latest bytes.
#[derive(Clone, Copy)]
pub struct Heard {
    /// When they arrived, which may be long before they are read.
    pub at: Instant,
    /// The network's shortest round trip. Streams overlap, so their turns can seem quicker than that.
    pub round_trip: Duration,
}

impl Habit {
    /// Notes that a request has succeeded.
    pub fn note_reply(&mut self, now: Instant) {
        self.has_returned = self.last_reply.replace(now).is_some();
    }

    /// Whether a request before its current one has succeeded.
    pub fn is_reused(&self) -> bool {
        self.last_reply.is_some()
    }

    /// Whether it is one of a pool's: it carries one request at a time, and has had several. A browser's that lingers has not.
    pub fn is_pooled(&self) -> bool {
        self.has_returned && !self.is_multiplexed
    }

    /// Connections must be answered in the order of this, which is when each was last idle. Most proxies reuse their newest
    /// connection, so the last to be answered is never idle, however many they have.
    pub fn precedence(&self) -> impl Ord + use<> {
        let idle = self.quickest_and_idle.map(|(_, idle)| idle);
        (idle.is_none(), idle)
    }

    /// Notes bytes that are about to be read. Without their time, it starts afresh.
    pub(super) fn note_heard(&mut self, heard: Option<Heard>) {
        let Some((Heard { at, round_trip }, replied)) = heard.zip(self.last_reply) else {
            (self.quickest_and_idle, self.is_pressed) = (None, false);
            return;
        };
        let turn = (at - replied).max(round_trip);
        let (quickest, idle) = self.quickest_and_idle.get_or_insert((turn, at));
        if turn.abs_diff(*quickest) >= if self.is_pressed { CLEARLY_IDLE } else { IDLE } {
            *idle = at;
        }
        *quickest = turn.min(*quickest);
        self.is_pressed = at - *idle >= PRESSED_AFTER;
    }

    /// If it is pressed, its quickest turn.
    pub(super) fn pressed_turn(&self) -> Option<Duration> {
        self.quickest_and_idle.filter(|_| self.is_pressed).map(|(quickest, _)| quickest)
    }
}
