//! What a connection costs a server that does nothing else: stock `rustls` over loopback, with one request
//! and one reply. Its one thread is kept busy, so the figure is a floor, with no waking up in it.

use std::{sync::Arc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use rustls::{
    CipherSuite, ClientConfig, RootCertStore, ServerConfig, crypto::aws_lc_rs::default_provider,
    pki_types::PrivatePkcs8KeyDer, server::NoServerSessionStorage,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::{JoinSet, spawn_blocking},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const CLIENTS: u32 = 50;
const CONNECTIONS_EACH: u32 = 100;
const REQUEST_BYTES: usize = 1400;
const REPLY_BYTES: usize = 100;

/// The server's CPU time for one connection.
pub async fn measure() -> anyhow::Result<Duration> {
    let (acceptor, connector) = configure()?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (address, listener) = (listener.local_addr()?, listener.into_std()?);
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let server = spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        let before = cpu()?;
        runtime.block_on(async {
            tokio::select! {
                failure = serve(TcpListener::from_std(listener)?, acceptor) => failure,
                _ = stopped => Ok(()),
            }
        })?;
        anyhow::Ok(cpu()? - before)
    });
    let clients = JoinSet::from_iter((0..CLIENTS).map(|_| visit(address, connector.clone())));
    clients.join_all().await.into_iter().collect::<anyhow::Result<()>>()?;
    drop(stop);
    Ok(server.await?? / (CLIENTS * CONNECTIONS_EACH))
}

/// As with a browser and a node: P-256 certificate, X25519MLKEM768, AES-128-GCM and no tickets.
fn configure() -> anyhow::Result<(TlsAcceptor, TlsConnector)> {
    let mut provider = default_provider();
    provider.cipher_suites.retain(|suite| suite.suite() == CipherSuite::TLS13_AES_128_GCM_SHA256);
    let provider = Arc::new(provider);
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let certificate = rcgen::CertificateParams::new(["localhost".into()])?.self_signed(&key)?;
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone())?;

    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.into()], PrivatePkcs8KeyDer::from(key.serialize_der()).into())?;
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    let client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok((Arc::new(server).into(), Arc::new(client).into()))
}

async fn serve(listener: TcpListener, acceptor: TlsAcceptor) -> anyhow::Result<()> {
    loop {
        let handshake = acceptor.accept(listener.accept().await?.0);
        // A failure here fails its client too, which reports it.
        tokio::spawn(async move {
            let mut stream = handshake.await?;
            stream.read_exact(&mut [0; REQUEST_BYTES]).await?;
            stream.write_all(&[0; REPLY_BYTES]).await?;
            stream.read(&mut [0]).await
        });
    }
}

async fn visit(address: std::net::SocketAddr, connector: TlsConnector) -> anyhow::Result<()> {
    for _ in 0..CONNECTIONS_EACH {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        stream.set_zero_linger()?;
        let mut stream = connector.connect("localhost".try_into()?, stream).await?;
        stream.write_all(&[0; REQUEST_BYTES]).await?;
        stream.read_exact(&mut [0; REPLY_BYTES]).await?;
    }
    Ok(())
}
