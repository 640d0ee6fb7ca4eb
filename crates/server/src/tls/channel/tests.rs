//! A kept connection's records, against `rustls` as its client and against `rustls` in its place.

use std::io::{Read, Write};

use crypto::{gcm, simd::Backend};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustls::{
    ClientConfig, ClientConnection, ConnectionTrafficSecrets, RootCertStore,
    crypto::{aws_lc_rs::default_provider, cipher::Nonce},
    pki_types::PrivatePkcs8KeyDer,
    sign::{CertifiedKey, SingleCertAndKey},
};

use super::*;
use crate::tls::tuned_config;

/// The configurations of a client, and of a server whose connections do or do not leave `rustls`.
fn configs(leaves: bool) -> (Arc<ClientConfig>, Arc<ServerConfig>) {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der()).into();
    let key = CertifiedKey::from_der(vec![made.cert.der().clone()], key, &default_provider()).unwrap();
    let mut server = Arc::unwrap_or_clone(tuned_config(Arc::new(SingleCertAndKey::from(key))));
    server.enable_secret_extraction &= leaves;
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let client =
        ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions();
    let mut client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    client.enable_secret_extraction = true;
    (client.into(), server.into())
}

/// Both ends of a connection, and what each has received.
struct Pair {
    client: ClientConnection,
    server: Channel,
    up: Vec<u8>,
    down: Vec<u8>,
}

/// Gives `bytes` to `server`, and returns what it answers by itself.
fn deliver(server: &mut Channel, bytes: &[u8], plain: &mut Vec<u8>) -> Result<Vec<u8>, Error> {
    let (mut buffer, mut wire) = ([&vec![0; server.partial.len()], bytes].concat(), Vec::new());
    server.open(&mut buffer, server.partial.len(), plain, &mut wire).map(|()| wire)
}

impl Pair {
    /// The client has finished its handshake, and has not yet sent the end of it.
    fn new((client, server): &(Arc<ClientConfig>, Arc<ServerConfig>)) -> Self {
        let mut client = ClientConnection::new(client.clone(), "localhost".try_into().unwrap()).unwrap();
        client.set_buffer_limit(None);
        let mut pair =
            Self { client, server: Channel::new(server.clone()), up: Vec::new(), down: Vec::new() };
        pair.flush(usize::MAX);
        pair
    }

    /// Moves what the client has queued to the server, in reads of this `size`.
    fn flush(&mut self, size: usize) {
        let mut bytes = Vec::new();
        while self.client.write_tls(&mut bytes).unwrap() > 0 {}
        for piece in bytes.chunks(size) {
            let answer = deliver(&mut self.server, piece, &mut self.up).unwrap();
            self.receive(&answer);
        }
    }

    fn receive(&mut self, mut wire: &[u8]) {
        while !wire.is_empty() {
            self.client.read_tls(&mut wire).unwrap();
            self.client.process_new_packets().unwrap();
            _ = self.client.reader().read_to_end(&mut self.down);
        }
    }

    fn reply(&mut self, bytes: &[u8]) {
        let mut wire = Vec::new();
        self.server.seal(bytes, &mut wire).unwrap();
        self.receive(&wire);
    }
}

#[test]
fn data_survives_key_updates_at_any_moment_of_the_move_from_rustls() {
    let (configs, mut rng) = (configs(true), StdRng::seed_from_u64(0));
    for _ in 0..100 {
        let (mut pair, mut up, mut down) = (Pair::new(&configs), Vec::new(), Vec::new());
        for round in 0..8 {
            // In the first round it arrives together with Finished.
            if rng.random() {
                pair.client.refresh_traffic_keys().unwrap();
            }
            let [request, reply] =
                [(); 2].map(|()| vec![round; *[1, 700, 4096, 4097, 40_000].choose(&mut rng).unwrap()]);
            pair.client.writer().write_all(&request).unwrap();
            pair.flush(*[7, 1400, 64 << 10].choose(&mut rng).unwrap());
            if let Cipher::Kept(records) = &mut pair.server.cipher {
                records.update_after(rng.random_range(0..8));
            }
            pair.reply(&reply);
            up.extend(request);
            down.extend(reply);
        }
        assert!(matches!(pair.server.cipher, Cipher::Kept(_)) && pair.up == up && pair.down == down);
        pair.client.send_close_notify();
        pair.flush(3);
        let mut wire = Vec::new();
        pair.server.close(&mut wire).unwrap();
        pair.receive(&wire);
        assert!(
            pair.server.has_peer_closed() && pair.client.process_new_packets().unwrap().peer_has_closed()
        );
    }
}

/// Sends records with these inner plaintexts on a kept connection, and flips a bit of the `damaged` one. Returns the data
/// that the server takes, and whether it then fails or is closed.
fn verdict(
    configs: &(Arc<ClientConfig>, Arc<ServerConfig>),
    inners: &[Vec<u8>],
    damaged: usize,
) -> (Vec<u8>, [bool; 2]) {
    let mut pair = Pair::new(configs);
    pair.flush(usize::MAX);
    (0..WRITES_WHEN_KEPT).for_each(|_| pair.reply(b"reply"));
    let Pair { client, mut server, mut up, .. } = pair;
    assert_eq!(matches!(server.cipher, Cipher::Kept(_)), configs.1.enable_secret_extraction);
    let (first, ConnectionTrafficSecrets::Aes128Gcm { key, iv }) =
        client.dangerous_extract_secrets().unwrap().tx
    else {
        panic!("the server prefers AES-128-GCM")
    };
    for (number, inner) in inners.iter().enumerate() {
        let [high, low] = (inner.len() as u16 + 16).to_be_bytes();
        let (header, mut text) = ([23, 3, 3, high, low], inner.clone());
        let (key, nonce) = (key.as_ref().try_into().unwrap(), Nonce::new(&iv, first + number as u64).0);
        let mut tag = gcm::Context { backend: Backend::PORTABLE, key, nonce, aad: &header }.seal(&mut text);
        tag[0] ^= u8::from(number == damaged);
        if deliver(&mut server, &[&header[..], &text, &tag].concat(), &mut up).is_err() {
            return (up, [true, false]);
        }
    }
    (up, [false, server.has_peer_closed()])
}

#[test]
fn odd_and_forged_records_get_the_verdict_that_rustls_gives() {
    let longest = [vec![1; 1 << 14], vec![23]].concat();
    let kinds: [&[u8]; 16] = [
        b"data\x17",
        b"padded\x17\0\0\0",
        b"\0\0\x17",
        b"\x17",
        &longest,
        &[&[1], &longest[..]].concat(),
        b"\0\0",
        b"",
        b"\x01\x00\x15",
        b"\x02\x28\x15",
        b"\x01\x15",
        b"\x01\x14",
        // A key update, after which the old key is wrong. Then one with a bad request, and one with bytes behind it.
        b"\x18\0\0\x01\x01\x16",
        b"\x18\0\0\x01\x02\x16",
        b"\x18\0\0\x01\x00\x18\x16",
        b"\x04\0\0\0\x16",
    ];
    let ([ours, library], mut rng) = ([true, false].map(configs), StdRng::seed_from_u64(0));
    let mut cases = Vec::from_iter([32, 40].map(|empty| (vec![vec![23]; empty], usize::MAX)));
    cases.push((vec![b"\x18\0\x16".to_vec(), b"inside a message\x17".to_vec()], usize::MAX));
    for _ in 0..300 {
        let mut pick =
            |_| kinds[..*[4, kinds.len()].choose(&mut rng).unwrap()].choose(&mut rng).unwrap().to_vec();
        cases.push(((0..4).map(&mut pick).collect(), rng.random_range(0..16)));
    }
    for (inners, damaged) in cases {
        let starts = Vec::from_iter(
            inners.iter().map(|inner| inner[..inner.len().min(12)].escape_ascii().to_string()),
        );
        assert!(
            verdict(&ours, &inners, damaged) == verdict(&library, &inners, damaged),
            "{starts:?}, {damaged}"
        );
    }
}
