//! How a node learns that its whole machine has been put back from a snapshot.
//!
//! A snapshot of a machine's memory brings back its marks with its disk, and often its running process too. Nothing on the
//! machine shows that, but its partners remember what it has told them since. So a node keeps a *count* for each partner, raises
//! it at about every beat on which they are in touch, and gives it in its answers to heartbeats. Each heartbeat and each answer
//! repeats the last count that its sender has heard. A node that is given a count which it has not reached has gone back in
//! time. It gives up its marks, and its replicas recover.
//!
//! Going back breaks every connection that has been used since. So counts are compared on each new connection before any of
//! Raft's messages takes it. They are kept beside the marks, and a reboot begins a new *series* of them.
//!
//! A partner that has been out of touch since before the snapshot cannot tell. Nor can release 0.6.0, which ignores counts.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::api::NodeId;
use crate::disk::{Disk, files};
use crate::log::BOOT;
use crate::message::{Heartbeat, Request, to_blob};
use crate::net::{CallError, Packet, SendPermit};

/// Which blob of an answer to heartbeats holds the counts.
const BLOB: usize = 2;

/// One node's count for one partner.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Count {
    series: u64,
    number: u64,
}

/// What is kept beside the marks.
#[derive(Clone, Serialize, Deserialize)]
struct Record {
    /// The file is never synced, so it is believed only until the next reboot.
    boot: Vec<u8>,
    series: u64,
    /// This node's count for each partner. None is given out before it is stored.
    own: BTreeMap<NodeId, u64>,
    heard: BTreeMap<NodeId, Count>,
}

struct State {
    record: Record,
    /// The partners that have been in touch since the record was last stored.
    in_touch: BTreeSet<NodeId>,
    next: CancellationToken,
}

/// One node's counts.
pub(crate) struct Rollbacks {
    disk: Arc<Disk>,
    state: Mutex<State>,
}

impl Record {
    fn read(disk: &Disk) -> Option<Self> {
        let checked: Vec<u8> = files::decode(&fs::read(disk.counts_path()).ok()?).ok()?;
        files::decode(files::intact(&checked)?).ok().filter(|record: &Self| record.boot == *BOOT)
    }

    /// Overwrites the start of the file with one small write, as a mark is.
    fn write(&self, disk: &Disk) -> io::Result<()> {
        let mut checked = files::encode(self);
        checked.extend(files::checksum(&checked).to_le_bytes());
        let file = fs::File::options().write(true).create(true).truncate(false).open(disk.counts_path())?;
        file.write_all_at(&files::encode(&checked), 0)
    }
}

impl State {
    fn own(&self, peer: NodeId) -> Count {
        Count { series: self.record.series, number: self.record.own.get(&peer).copied().unwrap_or(0) }
    }
}

impl Rollbacks {
    /// Reads the counts of the last process on this machine, if it has not rebooted since.
    pub(crate) fn open(disk: Arc<Disk>) -> Self {
        let record = Record::read(&disk).unwrap_or_else(|| Record {
            boot: BOOT.clone(),
            series: rand::random(),
            own: BTreeMap::new(),
            heard: BTreeMap::new(),
        });
        Self {
            disk,
            state: State { record, in_touch: BTreeSet::new(), next: CancellationToken::new() }.into(),
        }
    }

    /// A token that is cancelled when this node next learns that it has gone back. Take it before reading a mark.
    pub(crate) fn next(&self) -> CancellationToken {
        self.state.lock().next.clone()
    }

    /// Sends heartbeats to `peer`, and compares counts with it on that connection.
    pub(crate) async fn exchange(
        &self,
        peer: NodeId,
        slot: SendPermit,
        heartbeats: Vec<Heartbeat>,
    ) -> Result<Packet, CallError> {
        let heard = self.state.lock().record.heard.get(&peer).copied();
        let link = slot.link().clone();
        let reply = slot.send(Packet::new(&(Request::Heartbeats(heartbeats), heard), Vec::new())).await?;
        let counts =
            reply.blobs.get(BLOB).and_then(|blob| files::decode::<(Count, Option<Count>)>(blob).ok());
        if let Some((theirs, repeated)) = counts {
            let mut state = self.state.lock();
            self.compare(&mut state, peer, repeated);
            let heard = state.record.heard.entry(peer).or_insert(theirs);
            if heard.series != theirs.series || heard.number < theirs.number {
                *heard = theirs;
            }
        }
        link.note_greeted();
        Ok(reply)
    }

    /// The other end of [`Self::exchange`]. It takes what follows the request, and returns the answer's last blob.
    pub(crate) fn answer(&self, peer: NodeId, repeated: &[u8]) -> Bytes {
        let mut state = self.state.lock();
        self.compare(&mut state, peer, files::decode(repeated).unwrap_or(None));
        to_blob(&(state.own(peer), state.record.heard.get(&peer)))
    }

    fn compare(&self, state: &mut State, peer: NodeId, repeated: Option<Count>) {
        state.in_touch.insert(peer);
        let own = state.own(peer);
        if !repeated.is_some_and(|it| it.series == own.series && it.number > own.number) {
            return;
        }
        tracing::warn!(%peer, "this machine has been put back from a snapshot, so its replicas recover");
        if let Err(error) = self.disk.remove_marks() {
            tracing::error!(%error, "cannot remove the marks");
        }
        std::mem::take(&mut state.next).cancel();
        state.record.series = rand::random();
    }

    /// Raises the count of each partner that has been in touch, and stores what has been heard. The other counts stay, or a node
    /// that has gone back would catch up with them. It blocks, and has one caller.
    pub(crate) fn advance(&self) -> io::Result<()> {
        let (mut record, in_touch) = {
            let mut state = self.state.lock();
            (state.record.clone(), std::mem::take(&mut state.in_touch))
        };
        if !in_touch.is_empty() {
            in_touch.into_iter().for_each(|peer| *record.own.entry(peer).or_default() += 1);
            record.write(&self.disk)?;
            self.state.lock().record.own = record.own;
        }
        Ok(())
    }
}
