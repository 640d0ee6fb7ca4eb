//! `splitsum task hand-over`: the Helper gives a task's later buckets to another Leader.

use std::{path::PathBuf, time::Duration};

use admin::api;
use anyhow::{Context, Result, ensure};
use dap::{Role, Time};
use serde_json::json;
use state::control::HandOverWait;
use tokio::time::{Instant, sleep};

use crate::{
    operator::{
        Operator,
        key::tokens::write_peer_token,
        meant::{Effect, Meant},
    },
    print, times,
};

/// How long the command waits for the present Leader's answer. One that runs asks its Helper every ten seconds at least.
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The task's name or ID
    #[arg(allow_hyphen_values = true)]
    task: String,
    /// The file for the new token, which goes to the new Leader alone
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// When the new Leader takes over. It is rounded up to a bucket's edge [default: in six minutes]
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    at: Option<Time>,
    /// Do not wait for the present Leader to answer, as when it is gone or runs other software. Reports that it takes of
    /// later buckets are lost
    #[arg(long)]
    drop_reports: bool,
}

pub(super) async fn run(operator: &Operator, Args { task, out, at, drop_reports }: Args) -> Result<()> {
    let admin = operator.admin()?;
    let id = Meant::find(&admin, &task, Effect::Lasts).await?.at(Role::Helper)?.single()?;
    let task = id.to_string();
    let call =
        async |token| admin.call(&api::HandOverTask { task: task.clone(), token, at, drop_reports }).await;
    write_peer_token(&out, Some(id), call).await?;
    let deadline = Instant::now() + PATIENCE;
    let api::HandOverInfo { at, awaits } = loop {
        let info = Meant::find(&admin, &task, Effect::Lasts).await?.tasks.pop().and_then(|it| it.hand_over);
        if let Some(info) = info.filter(|it| it.awaits != Some(HandOverWait::EarlierLeader)) {
            break info;
        }
        info.context("the cluster does not show the hand-over: run this command again")?;
        ensure!(
            Instant::now() < deadline,
            "a Leader that would lose buckets has not answered, and keeps them until it has. It answers once all of its \
             nodes have heard. The token in {} works from then on, and `task list --json` shows the edge. If that Leader \
             is gone, or has withdrawn the task, run this again with --drop-reports",
            out.display()
        );
        sleep(LOOK_EVERY).await;
    };
    operator.report(&json!({ "file": out, "at": at, "awaits": awaits }), |_| {
        let next = match awaits {
            Some(_) => "It works only once a backup holds it: run `splitsum backup` now, and then give",
            None => "Give",
        };
        format!(
            "The buckets from {} on belong to the token in {}. {next} it to the new Leader alone.",
            print::time(at),
            out.display()
        )
    })
}
