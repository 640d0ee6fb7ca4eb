//! The fleet's TLS: full handshakes, as with installs that report once.

use std::sync::Arc;

use parking_lot::Mutex;
use rustls::{
    ClientConfig, DigitallySignedStruct, Error, SignatureScheme,
    client::{
        Resumption, WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs::kx_group},
    pki_types::{CertificateDer, ServerName, UnixTime},
};
use tokio_rustls::TlsConnector;

use super::Mode;

/// A connector for one worker and one node.
pub(super) fn connector(mode: Mode, roots: &Arc<rustls::RootCertStore>) -> anyhow::Result<TlsConnector> {
    let mut provider = CryptoProvider::clone(client::http::tls_config_with(roots.clone()).crypto_provider());
    // With the default list, every hello also carries a new P-384 key, which is slow to make and never used.
    provider.kx_groups = vec![kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1];
    let provider = Arc::new(provider);
    let full = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
    let verifier = ChainOnce { full: full.build()?, verified: Mutex::default() };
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
/// fleet's signature checks, and the server cannot tell. Each handshake's own signature is checked.
#[derive(Debug)]
struct ChainOnce {
    full: Arc<WebPkiServerVerifier>,
    verified: Mutex<Option<(CertificateDer<'static>, ServerName<'static>)>>,
}

impl ServerCertVerifier for ChainOnce {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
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
    ) -> Result<HandshakeSignatureValid, Error> {
        self.full.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.full.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.full.supported_verify_schemes()
    }
}
