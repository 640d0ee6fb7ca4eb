//! How many TCP connections a link has, and which of them takes each request. It does no I/O.
//!
//! A connection carries at most its send buffer in each round trip. With Linux's default that is 40 MB/s at 70 ms, and a
//! process cannot ask for more. One lane may need more than that, so a link that has much in flight is *striped* over
//! further connections. The other end puts the requests back in the order of their numbers, and answers on the first.
//!
//! What is in flight is measured, as the rate of answered bytes times the quickest recent heartbeat. A queue adds to
//! neither. So a link that is short, or narrow, keeps its one connection however much waits for it.

use std::time::Duration;

use tokio::time::Instant;

/// A link gets a connection for each so many bytes in flight. It is about a third of what one can hold.
pub(super) const STRIPE_BYTES: usize = 1 << 20;
/// The most connections of one link. They carry 600 MB/s at 70 ms.
const MOST_STRIPES: usize = 16;
/// The round trip is the least of this many heartbeats.
const HEARTBEATS: usize = 8;
/// A rate is measured over at least this many round trips, since answers come in bursts.
const ROUND_TRIPS_A_RATE: u32 = 2;
/// The estimate rises at once, and halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(10);

/// The connections of one link, each of which has a queue `Q`.
pub(super) struct Stripes<Q> {
    /// The first lasts as long as the link. Only the last is ever removed.
    stripes: Vec<Stripe<Q>>,
    round_trips: [Duration; HEARTBEATS],
    /// The bytes that have been answered since then.
    answered: (usize, Instant),
    in_flight: usize,
}

struct Stripe<Q> {
    queue: Q,
    /// The requests that it has taken and that await an answer, and their size.
    calls: usize,
    bytes: usize,
}

impl<Q> Stripes<Q> {
    pub(super) fn new(first: Q, now: Instant) -> Self {
        Self {
            stripes: vec![Stripe { queue: first, calls: 0, bytes: 0 }],
            round_trips: [Duration::ZERO; HEARTBEATS],
            answered: (0, now),
            in_flight: 0,
        }
    }

    /// How many bytes the link has lately carried in a round trip.
    pub(super) fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub(super) fn unanswered_bytes(&self) -> usize {
        self.stripes.iter().map(|stripe| stripe.bytes).sum()
    }

    pub(super) fn wants_another(&self) -> bool {
        self.in_flight > self.stripes.len() * STRIPE_BYTES
    }

    pub(super) fn add(&mut self, queue: Q) {
        self.stripes.push(Stripe { queue, calls: 0, bytes: 0 });
    }

    /// Whether the others would be enough for twice as much. It then takes no more requests.
    fn is_last_spare(&self) -> bool {
        2 * self.in_flight < (self.stripes.len() - 1) * STRIPE_BYTES
    }

    /// The connection that has the fewest bytes unanswered, and its queue.
    pub(super) fn emptiest(&self) -> (usize, &Q) {
        let used = &self.stripes[..self.stripes.len() - usize::from(self.is_last_spare())];
        let emptiest = used.iter().enumerate().min_by_key(|(_, stripe)| stripe.bytes);
        emptiest.map(|(at, stripe)| (at, &stripe.queue)).expect("the first is never spare")
    }

    pub(super) fn note_sent(&mut self, stripe: usize, bytes: usize) {
        self.stripes[stripe].calls += 1;
        self.stripes[stripe].bytes += bytes;
    }

    pub(super) fn note_answered(&mut self, stripe: usize, bytes: usize) {
        self.stripes[stripe].calls -= 1;
        self.stripes[stripe].bytes -= bytes;
        self.answered.0 += bytes;
    }

    /// Notes how long a heartbeat to the same node took. Drops a spare connection's queue once nothing can be lost with it.
    pub(super) fn note_heartbeat(&mut self, took: Duration, now: Instant) {
        self.round_trips.rotate_right(1);
        self.round_trips[0] = took;
        let round_trip = self.round_trips.into_iter().fold(took, Duration::min);
        let (bytes, span) = (self.answered.0, now - self.answered.1);
        if span > ROUND_TRIPS_A_RATE * round_trip {
            let faded = self.in_flight as f64 * 0.5f64.powf(span.div_duration_f64(HALF_LIFE));
            let measured = bytes as f64 * round_trip.div_duration_f64(span);
            self.in_flight = (faded.max(measured) as usize).min(MOST_STRIPES * STRIPE_BYTES);
            self.answered = (0, now);
        }
        if self.is_last_spare() {
            self.stripes.pop_if(|last| last.calls == 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Duration = Duration::from_millis(300);

    /// Has the link carry this many MB a second for 10 s, with heartbeats that take these times in turn. Returns how many
    /// connections it then has.
    fn carry(link: &mut Stripes<()>, megabytes: usize, heartbeats_ms: &[u64]) -> usize {
        for &took in heartbeats_ms.iter().cycle().take(33) {
            link.note_sent(0, megabytes * 300_000);
            link.note_answered(0, megabytes * 300_000);
            link.note_heartbeat(Duration::from_millis(took), link.answered.1 + BEAT);
            if link.wants_another() {
                link.add(());
            }
        }
        link.stripes.len()
    }

    fn new_link() -> Stripes<()> {
        Stripes::new((), Instant::now())
    }

    #[test]
    fn only_a_link_that_is_both_long_and_busy_gets_more_connections() {
        assert_eq!(carry(&mut new_link(), 900, &[1]), 1);
        assert_eq!(carry(&mut new_link(), 900, &[1, 400, 900, 90]), 1);
        assert_eq!(carry(&mut new_link(), 10, &[70]), 1);
        assert_eq!(carry(&mut new_link(), 40, &[70]), 3);
        assert_eq!(carry(&mut new_link(), 900, &[70]), MOST_STRIPES);
    }

    #[test]
    fn a_spare_connection_takes_no_request_and_stays_until_its_last_is_answered() {
        let mut link = new_link();
        assert_eq!(carry(&mut link, 20, &[70]), 2);
        link.note_sent(0, 9);
        link.note_sent(1, 0);
        assert_eq!((carry(&mut link, 10, &[70]), link.emptiest().0), (2, 1));
        assert_eq!((carry(&mut link, 0, &[70]), link.emptiest().0), (2, 0));
        link.note_answered(1, 0);
        assert_eq!(carry(&mut link, 0, &[70]), 1);
    }
}
