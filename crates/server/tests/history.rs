//! Each kind of group keeps its history in files, and answers just as if that were in memory.

extern crate state as splitsum_state;

#[allow(dead_code)]
#[path = "../../state/tests/machines/fixture.rs"]
mod fixture;

use std::{collections::BTreeMap, fs, io, ops::Range, path::PathBuf, rc::Rc};

use crypto::BatchAggregation;
use dap::{Bucket, Field, Interval, JobId, Reason, Role};
use fixture::*;
use multiraft::{Entry, GroupId, Machine, Machines as _};
use splitsum_server::env::Machines;
use state::{
    Format, GroupKind, Request, Step, Switch,
    aggregates::*,
    control::*,
    lane::{BucketOutcome, CreateJob, FinishJob, Lane, QueueKey, Run, Stamp, Stretch},
    refusals::*,
    shard::{Commit, Expiry, JobKey, Part, Shard},
    usage::*,
};
use tempfile::{TempDir, tempdir};

const ALL: Interval = Interval { start: Bucket(0), end: Bucket(u64::MAX) };

/// A checkpoint, with how many entries it holds.
struct Saved {
    state: Vec<u8>,
    files: TempDir,
    entries: usize,
}

impl Saved {
    fn paths(&self, extension: &str) -> Vec<PathBuf> {
        let all = fs::read_dir(self.files.path()).unwrap().map(|file| file.unwrap().path());
        let mut paths = Vec::from_iter(all.filter(|path| path.extension().is_some_and(|it| it == extension)));
        paths.sort();
        paths
    }

    fn history_bytes(&self) -> u64 {
        self.paths("history").iter().map(|path| path.metadata().unwrap().len()).sum()
    }
}

/// The real machine with its log, beside one that keeps everything in memory.
struct Pair {
    group: GroupId,
    machine: Box<dyn Machine>,
    plain: Box<dyn state::Machine>,
    log: Vec<Entry>,
    saved: Option<Rc<Saved>>,
    work: TempDir,
}

impl Pair {
    fn new(kind: GroupKind, plain: Box<dyn state::Machine>, state: Option<Vec<u8>>) -> Self {
        let group = GroupId((0..).find(|&id| state::GroupId(id).kind() == kind).unwrap());
        let work = tempdir().unwrap();
        let saved = state.map(|state| Rc::new(Saved { state, files: tempdir().unwrap(), entries: 0 }));
        let machine = Machines.open(group, work.path(), None).unwrap();
        let mut pair = Self { group, machine, plain, log: Vec::new(), saved, work };
        pair.restart().unwrap();
        pair
    }

    fn control(format: Format) -> Self {
        let mut plain = control(Role::Helper, 1);
        raise(&mut plain, format);
        let state = state::save(&plain);
        Self::new(GroupKind::Control, Box::new(plain), Some(state))
    }

    /// Loses all but the last checkpoint and the log.
    fn restart(&mut self) -> io::Result<()> {
        self.work = tempdir()?;
        let from = self.saved.as_ref().map(|it| (&it.state[..], it.files.path()));
        self.machine = Machines.open(self.group, self.work.path(), from)?;
        let unsaved = (1..).zip(&self.log).skip(self.saved.as_ref().map_or(0, |it| it.entries));
        unsaved.into_iter().try_for_each(|(index, entry)| self.machine.apply(index, entry).map(drop))
    }

    fn checkpoint(&mut self) -> io::Result<Rc<Saved>> {
        self.checkpoint_during(|_| ())
    }

    fn checkpoint_during(&mut self, meanwhile: impl FnOnce(&mut Self)) -> io::Result<Rc<Saved>> {
        let (write, entries, files) = (self.machine.checkpoint(), self.log.len(), tempdir()?);
        meanwhile(self);
        Ok(self.saved.insert(Rc::new(Saved { state: write(files.path())?, files, entries })).clone())
    }

    fn apply(&mut self, command: Vec<u8>) -> io::Result<Vec<u8>> {
        self.log.push(Entry { head: command.clone().into(), ..Entry::default() });
        let index = self.log.len() as u64;
        let expected = self.plain.apply(index, &command)?;
        assert!(self.machine.apply(index, self.log.last().unwrap())? == expected);
        Ok(expected)
    }

    fn run<R: Request>(&mut self, command: &R) -> R::Reply {
        R::decode_reply(&self.apply(command.encode()).unwrap()).unwrap()
    }

    fn ask<R: Request>(&self, query: &R) -> R::Reply {
        let reply = self.machine.query(&query.encode()).unwrap();
        assert!(reply == self.plain.query(&query.encode()).unwrap());
        assert!(self.machine.query_at_once(&query.encode()).unwrap().is_none_or(|quick| quick == reply));
        R::decode_reply(&reply).unwrap()
    }

    /// Stores results, some of them while checkpoints are written.
    fn collect(&mut self, numbers: Range<u64>, bytes: usize) -> Rc<Saved> {
        for some in Vec::from_iter(numbers).chunks(50) {
            let store =
                |pair: &mut Self| some.iter().for_each(|&at| _ = pair.run(&result(at, bytes)).unwrap());
            self.checkpoint_during(store).unwrap();
        }
        self.checkpoint().unwrap()
    }

    fn assert_holds(&mut self, numbers: Range<u64>, bytes: usize) {
        let mut listed = Vec::<(_, Finished)>::new();
        loop {
            let after = listed.last().map(|(task, last)| (*task, last.request.batch));
            let page = self.ask(&ListResults { after, with_bodies: true });
            if page.is_empty() {
                break;
            }
            listed.extend(page);
        }
        listed.retain(|(_, it)| !it.body.is_empty());
        assert!(listed.into_iter().eq(numbers.clone().map(|number| (TASK, result(number, bytes).result))));
        for number in numbers {
            let (first, job, interval) =
                (result(number, bytes).result, JobId(u128::from(number).to_le_bytes()), batch(number));
            assert!(self.run(&result(number, 1)) == Ok(first.clone()));
            self.run(&CreateCollectionJob { task: TASK, job, interval }).unwrap();
            assert!(
                self.ask(&ReadProgress { task: TASK, job })
                    == Some((interval, Ok(Progress::Finished(first.body))))
            );
            let half = Interval::of(interval.start.next());
            assert_eq!(self.ask(&ReadBatch { task: TASK, interval: half }), Err(BatchError::Overlap));
            assert_eq!(self.ask(&ReadFirstResult { task: TASK, interval: half }), Some(interval));
        }
    }
}

/// Each has two buckets.
fn batch(number: u64) -> Interval {
    Interval { start: Bucket(BUCKET.0 + 2 * number), end: Bucket(BUCKET.0 + 2 * number + 2) }
}

fn result(number: u64, bytes: usize) -> Finish {
    let mut command = finish(&aggregation(1), &[]);
    (command.result.request.batch, command.result.body) = (batch(number), vec![number as u8; bytes].into());
    command
}

fn is_damage(error: io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

fn flip_bit(file: &PathBuf, offset: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[offset] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn controls_state_does_not_grow_with_its_results_and_an_idle_checkpoint_writes_none_again() {
    let mut pair = Pair::control(Format::V6);
    let (empty, saved) = (pair.saved.clone(), pair.collect(0..20_000, 300));
    assert!(
        saved.state.len() < 300_000 && saved.history_bytes() > 6_000_000 && saved.paths("history").len() < 12
    );
    let names = |saved: &Saved| {
        Vec::from_iter(saved.paths("history").iter().map(|it| it.file_name().unwrap().to_owned()))
    };
    assert_eq!(names(&pair.checkpoint().unwrap()), names(&saved));
    assert_eq!(fs::read_dir(pair.work.path()).unwrap().count(), names(&saved).len());
    Machines.verify(pair.group, &saved.state, saved.files.path()).unwrap();
    let digest = pair.machine.digest()().unwrap();
    for from in [empty, Some(saved)] {
        pair.saved = from;
        pair.restart().unwrap();
        assert_eq!(pair.machine.digest()().unwrap(), digest);
    }
    pair.assert_holds(0..20_000, 300);
    assert!(
        pair.machine.query_at_once(&ReadBatch { task: TASK, interval: batch(0) }.encode()).unwrap().is_none()
    );
    assert!(
        pair.machine
            .query_at_once(&ReadBatch { task: TASK, interval: batch(20_000) }.encode())
            .unwrap()
            .is_some()
    );
}

#[test]
fn a_digest_shows_a_result_that_differs_in_a_file() {
    let digest = |bytes| {
        let mut pair = Pair::control(Format::V6);
        pair.collect(0..50, bytes);
        pair.restart().unwrap();
        pair.machine.digest()().unwrap()
    };
    assert!(digest(10_000) == digest(10_000) && digest(10_000) != digest(10_001));
}

#[test]
fn packs_become_volumes_at_format_6_and_a_power_cut_at_any_step_loses_no_result() {
    const BYTES: usize = 100_000;
    let mut pair = Pair::control(Format::V5);
    let before = pair.collect(0..230, BYTES);
    assert!(before.paths("results").len() == 2 && before.paths("history").is_empty());
    let marked = [1, 2, 3].map(|id| (state::NodeId(id), KeyPin([0; 32]))).into();
    pair.apply(Raise { marked }.encode_for(Format::V6)).unwrap();
    pair.assert_holds(0..230, BYTES);
    // The new checkpoint is written and the packs are deleted, but it never reaches the disk.
    pair.collect(230..240, BYTES);
    pair.assert_holds(0..240, BYTES);
    pair.saved = Some(before);
    pair.restart().unwrap();
    pair.assert_holds(0..240, BYTES);
    let after = pair.checkpoint().unwrap();
    assert!(after.paths("results").is_empty() && after.state.len() < BYTES);
    pair.assert_holds(0..240, BYTES);
    assert_eq!(fs::read_dir(pair.work.path()).unwrap().count(), 1);
    pair.restart().unwrap();
    pair.assert_holds(0..240, BYTES);
}

#[test]
fn a_volume_is_encrypted_and_no_checkpoint_is_sent_with_one_that_is_damaged_or_not_its_own() {
    let mut pair = Pair::control(Format::V6);
    let (saved, other) = (pair.collect(0..50, 10_000), Pair::control(Format::V6).collect(0..50, 10_000));
    let file = &saved.paths("history")[0];
    let sound = fs::read(file).unwrap();
    assert!(!sound.windows(32).any(|window| window == [7; 32]));
    let harms: [&dyn Fn(); 5] = [
        &|| flip_bit(file, sound.len() / 2),
        &|| flip_bit(file, sound.len() - 1),
        &|| fs::write(file, &sound[..sound.len() - 1]).unwrap(),
        &|| fs::remove_file(file).unwrap(),
        &|| _ = fs::copy(&other.paths("history")[0], file).unwrap(),
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        Machines.verify(pair.group, &saved.state, saved.files.path()).unwrap();
        harm();
        assert!(Machines.verify(pair.group, &saved.state, saved.files.path()).is_err_and(is_damage));
        assert!(number == 0 || pair.restart().is_err_and(is_damage));
        fs::write(file, &sound).unwrap();
    }
}

#[test]
fn a_row_that_cannot_be_read_is_never_taken_for_absent() {
    let mut pair = Pair::control(Format::V6);
    let file = &pair.collect(0..50, 10_000).paths("history")[0];
    pair.restart().unwrap();
    let query = ReadBatch { task: TASK, interval: batch(0) }.encode();
    flip_bit(file, 10);
    assert!(pair.machine.query(&query).is_err_and(is_damage));
    flip_bit(file, 10);
    pair.run(&result(50, 1)).unwrap();
    flip_bit(file, 10);
    assert!(pair.machine.query(&query).is_err_and(is_damage));
    assert!(pair.apply(result(51, 1).encode()).is_err_and(is_damage), "a fault that lasts stops the replica");

    pair.restart().unwrap();
    assert!(pair.apply(result(0, 1).encode()).is_err_and(is_damage));
    assert!(pair.machine.query(&ReadPendingCollections.encode()).is_err() && pair.checkpoint().is_err());
    flip_bit(file, 10);
    pair.restart().unwrap();
    assert!(pair.run(&result(0, 1)) == Ok(result(0, 10_000).result));
}

#[test]
fn checkpoints_find_damage_anywhere_in_a_volume_that_nobody_reads() {
    for tenths in [0, 3, 7, 10] {
        let mut pair = Pair::control(Format::V6);
        let saved = pair.collect(0..50, 10_000);
        flip_bit(&saved.paths("history")[0], (saved.history_bytes() as usize - 1) * tenths / 10);
        assert!((0..128).find_map(|_| pair.checkpoint().err()).is_some_and(is_damage));
    }
}

/// Gives a group a report in each of many batches, and has control collect those.
fn fill(pair: &mut Pair, mut report: impl FnMut(&mut Pair, Bucket)) -> Rc<Saved> {
    let mut control = control(Role::Helper, 1);
    pair.apply(Switch.encode_for(Format::V5)).unwrap();
    pair.run(&decisions(&control));
    for number in 0..10_000 {
        if number == 3000 {
            assert_eq!(pair.checkpoint().unwrap().history_bytes(), 0);
            pair.apply(Switch.encode_for(Format::V6)).unwrap();
        } else if number % 500 == 0 {
            pair.checkpoint().unwrap();
        }
        report(pair, batch(number).start);
        control.run(&result(number, 0)).unwrap();
        pair.run(&decisions(&control));
    }
    let saved = pair.checkpoint().unwrap();
    assert!(saved.state.len() < 50_000 && saved.history_bytes() > 90_000, "the counts stay in memory");
    Machines.verify(pair.group, &saved.state, saved.files.path()).unwrap();
    let digest = pair.machine.digest()().unwrap();
    pair.restart().unwrap();
    assert_eq!(pair.machine.digest()().unwrap(), digest);
    let one = Counts { stored: 1, aggregated: 1, ..Counts::default() };
    assert!(
        pair.ask(&ReadLedger { task: TASK })
            .into_iter()
            .eq((0..10_000).map(|it| (batch(it).start, one.clone())))
    );
    let some = Interval { start: batch(10).start, end: batch(30).start };
    assert_eq!(pair.ask(&ReadUsage(vec![(TASK, some)]))[0].aggregated, 20);
    saved
}

fn commit(pair: &mut Pair, bucket: Bucket) {
    pair.run(&job(pair, bucket));
}

fn job(pair: &Pair, bucket: Bucket) -> Commit {
    let key = JobKey {
        id: (pair.log.len() as u128).wrapping_mul(0x2545_f491_4f6c_dd1d_9e37_79b9_7f4a_7c15),
        body: 0,
    };
    let parts = vec![Part { bucket, positions: vec![0], aggregation: aggregation(1) }];
    Commit { key, task: TASK, expiry: Expiry::at(NOW.plus(3600)), rejected: [].into(), parts }
}

fn shard() -> Pair {
    let plain = Shard::<replay::Memory>::resume(Default::default(), Default::default(), Default::default());
    Pair::new(GroupKind::Shard, Box::new(plain), None)
}

#[test]
fn a_shards_counts_leave_memory_and_late_reports_still_add_to_them() {
    let mut pair = shard();
    fill(&mut pair, commit);
    commit(&mut pair, BUCKET);
    let both = Counts {
        stored: 2,
        aggregated: 1,
        rejected: [(Reason::BatchCollected, 1)].into(),
        ..Counts::default()
    };
    assert_eq!(pair.ask(&ReadLedger { task: TASK })[0], (BUCKET, both));
}

#[test]
fn a_lanes_counts_and_refusals_leave_memory_and_only_queries_for_them_wait_for_the_disk() {
    let mut pair = Pair::new(GroupKind::Lane, Box::new(Lane::default()), None);
    fill(&mut pair, |pair, bucket| {
        let (id, queue, mut store) = (JobId([0; 16]), QueueKey { bucket, ..QUEUE }, one_report());
        store.sections[0].queue = queue;
        pair.run(&store).unwrap();
        let (at, since) = (pair.log.len() as u64, Stamp::default());
        let stretch = Stretch::of(
            queue,
            Run { first: at, last: at, moved: false, count: 1, bytes: 1, since, until: since },
        );
        pair.run(&CreateJob { id, task: TASK, stretches: vec![stretch], lost: Vec::new(), encoding: 1 })
            .unwrap();
        let buckets = [(bucket, BucketOutcome { aggregation: aggregation(1), rejected: Vec::new() })].into();
        assert!(pair.run(&FinishJob { id, buckets, retry: None, answered: true }));
        let counts = [((TASK, RefusalReason::TooSlow, bucket), 2)].into();
        pair.run(&CountRefusals { sender: [0; 16], number: at, made_at: NOW, counts });
    });
    assert_eq!(pair.ask(&ReadRefusals(TASK)).iter().map(|(.., count)| count).sum::<u64>(), 20_000);
    assert_eq!(pair.ask(&ReadFills { task: TASK, intervals: vec![ALL] })[0].aggregated, 10_000);
    assert_eq!(pair.ask(&ReadOutcomes { task: TASK, from: Bucket(0) }).next, Some(batch(8192).start));
    let fills = |number| ReadFills { task: TASK, intervals: vec![batch(number)] }.encode();
    let [old, open] = [0, 10_000].map(|number| pair.machine.query_at_once(&fills(number)).unwrap());
    assert!(old.is_none() && open.is_some() && !pair.machine.blocks());
}

/// The aggregation of one report with a sum of a megabyte, each of whose entries is `value`.
fn long_sum(value: u64) -> BatchAggregation {
    let stored = (1_u64, [0_u8; 32], Field::F64, value.to_le_bytes().repeat(1 << 17));
    state::format::decode(&state::format::append(&stored, Vec::new())).unwrap()
}

/// A shard that has cold sums, beside the total that each of its buckets must have.
struct ColdShard {
    pair: Pair,
    totals: BTreeMap<Bucket, (u64, u64)>,
}

impl ColdShard {
    fn new(format: Format) -> Self {
        let mut pair = shard();
        pair.apply(Switch.encode_for(format)).unwrap();
        pair.run(&decisions(&control(Role::Helper, 1)));
        Self { pair, totals: BTreeMap::new() }
    }

    /// Adds a long sum to the first bucket of each of these batches.
    fn add(&mut self, numbers: impl IntoIterator<Item = u64>) {
        for bucket in numbers.into_iter().map(|number| batch(number).start) {
            let (mut command, value) = (job(&self.pair, bucket), self.pair.log.len() as u64);
            command.parts[0].aggregation = long_sum(value);
            self.pair.run(&command).unwrap();
            let (count, total) = self.totals.entry(bucket).or_default();
            (*count, *total) = (*count + 1, *total + value);
        }
    }

    fn assert_totals(&self) {
        for (&bucket, &(count, total)) in &self.totals {
            let sums = self.pair.ask(&ReadSums { task: TASK, interval: Interval::of(bucket) }).unwrap();
            assert_eq!((sums.aggregation.count, sums.span), (count, Some(Interval::of(bucket))));
            assert!(sums.aggregation.expose_share() == long_sum(total).expose_share());
        }
    }
}

const MB: u64 = 1 << 20;

#[test]
fn a_shard_needs_a_checkpoint_before_its_cooled_sums_pass_64_mb() {
    let mut shard = ColdShard::new(Format::V8);
    for _ in 0..2 {
        let needs_one = |&number: &u64| {
            shard.add([number % 40]);
            shard.pair.machine.needs_checkpoint()
        };
        let megabytes = (0..64).find(needs_one).expect("nothing holds the entries up");
        assert!(megabytes > 32, "entries wait after only {megabytes} MB");
        shard.pair.machine.checkpoint()(tempdir().unwrap().path()).unwrap();
        assert!(!shard.pair.machine.needs_checkpoint());
    }
    shard.assert_totals();
}

#[test]
fn long_sums_leave_memory_and_late_reports_neither_change_them_nor_pile_up_on_disk() {
    let (mut shard, mut unsaved) = (ColdShard::new(Format::V8), ColdShard::new(Format::V8));
    for round in 0..8 {
        let numbers = || (0..40).map(|at| (at * 7 + round) % 40);
        // Some sums cool twice between two checkpoints, and some while one is written.
        shard.add(numbers().take(23).chain(numbers().take(11)));
        assert!(shard.pair.machine.wants_checkpoint());
        let (write, entries, files) =
            (shard.pair.machine.checkpoint(), shard.pair.log.len(), tempdir().unwrap());
        assert!(!shard.pair.machine.wants_checkpoint());
        shard.add(numbers().skip(23));
        let saved = Saved { state: write(files.path()).unwrap(), files, entries };
        assert!(saved.state.len() as u64 <= 17 * MB && saved.history_bytes() < 3 * 40 * MB);
        shard.pair.saved = Some(saved.into());
        if round % 3 == 2 {
            shard.pair.restart().unwrap();
            shard.assert_totals();
        }
        if round < 3 {
            unsaved.add(numbers().take(23).chain(numbers().take(11)).chain(numbers().skip(23)));
            assert_eq!(shard.pair.machine.digest()().unwrap(), unsaved.pair.machine.digest()().unwrap());
        }
    }
    shard.assert_totals();

    let mut control = control(Role::Helper, 1);
    (0..40).for_each(|number| _ = control.run(&result(number, 0)).unwrap());
    shard.pair.run(&decisions(&control));
    let saved = shard.pair.checkpoint().unwrap();
    assert!((saved.state.len() as u64) < MB && saved.history_bytes() < MB, "collected sums stay");
}

#[test]
fn one_message_reads_only_a_few_megabytes_of_cold_sums_and_the_pages_add_up() {
    let mut shard = ColdShard::new(Format::V9);
    shard.add((0..40).chain(0..10));
    shard.pair.checkpoint().unwrap();
    let from = |start| ReadSums { task: TASK, interval: Interval { start, end: batch(40).start } };
    let (mut total, mut next, mut pages) = (Sums::default(), Some(batch(0).start), 0);
    while let Some(start) = next {
        let page;
        (page, next) = shard.pair.ask(&ReadSomeSums(from(start))).unwrap();
        total.add(&page);
        pages += 1;
    }
    let whole = shard.pair.ask(&from(batch(0).start)).unwrap();
    assert!(pages >= 8, "{pages} pages");
    assert_eq!((total.aggregation.count, total.span, total.may_change), (50, whole.span, whole.may_change));
    assert!(total.aggregation.expose_share() == whole.aggregation.expose_share());

    let bundle = state::Queries(vec![ReadSomeSums(from(batch(0).start)).encode().into(); 3]);
    assert_eq!(shard.pair.ask(&bundle).len(), 1);
}

#[test]
fn a_cold_sum_that_cannot_be_read_gives_no_total() {
    let mut shard = ColdShard::new(Format::V8);
    shard.add(0..20);
    let file = &shard.pair.checkpoint().unwrap().paths("history")[0];
    shard.add(0..1);
    flip_bit(file, 10);
    let query = ReadSums { task: TASK, interval: batch(0) };
    assert!(shard.pair.machine.query(&query.encode()).is_err_and(is_damage));
    flip_bit(file, 10);
    shard.assert_totals();
}

#[test]
fn sums_cool_only_from_format_8_on_and_then_with_the_earlier_ones() {
    let mut shard = ColdShard::new(Format::V7);
    shard.add(0..20);
    assert_eq!(shard.pair.checkpoint().unwrap().history_bytes(), 0);
    shard.pair.apply(Switch.encode_for(Format::V8)).unwrap();
    shard.add(15..37);
    assert!((shard.pair.checkpoint().unwrap().state.len() as u64) < MB);
    shard.pair.restart().unwrap();
    shard.assert_totals();
}

/// A control of format 9, with a second task that has this `batch_size`.
fn control_with_sized_task(role: Role, batch_size: u64) -> (Control, state::TaskKey) {
    let mut control = control(role, 1);
    raise(&mut control, Format::V9);
    let metadata = metadata(&control);
    let record = &metadata.tasks[&TASK];
    let mut settings =
        TaskSettings { helper: metadata.partners[&record.partner].link.clone(), ..record.settings.clone() };
    (settings.task.id, settings.task.name) = (dap::TaskId([1; 32]), "sized".into());
    settings.task.options.batch_size = Some(batch_size);
    let task = control.run(&PutTask { settings, software: Software::Splitsum, how: Put::Add }).unwrap();
    (control, task)
}

fn pass_minutes(pair: &mut Pair, minutes: u64, step_secs: u64) {
    let from = pair.ask(&ReadMetadata { known: 0 }).unwrap().watermark.unwrap();
    (1..=minutes).for_each(|minute| pair.run(&Advance { now: from.plus(minute * step_secs) }));
}

#[test]
fn old_results_and_a_deleted_tasks_leave_the_disk_but_none_before_its_time() {
    let mut pair = Pair::control(Format::V6);
    pair.collect(100..200, 10_000);
    pair.run(&KeepResults(TASK, Some(3600))).unwrap();
    // The watermark catches up by ten hours.
    pass_minutes(&mut pair, 60, 600);
    assert!(pair.collect(200..300, 10_000).history_bytes() > 2_000_000);
    pair.assert_holds(100..300, 10_000);
    pair.run(&SetSecondCopy { task: TASK, interval: batch(100), body: Some("second".into()) });
    // An early batch that is released late.
    pair.run(&result(99, 1)).unwrap();
    pass_minutes(&mut pair, 1, 60);
    assert_eq!(pair.run(&result(100, 1)), Err(BatchError::Deleted));
    assert!(pair.run(&result(99, 2)) == Ok(result(99, 1).result));
    let digest = pair.machine.digest()().unwrap();
    assert!(pair.checkpoint().unwrap().history_bytes() < 1_100_000);
    pair.restart().unwrap();
    assert_eq!(pair.machine.digest()().unwrap(), digest);
    assert!(pair.run(&result(200, 1)) == Ok(result(200, 10_000).result));

    let metadata = pair.ask(&ReadMetadata { known: 0 }).unwrap();
    pair.run(&DeleteTasks(vec![TASK]));
    let saved = pair.checkpoint().unwrap();
    assert!(saved.history_bytes() + (saved.state.len() as u64) < 20_000);
    pair.restart().unwrap();
    assert_eq!(pair.ask(&CountResults(vec![(TASK, ALL)])), [201]);
    assert_eq!(pair.run(&result(300, 1)), Err(BatchError::Expired));
    let again = pair.run(&AddTask(metadata.settings_of(&metadata.tasks[&TASK])));
    assert!(again.unwrap_err().0.contains("has been deleted"));
}

#[test]
fn a_deleted_tasks_counts_are_kept_for_120_days_and_a_late_job_adds_nothing() {
    let mut pair = shard();
    fill(&mut pair, commit);
    pair.run(&Close { tasks: vec![(TASK, state::Closed::of_deleted_task())], watermark: None });
    commit(&mut pair, batch(10_000).start);
    // A Leader chooses this number, by saying that it has been restored.
    for resets in 0..=u8::MAX {
        pair.run(&state::Stamped { resets, command: job(&pair, batch(10_000).start) });
    }
    for (days, stored) in [(119, 10_000), (120, 0)] {
        pair.run(&Close { tasks: Vec::new(), watermark: Some(NOW.plus(days * 86_400)) });
        assert_eq!(pair.ask(&ReadUsage(vec![(TASK, ALL)]))[0].stored, stored);
    }
    assert_eq!(pair.checkpoint().unwrap().history_bytes(), 0);
}

#[test]
fn among_many_tasks_each_keeps_only_its_share_of_the_jobs_that_were_answered_hours_ago() {
    let mut pair = Pair::control(Format::V6);
    let metadata = pair.ask(&ReadMetadata { known: 0 }).unwrap();
    let mut settings = metadata.settings_of(&metadata.tasks[&TASK]);
    for number in 1..1000u32 {
        settings.task.name = number.to_string();
        settings.task.id.0[1..5].copy_from_slice(&number.to_le_bytes());
        pair.run(&AddTask(settings.clone())).unwrap();
    }
    pair.collect(0..300, 1);
    pair.assert_holds(0..300, 1);
    let has = |pair: &Pair, number: u128| {
        pair.ask(&ReadProgress { task: TASK, job: JobId(number.to_le_bytes()) }).is_some()
    };
    for first_kept in [0, 200] {
        pass_minutes(&mut pair, 60, 60);
        assert!((0..300).filter(|&number| has(&pair, number)).eq(first_kept..300));
    }
    pair.assert_holds(0..300, 1);
}

#[test]
fn controls_state_does_not_grow_with_the_gaps_between_a_tasks_batches() {
    let mut pair = Pair::control(Format::V9);
    (0..2000).for_each(|number| _ = pair.run(&result(2 * number, 1)).unwrap());
    assert!(pair.checkpoint().unwrap().state.len() < 10_000, "each gap stays in memory");
}

#[test]
fn months_of_irregular_gaps_leave_a_tasks_record_no_larger_and_every_old_batch_keeps_its_result() {
    let (mut pair, mut shard) = (Pair::control(Format::V9), shard());
    shard.apply(Switch.encode_for(Format::V9)).unwrap();
    let has_result = |number: u64| (number * number / 7).count_ones().is_multiple_of(2);
    let (mut sizes, numbers) = (Vec::new(), 0..1800);
    for number in numbers.clone() {
        if has_result(number) {
            commit(&mut shard, batch(number).start);
            pair.run(&result(number, 1)).unwrap();
        }
        pass_minutes(&mut pair, 12, 600);
        let closed = pair.ask(&ReadMetadata { known: 0 }).unwrap().tasks[&TASK].closed.clone();
        shard.run(&Close { tasks: vec![(TASK, closed.clone())], watermark: None });
        sizes.push(state::format::append(&closed, Vec::new()).len());
    }
    assert!(sizes.iter().all(|&bytes| bytes < 350), "a record has grown to {:?}", sizes.iter().max());
    commit(&mut shard, BUCKET);
    let late = shard.ask(&ReadLedger { task: TASK }).remove(0).1.rejected;
    assert_eq!(late, [(Reason::ReportDropped, 1)].into(), "a shard keeps what control has forgotten");
    let counted = shard.ask(&ReadUsage(vec![(TASK, ALL)]))[0].aggregated;
    assert_eq!(counted, numbers.clone().filter(|&it| has_result(it)).count() as u64);

    pair.checkpoint().unwrap();
    pair.restart().unwrap();
    let mut restored = unstarted(Role::Helper);
    raise(&mut restored, Format::V9);
    restored.run(&Restore::Piece(pair.ask(&ReadSnapshot { now: NOW }).unwrap().1)).unwrap();
    restored.run(&Restore::Adopt { lost_at: None }).unwrap();
    restored.run(&Restore::Results(pair.ask(&ListResults { after: None, with_bodies: true }))).unwrap();
    for number in 0..1700 {
        let whole = ReadBatch { task: TASK, interval: batch(number) };
        let half = ReadBatch { interval: Interval::of(batch(number).start), ..whole };
        let expected = match has_result(number) {
            true => [Ok(Some(Batch::Finished(result(number, 1).result))), Err(BatchError::Overlap)],
            false => [Err(BatchError::Expired), Err(BatchError::Expired)],
        };
        assert_eq!([pair.ask(&whole), pair.ask(&half)], expected);
        assert_eq!([restored.ask(&whole), restored.ask(&half)], expected);
    }
}

fn id_of(number: u32) -> dap::BatchId {
    dap::BatchId([number.to_le_bytes(); 8].as_flattened().try_into().unwrap())
}

#[test]
fn controls_state_does_not_grow_with_selected_batches_and_each_is_still_found_by_its_id() {
    let (plain, task) = control_with_sized_task(Role::Helper, 1);
    let state = state::save(&plain);
    let mut pair = Pair::new(GroupKind::Control, Box::new(plain), Some(state));
    let number_batch = |number| NumberBatch { task, id: id_of(number), oldest: BUCKET };
    for number in 1..=3000 {
        let mut finish = Finish { task, ..result(0, 1) };
        finish.result.request.batch = pair.run(&number_batch(number)).unwrap().interval();
        pair.run(&finish).unwrap();
    }
    assert!(pair.checkpoint().unwrap().state.len() < 10_000, "each batch stays in memory");
    pair.restart().unwrap();
    let backup: Control = state::load(&pair.ask(&ReadSnapshot { now: NOW }).unwrap().1).unwrap();
    for number in [1, 1500, 2999, 3000] {
        let find = FindBatch(task, dap::selected::Query::Again(id_of(number)));
        let found = [pair.ask(&find), backup.ask(&find), pair.run(&number_batch(number))];
        assert_eq!(found, [Some(dap::BatchNumber(number)); 3]);
    }
    assert_eq!(pair.ask(&CountResults(vec![(task, Interval::of(BUCKET))])), [3000]);
}

#[test]
fn selected_batches_that_have_expired_leave_controls_state_and_are_still_known_to_have_ended() {
    let (plain, task) = control_with_sized_task(Role::Helper, 1);
    let state = state::save(&plain);
    let mut pair = Pair::new(GroupKind::Control, Box::new(plain), Some(state));
    let number_batch = |number| NumberBatch { task, id: id_of(number), oldest: BUCKET };
    (1..=3000).for_each(|number| _ = pair.run(&number_batch(number)).unwrap());
    pass_minutes(&mut pair, 160, 600);
    for number in 3001..=3003 {
        pair.run(&NumberBatch { oldest: Bucket(BUCKET.0 + 26), ..number_batch(number) }).unwrap();
    }
    assert!(pair.checkpoint().unwrap().state.len() < 10_000, "each batch stays in memory");
    pair.restart().unwrap();
    assert!(pair.ask(&ListEndedBatches(task)).into_iter().eq((1..=3000).map(dap::BatchNumber)));
    let mut finish = Finish { task, ..result(0, 1) };
    finish.result.request.batch = pair.run(&number_batch(7)).unwrap().interval();
    assert_eq!(pair.run(&finish), Err(BatchError::Expired));
}
