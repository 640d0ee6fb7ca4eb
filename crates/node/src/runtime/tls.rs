//! The server's side of TLS, for clients and administrators.
//!
//! A browser makes a full handshake for each upload, and that costs more than everything else that is done
//! with its report. X25519 is half of a handshake, so handshakes that arrive together share that work.

mod batch;
mod exchange;
mod hello;
#[cfg(test)]
mod tests;

use std::{io, sync::Arc};

use rustls::{
    CipherSuite, ServerConfig,
    crypto::{CryptoProvider, aws_lc_rs},
    server::{NoServerSessionStorage, ResolvesServerCert},
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use self::exchange::{X25519, X25519Mlkem768};

/// Holds a browser's ClientHello, post-quantum key share included.
const PEEK_BYTES: usize = 2560;

pub(super) fn server_config(certificate: Arc<dyn ResolvesServerCert>) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .with_no_client_auth()
        .with_cert_resolver(certificate);
    config.ignore_client_order = true;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    // A resumed session would tell the operator that two uploads came from one install.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

pub(super) async fn accept(config: Arc<ServerConfig>, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
    let agreement = match peek_share(&stream).await? {
        Some(peer) => batch::join(peer).await,
        None => None,
    };
    exchange::with_agreement(agreement, TlsAcceptor::from(config).accept(stream)).await
}

async fn peek_share(stream: &TcpStream) -> io::Result<Option<[u8; 32]>> {
    let mut start = [0; PEEK_BYTES];
    let length = stream.peek(&mut start).await?;
    Ok(hello::x25519_share(&start[..length]))
}

fn provider() -> CryptoProvider {
    let mut provider = aws_lc_rs::default_provider();
    // Given P-384, rustls would ask every browser without the hybrid to start again with it, at three times
    // the cost.
    provider.kx_groups = vec![&X25519Mlkem768, &X25519, aws_lc_rs::kx_group::SECP256R1];
    // Processors have instructions for SHA-256, but seldom for SHA-384.
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider
}
