//! The adapter between Raft and the state machines: it opens the machine for each kind of group, and writes
//! its checkpoints.

use std::{io, path::Path};

use bytes::Bytes;
use multiraft::{Checkpointer, Digester, Entry};
use replay::Index;
use sha2::{Digest, Sha256};
use state::{
    Commands, GroupId, GroupKind, Machine, Request,
    control::Finish,
    format::comparable,
    lane::Lane,
    shard::{Accounts, Shard},
};

use super::control::ControlMachine;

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
            GroupKind::Lane => Box::new(InMemory::open(from, Lane::oldest_needed)?),
            GroupKind::Shard => Box::new(ShardMachine::open(work_dir, from)?),
        })
    }

    fn verify(&self, group: multiraft::GroupId, state: &[u8], files: &Path) -> io::Result<()> {
        match GroupId(group.0).kind() {
            GroupKind::Control => ControlMachine::verify(state, files),
            GroupKind::Lane => Ok(()),
            GroupKind::Shard => {
                let (_, (ids, jobs)): ShardCheckpoint = state::load(state)?;
                Index::verify("ids", &ids, files).and_then(|()| Index::verify("jobs", &jobs, files))
            }
        }
    }

    /// Either operator records a batch's result before it lets that out. A second result would show a difference.
    fn is_irrevocable(&self, group: multiraft::GroupId, entry: &Entry) -> bool {
        GroupId(group.0) == GroupId::CONTROL && records_result(&entry.head)
    }
}

/// Whether a command of control's is a [`Finish`], or a bundle with one.
fn records_result(command: &[u8]) -> bool {
    let has_one = |Commands(all)| all.iter().any(|one| records_result(one));
    Finish::is(command) || Commands::is(command) && Commands::decode(command).is_ok_and(has_one)
}

/// A machine whose whole state is in memory, so that a checkpoint is an encoded clone: a lane.
struct InMemory<M> {
    machine: M,
    /// Gives the index of the oldest log entry that the machine still refers to.
    oldest_needed: fn(&M) -> Option<u64>,
}

impl<M: Default + state::format::Checkpoint> InMemory<M> {
    fn open(from: Checkpoint<'_>, oldest_needed: fn(&M) -> Option<u64>) -> io::Result<Self> {
        let machine = from.map(|(bytes, _)| state::load(bytes)).transpose()?.unwrap_or_default();
        Ok(Self { machine, oldest_needed })
    }
}

impl<M: Machine + Clone + state::format::Checkpoint + Send + 'static> multiraft::Machine for InMemory<M> {
    fn apply(&mut self, index: u64, entry: &Entry) -> io::Result<Bytes> {
        self.machine.apply(index, &entry.head).map(Bytes::from)
    }

    fn query(&self, query: &[u8]) -> io::Result<Bytes> {
        self.machine.query(query).map(Bytes::from)
    }

    fn checkpoint(&mut self) -> Checkpointer {
        let frozen = self.machine.clone();
        Box::new(move |_| Ok(state::save(&frozen)))
    }

    fn digest(&self) -> Digester {
        let frozen = self.machine.clone();
        Box::new(move || Ok(hash(&comparable(frozen))))
    }

    fn wants_checkpoint(&self) -> bool {
        false
    }

    fn oldest_needed(&self) -> Option<u64> {
        (self.oldest_needed)(&self.machine)
    }

    fn blocks(&self) -> bool {
        false
    }
}

/// A shard, whose indexes of report IDs and jobs are in files.
struct ShardMachine(Shard<Index>);

/// A shard's accounts, and the manifests of its IDs and its jobs.
type ShardCheckpoint = (Accounts, (Vec<u8>, Vec<u8>));

impl ShardMachine {
    fn open(work_dir: &Path, from: Checkpoint<'_>) -> io::Result<Self> {
        let saved: Option<ShardCheckpoint> = from.map(|(bytes, _)| state::load(bytes)).transpose()?;
        let (accounts, (ids, jobs)) = saved.unwrap_or_default();
        let open = |name, manifest| Index::open(work_dir, name, from.map(|(_, dir)| (manifest, dir)));
        Ok(Self(Shard::resume(accounts, open("ids", &ids[..])?, open("jobs", &jobs[..])?)))
    }
}

impl multiraft::Machine for ShardMachine {
    fn apply(&mut self, index: u64, entry: &Entry) -> io::Result<Bytes> {
        self.0.apply(index, &entry.head).map(Bytes::from)
    }

    fn query(&self, query: &[u8]) -> io::Result<Bytes> {
        self.0.query(query).map(Bytes::from)
    }

    fn checkpoint(&mut self) -> Checkpointer {
        let accounts = self.0.accounts.clone();
        let ids = self.0.ids.checkpoint();
        let jobs = self.0.jobs.checkpoint();
        Box::new(move |dir| {
            let checkpoint: ShardCheckpoint = (accounts, (ids(dir)?, jobs(dir)?));
            Ok(state::save(&checkpoint))
        })
    }

    fn digest(&self) -> Digester {
        let (accounts, ids, jobs) = (self.0.accounts.clone(), self.0.ids.digest(), self.0.jobs.digest());
        Box::new(move || Ok(hash(&comparable((accounts, (ids()?, jobs()?))))))
    }

    fn wants_checkpoint(&self) -> bool {
        self.0.ids.wants_checkpoint() || self.0.jobs.wants_checkpoint()
    }

    fn oldest_needed(&self) -> Option<u64> {
        None
    }

    fn blocks(&self) -> bool {
        true
    }
}

pub(super) fn hash(state: &[u8]) -> u64 {
    u64::from_le_bytes(*Sha256::digest(state).first_chunk().expect("a hash is longer than that"))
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
