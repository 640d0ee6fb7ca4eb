//! A seeded model of operators who move tasks and keys to this cluster, through nodes whose caches are stale.
//!
//! Each run issues commands that add, import, start, repair, end and withdraw tasks and import keys. They reach the
//! real [`Control`] late and in any order, while nodes take reports by their caches. After every step the run looks for
//! a [`Flaw`]. The same runs under the rules of format 3 must find each kind, which shows that the checks can fail.

use std::collections::{BTreeMap, BTreeSet};

use dap::{Bucket, Interval, Role, Secret, TaskId, Time};
use rand::{Rng, SeedableRng, rngs::StdRng};
use splitsum_state::{BucketState, Capability, Format, TaskKey, control::*};

use crate::fixture::*;

const HOUR: u64 = 3600;
const SEEDS: u64 = 600;
const STEPS: usize = 150;
/// The other server's key, to which clients go on encrypting.
const MOVED_KEY: u8 = 77;
const TASKS: [TaskId; 2] = [TaskId([1; 32]), TaskId([2; 32])];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Flaw {
    /// A report that the other server could have released can be released here, by a task that has no start.
    ReleasedWithoutStart,
    /// Likewise, by a task whose start is too early.
    ReleasedSinceStart,
    /// Likewise, although it is from before the task's start.
    ReleasedBeforeStart,
    /// An acknowledged report can no longer count, and no operator has typed an option that says so.
    Lost,
    /// A command that was to give a task a start has succeeded, and it has none.
    StartNotGiven,
    /// The operator has said that a task never ran elsewhere, and it still refuses earlier reports.
    StartNotLifted,
    /// A bucket that was collected takes reports again.
    Reopened,
}

/// Whose rules the nodes and control follow.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rules {
    /// Release 0.3.0's: the version stays at 3, and the node that takes a call guards it by its cache.
    Released,
    /// Today's. The version is raised at some step, and from then on the nodes guard nothing.
    Current,
}

/// What an operator asks for.
#[derive(Clone, Copy, Debug)]
enum Call {
    Accept,
    /// The time is a file's, and the flag is typed.
    Import(Start),
    /// Both are typed.
    Start(Time, bool),
    NeverRanElsewhere,
    ImportKey,
    /// A repair of the ages makes a Helper's task start afresh.
    Repair {
        ages: bool,
    },
    End,
    Withdraw,
}

/// A call that a node has taken, and whose command has yet to reach control.
struct InFlight {
    call: Call,
    id: TaskId,
    cache: ClusterMetadata,
    now: Time,
}

/// A report that the Leader has acknowledged, or the Helper has accepted.
struct Taken {
    id: TaskId,
    bucket: Bucket,
    is_under_moved_key: bool,
}

struct Run {
    rules: Rules,
    random: StdRng,
    control: Control,
    template: TaskSettings,
    caches: [ClusterMetadata; 3],
    now: Time,
    in_flight: Vec<InFlight>,
    taken: Vec<Taken>,
    collected: Vec<(TaskId, Bucket)>,
    /// Until when the other server may have released each task, by the manual and by what the operator has typed.
    released_until: BTreeMap<TaskId, Time>,
    /// Before when the operator has agreed to lose each task's reports.
    given_up_before: BTreeMap<TaskId, Time>,
    flaws: BTreeSet<Flaw>,
    /// How many reports under the moved key were released rightly.
    released: usize,
}

fn find(metadata: &ClusterMetadata, id: TaskId) -> Option<(TaskKey, &TaskRecord)> {
    metadata
        .tasks
        .iter()
        .find(|(_, record)| record.settings.task.id == id)
        .map(|(&key, record)| (key, record))
}

fn has_moved_key(metadata: &ClusterMetadata) -> bool {
    metadata.keys.iter().any(|key| key.id == MOVED_KEY)
}

fn precedes_start(record: &TaskRecord, bucket: Bucket) -> bool {
    Some(Time(bucket.0 * HOUR)) < record.starts_at
}

fn round_up(time: Time) -> Time {
    Time(time.0.next_multiple_of(HOUR))
}

/// Asks control to store a result of `bucket`, and says whether it has.
fn release(control: &mut Control, task: TaskKey, bucket: Bucket) -> bool {
    let mut finish = Finish { task, ..finish(&aggregation(1), b"share") };
    let request = &mut finish.result.request;
    (request.query, request.batch, request.count) = (Interval::of(bucket), Interval::of(bucket), 10);
    control.run(&finish).is_ok()
}

impl Run {
    fn new(rules: Rules, seed: u64) -> Self {
        let role = if seed.is_multiple_of(2) { Role::Leader } else { Role::Helper };
        let mut control = control(role, 1);
        raise(&mut control, Format::V3);
        // The fixture's own task would hold up every import of a key.
        control.run(&WithdrawTask { task: TASK, now: NOW }).unwrap();
        let metadata = metadata(&control);
        Self {
            rules,
            random: StdRng::seed_from_u64(seed),
            template: metadata.tasks[&TASK].settings.clone(),
            caches: [(); 3].map(|()| metadata.clone()),
            control,
            now: NOW,
            in_flight: Vec::new(),
            taken: Vec::new(),
            collected: Vec::new(),
            released_until: BTreeMap::new(),
            given_up_before: BTreeMap::new(),
            flaws: BTreeSet::new(),
            released: 0,
        }
    }

    fn step(&mut self) {
        let (node, id) = (self.random.random_range(0..3), TASKS[self.random.random_range(0..TASKS.len())]);
        match self.random.random_range(0..100) {
            0..20 => {
                let call = self.any_call();
                self.in_flight.push(InFlight { call, id, cache: self.caches[node].clone(), now: self.now });
            }
            20..42 if !self.in_flight.is_empty() => {
                let at = self.random.random_range(0..self.in_flight.len());
                let sent = self.in_flight.swap_remove(at);
                self.deliver(sent);
            }
            42..54 => self.caches[node] = metadata(&self.control),
            54..64 => self.now = self.now.plus(self.random.random_range(0..HOUR)),
            64..67 => self.control.run(&Advance { now: self.now }),
            67..75 if self.rules == Rules::Current => raise(&mut self.control, Format::LATEST),
            75..78 => self.collect(),
            _ => self.take_report(node, id),
        }
        self.check();
    }

    fn any_call(&mut self) -> Call {
        let time = self.now.minus(4 * HOUR).plus(self.random.random_range(0..8 * HOUR));
        let may_expire = self.random.random_bool(0.2);
        match self.random.random_range(0..40) {
            0..6 => Call::Accept,
            6..10 => Call::Import(Start { at: None, may_expire }),
            10..23 => Call::Import(Start { at: Some(time), may_expire }),
            23..25 => Call::Start(time, may_expire),
            25 => Call::NeverRanElsewhere,
            26..35 => Call::ImportKey,
            35..38 => Call::Repair { ages: self.random.random() },
            38 => Call::End,
            _ => Call::Withdraw,
        }
    }

    /// Applies the command that the node made of a call, and notes what the operator may conclude from its success.
    fn deliver(&mut self, sent: InFlight) {
        if self.propose(&sent) != Some(true) {
            return;
        }
        let InFlight { call, id, now, .. } = sent;
        let metadata = metadata(&self.control);
        let Some((_, record)) = find(&metadata, id).filter(|_| !matches!(call, Call::ImportKey)) else {
            return;
        };
        let start = record.starts_at.unwrap_or_default();
        let released_until = self.released_until.entry(id).or_insert(round_up(now.plus(1)));
        let given_up_before = self.given_up_before.entry(id).or_default();
        match call {
            Call::Import(Start { at, may_expire }) => {
                // The other server may run until the start that the file names.
                *released_until = at
                    .filter(|&at| round_up(at) == start)
                    .map_or(*released_until, |_| start.max(*released_until));
                if may_expire {
                    *given_up_before = start.max(*given_up_before);
                    self.flaws.extend((start == Time(0)).then_some(Flaw::StartNotGiven));
                }
            }
            Call::Start(at, may_expire) => {
                *released_until = round_up(at);
                if may_expire {
                    *given_up_before = round_up(at).max(*given_up_before);
                }
            }
            Call::NeverRanElsewhere => {
                *released_until = Time(0);
                self.flaws.extend((start > Time(0)).then_some(Flaw::StartNotLifted));
            }
            Call::Withdraw => *given_up_before = Time(u64::MAX),
            Call::Accept | Call::ImportKey | Call::Repair { .. } | Call::End => {}
        }
    }

    /// Whether control took the command, if the node sent one.
    fn propose(&mut self, &InFlight { call, id, ref cache, now }: &InFlight) -> Option<bool> {
        let known = find(cache, id);
        let mut settings = known.map_or(&self.template, |(_, record)| &record.settings).clone();
        (settings.task.id, settings.task.name) = (id, id.to_string());
        let is_raised = cache.format.has(Capability::ImportGuards);
        let (is_released, control) = (self.rules == Rules::Released, &mut self.control);
        let outcome = match call {
            Call::Accept if is_released && has_moved_key(cache) => {
                control.run(&ImportTask { settings, start: Start::default(), now })
            }
            Call::Accept => control.run(&AddTask(settings)).map(drop),
            Call::NeverRanElsewhere if is_released => control.run(&AddTask(settings)).map(drop),
            Call::Import(start) if is_released || is_raised || (start.at.is_none() && !start.may_expire) => {
                control.run(&ImportTask { settings, start, now })
            }
            Call::Start(at, may_expire) if is_raised => {
                control.run(&StartTask { settings, at, may_expire, now })
            }
            Call::NeverRanElsewhere if is_raised => control.run(&StartTask {
                settings,
                at: StartTask::NEVER_RAN_ELSEWHERE,
                may_expire: false,
                now,
            }),
            Call::ImportKey if is_raised || (is_released && cache.tasks_without_start().next().is_none()) => {
                control.run(&ImportKey { id: MOVED_KEY, secret: Secret::new([7; 32]), replace: false, now })
            }
            Call::Import(_) | Call::Start(..) | Call::NeverRanElsewhere | Call::ImportKey => return None,
            Call::Repair { ages } => {
                settings.task.min_batch_size = 2;
                settings.expire_after_secs += u64::from(ages);
                control.run(&RepairTask(settings))
            }
            Call::End => control.run(&EndTask { task: known?.0, at: now }),
            Call::Withdraw => control.run(&WithdrawTask { task: known?.0, now }),
        };
        Some(outcome.is_ok())
    }

    /// Offers a node a report, which it judges by its cache.
    fn take_report(&mut self, node: usize, id: TaskId) {
        let bucket = Bucket(self.now.0 / HOUR - self.random.random_range(0..4));
        let cache = &self.caches[node];
        let Some((task, record)) = find(cache, id) else { return };
        let is_under_moved_key = has_moved_key(cache);
        // Lanes and shards keep their own record of which buckets are closed.
        let is_open = find(&metadata(&self.control), id).is_some_and(|(_, now)| now.closed.is_open(bucket));
        if !is_open || precedes_start(record, bucket) || record.ends_at.is_some() {
            return;
        }
        // A Leader acknowledges first, and fixes the task when it makes a job.
        let is_fixed = record.standing.phase == Phase::Fixed;
        let fix = FixTask { task, repairs: record.standing.repairs };
        if cache.identity.role == Role::Leader || is_fixed || self.control.run(&fix) {
            self.taken.push(Taken { id, bucket, is_under_moved_key });
        }
    }

    /// Collects the bucket of the oldest report.
    fn collect(&mut self) {
        let Some(&Taken { id, bucket, .. }) = self.taken.first() else { return };
        let metadata = metadata(&self.control);
        let (task, record) = find(&metadata, id).unwrap();
        if self.control.run(&FixTask { task, repairs: record.standing.repairs })
            && release(&mut self.control, task, bucket)
        {
            self.collected.push((id, bucket));
            let batch = self.taken.extract_if(.., |it| (it.id, it.bucket) == (id, bucket));
            self.released += batch.filter(|it| it.is_under_moved_key).count();
        }
    }

    fn check(&mut self) {
        let metadata = metadata(&self.control);
        for &Taken { id, bucket, is_under_moved_key } in &self.taken {
            let (task, record) = find(&metadata, id).unwrap();
            let time = Time(bucket.0 * HOUR);
            let is_withdrawn = record.standing.phase == Phase::Withdrawn;
            if is_under_moved_key
                && time < self.released_until[&id]
                && !is_withdrawn
                && release(&mut self.control.clone(), task, bucket)
            {
                self.flaws.insert(match record.starts_at {
                    None => Flaw::ReleasedWithoutStart,
                    Some(start) if time < start => Flaw::ReleasedBeforeStart,
                    Some(_) => Flaw::ReleasedSinceStart,
                });
            }
            let is_lost = is_withdrawn || !record.closed.is_open(bucket) || precedes_start(record, bucket);
            if is_lost && time >= self.given_up_before[&id] {
                self.flaws.insert(Flaw::Lost);
            }
        }
        for &(id, bucket) in &self.collected {
            if find(&metadata, id).unwrap().1.closed.state(bucket) != BucketState::Collected {
                self.flaws.insert(Flaw::Reopened);
            }
        }
    }
}

fn runs(rules: Rules) -> impl Iterator<Item = (u64, Run)> {
    (0..SEEDS).map(move |seed| {
        let mut run = Run::new(rules, seed);
        (0..STEPS).for_each(|_| run.step());
        (seed, run)
    })
}

#[test]
fn in_no_order_is_a_report_released_twice_or_lost_unless_an_operator_has_typed_the_option() {
    let mut released = 0;
    for (seed, run) in runs(Rules::Current) {
        assert!(run.flaws.is_empty(), "seed {seed}: {:?}", run.flaws);
        released += run.released;
    }
    assert!(
        released > 100,
        "only {released} reports under the moved key were released, so the runs show little"
    );
}

#[test]
fn the_same_runs_catch_the_rules_of_the_last_release() {
    let mut found = BTreeMap::<Flaw, u64>::new();
    for flaw in runs(Rules::Released).flat_map(|(_, run)| run.flaws) {
        *found.entry(flaw).or_default() += 1;
    }
    eprintln!("of {SEEDS} runs: {found:?}");
    let expected = [
        Flaw::ReleasedWithoutStart,
        Flaw::ReleasedSinceStart,
        Flaw::ReleasedBeforeStart,
        Flaw::Lost,
        Flaw::StartNotGiven,
        Flaw::StartNotLifted,
    ];
    assert_eq!(Vec::from_iter(found.into_keys()), expected);
}
