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
//! A partner that has been out of touch since before the snapshot has heard no later count. But a count carries the machine's
//! uptime, to which the partner adds the time since it heard it. A machine whose uptime falls short of that has gone back or stood
//! still, and recovers in either case. Counts that were put back as files are in a new file, and void the marks too.
//!
//! Release 0.6.0 ignores counts, and leaves marks without any. Those go on in a series that follows from the boot's ID, so that a
//! snapshot from before an upgrade comes back to the same series.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::api::NodeId;
use crate::disk::{Disk, files};
use crate::log::BOOT;
use crate::message::{Heartbeat, Request, to_blob};
use crate::net::{CallError, Packet, SendPermit};

/// Which blob of an answer to heartbeats holds the counts.
const BLOB: usize = 2;
/// A machine's uptime may fall this far short of what a partner expects, as it does in a live migration.
const STANDSTILL: Duration = Duration::from_secs(1);
/// Two machines' clocks drift apart by less than one part in this many.
const DRIFT_PARTS: u32 = 1000;

/// One node's count for one partner.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Count {
    series: u64,
    number: u64,
    /// What that node's [`uptime`] has reached at least.
    uptime: Duration,
}

/// A partner's last count, and this machine's uptime when that came.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Heard {
    count: Count,
    at: Duration,
}

/// A file's inode and time of birth, which tell it from a copy.
type FileId = (u64, Option<SystemTime>);

/// What is kept beside the marks.
#[derive(Clone, Serialize, Deserialize)]
struct Record {
    /// The file is never synced, so it is believed only until the next reboot.
    boot: Vec<u8>,
    series: u64,
    /// This node's count for each partner. None is given out before it is stored.
    own: BTreeMap<NodeId, u64>,
    heard: BTreeMap<NodeId, Heard>,
}

struct State {
    record: Record,
    /// The partners that have been in touch since the record was last stored.
    in_touch: BTreeSet<NodeId>,
    /// Whether this node is some group's only voter. That cannot recover, so a mere standstill must not cost it its mark.
    is_sole_voter: bool,
    next: CancellationToken,
}

/// One node's counts.
pub(crate) struct Rollbacks {
    disk: Arc<Disk>,
    state: Mutex<State>,
}

/// How long the machine has run, by a clock that nothing sets or slews.
pub(crate) fn uptime() -> Duration {
    clock_gettime(ClockId::MonotonicRaw).try_into().unwrap_or_default()
}

fn file_id(metadata: fs::Metadata) -> FileId {
    (metadata.ino(), metadata.created().ok())
}

/// Makes sure that the marks have counts beside them. Call it before making a mark while no node runs.
pub(crate) fn begin_counts(disk: &Disk) {
    Record::open(disk);
}

fn give_up_marks(disk: &Disk) {
    if let Err(error) = disk.remove_marks() {
        tracing::error!(%error, "cannot remove the marks");
    }
}

impl Record {
    /// The counts of the last process on this machine, if it has not rebooted since. Otherwise it stores new ones.
    fn open(disk: &Disk) -> Self {
        let series = match Self::read(disk) {
            Some((record, id)) if fs::metadata(disk.counts_path()).map(file_id).ok() == Some(id) => {
                return record;
            }
            Some(_) => {
                tracing::warn!(
                    "the marks have been put back from a snapshot or a copy, so the replicas recover"
                );
                give_up_marks(disk);
                rand::random()
            }
            None if disk.marks().is_ok_and(|marks| !marks.is_empty()) => files::checksum(&BOOT).into(),
            None => rand::random(),
        };
        let record = Self { boot: BOOT.clone(), series, own: BTreeMap::new(), heard: BTreeMap::new() };
        // If the folder is full, the counts stand still.
        _ = record.write(disk);
        record
    }

    /// Also returns the file that it was written to.
    fn read(disk: &Disk) -> Option<(Self, FileId)> {
        let checked: Vec<u8> = files::decode(&fs::read(disk.counts_path()).ok()?).ok()?;
        files::decode(files::intact(&checked)?).ok().filter(|(record, _): &(Self, _)| record.boot == *BOOT)
    }

    /// Overwrites the start of the file with one small write, as a mark is.
    fn write(&self, disk: &Disk) -> io::Result<()> {
        let file = fs::File::options().write(true).create(true).truncate(false).open(disk.counts_path())?;
        let mut checked = files::encode(&(self, file_id(file.metadata()?)));
        checked.extend(files::checksum(&checked).to_le_bytes());
        file.write_all_at(&files::encode(&checked), 0)
    }
}

impl State {
    fn own(&self, peer: NodeId) -> Count {
        let number = self.record.own.get(&peer).copied().unwrap_or(0);
        Count { series: self.record.series, number, uptime: uptime() }
    }

    /// How far `peer` must have come by now.
    fn expected_of(&self, peer: NodeId) -> Option<Count> {
        let Heard { count, at } = *self.record.heard.get(&peer)?;
        let since = uptime().saturating_sub(at);
        Some(Count { uptime: count.uptime.saturating_add(since - since / DRIFT_PARTS), ..count })
    }
}

impl Rollbacks {
    /// Reads the counts of the last process on this machine, if it has not rebooted since.
    pub(crate) fn open(disk: Arc<Disk>) -> Self {
        let (record, next) = (Record::open(&disk), CancellationToken::new());
        Self { disk, state: State { record, in_touch: BTreeSet::new(), is_sole_voter: false, next }.into() }
    }

    /// Notes whether this node is some group's only voter.
    pub(crate) fn note_sole_voter(&self, is_sole_voter: bool) {
        self.state.lock().is_sole_voter = is_sole_voter;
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
        let heard = self.state.lock().expected_of(peer);
        let link = slot.link().clone();
        let reply = slot.send(Packet::new(&(Request::Heartbeats(heartbeats), heard), Vec::new())).await?;
        let counts =
            reply.blobs.get(BLOB).and_then(|blob| files::decode::<(Count, Option<Count>)>(blob).ok());
        if let Some((theirs, repeated)) = counts {
            let mut state = self.state.lock();
            self.compare(&mut state, peer, repeated);
            let news = Heard { count: theirs, at: uptime() };
            let heard = state.record.heard.entry(peer).or_insert(news);
            if heard.count.series != theirs.series || heard.count.number <= theirs.number {
                *heard = news;
            }
        }
        link.note_greeted();
        Ok(reply)
    }

    /// The other end of [`Self::exchange`]. It takes what follows the request, and returns the answer's last blob.
    pub(crate) fn answer(&self, peer: NodeId, repeated: &[u8]) -> Bytes {
        let mut state = self.state.lock();
        self.compare(&mut state, peer, files::decode(repeated).unwrap_or(None));
        to_blob(&(state.own(peer), state.expected_of(peer)))
    }

    fn compare(&self, state: &mut State, peer: NodeId, repeated: Option<Count>) {
        state.in_touch.insert(peer);
        let own = state.own(peer);
        let Some(expected) = repeated.filter(|it| it.series == own.series) else { return };
        if expected.number > own.number {
            tracing::warn!(%peer, "this machine has been put back from a snapshot, so its replicas recover");
        } else if expected.uptime > own.uptime + STANDSTILL && !state.is_sole_voter {
            tracing::warn!(%peer, "this machine has stood still or been put back from a snapshot, so its replicas recover");
        } else {
            return;
        }
        give_up_marks(&self.disk);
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
