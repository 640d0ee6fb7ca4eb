//! The *narrow handshake*: the one that browsers make, answered without `rustls` (RFC 8446).
//!
//! It is TLS 1.3 with X25519MLKEM768, AES-128-GCM, a P-256 certificate and HTTP/1.1. It never resumes, retries or asks for a
//! client's certificate. Any [hello](offer) that is not plainly of that kind goes to `rustls`, as does one whose keys are invalid.
//! So nothing here negotiates, or refuses a hello. Once the client has [finished](unconfirmed), [`records`] takes over.

#[cfg(any(test, feature = "fuzzing"))]
pub(super) mod harness;
mod offer;
mod secret;
#[cfg(test)]
mod tests;
mod unconfirmed;

use std::sync::Arc;

use arc_swap::ArcSwap;
use rustls::{
    ContentType, HandshakeType, SignatureScheme,
    compress::{CertCompressor, CompressionLevel},
    crypto::CompletedKeyExchange,
    sign::{CertifiedKey, Signer},
};
use sha2::{Digest, Sha256};

pub(super) use self::unconfirmed::{Progress, Unconfirmed};
use self::{offer::Offer, secret::Secret};
use super::{Certificate, Channel, Greeting, compression::Brotli, hello::may_be_browser};

/// The version that TLS 1.3 gives wherever a middlebox may look.
const LEGACY_VERSION: [u8; 2] = [3, 3];
/// The record that each side sends for the sake of middleboxes.
const CHANGE_CIPHER_SPEC: [u8; 6] = [20, 3, 3, 0, 1, 1];
/// `TLS_AES_128_GCM_SHA256`, `ecdsa_secp256r1_sha256`, `X25519MLKEM768`, TLS 1.3 and `brotli`.
const SUITE: [u8; 2] = [0x13, 1];
const SCHEME: [u8; 2] = [4, 3];
const GROUP: [u8; 2] = [0x11, 0xec];
const VERSION: [u8; 2] = [3, 4];
const BROTLI: [u8; 2] = [0, 2];
const PROTOCOL: &[u8] = b"http/1.1";
/// The longest chain, such that the server's encrypted messages fit in one record.
const MAX_CHAIN_BYTES: usize = 15 << 10;
/// More than the rest of an answer.
const ANSWER_BYTES: usize = 1500;

/// One port's narrow handshakes.
pub(crate) struct Narrow {
    certificate: Arc<Certificate>,
    identity: ArcSwap<Identity>,
}

/// What all handshakes under one certificate share.
pub(super) struct Identity {
    certified: Arc<CertifiedKey>,
    /// It is `None` if this certificate is only for `rustls`.
    signer: Option<Box<dyn Signer>>,
    /// EncryptedExtensions and Certificate, and the same with that compressed (RFC 8879).
    messages: [Vec<u8>; 2],
}

impl Narrow {
    pub(crate) fn new(certificate: Arc<Certificate>) -> Self {
        Self { identity: ArcSwap::from_pointee(Identity::of(certificate.current())), certificate }
    }

    /// That of the current certificate.
    pub(super) fn identity(&self) -> Arc<Identity> {
        let (certified, mut identity) = (self.certificate.current(), self.identity.load_full());
        if !Arc::ptr_eq(&certified, &identity.certified) {
            identity = Arc::new(Identity::of(certified));
            self.identity.store(identity.clone());
        }
        identity
    }
}

impl Identity {
    fn of(certified: Arc<CertifiedKey>) -> Self {
        // The request's context is empty, and so are each certificate's extensions.
        let mut chain = vec![0];
        put_vector(&mut chain, 3, |list| {
            for der in &certified.cert {
                put_vector(list, 3, |entry| entry.extend_from_slice(der));
                list.extend([0, 0]);
            }
        });
        let mut plain = Vec::new();
        put_message(&mut plain, HandshakeType::EncryptedExtensions, |body| {
            put_vector(body, 2, |list| {
                put_extension(list, offer::ALPN, |data| {
                    put_vector(data, 2, |names| put_vector(names, 1, |name| name.extend(PROTOCOL)));
                });
            });
        });
        let mut short = plain.clone();
        put_message(&mut plain, HandshakeType::Certificate, |body| body.extend(&chain));
        put_message(&mut short, HandshakeType::CompressedCertificate, |body| {
            body.extend(BROTLI);
            body.extend(&(chain.len() as u32).to_be_bytes()[1..]);
            let compressed = Brotli.compress(chain.clone(), CompressionLevel::Amortized);
            put_vector(body, 3, |data| data.extend(compressed.expect("it writes to memory")));
        });
        let signer = certified.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]);
        Self {
            signer: signer.filter(|_| chain.len() <= MAX_CHAIN_BYTES),
            certified,
            messages: [plain, short],
        }
    }

    /// Answers a connection's first bytes, given the `exchange` for the client's `share`. It is `None` if they are for `rustls`.
    pub(super) fn answer(
        &self,
        start: &[u8],
        share: &[u8],
        exchange: &CompletedKeyExchange,
    ) -> Option<Greeting> {
        let signer = self.signer.as_ref()?;
        let offer = Offer::parse(start).filter(|offer| offer.share == share)?;
        let messages = &self.messages[usize::from(offer.takes_brotli)];
        let mut wire = Vec::with_capacity(ANSWER_BYTES + messages.len());

        put_server_hello(&mut wire, offer.session, &exchange.pub_key);
        let mut transcript =
            Sha256::new_with_prefix(offer.message).chain_update(&wire[records::HEADER_BYTES..]);
        let handshake = Secret::of_handshake(exchange.secret.secret_bytes());
        let [client, server] = handshake.derive([b"c hs traffic", b"s hs traffic"], &transcript);
        let [client, server] = [&client, &server].map(Secret::from);
        wire.extend(CHANGE_CIPHER_SPEC);

        let record = wire.len();
        wire.extend([0; records::HEADER_BYTES]);
        wire.extend_from_slice(messages);
        transcript.update(messages);
        let signed =
            [&[b' '; 64][..], b"TLS 1.3, server CertificateVerify\0", &transcript.clone().finalize()];
        let signature = signer.sign(&signed.concat()).ok()?;
        transcript.update(put_message(&mut wire, HandshakeType::CertificateVerify, |body| {
            body.extend(SCHEME);
            put_vector(body, 2, |data| data.extend_from_slice(&signature));
        }));
        let finished = server.finished(&transcript);
        transcript.update(finished);
        wire.extend(finished);
        server.keys().seal(ContentType::Handshake, &mut wire, record);

        let traffic = handshake.master().derive([b"c ap traffic", b"s ap traffic"], &transcript);
        let channel = Channel::narrow(Unconfirmed::new(client.keys(), client.finished(&transcript), traffic));
        Some(Greeting { channel, wire, may_be_browser: may_be_browser(start), ..Greeting::default() })
    }
}

fn put_server_hello(wire: &mut Vec<u8>, session: &[u8], share: &[u8]) {
    wire.push(ContentType::Handshake.into());
    wire.extend(LEGACY_VERSION);
    put_vector(wire, 2, |record| {
        put_message(record, HandshakeType::ServerHello, |body| {
            body.extend(LEGACY_VERSION);
            body.extend(rand::random::<[u128; 2]>().map(u128::to_le_bytes).as_flattened());
            put_vector(body, 1, |id| id.extend_from_slice(session));
            body.extend(SUITE);
            body.push(0);
            put_vector(body, 2, |list| {
                put_extension(list, offer::VERSIONS, |data| data.extend(VERSION));
                put_extension(list, offer::KEY_SHARE, |data| {
                    data.extend(GROUP);
                    put_vector(data, 2, |key| key.extend_from_slice(share));
                });
            });
        });
    });
}

/// Appends what `fill` does, behind its length in `width` bytes.
fn put_vector(out: &mut Vec<u8>, width: usize, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len() + width;
    out.resize(start, 0);
    fill(out);
    let length = ((out.len() - start) as u32).to_be_bytes();
    out[start - width..start].copy_from_slice(&length[4 - width..]);
}

fn put_extension(out: &mut Vec<u8>, kind: u16, fill: impl FnOnce(&mut Vec<u8>)) {
    out.extend(kind.to_be_bytes());
    put_vector(out, 2, fill);
}

/// Appends a handshake message, and returns it.
fn put_message(out: &mut Vec<u8>, kind: HandshakeType, fill: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
    let start = out.len();
    out.push(kind.into());
    put_vector(out, 3, fill);
    &out[start..]
}
