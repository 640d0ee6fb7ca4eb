//! The adapter between Raft and the state machines: it opens the machine for each kind of group, and writes
//! its checkpoints.

use std::{io, path::Path};

use bytes::Bytes;
use multiraft::{Checkpointer, Digester, Entry};
use replay::Index;
use state::{
    Commands, GroupId, GroupKind, Machine, Request,
    archive::Archive,
    control::Finish,
    format::comparable,
    lane::Lane,
    shard::{Accounts, Shard},
};

use super::{
    control::ControlMachine,
    history::{Archived, History, Saved},
};

/// The factory from which Raft gets a group's state machine: control, a lane or a shard.
pub struct Machines;

/// A checkpoint to resume from, if there is one: its bytes, and the folder that holds its files.
type Checkpoint<'a> = Option<(&'a [u8], &'a Path)>;

impl multiraft::Machines for Machines {
    fn open(
        &self,
        group: multiraft::GroupId,
        work_dir: &Path,
        from: Checkpoint<'_>,
    ) -> io::Result<Box<dyn multiraft::Machine>> {
        Ok(match GroupId(group.0).kind() {
            GroupKind::Control => Box::new(ControlMachine::open(work_dir, from)?),
            GroupKind::Lane => Box::new(LaneMachine::open(work_dir, from)?),
            GroupKind::Shard => Box::new(ShardMachine::open(work_dir, from)?),
        })
    }

    fn verify(&self, group: multiraft::GroupId, state: &[u8], files: &Path) -> io::Result<()> {
        let saved = Saved::split(state)?;
        if GroupId(group.0).kind() == GroupKind::Shard {
            let (_, (ids, jobs)): ShardCheckpoint = state::load(saved.state)?;
            Index::verify("ids", &ids, files).and_then(|()| Index::verify("jobs", &jobs, files))?;
        }
        saved.verify(files)
    }

    /// Either operator records a batch's result before it lets that out. A second result would show a difference.
    fn is_irrevocable(&self, group: multiraft::GroupId, entry: &Entry) -> bool {
        GroupId(group.0) == GroupId::CONTROL && records_result(&entry.head)
    }

    fn is_shared_outside(&self, _: multiraft::GroupId, entry: &Entry) -> bool {
        state::concerns_partner(&entry.head)
    }
}

/// Whether a command of control's is a [`Finish`], or a bundle with one.
fn records_result(command: &[u8]) -> bool {
    let has_one = |Commands(all)| all.iter().any(|one| records_result(one));
    Finish::is(command) || Commands::is(command) && Commands::decode(command).is_ok_and(has_one)
}

/// A lane. No command of it reads a file.
struct LaneMachine(Lane, History);

impl Archived for Lane {
    fn archive(&mut self) -> Option<&mut Archive> {
        Some(self.archive())
    }
}

impl LaneMachine {
    fn open(work_dir: &Path, from: Checkpoint<'_>) -> io::Result<Self> {
        History::open(work_dir, from).map(|(lane, history)| Self(lane, history))
    }
}

impl multiraft::Machine for LaneMachine {
    fn apply(&mut self, index: u64, entry: &Entry) -> io::Result<Bytes> {
        self.1.take_up(Some(self.0.archive()));
        self.1.apply(|| self.0.apply(index, &entry.head))
    }

    fn query(&self, query: &[u8]) -> io::Result<Bytes> {
        self.1.query(&self.0, query)
    }

    fn query_at_once(&self, query: &[u8]) -> io::Result<Option<Bytes>> {
        self.1.query_at_once(&self.0, query)
    }

    fn checkpoint(&mut self) -> Checkpointer {
        self.1.take_up(Some(self.0.archive()));
        self.1.checkpoint(self.0.clone(), |lane, _| Ok(state::save(&lane)))
    }

    fn digest(&self) -> Digester {
        let mut frozen = self.0.clone();
        let drained = self.1.drain(&mut frozen);
        Box::new(move || drained.hash(&comparable(frozen)))
    }

    fn wants_checkpoint(&self) -> bool {
        self.1.is_behind(self.0.coolings())
    }

    fn needs_checkpoint(&self) -> bool {
        self.1.is_far_behind(self.0.coolings())
    }

    fn oldest_needed(&self) -> Option<u64> {
        self.0.oldest_needed()
    }

    fn blocks(&self) -> bool {
        false
    }
}

/// A shard, whose indexes of report IDs and jobs are in files.
struct ShardMachine(Shard<Index>, History);

/// A shard's accounts, and the manifests of its IDs and its jobs.
type ShardCheckpoint = (Accounts, (Vec<u8>, Vec<u8>));

impl Archived for ShardCheckpoint {
    fn archive(&mut self) -> Option<&mut Archive> {
        Some(self.0.archive())
    }
}

impl ShardMachine {
    fn open(work_dir: &Path, from: Checkpoint<'_>) -> io::Result<Self> {
        let ((accounts, (ids, jobs)), history) = History::open::<ShardCheckpoint>(work_dir, from)?;
        let open = |name, manifest| Index::open(work_dir, name, from.map(|(_, dir)| (manifest, dir)));
        Ok(Self(Shard::resume(accounts, open("ids", &ids[..])?, open("jobs", &jobs[..])?), history))
    }

    fn freeze(&self) -> ShardCheckpoint {
        (self.0.accounts.clone(), Default::default())
    }
}

impl multiraft::Machine for ShardMachine {
    fn apply(&mut self, index: u64, entry: &Entry) -> io::Result<Bytes> {
        self.1.take_up(Some(self.0.accounts.archive()));
        self.1.apply(|| self.0.apply(index, &entry.head))
    }

    fn query(&self, query: &[u8]) -> io::Result<Bytes> {
        self.1.query(&self.0, query)
    }

    fn checkpoint(&mut self) -> Checkpointer {
        self.1.take_up(Some(self.0.accounts.archive()));
        let (ids, jobs) = (self.0.ids.checkpoint(), self.0.jobs.checkpoint());
        self.1.checkpoint(self.freeze(), |(accounts, _), dir| {
            Ok(state::save(&(accounts, (ids(dir)?, jobs(dir)?))))
        })
    }

    fn digest(&self) -> Digester {
        let (mut frozen, ids, jobs) = (self.freeze(), self.0.ids.digest(), self.0.jobs.digest());
        let drained = self.1.drain(&mut frozen);
        Box::new(move || drained.hash(&comparable((frozen.0, (ids()?, jobs()?)))))
    }

    fn wants_checkpoint(&self) -> bool {
        self.0.ids.wants_checkpoint()
            || self.0.jobs.wants_checkpoint()
            || self.1.is_behind(self.0.accounts.coolings())
    }

    fn needs_checkpoint(&self) -> bool {
        self.1.is_far_behind(self.0.accounts.coolings())
    }

    fn oldest_needed(&self) -> Option<u64> {
        None
    }

    fn blocks(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use dap::{Bucket, JobId, Reason, Time};
    use multiraft::Machines as _;
    use state::{
        TaskKey,
        aggregates::Close,
        lane::{BucketOutcome, CreateJob, FinishJob, QueueKey, Run, Section, Stamp, Store, Stretch},
    };

    use super::*;

    #[test]
    fn a_lane_needs_a_report_until_it_settles_and_no_longer() {
        let mut lane = Machines.open(multiraft::GroupId(1), Path::new(""), None).unwrap();
        let (id, queue) = (JobId([0; 16]), QueueKey { task: TaskKey(1), bucket: Bucket(1), due: Time(0) });
        let since = Stamp::default();
        let until = Stamp::default();
        let run = Run { first: 2, last: 2, moved: false, count: 1, bytes: 1, since, until };
        let outcome = BucketOutcome { rejected: vec![Reason::InvalidMessage], ..Default::default() };
        let commands = [
            Close { tasks: Vec::new(), watermark: Some(Time(0)) }.encode(),
            Store { now: Time(0), run_bytes: 0, sections: vec![Section { queue, count: 1, bytes: 1 }] }
                .encode(),
            CreateJob {
                id,
                task: queue.task,
                stretches: vec![Stretch::of(queue, run)],
                lost: Vec::new(),
                encoding: 1,
            }
            .encode(),
            FinishJob { id, buckets: [(queue.bucket, outcome)].into(), retry: None, answered: true }.encode(),
        ];
        let needed = (1..).zip(commands).map(|(index, command)| {
            lane.apply(index, &Entry { head: command.into(), body: Bytes::new() }).unwrap();
            lane.oldest_needed()
        });
        assert_eq!(Vec::from_iter(needed), [None, Some(2), Some(2), None]);
    }
}
