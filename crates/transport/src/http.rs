//! A pooled HTTPS client whose errors say whether the request can have reached the server.

use std::{net::IpAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use http::{Request, Response, Uri};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use rustls::pki_types::{CertificateDer, pem::PemObject};

/// How long a TCP connection may take. It is short, so that a dead address is soon passed over.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an unused connection is kept: less than the minute after which most servers and proxies close an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(25);
/// The most that a server can make this side hold in memory for one response.
const MAX_RESPONSE_BYTES: usize = 64 << 20;

/// Why a request got no complete response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The certificates to trust cannot be read.
    #[error("no usable certificate authority: {0}")]
    Authority(String),
    /// The URL would send the request over a network in plain text, or is no HTTP URL.
    #[error("{0} is neither an https:// URL nor an http:// URL of this machine")]
    Url(String),
    /// The TCP or TLS handshake failed, so the request was not sent.
    #[error("cannot connect: {0}")]
    Connect(String),
    /// The response was not complete within this time.
    #[error("no response within {0:?}")]
    Timeout(Duration),
    /// The connection ended before the response did.
    #[error("the connection broke: {0}")]
    Broken(String),
    /// The response's body is above the limit.
    #[error("the response is larger than 64 MB")]
    TooLarge,
}

impl Error {
    /// Whether the server may have acted on the request.
    pub fn may_have_arrived(&self) -> bool {
        matches!(self, Self::Timeout(_) | Self::Broken(_) | Self::TooLarge)
    }
}

/// An HTTP/1.1 client with keep-alive, which trusts one set of certificate authorities.
///
/// Clones share one pool of connections.
#[derive(Clone, Debug)]
pub struct Http(Client<HttpsConnector<HttpConnector>, Full<Bytes>>);

impl Http {
    /// Trusts only the authorities in `ca_pem`, or else the system's.
    pub fn new(ca_pem: Option<&str>) -> Result<Self, Error> {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls_config(ca_pem)?)
            .https_or_http()
            .enable_http1()
            .wrap_connector(tcp);
        let mut pool = Client::builder(TokioExecutor::new());
        Ok(Self(pool.pool_idle_timeout(IDLE_TIMEOUT).pool_timer(TokioTimer::new()).build(connector)))
    }

    /// Sends `request` once, and reads the whole response within `timeout`. Redirects are not followed.
    pub async fn send(&self, request: Request<Bytes>, timeout: Duration) -> Result<Response<Bytes>, Error> {
        check_url(request.uri())?;
        let exchange = async {
            let response = self.0.request(request.map(Full::new)).await.map_err(|error| {
                if error.is_connect() { Error::Connect(cause(&error)) } else { Error::Broken(cause(&error)) }
            })?;
            let (head, body) = response.into_parts();
            let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await.map_err(|error| {
                if error.is::<LengthLimitError>() { Error::TooLarge } else { Error::Broken(cause(&*error)) }
            })?;
            Ok(Response::from_parts(head, body.to_bytes()))
        };
        tokio::time::timeout(timeout, exchange).await.unwrap_or(Err(Error::Timeout(timeout)))
    }
}

/// A TLS configuration that trusts only the authorities in `ca_pem`, or else the system's.
pub fn tls_config(ca_pem: Option<&str>) -> Result<rustls::ClientConfig, Error> {
    roots(ca_pem).map(tls_config_with)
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
                let certificate = certificate.map_err(|error| Error::Authority(error.to_string()))?;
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

/// Allows `https://` to any host, and `http://` only to loopback.
pub fn check_url(url: &Uri) -> Result<(), Error> {
    let is_loopback = |host: &str| {
        host.eq_ignore_ascii_case("localhost")
            || host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
    };
    match (url.scheme_str(), url.host()) {
        (Some("https"), Some(_)) => Ok(()),
        (Some("http"), Some(host)) if is_loopback(host) => Ok(()),
        _ => Err(Error::Url(url.to_string())),
    }
}

/// The innermost error, which is the one that says what happened.
fn cause(error: &(dyn std::error::Error + 'static)) -> String {
    std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error).to_string()
}
