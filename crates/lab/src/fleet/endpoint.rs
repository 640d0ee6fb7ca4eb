//! One node as an install sees it: the TLS and HTTP handshakes with it, and the form of an upload to it.
//!
//! Every TLS handshake is a full one, as with installs that report once and so have no session to resume.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::Context;
use bytes::Bytes;
use client::http::Error;
use dap::Draft;
use futures::FutureExt;
use http::{HeaderValue, Request, Response, Uri, header::HOST, request};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rustls::{
    ClientConfig, DigitallySignedStruct, SignatureScheme,
    client::{
        Resumption, WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs::kx_group},
    pki_types::{CertificateDer, ServerName, UnixTime},
};
use serde::{Deserialize, Serialize};
use tokio::{
    net::TcpStream,
    task::{JoinHandle, unconstrained},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::either::Either;

use super::{Mode, Plan, network::Trip, open_keys::OpenKeys};

/// The longest response body that is read.
pub(super) const MAX_REPLY_BYTES: usize = 1 << 20;
/// Browsers check the signature of one handshake in this many. Checking it takes twice the time of making it.
const BROWSER_SIGNATURE_SAMPLE: u64 = 64;

/// What Firefox sends with an upload, besides the headers that DAP needs. A node has to read past them.
const BROWSER_HEADERS: [(&str, &str); 8] = [
    ("user-agent", "Mozilla/5.0 (X11; Linux x86_64; rv:153.0) Gecko/20100101 splitsum-fleet"),
    ("accept", "*/*"),
    ("accept-language", "en-US,en;q=0.9"),
    ("accept-encoding", "gzip, deflate, br, zstd"),
    ("sec-fetch-dest", "empty"),
    ("sec-fetch-mode", "cors"),
    ("sec-fetch-site", "none"),
    ("priority", "u=4"),
];

/// Where one task's uploads go, below a node's URL.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Resource {
    draft: Draft,
    path: String,
}

impl Resource {
    /// One for each of the plan's tasks.
    pub(super) fn all(plan: &Plan) -> Vec<Self> {
        let resource = |target: &super::Target| Self {
            draft: target.task.draft,
            path: format!("{}{}", target.path, client::upload::resource(&target.task)),
        };
        plan.targets.iter().map(resource).collect()
    }
}

/// How to reach one node, with every URL parsed beforehand.
pub(super) struct Endpoint {
    mode: Mode,
    pub host: String,
    pub port: u16,
    authority: HeaderValue,
    tls: Option<TlsConnector>,
    /// For each task: its draft, the path that HTTP/1.1 sends, and the whole URL that HTTP/2 does.
    resources: Vec<(Draft, Uri, Uri)>,
}

/// A connection with TLS, or without.
pub(super) type Stream = Either<TlsStream<TcpStream>, TcpStream>;

/// The sending half of an HTTP/1.1 or an HTTP/2 connection.
pub(super) enum Connection {
    One(http1::SendRequest<Full<Bytes>>),
    Two(http2::SendRequest<Full<Bytes>>),
}

/// The task that does a connection's I/O. It ends when the node closes the connection, or when the
/// [`Connection`] is dropped.
type Driver = JoinHandle<hyper::Result<()>>;

impl Endpoint {
    pub(super) fn new(
        mode: Mode,
        url: &str,
        resources: &[Resource],
        roots: &Arc<rustls::RootCertStore>,
    ) -> anyhow::Result<Self> {
        let base: Uri = url.parse()?;
        client::http::check_url(&base)?;
        let authority = base.authority().context("a node's URL has no host")?;
        let is_tls = base.scheme_str() == Some("https");
        let resources = resources.iter().map(|Resource { draft, path }| {
            anyhow::Ok((*draft, format!("{}{path}", base.path()).parse()?, format!("{url}{path}").parse()?))
        });
        Ok(Self {
            mode,
            host: authority.host().trim_matches(['[', ']']).into(),
            port: authority.port_u16().unwrap_or(if is_tls { 443 } else { 80 }),
            authority: authority.as_str().parse()?,
            tls: is_tls.then(|| connector(mode, roots)).transpose()?,
            resources: resources.collect::<Result<_, _>>()?,
        })
    }

    /// Begins TLS and HTTP on a new connection.
    pub(super) async fn handshake(&self, tcp: TcpStream, trip: &mut Trip) -> anyhow::Result<Connection> {
        let stream = self.secure(tcp, trip).await?;
        Ok(Connection::begin(stream, self.mode == Mode::Http2).await?.0)
    }

    /// Begins TLS on a new connection, unless the node's URL is a plain one.
    pub(super) async fn secure(&self, tcp: TcpStream, trip: &mut Trip) -> anyhow::Result<Stream> {
        tcp.set_nodelay(true)?;
        Ok(match &self.tls {
            Some(connector) => Either::Left(self.begin_tls(connector, tcp, trip).await?),
            None => Either::Right(tcp),
        })
    }

    async fn begin_tls(
        &self,
        connector: &TlsConnector,
        tcp: TcpStream,
        trip: &mut Trip,
    ) -> anyhow::Result<TlsStream<TcpStream>> {
        let mut handshake = connector.connect(ServerName::try_from(self.host.clone())?, tcp);
        if !trip.round_trip.is_zero() {
            // One poll sends the hello and no more, since this thread has yet to hear that there is an answer.
            if let Some(ended) = unconstrained(&mut handshake).now_or_never() {
                return Ok(ended?);
            }
            handshake.get_ref().context("the handshake has ended")?.readable().await?;
            // The node's answer travels here, and then the end of the handshake and the request travel back.
            trip.cross(2).await;
        }
        Ok(handshake.await?)
    }

    /// Sends one request at once, and returns when its reply has crossed the network.
    pub(super) async fn upload(
        &self,
        connection: &mut Connection,
        task: usize,
        body: Bytes,
        trip: &mut Trip,
    ) -> Result<Response<Bytes>, Error> {
        let head = self.head(task, matches!(connection, Connection::Two(_)));
        let request = head.body(Full::new(body)).expect("the parts were parsed before");
        let response = connection.exchange(request).await;
        trip.cross(1).await;
        response.map_err(|error| match connection {
            Connection::Two(_) if was_turned_away(error.as_ref()) => Error::Connect(error.to_string()),
            _ => Error::Broken(error.to_string()),
        })
    }

    /// The head of an upload for one of the tasks.
    pub(super) fn head(&self, task: usize, is_http2: bool) -> request::Builder {
        let (draft, path, url) = &self.resources[task];
        let mut head = client::upload::head(*draft);
        head = if is_http2 {
            head.uri(url.clone())
        } else {
            head.uri(path.clone()).header(HOST, &self.authority)
        };
        if self.mode == Mode::Browser {
            for (name, value) in BROWSER_HEADERS {
                head = head.header(name, HeaderValue::from_static(value));
            }
        }
        head
    }
}

/// Whether a request met an HTTP/2 connection that was closing in good order, so that the node never took it.
fn was_turned_away(error: &(dyn std::error::Error + 'static)) -> bool {
    let is_orderly_go_away = |cause: &h2::Error| {
        cause.is_go_away() && cause.is_remote() && cause.reason() == Some(h2::Reason::NO_ERROR)
    };
    error.downcast_ref().is_some_and(hyper::Error::is_canceled)
        || error.source().and_then(|cause| cause.downcast_ref()).is_some_and(is_orderly_go_away)
}

impl Connection {
    /// Begins HTTP on `stream`.
    pub(super) async fn begin(stream: Stream, is_http2: bool) -> hyper::Result<(Self, Driver)> {
        let stream = TokioIo::new(stream);
        if is_http2 {
            let (sender, driver) = http2::handshake(TokioExecutor::new(), stream).await?;
            return Ok((Self::Two(sender), tokio::spawn(driver)));
        }
        let (sender, driver) = http1::handshake(stream).await?;
        Ok((Self::One(sender), tokio::spawn(driver)))
    }

    async fn exchange(
        &mut self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Bytes>, Box<dyn std::error::Error + Send + Sync>> {
        let response = match self {
            Self::One(sender) => {
                sender.ready().await?;
                sender.send_request(request).await?
            }
            Self::Two(sender) => sender.send_request(request).await?,
        };
        let (head, body) = response.into_parts();
        Ok(Response::from_parts(head, Limited::new(body, MAX_REPLY_BYTES).collect().await?.to_bytes()))
    }
}

/// A connector for one worker and one node.
fn connector(mode: Mode, roots: &Arc<rustls::RootCertStore>) -> anyhow::Result<TlsConnector> {
    let mut provider = CryptoProvider::clone(client::http::tls_config_with(roots.clone()).crypto_provider());
    // With the default list, every hello also carries a new P-384 key, which is slow to make and never used.
    let hybrid = if mode == Mode::Browser { &OpenKeys } else { kx_group::X25519MLKEM768 };
    provider.kx_groups = vec![hybrid, kx_group::X25519, kx_group::SECP256R1];
    let provider = Arc::new(provider);
    let full = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
    let check_every = if mode == Mode::Browser { BROWSER_SIGNATURE_SAMPLE } else { 1 };
    let verifier = CachingVerifier {
        full: full.build()?,
        verified: Mutex::default(),
        check_every,
        handshakes: 0.into(),
    };
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    config.alpn_protocols = match mode {
        Mode::Http2 => vec!["h2".into()],
        Mode::Browser => vec!["h2".into(), "http/1.1".into()],
        Mode::Pooled | Mode::NewConnection | Mode::Bulk => vec!["http/1.1".into()],
    };
    Ok(Arc::new(config).into())
}

/// Checks the chain of a certificate only when the certificate or the name changes. That halves the
/// fleet's signature checks, and the server cannot tell.
#[derive(Debug)]
struct CachingVerifier {
    full: Arc<WebPkiServerVerifier>,
    verified: Mutex<Option<(CertificateDer<'static>, ServerName<'static>)>>,
    /// A TLS 1.3 handshake's own signature is checked once in this many.
    check_every: u64,
    handshakes: AtomicU64,
}

impl ServerCertVerifier for CachingVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let mut verified = self.verified.lock();
        if !verified.as_ref().is_some_and(|known| known.0 == *certificate && known.1 == *name) {
            self.full.verify_server_cert(certificate, intermediates, name, ocsp, now)?;
            *verified = Some((certificate.clone().into_owned(), name.to_owned()));
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.full.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        if !self.handshakes.fetch_add(1, Relaxed).is_multiple_of(self.check_every) {
            return Ok(HandshakeSignatureValid::assertion());
        }
        self.full.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.full.supported_verify_schemes()
    }
}
