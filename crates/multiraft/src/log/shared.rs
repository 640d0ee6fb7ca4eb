//! The shared log: one write-ahead log for the small appends of all of a node's replicas, so that they share a sync.
//!
//! It is a series of segments like any replica's log, and each of its records holds one entry of some replica. Such an
//! entry is durable, but *unsettled*: it also stays in memory until the replica's own segments get it, in one large
//! batch with its neighbours. Only a start reads the shared log back. A segment is released once all that it holds is
//! settled. Entries that stay unsettled, as a damaged replica's do, are *carried*: they are copied to the end, so that they
//! keep no other's records on disk.
//!
//! Each record has its replica's [`Tag`], which changes whenever that replica opens or cuts its log. So the records
//! that have the current tag are parts of one unbroken history, and those that carry on from the end of the replica's
//! segments are its log. Whatever is missing from the shared log, the replica is left with a log that it once had: it
//! is an old copy, and never a wrong one.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use openraft::EntryPayload;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::appender::{Appender, Zeros};
use super::rota::Rota;
use super::segments::path_in;
use crate::api::{Entry, GroupId};
use crate::disk::Disk;
use crate::disk::files::{self, damage, decode, encode};
use crate::raft::{LogEntry, log_id, weight};

/// A batch of up to the first size is *light*, and belongs here. Writing a larger one twice would cost more than its sync
/// does, unless the disk is short of operations. One past the second size is never light.
const LIGHT_BATCH_BYTES: Range<usize> = (64 << 10)..(1 << 20);
/// On a disk that is short of operations, batches grow with the waits. There a batch is light if its log grows no
/// faster than this.
const LIGHT_BYTES_PER_SEC: f64 = 6e6;
/// A replica settles once it has this much unsettled. This limit and the next two are drawn at random, so that groups and
/// their replicas settle out of step.
const UNSETTLED_BYTES: Range<usize> = (1 << 20)..(2 << 20);
/// Or once the shared log has grown by this much.
const SETTLE_AFTER_BYTES: Range<u64> = (24 << 20)..(48 << 20);
/// Or after this many checkpoint intervals, if no checkpoint has had it settle by then.
const SETTLE_AFTER_INTERVALS: Range<f64> = 1.0..1.5;
/// The shared log takes nothing while it is this long, as when a replica that has stopped cannot settle. Nor does it
/// while the disk is this close to its reserve, so that settling never needs the reserve.
const MAX_BYTES: u64 = 96 << 20;
/// The shared log's segments grow in large steps, since every append on the node waits for its syncs. They begin
/// late, since the trickles of all of an idle node's logs add up here.
const ZEROS: Zeros = Zeros { min_bytes: 1 << 20, max_bytes: 4 << 20, max_batch_bytes: u64::MAX };
/// After damage, records are numbered from this far past the damaged segment's first. No segment holds so many.
const RECORDS_PAST_DAMAGE: u64 = 1 << 32;

/// Whose entry a record holds.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tag {
    pub group: GroupId,
    /// Tells apart the group's replicas on this node, and the histories of each.
    pub history: u64,
}

/// One node's shared log. Its calls block, apart from those that only ask.
pub(crate) struct SharedLog {
    pub disk: Arc<Disk>,
    /// The logs whose appends wait for the next batch.
    pub(super) rota: Rota,
    checkpoint_interval: Duration,
    /// `None` until [`Self::tend`] has opened it, and after a failure. Locked before `state`.
    writer: Mutex<Option<Writer>>,
    state: Mutex<State>,
}

struct Writer {
    appender: Appender,
    /// When it was last seen to that old records can leave the disk.
    rolled_at: Instant,
}

#[derive(Default)]
struct State {
    /// Whether there is a shared log on disk, or may be.
    exists: bool,
    /// The size of its segments, while it can be written.
    size_bytes: Option<u64>,
    /// How much it has taken since it was opened.
    taken_bytes: u64,
    unsettled: HashMap<GroupId, Unsettled>,
    /// The groups that have not been opened since the shared log was found damaged.
    in_doubt: HashSet<GroupId>,
}

/// The entries of one replica that may be in none of its segments.
struct Unsettled {
    history: u64,
    entries: Vec<LogEntry>,
    /// How much more may join them.
    room_bytes: usize,
    /// The number of the record that holds the first.
    first_record: u64,
    /// When they are due to be settled, and at what value of [`State::taken_bytes`] if that comes sooner.
    due: (Instant, u64),
    /// The value of [`State::taken_bytes`] when they were last carried.
    carried_at: Option<u64>,
}

impl SharedLog {
    /// Reads the node's shared log, if it has one. Damage is no error, nor is a file that cannot be read on a disk that works.
    pub(crate) fn open(disk: Arc<Disk>, checkpoint_interval: Duration) -> io::Result<Arc<Self>> {
        let (writer, state) = Default::default();
        let shared = Self { disk, rota: Rota::default(), checkpoint_interval, writer, state };
        if shared.disk.shared_dir().try_exists()? {
            shared.read_back()?;
        }
        Ok(Arc::new(shared))
    }

    fn read_back(&self) -> io::Result<()> {
        let groups = HashSet::from_iter(self.disk.groups()?);
        let mut state = self.state.lock();
        state.exists = true;
        let mut is_whole = false;
        if let Some(appender) = open_appender(&self.disk)? {
            let keep = |record: LogEntry| {
                let number = record.log_id.index;
                let (tag, entry) = unwrap_record(record)?;
                if groups.contains(&tag.group) {
                    state.add(tag, number, &[entry], self.checkpoint_interval);
                }
                Ok(())
            };
            is_whole = appender.segments.salvage(&self.disk, appender.codec(), keep)?;
        }
        if !is_whole {
            tracing::error!("the shared log is damaged: every replica here will recover as an old copy");
            state.in_doubt = groups;
        }
        Ok(())
    }

    /// Whether records of the node's replicas may be on disk.
    pub(super) fn exists(&self) -> bool {
        self.state.lock().exists
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.state.lock().size_bytes.unwrap_or(0)
    }

    /// Whether a replica's next batch belongs here. If not, writing it to its own segments also settles the rest.
    pub(super) fn takes(&self, group: GroupId, entries: &[LogEntry], since_last_batch: Duration) -> bool {
        let bytes: usize = entries.iter().map(weight).sum();
        let allowance = if self.disk.gap().is_zero() { Duration::ZERO } else { since_last_batch };
        let light_bytes = (LIGHT_BYTES_PER_SEC * allowance.as_secs_f64()) as usize;
        let state = self.state.lock();
        let may_grow =
            |unsettled: &Unsettled| bytes <= unsettled.room_bytes && state.taken_bytes < unsettled.due.1;
        !entries.is_empty()
            && bytes <= light_bytes.clamp(LIGHT_BATCH_BYTES.start, LIGHT_BATCH_BYTES.end)
            && self.has_room(&state)
            && state.unsettled.get(&group).is_none_or(may_grow)
    }

    fn has_room(&self, state: &State) -> bool {
        state.size_bytes.is_some_and(|bytes| bytes < MAX_BYTES) && self.disk.space.room_bytes() > MAX_BYTES
    }

    /// Makes the next entries of several replicas durable, with one write and one sync.
    pub(super) fn append(&self, batches: &[(Tag, &[LogEntry])]) -> io::Result<()> {
        self.with_writer(|Writer { appender, .. }| {
            let mut number = appender.end();
            let written_bytes = append_records(appender, batches)?;
            let mut state = self.state.lock();
            state.taken_bytes += written_bytes;
            for (tag, entries) in batches {
                state.add(*tag, number, entries, self.checkpoint_interval);
                number += entries.len() as u64;
            }
            Ok(())
        })
    }

    /// The entries that carry on a replica's log from `index`.
    pub(super) fn entries_from(&self, tag: Tag, index: u64) -> Vec<LogEntry> {
        let state = self.state.lock();
        let Some(unsettled) = state.unsettled.get(&tag.group).filter(|it| it.history == tag.history) else {
            return Vec::new();
        };
        let later = unsettled.entries.iter().skip_while(|entry| entry.log_id.index < index);
        let unbroken = later.zip(index..).take_while(|(entry, index)| entry.log_id.index == *index);
        unbroken.map(|(entry, _)| entry.clone()).collect()
    }

    /// The unsettled entries of an open replica in `range`. Empty unless the first is among them.
    pub(super) fn read(&self, group: GroupId, range: Range<u64>) -> Vec<LogEntry> {
        let state = self.state.lock();
        let entries = state.unsettled.get(&group).map_or(&[][..], |unsettled| &unsettled.entries);
        let Ok(first) = entries.binary_search_by_key(&range.start, |entry| entry.log_id.index) else {
            return Vec::new();
        };
        entries[first..].iter().take((range.end - range.start) as usize).cloned().collect()
    }

    /// Drops whatever a replica that has just opened did not take for its entries.
    pub(super) fn keep_only(&self, group: GroupId, entries: Vec<LogEntry>) {
        if entries.is_empty() {
            self.forget(group);
        } else if let Some(unsettled) = self.state.lock().unsettled.get_mut(&group) {
            unsettled.entries = entries;
        }
    }

    /// Notes that a group needs none of its records any more, because it has settled them or has been deleted.
    pub(crate) fn forget(&self, group: GroupId) {
        self.state.lock().unsettled.remove(&group);
    }

    /// Whether damage may have cost the group entries. It says so once.
    pub(super) fn take_doubt(&self, group: GroupId) -> bool {
        self.state.lock().in_doubt.remove(&group)
    }

    /// Whether a replica should settle now, although it has nothing to append.
    pub(super) fn is_due(&self, group: GroupId) -> bool {
        let state = self.state.lock();
        state.unsettled.get(&group).is_some_and(|Unsettled { due: (time, bytes), .. }| {
            Instant::now() >= *time || state.taken_bytes >= *bytes || !self.has_room(&state)
        })
    }

    /// Opens the shared log for writing if it is not open and may be, and gets rid of what is settled. It is called
    /// about once a second.
    pub(crate) fn tend(&self) -> io::Result<()> {
        let is_short = self.disk.space.room_bytes() <= MAX_BYTES;
        let mut slot = self.writer.lock();
        if slot.is_none() {
            let may_begin = self.disk.has_new_log_format() && !is_short;
            if !self.exists() && !may_begin {
                return Ok(());
            }
            self.state.lock().exists = true;
            if !self.disk.shared_dir().try_exists()? {
                create(&self.disk)?;
            }
            let Some(appender) = open_appender(&self.disk)? else { return Ok(()) };
            *slot = Some(Writer { appender, rolled_at: Instant::now() });
        }
        drop(slot);
        self.with_writer(|Writer { appender, rolled_at }| {
            if is_short || rolled_at.elapsed() >= self.checkpoint_interval {
                *rolled_at = Instant::now();
                if appender.delete_idle_spares(if is_short {
                    Duration::ZERO
                } else {
                    self.checkpoint_interval
                }) {
                    appender.end_segment()?;
                }
                self.carry_overdue(appender)?;
            }
            let needed = self.state.lock().unsettled.values().map(|unsettled| unsettled.first_record).min();
            // One at a time, so that no crash leaves a gap between segments, which would look like damage.
            while let Some(next) =
                appender.segments.second_index().filter(|&it| needed.is_none_or(|at| it <= at))
            {
                appender.release_before(next)?;
                self.disk.storage.sync_dir(&self.disk.shared_dir().join("log"))?;
            }
            Ok(())
        })
    }

    /// Copies the entries that should have been settled by now to a new segment, unless nothing has followed their last copy.
    fn carry_overdue(&self, appender: &mut Appender) -> io::Result<()> {
        let state = self.state.lock();
        let is_overdue =
            |it: &Unsettled| Instant::now() >= it.due.0 && it.carried_at != Some(state.taken_bytes);
        let overdue =
            state.unsettled.iter().filter(|(_, it)| self.disk.may_carry_records() && is_overdue(it));
        let copies = Vec::from_iter(
            overdue.map(|(&group, it)| (Tag { group, history: it.history }, it.entries.clone())),
        );
        drop(state);
        let bytes: usize = copies.iter().flat_map(|(_, entries)| entries).map(weight).sum();
        if copies.is_empty() || !self.disk.space.fits(bytes as u64) {
            return Ok(());
        }
        appender.end_segment()?;
        let first_record = appender.end();
        append_records(appender, &Vec::from_iter(copies.iter().map(|(tag, entries)| (*tag, &entries[..]))))?;
        let state = &mut *self.state.lock();
        for (tag, _) in copies {
            // It may have settled meanwhile. It cannot have added anything, since that takes the writer.
            if let Some(unsettled) = state.unsettled.get_mut(&tag.group) {
                (unsettled.first_record, unsettled.carried_at) = (first_record, Some(state.taken_bytes));
            }
        }
        Ok(())
    }

    /// Runs one write. If it fails, the writer is not put back, so that nothing follows a batch that may be torn.
    fn with_writer(&self, action: impl FnOnce(&mut Writer) -> io::Result<()>) -> io::Result<()> {
        let mut slot = self.writer.lock();
        let mut writer = slot.take().ok_or_else(|| io::Error::other("the shared log is closed"))?;
        let result = action(&mut writer);
        *slot = result.is_ok().then_some(writer);
        self.state.lock().size_bytes = slot.as_ref().map(|writer| writer.appender.segments.size_bytes());
        result
    }
}

impl State {
    /// Notes entries whose records start at `record`. Records with a new tag make those with the old one void, and
    /// records that go back to an earlier index were carried, and take the place of all before them.
    fn add(&mut self, tag: Tag, record: u64, entries: &[LogEntry], checkpoint_interval: Duration) {
        let index = |entry: Option<&LogEntry>| entry.map(|entry| entry.log_id.index);
        let is_replaced = |earlier: &Unsettled| {
            earlier.history != tag.history || index(entries.first()) <= index(earlier.entries.last())
        };
        if self.unsettled.get(&tag.group).is_some_and(is_replaced) {
            self.unsettled.remove(&tag.group);
        }
        let unsettled = self.unsettled.entry(tag.group).or_insert_with(|| Unsettled {
            history: tag.history,
            entries: Vec::new(),
            room_bytes: rand::random_range(UNSETTLED_BYTES),
            first_record: record,
            due: (
                Instant::now() + checkpoint_interval.mul_f64(rand::random_range(SETTLE_AFTER_INTERVALS)),
                self.taken_bytes + rand::random_range(SETTLE_AFTER_BYTES),
            ),
            carried_at: None,
        });
        unsettled.room_bytes = unsettled.room_bytes.saturating_sub(entries.iter().map(weight).sum());
        unsettled.entries.extend(entries.iter().map(detach));
    }
}

/// Writes several replicas' entries as one batch, and returns its size.
fn append_records(appender: &mut Appender, batches: &[(Tag, &[LogEntry])]) -> io::Result<u64> {
    let entries = batches.iter().flat_map(|(tag, entries)| entries.iter().map(|entry| (*tag, entry)));
    let records =
        (appender.end()..).zip(entries).map(|(number, (tag, entry))| wrap_entry(number, tag, entry));
    appender.append(&Vec::from_iter(records))
}

/// A copy of an entry with memory of its own. The original may be a small part of a large buffer, which would
/// otherwise stay in use for as long as the entry is unsettled.
fn detach(entry: &LogEntry) -> LogEntry {
    let EntryPayload::Normal(Entry { head, body }) = &entry.payload else { return entry.clone() };
    let mut body = Bytes::from([&head[..], body].concat());
    let head = body.split_to(head.len());
    LogEntry { log_id: entry.log_id, payload: EntryPayload::Normal(Entry { head, body }) }
}

/// Makes an empty shared log. It appears whole or not at all. Its `salt` is as a replica's.
fn create(disk: &Disk) -> io::Result<()> {
    let scratch = disk.scratch()?;
    Appender::create(disk, &scratch.path.join("log"))?;
    files::write(disk, &scratch.path.join("salt"), &rand::random::<u64>())?;
    scratch.publish(disk, &disk.shared_dir())
}

/// Opens the segments. If the newest is damaged, it stays as it is, and an empty one follows it after a gap. If nothing
/// can be read, the whole shared log is deleted, and `None` is returned.
fn open_appender(disk: &Arc<Disk>) -> io::Result<Option<Appender>> {
    let dir = disk.shared_dir().join("log");
    let open = || {
        let salt = disk.read_patiently(|| files::read(&disk.cipher, &disk.shared_dir().join("salt")))?;
        let open_segments = || disk.read_patiently(|| Appender::open(disk.clone(), dir.clone(), salt, ZEROS));
        match open_segments() {
            Err(error) if disk.blames_file(&error) => skip_damage(disk, &dir).and_then(|()| open_segments()),
            result => result,
        }
    };
    // A process that was killed may have renamed what it never synced.
    disk.storage.sync_dir(disk.shared_dir().parent().expect("it is in the data directory"))?;
    match open() {
        Err(error) if disk.blames_file(&error) => disk.discard(&disk.shared_dir()).map(|()| None),
        result => result.map(Some),
    }
}

fn skip_damage(disk: &Disk, dir: &Path) -> io::Result<()> {
    let newest = files::numbered(dir)?.pop().ok_or_else(|| damage("no log segment"))?;
    disk.storage.create(&path_in(dir, newest + RECORDS_PAST_DAMAGE)).map(drop)
}

/// The record that holds an entry. Its body is the entry's, and its head is the tag and all the rest.
fn wrap_entry(number: u64, tag: Tag, entry: &LogEntry) -> LogEntry {
    let mut rest = entry.clone();
    let body = body_of(&mut rest).map(std::mem::take).unwrap_or_default();
    let payload = EntryPayload::Normal(Entry { head: encode(&(tag, rest)).into(), body });
    LogEntry { log_id: log_id(0, number), payload }
}

/// The reverse of [`wrap_entry`].
pub(crate) fn unwrap_record(record: LogEntry) -> io::Result<(Tag, LogEntry)> {
    let EntryPayload::Normal(Entry { head, body }) = record.payload else {
        return Err(damage("a record of the shared log holds no entry"));
    };
    let (tag, mut entry) = decode(&head)?;
    if let Some(place) = body_of(&mut entry) {
        *place = body;
    }
    Ok((tag, entry))
}

fn body_of(entry: &mut LogEntry) -> Option<&mut Bytes> {
    match &mut entry.payload {
        EntryPayload::Normal(entry) => Some(&mut entry.body),
        EntryPayload::Blank | EntryPayload::Membership(_) => None,
    }
}
