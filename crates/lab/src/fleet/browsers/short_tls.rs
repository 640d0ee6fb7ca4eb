//! The client's side of one kind of TLS 1.3 connection, in as little work as leaves the server's unchanged.
//!
//! It speaks only X25519MLKEM768 with [known keys](crate::fleet::open_keys), and AES-128-GCM with SHA-256. It checks the
//! server's Finished and every record's tag, but **neither the certificate nor the signature**. So it is for a fleet of
//! browsers alone, and only towards a server that `rustls` has found to make these choices. It has no I/O.

use anyhow::{Context as _, Result, bail, ensure};
use crypto::{
    gcm::{self, TAG_BYTES},
    simd::Backend,
};
use hkdf::Hkdf;
use rustls::{ContentType, HandshakeType};
use sha2::{Digest, Sha256};

use crate::fleet::open_keys::{self, SEED_BYTES};

const HEADER_BYTES: usize = 5;
/// The most plaintext in one record.
const MAX_RECORD_BYTES: usize = 1 << 14;
/// Where a hello's record has its random bytes, and its session ID.
const RANDOM_AT: usize = HEADER_BYTES + 4 + 2;
const SESSION_AT: usize = RANDOM_AT + 32 + 1;
/// Where a ServerHello's extensions begin, given a session ID of 32 bytes.
const EXTENSIONS_AT: usize = 4 + 2 + 32 + 1 + 32 + 2 + 1 + 2;
const KEY_SHARE_EXTENSION: [u8; 2] = [0, 51];
/// The record that browsers send before their Finished, for the sake of middleboxes.
const CHANGE_CIPHER_SPEC: [u8; 6] = [20, 3, 3, 0, 1, 1];

/// A ClientHello that `rustls` has made, from which others are made by replacing what is random.
pub(super) struct Template {
    record: Vec<u8>,
    seed_at: usize,
    /// The salt of the handshake secret, which is the same for all who do not resume.
    salt: [u8; 32],
}

/// A handshake whose hello has been sent.
pub(super) struct Handshake {
    transcript: Sha256,
    seed: [u8; SEED_BYTES],
    salt: [u8; 32],
}

/// One direction's key, and how many records it has protected.
#[derive(Clone)]
pub(super) struct Traffic {
    key: [u8; 16],
    iv: [u8; 12],
    records: u64,
}

/// A handshake that the client has finished.
pub(super) struct Session {
    pub sending: Traffic,
    pub receiving: Traffic,
}

impl Template {
    pub(super) fn new(record: Vec<u8>) -> Option<Self> {
        let early = Hkdf::<Sha256>::new(None, &[0; 32]);
        let salt = expand(&early, "derived", &Sha256::digest([]));
        Some(Self { seed_at: open_keys::find_seed(&record)?, record, salt })
    }

    /// Appends a new hello to `wire`.
    pub(super) fn begin(&self, wire: &mut Vec<u8>) -> Handshake {
        let (start, [random, session, seed]) = (wire.len(), rand::random::<[[u8; 32]; 3]>());
        wire.extend_from_slice(&self.record);
        for (at, bytes) in [(RANDOM_AT, random), (SESSION_AT, session), (self.seed_at, seed)] {
            wire[start + at..][..32].copy_from_slice(&bytes);
        }
        Handshake {
            transcript: Sha256::new_with_prefix(&wire[start + HEADER_BYTES..]),
            seed,
            salt: self.salt,
        }
    }
}

impl Handshake {
    /// If `received` starts with the server's whole flight, takes that off it, and appends the client's to `wire`.
    pub(super) fn finish(&self, received: &mut &[u8], wire: &mut Vec<u8>) -> Result<Option<Session>> {
        let mut rest = *received;
        let Some((header, hello)) = take_record(&mut rest) else { return Ok(None) };
        ensure!(header[0] == u8::from(ContentType::Handshake), "the server has refused the hello");
        let share = key_share(hello).and_then(|share| open_keys::shared_secret(&self.seed, share));
        let secret =
            Hkdf::new(Some(&self.salt), &share.context("the server has chosen another key exchange")?);
        let mut transcript = self.transcript.clone().chain_update(hello);
        let [ours, theirs] = derive(&secret, ["c hs traffic", "s hs traffic"], &transcript);

        let (mut receiving, mut messages) = (Traffic::new(&theirs), Vec::with_capacity(rest.len()));
        let finished_at = loop {
            if let Some(at) = find_finished(&messages) {
                break at;
            }
            match receiving.open(&mut rest, &mut messages)? {
                None => return Ok(None),
                Some(ContentType::Handshake | ContentType::ChangeCipherSpec) => {}
                Some(other) => bail!("the handshake has ended in {other:?}"),
            }
        };
        let (earlier, finished) = messages.split_at(finished_at);
        transcript.update(earlier);
        ensure!(finished == finished_message(&theirs, &transcript), "the server's Finished is wrong");
        transcript.update(finished);

        wire.extend(CHANGE_CIPHER_SPEC);
        Traffic::new(&ours).seal_record(ContentType::Handshake, &finished_message(&ours, &transcript), wire);
        let master = Hkdf::new(Some(&expand::<32>(&secret, "derived", &Sha256::digest([]))), &[0; 32]);
        let [sending, receiving] = derive(&master, ["c ap traffic", "s ap traffic"], &transcript);
        *received = rest;
        Ok(Some(Session { sending: Traffic::new(&sending), receiving: Traffic::new(&receiving) }))
    }
}

impl Traffic {
    fn new(secret: &Hkdf<Sha256>) -> Self {
        Self { key: expand(secret, "key", &[]), iv: expand(secret, "iv", &[]), records: 0 }
    }

    /// Appends the records of `data` to `wire`.
    pub(super) fn seal(&mut self, data: &[u8], wire: &mut Vec<u8>) {
        data.chunks(MAX_RECORD_BYTES)
            .for_each(|data| self.seal_record(ContentType::ApplicationData, data, wire));
    }

    /// Appends the data of every whole record in `received` to `out`, and passes over tickets and alerts.
    pub(super) fn open_all(mut self, mut received: &[u8], out: &mut Vec<u8>) -> Result<()> {
        loop {
            let start = out.len();
            match self.open(&mut received, out)? {
                None => return Ok(()),
                Some(ContentType::ApplicationData) => {}
                Some(_) => out.truncate(start),
            }
        }
    }

    fn seal_record(&mut self, kind: ContentType, content: &[u8], wire: &mut Vec<u8>) {
        let [high, low] = ((content.len() + 1 + TAG_BYTES) as u16).to_be_bytes();
        let (header, start) = ([ContentType::ApplicationData.into(), 3, 3, high, low], wire.len());
        wire.extend(header);
        wire.extend_from_slice(content);
        wire.push(kind.into());
        let tag = self.next(&header).seal(&mut wire[start + HEADER_BYTES..]);
        wire.extend(tag);
    }

    /// Takes one record, if it is whole, appends its content to `out`, and returns its type.
    fn open(&mut self, received: &mut &[u8], out: &mut Vec<u8>) -> Result<Option<ContentType>> {
        let Some((header, record)) = take_record(received) else { return Ok(None) };
        if header[0] != u8::from(ContentType::ApplicationData) {
            return Ok(Some(header[0].into()));
        }
        let ((body, tag), start) = (record.split_last_chunk().context("a record has no tag")?, out.len());
        out.resize(start + body.len(), 0);
        self.next(header).open(body, tag, &mut out[start..])?;
        // The type is the last byte before any padding.
        let len = out[start..].iter().rposition(|&byte| byte != 0).context("a record has no type")?;
        let kind = out[start + len].into();
        out.truncate(start + len);
        Ok(Some(kind))
    }

    fn next<'a>(&'a mut self, header: &'a [u8]) -> gcm::Context<'a> {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.records.to_be_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.records += 1;
        gcm::Context { backend: Backend::best(), key: &self.key, nonce, aad: header }
    }
}

/// The header and the body of the first record, if it is whole.
fn take_record<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8; HEADER_BYTES], &'a [u8])> {
    let (header @ &[.., high, low], rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let (body, rest) = rest.split_at_checked(u16::from_be_bytes([high, low]).into())?;
    *bytes = rest;
    Some((header, body))
}

/// The server's public keys in its hello.
fn key_share(hello: &[u8]) -> Option<&[u8]> {
    let mut extensions = hello.get(EXTENSIONS_AT..)?;
    loop {
        let (&[kind @ .., high, low], rest) = extensions.split_first_chunk::<4>()?;
        let (body, rest) = rest.split_at_checked(u16::from_be_bytes([high, low]).into())?;
        if kind == KEY_SHARE_EXTENSION {
            // The group and the length come first.
            return body.get(4..);
        }
        extensions = rest;
    }
}

/// Where the Finished begins among handshake messages, if all of it is there.
fn find_finished(messages: &[u8]) -> Option<usize> {
    let mut at = 0;
    loop {
        let &[kind, high, middle, low] = messages.get(at..)?.first_chunk()?;
        let end = at + 4 + u32::from_be_bytes([0, high, middle, low]) as usize;
        if kind == u8::from(HandshakeType::Finished) {
            return (end <= messages.len()).then_some(at);
        }
        at = end;
    }
}

fn finished_message(secret: &Hkdf<Sha256>, transcript: &Sha256) -> [u8; 36] {
    // HKDF's first step is an HMAC under its salt.
    let key = expand::<32>(secret, "finished", &[]);
    let (tag, _) = Hkdf::<Sha256>::extract(Some(&key), &transcript.clone().finalize());
    let mut message = [0; 36];
    message[..4].copy_from_slice(&[HandshakeType::Finished.into(), 0, 0, 32]);
    message[4..].copy_from_slice(&tag);
    message
}

/// Derive-Secret (RFC 8446, section 7.1), for the client and for the server.
fn derive(secret: &Hkdf<Sha256>, labels: [&str; 2], transcript: &Sha256) -> [Hkdf<Sha256>; 2] {
    let hash = transcript.clone().finalize();
    labels.map(|label| Hkdf::from_prk(&expand::<32>(secret, label, &hash)).expect("it is as long as a hash"))
}

/// HKDF-Expand-Label.
fn expand<const BYTES: usize>(secret: &Hkdf<Sha256>, label: &str, context: &[u8]) -> [u8; BYTES] {
    const PREFIX: &[u8] = b"tls13 ";
    let lengths = [0, BYTES as u8, (PREFIX.len() + label.len()) as u8];
    let (info, mut out) = ([&lengths, PREFIX, label.as_bytes(), &[context.len() as u8], context], [0; BYTES]);
    secret.expand_multi_info(&info, &mut out).expect("one block is within HKDF's limit");
    out
}
