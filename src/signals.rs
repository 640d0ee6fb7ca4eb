//! Ending a command's work on a signal, so that the command can clean up.

use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Result, bail};
use futures::future::select_all;
use tokio::signal::unix::{SignalKind, signal};

/// The signals that ask a process to end.
pub(crate) const ENDING: [SignalKind; 3] =
    [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];

/// Each of them, and whether the command has yet to [take it over](take_over).
static UNHANDLED: LazyLock<[(SignalKind, Arc<AtomicBool>); 3]> =
    LazyLock::new(|| ENDING.map(|kind| (kind, Arc::new(true.into()))));

/// Has a container's process 1 end on the signals that would end any other. The kernel drops those that it has no handler for.
pub(crate) fn heed_as_first_process() -> Result<()> {
    if std::process::id() == 1 {
        for (kind, is_unhandled) in UNHANDLED.iter().filter(|(kind, _)| !is_ignored(*kind)) {
            let number = kind.as_raw_value();
            signal_hook::flag::register_conditional_shutdown(number, 128 + number, is_unhandled.clone())?;
        }
    }
    Ok(())
}

/// Says that the command handles these signals itself from now on.
pub(crate) fn take_over(kinds: &[SignalKind]) {
    for (_, is_unhandled) in UNHANDLED.iter().filter(|(kind, _)| kinds.contains(kind)) {
        is_unhandled.store(false, SeqCst);
    }
}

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
        take_over(&[kind]);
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

/// Like [`interruptible`], for work that writes to a reader which may have stalled. Such a write holds up the thread, so
/// a task on another ends the process if the signal goes unheeded. It needs a runtime with several threads.
pub(crate) async fn interruptible_despite_output<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    /// How long the work has to notice a signal.
    const NOTICE: Duration = Duration::from_secs(3);
    /// How long the command then has to clean up.
    const CLEAN_UP: Duration = Duration::from_secs(12);
    let (_at_work, ended) = tokio::sync::oneshot::channel::<()>();
    tokio::spawn(async move {
        _ = interruptible(std::future::pending::<Result<()>>()).await;
        if tokio::time::timeout(NOTICE, ended).await.is_ok() {
            tokio::time::sleep(CLEAN_UP).await;
        }
        std::process::exit(1);
    });
    interruptible(work).await
}

fn is_ignored(kind: SignalKind) -> bool {
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    status.is_ok_and(|status| status.sigign & (1 << (kind.as_raw_value() - 1)) != 0)
}
