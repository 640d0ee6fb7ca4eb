//! The partners among which a Leader shares its memory and disks.

use std::{collections::BTreeSet, sync::atomic::AtomicBool};

use parking_lot::RwLock;
use state::control::{PartnerKey, TaskRecord};

/// A partner, as far as memory and disks go. The tasks without a named one count as one for each Helper's host and port.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub(crate) enum Holder {
    Named(PartnerKey),
    Host(String),
}

impl Holder {
    pub(crate) fn of(task: &TaskRecord) -> Self {
        Self::new(task.owner(), &task.settings.task)
    }

    pub(crate) fn new(owner: PartnerKey, task: &dap::Task) -> Self {
        if owner.is_named() {
            return Self::Named(owner);
        }
        Self::Host(task.helper_url.split('/').nth(2).unwrap_or_default().into())
    }

    pub(crate) fn unless_ended(task: &TaskRecord) -> Option<Self> {
        (!task.closed.has_ended()).then(|| Self::of(task))
    }
}

/// The partners whose uploads this node defers.
#[derive(Default)]
pub(crate) struct OverShare {
    /// Spares nearly every upload the lock.
    pub is_any: AtomicBool,
    pub holders: RwLock<BTreeSet<Holder>>,
}
