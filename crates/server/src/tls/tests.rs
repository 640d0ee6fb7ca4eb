use std::{
    collections::HashSet,
    io,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use crypto::simd::Backend;
use futures::future::join_all;
use rcgen::{PKCS_ECDSA_P256_SHA256, PKCS_ECDSA_P384_SHA384, PKCS_ED25519};
use rustls::{
    CertificateCompressionAlgorithm, ClientConfig, ClientConnection, Error, HandshakeKind, NamedGroup,
    PeerMisbehaved, RootCertStore, SupportedProtocolVersion,
    compress::{CertDecompressor, DecompressionFailed},
    crypto::{SupportedKxGroup, aws_lc_rs::kx_group},
    pki_types::PrivatePkcs8KeyDer,
    server::ClientHello,
    sign::{CertifiedKey, SingleCertAndKey},
    version::{TLS12, TLS13},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::TlsConnector;

use super::{hello::ClientKeys, key_exchange::*, *};

type Groups<'a> = &'a [&'static dyn SupportedKxGroup];

pub(super) static BROWSER: Groups = &[kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1];

/// Our server, for the library's own client to connect to.
struct Rig {
    listener: TcpListener,
    config: Arc<ServerConfig>,
    key: CertifiedKey,
    roots: Arc<RootCertStore>,
}

impl Rig {
    async fn new() -> Self {
        let mut roots = RootCertStore::empty();
        let key = certified(&PKCS_ECDSA_P256_SHA256, &mut roots);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        Self {
            listener,
            config: tuned_config(Arc::new(SingleCertAndKey::from(key.clone()))),
            key,
            roots: roots.into(),
        }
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

/// A new key of this kind, whose certificate is added to `roots`.
pub(super) fn certified(kind: &'static rcgen::SignatureAlgorithm, roots: &mut RootCertStore) -> CertifiedKey {
    let key = rcgen::KeyPair::generate_for(kind).unwrap();
    let made = rcgen::CertificateParams::new(["localhost".into()]).unwrap().self_signed(&key).unwrap();
    roots.add(made.der().clone()).unwrap();
    let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
    certificate::certify(vec![made.der().clone()], &key).unwrap()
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

/// Notes how many bytes the compression saved.
#[derive(Debug)]
pub(super) struct Unbrotli(pub AtomicUsize);
impl CertDecompressor for Unbrotli {
    fn decompress(&self, mut input: &[u8], mut output: &mut [u8]) -> Result<(), DecompressionFailed> {
        self.0.store(output.len().saturating_sub(input.len()), Relaxed);
        brotli::BrotliDecompress(&mut input, &mut output).map_err(|_| DecompressionFailed)
    }

    fn algorithm(&self) -> CertificateCompressionAlgorithm {
        CertificateCompressionAlgorithm::Brotli
    }
}

#[tokio::test]
async fn a_client_that_offers_brotli_gets_a_shorter_certificate() {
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
        let keys = ClientKeys::forecast(&whole);
        let share = *keys.curve().unwrap();
        assert_eq!(keys.lattice().is_some(), groups[0].name() == NamedGroup::X25519MLKEM768);
        let mut cuts = (0..whole.len()).map(|end| ClientKeys::forecast(&whole[..end]));
        assert!(cuts.all(|cut| cut == keys || cut == ClientKeys::Other));
        // With that key made one of low order, the handshake must fail.
        let (mut damaged, mut client) = (whole.clone(), rig.dial().await);
        for (at, _) in whole.windows(32).enumerate().filter(|(_, window)| *window == share) {
            damaged[at..at + 32].fill(0);
        }
        client.write_all(&damaged).await.unwrap();
        let error = rig.answer().await.unwrap_err().downcast::<Error>().unwrap();
        assert_eq!(error, PeerMisbehaved::InvalidKeyShare.into());
    }
    assert_eq!(ClientKeys::forecast(&rig.hello(&BROWSER[2..])), ClientKeys::Other);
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
        assert!(X25519_MLKEM768.start_and_complete(&vec![9; length]).is_err());
    }
}

#[test]
fn no_key_is_used_twice_and_a_bad_client_spoils_no_other() {
    let mut publics = HashSet::new();
    for count in [1, 1, 2, 7, 8, 9, 31, 1, 70, 3] {
        let clients =
            Vec::from_iter(BROWSER[..2].iter().cycle().take(count).map(|group| group.start().unwrap()));
        // Before each client comes one whose X25519 key has low order, or whose ML-KEM key is out of range.
        let bad = [[0; 1216], [255; 1216]].map(|share| move || ClientKeys::Hybrid(share.into()));
        let keys = clients.iter().enumerate().flat_map(|(index, client)| {
            [bad[index / 2 % 2](), ClientKeys::Other, ClientKeys::of(client.group(), client.pub_key())]
        });
        let mut exchanges = exchange_all(keys.collect()).into_iter();
        for client in clients {
            assert!(exchanges.by_ref().take(2).all(|exchange| exchange.is_none()));
            let answer = exchanges.next().unwrap().unwrap().answer;
            assert_eq!(answer.group, client.group());
            assert_eq!(
                client.complete(&answer.pub_key).unwrap().secret_bytes(),
                answer.secret.secret_bytes()
            );
            assert!(publics.insert(*answer.pub_key.last_chunk::<32>().unwrap()));
        }
    }
}

#[test]
fn a_prepared_exchange_serves_once_and_only_its_own_keys_and_handshake() {
    for (group, share) in [(&X25519, vec![9; 32]), (&X25519_MLKEM768, vec![9; 1216])] {
        let prepare = || exchange_all(vec![ClientKeys::of(group.name(), &share)]).remove(0).unwrap();
        let answer = |share: &[u8]| group.start_and_complete(share).unwrap().pub_key;
        for (first_byte, is_used) in [(9, true), (8, false)] {
            let (exchange, asked) = (prepare(), [&[first_byte], &share[1..]].concat());
            let prepared = exchange.answer.pub_key.clone();
            let publics = with_exchange(Some(exchange), || [answer(&asked), answer(&share)]);
            assert_eq!(publics.map(|public| public == prepared), [is_used, false]);
        }
        let unused = prepare();
        let public = unused.answer.pub_key.clone();
        with_exchange(Some(unused), || {});
        assert_ne!(answer(&share), public);
    }
}

/// Greets all clients at once, and says which of them then accept the server's answer, with its signature.
fn greet_all(security: &Security, configs: &[&ClientConfig]) -> Vec<bool> {
    let begin = |&config: &&ClientConfig| {
        let mut client =
            ClientConnection::new(config.clone().into(), "localhost".try_into().unwrap()).unwrap();
        let mut hello = Vec::new();
        client.write_tls(&mut hello).unwrap();
        (client, hello)
    };
    let (clients, hellos): (Vec<_>, Vec<_>) = configs.iter().map(begin).unzip();
    let accepts = |(mut client, greeting): (ClientConnection, Greeting)| {
        let mut wire = &greeting.wire[..];
        while !wire.is_empty() {
            client.read_tls(&mut wire).unwrap();
            if client.process_new_packets().is_err() {
                return false;
            }
        }
        // Under TLS 1.2 the client has checked the signature once it has sent its own key.
        greeting.error.is_none()
            && (!client.is_handshaking() || client.negotiated_key_exchange_group().is_some())
    };
    clients.into_iter().zip(greet(security, hellos)).map(accepts).collect()
}

#[tokio::test]
async fn a_crowd_of_every_kind_of_client_is_answered_on_a_small_stack() {
    let rig = Rig::new().await;
    let mut refused = rig.client(BROWSER, &TLS13);
    refused.alpn_protocols = vec![b"gopher".into()];
    let served = [(BROWSER, &TLS13), (&BROWSER[1..], &TLS13), (&BROWSER[2..], &TLS13), (BROWSER, &TLS12)];
    let kinds = Vec::from_iter(
        served.map(|(groups, version)| rig.client(groups, version)).into_iter().chain([refused]),
    );
    let security = Security::Tuned(rig.config);
    let crowd = move || {
        for count in [1, 2, 5, 33, 400] {
            let accepted = greet_all(&security, &Vec::from_iter(kinds.iter().cycle().take(count)));
            assert_eq!(accepted, Vec::from_iter((0..count).map(|index| index % 5 != 4)));
        }
    };
    // Half of what a thread usually has.
    std::thread::Builder::new().stack_size(1 << 20).spawn(crowd).unwrap().join().unwrap();
}

/// Gives out its certificates in turn, as a server does while it replaces one.
#[derive(Debug)]
struct InTurns(Vec<Arc<CertifiedKey>>, AtomicUsize);

impl ResolvesServerCert for InTurns {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0[self.1.fetch_add(1, Relaxed) / 3 % self.0.len()].clone())
    }
}

#[tokio::test]
async fn one_batch_may_have_several_keys_of_several_kinds() {
    let (mut rig, mut roots) = (Rig::new().await, RootCertStore::empty());
    let kinds = [&PKCS_ECDSA_P256_SHA256, &PKCS_ECDSA_P256_SHA256, &PKCS_ECDSA_P384_SHA384, &PKCS_ED25519];
    let keys = kinds.map(|kind| Arc::new(certified(kind, &mut roots)));
    rig.roots = roots.into();
    let security = Security::Tuned(tuned_config(Arc::new(InTurns(keys.into(), AtomicUsize::new(0)))));
    assert_eq!(greet_all(&security, &[&rig.client(BROWSER, &TLS13); 26]), [true; 26]);
}

/// Our half of the key is not the certificate's here, so a client refuses every signature that is ours.
#[tokio::test]
async fn only_the_tuned_front_end_makes_signatures_itself_and_only_in_batches() {
    let rig = Rig::new().await;
    assert_eq!(format!("{:?}", rig.key.key), "BatchingKey(..)");
    let other = rcgen::KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).unwrap();
    let other = PrivatePkcs8KeyDer::from(other.serialize_der()).into();
    let key = Arc::new(signer::BatchingKey::new(&other, rig.key.key.clone()).unwrap());
    let certificate = Arc::new(SingleCertAndKey::from(CertifiedKey { key, ..rig.key.clone() }));
    let (stock, tuned) =
        (Security::Stock(stock_config(certificate.clone())), Security::Tuned(tuned_config(certificate)));
    let client = rig.client(BROWSER, &TLS13);
    assert_eq!(greet_all(&stock, &[&client; 8]), [true; 8]);
    assert_eq!(greet_all(&tuned, &[&client]), [true]);
    assert_eq!(greet_all(&tuned, &[&client; 8]), [Backend::best() == Backend::PORTABLE; 8]);
}

/// A ClientHello that has nothing but these extensions.
fn hello_with(extensions: &[(u16, Vec<u8>)]) -> Vec<u8> {
    let head = [&[22, 3, 1, 0, 0, 1, 0, 0, 0, 3, 3][..], &[7; 32], &[32], &[8; 32], &[0, 2, 0x13, 1, 1, 0]];
    [head.concat(), entries(extensions)].concat()
}

/// A list of extensions or of key shares.
fn entries(all: &[(u16, Vec<u8>)]) -> Vec<u8> {
    let sized = |body: &[u8]| [&(body.len() as u16).to_be_bytes(), body].concat();
    sized(&Vec::from_iter(
        all.iter().flat_map(|(kind, body)| [kind.to_be_bytes().into(), sized(body)].concat()),
    ))
}

/// Chromium and Safari put made-up values first (RFC 8701), Firefox adds a P-256 share, and Java may lead with one.
#[test]
fn a_key_is_forecast_behind_made_up_values_and_other_shares() {
    let (grease, p256) = ((0x2a2a, vec![0]), (23, vec![4; 65]));
    let (plain, hybrid) = ((29, vec![9; 32]), (0x11ec, vec![5; 1216]));
    for (shares, expected) in [
        (vec![grease.clone(), hybrid.clone(), plain.clone()], &hybrid),
        (vec![hybrid.clone(), plain.clone(), p256.clone()], &hybrid),
        (vec![plain.clone(), hybrid.clone()], &hybrid),
        (vec![grease.clone(), plain.clone()], &plain),
        (vec![p256.clone(), plain.clone()], &plain),
    ] {
        let hello =
            hello_with(&[grease.clone(), (0xfe0d, vec![1; 250]), (51, entries(&shares)), grease.clone()]);
        assert_eq!(ClientKeys::forecast(&hello).share(), expected.1);
    }
}
