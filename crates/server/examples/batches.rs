//! Gives a Helper's control and one of its shards millions of batches, with their history in files, and prints what they then hold.
//!
//! `cargo run --release --example batches -- gaps|selected MILLIONS`. With `gaps`, each of 1,000 hourly tasks has a result in a random
//! half of its hours. With `selected`, one task has 1,000 selected batches an hour. Earlier batches are asked for again, and checked.

extern crate state as splitsum_state;

#[allow(dead_code)]
#[path = "../../state/tests/machines/fixture.rs"]
mod fixture;

use std::{fs, time::Instant};

use dap::{BatchId, Bucket, Interval, Role, TaskId};
use fixture::{BUCKET, NOW, TASK, aggregation, control, finish, metadata, raise};
use multiraft::{Entry, GroupId, Machine, Machines as _};
use splitsum_server::env::Machines;
use state::{
    Format, GroupKind, Request, Step, Switch, TaskKey,
    aggregates::Close,
    control::{Advance, Batch, Finish, NumberBatch, Put, PutTask, ReadBatch, ReadMetadata, Software},
};
use tempfile::{TempDir, tempdir};

const EACH_HOUR: u32 = 1000;
const HOURS_A_CHECKPOINT: u64 = 20;

struct Group {
    machine: Box<dyn Machine>,
    entries: u64,
    _files: TempDir,
}

impl Group {
    fn open(kind: GroupKind, state: Option<&[u8]>) -> Self {
        let group = GroupId((0..).find(|&id| state::GroupId(id).kind() == kind).unwrap());
        let [files, none] = [(); 2].map(|()| tempdir().unwrap());
        let machine = Machines.open(group, files.path(), state.map(|it| (it, none.path()))).unwrap();
        Self { machine, entries: 0, _files: files }
    }

    fn apply(&mut self, command: Vec<u8>) -> Vec<u8> {
        self.entries += 1;
        self.machine.apply(self.entries, &Entry { head: command.into(), ..Entry::default() }).unwrap().into()
    }

    fn run<R: Request>(&mut self, command: &R) -> R::Reply {
        R::decode_reply(&self.apply(command.encode())).unwrap()
    }

    fn ask<R: Request>(&self, query: &R) -> R::Reply {
        R::decode_reply(&self.machine.query(&query.encode()).unwrap()).unwrap()
    }

    /// Returns the size of the state, without its history.
    fn checkpoint(&mut self) -> usize {
        self.machine.checkpoint()(tempdir().unwrap().path()).unwrap().len()
    }
}

fn result(task: TaskKey, batch: Interval, number: u64) -> Finish {
    let mut command = Finish { task, ..finish(&aggregation(1), &[]) };
    (command.result.request.batch, command.result.body) = (batch, number.to_le_bytes().to_vec().into());
    command
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [mode, millions] = &words[..] else { panic!("give gaps or selected, and the millions of batches") };
    let is_selected = ["gaps", "selected"].iter().position(|it| it == mode).expect("gaps or selected") == 1;
    let most = millions.parse::<u64>().expect("a number") * 1_000_000;

    let mut first = control(Role::Helper, 1);
    raise(&mut first, Format::V9);
    let mut settings = metadata(&first).tasks[&TASK].settings.clone();
    settings.task.options.batch_size = is_selected.then_some(1);
    settings.expire_after_secs = 90 * 86_400;
    let mut control = Group::open(GroupKind::Control, Some(&state::save(&first)));
    let tasks = Vec::from_iter((1..=if is_selected { 1 } else { EACH_HOUR }).map(|number| {
        let mut settings = settings.clone();
        settings.task.id = TaskId(rand::random());
        settings.task.name = format!("task-{number}");
        control.run(&PutTask { settings, software: Software::Splitsum, how: Put::Add }).unwrap()
    }));
    let mut shard = Group::open(GroupKind::Shard, None);
    shard.apply(Switch.encode_for(Format::V9));

    let (began, mut count, mut shown, mut samples) = (Instant::now(), 0_u64, 0, Vec::new());
    println!("batches  days  seconds  resident MB  control's state KB  the shard's KB");
    for hour in 0.. {
        let (bucket, now) = (Bucket(BUCKET.0 + hour), NOW.plus(hour * 3600));
        (0..3600 / Advance::MAX_STEP_SECS).for_each(|_| control.run(&Advance { now }));
        for &task in tasks.iter().cycle().take(EACH_HOUR as usize).filter(|_| is_selected || rand::random()) {
            let id = BatchId(rand::random());
            let batch = match is_selected {
                true => control.run(&NumberBatch { task, id, oldest: bucket }).unwrap().interval(),
                false => Interval::of(bucket),
            };
            control.run(&result(task, batch, count)).unwrap();
            samples.extend(count.is_multiple_of(10_007).then_some((task, batch, id, count)));
            count += 1;
        }
        if !hour.is_multiple_of(HOURS_A_CHECKPOINT) {
            continue;
        }
        let metadata = control.ask(&ReadMetadata { known: 0 }).unwrap();
        let closed = metadata.tasks.iter().map(|(&task, record)| (task, record.closed.clone())).collect();
        shard.run(&Close { tasks: closed, watermark: metadata.watermark });
        let [of_control, of_shard] = [&mut control, &mut shard].map(|group| group.checkpoint() / 1000);
        if count < shown + most / 20 && count < most {
            continue;
        }
        for &(task, interval, id, number) in &samples {
            let first = result(task, interval, number).result;
            assert_eq!(control.run(&result(task, interval, u64::MAX)), Ok(first.clone()));
            assert_eq!(control.ask(&ReadBatch { task, interval }), Ok(Some(Batch::Finished(first))));
            if is_selected {
                assert_eq!(control.run(&NumberBatch { task, id, oldest: bucket }), interval.start.batch());
            }
        }
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let resident = status.split("VmRSS:").nth(1).and_then(|it| it.split_whitespace().next()).unwrap();
        let (megabytes, secs) = (resident.parse::<u64>().unwrap() / 1000, began.elapsed().as_secs());
        println!("{count:8} {:4} {secs:8} {megabytes:12} {of_control:19} {of_shard:15}", hour / 24);
        shown = count;
        if count >= most {
            break;
        }
    }
}
