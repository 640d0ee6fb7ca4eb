//! When the next sweep is due. There is no I/O here.

use std::time::Duration;

use state::{control::ClusterMetadata, lane::Extent};
use tokio::time::Instant;

/// With fewer tasks under agreements than this, every job goes by itself.
const MANY_TASKS: usize = 64;
/// What each such task adds to the wait, which bounds the rate of a lane's jobs.
const WAIT_PER_TASK: Duration = Duration::from_millis(5);
/// The shortest and the longest wait. With the longest, reports still count within a minute.
const WAITS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(45)];
/// For each this many bytes of a report, it waits as long as a short one. A job's sum and the empty places in its last group cost as
/// much as several of its reports, so jobs of longer reports need more company.
const BYTES_PER_WAIT: u64 = 4 << 10;
/// But it waits at most this many times as long. The more has gathered, the more often that is read.
const MOST_WAITS: u64 = 4;

/// How many times as long as short ones reports of this length wait.
pub(super) fn wait_factor(report_bytes: u64) -> u64 {
    (report_bytes / BYTES_PER_WAIT).clamp(1, if std::env::var_os("OLD_WAIT").is_some() { 1 } else { MOST_WAITS })
}

/// Whether the cluster has enough tasks for sweeps.
pub(crate) fn has_sweeps(metadata: &ClusterMetadata) -> bool {
    wait_for_company(metadata, 0).is_some()
}

/// How long quiet tasks' reports of about this length wait for company. It is `None` if the cluster has too few tasks for sweeps.
pub(crate) fn wait_for_company(metadata: &ClusterMetadata, report_bytes: u64) -> Option<Duration> {
    // Each task without an agreement has a partner of its own.
    let tasks = metadata.tasks.len().saturating_sub(metadata.partners.len());
    let wait = WAIT_PER_TASK * tasks as u32 * wait_factor(report_bytes) as u32;
    (tasks >= MANY_TASKS).then(|| wait.clamp(WAITS[0], WAITS[1]))
}

/// What the looks at the end of one lane's log have shown.
#[derive(Default)]
pub(super) struct Timing {
    /// No report that has yet to be swept came earlier. A new leader of the lane does not know.
    since: Option<Instant>,
    /// How much the log has taken, and when that was first seen.
    written: Option<(u64, Instant)>,
}

impl Timing {
    /// Whether the reports have had their `wait`, or no company is coming.
    pub(super) fn is_due(&mut self, now: Instant, extent: Extent, wait: Duration) -> bool {
        self.written.take_if(|(written, _)| *written != extent.written);
        let (_, last_upload) = *self.written.get_or_insert((extent.written, now));
        if extent.first.is_none() {
            self.since = Some(now);
        }
        self.since.is_none_or(|since| now - since >= wait) || now - last_upload >= WAITS[0]
    }

    pub(super) fn begin_sweep(&mut self, now: Instant) {
        self.since = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which a sweep is first due, if uploads come from the tenth until the `last`.
    fn due_at(last: u64) -> u64 {
        let (mut timing, start) = (Timing::default(), Instant::now());
        let is_due = |&secs: &u64| {
            let extent = Extent { first: (secs >= 10).then_some(1), written: secs.clamp(9, last) };
            timing.is_due(start + Duration::from_secs(secs), extent, WAITS[1]) && extent.first.is_some()
        };
        (0..).find(is_due).unwrap()
    }

    #[test]
    fn reports_wait_for_company_only_while_uploads_go_on() {
        assert_eq!([10, 20, 1000].map(due_at), [11, 21, 54]);
    }
}
