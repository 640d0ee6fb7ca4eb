//! The operator's side of the admin endpoint.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use dap::Secret;
use http::{HeaderValue, Request, header};
use serde::{Deserialize, Serialize};
use transport::http::Http;

use super::api::{Call, Failure, PREFIX};
use crate::{
    files::{self, Access, LockedDir},
    setup::base_url,
};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
const NODE_TIMEOUT: Duration = Duration::from_secs(4);
const PAUSE: Duration = Duration::from_millis(100);

/// One operator's admin addresses, certificate authority and credential.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// Any of these nodes can serve any call.
    pub urls: Vec<String>,
    #[serde(with = "files::token")]
    pub token: Secret,
    /// The authority's certificate, in PEM.
    pub ca: String,
}

impl Profile {
    pub fn write(&self, path: &Path) -> Result<()> {
        files::write_toml(path, self, Access::Private)
    }

    /// Changes only the addresses in the profile at `path`. Its token may have been rotated since it was read.
    pub async fn set_urls(path: &Path, urls: Vec<String>) -> Result<()> {
        let _lock = LockedDir::around(path).await?;
        Self { urls, ..files::read_toml(path)? }.write(path)
    }
}

#[derive(Clone, Debug)]
pub struct Admin {
    profile: Profile,
    http: Http,
    patience: Duration,
    /// The node that answered last is asked first, so one that hangs delays only one call.
    first: Arc<AtomicUsize>,
}

/// Why one attempt failed.
enum Attempt {
    Refused(anyhow::Error),
    /// The node answered that the cluster cannot serve the call yet.
    Later(String),
    Unreachable(String),
}

impl Admin {
    pub fn open(profile: &Path) -> Result<Self> {
        Self::new(files::read_toml(profile)?).with_context(|| profile.display().to_string())
    }

    pub fn new(mut profile: Profile) -> Result<Self> {
        ensure!(!profile.urls.is_empty(), "urls: the list is empty");
        profile.urls = profile.urls.iter().map(|url| base_url(url)).collect::<Result<_>>().context("urls")?;
        let http = Http::new(Some(&profile.ca)).context("ca")?;
        Ok(Self { profile, http, patience: Duration::from_secs(30), first: Arc::default() })
    }

    /// Sets how long a call waits for a cluster that cannot serve it yet.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    /// Tries each node in turn until one gives a final answer. Every call can safely be repeated.
    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        let started = Instant::now();
        let mut later = None;
        loop {
            let mut unreachable = Vec::new();
            let urls = &self.profile.urls;
            for (at, url) in urls.iter().enumerate().cycle().skip(self.first.load(Relaxed)).take(urls.len()) {
                match self.attempt(url, call, ATTEMPT_TIMEOUT).await {
                    Ok(reply) => {
                        self.first.store(at, Relaxed);
                        return Ok(reply);
                    }
                    Err(Attempt::Refused(error)) => return Err(error),
                    Err(Attempt::Later(cause)) => later = Some(cause),
                    Err(Attempt::Unreachable(cause)) => unreachable.push(format!("{url}: {cause}")),
                }
            }
            // A node that was only just started gets a moment, but a cluster that is down is reported quickly.
            if started.elapsed() >= if later.is_some() { self.patience } else { self.patience / 6 } {
                return Err(anyhow!(
                    later.unwrap_or_else(|| format!("no node answers: {}", unreachable.join("; ")))
                ));
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Asks one node, once, for something that it knows by itself.
    pub async fn call_node<C: Call>(&self, url: &str, call: &C) -> Result<C::Reply> {
        self.attempt(url, call, NODE_TIMEOUT).await.map_err(|attempt| match attempt {
            Attempt::Refused(error) => error,
            Attempt::Later(cause) | Attempt::Unreachable(cause) => anyhow!(cause),
        })
    }

    async fn attempt<C: Call>(&self, url: &str, call: &C, timeout: Duration) -> Result<C::Reply, Attempt> {
        let request = self.request(url, call).map_err(Attempt::Refused)?;
        let response = self.http.send(request, timeout).await;
        let response = response.map_err(|error| Attempt::Unreachable(error.to_string()))?;
        let status = response.status();
        if status.is_success() {
            let reply = serde_json::from_slice(response.body());
            return reply
                .with_context(|| format!("{url} sent a reply that this version cannot read"))
                .map_err(Attempt::Refused);
        }
        match serde_json::from_slice(response.body()) {
            Ok(Failure { error }) if status.is_server_error() => Err(Attempt::Later(error)),
            Ok(Failure { error }) => Err(Attempt::Refused(anyhow!(error))),
            Err(_) => Err(Attempt::Unreachable(format!("it answers {status}, and is not an admin endpoint"))),
        }
    }

    fn request<C: Call>(&self, url: &str, call: &C) -> Result<Request<Bytes>> {
        let mut bearer = HeaderValue::from_bytes(&[b"Bearer ", self.profile.token.expose()].concat())?;
        bearer.set_sensitive(true);
        Ok(Request::post(format!("{}{PREFIX}{}", url.trim_end_matches('/'), C::NAME))
            .header(header::AUTHORIZATION, bearer)
            .header(header::CONTENT_TYPE, "application/json")
            .body(serde_json::to_vec(call)?.into())?)
    }
}
