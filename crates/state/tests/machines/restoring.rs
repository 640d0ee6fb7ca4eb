//! Every order of backups, losses and restores, over the real state machines. Each [`Flaw`] leaves one rule out of the
//! drivers, and must be caught.

use std::{
    fmt,
    hash::{Hash, Hasher},
};

use dap::{Bucket, Interval, JobId, Role, Time};
use serde::Serialize;
use splitsum_state::{
    Command, Format, ReadResets, Stamped,
    aggregates::ReadSums,
    control::{
        AddTask, Control, DateEra, Found, Generation, HearGeneration, HearTestimony, NoteBackup,
        ReadSnapshot, Recollection, Restore, TaskSettings, Timeline,
    },
    format::append,
    lane::{BucketOutcome, CreateJob, FinishJob, Lane, ReadOldest, Source},
    shard::{Accounts, Commit, Expiry, JobKey, Part, Shard},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{fixture::*, race::Ids};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A Helper releases any batch before its end.
    ReleasesEarly,
    /// It does so once its operator has asked for that, although an older backup may say otherwise.
    AllowsAfterBackup,
    /// Once restored, it does so for a task that its backup lacked, although another backup may hold that.
    IgnoresOtherBackups,
    /// Control goes on as if there were no backup.
    ForgetsBackups,
    /// A restored cluster works before its restore is dated.
    ServesUndated,
    /// The restore is dated by a clock that is behind.
    SlowClock,
    /// The time of the loss is the Leader's word.
    LostAtFromLeader,
    /// A task that is admitted after a restore has no start.
    NoStart,
    /// The lost cluster runs again.
    LostClusterReturns,
    /// A survivor keeps its sums.
    NoReset,
    /// A job counts by the resets that its group has made, and not by those that it began under.
    NoStamp,
    /// A job is taken although the two sides know of different generations.
    AnyGeneration,
    /// A Leader sends a job to the restored Helper before its lane has reset.
    SendsBeforeReset,
}

/// A state that is compared by its encoding.
#[derive(Clone, Serialize)]
struct Encoded<T>(T);

impl<T: Serialize> Hash for Encoded<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        append(self, Vec::new()).hash(hasher);
    }
}

impl<T: Serialize> PartialEq for Encoded<T> {
    fn eq(&self, other: &Self) -> bool {
        append(self, Vec::new()) == append(other, Vec::new())
    }
}

impl<T> fmt::Debug for Encoded<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a state")
    }
}

/// Applies a command at an index that is later than that of the last change.
fn order<C: Command>(control: &mut Control, command: &C) -> C::Reply {
    control.run_at(u64::from(metadata(control).version as u32) + 1, command)
}

/// A Helper whose Leader lies: it has every report, offers its task whenever the Helper lacks it, and asks for any bucket.
struct Releases(Option<Flaw>, TaskSettings);

/// The hour that the Leader is after. Two pass before it, and one after.
const WANTED: u64 = 2;
const RESTORES: u8 = 2;

#[derive(Clone, Serialize)]
struct Helper {
    hour: u64,
    control: Control,
    /// Each backup's snapshot. Any of them may be restored.
    backups: Vec<Vec<u8>>,
    has_asked_early: bool,
    lost_in: Option<u64>,
    last_lost_in: u64,
    restores: u8,
    /// How many results the Leader has had.
    results: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    HourEnds,
    Offer { collect_early: bool },
    Release(u64),
    BackUp { allow_early: bool },
    Lose,
    Restore { backup: usize, tells_time: bool },
    Date,
}

/// It is so late in the hour that reports of the next are taken.
fn time_in(hour: u64) -> Time {
    NOW.plus(hour * 3600 + 3400)
}

impl Releases {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn new_control() -> Control {
        let metadata = metadata(&control(Role::Helper, 1));
        let (member, hpke_key) =
            (metadata.members.values().next().unwrap().clone(), metadata.keys[0].secret.clone());
        let (identity, authority, mut new) = (metadata.identity, metadata.authority, Control::default());
        new.run(&Found { identity, admin_token: metadata.admin_tokens[0], authority, member, hpke_key });
        raise(&mut new, Format::LATEST);
        new
    }

    fn release(&self, helper: &mut Helper, hour: u64) -> Option<()> {
        let known = metadata(&helper.control);
        let (&task, record) = known.tasks.iter().next()?;
        let is_allowed = known.may_release_early(task)
            || self.has(Flaw::IgnoresOtherBackups)
                && record.starts_at.is_some()
                && known.backups.latest.is_none()
            || self.has(Flaw::ReleasesEarly)
            || self.has(Flaw::AllowsAfterBackup) && helper.has_asked_early;
        let has_started = record.starts_at <= Some(time_in(hour)) || self.has(Flaw::NoStart);
        let serves = !known.is_restore_undated() || self.has(Flaw::ServesUndated);
        (serves && has_started && (hour < helper.hour || is_allowed)).then_some(())?;
        let batch = Interval::of(Bucket(time_in(hour).0 / 3600));
        (!record.closed.any_collected(batch)).then_some(())?;
        let mut finish = finish(&aggregation(1), b"");
        (finish.task, finish.result.request.batch) = (task, batch);
        order(&mut helper.control, &finish).ok()?;
        helper.results += 1;
        Some(())
    }
}

impl Model for Releases {
    type State = Encoded<Helper>;
    type Action = Event;

    fn init_states(&self) -> Vec<Self::State> {
        let mut control = Self::new_control();
        order(&mut control, &splitsum_state::control::Advance { now: NOW });
        let first = Helper {
            hour: 0,
            control,
            backups: Vec::new(),
            has_asked_early: false,
            lost_in: None,
            last_lost_in: 0,
            restores: 0,
            results: 0,
        };
        vec![Encoded(first)]
    }

    fn actions(&self, Encoded(helper): &Self::State, events: &mut Vec<Event>) {
        events.extend((helper.hour <= WANTED).then_some(Event::HourEnds));
        if helper.lost_in.is_none() || self.has(Flaw::LostClusterReturns) {
            events.extend((WANTED <= helper.hour + 1).then_some(Event::Release(WANTED)));
        }
        if helper.lost_in.is_some() {
            let ways = |backup| [true, false].map(|tells_time| Event::Restore { backup, tells_time });
            return events.extend((0..helper.backups.len()).flat_map(ways));
        }
        if metadata(&helper.control).tasks.keys().next().is_none() {
            events.extend([true, false].map(|collect_early| Event::Offer { collect_early }));
        }
        events.extend((helper.restores > 0).then_some(Event::Date));
        if helper.backups.len() < 2 && helper.restores < RESTORES {
            events.extend([true, false].map(|allow_early| Event::BackUp { allow_early }));
        }
        // A last loss with nothing released can break no promise, so one backup is enough to follow it with.
        let matters = helper.restores == 0 || helper.results > 0 || helper.backups.len() == 1;
        events.extend(
            (matters && !helper.backups.is_empty() && helper.restores < RESTORES).then_some(Event::Lose),
        );
    }

    fn next_state(&self, before: &Self::State, event: Event) -> Option<Self::State> {
        let mut helper = before.0.clone();
        let (known, now) = (metadata(&helper.control), time_in(helper.hour));
        let control = &mut helper.control;
        match event {
            Event::HourEnds => helper.hour += 1,
            Event::Release(hour) => self.release(&mut helper, hour)?,
            Event::Lose => (helper.lost_in, helper.last_lost_in) = (Some(helper.hour), helper.hour),
            Event::Date => order(
                control,
                &DateEra {
                    era: known.era(),
                    now: if self.has(Flaw::SlowClock) { NOW } else { now },
                    cluster: [1; 8],
                },
            ),
            Event::Offer { collect_early } => {
                let task = order(control, &AddTask(TaskSettings { collect_early, ..self.1.clone() })).ok()?;
                let (partner, testimony) = (
                    metadata(control).tasks[&task].partner,
                    Recollection::default().testimony(&Timeline::default()),
                );
                order(control, &HearTestimony { partner, testimony, now });
            }
            Event::BackUp { allow_early } => {
                let allow_early = if allow_early { vec![*known.tasks.keys().next()?] } else { Vec::new() };
                if order(control, &NoteBackup::Begun { allow_early }).is_err() {
                    return self
                        .has(Flaw::AllowsAfterBackup)
                        .then_some(Encoded(Helper { has_asked_early: true, ..before.0.clone() }));
                }
                let (coverage, snapshot) = control.ask(&ReadSnapshot { now }).unwrap();
                order(control, &NoteBackup::Written(coverage)).unwrap();
                if self.has(Flaw::ForgetsBackups) {
                    order(control, &NoteBackup::Stopped).unwrap();
                }
                helper.backups.push(snapshot.into());
            }
            Event::Restore { backup, tells_time } => {
                let lost_at = helper.lost_in.take().filter(|_| tells_time).map(time_in);
                let lost_at = if self.has(Flaw::LostAtFromLeader) { Some(NOW) } else { lost_at };
                *control = Self::new_control();
                order(control, &Restore::Piece(helper.backups[backup].clone().into())).unwrap();
                order(control, &Restore::Adopt { lost_at }).unwrap();
                helper.restores += 1;
            }
        }
        Some(Encoded(helper))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, Encoded(helper): &Self::State| helper.results < 2),
            Property::sometimes(
                "the bucket of a loss is released after two restores",
                |_, Encoded(helper): &Self::State| {
                    let wanted = Interval::of(Bucket(time_in(WANTED).0 / 3600));
                    let has_result = |known: splitsum_state::control::ClusterMetadata| {
                        known.tasks.values().any(|it| it.closed.any_collected(wanted))
                    };
                    helper.restores == RESTORES
                        && helper.last_lost_in == WANTED
                        && has_result(metadata(&helper.control))
                        && !helper.backups.iter().any(|it| has_result(Control::metadata_in(it).unwrap()))
                },
            ),
        ]
    }
}

const SAFE: &str = "it is safe";

/// One job, which races the restore of the operator that does not survive. That one is only a generation and a sum.
struct Sums(Option<Flaw>, Role);

#[derive(Clone, Serialize)]
struct Survivor {
    control: Control,
    lane: Lane,
    shard: (Accounts, Ids),
    /// The partner's generation, and whether it has counted the job's report.
    partner: (u64, bool),
    /// For each answer that is on its way to the survivor's group: the generation that it is from, and the survivor's resets then.
    under_way: std::collections::BTreeSet<(u64, u8)>,
    is_finished: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    PartnerIsRestored,
    Hear(u64),
    GroupFollows,
    Exchange(u64),
    Add(u64, u8),
}

impl Survivor {
    fn known_generation(&self) -> u64 {
        metadata(&self.control).tasks[&TASK].handshake.restores.partners.map_or(0, |it| it.since.0)
    }

    fn with_shard<T>(&mut self, act: impl FnOnce(&mut Shard<Ids>) -> T) -> T {
        let mut shard =
            Shard { accounts: self.shard.0.clone(), ids: Ids::default(), jobs: self.shard.1.clone() };
        let outcome = act(&mut shard);
        self.shard = (shard.accounts, shard.jobs);
        outcome
    }

    fn follow(&mut self) {
        let close = decisions(&self.control);
        self.lane.run(&close);
        self.with_shard(|shard| shard.run(&close));
    }

    fn count(mut self) -> u64 {
        let query = ReadSums { task: TASK, interval: BATCH };
        [self.lane.ask(&query), self.with_shard(|shard| shard.ask(&query))]
            .map(|it| it.unwrap().aggregation.count)
            .iter()
            .sum()
    }
}

impl Model for Sums {
    type State = Encoded<Survivor>;
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        let (lane, shard, partner, under_way) = Default::default();
        let mut first =
            Survivor { control: control(self.1, 1), lane, shard, partner, under_way, is_finished: false };
        raise(&mut first.control, Format::LATEST);
        first.follow();
        first.lane.run(&one_report()).unwrap();
        let Some(Source::Run(task, stretch)) = first.lane.ask(&ReadOldest) else { panic!("a report waits") };
        first.lane.run(&CreateJob {
            id: JobId([0; 16]),
            task,
            stretches: vec![stretch],
            lost: Vec::new(),
            encoding: 1,
        });
        vec![Encoded(first)]
    }

    fn actions(&self, Encoded(it): &Self::State, steps: &mut Vec<Step>) {
        steps.extend((it.partner.0 < RESTORES.into()).then_some(Step::PartnerIsRestored));
        steps.extend((1..=it.partner.0).map(Step::Hear).chain((0..=it.partner.0).map(Step::Exchange)));
        steps.extend(it.under_way.iter().map(|&(generation, resets)| Step::Add(generation, resets)));
        steps.push(Step::GroupFollows);
    }

    fn next_state(&self, before: &Self::State, step: Step) -> Option<Self::State> {
        let mut it = before.0.clone();
        let resets_now = metadata(&it.control).tasks[&TASK].closed.resets();
        match step {
            Step::PartnerIsRestored => it.partner = (it.partner.0 + 1, false),
            Step::Hear(since) => {
                let generation = Some(Generation { cluster: [1; 8], since: Time(since) });
                it.control.run(&HearGeneration { task: TASK, generation, lost_before: None });
            }
            Step::GroupFollows if self.0 == Some(Flaw::NoReset) => {}
            Step::GroupFollows => it.follow(),
            Step::Exchange(generation) => {
                (generation == it.known_generation() || self.0 == Some(Flaw::AnyGeneration)).then_some(())?;
                let has_followed = self.1 == Role::Helper || it.lane.ask(&ReadResets(TASK)) == resets_now;
                (!it.is_finished && (has_followed || self.0 == Some(Flaw::SendsBeforeReset))).then_some(())?;
                it.partner.1 |= self.1 == Role::Leader && generation == it.partner.0;
                it.under_way.insert((generation, resets_now));
            }
            Step::Add(generation, resets) => {
                it.under_way.remove(&(generation, resets));
                let (resets, aggregation) =
                    (if self.0 == Some(Flaw::NoStamp) { resets_now } else { resets }, aggregation(1));
                if self.1 == Role::Leader {
                    let buckets = [(BUCKET, BucketOutcome { aggregation, rejected: Vec::new() })].into();
                    let command = FinishJob { id: JobId([0; 16]), buckets, retry: None, answered: true };
                    it.is_finished |= it.lane.run(&Stamped { resets, command });
                } else if !it.is_finished {
                    let (key, parts) = (
                        JobKey { id: 0, body: 0 },
                        vec![Part { bucket: BUCKET, positions: vec![0], aggregation }],
                    );
                    let command = Commit {
                        key,
                        task: TASK,
                        expiry: Expiry::at(time_in(9)),
                        rejected: [].into(),
                        parts,
                    };
                    it.is_finished = it.with_shard(|shard| shard.run(&Stamped { resets, command })).is_some();
                    it.partner.1 |= it.is_finished && generation == it.partner.0;
                }
            }
        }
        Some(Encoded(it))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |model: &Self, state: &Self::State| {
                let Encoded(it) = model.next_state(state, Step::GroupFollows).unwrap();
                !it.is_finished
                    || it.known_generation() < it.partner.0
                    || u64::from(it.partner.1) == it.count()
            }),
            Property::sometimes("the report counts after two restores", |_, Encoded(it): &Self::State| {
                it.partner == (RESTORES.into(), true) && it.clone().count() == 1
            }),
        ]
    }
}

#[test]
fn whatever_the_leader_does_a_restored_helper_releases_no_bucket_twice() {
    let checker = releases(None).checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn releases(flaw: Option<Flaw>) -> Releases {
    Releases(flaw, metadata(&control(Role::Helper, 1)).tasks[&TASK].settings.clone())
}

#[test]
fn however_a_job_races_a_restore_it_counts_on_both_sides_or_on_neither() {
    for survivor in [Role::Leader, Role::Helper] {
        Sums(None, survivor).checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn each_flaw_of_a_restore_is_caught() {
    use Flaw::*;
    let first_failure = || HasDiscoveries::AnyOf([SAFE].into());
    for flaw in [
        ReleasesEarly,
        AllowsAfterBackup,
        IgnoresOtherBackups,
        ForgetsBackups,
        ServesUndated,
        SlowClock,
        LostAtFromLeader,
        NoStart,
        LostClusterReturns,
    ] {
        let checker = releases(Some(flaw)).checker().threads(4).finish_when(first_failure());
        assert!(checker.spawn_bfs().join().discovery(SAFE).is_some(), "{flaw:?} goes unnoticed");
    }
    for flaw in [NoReset, NoStamp, AnyGeneration, SendsBeforeReset] {
        for survivor in [Role::Leader].into_iter().chain((flaw != SendsBeforeReset).then_some(Role::Helper)) {
            let checker = Sums(Some(flaw), survivor).checker().finish_when(first_failure());
            assert!(
                checker.spawn_bfs().join().discovery(SAFE).is_some(),
                "{flaw:?} goes unnoticed at the {survivor}"
            );
        }
    }
}
