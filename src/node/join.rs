//! `splitsum join`.

use std::path::PathBuf;

use admin::setup::Invitation;
use anyhow::Result;

use super::{NodeArgs, serve};
use crate::print;

/// Add this machine to a cluster as a new node.
#[derive(clap::Args)]
pub struct Args {
    /// A file that holds what `splitsum member invite` printed; - is standard input
    invitation: PathBuf,
    #[command(flatten)]
    pub node: NodeArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let config =
        server::setup::join(&args.node.dir, &Invitation::read(&args.invitation)?, &args.node.plan()?).await?;
    print::report(args.node.json, &serde_json::json!({ "config": config }), |_| {
        format!(
            "{} has joined. It starts with:\n  splitsum node --config {}",
            args.node.name,
            config.display()
        )
    })?;
    if args.node.run { serve::run(serve::Args { config }).await } else { Ok(()) }
}
