//! `splitsum prepare` and `splitsum start`: one command line for every node at every start, as on Kubernetes.

use std::{os::unix::process::CommandExt, path::PathBuf, process::Command};

use anyhow::{Context, Result};
use server::{Ending, config::Config};

use super::{ClusterArgs, NodeArgs};
use crate::{print, signals};

/// Make the secrets with which `splitsum start` founds a cluster. It needs no node.
#[derive(clap::Args)]
#[command(mut_arg("url", |url| url.required(true).help("The cluster's public URL, which tasks name and which never changes")))]
pub(crate) struct PrepareArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The --host of each of the first three nodes, or five with --copies 5
    #[arg(long, value_name = "HOST,HOST,HOST", value_delimiter = ',', required = true)]
    founders: Vec<String>,
    /// Their --port
    #[arg(long, default_value_t = 8443)]
    port: u16,
    /// Where to write admin.toml, founding.toml and ca.pem
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

pub(crate) async fn prepare(PrepareArgs { cluster, founders, port, dir }: PrepareArgs) -> Result<()> {
    server::setup::prepare(&dir, cluster.plan(), &founders, port).await?;
    print::text(format!(
        "Wrote admin.toml and founding.toml, which are secret, and ca.pem to {}.\n\
         Give each node both secrets, in the folder that `splitsum start --secrets` names.",
        dir.display()
    ))
}

/// Run a node. If it has no folder yet, it first joins its cluster, or founds that if none of the founders has a node.
#[derive(clap::Args)]
#[command(mut_arg("run", |it| it.hide(true)), mut_arg("json", |it| it.hide(true)))]
pub(crate) struct StartArgs {
    /// A folder with the cluster's admin.toml and, until it is founded, founding.toml. It may be read-only
    #[arg(long, value_name = "DIR")]
    secrets: PathBuf,
    #[command(flatten)]
    node: NodeArgs,
}

pub(crate) async fn start(StartArgs { secrets, node }: StartArgs) -> Result<()> {
    let config = node.dir.join(&node.name).join("node.toml");
    if !config.try_exists()? {
        server::config::await_own_name(&node.host).await?;
        let plan = node.unchecked_plan()?;
        // A pod's volume for keys is restored apart from its data, and its manifest may be older than the option.
        if !plan.keeps_keys_apart(&node.dir) {
            plan.check_witness_is_placed()?;
        }
        server::setup::set_up(&node.dir, &secrets, &plan).await?;
    }
    let config = Config::load(&config)?;
    signals::take_over(&signals::ENDING);
    if server::run_pausable(config).await? == Ending::Signalled {
        return Ok(());
    }
    // The container must not end, and nothing that the node had in memory may outlast `recover`.
    let error = Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
    Err(error).context("cannot start the node again")
}
