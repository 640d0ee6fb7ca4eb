//! Fair scheduling of planned jobs, when there is not room for all.
//!
//! Partners go round robin, each as far as [its share of memory](crate::limits::job_memory) allows.
//!
//! A partner's tasks go round robin, each with its most urgent job. But the log is deleted only from its start, and urgent
//! reports may lie anywhere in it. So a third of the work goes to whatever lies furthest back, and a drain frees
//! disk at no less than a third of its rate.
//!
//! Tasks that are in the same block of a backlog take their turn together, so that each entry is read once for all of
//! them. Such groups merge as they meet. A task that has no room of its own is left behind, and holds up no other.
//! While more urgent reports wait, a group gets one turn in each round, and not one for each of its tasks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::ControlFlow,
};

use dap::JobId;
use state::{TaskKey, lane::Urgency};

use super::planner::Plan;
use crate::core::holders::Holder;

/// The bytes that are started round robin, for each byte that is started from the back of the log.
const ROUND_ROBIN_PER_OLDEST: i64 = 2;

/// Why a job cannot start.
pub(super) enum Full {
    /// Its task holds as much memory as it may, or is failing.
    Task,
    /// Its partner holds as much memory as it can get, or that partner's window is full.
    Partner,
    /// The node's memory for jobs is full, and its partner has none of it.
    Node,
}

/// Each task's plans, the most urgent first.
pub(super) type Plans = BTreeMap<TaskKey, Vec<Plan>>;

/// The partners in the order of their next turns, each with the round robin of its tasks.
#[derive(Default)]
pub(super) struct PartnerScheduler {
    order: VecDeque<Holder>,
    tasks: BTreeMap<Holder, FairScheduler>,
}

impl PartnerScheduler {
    /// Offers the plans to `start`, which breaks if it has no room. Returns whether it took them all.
    pub(super) fn start_all(
        &mut self,
        plans: &BTreeMap<Holder, Plans>,
        mut start: impl FnMut(&Holder, &Plan) -> ControlFlow<Full>,
    ) -> bool {
        for holder in plans.keys() {
            self.tasks.entry(holder.clone()).or_insert_with(|| {
                self.order.push_back(holder.clone());
                FairScheduler::default()
            });
        }
        let mut took_all = true;
        for (place, holder) in self.order.iter().enumerate() {
            let Some((plans, tasks)) = plans.get(holder).zip(self.tasks.get_mut(holder)) else { continue };
            let mut is_shut_out = false;
            took_all &= tasks.start_all(plans, |plan| {
                let outcome = start(holder, plan);
                is_shut_out = matches!(outcome, ControlFlow::Break(Full::Node));
                outcome
            });
            if is_shut_out {
                // It goes first until it has room, or the others' smaller jobs could keep it out for good.
                self.order.rotate_left(place);
                return false;
            }
        }
        self.order.rotate_left(
            self.order.iter().position(|it| plans.contains_key(it)).map_or(0, |first| first + 1),
        );
        took_all
    }
}

/// Where the round robin of one partner's tasks stands, from one call to the next.
#[derive(Default)]
struct FairScheduler {
    /// The task that goes first next time.
    next: TaskKey,
    /// A deficit counter. While it is positive, the oldest job starts next.
    owed_bytes: i64,
    /// The block whose jobs are being started, and whose turn that is.
    block: Option<(Block, Turn)>,
    /// The tasks that have had their next turn already, as part of a group.
    served: BTreeSet<TaskKey>,
}

/// A block of the log, with the urgency of the reports that are wanted from it.
type Block = (Urgency, u64);

/// Why a job is next.
#[derive(Clone, Copy)]
enum Turn {
    RoundRobin,
    Oldest,
}

impl FairScheduler {
    /// Offers the plans to `start`, which breaks if it has no room. Returns whether it took them all.
    fn start_all(&mut self, plans: &Plans, mut start: impl FnMut(&Plan) -> ControlFlow<Full>) -> bool {
        let tasks = plans.range(self.next..).chain(plans.range(..self.next));
        let mut round_robin: VecDeque<_> = tasks.map(|(_, plans)| VecDeque::from_iter(plans)).collect();
        let mut by_age: Vec<_> = plans.values().flatten().collect();
        by_age.sort_by_key(|plan| plan.first);
        let mut by_block = BTreeMap::<Block, VecDeque<&Plan>>::new();
        for &plan in &by_age {
            plan.block.inspect(|&block| by_block.entry(block).or_default().push_back(plan));
        }
        let open = by_age.iter().copied().filter(|plan| plan.is_awaited && plan.stretches.is_none());
        let mut awaited_open = VecDeque::from_iter(open);
        let mut by_age = VecDeque::from(by_age);
        let mut offered = Offered::default();
        loop {
            let of_block =
                self.block.and_then(|(block, turn)| Some((offered.first(by_block.get_mut(&block)?)?, turn)));
            let (plan, turn) = match of_block {
                // On a narrow link, a block's turn lasts for minutes.
                Some((plan, turn)) => (offered.first(&mut awaited_open).unwrap_or(plan), turn),
                None => {
                    let Some((plan, turn)) = self.next_turn(&mut round_robin, &mut by_age, &offered) else {
                        self.block = None;
                        return offered.full.is_empty();
                    };
                    self.block = block_for(plan, &by_block, &offered).map(|block| (block, turn));
                    if let Some((block, _)) = self.block {
                        self.pass_turn(plan, turn, &mut round_robin);
                        if let Turn::RoundRobin = turn {
                            self.note_served(plan.task, block, &mut round_robin, &offered);
                        }
                        continue;
                    }
                    (plan, turn)
                }
            };
            match start(plan) {
                ControlFlow::Break(Full::Partner | Full::Node) => return false,
                ControlFlow::Break(Full::Task) => _ = offered.full.insert(plan.task),
                ControlFlow::Continue(()) => {
                    offered.started.insert(plan.id);
                    self.owed_bytes += match turn {
                        Turn::RoundRobin => plan.charge() as i64,
                        Turn::Oldest => -ROUND_ROBIN_PER_OLDEST * plan.charge() as i64,
                    };
                    if self.block.is_none() {
                        self.pass_turn(plan, turn, &mut round_robin);
                    }
                }
            }
        }
    }

    fn next_turn<'a>(
        &mut self,
        round_robin: &mut VecDeque<VecDeque<&'a Plan>>,
        by_age: &mut VecDeque<&'a Plan>,
        offered: &Offered,
    ) -> Option<(&'a Plan, Turn)> {
        if self.owed_bytes > 0 {
            return Some((offered.first(by_age)?, Turn::Oldest));
        }
        loop {
            match offered.first(round_robin.front_mut()?) {
                Some(plan) if self.served.remove(&plan.task) => {
                    self.pass_turn(plan, Turn::RoundRobin, round_robin)
                }
                Some(plan) => return Some((plan, Turn::RoundRobin)),
                None => _ = round_robin.pop_front(),
            }
        }
    }

    /// If a more urgent job waits, counts the turn of `task` as that of the others that were about to take `block`.
    fn note_served(
        &mut self,
        task: TaskKey,
        block: Block,
        round_robin: &mut VecDeque<VecDeque<&Plan>>,
        offered: &Offered,
    ) {
        let next = Vec::from_iter(round_robin.iter_mut().filter_map(|plans| offered.first(plans)));
        if next.iter().filter_map(|plan| plan.block).any(|(urgency, _)| urgency < block.0) {
            let others = next.iter().filter(|plan| plan.block == Some(block) && plan.task != task);
            self.served.extend(others.map(|plan| plan.task));
        }
    }

    /// Moves the round robin past the task of `plan`, if it was that task's turn.
    fn pass_turn(&mut self, plan: &Plan, turn: Turn, round_robin: &mut VecDeque<VecDeque<&Plan>>) {
        if let Turn::RoundRobin = turn {
            self.next = TaskKey(plan.task.0 + 1);
            round_robin.rotate_left(1);
        }
    }
}

/// The block to start in place of `plan`, if other tasks wait in its own or in the one before. Taking the one before
/// lets them catch up. An urgent job brings its block even if it is alone, so that its turn is as long as a group's.
fn block_for(plan: &Plan, by_block: &BTreeMap<Block, VecDeque<&Plan>>, offered: &Offered) -> Option<Block> {
    let (urgency, own) = plan.block?;
    let has_others = |block: &Block| {
        by_block
            .get(block)
            .into_iter()
            .flatten()
            .any(|other| other.task != plan.task && offered.is_open(other))
    };
    let shared = [(urgency, own.saturating_sub(1)), (urgency, own)].into_iter().find(has_others);
    shared.or(plan.block.filter(|_| urgency < Urgency::Usual))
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

    /// The first of `plans` that may still start. Those before it are dropped.
    fn first<'a>(&self, plans: &mut VecDeque<&'a Plan>) -> Option<&'a Plan> {
        while plans.pop_front_if(|plan| !self.is_open(plan)).is_some() {}
        plans.front().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The task whose reports a sealed batch waits for.
    const DUE_TASK: u32 = 99;

    /// The task and block of each of the first `room` jobs that start. Task 9 has no room of its own.
    fn started(blocks: &[(u32, &[u64])], room: usize) -> Vec<(u32, u64)> {
        let mut plans = BTreeMap::<TaskKey, Vec<Plan>>::new();
        for &(task, blocks) in blocks {
            for (at, &block) in blocks.iter().enumerate() {
                let mut id = [at as u8; 16];
                id[0] = task as u8;
                let urgency = if task == DUE_TASK { Urgency::Sealed } else { Urgency::Usual };
                let (task, first, block) = (TaskKey(task), block, Some((urgency, block)));
                let plan = Plan {
                    task,
                    id: JobId(id),
                    stretches: None,
                    count: 1,
                    bytes: 1,
                    first,
                    block,
                    is_awaited: false,
                };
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
    fn room_for_one_job_goes_round_the_partners_and_then_round_each_ones_tasks() {
        let mut plans = BTreeMap::<Holder, Plans>::new();
        for (partner, task) in [("a", 1), ("a", 2), ("a", 3), ("b", 4)] {
            let (id, task) = (JobId([task; 16]), TaskKey(task.into()));
            let plan = Plan {
                task,
                id,
                stretches: None,
                count: 1,
                bytes: 1,
                first: 0,
                block: None,
                is_awaited: false,
            };
            plans.entry(Holder::Host(partner.into())).or_default().insert(task, vec![plan]);
        }
        let (mut scheduler, mut started) = (PartnerScheduler::default(), Vec::new());
        for _ in 0..8 {
            let mut taker = None;
            scheduler.start_all(&plans, |holder, plan| match &taker {
                Some(taker) if taker == holder => ControlFlow::Break(Full::Partner),
                Some(_) => ControlFlow::Break(Full::Node),
                None => {
                    taker = Some(holder.clone());
                    started.push(plan.task.0);
                    ControlFlow::Continue(())
                }
            });
        }
        // The second turn of task 1 is that of the oldest job.
        assert_eq!(started, [1, 4, 1, 4, 2, 4, 3, 4]);
    }

    #[test]
    fn a_light_task_does_not_run_ahead_of_the_block_that_a_heavy_one_is_in() {
        let order = started(&[(1, &[4, 4, 4, 4, 5, 5]), (2, &[4, 5, 6])], usize::MAX);
        assert_eq!(order.len(), 9);
        assert!(order.is_sorted_by_key(|&(_, block)| block), "{order:?}");
    }

    #[test]
    fn the_tasks_of_a_block_start_together_wherever_others_are() {
        let order = started(&[(1, &[2]), (2, &[7]), (3, &[2]), (4, &[7]), (5, &[2])], usize::MAX);
        assert_eq!(order, [(1, 2), (3, 2), (5, 2), (2, 7), (4, 7)]);
    }

    #[test]
    fn a_due_bucket_late_in_the_log_drains_as_fast_as_the_backlog_of_many_tasks() {
        let backlog = Vec::from_iter(1..=40);
        let mut blocks = Vec::from_iter((10..30).map(|task| (task, &backlog[..])));
        blocks.push((DUE_TASK, &[50, 50, 50, 51, 51, 51, 52, 52, 52]));
        let order = started(&blocks, usize::MAX);
        let last_due = order.iter().rposition(|&(task, _)| task == DUE_TASK).unwrap();
        let blocks_before = BTreeSet::from_iter(order[..last_due].iter().map(|&(_, block)| block));
        assert!(blocks_before.len() <= 9, "{blocks_before:?}");
    }

    #[test]
    fn no_task_waits_for_one_that_is_far_behind_or_has_no_room() {
        assert!(started(&[(1, &[1; 50]), (2, &[7])], 4).contains(&(2, 7)));
        assert_eq!(started(&[(9, &[6]), (2, &[7, 8])], 4), [(2, 7), (2, 8)]);
    }
}
