//! `splitsum node`.

use std::path::PathBuf;

use server::config::Config;

/// Run one node in the foreground. SIGTERM fails /readyz for 10 s, then drains and hands over its leaderships. SIGINT skips
/// the wait.
#[derive(clap::Args)]
pub struct Args {
    /// The node.toml that `init` or `join` wrote
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
}

pub async fn run(Args { config }: Args) -> anyhow::Result<()> {
    server::run(Config::load(&config)?).await
}
