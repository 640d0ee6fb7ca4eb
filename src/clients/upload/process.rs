//! Tells whether the process that started a running upload has gone.

use std::{fs, os::unix::process::parent_id, path::PathBuf, sync::LazyLock};

use serde::{Deserialize, Serialize};

/// An upload's process, as it began.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Process {
    /// What its IDs are valid in. Containers can share a folder.
    namespace: PathBuf,
    id: u32,
    parent: u32,
}

impl Process {
    /// This one, as it was at the first call. It is `None` on a system without `/proc`.
    pub(super) fn own() -> Option<Self> {
        static OWN: LazyLock<Option<Process>> = LazyLock::new(Process::read);
        OWN.clone()
    }

    fn read() -> Option<Self> {
        Some(Self {
            namespace: fs::read_link("/proc/self/ns/pid").ok()?,
            id: std::process::id(),
            parent: parent_id(),
        })
    }

    /// Whether it is known to have another parent now. It must still be running.
    pub(super) fn is_orphaned(&self) -> bool {
        self.present_parent().is_some_and(|parent| parent != self.parent)
    }

    fn present_parent(&self) -> Option<u32> {
        Self::own().filter(|own| own.namespace == self.namespace)?;
        fs::read_link(format!("/proc/{}/ns/pid", self.id)).ok().filter(|its| *its == self.namespace)?;
        let status = fs::read_to_string(format!("/proc/{}/status", self.id)).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
    }
}
