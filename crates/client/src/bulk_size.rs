//! How large a client's bulk requests are.
//!
//! A request can fail for its size alone: a slow link does not carry it in time, or a proxy has a limit. That can show as
//! 408, 413, a timeout, a broken connection or anything that a relay says. So any such failure makes the next request
//! smaller, and quick successes bring the size back. A direct 429 or 503, or a connection that was not made, is not one.
//!
//! Most such failures have other causes, though. So a size that has got through is kept, unless it fails again and again.
//! And one that gets through just after it has failed shows that failures are blind to size, so the cuts that quick
//! failures made are undone, up to one cut above the largest request that has got through, and below any that got a direct 413.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

/// The size at first, and the largest.
const MAX_BYTES: usize = 512 << 10;
/// A request that is answered within this time is quick. It is a fifth of what a try may take.
const QUICK: Duration = Duration::from_secs(3);
/// What a quick failure divides the size by.
const CUT: usize = 4;
/// The same for a slow one, after which patience may allow only one more try. The largest is then cut to what 16 kbit/s
/// carry in that time.
const SLOW_CUT: usize = 16;

/// A size that has got through is given up after this many failures in a row. Their waits add up to under a second.
const STREAK_FAILURES: u32 = 6;
/// It is also given up after failures in a row that took this long, as one timeout does.
const STREAK_TIME: Duration = Duration::from_secs(10);

/// The size at which a bulk request is cut, unless one report alone is larger.
pub(crate) struct BulkSize {
    size: AtomicUsize,
    /// The largest request that has got through, since the path last seemed to change.
    proven: AtomicUsize,
    /// What the size returns to after a failure by chance. Only slow failures cut it.
    regained: AtomicUsize,
    /// A step of growth below the smallest request that got 413, until one as large gets through. No failure by chance
    /// takes the size past it.
    ceiling: AtomicUsize,
    /// How many requests of the proven size or more have got through.
    proofs: AtomicUsize,
}

/// The failures that one sender has had since its last answer, and since another's proved the size again.
#[derive(Default)]
pub(crate) struct Streak {
    failures: u32,
    took: Duration,
    /// The size of the last request that failed.
    last_bytes: Option<usize>,
    /// [`BulkSize::proofs`] at that failure.
    proofs: usize,
}

impl Streak {
    /// Takes in a failure of a lone report, which no cut would help.
    pub(crate) fn note_lone_failure(&mut self, bytes: usize) {
        self.last_bytes = Some(bytes);
    }
}

impl BulkSize {
    pub(crate) fn new() -> Self {
        Self {
            size: MAX_BYTES.into(),
            proven: 0.into(),
            regained: 0.into(),
            ceiling: MAX_BYTES.into(),
            proofs: 0.into(),
        }
    }

    /// How many reports of this length the next request holds.
    pub(crate) fn reports(&self, report_bytes: usize) -> usize {
        (self.size.load(Relaxed) / report_bytes.max(1)).max(1)
    }

    /// Takes in a request of this many `bytes` that has failed. Those that fail together cut the size once.
    pub(crate) fn note_failure(&self, bytes: usize, took: Duration, streak: &mut Streak) {
        let proofs = self.proofs.load(Relaxed);
        let earlier = if streak.proofs == proofs { std::mem::take(streak) } else { Streak::default() };
        *streak = Streak {
            failures: earlier.failures + 1,
            took: earlier.took + took,
            last_bytes: Some(bytes),
            proofs,
        };
        if streak.failures >= STREAK_FAILURES || streak.took >= STREAK_TIME {
            self.proven.store(0, Relaxed);
        }
        if took >= QUICK {
            self.regained.fetch_min(bytes / SLOW_CUT, Relaxed);
        }
        if bytes > self.proven.load(Relaxed) {
            self.size.fetch_min(bytes / if took < QUICK { CUT } else { SLOW_CUT }, Relaxed);
        }
    }

    /// Takes in that one got 413, besides its failure.
    pub(crate) fn note_too_large(&self, bytes: usize) {
        self.ceiling.fetch_min(bytes * 4 / 5, Relaxed);
    }

    /// Takes in one that was answered. The size grows by a quarter, so a fixed limit costs about one request in seven.
    pub(crate) fn note_success(&self, bytes: usize, took: Duration, streak: &Streak) {
        if bytes * 4 / 5 >= self.ceiling.load(Relaxed) {
            self.ceiling.store(MAX_BYTES, Relaxed);
        }
        if self.proven.fetch_max(bytes, Relaxed) <= bytes {
            self.proofs.fetch_add(1, Relaxed);
        }
        if took < QUICK {
            let grow = |size: usize| Some((size.max(bytes) * 5 / 4).min(MAX_BYTES));
            _ = self.size.fetch_update(Relaxed, Relaxed, grow);
            self.regained.fetch_max((bytes * CUT).min(MAX_BYTES), Relaxed);
            if streak.last_bytes.is_some_and(|failed| failed <= bytes) {
                self.size.fetch_max(self.regained.load(Relaxed).min(self.ceiling.load(Relaxed)), Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn requests_stay_large_when_two_in_three_fail_whatever_their_size() {
        for senders in [1, 8] {
            let (size, mut random) = (BulkSize::new(), StdRng::seed_from_u64(0));
            let mut streaks = Vec::from_iter((0..senders).map(|_| Streak::default()));
            let mut passed = Vec::new();
            for turn in 0..30_000 {
                let (bytes, streak) = (1024 * size.reports(1024), &mut streaks[turn % senders]);
                match random.random_range(0..3) {
                    0 => {
                        size.note_success(bytes, Duration::ZERO, &std::mem::take(streak));
                        passed.push(bytes);
                    }
                    _ if bytes == 1024 => streak.note_lone_failure(bytes),
                    _ => size.note_failure(bytes, Duration::ZERO, streak),
                }
            }
            let mean = passed.iter().sum::<usize>() / passed.len();
            assert!(mean > MAX_BYTES / 2, "{senders} senders: {mean} bytes");
        }
    }

    #[test]
    fn a_413_is_forgotten_once_a_request_of_its_size_has_got_through() {
        for (passed, regained) in [(1900, 1900 * 5 / 4), (2000, 2000 * CUT)] {
            let (size, mut streak) = (BulkSize::new(), Streak::default());
            size.note_too_large(2000);
            size.note_failure(2000, Duration::ZERO, &mut streak);
            streak.note_lone_failure(1000);
            size.note_success(passed, Duration::ZERO, &streak);
            assert_eq!(size.reports(1), regained);
        }
    }

    #[test]
    fn a_failure_by_chance_undoes_the_cuts_of_quick_failures_up_to_one_above_what_has_got_through() {
        let cases = [
            (MAX_BYTES, Duration::ZERO, MAX_BYTES),
            (MAX_BYTES, QUICK, MAX_BYTES / SLOW_CUT),
            (10_000, Duration::ZERO, 10_000 * CUT),
        ];
        for (passed, took, regained) in cases {
            let (size, mut streak) = (BulkSize::new(), Streak::default());
            size.note_success(passed, Duration::ZERO, &streak);
            for _ in 0..STREAK_FAILURES {
                size.note_failure(MAX_BYTES, took, &mut streak);
            }
            size.note_failure(4000, Duration::ZERO, &mut streak);
            streak.note_lone_failure(1000);
            size.note_success(1000, Duration::ZERO, &streak);
            assert_eq!(size.reports(1), regained);
        }
    }
}
