//! Fair scheduling of planned jobs, when there is not room for all.
//!
//! Tasks go round robin, each with its most urgent job. But the log is deleted only from its start, and urgent
//! reports may lie anywhere in it. So a third of the work goes to whatever lies furthest back, and a drain frees
//! disk at no less than a third of its rate.
//!
//! Tasks that are in the same part of a backlog keep together, so that each entry is read once for all of them: a job
//! waits while one of the block just before its own could start. It does not wait for a task that is further behind, or
//! whose own window is full, so a slow task holds up no other.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::ControlFlow,
};

use dap::JobId;
use state::{TaskKey, lane::Urgency};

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
        let mut offered = Offered::default();
        let mut by_age: Vec<_> = plans.values().flatten().collect();
        by_age.sort_by_key(|plan| plan.first);
        loop {
            let open = by_age.iter().filter(|plan| offered.is_open(plan));
            if open.clone().next().is_none() {
                return offered.full.is_empty();
            }
            let blocks = open.filter_map(|plan| plan.block).collect();
            let before = offered.count();
            if self.go_round(plans, &by_age, &blocks, &mut offered, &mut start).is_break() {
                return false;
            }
            if offered.count() == before {
                // Each task's next plan waits for one that is later in its own task's list.
                return self
                    .go_round(plans, &by_age, &BTreeSet::new(), &mut offered, &mut start)
                    .is_continue()
                    && offered.full.is_empty();
            }
        }
    }

    /// Offers each task's plans up to the first that follows one of `blocks`. It breaks when the node is full.
    fn go_round(
        &mut self,
        plans: &BTreeMap<TaskKey, Vec<Plan>>,
        by_age: &[&Plan],
        blocks: &BTreeSet<(Urgency, u64)>,
        offered: &mut Offered,
        start: &mut impl FnMut(&Plan) -> ControlFlow<Full>,
    ) -> ControlFlow<()> {
        let waits = |plan: &Plan| {
            plan.block.is_some_and(|(urgency, block)| block > 0 && blocks.contains(&(urgency, block - 1)))
        };
        let tasks = plans.range(self.next..).chain(plans.range(..self.next));
        let mut round_robin: VecDeque<_> = tasks.map(|(_, plans)| plans.iter()).collect();
        let mut by_age = by_age.iter().copied();
        while let Some(of_task) = round_robin.front_mut() {
            let is_open = |plan: &&Plan| offered.is_open(plan);
            let oldest = if self.owed_bytes > 0 { by_age.find(is_open) } else { None };
            let oldest = oldest.filter(|plan| !waits(plan));
            let Some(plan) = oldest.or_else(|| of_task.find(is_open).filter(|plan| !waits(plan))) else {
                round_robin.pop_front();
                continue;
            };
            match start(plan) {
                ControlFlow::Break(Full::Node) => return ControlFlow::Break(()),
                ControlFlow::Break(Full::Task) => _ = offered.full.insert(plan.task),
                ControlFlow::Continue(()) => {
                    offered.started.insert(plan.id);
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
        ControlFlow::Continue(())
    }
}

/// What has come of the offers in one call.
#[derive(Default)]
struct Offered {
    started: BTreeSet<JobId>,
    /// The tasks that have no more room.
    full: BTreeSet<TaskKey>,
}

impl Offered {
    fn is_open(&self, plan: &Plan) -> bool {
        !self.started.contains(&plan.id) && !self.full.contains(&plan.task)
    }

    fn count(&self) -> usize {
        self.started.len() + self.full.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The task and block of each of the first `room` jobs that start. Task 9 has no room of its own.
    fn started(blocks: &[(u32, &[u64])], room: usize) -> Vec<(u32, u64)> {
        let mut plans = BTreeMap::<TaskKey, Vec<Plan>>::new();
        for &(task, blocks) in blocks {
            for (at, &block) in blocks.iter().enumerate() {
                let mut id = [at as u8; 16];
                id[0] = task as u8;
                let (task, first, block) = (TaskKey(task), block, Some((Urgency::Usual, block)));
                let plan = Plan { task, id: JobId(id), stretches: None, count: 1, bytes: 1, first, block };
                plans.entry(task).or_default().push(plan);
            }
        }
        let mut started = Vec::new();
        FairScheduler::default().start_all(&plans, |plan| match plan.task.0 {
            9 => ControlFlow::Break(Full::Task),
            _ if started.len() == room => ControlFlow::Break(Full::Node),
            task => {
                started.push((task, plan.first));
                ControlFlow::Continue(())
            }
        });
        started
    }

    #[test]
    fn a_light_task_does_not_run_ahead_of_the_block_that_a_heavy_one_is_in() {
        let order = started(&[(1, &[4, 4, 4, 4, 5, 5]), (2, &[4, 5, 6])], usize::MAX);
        assert_eq!(order.len(), 9);
        assert!(order.is_sorted_by_key(|&(_, block)| block), "{order:?}");
    }

    #[test]
    fn no_task_waits_for_one_that_is_far_behind_or_has_no_room() {
        assert!(started(&[(1, &[1; 50]), (2, &[7])], 4).contains(&(2, 7)));
        assert_eq!(started(&[(9, &[6]), (2, &[7, 8])], 4), [(2, 7), (2, 8)]);
    }
}
