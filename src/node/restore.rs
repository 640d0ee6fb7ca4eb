//! `splitsum restore`: founds a cluster from a backup.

use std::path::PathBuf;

use admin::backup::PrivateKey;
use aggregator::backups::advice_on_tokens;
use anyhow::{Result, ensure};
use dap::{TaskId, Time};
use serde::Serialize;
use state::control::ClusterMetadata;

use super::NodeArgs;
use crate::{operator::backup::describe, times};

/// Found a cluster from a backup, in place of one that is lost. Clients change nothing.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The latest file that `splitsum backup` wrote
    backup: PathBuf,
    /// The private key that `backup keygen` wrote
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A time by which every node of the lost cluster had surely stopped. Buckets that had not ended then stay open. With
    /// too early a time, a Helper could release one twice. A Leader goes by the time of the restore [default: tasks go on from their next bucket]
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    lost_at: Option<Time>,
    /// Confirm that neither the lost cluster nor an earlier restore of it will ever run again
    #[arg(long)]
    old_cluster_is_gone: bool,
    /// Confirm that no token of a collector or a Leader was revoked after the backup. Otherwise all are suspended
    #[arg(long)]
    keep_tokens: bool,
    #[command(flatten)]
    pub node: NodeArgs,
}

pub(crate) async fn run(
    Args { backup, key, lost_at, old_cluster_is_gone, keep_tokens, node }: Args,
) -> Result<()> {
    ensure!(
        old_cluster_is_gone,
        "if the lost cluster or an earlier restore of it ever ran beside this one, each could release the same bucket, and \
         the difference would show a measurement. Erase their disks or keys, and then give --old-cluster-is-gone"
    );
    let source = (&*backup, &PrivateKey::read(&key)?);
    let (founded, summary, backed_up) =
        server::setup::restore(&node.dir, &node.plan()?, source, lost_at, keep_tokens).await?;
    // The option says nothing of a token that was in doubt before the backup.
    let tokens_suspended = !keep_tokens || backed_up.has_suspended_tokens();
    let restored = Restored { tasks: tasks_in(&backed_up), tokens_suspended };
    let mut lines = vec![format!("Restored {}", describe(&summary))];
    if !restored.tasks.is_empty() {
        lines.push(
            "These tasks are back. End or delete again any that was ended or deleted after the backup:"
                .into(),
        );
        lines.extend(restored.tasks.iter().map(RestoredTask::line));
    }
    if restored.tokens_suspended {
        lines.push(format!("{}. Do that once the cluster runs.", advice_on_tokens(summary.role)));
    }
    lines.push("The cluster has new files:".into());
    super::report_founding(&node, founded, &lines.join("\n"), restored).await
}

/// What the operator must look through after a restore.
#[derive(Serialize)]
struct Restored<'a> {
    tasks: Vec<RestoredTask<'a>>,
    tokens_suspended: bool,
}

#[derive(Serialize)]
struct RestoredTask<'a> {
    name: &'a str,
    id: TaskId,
    partner: Option<&'a str>,
}

impl RestoredTask<'_> {
    fn line(&self) -> String {
        let partner = self.partner.map(|name| format!(", with {name}")).unwrap_or_default();
        format!("  {} ({}{partner})", self.name, self.id)
    }
}

fn tasks_in(metadata: &ClusterMetadata) -> Vec<RestoredTask<'_>> {
    Vec::from_iter(metadata.tasks.values().map(|record| RestoredTask {
        name: &record.settings.task.name,
        id: record.settings.task.id,
        partner: metadata.partners.get(&record.owner()).and_then(|it| it.name.as_deref()),
    }))
}
