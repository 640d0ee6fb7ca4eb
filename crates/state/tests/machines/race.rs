//! Every order in which jobs can race one collection, over the real state machines.
//!
//! The model's drivers take the steps that a node's do, one entry or read at a time. Two reports
//! arrive as three copies, in two lanes, one of which starts to serve at any moment. Jobs are resent
//! and finished again at any time. Each [`Flaw`] leaves one rule out of the drivers, and must be caught.

use std::{
    collections::BTreeMap,
    fmt,
    hash::{Hash, Hasher},
    io,
};

use crypto::BatchAggregation;
use dap::{JobId, Reason, Role, Time};
use replay::Record;
use serde::Serialize;
use splitsum_state::{
    BucketState,
    aggregates::{ReadSums, Sums},
    control::{Batch, Control, CreateCollectionJob, ReadBatch, Seal},
    lane::{BucketOutcome, CreateJob, FinishJob, Lane, ReadWork},
    shard::{Accounts, Claim, Claimed, Claims, Commit, Decided, Expiry, JobKey, Part, Shard},
};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::fixture::*;

/// Each copy's report and lane.
const COPIES: [(u8, usize); 3] = [(0b01, 0), (0b01, 1), (0b10, 1)];
const SUMS: ReadSums = ReadSums { task: TASK, interval: BATCH };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// Success is sent whatever applying the entry found.
    BlindSuccess,
    /// A lane with no report of the batch is not asked to apply the seal.
    EmptyLaneSkipped,
    /// Sums are read while reports are pending.
    NoDrain,
    /// A new lane starts from metadata that is older than its own creation.
    LaneStartsFromOldView,
    /// A resent job looks like a new one to the Helper.
    ResendDiffers,
    /// Every copy claims its ID as the same owner, on both sides.
    SharedOwner,
}

#[derive(Clone, Default, Serialize)]
pub struct Ids(BTreeMap<u128, u64>);

impl replay::Store for Ids {
    fn insert(&mut self, records: &[Record]) -> io::Result<Vec<Option<u64>>> {
        let claim = |record: &Record| {
            let first = self.0.get(&record.key).copied();
            self.0.entry(record.key).or_insert(record.value);
            first
        };
        Ok(records.iter().map(claim).collect())
    }

    fn get(&self, key: u128) -> io::Result<Option<u64>> {
        Ok(self.0.get(&key).copied())
    }

    /// Nothing expires in this model.
    fn forget_through(&mut self, _: replay::Minute) {}

    /// All of its IDs are one cohort.
    fn forget(&mut self, _: &[std::ops::Range<replay::Minute>]) {
        self.0.clear();
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
enum Copy {
    Unsent,
    /// At this index of its lane.
    Stored(u64),
    Fixed,
    /// Whether the Helper's latest answer accepted it, and whether that was to a resend.
    Answered(bool, bool),
    Done,
}

#[derive(Clone, Serialize)]
enum Collection {
    Waiting,
    /// The lanes that have yet to be read, and the sum of the others.
    Reading(Vec<usize>, BatchAggregation),
    /// The Helper has checked the Leader's count and checksum.
    Checked(BatchAggregation),
    Mismatch,
    Released(BatchAggregation),
}

#[derive(Clone)]
struct World {
    controls: [Control; 2],
    shards: [Shard<Ids>; 2],
    lanes: [Lane; 2],
    copies: [Copy; 3],
    acknowledged: u8,
    collection: Collection,
}

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let shards = self.shards.each_ref().map(|shard| (&shard.accounts, &shard.ids, &shard.jobs));
        let all = (&self.controls, shards, &self.lanes, self.copies, self.acknowledged, &self.collection);
        splitsum_state::format::append(&all, Vec::new()).hash(hasher);
    }
}

impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        let digest = |world: &Self| {
            let mut hasher = std::hash::DefaultHasher::new();
            world.hash(&mut hasher);
            hasher.finish()
        };
        digest(self) == digest(other)
    }
}

impl fmt::Debug for World {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}, acknowledged {:02b}", self.copies, self.acknowledged)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Advance(usize),
    Resend(usize),
    SecondLaneServes,
    LaneFollows(usize),
    Collect,
}

struct Race {
    flaw: Option<Flaw>,
    first_metadata: Control,
}

impl Race {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn claim(&self, shard: &mut Shard<Ids>, report: u8, owner: u64) -> Claimed {
        let owner = if self.has(Flaw::SharedOwner) { 0 } else { owner };
        shard.run(&Claims::from_iter([(
            TASK,
            BUCKET,
            Claim { key: report.into(), owner, expiry: Expiry::at(Time(u64::MAX)) },
        )]))[0]
    }

    fn advance(&self, world: &mut World, copy: usize) -> Option<Copy> {
        let ((report, lane), id) = (COPIES[copy], JobId([copy as u8; 16]));
        Some(match world.copies[copy] {
            Copy::Unsent => {
                let index = 1 + world.copies.iter().filter(|other| **other != Copy::Unsent).count() as u64;
                let is_open = world.lanes[lane].run_at(index, &one_report()).ok()? == [BucketState::Open];
                world.acknowledged |= if is_open || self.has(Flaw::BlindSuccess) { report } else { 0 };
                if is_open { Copy::Stored(index) } else { Copy::Done }
            }
            Copy::Stored(index) => {
                let work = world.lanes[lane]
                    .ask(&ReadWork { now: NOW, runs_per_task: 9, asked: Default::default() })
                    .remove(&TASK)?;
                let listed = work.ready.into_iter().flat_map(|ready| ready.stretches);
                let stretches = listed.filter(|stretch| stretch.run.first == index).collect();
                let claimed = self.claim(&mut world.shards[0], report, copy as u64);
                let lost = Vec::from_iter((claimed != Claimed::Won).then_some((0, BUCKET, claimed)));
                let job = world.lanes[lane].run(&CreateJob { id, task: TASK, stretches, lost, encoding: 1 });
                job.map_or(Copy::Done, |_| Copy::Fixed)
            }
            Copy::Fixed => Copy::Answered(self.help(world, copy, false), false),
            answered @ Copy::Answered(accepted, _) => {
                let (aggregation, rejected) = if accepted {
                    (aggregation(report), vec![])
                } else {
                    (BatchAggregation::default(), vec![Reason::ReportReplayed])
                };
                let buckets = [(BUCKET, BucketOutcome { aggregation, rejected })].into();
                world.lanes[lane].run(&FinishJob { id, buckets, retry: None, answered: true });
                answered
            }
            Copy::Done => return None,
        })
    }

    /// The Helper's side of one send. Returns whether it accepts the report.
    fn help(&self, world: &mut World, copy: usize, is_resend: bool) -> bool {
        let name = 2 * copy as u64 + u64::from(is_resend && self.has(Flaw::ResendDiffers));
        let (report, key) = (COPIES[copy].0, JobKey { id: name.into(), body: name });
        let (aggregation, rejected) = match self.claim(&mut world.shards[1], report, key.body) {
            Claimed::Won => (aggregation(report), [].into()),
            _ => (BatchAggregation::default(), [(0, Reason::ReportReplayed)].into()),
        };
        let (parts, expiry) =
            (vec![Part { bucket: BUCKET, positions: vec![0], aggregation }], Expiry::at(Time(u64::MAX)));
        world.shards[1]
            .run(&Commit { key, task: TASK, expiry, rejected, parts })
            .map(|committed| committed.decided)
            == Some(Decided::Rejected(vec![]))
    }

    fn collect(&self, world: &mut World) -> Option<Collection> {
        let [leader, helper] = &mut world.controls;
        Some(match world.collection.clone() {
            Collection::Waiting => {
                let aggregated =
                    world.lanes.iter().flat_map(|lane| lane.ask(&SUMS)).map(|it| it.aggregation.count).sum();
                leader.run(&Seal { task: TASK, interval: BATCH, aggregated, now: NOW });
                let Ok(Some(Batch::Sealed { lanes, .. })) =
                    leader.ask(&ReadBatch { task: TASK, interval: BATCH })
                else {
                    return None;
                };
                Collection::Reading((0..lanes.len()).collect(), BatchAggregation::default())
            }
            Collection::Reading(mut lanes, mut total) => match lanes.pop() {
                Some(lane) => {
                    let Sums { aggregation, may_change, .. } = world.lanes[lane].ask(&SUMS).ok()?;
                    let is_empty = world.lanes[lane].oldest_needed().is_none() && aggregation.count == 0;
                    if !(is_empty && self.has(Flaw::EmptyLaneSkipped)) {
                        let is_sealed = self.is_sealed(&world.lanes[lane]);
                        (!may_change || (is_sealed && self.has(Flaw::NoDrain))).then_some(())?;
                    }
                    total.add(&aggregation);
                    Collection::Reading(lanes, total)
                }
                None if world.shards[1].ask(&SUMS).ok()?.aggregation == total => Collection::Checked(total),
                None => Collection::Mismatch,
            },
            Collection::Checked(total) => {
                helper.run(&finish(&total, b"")).ok()?;
                world.shards[1].run(&decisions(helper));
                leader.run(&finish(&total, b"")).ok()?;
                Collection::Released(total)
            }
            Collection::Mismatch | Collection::Released(_) => return None,
        })
    }

    fn is_sealed(&self, lane: &Lane) -> bool {
        lane.clone().run_at(9, &one_report()) == Ok(vec![BucketState::Sealed])
    }
}

impl Model for Race {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let shard = || Shard { accounts: Accounts::default(), ids: Ids::default(), jobs: Ids::default() };
        vec![World {
            controls: [self.first_metadata.clone(), control(Role::Helper, 1)],
            shards: [shard(), shard()],
            lanes: Default::default(),
            copies: [Copy::Unsent; 3],
            acknowledged: 0,
            collection: Collection::Waiting,
        }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend((0..COPIES.len()).flat_map(|copy| [Step::Advance(copy), Step::Resend(copy)]));
        steps.extend([Step::SecondLaneServes, Step::LaneFollows(0), Step::LaneFollows(1), Step::Collect]);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Advance(copy) => world.copies[copy] = self.advance(&mut world, copy)?,
            Step::Resend(copy) => {
                matches!(world.copies[copy], Copy::Answered(_, false)).then_some(())?;
                world.copies[copy] = Copy::Answered(self.help(&mut world, copy, true), true);
            }
            Step::SecondLaneServes => let_lane_serve(&mut world.controls[0], 1),
            Step::LaneFollows(lane) => {
                let control = &world.controls[0];
                metadata(control).placement.serves(lane_id(control, lane)).then_some(())?;
                let is_first = world.lanes[lane].clone().run_at(9, &one_report()).is_err();
                let is_old = is_first && self.has(Flaw::LaneStartsFromOldView);
                world.lanes[lane].run(&decisions(if is_old { &self.first_metadata } else { control }));
            }
            Step::Collect => world.collection = self.collect(&mut world)?,
        }
        // A step that changes nothing would hide a world in which the collection is stuck.
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn result(world: &World) -> Option<(u64, u8)> {
            let Collection::Released(aggregation) = &world.collection else { return None };
            Some((aggregation.count, aggregation.checksum[0]))
        }
        vec![
            Property::always("the result holds each acknowledged report once", |_, world: &World| {
                result(world)
                    .is_none_or(|it| it == (world.acknowledged.count_ones().into(), world.acknowledged))
            }),
            Property::always("the operators agree", |_, world: &World| {
                !matches!(world.collection, Collection::Mismatch)
            }),
            Property::eventually("there is a result", |_, world| result(world).is_some()),
            Property::sometimes("both reports count", |_, world| result(world) == Some((2, 0b11))),
            Property::sometimes("the second report is too late", |_, world: &World| {
                result(world) == Some((1, 0b01)) && world.copies[2] == Copy::Done
            }),
        ]
    }
}

fn race(flaw: Option<Flaw>) -> Race {
    let mut first_metadata = control(Role::Leader, 1);
    let_lane_serve(&mut first_metadata, 0);
    first_metadata.run(&CreateCollectionJob { task: TASK, job: JobId([0; 16]), interval: BATCH }).unwrap();
    Race { flaw, first_metadata }
}

#[test]
fn however_jobs_race_a_collection_the_result_is_exact() {
    let checker = race(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_flaw_is_caught() {
    const LOST_OR_DOUBLE: &str = "the result holds each acknowledged report once";
    for (flaw, broken) in [
        (Flaw::BlindSuccess, LOST_OR_DOUBLE),
        (Flaw::EmptyLaneSkipped, LOST_OR_DOUBLE),
        (Flaw::NoDrain, LOST_OR_DOUBLE),
        (Flaw::LaneStartsFromOldView, LOST_OR_DOUBLE),
        (Flaw::ResendDiffers, "the operators agree"),
        (Flaw::SharedOwner, LOST_OR_DOUBLE),
    ] {
        let checker = race(Some(flaw)).checker().finish_when(HasDiscoveries::AnyOf([broken].into()));
        assert!(checker.spawn_dfs().join().discovery(broken).is_some(), "{flaw:?} goes unnoticed");
    }
}
