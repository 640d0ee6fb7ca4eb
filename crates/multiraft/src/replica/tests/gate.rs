//! Disks whose syncs can be held, whose queued writes a kill drops, and which see for themselves what entries they have synced.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use openraft::EntryPayload;
use parking_lot::{Condvar, Mutex};

use super::clients::{TAG, tagged};
use super::machine::Diaries;
use super::rig::*;
use crate::disk::{Disk, Kernel, SEGMENT_BYTES, Sectors, Storage};
use crate::raft::{LogEntry, log_id, term_of};

/// What becomes of a node's syncs.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Syncs {
    #[default]
    Pass,
    /// Each takes this long.
    Slow(Duration),
    Held,
    /// Only the witness's are held.
    WitnessHeld,
    /// The process has been killed, so they fail, and nothing more is changed.
    Dead,
}

/// The disks of all nodes of one rig.
#[derive(Clone)]
pub(super) struct Gates(Arc<BTreeMap<u32, Arc<Gate>>>);

/// One node's disk, through all of its starts. It makes no real sync.
struct Gate {
    witness: PathBuf,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    syncs: Syncs,
    /// The numbers of the clients' entries that have been written to each inode since its last sync.
    written: BTreeMap<u64, BTreeSet<usize>>,
    synced: BTreeSet<usize>,
}

impl Gates {
    /// A group of so many voters on such disks, with node 1 leading.
    pub(super) fn grown(voters: u32, timing: Timing) -> (Rig, Self) {
        let mut rig = Rig::new(voters, timing);
        let gate = |config: &Config| Gate {
            witness: config.witness_file.clone(),
            state: Mutex::default(),
            changed: Condvar::new(),
        };
        let gates =
            Self(Arc::new(rig.configs.iter().map(|(&node, config)| (node, gate(config).into())).collect()));
        let own = gates.clone();
        rig.launch = Box::new(move |config| {
            own.set(config.node.0, Syncs::Pass);
            let disk = Disk::open_on(&config, own.0[&config.node.0].clone(), SEGMENT_BYTES);
            Box::pin(async { Host::start_on(disk?, config, Arc::new(Diaries)).await })
        });
        (rig.grow(&Vec::from_iter(1..=voters)), gates)
    }

    pub(super) fn set(&self, node: u32, syncs: Syncs) {
        self.0[&node].state.lock().syncs = syncs;
        self.0[&node].changed.notify_all();
    }

    /// Kills a node. The writes that wait in its queues are lost.
    pub(super) fn kill(&self, rig: &mut Rig, node: u32) {
        self.set(node, Syncs::Dead);
        rig.kill(node);
    }

    /// The nodes that have ever synced a client's entry.
    pub(super) fn holders(&self, number: usize) -> Vec<u32> {
        self.0
            .iter()
            .filter(|(_, gate)| gate.state.lock().synced.contains(&number))
            .map(|(&node, _)| node)
            .collect()
    }
}

impl Gate {
    fn kernel(&self) -> io::Result<Kernel> {
        if self.state.lock().syncs == Syncs::Dead {
            Err(io::Error::other("the node was killed"))
        } else {
            Ok(Kernel)
        }
    }
}

impl Storage for Gate {
    fn sectors(&self, file: &File) -> io::Result<Sectors> {
        Kernel.sectors(file)
    }

    fn create(&self, path: &Path) -> io::Result<File> {
        let file = self.kernel()?.create(path)?;
        self.state.lock().written.remove(&file.metadata()?.ino());
        Ok(file)
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.kernel()?.create_dir(path)
    }

    fn open_direct(&self, path: &Path) -> io::Result<File> {
        File::options().write(true).open(path)
    }

    fn write(&self, file: &File, offset: u64, parts: &mut [IoSlice]) -> io::Result<()> {
        let bytes = Vec::from_iter(parts.iter().map(|part| &part[..])).concat();
        self.kernel()?.write(file, offset, parts)?;
        let tagged = bytes.windows(TAG.len() + size_of::<usize>()).filter(|it| it[0] == TAG[0]);
        let numbers = Vec::from_iter(
            tagged.filter_map(|it| it.strip_prefix(TAG)?.try_into().ok()).map(usize::from_le_bytes),
        );
        self.state.lock().written.entry(file.metadata()?.ino()).or_default().extend(numbers);
        Ok(())
    }

    fn set_len(&self, file: &File, bytes: u64) -> io::Result<()> {
        self.kernel()?.set_len(file, bytes)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.kernel()?.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.kernel()?.remove(path)
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        let inode = file.metadata()?.ino();
        let is_witness = fs::metadata(&self.witness).is_ok_and(|it| it.ino() == inode);
        let mut state = self.state.lock();
        let written = state.written.get(&inode).cloned().unwrap_or_default();
        if let Syncs::Slow(time) = state.syncs {
            self.changed.wait_for(&mut state, time);
        }
        // A test that fails may never let go.
        let is_held =
            |it: &mut State| it.syncs == Syncs::Held || it.syncs == Syncs::WitnessHeld && is_witness;
        if self.changed.wait_while_for(&mut state, is_held, 4 * TIMEOUT).timed_out()
            || state.syncs == Syncs::Dead
        {
            return Err(io::Error::other("the sync never ended"));
        }
        state.written.entry(inode).or_default().retain(|number| !written.contains(number));
        state.synced.extend(written);
        Ok(())
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.sync(&File::open(dir)?)
    }
}

#[test]
fn a_gate_finds_every_entry_of_a_batch_that_takes_many_writes() {
    let (rig, gates) = Gates::grown(1, timing());
    let log = super::replica_of(&rig, 1).unwrap().log.clone();
    let append = log.write(|store| {
        let last = store.synced.unwrap();
        let entry = |number: usize| LogEntry {
            log_id: log_id(term_of(&last), last.index + 1 + number as u64),
            payload: EntryPayload::Normal(Entry { head: "".into(), body: tagged(number).into() }),
        };
        store.append(&Vec::from_iter((0..100_000).map(entry)))
    });
    rig.runtime.block_on(append).unwrap();
    assert_eq!((0..100_000).filter(|&number| gates.holders(number).is_empty()).count(), 0);
}
