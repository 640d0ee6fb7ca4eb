//! How long a worker lets requests gather in their sockets before it reads them.
//!
//! A wake-up costs more than a request does, and handshakes are cheaper in batches. The node's
//! [pace](aggregator::Pace) says how long each kind of [`Sender`] may wait. This works out which kind is waiting.

use std::time::{Duration, Instant};

use aggregator::Sender;

/// A connection is [eager](Sender::Eager) once this many of its requests in a row have followed the last reply at
/// once. A large pool reuses a connection at once by chance, but seldom so often.
const EAGER_STREAK: u8 = 4;
/// How long an eager sender sets the pace after its last request.
const EAGER_FOR: Duration = Duration::from_millis(50);
/// An eager sender's requests are read this many times for each entry, so that few miss one.
const EAGER_CYCLES_A_PERIOD: u32 = 4;
/// Senders other than new browsers set the pace of a cycle in which they brought more than one in this many arrivals.
const ARRIVALS_A_RESTING_ONE: usize = 4;
/// A cycle that served fewer sockets than this is shorter in proportion, since little would gather in the next.
const SOCKETS_A_WHOLE_CYCLE: usize = 4;

/// What one connection's requests have shown about its sender.
#[derive(Clone, Copy, Default)]
pub(super) struct Habit {
    /// Its hello may be a browser's. Any other new connection is likely to be joining a pool nearby.
    pub may_be_browser: bool,
    /// When a request of its last succeeded.
    last_reply: Option<Instant>,
    /// How many requests in a row have followed such a reply at once.
    streak: u8,
}

impl Habit {
    pub(super) fn note_reply(&mut self, now: Instant) {
        self.last_reply = Some(now);
    }

    /// Whether a request before its current one has succeeded.
    pub(super) fn is_reused(&self) -> bool {
        self.last_reply.is_some()
    }
}

/// One worker's choice of the length of its cycles.
pub(super) struct Cadence {
    /// A request that is read within this long of the last reply has followed it at once.
    prompt: Duration,
    eager_until: Instant,
    /// The hellos and requests of this cycle, and those of them that were not a new browser's.
    arrivals: usize,
    resting_arrivals: usize,
}

impl Cadence {
    pub(super) fn new(now: Instant) -> Self {
        Self { prompt: Duration::ZERO, eager_until: now, arrivals: 0, resting_arrivals: 0 }
    }

    /// Notes a hello or a request that was read at `now`, from a connection with this `habit`.
    pub(super) fn note_arrival(&mut self, habit: &mut Habit, now: Instant) {
        self.arrivals += 1;
        self.resting_arrivals += usize::from(habit.is_reused() || !habit.may_be_browser);
        let Some(last_reply) = habit.last_reply else { return };
        habit.streak = if now - last_reply <= self.prompt { habit.streak.saturating_add(1) } else { 0 };
        if habit.streak >= EAGER_STREAK {
            self.eager_until = now + EAGER_FOR.max(2 * self.prompt);
        }
    }

    /// Whether an eager sender sets the pace.
    pub(super) fn is_eager(&self, now: Instant) -> bool {
        now < self.eager_until
    }

    /// Ends a cycle that began at `now` and served this many `sockets`, and returns its length.
    pub(super) fn end_cycle(
        &mut self,
        now: Instant,
        sockets: usize,
        period: impl Fn(Sender) -> Duration,
    ) -> Duration {
        let is_resting = self.resting_arrivals * ARRIVALS_A_RESTING_ONE > self.arrivals;
        (self.arrivals, self.resting_arrivals) = (0, 0);
        let length = if self.is_eager(now) {
            period(Sender::Eager) / EAGER_CYCLES_A_PERIOD
        } else {
            let whole = period(if is_resting { Sender::Resting } else { Sender::Passing });
            whole * sockets.min(SOCKETS_A_WHOLE_CYCLE) as u32 / SOCKETS_A_WHOLE_CYCLE as u32
        };
        self.prompt = length.max(period(Sender::Eager));
        length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn period(sender: Sender) -> Duration {
        Duration::from_millis([4, 10, 20][sender as usize])
    }

    /// The lengths in milliseconds of cycles that each serve `browsers`, and one kept connection that rests for
    /// `rest_ms` after each reply.
    fn lengths(browsers: usize, rest_ms: u64) -> Vec<u128> {
        let mut now = Instant::now();
        let (mut cadence, mut kept) = (Cadence::new(now), Habit::default());
        let cycle = |_| {
            (0..browsers).for_each(|_| {
                cadence.note_arrival(&mut Habit { may_be_browser: true, ..Habit::default() }, now)
            });
            cadence.note_arrival(&mut kept, now);
            let length = cadence.end_cycle(now, browsers + 1, period);
            kept.note_reply(now + length);
            now += length + Duration::from_millis(rest_ms);
            length.as_millis()
        };
        (0..6).map(cycle).collect()
    }

    #[test]
    fn one_eager_connection_sets_the_pace_among_any_number_of_browsers() {
        assert_eq!(lengths(100, 0), [20, 20, 20, 20, 1, 1]);
    }

    #[test]
    fn resting_connections_set_it_only_if_they_are_many() {
        assert_eq!(lengths(100, 100), [20; 6]);
        assert_eq!(lengths(2, 100), [7; 6]);
    }

    #[test]
    fn a_lone_client_waits_little() {
        assert_eq!(lengths(0, 100), [2; 6]);
    }
}
