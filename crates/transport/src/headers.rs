//! The response headers that tell a DAP client when and where to ask again.

use std::time::{Duration, UNIX_EPOCH};

use dap::{Dialect, Interval, JobId, Task, Time};
use http::{
    HeaderMap, HeaderValue, Uri,
    header::{AGE, DATE, RETRY_AFTER},
};

/// The longest wait that a server can ask for.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);

/// A `Location` header that names no URL.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadLocation(String);

/// Reads `Retry-After`, which holds seconds or a date.
pub fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let wait = match text.parse() {
        Ok(secs) => Duration::from_secs(secs),
        Err(_) => {
            let date = httpdate::parse_http_date(text).ok()?.duration_since(UNIX_EPOCH).ok()?;
            date.saturating_sub(crate::since_epoch())
        }
    };
    Some(wait.min(MAX_RETRY_AFTER))
}

/// The bounds of the time by the clock of the server, or of a cache before it. One cache keeps a reply's `Date` and counts
/// its `Age` from there, while another gives the present `Date` beside that `Age`.
pub fn server_time(headers: &HeaderMap) -> Option<std::ops::RangeInclusive<Time>> {
    let text = |name| headers.get(name)?.to_str().ok();
    let date = Time(httpdate::parse_http_date(text(DATE)?).ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs());
    Some(date..=date.plus(text(AGE).and_then(|age| age.parse().ok()).unwrap_or(0)))
}

/// The path that a `Location` names. Its host is left out, so that the token goes only to the server that was asked.
pub fn resolve_location(request_path: &str, location: &HeaderValue) -> Result<String, BadLocation> {
    let text = location.to_str().map_err(|error| BadLocation(error.to_string()))?;
    let (folder, _) = request_path.rsplit_once('/').expect("paths are absolute");
    let is_relative = !text.starts_with('/') && !text.contains("://");
    let url = if is_relative { format!("{folder}/{text}") } else { text.into() };
    let url: Uri = url.parse().map_err(|_| BadLocation("the job's location is not a URL".into()))?;
    Ok(url.path_and_query().map_or("/", |path| path.as_str()).into())
}

/// The same for a job of `task`. Janus knows of no path that an ingress strips, and its own requesters poll below its URL.
pub fn resolve_job_location(
    task: &Task,
    request_path: &str,
    location: &HeaderValue,
) -> Result<String, BadLocation> {
    let (path, of_task) = (resolve_location(request_path, location)?, format!("/tasks/{}/", task.id));
    let is_stripped = task.options.dialect == Some(Dialect::Janus09) && path.starts_with(&of_task);
    Ok(match request_path.split_once(&of_task) {
        Some((prefix, _)) if is_stripped => format!("{prefix}{path}"),
        _ => path,
    })
}

/// The ID that a splitsum server gives a collection job or an aggregate share. It follows from the interval, so that a
/// repeated request gets the same one, and a collector that has missed the `Location` can still withdraw its job.
pub fn interval_name(interval: Interval) -> JobId {
    JobId((u128::from(interval.start.0) << 64 | u128::from(interval.end.0)).to_be_bytes())
}
