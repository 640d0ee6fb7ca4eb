//! A sliding window over successes and failures, which says whether too many are failures.
//!
//! The window is the last few seconds, or for quiet traffic as far back as it takes to hold a fair sample. So the
//! same rule serves a task with 60,000 reports a second and one with a few an hour.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tokio::time::Instant;

/// The window always holds everything this recent.
pub(super) const SHORTEST_WINDOW: Duration = Duration::from_secs(10);
/// It reaches further back until it holds this many outcomes.
pub(super) const SAMPLE_SIZE: u64 = 20;
/// Fewer failures than this say nothing, whatever their share.
const MIN_FAILURES: u64 = 5;
/// Failures have stopped once none has come for this many times the usual gap between them.
const SILENT_GAPS: u32 = 5;

/// When failures are too many, and when they are over.
pub(super) struct Rule {
    /// The share of failures that is still normal.
    pub tolerated_percent: u64,
    /// The shortest silence that ends a run of failures.
    pub min_silence: Duration,
    /// A silence of this length always ends it.
    pub max_silence: Duration,
}

/// Successes, and failures by their reason.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Outcomes<R> {
    pub successes: u64,
    pub failures: BTreeMap<R, u64>,
    /// How many of the failures may have lost nothing. They say something only in a full sample.
    pub doubtful: u64,
}

impl<R> Default for Outcomes<R> {
    fn default() -> Self {
        Self { successes: 0, failures: BTreeMap::new(), doubtful: 0 }
    }
}

impl<R: Copy + Ord> Outcomes<R> {
    /// Adds `count` failures.
    pub(super) fn fail(&mut self, reason: R, count: u64) {
        *self.failures.entry(reason).or_default() += count;
    }

    fn failed(&self) -> u64 {
        self.failures.values().sum()
    }

    fn total(&self) -> u64 {
        self.successes + self.failed()
    }
}

/// Too many failures.
#[derive(Debug, PartialEq)]
pub(super) struct Excess<R> {
    pub failed: u64,
    pub total: u64,
    /// The commonest reason.
    pub reason: R,
}

/// The outcomes of one kind of work.
pub(super) struct Window<R> {
    /// What has happened since the last call of [`Self::judge`].
    pub current: Outcomes<R>,
    /// What each earlier call found, if anything, the oldest first.
    steps: VecDeque<(Instant, Outcomes<R>)>,
}

impl<R> Default for Window<R> {
    fn default() -> Self {
        Self { current: Outcomes::default(), steps: VecDeque::new() }
    }
}

impl<R: Copy + Ord> Window<R> {
    /// One that begins with so many successes at each of these times. A few leave it one by one, as they will have come.
    pub(super) fn after(successes: [(Instant, u32); 2]) -> Self {
        let steps = successes.into_iter().flat_map(|(at, count)| {
            let (steps, successes) =
                if u64::from(count) <= SAMPLE_SIZE { (count, 1) } else { (1, count.into()) };
            (0..steps).map(move |_| (at, Outcomes { successes, ..Outcomes::default() }))
        });
        Self { current: Outcomes::default(), steps: steps.collect() }
    }

    /// Moves the window on to the present, and says whether its failures break `rule`.
    pub(super) fn judge(&mut self, rule: &Rule) -> Option<Excess<R>> {
        self.slide(rule);
        let mut sum = Outcomes::default();
        for (_, step) in &self.steps {
            sum.successes += step.successes;
            sum.doubtful += step.doubtful;
            step.failures.iter().for_each(|(&reason, &count)| sum.fail(reason, count));
        }
        let failed = sum.failed();
        let total = sum.total();
        let telling = if total < SAMPLE_SIZE { failed - sum.doubtful } else { failed };
        if telling < MIN_FAILURES || failed * 100 <= total * rule.tolerated_percent {
            return None;
        }
        let times = || self.steps.iter().filter(|(_, step)| step.failed() > 0).map(|(at, _)| *at);
        let (first, last) = times().next().zip(times().next_back())?;
        let usual_gap = (last - first).div_f64((failed - 1) as f64);
        if last.elapsed() > (SILENT_GAPS * usual_gap).clamp(rule.min_silence, rule.max_silence) {
            // Otherwise one more failure, however much later, would bring all of these back.
            self.steps.clear();
            return None;
        }
        let (&reason, _) = sum.failures.iter().max_by_key(|(_, count)| **count)?;
        Some(Excess { failed, total, reason })
    }

    /// How many successes it holds, unless it holds a failure.
    pub(super) fn only_successes(&self) -> Option<u64> {
        self.steps.iter().map(|(_, step)| (step.failed() == 0).then_some(step.successes)).sum()
    }

    /// Whether its failures may become too many by themselves, as recent successes leave it.
    pub(super) fn may_tip(&self) -> bool {
        self.steps.iter().map(|(_, step)| step.failed()).sum::<u64>() >= MIN_FAILURES
            && self.steps.back().is_some_and(|(at, _)| at.elapsed() <= SHORTEST_WINDOW)
    }

    fn slide(&mut self, rule: &Rule) {
        if self.current.total() > 0 {
            self.steps.push_back((Instant::now(), std::mem::take(&mut self.current)));
        }
        let mut held: u64 = self.steps.iter().map(|(_, step)| step.total()).sum();
        while let Some((at, oldest)) = self.steps.front() {
            let is_spare = at.elapsed() > SHORTEST_WINDOW && held - oldest.total() >= SAMPLE_SIZE;
            if !is_spare && at.elapsed() <= rule.max_silence * MIN_FAILURES as u32 {
                break;
            }
            held -= oldest.total();
            self.steps.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULE: Rule = Rule {
        tolerated_percent: 50,
        min_silence: Duration::from_secs(30),
        max_silence: Duration::from_secs(6 * 3600),
    };

    /// Waits, adds outcomes, and returns whether the failures are then too many.
    async fn after(window: &mut Window<char>, secs: u64, successes: u64, failures: u64) -> bool {
        tokio::time::advance(Duration::from_secs(secs)).await;
        window.current.successes += successes;
        window.current.fail('a', failures);
        window.judge(&RULE).is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn half_is_tolerated_and_more_is_named_by_its_commonest_reason() {
        let mut window = Window::default();
        assert!(!after(&mut window, 1, 100, 100).await);
        window.current.fail('b', 1);
        assert_eq!(window.judge(&RULE), Some(Excess { failed: 101, total: 201, reason: 'a' }));
    }

    #[tokio::test(start_paused = true)]
    async fn a_quiet_tasks_failures_add_up_and_count_between_its_reports() {
        let mut window = Window::default();
        for report in 1..=8 {
            assert_eq!(after(&mut window, 1800, 0, 1).await, report >= 5);
            assert_eq!(after(&mut window, 1800, 0, 0).await, report >= 5);
        }
        assert!(!after(&mut window, 6 * 3600, 0, 0).await);
    }

    #[tokio::test(start_paused = true)]
    async fn doubtful_failures_count_only_in_a_full_sample_and_hide_no_others() {
        let (mut window, mut mixed) = (Window::default(), Window::default());
        for upload in 1..=SAMPLE_SIZE {
            window.current.doubtful += 1;
            assert_eq!(after(&mut window, 1800, 0, 1).await, upload == SAMPLE_SIZE);
            mixed.current.doubtful += upload % 2;
            assert_eq!(after(&mut mixed, 0, 0, 1).await, upload >= 2 * MIN_FAILURES);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn old_successes_do_not_hide_new_failures_nor_old_failures_outlast_new_successes() {
        let mut window = Window::default();
        assert!(!after(&mut window, 1, 1_000_000, 0).await);
        assert!(after(&mut window, 11, 0, 20_000).await);
        assert!(!after(&mut window, 11, 20, 0).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_ends_by_itself_and_a_stray_failure_does_not_bring_it_back() {
        let mut window = Window::default();
        assert!(after(&mut window, 1, 0, 1000).await);
        assert!(after(&mut window, 29, 0, 0).await);
        assert!(!after(&mut window, 2, 0, 0).await);
        assert!(!after(&mut window, 600, 0, 1).await);
    }
}
