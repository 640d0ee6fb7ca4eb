//! An HTTPS client whose errors say whether the request can have reached the server.

#[cfg(not(target_family = "wasm"))]
mod authorities;
#[cfg(target_family = "wasm")]
mod fetch;
#[cfg(not(target_family = "wasm"))]
mod handshakes;
#[cfg(not(target_family = "wasm"))]
mod held_body;
#[cfg(not(target_family = "wasm"))]
mod pool;

use std::{net::IpAddr, sync::Arc, time::Duration};

use http::Uri;

#[cfg(not(target_family = "wasm"))]
pub use self::authorities::tls_config_rereading;
#[cfg(target_family = "wasm")]
pub use self::fetch::Http;
#[cfg(not(target_family = "wasm"))]
pub use self::pool::{Http, roots, tls_config, tls_config_with};

/// What the cause of an [`Error::Connect`] holds if no trusted authority has signed the server's certificate.
pub const UNTRUSTED: &str = "no trusted authority has signed the server's certificate";

/// What it holds if the certificate cannot serve for this URL, whatever the time and the authorities.
pub const UNFIT: &str = "the server's certificate cannot be accepted";

/// What it begins with if nothing listens at the address.
pub const REFUSED: &str = "Connection refused";

/// What it begins with if a forward proxy has answered 407.
pub const PROXY_REFUSAL: &str = "the proxy refuses this user and password, or wants some";

/// What it is if a [hurried](Http::hurried) request was given up.
const SLOW: &str = "the handshake got no prompt answer";

/// How far the sending of one request has come, by TCP's acknowledgements.
#[derive(Clone, Copy, Debug)]
pub struct Sending {
    /// The bytes that have been acknowledged, with the head's and those that TLS adds.
    pub bytes: u64,
    /// For how long some were unacknowledged. That leaves out the handshake, and the server's time to answer.
    pub took: Duration,
    /// The connection's shortest round trip.
    pub round_trip: Duration,
}

/// An extension of a request, for a client that follows progress. It is called a few times a second while more is
/// acknowledged, and with the response.
#[derive(Clone)]
pub struct OnProgress(pub Arc<dyn Fn(Sending) + Send + Sync>);

/// An extension of a response that has come before any of its request's body left, so nobody can have passed that on.
#[derive(Clone, Copy, Debug)]
pub struct BodyWithheld;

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
    /// The request failed while its body waited for the server's word, so nobody can have passed that on.
    #[error("{0}, before the request's body had left")]
    Withheld(String),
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

    /// Whether a forward proxy has refused the account in its URL, or the lack of one.
    pub fn is_refused_by_proxy(&self) -> bool {
        matches!(self, Self::Connect(cause) if cause.starts_with(PROXY_REFUSAL))
    }

    /// Whether the request was given up, unsent, only because it was [hurried](Http::hurried).
    pub fn is_slow_to_connect(&self) -> bool {
        matches!(self, Self::Connect(cause) if cause == SLOW)
    }
}

/// Allows `https://` to any host, and `http://` only to loopback.
pub fn check_url(url: &Uri) -> Result<(), Error> {
    match (url.scheme_str(), url.host()) {
        (Some("https"), Some(_)) => Ok(()),
        (Some("http"), _) if is_loopback(url) => Ok(()),
        _ => Err(Error::Url(url.to_string())),
    }
}

/// The address that `host` spells out, unless it is a name.
pub(crate) fn literal_address(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok()
}

/// Whether `url` names this machine's loopback interface.
pub fn is_loopback(url: &Uri) -> bool {
    url.host().is_some_and(|host| {
        host.eq_ignore_ascii_case("localhost")
            || literal_address(host).is_some_and(|address| address.is_loopback())
    })
}
