//! The model as `stateright` sees it, and the two ways of searching it.

use std::fmt::Debug;

use stateright::{Checker, Chooser, HasDiscoveries, Model, Property};

use crate::absence::Presence;
use crate::log::Id;
use crate::members::Change;
use crate::rules::Rules;
use crate::script::Script;
use crate::system::{Step, System};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    KeepsCommits,
    OneLeader,
    Heals,
    /// It is about the operator's last resort, and is not among [`Self::ALL`].
    SparesSurvivors,
    /// It is about a machine's snapshot, and is not among them either.
    KeepsWitnessed,
    /// What is left of [`Self::KeepsCommits`] if any disks may be restored: only a witnessed commit is acknowledged.
    ElectsWithWitnessed,
}

impl Promise {
    pub const ALL: &[Self] = &[Self::OneLeader, Self::KeepsCommits, Self::Heals];

    pub fn holds(self, rules: Rules, system: &System) -> bool {
        match self {
            Self::KeepsCommits => system.keeps_committed_entries(),
            Self::OneLeader => !system.term_led_twice,
            Self::Heals => system.heals(rules) || system.needs_operator(rules),
            Self::SparesSurvivors => system.spares_survivors(rules),
            Self::ElectsWithWitnessed => system.leaders_have_witnessed_entries(),
            Self::KeepsWitnessed => system.keeps_witnessed_entries(),
        }
    }
}

/// How many more steps of each costly kind a run may take. All other steps are free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub elections: u8,
    pub skips: u8,
    pub writes: u8,
    pub changes: u8,
    pub restarts: u8,
    pub restores: u8,
    pub wipes: u8,
    pub power_cuts: u8,
    pub backups: u8,
    pub fresh_asks: u8,
    pub strays: u8,
    pub removals: u8,
    pub loans: u8,
    pub witnesses: u8,
    pub moves: u8,
    pub notes: u8,
    pub mislayings: u8,
}

impl Budget {
    pub const NOTHING: Self = Self {
        elections: 0,
        skips: 0,
        writes: 0,
        changes: 0,
        restarts: 0,
        restores: 0,
        wipes: 0,
        power_cuts: 0,
        backups: 0,
        fresh_asks: 0,
        strays: 0,
        removals: 0,
        loans: 0,
        witnesses: 0,
        moves: 0,
        notes: 0,
        mislayings: 0,
    };
    /// For random walks.
    pub const AMPLE: Self = Self {
        elections: 12,
        skips: 0,
        writes: 8,
        changes: 14,
        restarts: 8,
        restores: 8,
        wipes: 2,
        power_cuts: 2,
        backups: 4,
        fresh_asks: 6,
        strays: 4,
        removals: 0,
        loans: 0,
        witnesses: 0,
        moves: 0,
        notes: 0,
        mislayings: 0,
    };

    fn allowance(&mut self, step: Step) -> Option<&mut u8> {
        Some(match step {
            Step::Stand(_) => &mut self.elections,
            Step::Skip(_) => &mut self.skips,
            Step::Write(_) => &mut self.writes,
            Step::Change(..) => &mut self.changes,
            Step::Restart { restore: false, .. } => &mut self.restarts,
            Step::Restart { restore: true, .. } => &mut self.restores,
            Step::Wipe(_) => &mut self.wipes,
            Step::PowerCut => &mut self.power_cuts,
            Step::Backup(_) => &mut self.backups,
            Step::AskAfresh(_) => &mut self.fresh_asks,
            Step::DeliverStray(_) => &mut self.strays,
            Step::Remove(_) => &mut self.removals,
            Step::Borrow { .. } => &mut self.loans,
            Step::Witness(_) | Step::WitnessPart { .. } => &mut self.witnesses,
            Step::MoveAway(_) => &mut self.moves,
            Step::Note { .. } => &mut self.notes,
            Step::Mislay(_) => &mut self.mislayings,
            _ => return None,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub system: System,
    budget: Budget,
    /// Counts a random walk's steps, since `stateright` ends a walk at the first state that repeats.
    clock: Option<u16>,
}

#[derive(Clone)]
pub struct Search {
    rules: Rules,
    promises: Vec<Promise>,
    start: State,
}

/// What a search covered, and steps that break a promise, if it found any.
#[derive(Debug)]
pub struct Outcome {
    pub states: usize,
    pub broken: Option<(Promise, Vec<Step>)>,
}

impl Outcome {
    #[track_caller]
    pub fn assert_unbroken(self, search: impl Debug) {
        assert_eq!(self.broken, None, "{search:?}");
        println!("{search:?}: every promise holds in {} states", self.states);
    }
}

impl Search {
    pub fn new(opening: Script, promises: &[Promise], budget: Budget) -> Self {
        let start = State { system: opening.system, budget, clock: None };
        Self { rules: opening.rules, promises: promises.to_vec(), start }
    }

    /// Visits every state within the budget.
    pub fn exhaust(self) -> Outcome {
        Self::outcome(self.checker().spawn_dfs().join())
    }

    /// The same, nearest states first: quicker to a short counterexample, but heavier on memory.
    pub fn nearest_first(self) -> Outcome {
        Self::outcome(self.checker().spawn_bfs().join())
    }

    /// Visits every state within the budget that is at most `steps` steps away.
    pub fn exhaust_to(self, steps: usize) -> Outcome {
        // `stateright` counts the first state as depth 1, and does not check states at the limit.
        let checker = self.checker().target_max_depth(steps + 2);
        Self::outcome(checker.spawn_bfs().join())
    }

    /// Takes random walks until it has seen `states` states. One seed always gives the same walks.
    pub fn walk(mut self, seed: u64, states: usize) -> Outcome {
        self.start.clock = Some(0);
        let checker = self.checker().target_state_count(states).finish_when(HasDiscoveries::AnyFailures);
        Self::outcome(checker.spawn_simulation(seed, Weather).join())
    }

    fn outcome(checker: impl Checker<Self>) -> Outcome {
        let search = checker.model();
        let broken = checker.discoveries().into_values().next().map(|path| {
            let promise = search.broken(path.last_state()).expect("a discovery ends in a broken promise");
            (promise, search.shrink(promise, path.into_actions()))
        });
        Outcome { states: checker.unique_state_count(), broken }
    }

    fn broken(&self, state: &State) -> Option<Promise> {
        let is_due = |promise| {
            promise != Promise::Heals || state.clock.is_none_or(|clock| clock % HEAL_EVERY_STEPS == 0)
        };
        self.promises
            .iter()
            .copied()
            .find(|&promise| is_due(promise) && !promise.holds(self.rules, &state.system))
    }

    /// Drops steps for as long as the rest still break the promise.
    fn shrink(&self, promise: Promise, mut steps: Vec<Step>) -> Vec<Step> {
        let without = |steps: &[Step], index: usize| {
            let mut system = self.start.system.clone();
            let mut rest = [&steps[..index], &steps[index + 1..]].concat();
            rest.retain(|&step| system.try_take(self.rules, step));
            (!promise.holds(self.rules, &system)).then_some(rest)
        };
        while let Some(shorter) = (0..steps.len()).find_map(|index| without(&steps, index)) {
            steps = shorter;
        }
        steps
    }
}

const WALK_STEPS: u16 = 200;
/// Healing costs as much as many steps, so a walk tries it only this often.
const HEAL_EVERY_STEPS: u16 = 10;

impl Model for Search {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.start.clone()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.clock == Some(WALK_STEPS) {
            return;
        }
        state.system.steps(self.rules, steps);
        let mut budget = state.budget;
        steps.retain(|&step| budget.allowance(step).is_none_or(|left| *left > 0));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        next.system.take(self.rules, step);
        next.clock = next.clock.map(|clock| clock + 1);
        if let Some(left) = next.budget.allowance(step) {
            *left -= 1;
        }
        if next.budget.strays == 0 {
            next.system.stray = None;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("every promise holds", |search: &Self, state| search.broken(state).is_none())]
    }
}

/// Chooses steps unevenly. Uniform choice keeps a group in elections, and seldom leaves a replica behind:
/// here each kind of step and each replica goes through spells of being rare.
#[derive(Clone)]
struct Weather;

struct Spell {
    random: u64,
    /// Decides which kinds of step and which replicas are slow at present.
    slow: u64,
}

impl Spell {
    /// SplitMix64.
    fn draw(&mut self) -> u64 {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.random ^ self.random >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    fn weight(&self, system: &System, step: Step) -> u64 {
        let is_inquiring = || system.replicas.iter().any(|replica| replica.inquiry.is_some());
        let (kind, weight, replicas): (u8, u64, &[Id]) = match step {
            Step::Stand(id) if system.ids().any(|id| system[id].leads()) => (0, 3, &[id]),
            Step::Stand(id) => (0, 10, &[id]),
            Step::Skip(id) => (0, 3, &[id]),
            Step::RequestVote { from, to } => (1, 100, &[from, to]),
            Step::Lead(id) => (2, 100, &[id]),
            Step::Write(id) => (3, 15, &[id]),
            Step::Append { from, to, ack: false, .. } => (4, 5, &[from, to]),
            Step::Append { from, to, .. } => (5, 50, &[from, to]),
            Step::Sync(id) => (6, 50, &[id]),
            Step::Commit(id) => (7, 200, &[id]),
            Step::DeliverStray(id) => (8, 5, &[id]),
            Step::Ask { from, .. } => (9, 100, &[from]),
            Step::AskAfresh(id) => (10, 15, &[id]),
            Step::Change(id, Change::AddLearner) if system[id].membership().learners.len() > 0 => {
                (11, 5, &[id])
            }
            Step::Change(id, _) => (11, 100, &[id]),
            Step::Record => (12, 100, &[]),
            Step::Delete(_) => (13, 30, &[]),
            Step::Backup(_) => (14, 1, &[]),
            // The subtle failures need a crash in the middle of another replica's inquiry.
            Step::Restart { id, reboot: false, restore: false } if system[id].leads() && is_inquiring() => {
                (15, 60, &[])
            }
            Step::Restart { restore: false, .. } | Step::PowerCut => (15, 2, &[]),
            Step::Restart { restore: true, .. } => (16, 4, &[]),
            Step::Wipe(_) | Step::Mislay(_) => (17, 1, &[]),
            Step::Remove(_) => (18, 2, &[]),
            Step::HearOfRemoval(id) => (19, 20, &[id]),
            Step::Borrow { to, .. } => (20, 50, &[to]),
            Step::Witness(_) | Step::WitnessPart { .. } => (21, 10, &[]),
            Step::MoveAway(_) | Step::ComeHome(_) => (22, 4, &[]),
            Step::Note { by, presence: Presence::Excused, .. } => (23, 200, &[by]),
            Step::Note { by, .. } => (23, 20, &[by]),
            Step::FindEmpty { from, .. } => (9, 100, &[from]),
            Step::Reappear(_) => (17, 10, &[]),
        };
        let is_slow = |slot: u8| self.slow >> (2 * slot) & 3 == 0;
        let for_kind = if is_slow(8 + kind) { 1 } else { 16 };
        let for_replicas = if replicas.iter().any(|&id| is_slow(id)) { 1 } else { 64 };
        weight * for_kind * for_replicas
    }
}

impl Chooser<Search> for Weather {
    type State = Spell;

    fn new_state(&self, seed: u64) -> Spell {
        let mut spell = Spell { random: seed, slow: 0 };
        spell.slow = spell.draw();
        spell
    }

    fn choose_initial_state(&self, _: &mut Spell, _: &[State]) -> usize {
        0
    }

    fn choose_action(&self, spell: &mut Spell, state: &State, steps: &[Step]) -> usize {
        // Each step redraws one replica's or one kind's speed.
        let slot = 3 << (2 * (spell.draw() % 32));
        spell.slow = spell.slow & !slot | spell.draw() & slot;
        let mut total = 0;
        let running_totals: Vec<u64> = steps
            .iter()
            .map(|&step| {
                total += spell.weight(&state.system, step);
                total
            })
            .collect();
        let drawn = spell.draw() % total;
        running_totals.partition_point(|&sum| sum <= drawn)
    }
}
