//! The `key` commands that replace a bearer token.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use client::CollectorCredential;
use dap::{Role, Secret};
use node::{
    admin::{Admin, Profile, api},
    config::Config,
    files::{self, Access, duration},
    setup::{new_token, task_name},
    token_hash,
};
use serde_json::json;

use super::{Operator, print};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Replace the admin token, and write the new one into the profile.
    RotateAdmin {
        /// How long the old token still works
        #[arg(long, value_name = "SPAN", value_parser = duration::parse, default_value = "1h")]
        overlap: Duration,
    },
    /// On a node's machine, replace an admin token that is lost or has leaked, and write a new profile.
    ResetAdmin {
        /// The node.toml of a running node. Its keys stand in for the token
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// As the Leader, replace a task's collector token. The collector's key stays the same.
    RotateCollector {
        #[command(flatten)]
        token: TaskToken,
        /// The collector's credential, which gets the new token
        #[arg(long, value_name = "FILE")]
        credential: PathBuf,
    },
    /// As the Helper, replace the token that the Leader presents. The Leader then runs `task link`.
    RotatePeer {
        #[command(flatten)]
        token: TaskToken,
        /// The file for the new token, which goes to the Leader alone
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct TaskToken {
    /// The task's name or ID
    #[arg(allow_hyphen_values = true)]
    task: String,
    /// How long the old token still works
    #[arg(long, value_name = "SPAN", value_parser = duration::parse, default_value = "7d")]
    overlap: Duration,
}

pub async fn run(operator: &Operator, command: Command) -> Result<()> {
    let admin = match &command {
        Command::ResetAdmin { config } => Admin::new(Profile::for_reset(&Config::load(config)?)?)?,
        _ => operator.admin()?,
    };
    let token = new_token();
    let text = str::from_utf8(token.expose())?;
    let (file, overlap) = match command {
        Command::RotateAdmin { overlap } => {
            let profile = toml::to_string(&Profile { token: token.clone(), ..admin.profile().clone() })?;
            replace(&admin, rotation(None, &token, overlap), operator.profile()?, profile).await?;
            (operator.profile()?.clone(), overlap)
        }
        Command::ResetAdmin { .. } => {
            reset(operator, &admin, token.clone()).await?;
            (operator.profile()?.clone(), Duration::ZERO)
        }
        Command::RotateCollector { token: TaskToken { task, overlap }, credential: file } => {
            require_task(&admin, Role::Leader, &task).await?;
            let mut credential = json!(files::read_json::<CollectorCredential>(&file)?);
            credential["token"] = text.into();
            replace(&admin, rotation(Some(task), &token, overlap), &file, format!("{credential:#}\n"))
                .await?;
            (file, overlap)
        }
        Command::RotatePeer { token: TaskToken { task, overlap }, out } => {
            require_task(&admin, Role::Helper, &task).await?;
            replace(&admin, rotation(Some(task), &token, overlap), &out, format!("{text}\n")).await?;
            (out, overlap)
        }
    };
    operator.report(&json!({ "file": file, "overlap_secs": overlap.as_secs() }), |_| {
        format!(
            "{} holds the new token. Older ones work for at most {}.",
            file.display(),
            print::span(overlap.as_secs())
        )
    })
}

async fn reset(operator: &Operator, node: &Admin, token: Secret) -> Result<()> {
    let (path, call) = (operator.profile()?, api::ResetAdmin { token: token_hash(token.expose()) });
    let profile = Profile { token, ..node.profile().clone() };
    let is_ours = || files::read_toml::<Profile>(path).is_ok_and(|old| old.ca.trim() == profile.ca.trim());
    ensure!(
        !path.exists() || is_ours(),
        "{} is not this cluster's profile: name another file",
        path.display()
    );
    replace(node, call, path, toml::to_string(&profile)?).await?;
    let admin = Admin::new(profile)?;
    operator.complete_profile(&admin, Vec::new()).await.map(drop)
}

async fn require_task(admin: &Admin, role: Role, task: &str) -> Result<()> {
    let cluster = admin.call(&api::Describe {}).await?;
    ensure!(cluster.role == role, "this command takes the {role}'s profile");
    let is_known = cluster
        .tasks
        .iter()
        .any(|info| task_name::is_same(&info.task.name, task) || task.parse() == Ok(info.task.id));
    ensure!(is_known, "no task has the name or ID {task:?}");
    Ok(())
}

fn rotation(task: Option<String>, token: &Secret, overlap: Duration) -> api::RotateToken {
    api::RotateToken { task, token: token_hash(token.expose()), overlap_secs: overlap.as_secs() }
}

/// Both tokens are on disk until the cluster has confirmed the new one, so no failure locks anybody out.
async fn replace(
    admin: &Admin,
    call: impl api::Call<Reply = ()>,
    path: &Path,
    contents: String,
) -> Result<()> {
    let new = path.with_added_extension("new");
    ensure!(
        !new.exists(),
        "{} is left from a rotation that was cut short: use it if it works, or delete it",
        new.display()
    );
    files::write(&new, contents, Access::Private)?;
    admin
        .call(&call)
        .await
        .with_context(|| format!("the token in {} may or may not be in force", new.display()))?;
    std::fs::rename(&new, path)
        .with_context(|| format!("the new token is in force, and is in {}", new.display()))
}
