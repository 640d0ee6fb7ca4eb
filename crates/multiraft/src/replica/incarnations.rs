//! Incarnations, by which a replica learns that it has since run on another machine.
//!
//! A mark shows only that this machine saw nothing later. If the replica was started elsewhere from a copy of its disk,
//! and then here again, its old disk matches its old mark, though it has forgotten all that it acknowledged there.
//!
//! But there it had no mark, so it had to ask every other member before it took part. So each start without a mark is a new
//! *incarnation*, with a higher number, and each of Raft's messages, inquiries and answers carries all the numbers that its
//! sender knows. A replica refuses the messages of an incarnation that it knows to be superseded, and says what it
//! knows. One that learns that of itself closes. It opens again, as if it had no mark, once a
//! member's call shows that the node's address leads to this machine.
//!
//! The numbers are kept beside the mark. A reboot may clear them, since the replica then hears them all again as it recovers.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::api::GroupId;
use crate::disk::{Disk, files};
use crate::log::Log;
use crate::raft::{ReplicaId, StoredMembership, members};

/// Once the numbers of more replicas than this are known, those of former members are dropped.
const MAX_REPLICAS: usize = 12;
/// The file is padded to this size, which is over twice what that many take.
const FILE_BYTES: usize = 1024;

/// The number of an incarnation. It is the time of its start in microseconds, unless a higher one was known. A replica
/// that has never been without its mark has the number zero.
type Incarnation = u64;

/// What one replica knows of incarnations. It follows the message in a request, where older releases ignore it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Known {
    pub replica: ReplicaId,
    own: Incarnation,
    /// The highest that it has heard of for each replica, itself included.
    highest: BTreeMap<ReplicaId, Incarnation>,
}

/// One replica's [`Known`], which is stored before it is acted on.
pub(crate) struct Incarnations {
    disk: Arc<Disk>,
    group: GroupId,
    known: Mutex<Arc<Known>>,
    /// Notified when this replica is found to be superseded.
    pub superseded: Notify,
}

impl Known {
    /// Whether the replica that knows `other` is an incarnation that is known here to be superseded.
    fn supersedes(&self, other: &Self) -> bool {
        self.highest.get(&other.replica).is_some_and(|&highest| highest > other.own)
    }

    /// This with all that `other` knows, unless none of it is news.
    fn merged(&self, other: &Self, membership: impl FnOnce() -> StoredMembership) -> Option<Self> {
        let is_news = |&(id, number): &(&ReplicaId, &Incarnation)| self.highest.get(id) < Some(number);
        let mut news = other.highest.iter().filter(is_news).peekable();
        news.peek()?;
        let mut merged = self.clone();
        merged.highest.extend(news);
        if merged.highest.len() > MAX_REPLICAS {
            let members = BTreeSet::from_iter(members(membership().membership()));
            merged.highest.retain(|id, _| members.contains(id) || [self.replica, other.replica].contains(id));
        }
        (merged != *self).then_some(merged)
    }
}

impl Incarnations {
    /// Reads what the replica knew when it last ran on this machine.
    pub(crate) fn open(disk: Arc<Disk>, group: GroupId, replica: ReplicaId) -> io::Result<Self> {
        let path = disk.incarnations_path(group);
        let stored = files::unless_missing(fs::read(&path))?;
        let stored: Known =
            files::intact(&stored).and_then(|bytes| files::decode(bytes).ok()).unwrap_or_default();
        let own = if stored.replica == replica { stored.own } else { 0 };
        let known = Known { replica, own, ..stored };
        // This only sets the room aside, which other programs might take before it is needed.
        _ = write(&path, &known);
        Ok(Self { disk, group, known: Mutex::new(known.into()), superseded: Notify::new() })
    }

    pub(crate) fn known(&self) -> Arc<Known> {
        self.known.lock().clone()
    }

    /// Whether this replica is known to have run elsewhere since this incarnation began.
    pub(crate) fn is_superseded(&self) -> bool {
        let known = self.known.lock();
        known.supersedes(&known)
    }

    /// Begins a new incarnation. The replica must recover before it takes part.
    pub(crate) fn begin_anew(&self) -> io::Result<()> {
        let mut known = self.known.lock();
        let mut next = Known::clone(&known);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Incarnation;
        next.own = next.highest.get(&next.replica).map_or(now, |highest| now.max(highest + 1));
        next.highest.insert(next.replica, next.own);
        self.store(&mut known, next)
    }

    /// Takes in what another replica knows, unless its release knows nothing. Returns whether both are their latest
    /// incarnations.
    pub(crate) fn hear(&self, encoded: &[u8], log: &Log) -> io::Result<bool> {
        let Ok(other) = &files::decode::<Known>(encoded) else { return Ok(true) };
        let mut known = self.known.lock();
        if let Some(merged) = known.merged(other, || log.membership()) {
            self.store(&mut known, merged)?;
        }
        if known.supersedes(&known) {
            self.superseded.notify_one();
        }
        Ok(!known.supersedes(&known) && !known.supersedes(other))
    }

    /// This seldom happens, and the file is in memory, so it is not left to the disk's threads.
    ///
    /// A replica that cannot store the numbers must still answer its partners. It gives up its mark instead, so that it
    /// hears them all again at its next start.
    fn store(&self, known: &mut Arc<Known>, next: Known) -> io::Result<()> {
        let path = self.disk.incarnations_path(self.group);
        if let Err(error) = write(&path, &next) {
            tracing::warn!(path = %path.display(), %error, "cannot write, so this replica's next start is a recovery");
            self.disk.remove_mark(self.group)?;
        }
        *known = next.into();
        Ok(())
    }
}

/// Overwrites the file with one small write in place, as a mark is, which takes no more room.
fn write(path: &Path, known: &Known) -> io::Result<()> {
    let mut bytes = files::encode(known);
    bytes.resize(FILE_BYTES, 0);
    bytes.extend(files::checksum(&bytes).to_le_bytes());
    fs::create_dir_all(path.parent().expect("inside the mark directory"))?;
    fs::File::options().write(true).create(true).truncate(false).open(path)?.write_all_at(&bytes, 0)
}
