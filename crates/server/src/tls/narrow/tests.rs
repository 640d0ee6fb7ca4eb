//! The narrow handshake, against `rustls` as its client and against `rustls` in its place.

use std::{
    io::{Read, Write},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use rcgen::{PKCS_ECDSA_P256_SHA256, PKCS_ED25519};
use rustls::{ClientConfig, ClientConnection, Error, RootCertStore, crypto::CryptoProvider};

use super::*;
use crate::tls::{
    MAX_PARTIAL_BYTES, Security, greet,
    hello::Fields,
    tests::{BROWSER, Unbrotli, certified},
    tuned_config,
};

static UNBROTLI: Unbrotli = Unbrotli(AtomicUsize::new(0));

struct Rig {
    certificate: Arc<Certificate>,
    security: Security,
    browser: ClientConfig,
    /// Other certificates that the browser trusts: one of the usual kind, and one of another.
    others: [CertifiedKey; 2],
}

impl Rig {
    fn new() -> Self {
        let mut roots = RootCertStore::empty();
        let [first, others @ ..] = [&PKCS_ECDSA_P256_SHA256, &PKCS_ECDSA_P256_SHA256, &PKCS_ED25519]
            .map(|kind| certified(kind, &mut roots));
        let certificate = Arc::new(Certificate::new(first));
        let security = Security::Narrow(tuned_config(certificate.clone()), Narrow::new(certificate.clone()));
        let provider =
            CryptoProvider { kx_groups: BROWSER.into(), ..rustls::crypto::aws_lc_rs::default_provider() };
        let browser =
            ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
        let mut browser = browser.unwrap().with_root_certificates(roots).with_no_client_auth();
        browser.alpn_protocols = vec![b"h2".into(), PROTOCOL.into()];
        Self { certificate, security, browser, others }
    }

    /// Connects these clients in one batch. Each has yet to send its Finished.
    fn connect(&self, configs: &[&ClientConfig]) -> Vec<(ClientConnection, Greeting)> {
        let (clients, hellos): (Vec<_>, _) = configs.iter().map(|config| begin(config)).unzip();
        let mut pairs = Vec::from_iter(clients.into_iter().zip(greet(&self.security, hellos)));
        for (client, greeting) in &mut pairs {
            receive(client, &greeting.wire).unwrap();
            assert!(!client.is_handshaking() && greeting.channel.is_handshaking());
        }
        pairs
    }
}

fn begin(config: &ClientConfig) -> (ClientConnection, Vec<u8>) {
    let mut client = ClientConnection::new(config.clone().into(), "localhost".try_into().unwrap()).unwrap();
    let hello = sent_by(&mut client);
    (client, hello)
}

fn sent_by(client: &mut ClientConnection) -> Vec<u8> {
    let mut bytes = Vec::new();
    while client.write_tls(&mut bytes).unwrap() > 0 {}
    bytes
}

fn receive(client: &mut ClientConnection, mut wire: &[u8]) -> Result<Vec<u8>, Error> {
    let mut plain = Vec::new();
    while !wire.is_empty() {
        client.read_tls(&mut wire).unwrap();
        client.process_new_packets()?;
        _ = client.reader().read_to_end(&mut plain);
    }
    Ok(plain)
}

fn deliver(
    channel: &mut Channel,
    bytes: &[u8],
    plain: &mut Vec<u8>,
    wire: &mut Vec<u8>,
) -> Result<(), Error> {
    let room = channel.partial_bytes().min(MAX_PARTIAL_BYTES);
    channel.open(&mut [&vec![0; room], bytes].concat(), room, plain, wire)
}

#[test]
fn browsers_and_others_in_one_batch_exchange_data_through_key_updates_in_reads_of_any_size() {
    let rig = Rig::new();
    let [plain, mut short, mut proxy, mut bare] = [(); 4].map(|()| rig.browser.clone());
    short.cert_decompressors = vec![&UNBROTLI];
    proxy.alpn_protocols.pop();
    bare.alpn_protocols.clear();
    for (count, read_bytes) in [(1, 1), (4, 7), (70, 64 << 10)] {
        let pairs =
            rig.connect(&Vec::from_iter([&plain, &short, &proxy, &bare].into_iter().cycle().take(count)));
        assert!(count == 1 || UNBROTLI.0.load(Relaxed) > 0, "the chain is not compressed");
        for (nth, (mut client, Greeting { mut channel, .. })) in pairs.into_iter().enumerate() {
            assert_eq!(channel.is_unconfirmed(), nth % 4 < 2);
            assert_eq!(client.alpn_protocol() == Some(PROTOCOL), nth % 4 < 2);
            for round in 0..4 {
                let (mut request, mut wire) = (Vec::new(), Vec::new());
                client.writer().write_all(&[round; 700]).unwrap();
                for piece in sent_by(&mut client).chunks(read_bytes) {
                    deliver(&mut channel, piece, &mut request, &mut wire).unwrap();
                }
                channel.seal(&request, &mut wire).unwrap();
                assert_eq!(receive(&mut client, &wire).unwrap(), [round; 700]);
                client.refresh_traffic_keys().unwrap();
            }
        }
    }
}

#[test]
fn a_new_certificate_is_served_at_once_and_one_of_another_kind_by_rustls() {
    let rig = Rig::new();
    for (next, is_narrow) in rig.others.iter().zip([true, false]) {
        rig.certificate.replace(next.clone());
        let (client, greeting) = rig.connect(&[&rig.browser]).remove(0);
        assert_eq!(client.peer_certificates().unwrap(), next.cert);
        assert_eq!(greeting.channel.is_unconfirmed(), is_narrow);
    }
}

#[test]
fn no_data_passes_either_way_after_any_damage_to_the_client_s_finished() {
    let rig = Rig::new();
    for at in CHANGE_CIPHER_SPEC.len()..64 {
        let (mut client, Greeting { mut channel, .. }) = rig.connect(&[&rig.browser]).remove(0);
        client.writer().write_all(&[1; 700]).unwrap();
        let (sound, mut plain, mut wire) = (sent_by(&mut client), Vec::new(), Vec::new());
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        assert!(channel.seal(b"early", &mut wire).is_err());
        assert!(deliver(&mut channel, &damaged, &mut plain, &mut wire).is_err());
        assert!(matches!(receive(&mut client, &std::mem::take(&mut wire)), Err(Error::AlertReceived(_))));
        assert!(deliver(&mut channel, &sound, &mut plain, &mut wire).is_err());
        assert!(channel.seal(b"late", &mut wire).is_err() && plain.is_empty() && wire.is_empty());
    }
}

#[test]
fn only_the_right_finished_confirms_a_handshake_however_it_is_split() {
    let keys = || Secret::from(&[1; 32].into()).keys();
    let verdict = |clear: &[u8], inners: &[&[u8]]| {
        let mut input = clear.to_vec();
        for (number, inner) in (0..).zip(inners) {
            let (header, mut text) = ([23, 3, 3, 0, inner.len() as u8 + 16], inner.to_vec());
            let tag = keys().context(number, &header).seal(&mut text);
            input.extend([&header[..], &text, &tag].concat());
        }
        let unconfirmed = Unconfirmed::new(keys(), [22; 36], [[2; 32].into(), [3; 32].into()]);
        let (_, progress) = unconfirmed.open(&mut input, &mut Vec::new()).ok()?;
        Some(matches!(progress, Progress::Confirmed(_)))
    };
    // The last byte of each is its type.
    let right = [22; 37];
    assert_eq!(verdict(&CHANGE_CIPHER_SPEC, &[&right]), Some(true));
    assert_eq!(verdict(&[], &[&[22, 22, 0, 0][..]; 36]), Some(true));
    assert_eq!(verdict(&[], &[&right[1..]]), Some(false));
    for at in 0..right.len() {
        let mut wrong = right;
        wrong[at] = 23;
        assert_eq!(verdict(&[], &[&wrong]), None);
    }
    for first in [&[22; 38][..], &[22], &[], &[0], b"data\x17", &[1, 20], &[1, 0, 21]] {
        assert_eq!(verdict(&[], &[first, &right]), None, "{first:?}");
    }
    let in_the_clear = [&[22, 3, 3, 0, 36], &right[1..]].concat();
    for clear in
        [&CHANGE_CIPHER_SPEC.repeat(2)[..], &[20, 3, 3, 0, 1, 2], &[23, 3, 3, 255, 255], &in_the_clear]
    {
        assert_eq!(verdict(clear, &[&right]), None, "{clear:?}");
    }
}

#[test]
fn no_damaged_hello_is_taken_that_rustls_would_answer_otherwise() {
    let (rig, mut rng) = (Rig::new(), StdRng::seed_from_u64(0));
    let (_, hello) = begin(&rig.browser);
    // Only the extensions that it reads are kept, since it does not look inside the others.
    let mut fields = Fields(&hello[76..]);
    let (suites, _, mut extensions) =
        (fields.vector(2).unwrap(), fields.vector(1), fields.vector(2).unwrap());
    let mut kept = Vec::from_iter(std::iter::from_fn(|| extensions.entry()));
    kept.retain(|(kind, _)| [10, 13, 16, 43, 51].contains(kind));
    kept.sort_by_key(|(kind, _)| *kind);
    let build = |extensions: &mut dyn Iterator<Item = &(u16, Fields<'_>)>| {
        let mut start = hello[..3].to_vec();
        put_vector(&mut start, 2, |record| {
            put_message(record, HandshakeType::ClientHello, |body| {
                body.extend(&hello[9..76]);
                put_vector(body, 2, |list| list.extend(suites.0));
                body.extend([1, 0]);
                put_vector(body, 2, |list| {
                    extensions.for_each(|(kind, data)| put_extension(list, *kind, |out| out.extend(data.0)));
                });
            });
        });
        start
    };
    let sound = build(&mut kept.iter());
    assert!(Offer::parse(&sound).is_some());
    assert!((0..sound.len()).all(|end| Offer::parse(&sound[..end]).is_none()));
    assert!(Offer::parse(&[&sound[..], &[0]].concat()).is_none());
    for one in &kept {
        assert!(Offer::parse(&build(&mut kept.iter().filter(|other| other.0 != one.0))).is_none());
    }
    for extra in kept.iter().chain(&[41, 42].map(|kind| (kind, Fields(&[])))) {
        assert!(Offer::parse(&build(&mut kept.iter().chain([extra]))).is_none());
    }

    let (library, mut taken) = (Security::Tuned(tuned_config(rig.certificate.clone())), 0);
    for _ in 0..5000 {
        let mut damaged = sound.clone();
        for _ in 0..rng.random_range(1..3) {
            // The keys in between have no structure.
            let at = (sound.len() - 40 + rng.random_range(0..260)) % sound.len();
            damaged[at] = if rng.random() { rng.random() } else { damaged[at] ^ 1 << rng.random_range(0..3) };
        }
        if greet(&rig.security, vec![damaged.clone()])[0].channel.is_unconfirmed() {
            let Greeting { error, wire, .. } = greet(&library, vec![damaged.clone()]).remove(0);
            assert!(error.is_none() && wire[76..78] == SUITE && wire[3] == 4, "{error:?} for {damaged:?}");
            taken += 1;
        }
    }
    assert!(taken > 1000, "{taken}");
}

#[test]
fn the_fuzzer_s_scripts_reach_hellos_that_are_taken() {
    let (mut rng, mut taken) = (StdRng::seed_from_u64(0), 0);
    for _ in 0..5000 {
        let script = [(); 2].map(|()| [rng.random(), 2, rng.random_range(0..64), rng.random()]).concat();
        harness::fuzz_handshake(&script);
        taken += usize::from(Offer::parse(&harness::hello(&script)).is_some());
    }
    assert!((500..4500).contains(&taken), "{taken}");
}
