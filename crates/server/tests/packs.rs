//! Control's machine keeps old results in files, and answers just as if they were in memory.

extern crate state as splitsum_state;

#[allow(dead_code)]
#[path = "../../state/tests/machines/fixture.rs"]
mod fixture;

use std::{fs, io, path::Path};

use dap::{Bucket, Interval, JobId, Role};
use fixture::*;
use multiraft::{Entry, GroupId, Machine, Machines as _};
use splitsum_server::env::Machines;
use state::{Format, Machine as _, Request, control::*};
use tempfile::{TempDir, tempdir};

const CONTROL: GroupId = GroupId(state::GroupId::CONTROL.0);
const BODY_BYTES: usize = 100_000;
const RESULTS: u64 = 200;

/// The real machine, beside a control that keeps everything in memory.
struct Pair {
    machine: Box<dyn Machine>,
    plain: Control,
    _work: TempDir,
}

fn interval(number: u64) -> Interval {
    Interval::of(Bucket(BUCKET.0 + number))
}

fn result(number: u64, byte: u8) -> Finish {
    let mut command = finish(&aggregation(1), &[]);
    (command.result.request.batch, command.result.body) = (interval(number), vec![byte; BODY_BYTES].into());
    command
}

impl Pair {
    fn open(plain: Control, state: &[u8], files: &Path) -> io::Result<Self> {
        let work = tempdir()?;
        Ok(Self { machine: Machines.open(CONTROL, work.path(), Some((state, files)))?, plain, _work: work })
    }

    /// With a checkpoint after every ten results. Returns the last.
    fn filled(format: Format) -> (Self, Vec<u8>, TempDir) {
        Self::filled_with(format, |number| number as u8)
    }

    fn filled_with(format: Format, byte: fn(u64) -> u8) -> (Self, Vec<u8>, TempDir) {
        let mut plain = control(Role::Helper, 1);
        raise(&mut plain, format);
        let (mut saved, mut files) = (state::save(&plain), tempdir().unwrap());
        let mut pair = Self::open(plain, &saved, files.path()).unwrap();
        for number in 0..RESULTS {
            pair.run(&result(number, byte(number))).unwrap();
            if number % 10 == 9 {
                files = tempdir().unwrap();
                saved = pair.machine.checkpoint()(files.path()).unwrap();
            }
        }
        (pair, saved, files)
    }

    fn run(&mut self, command: &impl Request) -> io::Result<()> {
        let reply = self.machine.apply(1, &Entry { head: command.encode().into(), ..Entry::default() })?;
        assert!(reply == self.plain.apply(1, &command.encode())?);
        Ok(())
    }

    fn ask(&self, query: &impl Request) -> io::Result<()> {
        assert!(self.machine.query(&query.encode())? == self.plain.query(&query.encode())?);
        Ok(())
    }

    fn assert_answers_alike(&mut self) {
        for number in 0..RESULTS {
            let (job, interval) = (JobId([number as u8; 16]), interval(number));
            self.ask(&ReadBatch { task: TASK, interval }).unwrap();
            self.run(&result(number, 255)).unwrap();
            self.run(&CreateCollectionJob { task: TASK, job, interval }).unwrap();
            self.ask(&ReadProgress { task: TASK, job }).unwrap();
        }
    }
}

#[test]
fn control_does_not_grow_with_its_results_and_gives_each_unchanged_even_after_a_restart() {
    let (mut pair, saved, files) = Pair::filled(Format::V5);
    assert!(saved.len() < 8 << 20);
    let mut restarted = Pair::open(pair.plain.clone(), &saved, files.path()).unwrap();
    let unpacked =
        Pair::open(pair.plain.clone(), &state::save(&pair.plain), tempdir().unwrap().path()).unwrap();
    assert_eq!(restarted.machine.digest()().unwrap(), unpacked.machine.digest()().unwrap());
    Machines.verify(CONTROL, &saved, files.path()).unwrap();
    drop(files);
    pair.assert_answers_alike();
    restarted.assert_answers_alike();
}

#[test]
fn its_state_never_holds_a_tenth_of_many_results() {
    const MANY: u64 = 900;
    let (mut pair, ..) = Pair::filled(Format::V5);
    for number in RESULTS..MANY {
        pair.run(&result(number, number as u8)).unwrap();
        if number % 10 == 9 {
            let saved = pair.machine.checkpoint()(tempdir().unwrap().path()).unwrap();
            assert!(saved.len() < MANY as usize * BODY_BYTES / 10, "control holds every result");
        }
    }
}

#[test]
fn a_second_copy_stands_in_for_a_packed_result_until_it_is_deleted() {
    let (mut pair, ..) = Pair::filled(Format::V6);
    for body in [Some(vec![7; 10].into()), None] {
        pair.run(&SetSecondCopy { task: TASK, interval: interval(0), body }).unwrap();
        let files = tempdir().unwrap();
        let saved = pair.machine.checkpoint()(files.path()).unwrap();
        pair = Pair::open(pair.plain.clone(), &saved, files.path()).unwrap();
        pair.assert_answers_alike();
    }
}

#[test]
fn nothing_is_packed_before_format_5() {
    let (pair, saved, files) = Pair::filled(Format::V4);
    assert!(saved == state::save(&pair.plain) && fs::read_dir(files.path()).unwrap().count() == 0);
}

#[test]
fn results_that_come_while_a_checkpoint_is_written_are_kept() {
    let (mut pair, ..) = Pair::filled(Format::V5);
    for first in (RESULTS..2 * RESULTS).step_by(20) {
        let (checkpointer, then, files) = (pair.machine.checkpoint(), pair.plain.clone(), tempdir().unwrap());
        (first..first + 20).for_each(|number| pair.run(&result(number, number as u8)).unwrap());
        let saved = checkpointer(files.path()).unwrap();
        for pair in [&pair, &Pair::open(then, &saved, files.path()).unwrap()] {
            for number in first - 40..first + 20 {
                pair.ask(&ReadBatch { task: TASK, interval: interval(number) }).unwrap();
            }
        }
    }
}

fn is_damage(error: io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

fn flip_bit(pack: &Path, offset: usize) {
    let mut bytes = fs::read(pack).unwrap();
    bytes[offset] ^= 1;
    fs::write(pack, bytes).unwrap();
}

#[test]
fn a_pack_is_encrypted_and_no_checkpoint_opens_or_is_sent_with_one_that_is_not_its_own() {
    let (pair, saved, files) = Pair::filled(Format::V5);
    let (_, _, others) = Pair::filled_with(Format::V5, |_| 255);
    let pack = files.path().join("0.results");
    let sound = fs::read(&pack).unwrap();
    assert!(!sound.windows(32).any(|window| window == [7; 32]));
    let harms: [&dyn Fn(); 5] = [
        &|| flip_bit(&pack, sound.len() - 1),
        &|| fs::write(&pack, &sound[..sound.len() - 1]).unwrap(),
        &|| fs::remove_file(&pack).unwrap(),
        &|| _ = fs::copy(files.path().join("1.results"), &pack).unwrap(),
        // Of the same cluster and the same batches, in a history that `recover` has ended.
        &|| _ = fs::copy(others.path().join("0.results"), &pack).unwrap(),
    ];
    for harm in harms {
        Machines.verify(CONTROL, &saved, files.path()).unwrap();
        harm();
        assert!(Machines.verify(CONTROL, &saved, files.path()).is_err_and(is_damage));
        assert!(Pair::open(pair.plain.clone(), &saved, files.path()).is_err_and(is_damage));
        fs::write(&pack, &sound).unwrap();
    }
}

#[test]
fn a_body_that_cannot_be_read_is_not_given_out_and_stops_the_replica_unless_the_fault_has_passed() {
    let (mut pair, _, files) = Pair::filled(Format::V5);
    let (pack, query) = (files.path().join("0.results"), ReadBatch { task: TASK, interval: interval(0) });
    flip_bit(&pack, 100);
    assert!(pair.ask(&query).is_err_and(is_damage));
    flip_bit(&pack, 100);
    pair.run(&result(RESULTS, 0)).unwrap();
    flip_bit(&pack, 100);
    assert!(pair.ask(&query).is_err_and(is_damage));
    assert!(pair.run(&result(RESULTS + 1, 0)).is_err_and(is_damage));
}

#[test]
fn checkpoints_find_damage_in_a_body_that_nobody_asks_for() {
    let (mut pair, _, files) = Pair::filled(Format::V5);
    flip_bit(&files.path().join("0.results"), 100);
    let mut checkpoints = (0..128).map(|_| pair.machine.checkpoint()(tempdir().unwrap().path()));
    assert!(checkpoints.find_map(Result::err).is_some_and(is_damage));
}

#[test]
fn packed_results_are_whole_in_a_bundle_and_count_towards_its_size() {
    let (mut pair, ..) = Pair::filled(Format::V6);
    pair.run(&state::Commands((0..3).map(|number| result(number, 255).encode().into()).collect())).unwrap();
    let read = |number| ReadBatch { task: TASK, interval: interval(number) }.encode().into();
    let all = state::Queries((0..RESULTS).map(read).collect());
    pair.ask(&all).unwrap();
    assert!(pair.machine.query(&all.encode()).unwrap().len() < 5 << 20);
}

#[test]
fn a_result_is_witnessed_in_a_bundle_as_it_is_alone() {
    let is_witnessed =
        |head: Vec<u8>| Machines.is_irrevocable(CONTROL, &Entry { head: head.into(), ..Entry::default() });
    let (other, finish) = (BeginEra(0).encode(), result(0, 0).encode());
    assert!(is_witnessed(finish.clone()));
    assert!(!is_witnessed(state::Commands(vec![other.clone().into()]).encode()));
    assert!(is_witnessed(state::Commands(vec![other.into(), finish.into()]).encode()));
}
