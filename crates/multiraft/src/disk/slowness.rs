//! Whether a disk that synced slowly still does. Only a write shows that, so an idle disk needs a test write.

use std::time::{Duration, Instant};

/// A slow sync is followed by a test write once it has been the last for this many times the limit. So a busy disk gets none.
const LIMITS_BEFORE_A_TEST: u32 = 10;

/// One write and its sync.
#[derive(Clone, Copy)]
pub(super) struct Timed {
    pub began: Instant,
    pub took: Duration,
}

impl Timed {
    pub(super) fn since(began: Instant) -> Self {
        Self { began, took: began.elapsed() }
    }

    fn ended(self) -> Instant {
        self.began + self.took
    }
}

/// A disk's test writes.
#[derive(Default)]
pub(super) struct TestWrites {
    pub last: Option<Timed>,
    pub is_wanted: bool,
}

impl TestWrites {
    /// Whether `sync` took longer than `limit`, and so did the last test write if that came after it. If so, it may ask for another.
    pub(super) fn is_still_slow(&mut self, sync: Timed, limit: Duration, now: Instant) -> bool {
        let newest = self.last.filter(|test| test.began >= sync.ended()).unwrap_or(sync);
        let is_slow = sync.took.min(newest.took) > limit;
        self.is_wanted |= is_slow && now >= newest.ended() + LIMITS_BEFORE_A_TEST * limit;
        is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Disk;
    use crate::log::tests::config_in;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_slow_sync_counts_until_a_later_test_write_is_quick() {
        let start = Instant::now();
        let timed = |(began, took): (u32, u32)| Timed { began: start + began * SECOND, took: took * SECOND };
        let judge = |sync, test: Option<_>, now: u32| {
            let mut tests = TestWrites { last: test.map(timed), is_wanted: false };
            (tests.is_still_slow(timed(sync), SECOND, start + now * SECOND), tests.is_wanted)
        };
        assert_eq!(judge((5, 2), None, 8), (true, false), "a busy disk is not tested");
        assert_eq!(judge((5, 2), Some((0, 0)), 60), (true, true), "an earlier test proves nothing");
        assert_eq!(judge((5, 2), Some((20, 2)), 23), (true, false));
        assert_eq!(judge((5, 2), Some((20, 2)), 60), (true, true));
        assert_eq!(judge((5, 2), Some((20, 0)), 60), (false, false));
        assert_eq!(judge((5, 0), Some((20, 2)), 60), (false, false));
    }

    #[test]
    fn an_idle_disk_is_found_quick_again_after_one_slow_sync() {
        let root = tempfile::tempdir().unwrap();
        let disk = Disk::open(&config_in(root.path())).unwrap();
        // No real write takes this long, however busy the machine is.
        let limit = 3600 * SECOND;
        *disk.last_sync.lock() = Timed { began: Instant::now() - 20 * limit, took: 2 * limit };
        assert!(disk.syncs_slower_than(limit));
        disk.check_health();
        assert!(!disk.syncs_slower_than(limit));
    }
}
