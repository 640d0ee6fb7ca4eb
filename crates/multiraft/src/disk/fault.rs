//! The errors that stop a replica, sorted by what must be done about them.

use std::io;
use std::sync::Arc;

use tokio::sync::watch;

use super::{Disk, files};
use crate::api::GroupId;

/// Why a replica cannot go on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// What it stored is gone or wrong. It is rebuilt from the others, under a new identity.
    Damage,
    /// An operation failed. It is opened again once the disk works.
    Failure,
    /// The same, but the device reported it. If that recurs on a disk that otherwise works, one of the replica's files is lost.
    Device,
    /// No more files could be opened. It is opened again shortly, and the disk is not to blame.
    OutOfFiles,
    /// It is a sole voter without a mark. See [`Stranded`].
    Stranded,
    /// Its data is sound, but this build cannot go on from it. The disk is not to blame.
    Halted(String),
}

/// The error of a sole voter that starts without its mark. Its disk may be an old copy from when the group
/// was founded, and the group may since have grown. It has no other member to ask.
#[derive(Debug, thiserror::Error)]
#[error("it is its group's only voter, and no mark vouches for its disk")]
pub(crate) struct Stranded;

/// A latch that keeps the first error of any part of one replica. Tripping it stops the replica.
#[derive(Clone)]
pub(crate) struct FaultLatch {
    group: GroupId,
    disk: Arc<Disk>,
    fault: watch::Sender<Option<Fault>>,
}

impl FaultLatch {
    pub(crate) fn new(group: GroupId, disk: Arc<Disk>) -> Self {
        Self { group, disk, fault: watch::Sender::new(None) }
    }

    /// Trips the latch, unless it has tripped already. A failure of the disk also puts the node out of
    /// service.
    pub(crate) fn report(&self, error: &io::Error) {
        let fault = match error.get_ref() {
            Some(cause) if cause.is::<Stranded>() => Fault::Stranded,
            _ if files::is_damage(error) => Fault::Damage,
            _ if files::is_out_of_files(error) => Fault::OutOfFiles,
            _ if error.kind() == io::ErrorKind::Unsupported => Fault::Halted(error.to_string()),
            _ if files::is_device_error(error) => Fault::Device,
            _ => Fault::Failure,
        };
        if self.fault.send_if_modified(|first| first.is_none() && first.replace(fault.clone()).is_none()) {
            tracing::error!(group = %self.group, %error, ?fault, "a replica stops");
            if matches!(fault, Fault::Failure | Fault::Device) {
                self.disk.fail(error);
            }
        }
    }

    /// Passes `result` through, and reports it if it is an error.
    pub(crate) fn check<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| self.report(error))
    }

    /// Makes the latch ignore later errors, such as those that closing a replica causes. Returns the fault
    /// that came before, or `Failure` if none did.
    pub(crate) fn silence(&self) -> Fault {
        let mut fault = Fault::Failure;
        self.fault.send_modify(|first| fault = first.get_or_insert(Fault::Failure).clone());
        fault
    }

    /// Waits until the latch has tripped.
    pub(crate) async fn tripped(&self) {
        _ = self.fault.subscribe().wait_for(Option::is_some).await;
    }
}
