//! Both clusters in a temporary folder, for the length of one command.

pub mod bench;
pub mod demo;
pub mod drill;
pub mod fleet;
pub mod local;

use std::path::Path;

use anyhow::Context;
use lab::local::{Guard, Local, Options};

use crate::signals::interruptible;

/// Starts the clusters under `parent`, does `work`, and removes them again, after a signal too.
/// If the work fails, the nodes' logs are kept.
pub async fn with_clusters<T>(
    parent: &Path,
    options: &Options,
    work: impl AsyncFnOnce(&Local) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let folder = tempfile::Builder::new().prefix("splitsum-").tempdir_in(parent);
    let folder = folder.with_context(|| format!("cannot make a folder in {}", parent.display()))?;
    // Dropped before the folder, so the nodes end before their files go.
    let _nodes = Guard::new(folder.path());

    interruptible(async {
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
    })
    .await
}
