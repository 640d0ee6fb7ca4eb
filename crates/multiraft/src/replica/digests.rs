//! The digests of its machine's state that a replica makes, so that it can be [compared](super::comparison) with another.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

use openraft::LogIdOptionExt;

use super::Replica;
use super::applier::Applier;
use crate::api::Machine;
use crate::message::{Account, Refusal};

/// The most digests that a replica remembers. Each comparison with each partner takes one.
const KEPT: usize = 16;

/// The digests that were asked for, by the last entry that each includes. One is unset until it has been worked out.
#[derive(Default)]
pub(crate) struct Digests(BTreeMap<u64, Arc<OnceLock<u64>>>);

impl Digests {
    pub(super) fn is_wanted(&self, index: u64) -> bool {
        self.0.contains_key(&index)
    }
}

impl Applier {
    /// The digest as of `earliest`, or as of the last applied entry if the machine has gone past that unasked. Returns which.
    /// It is worked out in the background, once the machine is there.
    async fn digest(self: &Arc<Self>, earliest: u64) -> io::Result<(u64, Option<u64>)> {
        self.with_machine(move |this, machine| {
            let mut progress = this.progress.lock();
            let applied = progress.applied.index();
            let digests = &mut progress.digests.0;
            let index =
                if digests.contains_key(&earliest) { earliest } else { earliest.max(applied.unwrap_or(0)) };
            if let Some(known) = digests.get(&index) {
                return Ok((index, known.get().copied()));
            }
            if digests.len() >= KEPT {
                digests.pop_first();
            }
            digests.insert(index, Arc::default());
            drop(progress);
            if applied == Some(index) {
                this.begin_digest(machine, index);
            }
            Ok((index, None))
        })
        .await
    }

    /// Freezes the machine, which has just reached an `index` that is wanted.
    pub(super) fn begin_digest(&self, machine: &dyn Machine, index: u64) {
        let Some(slot) = self.progress.lock().digests.0.get(&index).map(Arc::downgrade) else { return };
        let (digester, latch) = (machine.digest(), self.resources.latch.clone());
        self.resources.verifier.spawn(move || match (digester(), slot.upgrade()) {
            (Ok(digest), Some(slot)) => _ = slot.set(digest),
            (Err(error), Some(_)) => latch.report(&error),
            // The machine may have been replaced, and its files deleted.
            (_, None) => {}
        });
    }
}

impl Replica {
    /// What this replica holds as of the entry at `earliest`, or as of a later one. Ask again for that one until it is known.
    pub(crate) async fn account(&self, earliest: u64) -> Result<Account, Refusal> {
        let unavailable = |_| Refusal::Unavailable;
        self.raft.get().ok_or(Refusal::Unavailable)?;
        let (index, state) = self.applier.digest(earliest).await.map_err(unavailable)?;
        // In the queue of writes, so that the table has every entry that has been applied.
        let read = self.log.write(|store| Ok((store.meta.purged, store.terms.as_ref().clone())));
        let (purged, terms) = read.await.map_err(unavailable)?;
        let has_applied = self.applier.applied().index() >= Some(index);
        Ok(Account {
            index,
            has_applied,
            state,
            first: purged.next_index(),
            terms,
            is_trusted: self.is_trusted(),
        })
    }
}
