//! How many of a node's workers are *active*: as few as the load needs, since each one adds wake-ups and makes every
//! batch smaller. Only active workers accept, and kept connections move so that they are spread evenly over them.

use std::{
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicUsize,
            Ordering::{AcqRel, Relaxed},
        },
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use slab::Slab;

use super::inbox::{Inbox, Message};

/// The time over which the workers' load is measured.
const WINDOW: Duration = Duration::from_millis(100);
/// Workers are added when the active ones are busy for more than this share of the time.
const MAX_LOAD: f64 = 0.7;
/// One is stood down when the others would be busy for less than this share, in each of [`CALM_WINDOWS`] windows.
const CALM_LOAD: f64 = 0.55;
/// See [`CALM_LOAD`].
const CALM_WINDOWS: u32 = 5;

/// The load becomes light below the first of these shares of one worker's time, and stays so up to the second.
const LIGHT_LOADS: [f64; 2] = [0.1, 0.2];

/// All of a node's workers. The first ones are the active ones.
pub(super) struct Crew {
    pub inboxes: Vec<Arc<Inbox>>,
    active: AtomicUsize,
    /// A copy of [`Load::is_light`].
    is_light: AtomicBool,
    /// How many are reading their sockets.
    reading: AtomicUsize,
    load: Mutex<Load>,
    /// The seats of kept HTTP/1.1 connections, and those of HTTP/2 ones, which may each bring a worker's whole load.
    http1_seats: Seats,
    http2_seats: Seats,
}

/// Hands out numbers, and reuses those that come back. So they stay consecutive, and divide evenly.
#[derive(Clone, Default)]
struct Seats(Arc<Mutex<Slab<()>>>);

/// A number that decides which worker has a connection.
pub(super) struct Seat(usize, Seats);

impl Seats {
    fn take(&self) -> Seat {
        Seat(self.0.lock().insert(()), self.clone())
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let Self(number, Seats(taken)) = self;
        taken.lock().remove(*number);
    }
}

impl Crew {
    pub(super) fn new(inboxes: Vec<Arc<Inbox>>) -> Self {
        Self {
            inboxes,
            active: 1.into(),
            is_light: true.into(),
            reading: 0.into(),
            load: Mutex::new(Load::new(Instant::now())),
            http1_seats: Seats::default(),
            http2_seats: Seats::default(),
        }
    }

    /// How many workers are active.
    pub(super) fn active(&self) -> usize {
        self.active.load(Relaxed)
    }

    /// Whether there is so little to do that the first worker need not have a thread to itself.
    pub(super) fn is_light(&self) -> bool {
        self.is_light.load(Relaxed)
    }

    /// The worker that a kept connection belongs to. It is given a `seat` if it has none.
    pub(super) fn home_of(&self, seat: &mut Option<Seat>, is_http2: bool) -> usize {
        let seats = if is_http2 { &self.http2_seats } else { &self.http1_seats };
        seat.get_or_insert_with(|| seats.take()).0 % self.active()
    }

    /// Notes that a worker has begun to read its sockets. All do so at the same instants.
    pub(super) fn begin_reading(&self) {
        self.reading.fetch_add(1, AcqRel);
    }

    /// Notes that it has submitted their reports, and returns whether it was the last. That one cuts the entry.
    pub(super) fn end_reading(&self) -> bool {
        self.reading.fetch_sub(1, AcqRel) == 1
    }

    /// Notes that a worker has been busy from `began` until `now`.
    pub(super) fn note_busy(&self, began: Instant, now: Instant) {
        let mut load = self.load.lock();
        let before = self.active();
        let after = load.note(now - began, now, before).clamp(1, self.inboxes.len());
        self.active.store(after, Relaxed);
        self.is_light.store(load.is_light, Relaxed);
        self.inboxes.iter().take(after).skip(before).for_each(|inbox| inbox.send(Message::Activated));
    }
}

/// The workers' busy time in the current window.
struct Load {
    since: Instant,
    busy: Duration,
    calm_windows: u32,
    /// By [`LIGHT_LOADS`].
    is_light: bool,
}

impl Load {
    fn new(now: Instant) -> Self {
        Self { since: now, busy: Duration::ZERO, calm_windows: 0, is_light: true }
    }

    /// Adds `busy` time, and returns how many workers are needed in place of the `active` ones.
    fn note(&mut self, busy: Duration, now: Instant, active: usize) -> usize {
        self.busy += busy;
        if now < self.since + WINDOW {
            return active;
        }
        let workers = self.busy.div_duration_f64(now - self.since);
        let calm_windows = if workers < CALM_LOAD * (active - 1) as f64 { self.calm_windows + 1 } else { 0 };
        let is_light = active == 1 && workers < LIGHT_LOADS[usize::from(self.is_light)];
        *self = Self { calm_windows: calm_windows % CALM_WINDOWS, is_light, ..Self::new(now) };
        if calm_windows == CALM_WINDOWS {
            active - 1
        } else {
            active.max((workers / MAX_LOAD).ceil() as usize)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_are_added_at_once_and_stood_down_slowly() {
        let mut now = Instant::now();
        let (mut load, mut active) = (Load::new(now), 1);
        let mut after = |workers: f64| {
            now += WINDOW;
            active = load.note(WINDOW.mul_f64(workers), now, active);
            active
        };
        assert_eq!([0.6, 1.0, 2.0, 3.0, 3.0].map(&mut after), [1, 2, 3, 5, 5]);
        assert_eq!([0.1; 10].map(&mut after), [5, 5, 5, 5, 4, 4, 4, 4, 4, 3]);
    }
}
