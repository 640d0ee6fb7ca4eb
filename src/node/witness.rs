//! `splitsum new-witness`: makes a witness for a node that has none where its configuration says.

use std::path::PathBuf;

use anyhow::Result;
use server::config::Config;

use crate::print;

/// Make a node's witness, in a new witness_dir or in place of one that is lost.
///
/// Mount its volume first. A new witness cannot show that the data is an old copy, so make sure that no data_dir has been put back
/// from one. A witness in keys_dir is carried over when the node starts.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    super::recover::check_user(&config)?;
    let path = config.witness_path()?;
    if config.has_witness()? {
        return print::text(format!(
            "{} has a witness already, and keeps it: {}",
            config.name,
            path.display()
        ));
    }
    config.make_witness()?;
    print::text(format!("Made {}. Now start the node.", path.display()))
}
