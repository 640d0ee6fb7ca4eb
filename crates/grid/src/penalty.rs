//! How long a choice that has failed is left alone.

use std::time::{Duration, Instant};

/// The time for which one choice among several is passed over. It doubles whenever the choice fails again soon after
/// its last penalty, so one that keeps failing is tried ever less often.
///
/// Only time without a failure forgives it. A success does not, since a path may carry small requests and lose large ones.
#[derive(Clone, Copy, Debug)]
pub struct Penalty {
    first: Duration,
    longest: Duration,
    /// When the last one ends or ended, and its length.
    last: Option<(Instant, Duration)>,
}

impl Penalty {
    /// No penalty yet. A choice that lasts for the `longest` without failing starts again at the `first`.
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest, last: None }
    }

    /// Notes a failure. One during a penalty adds nothing, since attempts that were under way together fail together.
    pub fn impose(&mut self, now: impl Into<Instant>) {
        let now = now.into();
        let length = match self.last {
            Some((end, _)) if now < end => return,
            Some((end, length)) if now < end + self.longest => self.longest.min(2 * length),
            _ => self.first,
        };
        self.last = Some((now + length, length));
    }

    /// How much longer the choice is passed over, if it is.
    pub fn left(&self, now: impl Into<Instant>) -> Option<Duration> {
        self.last?.0.checked_duration_since(now.into()).filter(|left| !left.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_with_each_relapse_up_to_the_longest_and_is_then_forgiven() {
        let (start, secs) = (Instant::now(), Duration::from_secs);
        let mut penalty = Penalty::new(secs(5), secs(30));
        let left = [0, 3, 5, 15, 35, 94, 154].map(|at| {
            penalty.impose(start + secs(at));
            penalty.left(start + secs(at)).unwrap().as_secs()
        });
        assert_eq!(left, [5, 2, 10, 20, 30, 30, 5]);
        assert_eq!(penalty.left(start + secs(159)), None);
    }
}
