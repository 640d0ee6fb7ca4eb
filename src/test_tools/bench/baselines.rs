//! Two measurements of this machine with stock libraries alone, against which the benchmark's figures are
//! read.
//!
//! The *yardstick* shows how fast the processor is, so that figures from different processors can be
//! compared. The *bare connection* is the least that any server pays for an install that opens its own
//! connection.

use std::{
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

use hpke::{Kem, OpModeR, OpModeS, aead::AesGcm128, kdf::HkdfSha256, kem::X25519HkdfSha256 as X25519};
use prio::{
    codec::{Encode, ParameterizedDecode},
    vdaf::{Aggregator, Client, prio3::Prio3},
};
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

/// How many clients connect at the same time, which keeps the server's thread busy.
const CLIENTS: u32 = 50;
/// How many connections each client makes, one after the other.
const CONNECTIONS_EACH: u32 = 100;
/// About the size of an upload with its headers.
const REQUEST_BYTES: usize = 1400;
/// About the size of the reply to one.
const REPLY_BYTES: usize = 100;
/// The context string for both HPKE and Prio3.
const CONTEXT: &[u8] = b"yardstick";
/// How many reports one round of the yardstick verifies.
const REPORTS: u32 = 200;
/// How many rounds the yardstick is the median of.
const ROUNDS: usize = 9;

/// The CPU time that a stock `rustls` server takes for one connection over loopback, with one request and one
/// reply. Its one thread is kept busy, so the figure is a floor that includes no waking up.
pub(super) async fn bare_connection() -> anyhow::Result<Duration> {
    let (acceptor, connector) = configure()?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    let listener = listener.into_std()?;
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

/// TLS as between a browser and a node: a P-256 certificate, X25519MLKEM768, AES-128-GCM and no tickets.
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

/// The time for both sides' cryptography for one Histogram(32) report, on one thread, with the stock `hpke`
/// and `prio` crates.
pub(super) fn yardstick() -> anyhow::Result<Duration> {
    let vdaf = Prio3::new_histogram(2, 32, 6)?;
    let (private, public) = X25519::gen_keypair();
    let verify_key = rand::random();
    let nonce = rand::random();
    let (public_share, shares) = vdaf.shard(CONTEXT, &7, &nonce)?;
    let encrypt = |plaintext: Vec<u8>| {
        hpke::single_shot_seal::<AesGcm128, HkdfSha256, X25519>(
            &OpModeS::Base,
            &public,
            CONTEXT,
            &plaintext,
            &nonce,
        )
    };
    let ciphertexts = [encrypt(shares[0].get_encoded()?)?, encrypt(shares[1].get_encoded()?)?];

    let start_side = |side: usize| {
        let (enc, ciphertext) = black_box(&ciphertexts[side]);
        let open = hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519>;
        let plaintext = open(&OpModeR::Base, &private, enc, CONTEXT, ciphertext, &nonce)?;
        let share = ParameterizedDecode::get_decoded_with_param(&(&vdaf, side), &plaintext)?;
        anyhow::Ok(vdaf.verify_init(&verify_key, CONTEXT, side, &(), &nonce, &public_share, &share)?)
    };
    let mut rounds = Vec::new();
    for _ in 0..ROUNDS {
        let began = Instant::now();
        for _ in 0..REPORTS {
            let (leader, leader_share) = start_side(0)?;
            let (helper, helper_share) = start_side(1)?;
            let message = vdaf.verifier_shares_to_message(CONTEXT, &(), [leader_share, helper_share])?;
            black_box(vdaf.verify_next(CONTEXT, helper, message.clone())?);
            black_box(vdaf.verify_next(CONTEXT, leader, message)?);
        }
        rounds.push(began.elapsed() / REPORTS);
    }
    rounds.sort();
    Ok(rounds[ROUNDS / 2])
}
