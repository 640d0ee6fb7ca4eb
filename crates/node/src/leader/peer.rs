//! Requests to the Helper: which address to use, how to poll, and what an answer means.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use dap::{Draft, Media, Problem};
use http::{
    HeaderValue, Method, Request, Response, StatusCode, Uri,
    header::{AUTHORIZATION, CONTENT_TYPE, LOCATION},
};
use parking_lot::Mutex;
use state::{NodeId, control::HelperLink};
use tokio::time::{Instant, sleep};

use crate::{Node, catalog::KnownTask};

/// An address that failed is used only as a last resort for this long.
const SHUN: Duration = Duration::from_secs(5);
/// A node keeps to this many of the Helper's addresses while they work, so its connections are few.
const NEAR_ADDRESSES: usize = 4;
const POLL_GAP: Duration = Duration::from_millis(250);

#[derive(Debug, thiserror::Error)]
pub(crate) enum PeerError {
    /// Nothing is known to be wrong with the request.
    #[error("{cause}")]
    Unavailable { cause: String, retry_after: Option<Duration> },
    #[error("{0}")]
    Refused(Problem),
}

impl PeerError {
    pub fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable { cause: cause.to_string(), retry_after: None }
    }
}

/// How each of the Helper's addresses has been doing.
#[derive(Default)]
pub(crate) struct Addresses(Mutex<BTreeMap<String, Address>>);

#[derive(Clone, Copy, Default)]
struct Address {
    in_flight: usize,
    last_used: Option<Instant>,
    shunned_until: Option<Instant>,
}

struct InUse<'a> {
    addresses: &'a Addresses,
    url: &'a str,
}

impl Addresses {
    /// The least busy of the addresses near `node`, so one that hangs soon gets no more requests.
    fn pick<'a>(&'a self, node: NodeId, urls: &'a [String]) -> InUse<'a> {
        let (mut known, now) = (self.0.lock(), Instant::now());
        let load = |&(place, url): &(usize, &String)| {
            let at = known.get(url).copied().unwrap_or_default();
            // A far address is worth a connection once each near one has two requests.
            let in_flight = at.in_flight + if place < NEAR_ADDRESSES { 0 } else { 2 };
            (at.shunned_until > Some(now), in_flight, place / NEAR_ADDRESSES, at.last_used)
        };
        let start = if urls.len() > NEAR_ADDRESSES { node.0 as usize % urls.len() } else { 0 };
        let in_order = urls[start..].iter().chain(&urls[..start]).enumerate();
        let (_, url) = in_order.min_by_key(load).expect("a task has a Helper URL");
        let address = known.entry(url.clone()).or_default();
        (address.in_flight, address.last_used) = (address.in_flight + 1, Some(now));
        InUse { addresses: self, url }
    }
}

impl InUse<'_> {
    fn change(&self, change: impl FnOnce(&mut Address)) {
        self.addresses.0.lock().get_mut(self.url).map(change);
    }
}

impl Drop for InUse<'_> {
    fn drop(&mut self) {
        self.change(|address| address.in_flight -= 1);
    }
}

/// A request that is safe to repeat.
pub(crate) struct Call<'a> {
    pub task: &'a KnownTask,
    pub method: Method,
    /// Below `tasks/{task-id}/`.
    pub resource: String,
    pub media: Media,
    pub body: Bytes,
    /// For each address.
    pub timeout: Duration,
}

pub(crate) struct Called {
    /// The body of the Helper's answer.
    pub outcome: Result<Bytes, PeerError>,
    /// False only if the call was one request, and the Helper refused it.
    pub may_have_acted: bool,
}

impl Call<'_> {
    pub async fn send(&self, node: &Node) -> Result<Bytes, PeerError> {
        self.make(node).await.outcome
    }

    /// Up to three addresses are tried.
    pub async fn make(&self, node: &Node) -> Called {
        let link = self.task.settings.helper.as_ref().expect("control gives each of a Leader's tasks a link");
        let urls =
            if link.urls.is_empty() { std::slice::from_ref(&self.task.dap().helper_url) } else { &link.urls };
        let (mut tries_left, mut may_have_acted) = (urls.len().min(3), false);
        loop {
            let address = node.addresses.pick(node.id, urls);
            let outcome = self.send_to(node, link, address.url, &mut may_have_acted).await;
            tries_left -= 1;
            let is_unavailable = matches!(outcome, Err(PeerError::Unavailable { .. }));
            if is_unavailable {
                may_have_acted = true;
                address.change(|address| address.shunned_until = Some(Instant::now() + SHUN));
            }
            if !is_unavailable || tries_left == 0 {
                return Called { outcome, may_have_acted };
            }
        }
    }

    async fn send_to(
        &self,
        node: &Node,
        link: &HelperLink,
        base: &str,
        is_taken: &mut bool,
    ) -> Result<Bytes, PeerError> {
        let (task, deadline) = (self.task.dap(), Instant::now() + self.timeout);
        let url = format!("{}/tasks/{}/{}", base.trim_end_matches('/'), task.id, self.resource);
        let mut url: Uri = url.parse().map_err(PeerError::unavailable)?;
        let request =
            Request::builder().method(&self.method).header(CONTENT_TYPE, self.media.name(task.draft));
        let mut response = exchange(node, link, request.uri(&url), self.body.clone(), deadline).await?;
        *is_taken = true;
        // A DAP-18 Helper may answer later, at a location of its choice.
        while task.draft == Draft::V18 && response.body().is_empty() {
            if let Some(location) = response.headers().get(LOCATION) {
                let path = client::resolve_location(url.path(), location).map_err(PeerError::unavailable)?;
                url = http::uri::Builder::from(url)
                    .path_and_query(path)
                    .build()
                    .map_err(PeerError::unavailable)?;
            }
            let wait = client::retry_after(response.headers()).unwrap_or_default().max(POLL_GAP);
            if Instant::now() + wait >= deadline {
                return Err(PeerError::Unavailable {
                    cause: "the answer is not ready".into(),
                    retry_after: Some(wait),
                });
            }
            sleep(wait).await;
            response = exchange(node, link, Request::get(&url), Bytes::new(), deadline).await?;
        }
        Ok(response.into_body())
    }
}

async fn exchange(
    node: &Node,
    link: &HelperLink,
    request: http::request::Builder,
    body: Bytes,
    deadline: Instant,
) -> Result<Response<Bytes>, PeerError> {
    let bearer = HeaderValue::from_bytes(&[b"Bearer ", link.token.expose()].concat());
    let mut bearer =
        bearer.map_err(|_| PeerError::unavailable("the Helper's token cannot go in a header"))?;
    bearer.set_sensitive(true);
    let request = request.header(AUTHORIZATION, bearer).body(body).map_err(PeerError::unavailable)?;
    let response = node.world.peer.send(link.ca_pem.as_deref(), request, deadline - Instant::now()).await;
    let response = response.map_err(PeerError::unavailable)?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let problem = serde_json::from_slice(response.body());
    let problem =
        problem.unwrap_or_else(|_| Problem::plain(0, "no problem document")).with_status(status.as_u16());
    if status.is_client_error()
        && ![StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS].contains(&status)
    {
        Err(PeerError::Refused(problem))
    } else {
        Err(PeerError::Unavailable {
            cause: problem.to_string(),
            retry_after: client::retry_after(response.headers()),
        })
    }
}
