//! The feed by which a node keeps its copy of the metadata current, from format 6 on.
//!
//! Tasks and partners come as the rows that have changed, a page at a time. The rest of the metadata, its *head*, is small
//! and comes whole with each page. A copy is of use only once it is [current](Followed::Current).

use serde::{Deserialize, Serialize};

use super::{
    Changes, ClusterMetadata, DeletedTask, Followed, Partner, PartnerKey, ReadMetadata, Table, TaskRecord,
};
use crate::{Capability, TaskKey, message::requests};

/// A page takes rows of each table until they come to this. Control does nothing else while it writes one.
const PAGE_BYTES: usize = 1 << 20;

requests! {
    V6 Query ReadChanges => Option<MetadataChanges>;
}

/// Asks for the next page of what a copy lacks. The reply is `None` if it lacks nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadChanges {
    /// The copy's [`ClusterMetadata::version`], or zero between two pages.
    pub version: u64,
    tasks: u64,
    deleted: u64,
    partners: u64,
}

/// One page of the feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MetadataChanges {
    head: ClusterMetadata,
    tasks: Changes<TaskKey, TaskRecord>,
    deleted: Changes<TaskKey, DeletedTask>,
    partners: Changes<PartnerKey, Partner>,
}

impl ReadMetadata {
    /// What a node asks that has no copy yet, and so does not know the cluster's format. If that has the feed, the reply is
    /// only the head.
    pub const TO_BEGIN: Self = Self { known: u64::MAX };
}

impl ClusterMetadata {
    /// The question that brings this copy forward.
    pub fn next_changes(&self) -> ReadChanges {
        ReadChanges {
            version: self.version,
            tasks: self.tasks.revision(),
            deleted: self.deleted.revision(),
            partners: self.partners.revision(),
        }
    }

    /// The answer to another copy's question.
    pub fn changes(
        &self,
        ReadChanges { version, tasks, deleted, partners }: ReadChanges,
    ) -> Option<MetadataChanges> {
        (version != self.version).then(|| MetadataChanges {
            head: self.head(),
            tasks: self.tasks.changes_since(tasks, PAGE_BYTES),
            deleted: self.deleted.changes_since(deleted, PAGE_BYTES),
            partners: self.partners.changes_since(partners, PAGE_BYTES),
        })
    }

    /// Takes the answer to [`Self::next_changes`]. A copy that has gone astray begins again with no rows.
    pub fn follow(
        &mut self,
        MetadataChanges { head, tasks, deleted, partners }: MetadataChanges,
    ) -> Followed {
        let mut old = std::mem::replace(self, head);
        let followed =
            old.tasks.follow(tasks).max(old.partners.follow(partners)).max(old.deleted.follow(deleted));
        if followed != Followed::Astray {
            (self.tasks, self.deleted, self.partners) = (old.tasks, old.deleted, old.partners);
        }
        if followed != Followed::Current {
            self.version = 0;
        }
        followed
    }

    /// Whether this copy has had its last page.
    pub fn is_whole(&self) -> bool {
        self.version != 0
    }

    pub(super) fn read(&self, ReadMetadata { known }: ReadMetadata) -> Option<Self> {
        if known == ReadMetadata::TO_BEGIN.known && self.format.has(Capability::TaskTable) {
            return Some(Self { version: 0, ..self.head() });
        }
        (self.version != known).then(|| self.clone())
    }

    fn head(&self) -> Self {
        Self {
            tasks: Table::default(),
            deleted: Table::default(),
            partners: Table::default(),
            ..self.clone()
        }
    }
}
