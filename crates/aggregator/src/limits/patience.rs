//! How long a Helper has to answer. Like TCP's retransmission timeout, it follows the time that answers have taken.
//!
//! A request that times out has used the link and the Helper for nothing. So a fixed timeout below the usual time
//! to answer would waste most of both, just when a backlog needs them.

use std::time::Duration;

use tokio::time::Instant;

/// A request gets this many times the slowest recent answer's time. A window that doubles can double that time.
const MARGIN: u32 = 4;
/// A slow answer counts half as much after each such time.
const HALF_LIFE: Duration = Duration::from_secs(60);
/// The least timeout doubles with each failure, this often.
const MAX_DOUBLINGS: u32 = 4;
/// A job that has taken this long may need more than those doublings give it.
pub(crate) const LONG_JOB: Duration = Duration::from_secs(60);
/// The most time that one gets. A request that was lost just before an outage ended holds its reports up for this long.
const LONGEST_JOB: Duration = Duration::from_secs(3600);

/// How long requests have lately taken.
#[derive(Default)]
pub(crate) struct Patience {
    /// The slowest answer's time, and when it came.
    slowest: Option<(Duration, Instant)>,
    /// The time that a [long job](Self::note_long_job) may have, and until when.
    for_long_job: Option<(Duration, Instant)>,
}

impl Patience {
    fn slowest(&self, now: Instant) -> Duration {
        let faded = |(took, at): (Duration, Instant)| {
            took.mul_f64(0.5f64.powf((now - at).div_duration_f64(HALF_LIFE)))
        };
        self.slowest.map_or(Duration::ZERO, faded)
    }

    pub(crate) fn note_answer(&mut self, now: Instant, took: Duration) {
        if took >= self.slowest(now) {
            self.slowest = Some((took, now));
        }
    }

    /// The timeout of a request that has had this many `failures`. A quick Helper gets the `least` at first.
    pub(crate) fn timeout(&self, now: Instant, least: Duration, failures: u32) -> Duration {
        let doubled = |times: u32| least * (1 << times.min(MAX_DOUBLINGS));
        (MARGIN * self.slowest(now)).clamp(doubled(failures), doubled(MAX_DOUBLINGS))
    }

    /// Notes that a Helper which is up has had a job for this long, whether or not it has answered. It may start over
    /// with each send, so the next gets twice the time.
    pub(crate) fn note_long_job(&mut self, now: Instant, took: Duration) {
        let next = LONGEST_JOB.min(2 * took);
        if next >= self.for_long_job(now) {
            self.for_long_job = Some((next, now + MARGIN * took));
        }
    }

    /// The least timeout of a job's send. It is zero unless one has lately been long.
    pub(crate) fn for_long_job(&self, now: Instant) -> Duration {
        self.for_long_job.filter(|&(_, until)| now < until).map_or(Duration::ZERO, |(time, _)| time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_job_gets_ever_more_time_until_none_has_been_long_for_a_while() {
        let (mut patience, mut now, secs) = (Patience::default(), Instant::now(), Duration::from_secs);
        for took in [80, 160, 320, 640].map(secs) {
            now += took;
            patience.note_long_job(now, took);
            patience.note_long_job(now, LONG_JOB);
            assert_eq!(patience.for_long_job(now + secs(60)), 2 * took);
        }
        assert_eq!(patience.for_long_job(now + secs(3600)), Duration::ZERO);
    }

    #[test]
    fn a_job_whose_sends_have_been_lost_for_days_is_still_sent_every_hour() {
        let (mut patience, mut now, mut timeout) = (Patience::default(), Instant::now(), LONG_JOB);
        for send in 0..100 {
            now += timeout;
            patience.note_long_job(now, timeout);
            timeout = patience.for_long_job(now + LONG_JOB);
            assert!(send < 5 || timeout.as_secs() == 3600, "send {send} is followed by one of {timeout:?}");
        }
    }

    #[test]
    fn the_timeout_follows_slow_answers_and_returns_once_they_are_quick() {
        let (mut patience, start, secs) = (Patience::default(), Instant::now(), Duration::from_secs);
        assert_eq!(
            [0, 1, 9].map(|failures| patience.timeout(start, secs(5), failures)),
            [5, 10, 80].map(secs)
        );
        patience.note_answer(start, secs(6));
        patience.note_answer(start, secs(1));
        let later = [0, 60, 600].map(|after| patience.timeout(start + secs(after), secs(5), 0));
        assert_eq!(later, [24, 12, 5].map(secs));
    }
}
