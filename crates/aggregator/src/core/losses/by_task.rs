//! A [`Window`] for each task, at a cost that follows the failures and not the number of tasks.
//!
//! A task without failures keeps only two counts, from which its window is made when one comes. A window is judged only
//! while its verdict can change.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    hash::Hash,
};

use tokio::time::Instant;

use super::window::{Excess, Outcomes, Rule, SAMPLE_SIZE, SHORTEST_WINDOW, Window};

/// The windows, by a key that names a task and a kind of work.
pub(super) struct Windows<K, R> {
    tasks: HashMap<K, Successes, rustc_hash::FxBuildHasher>,
    windows: BTreeMap<K, Window<R>>,
    due: BTreeSet<K>,
    /// When [`Self::period`] began. It lasts for a [`SHORTEST_WINDOW`].
    since: Instant,
    period: u32,
}

#[derive(Clone, Copy, Default)]
struct Successes {
    /// Those of the period before `period`, or a sample's worth of all earlier ones if that is more.
    earlier: u32,
    recent: u32,
    period: u32,
    has_window: bool,
}

impl Successes {
    fn in_period(&mut self, period: u32) -> &mut Self {
        if period != self.period {
            let last = if period == self.period + 1 { self.recent } else { 0 };
            let earlier = last.max((self.earlier + self.recent).min(SAMPLE_SIZE as u32));
            *self = Self { earlier, recent: 0, period, ..*self };
        }
        self
    }
}

impl<K, R> Default for Windows<K, R> {
    fn default() -> Self {
        let (tasks, windows, due, period) = Default::default();
        Self { tasks, windows, due, since: Instant::now(), period }
    }
}

impl<K: Copy + Ord + Hash, R: Copy + Ord> Windows<K, R> {
    pub(super) fn succeed(&mut self, key: K, count: u64) {
        match self.tasks.entry(key).or_default() {
            Successes { has_window: true, .. } => self.outcomes(key).successes += count,
            successes => successes.in_period(self.period).recent += count as u32,
        }
    }

    /// Where to note a failure.
    pub(super) fn outcomes(&mut self, key: K) -> &mut Outcomes<R> {
        self.due.insert(key);
        let window = self.windows.entry(key).or_insert_with(|| {
            let successes = self.tasks.entry(key).or_default().in_period(self.period);
            successes.has_window = true;
            Window::after([(self.since, successes.earlier), (Instant::now(), successes.recent)])
        });
        &mut window.current
    }

    /// Has `report` hear each verdict that may have changed.
    pub(super) fn judge(&mut self, rule: &Rule, mut report: impl FnMut(K, Option<Excess<R>>)) {
        if self.since.elapsed() >= SHORTEST_WINDOW {
            (self.since, self.period) = (Instant::now(), self.period + 1);
        }
        self.due.retain(|&key| {
            let window = self.windows.get_mut(&key).expect("only a window is due");
            let excess = window.judge(rule);
            let may_change = excess.is_some() || window.may_tip();
            if let Some(count) = window.only_successes() {
                self.windows.remove(&key);
                self.tasks.insert(
                    key,
                    Successes { earlier: count as u32, period: self.period, ..Default::default() },
                );
            }
            report(key, excess);
            may_change
        });
    }
}

#[cfg(test)]
mod tests {
    use super::{super::TASK_RULE, *};

    fn judged(windows: &mut Windows<u32, ()>) -> Vec<(u32, bool)> {
        let mut verdicts = Vec::new();
        windows.judge(&TASK_RULE, |task, excess| verdicts.push((task, excess.is_some())));
        verdicts
    }

    #[tokio::test(start_paused = true)]
    async fn only_tasks_with_failures_are_judged_and_old_successes_still_weigh() {
        let mut windows = Windows::default();
        (0..1000).for_each(|task| windows.succeed(task, 500));
        for _ in 0..3 {
            tokio::time::sleep(SHORTEST_WINDOW).await;
            assert_eq!(judged(&mut windows), []);
        }
        for (task, failures) in [(1, 1), (2, 10), (3, 11)] {
            windows.outcomes(task).fail((), failures);
        }
        judged(&mut windows);
        tokio::time::sleep(2 * SHORTEST_WINDOW).await;
        assert_eq!(judged(&mut windows), [(2, false), (3, true)]);
        assert_eq!(judged(&mut windows), [(3, true)]);
    }
}
