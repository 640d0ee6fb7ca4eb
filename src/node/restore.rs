//! `splitsum restore`: founds a cluster from a backup.

use std::path::PathBuf;

use admin::backup::PrivateKey;
use anyhow::{Result, ensure};
use dap::Time;

use super::NodeArgs;
use crate::{operator::backup::describe, times};

/// Found a cluster from a backup, in place of one that is lost. Clients and the other operator change nothing.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The latest file that `splitsum backup` wrote
    backup: PathBuf,
    /// The private key that `backup keygen` wrote
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A time by which every node of the lost cluster had surely stopped. Buckets that had not ended then stay open. With
    /// too early a time, one could be released twice [default: tasks go on from their next bucket]
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    lost_at: Option<Time>,
    /// Confirm that neither the lost cluster nor an earlier restore of it will ever run again
    #[arg(long)]
    old_cluster_is_gone: bool,
    #[command(flatten)]
    pub node: NodeArgs,
}

pub(crate) async fn run(Args { backup, key, lost_at, old_cluster_is_gone, node }: Args) -> Result<()> {
    ensure!(
        old_cluster_is_gone,
        "if the lost cluster or an earlier restore of it ever ran beside this one, each could release the same bucket, and \
         the difference would show a measurement. Erase their disks or keys, and then give --old-cluster-is-gone"
    );
    let source = (&*backup, &PrivateKey::read(&key)?);
    let (founded, summary) = server::setup::restore(&node.dir, &node.plan()?, source, lost_at).await?;
    super::report_founding(&node, founded, &format!("Restored {}", describe(&summary))).await
}
