//! Certificate authorities that may be replaced while a program runs.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustls::{
    DigitallySignedStruct, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
};

use super::{Error, tls_config_with};

/// The least time between two readings. The system's store has hundreds of files.
const READ_EVERY: Duration = Duration::from_secs(1);

/// A TLS configuration that trusts `roots`, until a certificate fails. It then trusts what `read_again` gives, if anything.
pub fn tls_config_rereading(
    roots: Arc<RootCertStore>,
    read_again: impl Fn() -> Option<Arc<RootCertStore>> + Send + Sync + 'static,
) -> Result<rustls::ClientConfig, Error> {
    let mut config = tls_config_with(roots.clone());
    // There is no verifier for an empty store. A program that starts with one fails at its first request.
    if roots.is_empty() {
        return Ok(config);
    }
    let provider = config.crypto_provider().clone();
    let verifier = move |roots| WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build();
    let first = verifier(roots).map_err(|error| Error::Authority(error.to_string()))?;
    config.dangerous().set_certificate_verifier(Arc::new(Rereading {
        latest: Mutex::new((Instant::now(), first)),
        read: Box::new(move || verifier(read_again()?).ok()),
    }));
    Ok(config)
}

/// It leaves every check to the stock verifier.
struct Rereading {
    latest: Mutex<(Instant, Arc<WebPkiServerVerifier>)>,
    read: Box<dyn Fn() -> Option<Arc<WebPkiServerVerifier>> + Send + Sync>,
}

impl Rereading {
    fn current(&self) -> Arc<WebPkiServerVerifier> {
        self.latest.lock().1.clone()
    }

    fn renewed(&self) -> Arc<WebPkiServerVerifier> {
        let (read_at, verifier) = &mut *self.latest.lock();
        if read_at.elapsed() >= READ_EVERY {
            *verifier = (self.read)().unwrap_or_else(|| verifier.clone());
            *read_at = Instant::now();
        }
        verifier.clone()
    }
}

impl fmt::Debug for Rereading {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Rereading").finish_non_exhaustive()
    }
}

impl ServerCertVerifier for Rereading {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let verify = |verifier: Arc<WebPkiServerVerifier>| {
            verifier.verify_server_cert(certificate, chain, name, ocsp, now)
        };
        verify(self.current()).or_else(|_| verify(self.renewed()))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.current().verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.current().verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.current().supported_verify_schemes()
    }
}
