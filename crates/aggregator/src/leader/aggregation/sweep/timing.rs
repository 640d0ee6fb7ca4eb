//! How far a lane's log is due to be swept. There is no I/O here.

use std::time::Duration;

use state::control::ClusterMetadata;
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
fn wait_factor(report_bytes: u64) -> u64 {
    (report_bytes / BYTES_PER_WAIT).clamp(1, MOST_WAITS)
}

/// Whether the cluster has enough tasks for sweeps.
pub(crate) fn has_sweeps(metadata: &ClusterMetadata) -> bool {
    wait_for_company(metadata, 0).is_some()
}

/// How long quiet tasks' reports of about this length wait for company. It is `None` if the cluster has too few tasks for sweeps.
pub(super) fn wait_for_company(metadata: &ClusterMetadata, report_bytes: u64) -> Option<Duration> {
    // Each task without an agreement has a partner of its own.
    let tasks = metadata.tasks.len().saturating_sub(metadata.partners.len());
    let wait = WAIT_PER_TASK * tasks as u32 * wait_factor(report_bytes) as u32;
    (tasks >= MANY_TASKS).then(|| wait.clamp(WAITS[0], WAITS[1]))
}

/// What the looks at the end of one lane's log have shown. All partners' reports fall due together, so that they share their reading.
#[derive(Default)]
pub(super) struct Timing {
    due_to: u64,
    /// No report beyond that came earlier. A new leader of the lane does not know.
    since: Option<Instant>,
    /// How much the log has taken, and when that was first seen.
    written: Option<(u64, Instant)>,
}

impl Timing {
    /// The place before which reports have had their `wait`, or fill a span, or can expect no company.
    pub(super) fn due_to(&mut self, now: Instant, written: u64, wait: Duration, span_bytes: u64) -> u64 {
        self.written.take_if(|(before, _)| *before != written);
        let (_, last_upload) = *self.written.get_or_insert((written, now));
        let fresh = written.saturating_sub(self.due_to);
        if fresh == 0 || self.since.is_none_or(|since| now - since >= wait) || now - last_upload >= WAITS[0] {
            (self.due_to, self.since) = (written, Some(now));
        } else if fresh >= span_bytes {
            (self.due_to, self.since) = (written - fresh % span_bytes, Some(now));
        }
        self.due_to
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which reports first fall due, if a byte comes in each from the tenth until the `last`.
    fn due_at(last: u64, span_bytes: u64) -> u64 {
        let (mut timing, start) = (Timing::default(), Instant::now());
        let is_due = |&secs: &u64| {
            timing.due_to(start + Duration::from_secs(secs), secs.clamp(9, last) - 9, WAITS[1], span_bytes)
                > 0
        };
        (0..).find(is_due).unwrap()
    }

    #[test]
    fn reports_wait_for_company_only_while_uploads_go_on_and_until_they_fill_a_span() {
        assert_eq!([10, 20, 1000].map(|last| due_at(last, 1000)), [11, 21, 54]);
        assert_eq!(due_at(1000, 5), 14);
    }
}
