//! The part of `task check` that tries the Leader's public URL, as a client would.

use std::time::Duration;

use admin::api::Finding;
use anyhow::Result;
use client::{http::Http, upload};
use dap::Task;

const TIMEOUT: Duration = Duration::from_secs(5);

/// Sends an upload that no Leader can take. A success is then a proxy's, which clients that demand no receipt would believe.
///
/// The URL's certificate may be from the cluster's `authority` or a public one. It fails if no reply comes, which proves
/// nothing, since an operator's machine need not reach that URL.
pub(super) async fn check(task: &Task, authority: &str) -> Result<Finding> {
    let url = format!("{}/{}", task.leader_url.trim_end_matches('/'), upload::resource(task));
    let send = async |authority| {
        let request = upload::head(task.draft).uri(&url).body("no report".into())?;
        anyhow::Ok(Http::new(authority)?.send(request, TIMEOUT).await?.status())
    };
    let status = match send(Some(authority)).await {
        Ok(status) => status,
        Err(_) => send(None).await?,
    };
    let ok = !status.is_success();
    let verdict =
        if ok { "" } else { ", so a proxy answers in the Leader's place, and clients lose their reports" };
    let detail = format!("a malformed upload gets {status}{verdict}");
    Ok(Finding { address: task.leader_url.clone(), subject: "uploads".into(), ok, detail })
}
