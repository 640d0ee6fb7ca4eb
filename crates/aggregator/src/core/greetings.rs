//! The Helpers that have yet to tell a Leader node whether its cluster is an old copy. Their tasks' uploads wait.

use crate::error::TransientError;
use bytes::Bytes;
use parking_lot::Mutex;
use state::{control::PartnerKey, format};
use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};
use tokio::sync::SetOnce;

/// Which Helpers a Leader node's uploads still wait for.
#[derive(Default)]
pub(crate) struct Greetings {
    /// It is `None` until the node has listed them.
    awaited: Mutex<Option<BTreeSet<PartnerKey>>>,
    /// Older metadata may not show a loss that a Helper has exposed.
    least_version: AtomicU64,
    /// Set once none is awaited.
    pub(crate) all_heard: SetOnce<()>,
    /// Set once uploads are no longer held, and the node may be ready.
    pub(crate) hold_is_over: SetOnce<()>,
}

impl Greetings {
    /// Fails unless the partner's uploads may be judged by this `version` of the metadata.
    #[inline]
    pub(crate) fn check(&self, partner: PartnerKey, version: u64) -> Result<(), TransientError> {
        let is_heard = self.all_heard.initialized() || !self.awaits(partner);
        (is_heard && version >= self.least_version.load(SeqCst)).then_some(()).ok_or(TransientError::Busy(
            "the Helper has yet to say whether this cluster's disks are old copies",
        ))
    }

    pub(crate) fn awaits(&self, partner: PartnerKey) -> bool {
        self.awaited.lock().as_ref().is_none_or(|awaited| awaited.contains(&partner))
    }

    /// Begins the wait for these partners.
    pub(crate) fn begin(&self, partners: BTreeSet<PartnerKey>) {
        *self.awaited.lock() = Some(partners);
        self.keep(0, |_| true);
    }

    /// Ends the wait for a partner. Metadata from `version` on shows what it has said.
    pub(crate) fn end(&self, partner: PartnerKey, version: u64) {
        if self.awaits(partner) {
            self.keep(version, |&other| other != partner);
        }
    }

    pub(crate) fn keep(&self, version: u64, is_awaited: impl FnMut(&PartnerKey) -> bool) {
        if let Some(awaited) = &mut *self.awaited.lock() {
            self.least_version.fetch_max(version, SeqCst);
            awaited.retain(is_awaited);
            if awaited.is_empty() {
                _ = (self.all_heard.set(()), self.hold_is_over.set(()));
            }
        }
    }

    /// Answers another node's call.
    pub(crate) fn answer(&self) -> Option<Bytes> {
        let awaited = self.awaited.lock().clone()?;
        Some(format::append(&(awaited, self.least_version.load(SeqCst)), Vec::new()).into())
    }
}
