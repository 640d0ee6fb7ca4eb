//! Fair scheduling of planned jobs, when there is not room for all.
//!
//! Tasks go round robin, each with its most urgent job. But the log is deleted only from its start, and urgent
//! reports may lie anywhere in it. So a third of the work goes to whatever lies furthest back, and a drain frees
//! disk at no less than a third of its rate.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::ControlFlow,
};

use state::TaskKey;

use super::planner::Plan;

/// The bytes that are started round robin, for each byte that is started from the back of the log.
const ROUND_ROBIN_PER_OLDEST: i64 = 2;

/// Why a job cannot start.
pub(super) enum Full {
    /// Its task's window is full, or the task is backing off.
    Task,
    /// The node's memory for jobs is full.
    Node,
}

/// Where the round robin stands, from one call to the next.
#[derive(Default)]
pub(super) struct FairScheduler {
    /// The task that goes first next time.
    next: TaskKey,
    /// A deficit counter. While it is positive, the oldest job starts next.
    owed_bytes: i64,
}

impl FairScheduler {
    /// Offers the plans to `start`, which breaks if it has no room. Returns whether it took them all.
    pub(super) fn start_all(
        &mut self,
        plans: &BTreeMap<TaskKey, Vec<Plan>>,
        mut start: impl FnMut(&Plan) -> ControlFlow<Full>,
    ) -> bool {
        let tasks = plans.range(self.next..).chain(plans.range(..self.next));
        let mut round_robin: VecDeque<_> = tasks.map(|(_, plans)| plans.iter()).collect();
        let mut by_age: Vec<_> = plans.values().flatten().collect();
        by_age.sort_by_key(|plan| plan.first);
        let mut by_age = by_age.into_iter();
        let mut started = BTreeSet::new();
        let mut full = BTreeSet::new();
        while let Some(of_task) = round_robin.front_mut() {
            let may_start = |plan: &&Plan| !started.contains(&plan.id) && !full.contains(&plan.task);
            let oldest = if self.owed_bytes > 0 { by_age.find(may_start) } else { None };
            let Some(plan) = oldest.or_else(|| of_task.find(may_start)) else {
                round_robin.pop_front();
                continue;
            };
            match start(plan) {
                ControlFlow::Break(Full::Node) => return false,
                ControlFlow::Break(Full::Task) => _ = full.insert(plan.task),
                ControlFlow::Continue(()) => {
                    started.insert(plan.id);
                    if oldest.is_some() {
                        self.owed_bytes -= ROUND_ROBIN_PER_OLDEST * plan.charge() as i64;
                    } else {
                        self.owed_bytes += plan.charge() as i64;
                        self.next = TaskKey(plan.task.0 + 1);
                        round_robin.rotate_left(1);
                    }
                }
            }
        }
        full.is_empty()
    }
}
