//! Requests over a pool of this program's own connections.

#[cfg(test)]
mod tests;

use std::{fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use http::{
    Extensions, Method, Request, Response, StatusCode, Uri,
    header::{CONTENT_LENGTH, CONTENT_TYPE, EXPECT},
};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper_util::{
    client::legacy::{Client, connect::capture_connection},
    rt::{TokioExecutor, TokioTimer},
};
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::time::Instant;

use super::{
    BodyWithheld, Error, OnProgress, PROXY_REFUSAL, SLOW, UNFIT, UNTRUSTED,
    authorities::NO_AUTHORITIES,
    check_url,
    handshakes::SlowHandshakes,
    held_body::{HeldBody, RequestBody},
    literal_address, tls_config_rereading,
};
use crate::{
    dial::{Dialer, system_resolver},
    meter::Meter,
    proxy::ProxySettings,
};

/// How long an unused connection is kept: less than the minute after which most servers and proxies close an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(25);
/// A response that arrives at this rate never times out, however long it is.
const SLOW_BYTES_PER_SEC: u32 = 16 << 10;
/// A longer timeout counts as this, so that adding to it cannot overflow.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);
/// The most that a server can make this side hold in memory for one response.
const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// How long a [hurried](Http::hurried) request waits for its connection. It allows for one lost packet.
const HURRIED_CONNECT: Duration = Duration::from_millis(1500);
/// How often the progress of a request that is moving is read.
const LOOK_EVERY: Duration = Duration::from_millis(250);

tokio::task_local!(static IS_HURRIED: bool);

/// An HTTP/1.1 client with keep-alive, which trusts one set of certificate authorities.
///
/// Clones share one pool of connections. If a name has several addresses, one that hangs or fails is passed over.
#[derive(Clone)]
pub struct Http(Arc<Shared>);

struct Shared {
    dialer: Dialer,
    pool: Mutex<Arc<Pool>>,
    /// The most unused connections that are kept to one address.
    most_idle: usize,
    handshakes: SlowHandshakes,
}

type Pool = Client<Dialer, RequestBody>;

fn new_pool(dialer: &Dialer, most_idle: usize) -> Arc<Pool> {
    let mut pool = Client::builder(TokioExecutor::new());
    pool.pool_max_idle_per_host(most_idle);
    pool.pool_idle_timeout(IDLE_TIMEOUT).pool_timer(TokioTimer::new()).build(dialer.clone()).into()
}

impl fmt::Debug for Http {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Http").finish_non_exhaustive()
    }
}

impl Http {
    /// Trusts only the authorities in `ca_pem`, or else the system's.
    pub fn new(ca_pem: Option<&str>) -> Result<Self, Error> {
        tls_config(ca_pem).map(Self::with_tls)
    }

    /// Connects with `tls`, such as a [`tls_config`] that the caller has changed.
    pub fn with_tls(tls: rustls::ClientConfig) -> Self {
        Self::with_dialer(Dialer::new(tls.into(), system_resolver()))
    }

    /// Connects through the forward proxy that `HTTPS_PROXY` or `ALL_PROXY` names, except to the hosts in `NO_PROXY`.
    pub fn with_proxy_from_env(self) -> Self {
        let proxies = ProxySettings::from_env().map(Arc::new);
        Self::of(Dialer { proxies, ..self.0.dialer.clone() }, self.0.most_idle)
    }

    /// Whether the environment names a forward proxy for `url`.
    pub fn has_proxy_in_env(url: &Uri) -> bool {
        ProxySettings::from_env().is_some_and(|proxies| proxies.proxy_for(url).is_some())
    }

    /// Keeps at most this many unused connections to each address.
    pub fn with_most_idle(self, connections: usize) -> Self {
        Self::of(self.0.dialer.clone(), connections)
    }

    /// On Linux, counts each request's timeout from when the server last acknowledged more of it, and calls its [`OnProgress`].
    /// So a request that is still moving never times out, however narrow the link is.
    pub fn following_progress(self) -> Self {
        Self::of(Dialer { has_meters: true, ..self.0.dialer.clone() }, self.0.most_idle)
    }

    fn with_dialer(dialer: Dialer) -> Self {
        Self::of(dialer, usize::MAX)
    }

    fn of(dialer: Dialer, most_idle: usize) -> Self {
        let pool = Mutex::new(new_pool(&dialer, most_idle));
        Self(Arc::new(Shared { pool, dialer, most_idle, handshakes: SlowHandshakes::default() }))
    }

    /// Runs `work`. If it `is_hurried`, since the caller has another address to try, each request in it that has no
    /// connection after 1.5 s fails [unsent](Error::is_slow_to_connect).
    pub fn hurried<F: Future>(is_hurried: bool, work: F) -> impl Future<Output = F::Output> {
        IS_HURRIED.scope(is_hurried, work)
    }

    /// Sends `request` once, and reads the whole response within `timeout`, to which each 16 KiB that arrive add a second.
    /// No more than `timeout` is ever left. Redirects are not followed.
    ///
    /// Once a handshake has proved longer than a request's wait, its time is added to the waits at that address.
    ///
    /// With `Expect: 100-continue`, the body waits up to a second for the server's word. A response that comes first has [`BodyWithheld`],
    /// and a failure that does is [`Error::Withheld`]. Dropping this aborts the request.
    pub async fn send(
        &self,
        mut request: Request<Bytes>,
        timeout: Duration,
    ) -> Result<Response<Bytes>, Error> {
        loop {
            let again = request.headers().contains_key(EXPECT).then(|| request.clone());
            let response = self.exchange(request, timeout).await?;
            let is_unsupported = response.status() == StatusCode::EXPECTATION_FAILED
                && response.extensions().get::<BodyWithheld>().is_some();
            let Some(plain) = again.filter(|_| is_unsupported) else { return Ok(response) };
            request = plain;
            request.headers_mut().remove(EXPECT);
        }
    }

    async fn exchange(
        &self,
        mut request: Request<Bytes>,
        timeout: Duration,
    ) -> Result<Response<Bytes>, Error> {
        check_url(request.uri())?;
        // `hyper` states no length for an empty body, and some proxies refuse such a POST with 411.
        if request.body().is_empty() && [Method::POST, Method::PUT].contains(request.method()) {
            request.headers_mut().insert(CONTENT_LENGTH, 0.into());
        }
        let url = request.uri().clone();
        let is_named = request.uri().host().and_then(literal_address).is_none();
        let connection = capture_connection(&mut request);
        let pool = self.0.pool.lock().clone();
        let proxy = self.0.dialer.proxy_for(request.uri());
        let handshake = self.0.handshakes.time_at(&url);
        // The pool notes a request's connection before it hands the request over.
        let is_connected = || connection.connection_metadata().is_some();
        let latest = || Instant::now() + handshake + timeout.min(LONGEST_TIMEOUT);
        let deadline = Mutex::new(latest());
        let on_progress = request.extensions_mut().remove::<OnProgress>();
        let tell = |sending| on_progress.iter().for_each(|OnProgress(tell)| tell(sending));
        let read_meter = || {
            let mut extras = Extensions::new();
            connection.connection_metadata().as_ref()?.get_extras(&mut extras);
            extras.get::<Meter>()?.read(false)
        };
        let (request, mut held) = HeldBody::take_from(request);
        let exchange = async {
            let connected = async { _ = connection.clone().wait_for_connection_metadata().await };
            let response = held.release_during(pool.request(request), connected).await;
            let response = response.map_err(|error| match proxy {
                _ if !error.is_connect() => Error::Broken(cause(&error)),
                Some(Ok(proxy)) => {
                    Error::Connect(format!("{}, through the proxy {}", cause(&error), proxy.url))
                }
                _ => Error::Connect(cause(&error)),
            })?;
            // The name may have a healthier address, which only a new connection can reach.
            if is_named
                && may_be_from_wrong_address(&response)
                && let Some(connection) = &*connection.connection_metadata()
            {
                connection.poison();
            }
            let (mut head, body) = response.into_parts();
            if held.is_withheld() {
                head.extensions.insert(BodyWithheld);
            }
            if let Some((sending, _)) = head.extensions.remove::<Meter>().and_then(|meter| meter.read(true)) {
                tell(sending);
            }
            let body = body.map_frame(|frame| {
                let bytes = frame.data_ref().map_or(0, Bytes::len);
                let mut deadline = deadline.lock();
                *deadline = latest().min(*deadline + Duration::from_secs(bytes as u64) / SLOW_BYTES_PER_SEC);
                frame
            });
            let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await.map_err(|error| {
                if error.is::<LengthLimitError>() { Error::TooLarge } else { Error::Broken(cause(&*error)) }
            })?;
            Ok(Response::from_parts(head, body.to_bytes()))
        };
        let is_hurried = IS_HURRIED.try_with(|&it| it) == Ok(true);
        let is_unconnected = async {
            tokio::time::sleep(HURRIED_CONNECT + handshake).await;
            !is_connected()
        };
        let is_late = async {
            let ahead = || Some(*deadline.lock()).filter(|&at| at > Instant::now());
            let (mut acknowledged, mut gap) =
                (0, if self.0.dialer.has_meters { LOOK_EVERY } else { LONGEST_TIMEOUT });
            while let Some(at) = ahead() {
                tokio::time::sleep_until(at.min(Instant::now() + gap)).await;
                gap = LONGEST_TIMEOUT.min(2 * gap);
                if let Some((sending, silence)) = read_meter().filter(|(now, _)| now.bytes > acknowledged) {
                    (acknowledged, gap) = (sending.bytes, LOOK_EVERY);
                    let mut deadline = deadline.lock();
                    *deadline = (latest() - silence.min(timeout)).max(*deadline);
                    tell(sending);
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = exchange => Some(outcome),
            () = is_late => None,
            true = is_unconnected, if is_hurried => {
                self.0.handshakes.note_given_up(&url, &self.0.dialer);
                return Err(Error::Connect(SLOW.into()));
            }
        };
        if outcome.is_none() && !is_connected() {
            self.0.handshakes.note_given_up(&url, &self.0.dialer);
        }
        if outcome.is_none() && is_named {
            self.retire(&pool);
        }
        match outcome.unwrap_or(Err(Error::Timeout(timeout))) {
            Err(error) if error.may_have_arrived() && held.is_withheld() => {
                Err(Error::Withheld(error.to_string()))
            }
            outcome => outcome,
        }
    }

    /// Starts a new pool, because each kept connection to an address that hangs would cost a timeout of its own.
    fn retire(&self, pool: &Arc<Pool>) {
        let mut current = self.0.pool.lock();
        if Arc::ptr_eq(&current, pool) {
            *current = new_pool(&self.0.dialer, self.0.most_idle);
        }
    }
}

/// A TLS configuration that trusts only the authorities in `ca_pem`, or else the system's.
pub fn tls_config(ca_pem: Option<&str>) -> Result<rustls::ClientConfig, Error> {
    let trusted = roots(ca_pem)?;
    if trusted.is_empty() {
        tls_config_rereading(trusted, || roots(None).ok())
    } else {
        Ok(tls_config_with(trusted))
    }
}

/// A TLS configuration that trusts only `roots`.
///
/// It prefers AES-128 with SHA-256, as browsers do. Processors have instructions for SHA-256, but not for SHA-384.
pub fn tls_config_with(roots: Arc<rustls::RootCertStore>) -> rustls::ClientConfig {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth()
}

/// The authorities in `ca_pem`, or else the system's.
pub fn roots(ca_pem: Option<&str>) -> Result<Arc<rustls::RootCertStore>, Error> {
    let mut roots = rustls::RootCertStore::empty();
    match ca_pem {
        Some(pem) => {
            let certificates = CertificateDer::pem_slice_iter(pem.trim_start_matches('\u{feff}').as_bytes());
            for certificate in certificates {
                // The parser's own error can hold a line, and the file may be a private key.
                let certificate =
                    certificate.map_err(|_| Error::Authority("the text is not sound PEM".into()))?;
                roots.add(certificate).map_err(|error| Error::Authority(error.to_string()))?;
            }
            if roots.is_empty() {
                return Err(Error::Authority("the text holds no PEM certificate".into()));
            }
        }
        None => _ = roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs),
    }
    Ok(roots.into())
}

/// Whether an address that is failing, or that the name has left, could give this response. DAP's own refusals are 400s.
fn may_be_from_wrong_address<B>(response: &Response<B>) -> bool {
    let is_page =
        response.headers().get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
    is_page || !(response.status().is_success() || response.status() == StatusCode::BAD_REQUEST)
}

/// The innermost error, which is the one that says what happened.
fn cause(error: &(dyn std::error::Error + 'static)) -> String {
    use rustls::CertificateError::{BadSignature, ExpiredContext, NotValidYetContext, UnknownIssuer};
    let mut error = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    // An I/O error does not give the one that it wraps as its source.
    while let Some(inner) = error.downcast_ref().and_then(std::io::Error::get_ref) {
        error = inner;
    }
    match error.downcast_ref() {
        Some(rustls::Error::General(text)) if text == NO_AUTHORITIES => format!("{UNTRUSTED}, since {text}"),
        Some(rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature)) => {
            format!("{UNTRUSTED} ({error})")
        }
        Some(rustls::Error::InvalidCertificate(ExpiredContext { .. } | NotValidYetContext { .. })) => {
            error.to_string()
        }
        Some(rustls::Error::InvalidCertificate(_)) => {
            format!(
                "{UNFIT}: it must name the URL's host, and must not be an authority's, with CA:TRUE ({error})"
            )
        }
        // `hyper-util` does not export this error's type.
        None if error.to_string().ends_with("proxy authorization required") => PROXY_REFUSAL.into(),
        _ => error.to_string(),
    }
}
