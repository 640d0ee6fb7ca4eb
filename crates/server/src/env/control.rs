//! Control's machine, whose results are in its [history](super::history).

use std::{io, path::Path};

use bytes::Bytes;
use multiraft::{Checkpointer, Digester, Entry};
use sha2::{Digest, Sha256};
use state::{
    Capability, Machine,
    archive::{Archive, Kind},
    control::Control,
    format::{Checkpoint, comparable},
};

use super::history::{Archived, History, Saved, shorten};

pub(super) struct ControlMachine {
    control: Control,
    history: History,
}

/// Control as a checkpoint holds it, without what is in its files.
pub fn load_control(checkpoint: &[u8]) -> io::Result<Control> {
    state::load(Saved::split(checkpoint)?.state)
}

impl Archived for Control {
    fn archive(&mut self) -> Option<&mut Archive> {
        self.archive()
    }

    fn as_control(&mut self) -> Option<&mut Control> {
        Some(self)
    }
}

impl ControlMachine {
    pub(super) fn open(work_dir: &Path, from: Option<(&[u8], &Path)>) -> io::Result<Self> {
        History::open(work_dir, from).map(|(control, history)| Self { control, history })
    }
}

impl multiraft::Machine for ControlMachine {
    fn apply(&mut self, index: u64, entry: &Entry) -> io::Result<Bytes> {
        self.history.take_up(self.control.archive());
        self.history.apply(|| self.control.apply(index, &entry.head))
    }

    fn query(&self, query: &[u8]) -> io::Result<Bytes> {
        self.history.query(&self.control, query)
    }

    fn query_at_once(&self, query: &[u8]) -> io::Result<Option<Bytes>> {
        self.history.query_at_once(&self.control, query)
    }

    fn checkpoint(&mut self) -> Checkpointer {
        self.history.take_up(self.control.archive());
        self.history.checkpoint(self.control.clone(), |control, _| Ok(state::save(&control)))
    }

    fn digest(&self) -> Digester {
        let mut frozen = self.control.clone();
        let drained = self.history.drain(&mut frozen);
        Box::new(move || {
            if frozen.format().has(Capability::Archives) {
                return drained.hash(&comparable(frozen));
            }
            // Nodes of 0.5.0 hash the state with each body's hash in its place.
            for row in drained.rows() {
                let (key, value) = row?;
                let value = if key.kind == Kind::Body {
                    Bytes::copy_from_slice(&Sha256::digest(value))
                } else {
                    value
                };
                frozen.archive().and_then(|archive| archive.loose.insert(key, value));
            }
            Ok(shorten(Sha256::new_with_prefix(comparable(frozen))))
        })
    }

    fn wants_checkpoint(&self) -> bool {
        false
    }

    fn oldest_needed(&self) -> Option<u64> {
        None
    }

    fn blocks(&self) -> bool {
        self.history.has_files()
    }
}
