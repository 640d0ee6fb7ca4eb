//! The witness: a file outside the data directory which says how far each replica is known to have committed.
//!
//! A mark proves that a disk is an old copy only until the next reboot. The witness is synced, so it outlasts one, but for
//! that reason it is written seldom: every few seconds, at a stop, before a replica is deleted, and before an entry is applied
//! that begins a term or is [irrevocable](crate::Machines::is_irrevocable). It only ever lags, so an old copy of it, or none, accuses no
//! disk wrongly. For the same reason nothing stops if it cannot be written.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Cipher, Disk, Pool, files};
use crate::api::GroupId;
use crate::raft::{LogId, ReplicaId};

/// The most replicas that it tells of. Deleted ones stay until then, since an old copy of the disk still holds them.
const MAX_REPLICAS: usize = 4096;

/// One node's witness.
pub(crate) struct Witness {
    path: PathBuf,
    /// It is on another disk, if the operator has one, and must not hold up the data's threads.
    thread: Pool,
    state: Mutex<State>,
}

struct State {
    /// The latest to have moved on is last.
    replicas: Vec<(GroupId, ReplicaId, LogId)>,
    is_saved: bool,
    /// Whether the last write failed, so that a run of failures is logged once.
    is_failing: bool,
}

impl Witness {
    /// One that cannot be read is as good as none.
    pub(super) fn open(cipher: &Cipher, path: PathBuf) -> io::Result<Self> {
        let replicas = files::patiently(|| files::read(cipher, &path)).unwrap_or_default();
        let state = Mutex::new(State { replicas, is_saved: true, is_failing: false });
        Ok(Self { path, thread: Pool::new("disk-witness", 1, 0)?, state })
    }

    /// The last committed entry that this very replica is known to have had.
    pub(crate) fn committed(&self, group: GroupId, id: ReplicaId) -> Option<LogId> {
        self.state.lock().replicas.iter().find(|it| (it.0, it.1) == (group, id)).map(|it| it.2)
    }

    /// Notes an entry that is committed, and that the replica has synced.
    pub(crate) fn note(&self, group: GroupId, id: ReplicaId, committed: Option<LogId>) {
        let Some(committed) = committed else { return };
        let mut state = self.state.lock();
        let known = state.replicas.iter().rposition(|it| (it.0, it.1) == (group, id));
        if known.is_some_and(|at| state.replicas[at].2 >= committed) {
            return;
        }
        if let Some(at) = known.or((state.replicas.len() >= MAX_REPLICAS).then_some(0)) {
            state.replicas.remove(at);
        }
        state.replicas.push((group, id, committed));
        state.is_saved = false;
    }

    /// Syncs what has been noted. It gives up after the disk's timeout.
    pub(crate) async fn save(disk: &Arc<Disk>) {
        if disk.witness.thread.longest_running() >= disk.timeout {
            return;
        }
        let owner = disk.clone();
        let write = move || {
            let Self { path, state, .. } = &owner.witness;
            let replicas = {
                let mut state = state.lock();
                if std::mem::replace(&mut state.is_saved, true) {
                    return Ok(());
                }
                state.replicas.clone()
            };
            let result = files::replace(&owner, path, &replicas);
            let mut state = state.lock();
            state.is_saved &= result.is_ok();
            if let (false, Err(error)) = (std::mem::replace(&mut state.is_failing, result.is_err()), result) {
                tracing::warn!(%error, "cannot write the witness, so old copies of every disk may go unnoticed");
            }
            Ok(())
        };
        _ = tokio::time::timeout(disk.timeout, disk.witness.thread.run(write)).await;
    }
}
