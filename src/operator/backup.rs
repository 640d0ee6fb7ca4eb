//! `splitsum backup`: writes a backup, makes the key for it, and checks one.

use std::path::PathBuf;

use admin::backup::{self, End, PrivateKey, PublicKey, Summary};
use anyhow::{Context, Result};

use super::{
    Operator,
    meant::{Effect, Meant},
};
use crate::print;

/// Save what a cluster cannot make again: its keys, authority, tasks and results. `splitsum restore` reads it.
#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub(crate) struct Args {
    #[command(flatten)]
    operator: Operator,
    #[command(subcommand)]
    command: Option<Command>,
    /// Where to write it. An earlier backup there is replaced once this one is whole
    #[arg(required = true)]
    file: Option<PathBuf>,
    /// The public key that `backup keygen` wrote
    #[arg(long, value_name = "FILE", required = true)]
    to: Option<PathBuf>,
    /// On a Helper, let this task's batches be collected before their end. A restore then closes it for a day. Give it with
    /// the task's first backup
    #[arg(long, value_name = "TASK", allow_hyphen_values = true)]
    allow_early: Vec<String>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the key that opens backups, and its public half in FILE.pub.
    Keygen {
        /// Where to write the private key
        file: PathBuf,
    },
    /// Read all of a backup, and say what it holds. It needs no cluster.
    Check {
        /// The backup
        file: PathBuf,
        /// The private key that `backup keygen` wrote
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Go on without backups: no alarm asks for one, and no key or batch waits for one.
    Stop {
        /// Confirm that no backup of this cluster will ever be restored. One that was could release a bucket twice
        #[arg(long, required = true)]
        all_are_deleted: bool,
    },
}

pub(crate) async fn run(Args { operator, command, file, to, allow_early }: Args) -> Result<()> {
    match command {
        None => {
            let (file, to) = file.zip(to).context("give a file and --to")?;
            let (admin, mut early) = (operator.admin()?, Vec::new());
            for word in &allow_early {
                early.extend(Meant::find(&admin, word, Effect::Lasts).await?.ids);
            }
            let summary = backup::write(&admin, &file, &PublicKey::read(&to)?, &early).await?;
            if let Some(kept) = &summary.kept {
                print::say!(
                    "the earlier file is kept as {}, since a backup from below format 9 does not say whose it is. Delete it if it \
                     is this cluster's",
                    kept.display()
                );
            }
            operator.outgrow_founder(&admin).await;
            operator.report(&summary, |summary| format!("Wrote {}, {}", file.display(), describe(summary)))
        }
        Some(Command::Keygen { file }) => {
            let public = PrivateKey::generate(&file)?;
            operator.report(&serde_json::json!({ "private": file, "public": public }), |_| {
                let (file, public) = (file.display(), public.display());
                format!(
                    "{file} opens backups, and so gives all of a cluster's secrets: keep it away from the cluster.\n\
                     Make a backup with:\n  splitsum backup FILE --to {public}"
                )
            })
        }
        Some(Command::Check { file, key }) => {
            let (summary, _) = backup::check(&file, &PrivateKey::read(&key)?)?;
            operator.report(&summary, |summary| {
                format!("{} is whole. It is {}", file.display(), describe(summary))
            })
        }
        Some(Command::Stop { .. }) => {
            operator.admin()?.call(&End { written: None }).await?;
            operator.report(&serde_json::json!({}), |_| "The cluster expects no more backups.".into())
        }
    }
}

pub(crate) fn describe(Summary { role, url, made_at, tasks, keys, results, .. }: &Summary) -> String {
    format!(
        "the backup of the {role} at {url} from {} (tasks: {tasks}, keys: {keys}, results: {results}).",
        print::time(*made_at)
    )
}
