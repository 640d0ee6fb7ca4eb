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
    crypto::WebPkiSupportedAlgorithms,
    pki_types::{CertificateDer, ServerName, UnixTime},
};

use super::{Error, tls_config_with};

/// The least time between two readings. The system's store has hundreds of files.
const READ_EVERY: Duration = Duration::from_secs(1);
/// Why every certificate fails while the system's store is empty.
pub(super) const NO_AUTHORITIES: &str = "this machine's store has no authorities: install ca-certificates";

/// A TLS configuration that trusts `roots`, until a certificate fails. It then trusts what `read_again` gives, if anything.
pub fn tls_config_rereading(
    roots: Arc<RootCertStore>,
    read_again: impl Fn() -> Option<Arc<RootCertStore>> + Send + Sync + 'static,
) -> Result<rustls::ClientConfig, Error> {
    let mut config = tls_config_with(roots.clone());
    let provider = config.crypto_provider().clone();
    let algorithms = provider.signature_verification_algorithms;
    let verifier = move |roots| WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build();
    let first = (!roots.is_empty()).then(|| verifier(roots)).transpose();
    let first = first.map_err(|error| Error::Authority(error.to_string()))?;
    config.dangerous().set_certificate_verifier(Arc::new(Rereading {
        algorithms,
        latest: Mutex::new((Instant::now(), first)),
        read: Box::new(move || verifier(read_again()?).ok()),
    }));
    Ok(config)
}

/// It leaves every check to the stock verifier.
struct Rereading {
    algorithms: WebPkiSupportedAlgorithms,
    /// There is no verifier for an empty store.
    latest: Mutex<(Instant, Option<Arc<WebPkiServerVerifier>>)>,
    read: Box<dyn Fn() -> Option<Arc<WebPkiServerVerifier>> + Send + Sync>,
}

impl Rereading {
    fn current(&self) -> Option<Arc<WebPkiServerVerifier>> {
        self.latest.lock().1.clone()
    }

    fn renewed(&self) -> Option<Arc<WebPkiServerVerifier>> {
        let (read_at, verifier) = &mut *self.latest.lock();
        if read_at.elapsed() >= READ_EVERY {
            *verifier = (self.read)().or_else(|| verifier.clone());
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
        let verify = |verifier: Option<Arc<WebPkiServerVerifier>>| {
            let verifier = verifier.ok_or_else(|| rustls::Error::General(NO_AUTHORITIES.into()))?;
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
        rustls::crypto::verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        rustls::crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
