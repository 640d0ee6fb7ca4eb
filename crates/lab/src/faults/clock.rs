//! Runs a node with a wrong wall clock, by preloading libfaketime, and checks that the node believes it.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use client::http::Http;

use crate::local::LocalNode;

/// How long a node may take to start and show its clock, on a busy machine.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);
/// A `Date` header has whole seconds, and a server renews it only once a second.
const DATE_LAG: Duration = Duration::from_secs(2);

/// The path of libfaketime, or an error that says how to get it.
pub(super) fn library() -> Result<PathBuf> {
    let path = format!("/usr/lib/{}-linux-gnu/faketime/libfaketime.so.1", std::env::consts::ARCH);
    ensure!(
        std::fs::exists(&path)?,
        "a wrong clock needs {path}, from the package libfaketime. Or list other `kinds`"
    );
    Ok(path.into())
}

/// Starts a stopped node with a clock that is fast or slow `by` this much, and returns its process ID once it has shown
/// that time.
pub async fn start_skewed(node: &LocalNode, binary: &Path, is_fast: bool, by: Duration) -> Result<u32> {
    let environment = [
        ("LD_PRELOAD", library()?.display().to_string()),
        ("FAKETIME", format!("{}{}", if is_fast { '+' } else { '-' }, by.as_secs())),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ];
    let skewed_now = || if is_fast { SystemTime::now() + by } else { SystemTime::now() - by };
    let (http, began, earliest) = (Http::new(None)?, Instant::now(), skewed_now() - DATE_LAG);
    let pid = node.start_with(binary, &environment).await?;
    let shown = loop {
        match read_clock(node, &http).await {
            Ok(shown) => break shown,
            Err(error) if began.elapsed() > START_TIMEOUT => {
                return Err(error.context(format!("{} did not start. {}", node.name, node.log_tail())));
            }
            Err(_) => tokio::time::sleep(POLL).await,
        }
    };
    ensure!(
        (earliest..=skewed_now() + DATE_LAG).contains(&shown),
        "{} does not have the wrong clock: it says {}",
        node.name,
        httpdate::fmt_http_date(shown)
    );
    Ok(pid)
}

/// Deletes the files that the library leaves behind when its process is killed.
pub(super) fn clean_up(pid: u32) {
    for name in ["faketime_shm", "sem.faketime_sem"] {
        _ = std::fs::remove_file(format!("/dev/shm/{name}_{pid}"));
    }
}

/// Reads a node's wall clock on its metrics port, which has no certificate that a wrong clock could spoil.
async fn read_clock(node: &LocalNode, http: &Http) -> Result<SystemTime> {
    let request = http::Request::get(&node.metrics_url).body(Default::default())?;
    let response = http.send(request, REQUEST_TIMEOUT).await?;
    let date = response.headers().get(http::header::DATE).context("the reply has no Date")?;
    Ok(httpdate::parse_http_date(date.to_str()?)?)
}
