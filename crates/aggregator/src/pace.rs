//! The pace: how long a node lets uploads, claims and jobs' steps gather before it writes them as one entry.
//!
//! A wake-up and a log entry cost the same whatever they hold, so fewer and larger ones are much cheaper. How long
//! the node may wait depends on [who is waiting](Sender), and on the *queueing delay*: how much longer entries have
//! lately taken than the quickest did. That delay grows when the disk is short of operations or the machine of
//! cores, and fewer entries relieve both. Distance between the nodes slows every entry alike, so it does not count.

use std::time::Duration;

use dap::Role;
use tokio::time::Instant;

use crate::settings::Settings;

/// How long an entry's wait counts as the quickest, at least. It counts for at most twice as long.
const QUICKEST_LASTS: Duration = Duration::from_secs(15);
/// One entry adds at most this to the usual wait, on top of doubling it, so that one stall leaves it nearly as it was.
const MAX_STEP: Duration = Duration::from_millis(60);
/// A sender that can wait is kept waiting for this many queueing delays.
const DELAYS_A_PERIOD: u32 = 4;
/// A tick that is longer than usual says that the machine is crowded. The excess, divided by this, counts as the least
/// queueing delay, so that such a machine need not be saturated before its nodes slow down.
const EXTRA_TICK_A_DELAY: u32 = 12;
/// No period is longer than this, nor than a tick.
const MAX_PERIOD: Duration = Duration::from_millis(400);
/// The least time between two entries of jobs' steps. No client waits for those, but each job holds memory meanwhile.
const MIN_JOB_PERIOD: Duration = Duration::from_millis(50);
/// The time between two rounds of claims, in periods of resting senders. A round costs an entry in every shard.
const PERIODS_A_CLAIM: u32 = 25;
/// A Leader waits for at least the first of these between two rounds, and nobody for more than the second. A Helper has
/// no such floor, because other software may send it few jobs at a time.
const CLAIMS_PERIODS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(1)];

/// Who waits for an upload's reply. Where several kinds do, the first of them here sets the pace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sender {
    /// One that sends its next upload as soon as it has the reply, so that any delay lowers its rate.
    Eager,
    /// A kept connection that rests between uploads, as in a proxy's large pool.
    Resting,
    /// A new connection. Its client is far away, and sends nothing more.
    Passing,
}

/// What recent entries have shown about the disks and the machine.
pub struct Pace {
    tick: Duration,
    /// A moving average of how long lanes took to store entries.
    usual_wait: Duration,
    /// The least of those waits in the current window and in the one before, and when the current one began.
    quickest: ([Duration; 2], Instant),
}

impl Pace {
    pub(crate) fn new(settings: &Settings, now: Instant) -> Self {
        Self { tick: settings.tick(), usual_wait: Duration::ZERO, quickest: ([Duration::MAX; 2], now) }
    }

    /// The time between two entries of uploads, while `sender` sets the pace.
    pub fn period(&self, sender: Sender) -> Duration {
        let (shortest_ms, delays) = match sender {
            Sender::Eager => (4, 1),
            Sender::Resting => (10, DELAYS_A_PERIOD),
            Sender::Passing => (20, DELAYS_A_PERIOD),
        };
        Duration::from_millis(shortest_ms).max(delays * self.queueing_delay()).min(self.tick).min(MAX_PERIOD)
    }

    /// The time between two looks at a lane's work while it has jobs under way, and between two entries of their steps.
    pub(crate) fn job_period(&self) -> Duration {
        self.period(Sender::Resting).max(MIN_JOB_PERIOD)
    }

    /// The time between two rounds of claims on report IDs.
    pub(crate) fn claims_period(&self, role: Role) -> Duration {
        let floor = if role == Role::Leader { CLAIMS_PERIODS[0] } else { Duration::ZERO };
        (PERIODS_A_CLAIM * self.period(Sender::Resting)).clamp(floor, CLAIMS_PERIODS[1])
    }

    /// How long lanes have lately taken to store an entry.
    pub(crate) fn usual_wait(&self) -> Duration {
        self.usual_wait
    }

    /// Notes that a lane took `wait` to store an entry. The usual wait rises more slowly than it falls.
    pub(crate) fn note_stored(&mut self, now: Instant, wait: Duration) {
        let usual = self.usual_wait;
        let weight = if wait < usual { 8 } else { 32 };
        self.usual_wait = usual - usual / weight + wait.min(2 * usual + MAX_STEP) / weight;
        let ([current, before], began) = &mut self.quickest;
        if now - *began >= QUICKEST_LASTS {
            (*before, *current, *began) = (*current, wait, now);
        }
        *current = wait.min(*current);
    }

    fn queueing_delay(&self) -> Duration {
        let ([current, before], _) = self.quickest;
        let declared = self.tick.saturating_sub(Settings::default().tick()) / EXTRA_TICK_A_DELAY;
        self.usual_wait.saturating_sub(current.min(before)).max(declared)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDERS: [Sender; 3] = [Sender::Eager, Sender::Resting, Sender::Passing];

    /// Each sender's period in milliseconds, after entries 10 ms apart that took `waits_ms`.
    fn periods_after(waits_ms: impl IntoIterator<Item = u64>) -> [u128; 3] {
        let start = Instant::now();
        let mut pace = Pace::new(&Settings::default(), start);
        for (nth, wait) in (0..).zip(waits_ms) {
            pace.note_stored(start + Duration::from_millis(10 * nth), Duration::from_millis(wait));
        }
        SENDERS.map(|sender| (pace.period(sender).as_micros() + 500) / 1000)
    }

    #[test]
    fn distance_and_one_stall_leave_the_pace_as_it_was() {
        assert_eq!(periods_after([]), [4, 10, 20]);
        assert_eq!(periods_after([30; 500]), [4, 10, 20]);
        assert_eq!(periods_after([1; 500].into_iter().chain([5000])), [4, 10, 20]);
    }

    #[test]
    fn queueing_slows_the_pace_up_to_a_tick_and_only_while_it_lasts() {
        let queueing = |wait| [1].into_iter().chain([wait; 500]);
        assert_eq!(periods_after(queueing(11)), [10, 40, 40]);
        assert_eq!(periods_after(queueing(900)), [100; 3]);
        assert_eq!(periods_after(queueing(900).chain([1; 100])), [4, 10, 20]);
    }

    #[test]
    fn a_long_tick_slows_everything_from_the_start() {
        let settings = Settings { tick_ms: 1000.try_into().unwrap(), ..Settings::default() };
        let paces = [Settings::default(), settings].map(|settings| Pace::new(&settings, Instant::now()));
        let periods = paces.map(|pace| {
            let claims = [Role::Helper, Role::Leader].map(|role| pace.claims_period(role));
            [pace.period(Sender::Resting), pace.job_period(), claims[0], claims[1]].map(|it| it.as_millis())
        });
        assert_eq!(periods, [[10, 50, 250, 500], [300, 300, 1000, 1000]]);
    }

    #[test]
    fn a_lane_that_has_moved_further_away_stops_counting_as_queueing() {
        assert_eq!(periods_after([1].into_iter().chain([30; 3100])), [4, 10, 20]);
    }
}
