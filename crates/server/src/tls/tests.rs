use std::{
    collections::HashSet,
    io,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures::future::join_all;
use rustls::{
    CertificateCompressionAlgorithm, ClientConfig, ClientConnection, Error, HandshakeKind, NamedGroup,
    PeerMisbehaved, RootCertStore, SupportedProtocolVersion,
    compress::{CertDecompressor, DecompressionFailed},
    crypto::{SupportedKxGroup, aws_lc_rs::kx_group},
    pki_types::PrivatePkcs8KeyDer,
    sign::{CertifiedKey, SingleCertAndKey},
    version::{TLS12, TLS13},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::TlsConnector;

use super::{key_exchange::*, *};

type Groups<'a> = &'a [&'static dyn SupportedKxGroup];

static BROWSER: Groups = &[kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1];

/// Our server, for the library's own client to connect to.
struct Rig {
    listener: TcpListener,
    config: Arc<ServerConfig>,
    roots: Arc<RootCertStore>,
}

impl Rig {
    async fn new() -> Self {
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der()).into();
        let key = CertifiedKey::from_der(vec![made.cert.der().clone()], key, &provider()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        Self { listener, config: tuned_config(Arc::new(SingleCertAndKey::from(key))), roots: roots.into() }
    }

    fn client(&self, groups: Groups, version: &'static SupportedProtocolVersion) -> ClientConfig {
        let provider = CryptoProvider { kx_groups: groups.into(), ..aws_lc_rs::default_provider() };
        let builder = ClientConfig::builder_with_provider(provider.into()).with_protocol_versions(&[version]);
        builder.unwrap().with_root_certificates(self.roots.clone()).with_no_client_auth()
    }

    fn hello(&self, groups: Groups) -> Vec<u8> {
        let name = "localhost".try_into().unwrap();
        let mut hello = Vec::new();
        let mut client = ClientConnection::new(self.client(groups, &TLS13).into(), name).unwrap();
        client.write_tls(&mut hello).unwrap();
        hello
    }

    async fn dial(&self) -> TcpStream {
        TcpStream::connect(self.listener.local_addr().unwrap()).await.unwrap()
    }

    /// Makes the handshake as a node does, and sends one byte.
    async fn answer(&self) -> io::Result<()> {
        let (mut stream, mut start) = (self.listener.accept().await?.0, Vec::with_capacity(4096));
        stream.read_buf(&mut start).await?;
        let Greeting { mut channel, mut wire, error, .. } =
            greet(&Security::Tuned(self.config.clone()), vec![start]).remove(0);
        error.map_or(Ok(()), Err).map_err(io::Error::other)?;
        while channel.is_handshaking() {
            stream.write_all(&std::mem::take(&mut wire)).await?;
            let mut buffer = vec![0; MAX_PARTIAL_BYTES];
            buffer.reserve(4096);
            if stream.read_buf(&mut buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            channel
                .open(&mut buffer, MAX_PARTIAL_BYTES, &mut Vec::new(), &mut wire)
                .map_err(io::Error::other)?;
        }
        channel.seal(&[7], &mut wire).map_err(io::Error::other)?;
        stream.write_all(&wire).await
    }

    /// Sends one byte to the client, which proves that both sides hold the same keys.
    async fn connect(&self, client: &ClientConfig) -> ClientConnection {
        let client = async {
            let connector = TlsConnector::from(Arc::new(client.clone()));
            let mut stream = connector.connect("localhost".try_into().unwrap(), self.dial().await).await?;
            assert_eq!(stream.read_u8().await?, 7);
            Ok(stream.into_inner().1)
        };
        tokio::try_join!(client, self.answer()).unwrap().0
    }
}

fn group_and_kind(client: &ClientConnection) -> (NamedGroup, HandshakeKind) {
    (client.negotiated_key_exchange_group().unwrap().name(), client.handshake_kind().unwrap())
}

#[tokio::test]
async fn each_kind_of_client_gets_the_group_it_should() {
    use HandshakeKind::{Full, FullWithHelloRetryRequest};
    use kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768};
    let rig = Rig::new().await;
    let cases: [(Groups, _, _); 6] = [
        (BROWSER, &TLS13, (NamedGroup::X25519MLKEM768, Full)),
        (&[X25519, SECP256R1, SECP384R1], &TLS13, (NamedGroup::X25519, Full)),
        (&[SECP256R1], &TLS13, (NamedGroup::secp256r1, Full)),
        (&[X25519, X25519MLKEM768], &TLS13, (NamedGroup::X25519MLKEM768, Full)),
        (&[SECP384R1, X25519], &TLS13, (NamedGroup::X25519, FullWithHelloRetryRequest)),
        (BROWSER, &TLS12, (NamedGroup::X25519, Full)),
    ];
    for (groups, version, expected) in cases {
        assert_eq!(group_and_kind(&rig.connect(&rig.client(groups, version)).await), expected);
    }
}

#[tokio::test]
async fn sha_256_is_chosen_over_the_clients_first_choice() {
    let rig = Rig::new().await;
    let config = rig.client(BROWSER, &TLS13);
    assert_eq!(config.crypto_provider().cipher_suites[0].suite(), CipherSuite::TLS13_AES_256_GCM_SHA384);
    let suite = rig.connect(&config).await.negotiated_cipher_suite().unwrap().suite();
    assert_eq!(suite, CipherSuite::TLS13_AES_128_GCM_SHA256);
}

#[tokio::test]
async fn a_client_that_offers_brotli_gets_a_shorter_certificate() {
    /// Notes how many bytes the compression saved.
    #[derive(Debug)]
    struct Unbrotli(AtomicUsize);
    impl CertDecompressor for Unbrotli {
        fn decompress(&self, mut input: &[u8], mut output: &mut [u8]) -> Result<(), DecompressionFailed> {
            self.0.store(output.len().saturating_sub(input.len()), Relaxed);
            brotli::BrotliDecompress(&mut input, &mut output).map_err(|_| DecompressionFailed)
        }

        fn algorithm(&self) -> CertificateCompressionAlgorithm {
            CertificateCompressionAlgorithm::Brotli
        }
    }
    static UNBROTLI: Unbrotli = Unbrotli(AtomicUsize::new(0));
    let rig = Rig::new().await;
    let mut config = rig.client(BROWSER, &TLS13);
    config.cert_decompressors = vec![&UNBROTLI];
    rig.connect(&config).await;
    assert!(UNBROTLI.0.load(Relaxed) > 0);
}

#[tokio::test]
async fn http_2_is_only_for_a_client_that_offers_nothing_else() {
    let rig = Rig::new().await;
    for (offered, chosen) in [(&["h2", "http/1.1"][..], "http/1.1"), (&["h2"], "h2")] {
        let mut config = rig.client(BROWSER, &TLS13);
        config.alpn_protocols = offered.iter().map(|&name| name.into()).collect();
        assert_eq!(rig.connect(&config).await.alpn_protocol(), Some(chosen.as_bytes()));
    }
}

#[tokio::test]
async fn a_client_that_would_resume_is_given_nothing_to_resume_with() {
    let rig = Rig::new().await;
    for version in [&TLS13, &TLS12] {
        let config = rig.client(BROWSER, version);
        assert_eq!(rig.connect(&config).await.tls13_tickets_received(), 0);
        assert_eq!(rig.connect(&config).await.handshake_kind(), Some(HandshakeKind::Full));
    }
}

#[tokio::test]
async fn simultaneous_handshakes_each_get_their_own_secret() {
    let rig = Rig::new().await;
    let configs = [BROWSER, &BROWSER[1..], &BROWSER[2..]].map(|groups| rig.client(groups, &TLS13));
    let clients = join_all(configs.iter().cycle().take(90).map(|config| rig.connect(config))).await;
    assert_eq!(
        HashSet::<_>::from_iter(clients.iter().map(|client| u16::from(group_and_kind(client).0))).len(),
        3
    );
}

#[tokio::test]
async fn a_hello_in_many_records_is_served_without_a_forecast() {
    let rig = Rig::new().await;
    let mut config = rig.client(BROWSER, &TLS13);
    config.max_fragment_size = Some(64);
    assert_eq!(group_and_kind(&rig.connect(&config).await).0, NamedGroup::X25519MLKEM768);
}

#[tokio::test]
async fn the_forecast_is_the_clients_key_or_nothing_for_a_hello_cut_short() {
    let rig = Rig::new().await;
    for groups in [BROWSER, &BROWSER[..1], &BROWSER[1..]] {
        let whole = rig.hello(groups);
        let share = hello::x25519_share(&whole).unwrap();
        assert!(
            (0..whole.len()).all(|end| hello::x25519_share(&whole[..end]).is_none_or(|cut| cut == share))
        );
        // With that key made one of low order, the handshake must fail.
        let (mut damaged, mut client) = (whole.clone(), rig.dial().await);
        for (at, _) in whole.windows(32).enumerate().filter(|(_, window)| *window == share) {
            damaged[at..at + 32].fill(0);
        }
        client.write_all(&damaged).await.unwrap();
        let error = rig.answer().await.unwrap_err().downcast::<Error>().unwrap();
        assert_eq!(error, PeerMisbehaved::InvalidKeyShare.into());
    }
    assert_eq!(hello::x25519_share(&rig.hello(&BROWSER[2..])), None);
}

#[tokio::test]
async fn what_is_not_tls_is_refused_at_once() {
    let rig = Rig::new().await;
    for start in [&b"GET / HTTP/1.1\r\n\r\n"[..], b""] {
        rig.dial().await.write_all(start).await.unwrap();
        assert!(tokio::time::timeout(Duration::from_secs(60), rig.answer()).await.unwrap().is_err());
    }
}

#[test]
fn shares_of_the_wrong_length_are_refused() {
    for length in [0, 31, 33, 1184, 1215, 1217] {
        assert!(X25519.start_and_complete(&vec![9; length]).is_err());
        assert!(X25519Mlkem768.start_and_complete(&vec![9; length]).is_err());
    }
}

#[test]
fn no_key_is_used_twice_and_a_bad_peer_spoils_no_other() {
    let mut publics = HashSet::new();
    for count in [1, 1, 2, 7, 8, 9, 31, 1, 70, 3] {
        let clients = Vec::from_iter((0..count).map(|_| kx_group::X25519.start().unwrap()));
        let mut peers = Vec::from_iter(clients.iter().map(|client| client.pub_key().try_into().unwrap()));
        peers.extend((count > 1).then_some([0; 32]));
        let mut agreements = key_exchange::agree(&peers).into_iter();
        for client in clients {
            let agreement = agreements.next().unwrap().unwrap();
            assert_eq!(client.complete(&agreement.public).unwrap().secret_bytes(), *agreement.secret);
            assert!(publics.insert(agreement.public));
        }
        assert!(agreements.all(|agreement| agreement.is_none()));
    }
}

#[test]
fn a_prepared_agreement_serves_once_and_only_its_own_peer_and_handshake() {
    for (peer, is_used) in [([9; 32], true), ([8; 32], false)] {
        let agreement = agree(&[[9; 32]]).remove(0).unwrap();
        let prepared = agreement.public;
        let twice = || [peer, [9; 32]].map(|peer| X25519.start_and_complete(&peer).unwrap().pub_key);
        let publics = with_agreement(Some(agreement), twice);
        assert_eq!(publics.map(|public| public == prepared), [is_used, false]);
    }
    let unused = agree(&[[9; 32]]).remove(0).unwrap();
    let public = unused.public;
    with_agreement(Some(unused), || {});
    assert_ne!(X25519.start_and_complete(&[9; 32]).unwrap().pub_key, public);
}
