//! `splitsum key`: lists, rotates and imports the cluster's HPKE keys, and makes a collector's credential.

pub(super) mod tokens;

use std::path::PathBuf;

use admin::{api, files::duration, setup};
use anyhow::{Context, Result, bail, ensure};
use clap::builder::BoolishValueParser;
use dap::{Aead, Kem, KeyKind};
use serde_json::json;

use super::{
    CommandGroup, Operator,
    meant::{Effect, Meant},
};
use crate::print;

pub(crate) type Args = CommandGroup<Command>;

/// Look after the HPKE keys, and rotate credentials.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the HPKE keys, and when each was last used. This is the default.
    List,
    /// Make a new HPKE key. It is advertised once every node holds it, and the old one stays in use.
    Rotate {
        /// Whether this and later rotations advertise a post-quantum X-Wing key ahead of the X25519 one
        // It is off by default, since it triples a small report's bytes. Turn it on if measurements must stay secret for
        // many years, or for clients that have no other suite (`journal/decisions/x-wing.md`).
        #[arg(long, alias = "xwing", value_name = "on|off", hide_possible_values = true)]
        #[arg(value_parser = BoolishValueParser::new(), num_args = 0..=1, default_missing_value = "on")]
        x_wing: Option<bool>,
    },
    /// Set how often the HPKE key rotates by itself.
    Schedule {
        /// Such as 30d, or `off`
        every: String,
    },
    /// Take no more uploads under a retired key, and delete it once no report can need it.
    Close {
        /// The key's ID, from `key list`
        id: u8,
        /// Close it although it may be in use. Clients that have it built in then lose their reports
        #[arg(long)]
        force: bool,
    },
    /// Take uploads under a closed key again.
    Reopen {
        /// The key's ID, from `key list`
        id: u8,
    },
    /// Add another server's HPKE keys, so that clients that have them built in can upload here.
    Import {
        /// A JSON or YAML file with keys as Janus or Daphne writes them
        file: PathBuf,
        /// Replace a key that has the same ID. The cluster must have no task yet
        #[arg(long)]
        replace: bool,
        /// Go ahead although a task has no start, because no such task ever ran on another server
        #[arg(long)]
        no_task_moved: bool,
    },
    /// As the Leader, stop waiting for the keys that a task's Helper has lost. Their reports are rejected.
    Abandon {
        /// The task's name or ID
        task: String,
    },
    /// On the collector's machine, make its private key and token, and a public file for the Leader.
    NewCollector {
        /// The credential to make, such as collector.json. If it exists, only its public file is written
        credential: PathBuf,
        /// Take the key from this credential, and draw only a new token
        #[arg(long, value_name = "FILE")]
        same_key_as: Option<PathBuf>,
        /// The kind of key: x25519 (the default), x-wing or p-256
        #[arg(long, value_parser = parse_kem, conflicts_with = "same_key_as")]
        kem: Option<Kem>,
        /// The cipher: aes-128-gcm (the default), aes-256-gcm or chacha20-poly1305
        #[arg(long, value_parser = parse_aead, conflicts_with = "same_key_as")]
        aead: Option<Aead>,
    },
    #[command(flatten)]
    Token(tokens::Command),
}

fn parse_kem(name: &str) -> Result<Kem> {
    match &*name.to_lowercase().replace('-', "") {
        "x25519" => Ok(Kem::X25519HkdfSha256),
        "xwing" => Ok(Kem::XWing),
        "p256" => Ok(Kem::DhP256HkdfSha256),
        _ => bail!("it must be x25519, x-wing or p-256"),
    }
}

fn parse_aead(name: &str) -> Result<Aead> {
    name.parse().ok().context("it must be aes-128-gcm, aes-256-gcm or chacha20-poly1305")
}

pub(crate) async fn run(Args { operator, command }: Args) -> Result<()> {
    match command.unwrap_or(Command::List) {
        Command::List => {}
        Command::Rotate { x_wing } => {
            let admin = operator.admin()?;
            let after = admin
                .describe(api::TaskFilter::none())
                .await?
                .keys
                .last()
                .context("the cluster has no key")?
                .id;
            if let Some(x_wing) = x_wing {
                admin.call(&api::ChooseKeys { after, x_wing }).await?;
                let keys = admin.describe(api::TaskFilter::none()).await?.keys;
                let newest = keys.last().map(|key| key.state);
                let has_x_wing =
                    keys.iter().any(|key| key.kind == KeyKind::XWing && Some(key.state) == newest);
                ensure!(has_x_wing == x_wing, "another rotation was under way: run this again in a minute");
            } else {
                admin.call(&api::RotateKey { after }).await?;
            }
        }
        Command::Schedule { every } => {
            let every = (!every.eq_ignore_ascii_case("off")).then(|| duration::parse(&every)).transpose();
            let every_secs = every.map_err(anyhow::Error::msg)?.map(|every| every.as_secs());
            operator.admin()?.call(&api::ScheduleKeys { every_secs }).await?;
        }
        Command::Close { id, force } => operator.admin()?.call(&api::CloseKey { id, force }).await?,
        Command::Reopen { id } => operator.admin()?.call(&api::ReopenKey { id }).await?,
        Command::Import { file, replace, no_task_moved } => {
            let admin = operator.admin()?;
            for (id, kind, secret) in setup::read_keys(&file)? {
                let import = api::ImportKey { id, secret, replace, no_task_moved };
                match kind {
                    KeyKind::X25519 => admin.call(&import).await?,
                    KeyKind::XWing => admin.call(&api::ImportXWingKey(import)).await?,
                }
            }
        }
        Command::Abandon { task } => {
            let admin = operator.admin()?;
            let task = Meant::find(&admin, &task, Effect::Changes).await?.any_of_one_link().await?;
            let ids = admin.call(&api::AbandonKeys { task: task.to_string() }).await?;
            return operator.report(&json!({ "abandoned": ids }), |_| {
                ids.iter()
                    .map(|id| format!("reports for the Helper's key {id} no longer wait"))
                    .collect::<Vec<_>>()
                    .join("\n")
            });
        }
        Command::NewCollector { credential, same_key_as, kem, aead } => {
            let suite = (kem.unwrap_or(Kem::X25519HkdfSha256), aead.unwrap_or(Aead::AesGcm128));
            let suite = (kem.is_some() || aead.is_some()).then_some(suite);
            let (public, key) = setup::make_collector(&credential, same_key_as.as_deref(), suite).await?;
            let fingerprint = setup::collector_fingerprint(&key.hpke_config);
            let encoded = setup::encode_collector(&key.hpke_config);
            let made = json!({
                "credential": credential,
                "public_file": public,
                "collector_key": fingerprint,
                "collector_hpke_config": encoded,
            });
            return operator.report(&made, |_| {
                format!(
                    "{} is secret, and stays on this machine. Give {} to the Leader.\n\
                     The Helper should see this when it accepts a task:\n  collector's key       {fingerprint}\n\
                     A task that is imported needs this in its [task.agreed]:\n  collector_hpke_config = \"{encoded}\"",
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
    let api::Cluster { keys, rotate_keys_every_secs: every, rotation_waits_for, .. } =
        super::describe(&operator.admin()?, api::TaskFilter::none()).await?;
    let listed =
        json!({ "keys": keys, "rotate_every_secs": every, "rotation_waits_for": rotation_waits_for });
    operator.report(&listed, |_| {
        let rows = keys.iter().map(|key| {
            [
                key.id.to_string(),
                format!("{:?}", key.state).to_lowercase(),
                key.since.map_or("-".into(), print::time),
                key.last_used.map_or("-".into(), print::time),
                if key.imported { "imported" } else { "made here" }.into(),
                key.kind.to_string(),
            ]
        });
        let schedule = every.map_or("only by command".into(), |secs| format!("every {}", print::span(secs)));
        let wait =
            rotation_waits_for.as_ref().map_or(String::new(), |what| format!(" Rotation waits for {what}."));
        format!(
            "{}\nThe key rotates {schedule}.{wait}",
            print::table(["id", "state", "since", "last used", "origin", "kind"], rows)
        )
    })
}
