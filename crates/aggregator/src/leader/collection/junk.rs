//! Whether an interval is kept busy only by uploads that never count. This has no clock or I/O.
//!
//! An interval is called short when none of its reports is pending. Anybody can see to it that one always is, by repeating a
//! single report. So once uploads have come and gone for a while, and none of them has counted, a poll waits for those that are
//! pending as it arrives. If none of those counts either, the interval is short. Like the other rule, this goes by no number that a
//! collector could use to measure the batch.

use std::{collections::BTreeMap, time::Duration};

use dap::Interval;
use state::{TaskKey, aggregates::Fill};
use tokio::time::Instant;

/// How long no report must have counted.
const WATCH: Duration = Duration::from_secs(30);
/// An interval that is not looked at for this long is forgotten. A balancer may spread its polls over a thousand nodes.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

/// What one node has seen of the intervals that are polled through it.
#[derive(Default)]
pub(super) struct JunkWatch(BTreeMap<(TaskKey, Interval), Watched>);

struct Watched {
    /// The fill when the watch began.
    first: Fill,
    since: Instant,
    seen_at: Instant,
}

impl JunkWatch {
    /// Notes an interval's fill. Returns whether it has had pending reports at every look, and those that ended all failed to count.
    pub(super) fn see(&mut self, task: TaskKey, interval: Interval, fill: Fill, now: Instant) -> bool {
        let goes_on = |watched: &Watched| now - watched.seen_at < FORGOTTEN_AFTER;
        let earlier = self.0.remove(&(task, interval)).filter(goes_on);
        if earlier.is_none() && self.0.len().is_power_of_two() {
            self.0.retain(|_, watched| goes_on(watched));
        }
        if fill.pending == 0 {
            return false;
        }
        let earlier = earlier.filter(|watched| watched.first.aggregated == fill.aggregated);
        let (first, since) = earlier.map_or((fill, now), |watched| (watched.first, watched.since));
        self.0.insert((task, interval), Watched { first, since, seen_at: now });
        now - since >= WATCH && fill.stored - fill.pending > first.stored - first.pending
    }

    /// Begins an interval's watch anew at the next look.
    pub(super) fn forget(&mut self, task: TaskKey, interval: Interval) {
        self.0.remove(&(task, interval));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_gets_one_poll_in_many_minutes_sees_junk_too() {
        let (mut watch, start) = (JunkWatch::default(), Instant::now());
        let mut see = |stored, aggregated, minutes: u32| {
            let fill = Fill { stored, aggregated, pending: 1 };
            watch.see(
                TaskKey(1),
                Interval::of(dap::Bucket(0)),
                fill,
                start + Duration::from_secs(60) * minutes,
            )
        };
        assert_eq!([see(5, 2, 0), see(50, 2, 10), see(90, 3, 20)], [false, true, false]);
    }
}
