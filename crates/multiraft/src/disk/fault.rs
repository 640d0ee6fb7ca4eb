//! x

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
    /// No more files could be opened. It is opened again shortly, and the disk is not to blame.
    OutOfFiles,
    /// See [`Stranded`].
    Stranded,
    /// Its data is sound, but this build cannot go on from it. The disk is not to blame.
    Halted(String),
}

/// A sole voter may be an old copy of a founder whose group has since grown, and has nobody to ask.
#[derive(Debug, thiserror::Error)]
#[error("it is its group's only voter, and no mark vouches for its disk")]
pub(crate) struct Stranded;

/// Where the parts of one replica report the first error that stops it.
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

    pub(crate) fn report(&self, error: &io::Error) {
        let fault = match error.get_ref() {
            Some(cause) if cause.is::<Stranded>() => Fault::Stranded,
            _ if files::is_damage(error) => Fault::Damage,
            _ if files::is_out_of_files(error) => Fault::OutOfFiles,
            _ if error.kind() == io::ErrorKind::Unsupported => Fault::Halted(error.to_string()),
            _ => Fault::Failure,
        };
        if self.fault.send_if_modified(|first| first.is_none() && first.replace(fault.clone()).is_none()) {
            tracing::error!(group = %self.group, %error, ?fault, "a replica stops");
            if fault == Fault::Failure {
                self.disk.fail(error);
            }
        }
    }

    pub(crate) fn check<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| self.report(error))
    }

    /// Ignores the errors that closing a replica causes, and returns the fault that came before.
    pub(crate) fn silence(&self) -> Fault {
        let mut fault = Fault::Failure;
        self.fault.send_modify(|first| fault = first.get_or_insert(Fault::Failure).clone());
        fault
    }

    pub(crate) async fn tripped(&self) {
        _ = self.fault.subscribe().wait_for(Option::is_some).await;
    }
}
