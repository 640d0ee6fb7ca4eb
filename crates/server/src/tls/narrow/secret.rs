//! The key schedule of TLS 1.3 without a pre-shared key (RFC 8446, section 7.1), and the keys of the handshake's records.

use std::sync::LazyLock;

use crypto::{
    gcm::{Context, TAG_BYTES},
    simd::Backend,
};
use hmac::{Hmac, KeyInit, Mac};
use records::HEADER_BYTES;
use rustls::{ContentType, HandshakeType, crypto::cipher::make_tls13_aad};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

/// A secret's bytes.
pub(super) type Material = Zeroizing<[u8; 32]>;
/// A Finished message, with its header.
pub(super) type Finished = [u8; 36];

/// The hash of no messages, and the salt of every handshake secret.
static EMPTY_HASH: LazyLock<[u8; 32]> = LazyLock::new(|| Sha256::digest([]).into());
static SALT: LazyLock<Secret> = LazyLock::new(|| Secret::from(&[0; 32].into()).extract(&[0; 32]).next_salt());

/// A secret, as the key of an HMAC. Its hash states are wiped when it is dropped.
pub(super) struct Secret(Hmac<Sha256>);

impl From<&Material> for Secret {
    fn from(material: &Material) -> Self {
        Self(Hmac::new_from_slice(&**material).expect("HMAC takes any key"))
    }
}

impl Secret {
    /// The handshake secret, from the one that the key exchange has `shared`.
    pub(super) fn of_handshake(shared: &[u8]) -> Self {
        SALT.extract(shared)
    }

    /// The master secret, if this is the handshake secret.
    pub(super) fn master(&self) -> Self {
        self.next_salt().extract(&[0; 32])
    }

    fn next_salt(&self) -> Self {
        Self::from(&self.expand(b"derived", &*EMPTY_HASH))
    }

    /// HKDF-Extract, with this as its salt.
    fn extract(&self, input: &[u8]) -> Self {
        Self::from(&self.sign(input))
    }

    fn sign(&self, message: &[u8]) -> Material {
        Zeroizing::new(self.0.clone().chain_update(message).finalize().into_bytes().into())
    }

    /// HKDF-Expand-Label, for at most one block.
    fn expand<const BYTES: usize>(&self, label: &[u8], context: &[u8]) -> Zeroizing<[u8; BYTES]> {
        const PREFIX: &[u8] = b"tls13 ";
        let lengths = [0, BYTES as u8, (PREFIX.len() + label.len()) as u8];
        let (mut message, mut end) = ([0; 64], 0);
        for part in [&lengths, PREFIX, label, &[context.len() as u8], context, &[1]] {
            message[end..][..part.len()].copy_from_slice(part);
            end += part.len();
        }
        Zeroizing::new(*self.sign(&message[..end]).first_chunk().expect("no output is longer than a hash"))
    }

    /// Derive-Secret, for the client and for the server.
    pub(super) fn derive(&self, labels: [&[u8; 12]; 2], transcript: &Sha256) -> [Material; 2] {
        let hash = transcript.clone().finalize();
        labels.map(|label| self.expand(label, &hash))
    }

    /// The traffic secret that follows this one (section 7.2).
    pub(super) fn updated(&self) -> Material {
        self.expand(b"traffic upd", &[])
    }

    /// The Finished of the side that has this traffic secret (section 4.4.4).
    pub(super) fn finished(&self, transcript: &Sha256) -> Finished {
        let mut message = [0; _];
        message[..4].copy_from_slice(&[HandshakeType::Finished.into(), 0, 0, 32]);
        let key = Self::from(&self.expand(b"finished", &[]));
        message[4..].copy_from_slice(&*key.sign(&transcript.clone().finalize()));
        message
    }

    /// The keys of this traffic secret (section 7.3).
    pub(super) fn keys(&self) -> Keys {
        Keys { key: self.expand(b"key", &[]), iv: *self.expand(b"iv", &[]) }
    }
}

/// One direction's key and IV.
pub(super) struct Keys {
    pub key: Zeroizing<[u8; 16]>,
    pub iv: [u8; 12],
}

impl Keys {
    /// What protects the record with this `number` and `header`.
    pub(super) fn context<'a>(&'a self, number: u8, header: &'a [u8]) -> Context<'a> {
        let mut nonce = self.iv;
        nonce[11] ^= number;
        Context { backend: Backend::best(), key: &self.key, nonce, aad: header }
    }

    /// Makes `wire[start..]`, which begins with room for a header, these keys' only record.
    pub(super) fn seal(self, kind: ContentType, wire: &mut Vec<u8>, start: usize) {
        wire.push(kind.into());
        let (header, text) = wire[start..].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&make_tls13_aad(text.len() + TAG_BYTES));
        let tag = self.context(0, header).seal(text);
        wire.extend(tag);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_server_s_handshake_keys_are_those_of_rfc_8448_section_3() {
        let shared = hex::decode("8bd4054fb55b9d63fdfbacf9f04b9f0d35e6d63f537563efd46272900f89492d").unwrap();
        let hellos = hex::decode("860c06edc07858ee8e78f0e7428c58edd6b43f2ca3e6e95f02ed063cf0e1cad8").unwrap();
        let keys = Secret::from(&Secret::of_handshake(&shared).expand(b"s hs traffic", &hellos)).keys();
        assert_eq!(hex::encode(*keys.key), "3fce516009c21727d0f2e4e86ee403bc");
        assert_eq!(hex::encode(keys.iv), "5d313eb2671276ee13000b30");
    }
}
