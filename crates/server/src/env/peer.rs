//! The aggregator's HTTPS client for the other operator.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use aggregator::{Node, env::Peer};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use http::{Request, Response, uri::Scheme};
use parking_lot::Mutex;
use rustls::{RootCertStore, pki_types::UnixTime, time_provider::TimeProvider};
use transport::http::{Error, Http, roots, tls_config_with};

/// How often the system's authorities are read again, if a Helper is trusted under them.
const READ_AUTHORITIES_EVERY: Duration = Duration::from_secs(30);
const NO_AUTHORITIES: &str =
    "this machine's store has none: install ca-certificates, or run `splitsum task link --helper-ca`";

/// [`Peer`], implemented with one pool of connections for each certificate authority that a task's Helper is
/// trusted under. `None` stands for the system's.
#[derive(Default)]
pub(crate) struct HttpsPeer {
    pools: Mutex<HashMap<Option<String>, Result<Pool, Error>>>,
    clock: Arc<ClusterTime>,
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
        Pool { roots, http: Http::with_tls(tls) }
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
            http.send(request, timeout).await
        }
        .boxed()
    }
}
