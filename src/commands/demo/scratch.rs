//! Both clusters in a temporary folder, for the length of one command.

use std::path::Path;

use anyhow::{Context, bail};
use drill::local::{Guard, Local, Options};
use tokio::signal::unix::{SignalKind, signal};

/// Starts the clusters under `parent`, does `work`, and removes them again, after a signal too.
/// If the work fails, the nodes' logs are kept.
pub async fn with_clusters<T>(
    parent: &Path,
    options: &Options,
    work: impl AsyncFnOnce(&Local) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let [interrupt, terminate, hangup] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let (mut interrupt, mut terminate, mut hangup) =
        (signal(interrupt)?, signal(terminate)?, signal(hangup)?);
    let folder = tempfile::Builder::new().prefix("splitsum-").tempdir_in(parent);
    let folder = folder.with_context(|| format!("cannot make a folder in {}", parent.display()))?;
    // Dropped before the folder, so the nodes end before their files go.
    let _nodes = Guard::new(folder.path());

    let run = async {
        let local = Local::up(&std::env::current_exe()?, folder.path(), options).await?;
        let result = work(&local).await;
        if result.is_err() {
            let logs = tempfile::Builder::new().prefix("splitsum-logs-").tempdir_in(parent)?.keep();
            for node in local.nodes() {
                std::fs::copy(&node.log, logs.join(format!("{}.log", node.name)))?;
            }
            eprintln!("The nodes' logs are in {}", logs.display());
        }
        result
    };
    tokio::select! {
        result = run => result,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
        _ = hangup.recv() => bail!("the terminal was closed"),
    }
}
