//! Founding a cluster from a backup, with the identity of the one that was lost.

use std::{path::Path, time::UNIX_EPOCH};

use admin::backup::{self, PrivateKey, Reader, Record, Summary};
use anyhow::{Result, ensure};
use dap::Time;
use state::control::{ClusterMetadata, Restore, SuspendTokens};

use super::{
    NodePlan,
    init::{FirstEntry, Founded, Origin, found},
};

/// Does what [`init`](super::init()) does, from the backup at `path`. Nothing is written unless all of that can be read.
/// Also returns what the backup holds.
pub async fn restore(
    dir: &Path,
    plan: &NodePlan,
    (path, key): (&Path, &PrivateKey),
    lost_at: Option<Time>,
    keeps_tokens: bool,
) -> Result<(Founded, Summary, ClusterMetadata)> {
    ensure!(
        path.is_file() || !path.exists() && path != "-",
        "{} is not a file. A backup is read twice, so save one that comes through a pipe to a file first",
        path.display()
    );
    let (summary, metadata) = backup::check(path, key)?;
    if let Some(lost_at) = lost_at {
        ensure!(
            lost_at >= summary.made_at,
            "--lost-at: the cluster still ran then, since it made this backup later"
        );
        ensure!(lost_at.0 <= UNIX_EPOCH.elapsed()?.as_secs(), "--lost-at: that time has not come yet");
    }
    // A cluster that is restored in its old place gets its other nodes back there too. This one needs them to join again.
    let (own, others): (Vec<_>, Vec<_>) = metadata
        .members
        .values()
        .map(|member| member.admin_url.clone())
        .partition(|url| *url == plan.member.admin_url);
    let expected = if own.is_empty() { 0 } else { metadata.copies.count() - 1 };
    let origin = Origin {
        others: others.into_iter().take(expected).collect(),
        identity: metadata.identity.clone(),
        copies: metadata.copies,
        authority: metadata.authority.clone(),
        format: metadata.format,
        token: admin::setup::new_token(),
    };
    let (mut reader, mut adopt) = (Reader::open(path, key)?, Some(Restore::Adopt { lost_at }));
    let records = std::iter::from_fn(|| reader.read().transpose());
    // The snapshot is adopted before the first results, of which there may be none.
    let steps = records.chain([Ok(Record::Results(Vec::new()))]).flat_map(|record| match record {
        Ok(Record::Snapshot(piece)) => vec![Ok(Restore::Piece(piece))],
        Ok(Record::Results(results)) => {
            adopt.take().into_iter().chain([Restore::Results(results)]).map(Ok).collect()
        }
        Ok(Record::AgedResults(results, ages)) => {
            adopt.take().into_iter().chain([Restore::AgedResults(results, ages)]).map(Ok).collect()
        }
        Err(error) => vec![Err(error)],
    });
    // The restore is dated, and its tokens are suspended, by this release's rules, however old the backup is.
    let last = [FirstEntry::Raise].into_iter().chain((!keeps_tokens).then(|| FirstEntry::of(&SuspendTokens)));
    let entries = steps.map(|step| step.map(FirstEntry::Restore)).chain(last.map(Ok));
    Ok((found(dir, plan, origin, entries).await?, summary, metadata))
}
