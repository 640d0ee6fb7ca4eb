//! `splitsum key`.

mod tokens;

use std::path::PathBuf;

use anyhow::{Context, Result};
use node::{admin::api, files::duration, setup};
use serde_json::json;

use super::{Operator, operator::Family, print};

pub type Args = Family<Command>;

/// List and rotate the HPKE keys, and rotate credentials.
#[derive(clap::Subcommand)]
pub enum Command {
    /// List the HPKE keys. This is the default.
    List,
    /// Make a new HPKE key. It is advertised once every node holds it, and the old one stays in use.
    Rotate,
    /// Set how often the HPKE key rotates by itself.
    Schedule {
        /// Such as 30d, or `off`
        every: String,
    },
    /// On the collector's machine, make its private key and token, and a public file for the Leader.
    NewCollector {
        /// The credential to make, such as collector.json. If it exists, only its public file is written
        credential: PathBuf,
        /// Take the key from this credential, and draw only a new token
        #[arg(long, value_name = "FILE")]
        same_key_as: Option<PathBuf>,
    },
    #[command(flatten)]
    Token(tokens::Command),
}

pub async fn run(Args { operator, command }: Args) -> Result<()> {
    match command.unwrap_or(Command::List) {
        Command::List => {}
        Command::Rotate => {
            let admin = operator.admin()?;
            let after =
                admin.call(&api::Describe {}).await?.keys.last().context("the cluster has no key")?.id;
            admin.call(&api::RotateKey { after }).await?;
        }
        Command::Schedule { every } => {
            let every = (!every.eq_ignore_ascii_case("off")).then(|| duration::parse(&every)).transpose();
            let every_secs = every.map_err(anyhow::Error::msg)?.map(|every| every.as_secs());
            operator.admin()?.call(&api::ScheduleKeys { every_secs }).await?;
        }
        Command::NewCollector { credential, same_key_as } => {
            let (public, key) = setup::make_collector(&credential, same_key_as.as_deref()).await?;
            let fingerprint = setup::collector_fingerprint(&key.hpke_config);
            let made =
                json!({ "credential": credential, "public_file": public, "collector_key": fingerprint });
            return operator.report(&made, |_| {
                format!(
                    "{} is secret, and stays on this machine. Give {} to the Leader.\n\
                     The Helper should see this when it accepts a task:\n  collector's key       {fingerprint}",
                    credential.display(),
                    public.display()
                )
            });
        }
        Command::Token(command) => return tokens::run(&operator, command).await,
    }
    list(&operator).await
}

async fn list(operator: &Operator) -> Result<()> {
    let api::Cluster { keys, rotate_keys_every_secs: every, .. } =
        operator.admin()?.call(&api::Describe {}).await?;
    operator.report(&json!({ "keys": keys, "rotate_every_secs": every }), |_| {
        let rows = keys.iter().map(|key| {
            [
                key.id.to_string(),
                format!("{:?}", key.state).to_lowercase(),
                key.since.map_or("-".into(), print::time),
            ]
        });
        let schedule = every.map_or("only by command".into(), |secs| format!("every {}", print::span(secs)));
        format!("{}\nThe key rotates {schedule}.", print::table(["id", "state", "since"], rows))
    })
}
