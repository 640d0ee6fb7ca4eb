//! How many reports go into one job.

use state::lane::{MAX_MIXED_JOB_BYTES, Run};

/// How many reports are verified at a time. Fewer cost nearly as much.
const GROUP: u64 = 8;
/// Reports of this length are long: a job of the usual size would hold too few of them.
pub(super) const LONG_REPORT_BYTES: u64 = 32 << 10;
/// How many long reports a job should hold. Its sum can be as long as a report, and both operators store it, so
/// this makes the sum a small part of the cost.
const WANTED_LONG_REPORTS: u64 = 48;
/// A job of long reports may be this many times the usual size. Its request is still short, since the Leader's
/// shares stay behind.
const MAX_OVERSIZE: u64 = 8;
/// No job grows past this, whatever the settings say. Its sums must fit one entry, and so must its reports if it is moved.
const MAX_JOB_BYTES: u64 = MAX_MIXED_JOB_BYTES;

/// No job grows past this many reports, since short ones cost as much to verify as longer ones.
const MAX_JOB_REPORTS: u64 = 16_384;
/// A job of this size, or of a quarter of the usual one, is filling.
const FILLING_BYTES: u64 = 512 << 10;
/// A job of this size is large: its reports cost far more than the job does.
const LARGE_BYTES: u64 = 1792 << 10;

/// How far one task's jobs grow for now. A job always takes one run, however large that is.
#[derive(Clone, Copy)]
pub(super) struct JobLimit {
    /// The usual size of a full job.
    pub bytes: u64,
    /// The most reports that should go to the Helper in one request.
    pub reports: u64,
}

/// The size of a job that is being put together, which decides whether it takes another run.
pub(super) struct JobSize {
    pub bytes: u64,
    pub count: u64,
    usual_bytes: u64,
    most_reports: u64,
}

impl JobSize {
    pub(super) fn of(first: &Run, limit: JobLimit) -> Self {
        Self {
            bytes: first.bytes,
            count: first.count.into(),
            usual_bytes: limit.bytes.min(MAX_JOB_BYTES),
            most_reports: limit.reports.min(MAX_JOB_REPORTS),
        }
    }

    /// Whether it need not wait for more.
    pub(super) fn is_enough(&self) -> bool {
        self.bytes > self.usual_bytes / 8 * 7 && !self.wants_more() || self.count > self.most_reports / 8 * 7
    }

    /// Whether it has so many reports that more are worth a longer wait.
    pub(super) fn is_filling(&self) -> bool {
        self.bytes > FILLING_BYTES.min(self.usual_bytes / 4)
    }

    /// See [`LARGE_BYTES`].
    pub(super) fn is_large(&self) -> bool {
        self.bytes > LARGE_BYTES && !self.wants_more()
    }

    pub(super) fn try_add(&mut self, run: &Run) -> bool {
        let most_bytes = if self.wants_more() { self.oversize() } else { self.usual_bytes };
        let fits =
            self.bytes + run.bytes <= most_bytes && self.count + u64::from(run.count) <= self.most_reports;
        if fits {
            self.bytes += run.bytes;
            self.count += u64::from(run.count);
        }
        fits
    }

    fn oversize(&self) -> u64 {
        (MAX_OVERSIZE * self.usual_bytes).min(MAX_JOB_BYTES)
    }

    /// Whether the reports are long, and either few or so many that over an eighth of the work is for empty places.
    fn wants_more(&self) -> bool {
        let report_bytes = self.bytes / self.count.max(1);
        if report_bytes < LONG_REPORT_BYTES {
            return false;
        }
        let wanted = WANTED_LONG_REPORTS.min(self.oversize() / report_bytes / GROUP * GROUP);
        let places = self.count.next_multiple_of(GROUP);
        self.count < wanted || 8 * (places - self.count) > places
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reports in a job that is cut from a long queue of like runs.
    fn job_of(count: u32, report_bytes: u64, usual_bytes: u64) -> u64 {
        let since = Default::default();
        let until = Default::default();
        let bytes = report_bytes * u64::from(count);
        let run = Run { first: 0, last: 0, moved: false, count, bytes, since, until };
        let mut size = JobSize::of(&run, JobLimit { bytes: usual_bytes, reports: u64::MAX });
        while size.try_add(&run) {}
        size.count
    }

    #[test]
    fn only_long_reports_stretch_a_job_and_it_ends_on_a_whole_group() {
        assert_eq!(job_of(1, 1000, 3000), 3);
        assert_eq!(job_of(6, 160_000, 2 << 20), 48);
        assert_eq!(job_of(1, 1_300_000, 2 << 20), 8);
        assert_eq!(job_of(1, 5 << 20, 2 << 20), 3);
        assert_eq!(job_of(1, 1_300_000, 0), 1);
    }

    #[test]
    fn a_job_of_short_reports_ends_by_their_number() {
        assert_eq!(job_of(5000, 200, 8 << 20), 15_000);
    }

    #[test]
    fn no_setting_makes_a_job_whose_sums_could_overflow_an_entry() {
        assert_eq!(job_of(1, 1 << 20, 1 << 30), 16);
    }
}
