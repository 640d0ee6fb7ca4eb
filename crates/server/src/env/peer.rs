//! The aggregator's HTTPS client for the other operator.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, Weak},
    time::{Duration, Instant},
};

use aggregator::{
    Node,
    env::{Peer, Veto},
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use http::{Request, Response, uri::Scheme};
use parking_lot::Mutex;
use rustls::{RootCertStore, pki_types::UnixTime, time_provider::TimeProvider};
use transport::http::{Error, Http, roots, tls_config_with};

use super::places::Places;

/// How often the system's authorities are read again, if a Helper is trusted under them.
const READ_AUTHORITIES_EVERY: Duration = Duration::from_secs(30);
const NO_AUTHORITIES: &str =
    "this machine's store has none: install ca-certificates, or run `splitsum task link --helper-ca`";
const NO_PLACE: &str = "so many requests await its answer that this node can spare no file for another";
const NO_PROXY: &str =
    "a node does not use the proxy that its environment names, unless it has the setting use_proxy = true";
/// One address may keep an unused connection for one in this many places.
const IDLE_SHARE: usize = 8;

/// [`Peer`], implemented with one pool of connections for each certificate authority that a task's Helper is
/// trusted under. `None` stands for the system's.
pub(crate) struct HttpsPeer {
    pools: Mutex<HashMap<Option<String>, Result<Pool, Error>>>,
    clock: Arc<ClusterTime>,
    places: Places,
    most_idle: usize,
    uses_proxy: bool,
}

#[derive(Clone)]
struct Pool {
    roots: Arc<RootCertStore>,
    http: Http,
}

/// The clock by which the Helper's certificate is judged. By its own wall clock, one node could take it for expired,
/// and the lanes that it leads would never drain.
#[derive(Debug, Default)]
struct ClusterTime(OnceLock<Weak<Node>>);

impl TimeProvider for ClusterTime {
    fn current_time(&self) -> Option<UnixTime> {
        let now = self.0.get()?.upgrade()?.now()?;
        Some(UnixTime::since_unix_epoch(Duration::from_secs(now.0)))
    }
}

impl HttpsPeer {
    /// A client that has at most this many `requests` under way. It connects directly, unless it `uses_proxy` of the environment.
    pub(crate) fn new(requests: usize, uses_proxy: bool) -> Self {
        let (pools, clock) = Default::default();
        Self { pools, clock, places: Places::new(requests), most_idle: requests / IDLE_SHARE, uses_proxy }
    }

    /// Goes by this node's cluster time, and follows the system's authorities while it runs. No connection can be made before.
    pub(crate) fn attach(self: &Arc<Self>, node: &Arc<Node>) {
        _ = self.clock.0.set(Arc::downgrade(node));
        node.spawn(self.clone().follow_system_authorities());
    }

    async fn follow_system_authorities(self: Arc<Self>) {
        loop {
            tokio::time::sleep(READ_AUTHORITIES_EVERY).await;
            let Some(Ok(old)) = self.pools.lock().get(&None).cloned() else { continue };
            if let Ok(Ok(new)) = tokio::task::spawn_blocking(|| roots(None)).await
                && new.roots != old.roots.roots
            {
                tracing::info!(count = new.len(), "the system's certificate authorities have changed");
                self.pools.lock().insert(None, Ok(self.new_pool(new)));
            }
        }
    }

    fn new_pool(&self, roots: Arc<RootCertStore>) -> Pool {
        let mut tls = tls_config_with(roots.clone());
        tls.time_provider = self.clock.clone();
        let http = Http::with_tls(tls).with_most_idle(self.most_idle).following_progress();
        Pool { roots, http: if self.uses_proxy { http.with_proxy_from_env() } else { http } }
    }
}

impl Peer for HttpsPeer {
    fn send<'a>(
        &'a self,
        ca_pem: Option<&'a str>,
        request: Request<Bytes>,
        timeout: Duration,
    ) -> BoxFuture<'a, Result<Response<Bytes>, Error>> {
        let new_pool = || roots(ca_pem).map(|roots| self.new_pool(roots));
        let pool = self.pools.lock().entry(ca_pem.map(Into::into)).or_insert_with(new_pool).clone();
        async move {
            let Pool { roots, http } = pool?;
            if roots.is_empty() && request.uri().scheme() == Some(&Scheme::HTTPS) {
                return Err(Error::Authority(NO_AUTHORITIES.into()));
            }
            let (url, began) = (request.uri().clone(), Instant::now());
            let place = self.places.take(url.authority().map_or("", |address| address.as_str()));
            // A request that is sent with little time left would only be given up.
            let _place = tokio::time::timeout(timeout / 2, place)
                .await
                .map_err(|_| Error::Connect(NO_PLACE.into()))?;
            if let Some(cause) = request.extensions().get().and_then(|Veto(veto)| veto()) {
                return Err(Error::Connect(cause.into()));
            }
            http.send(request, timeout.saturating_sub(began.elapsed())).await.map_err(|error| match error {
                Error::Timeout(_) => Error::Timeout(timeout),
                Error::Connect(cause) if !self.uses_proxy && Http::has_proxy_in_env(&url) => {
                    Error::Connect(format!("{cause} ({NO_PROXY})"))
                }
                error => error,
            })
        }
        .boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_request_that_is_vetoed_while_it_waits_for_a_place_is_not_sent() {
        let helper = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (peer, address) = (HttpsPeer::new(8, false), helper.local_addr().unwrap().to_string());
        let taken = Vec::from_iter(std::iter::from_fn(|| peer.places.take(&address).now_or_never()));
        let cause = Arc::new(OnceLock::new());
        let asked = cause.clone();
        let request = Request::put(format!("http://{address}/"))
            .extension(Veto(Arc::new(move || asked.get().copied())));
        let mut sending = peer.send(None, request.body(Bytes::new()).unwrap(), Duration::from_secs(20));
        assert!((&mut sending).now_or_never().is_none());
        cause.set("paused").unwrap();
        drop(taken);
        assert!(matches!(sending.await, Err(Error::Connect(cause)) if cause == "paused"));
    }
}
