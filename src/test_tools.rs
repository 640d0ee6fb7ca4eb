//! The commands of the test tools, which only a build with the feature `lab` has. Most of their work is in
//! the crate `lab`.
//!
//! This module holds what `bench` and `demo` share: clusters that last for one command.

pub(crate) mod bench;
pub(crate) mod demo;
pub(crate) mod drill;
pub(crate) mod fleet;
pub(crate) mod local;

use std::path::Path;

use anyhow::Context;
use lab::local::{Guard, Local, Options};

use crate::signals::interruptible;

/// Starts the clusters under `parent`, does `work`, and removes them again, after a signal too.
/// If the work fails, the nodes' logs are kept.
pub(crate) async fn with_clusters<T>(
    parent: &Path,
    options: &Options,
    work: impl AsyncFnOnce(&Local) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let start = async |folder: &Path| Local::up(&std::env::current_exe()?, folder, options).await;
    Box::pin(with_clusters_from(parent, start, work)).await
}

/// As [`with_clusters`], for clusters that `start` sets up in the folder that it is given.
pub(crate) async fn with_clusters_from<T>(
    parent: &Path,
    start: impl AsyncFnOnce(&Path) -> anyhow::Result<Local>,
    work: impl AsyncFnOnce(&Local) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let folder = tempfile::Builder::new().prefix("splitsum-").tempdir_in(parent);
    let folder = folder.with_context(|| format!("cannot make a folder in {}", parent.display()))?;
    // Dropped before the folder, so the nodes end before their files go.
    let _nodes = Guard::new(folder.path());

    interruptible(async {
        let local = start(folder.path()).await?;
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
