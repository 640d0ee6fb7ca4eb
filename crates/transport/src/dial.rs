//! Connects to whichever of a name's addresses answers.
//!
//! The kernel of a machine whose server hangs still accepts TCP connections. So the addresses race through the TLS
//! handshake too, each starting a little after the last (Happy Eyeballs, RFC 8305).

use std::{
    future::ready,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, StreamExt, TryFutureExt, future::BoxFuture, stream::FuturesUnordered};
use http::Uri;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::{HttpConnector, proxy::Tunnel};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};
use tower::{BoxError, Service, ServiceExt, service_fn};

use crate::{
    http::literal_address,
    meter::{Metered, Stream},
    proxy::{Proxy, ProxySettings},
};

/// How long a TCP connection may take. It is short, so that a dead address is soon passed over.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The same while connections are slow, since the link itself may be.
const SLOW_CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a TCP connection and its TLS handshake may take together. An overloaded server is slow to shake hands.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an address has before the next is tried beside it. RFC 8305 recommends this value.
const HEAD_START: Duration = Duration::from_millis(250);
/// The most such tries that one pool makes at once. Each holds a file, and all of a name's addresses may hang.
const MAX_RIVALS: usize = 128;

/// Finds a name's addresses. A port of 0 stands for the URL's.
pub(crate) type Resolve =
    Arc<dyn Fn(String) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> + Send + Sync>;

/// The system's resolver.
pub(crate) fn system_resolver() -> Resolve {
    Arc::new(|name| async move { Ok(tokio::net::lookup_host((name, 0)).await?.collect()) }.boxed())
}

/// Makes the connections of a pool.
#[derive(Clone)]
pub(crate) struct Dialer {
    pub tls: Arc<rustls::ClientConfig>,
    pub resolve: Resolve,
    /// Which URLs are reached through which forward proxy.
    pub proxies: Option<Arc<ProxySettings>>,
    /// A connection has taken over [`CONNECT_TIMEOUT`], or timed out, and none has been quicker since.
    pub is_slow: Arc<AtomicBool>,
    /// See [`MAX_RIVALS`].
    pub rivals: Arc<Semaphore>,
    /// Each connection gets a [meter](crate::meter).
    pub has_meters: bool,
}

impl Dialer {
    pub(crate) fn new(tls: Arc<rustls::ClientConfig>, resolve: Resolve) -> Self {
        Self {
            tls,
            resolve,
            proxies: None,
            is_slow: Arc::default(),
            rivals: Semaphore::new(MAX_RIVALS).into(),
            has_meters: false,
        }
    }

    async fn dial(self, url: Uri) -> Result<Stream, BoxError> {
        if let Some(proxy) = self.proxy_for(&url) {
            return self.tunnel(url, proxy.as_ref().map_err(String::as_str)?).await;
        }
        let host = url.host().unwrap_or_default();
        let mut addresses = match literal_address(host) {
            Some(address) => vec![SocketAddr::new(address, 0)],
            None => (self.resolve)(host.into()).await?,
        };
        // A random order spreads connections over the nodes, and lets a retry reach another one.
        addresses.sort_by_cached_key(|_| crate::random::number());
        let mut attempts = FuturesUnordered::new();
        let mut failure = BoxError::from("the name has no address");
        loop {
            if let Ok(place) = (!attempts.is_empty()).then(|| self.rivals.try_acquire()).transpose()
                && let Some(address) = addresses.pop()
            {
                attempts.push(self.dial_address(url.clone(), address).inspect(|_| drop(place)));
            }
            let wait = if addresses.is_empty() { Duration::MAX } else { HEAD_START };
            match timeout(wait, attempts.next()).await {
                Ok(Some(Ok(stream))) => return Ok(stream),
                // That a certificate is wrong says more than that another address has no server.
                Ok(Some(Err(_))) if failure.is::<io::Error>() => {}
                Ok(Some(Err(error))) => failure = error,
                Ok(None) => return Err(failure),
                Err(_head_start_is_over) => {}
            }
        }
    }

    pub(crate) fn proxy_for(&self, url: &Uri) -> Option<&Result<Proxy, String>> {
        self.proxies.as_ref()?.proxy_for(url)
    }

    /// Has the proxy make the TCP connection (`CONNECT`). TLS still ends at the server.
    async fn tunnel(&self, url: Uri, proxy: &Proxy) -> Result<Stream, BoxError> {
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        let tunnel = Tunnel::new(proxy.url.clone(), tcp);
        let tunnel = proxy.authorization.clone().into_iter().fold(tunnel, Tunnel::with_auth);
        let connecting = HttpsConnector::from((tunnel, self.tls.clone())).oneshot(url);
        timeout(HANDSHAKE_TIMEOUT, connecting).await.map_err(|_| "the handshake got no answer")?
    }

    async fn dial_address(&self, url: Uri, address: SocketAddr) -> Result<Stream, BoxError> {
        let only_address = service_fn(move |_| ready(io::Result::Ok(std::iter::once(address))));
        let mut tcp = HttpConnector::new_with_resolver(only_address);
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(if self.is_slow.load(Relaxed) {
            SLOW_CONNECT_TIMEOUT
        } else {
            CONNECT_TIMEOUT
        }));
        let connecting = HttpsConnector::from((tcp, self.tls.clone())).oneshot(url);
        let began = Instant::now();
        let outcome = timeout(HANDSHAKE_TIMEOUT, connecting).await;
        self.is_slow.store(began.elapsed() >= CONNECT_TIMEOUT, Relaxed);
        outcome.map_err(|_| "the TLS handshake got no answer")?
    }
}

impl Service<Uri> for Dialer {
    type Response = Metered;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Metered, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, url: Uri) -> Self::Future {
        let has_meter = self.has_meters;
        self.clone().dial(url).map_ok(move |stream| Metered::new(stream, has_meter)).boxed()
    }
}
