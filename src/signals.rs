//! Ending a command's work on a signal, so that the command can clean up.

use anyhow::{Result, bail};
use futures::future::select_all;
use tokio::signal::unix::{SignalKind, signal};

/// Does `work`, or drops it and fails when the process is told to end.
pub(crate) async fn interruptible<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut kinds = vec![(SignalKind::interrupt(), "interrupted"), (SignalKind::terminate(), "terminated")];
    // A handler would undo `nohup`.
    if !is_ignored(SignalKind::hangup()) {
        kinds.push((SignalKind::hangup(), "the terminal was closed"));
    }
    let mut arrivals = Vec::new();
    for (kind, cause) in kinds {
        let mut stream = signal(kind)?;
        arrivals.push(Box::pin(async move {
            stream.recv().await;
            cause
        }));
    }
    tokio::select! {
        outcome = work => outcome,
        (cause, ..) = select_all(arrivals) => bail!(cause),
    }
}

fn is_ignored(kind: SignalKind) -> bool {
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    status.is_ok_and(|status| status.sigign & (1 << (kind.as_raw_value() - 1)) != 0)
}
