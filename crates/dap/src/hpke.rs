//! HPKE public keys and ciphertexts, which every draft encodes alike, and encryption under any standard cipher suite.

pub use hpke_dispatch::{Aead, Kdf, Kem};
use serde::{Deserialize, Serialize};

use crate::{
    Secret,
    codec::{Malformed, Reader, Writer, non_empty},
};

/// The kinds of key that a splitsum aggregator holds. Both go with HKDF-SHA256 and AES-128-GCM.
///
/// Stored keys number these by position, so new kinds go last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeyKind {
    /// The kind that every draft requires.
    #[default]
    X25519,
    /// ML-KEM-768 joined with X25519, which is meant to withstand a quantum computer.
    XWing,
}

impl KeyKind {
    /// Its key encapsulation mechanism.
    pub const fn kem(self) -> Kem {
        match self {
            Self::X25519 => Kem::X25519HkdfSha256,
            Self::XWing => Kem::XWing,
        }
    }

    /// The length of a ciphertext's encapsulated key.
    pub const fn enc_bytes(self) -> usize {
        match self {
            Self::X25519 => 32,
            Self::XWing => 1120,
        }
    }

    /// A public key of this kind, as it is advertised under `id`.
    pub fn config(self, id: u8, public_key: &[u8]) -> HpkeConfig {
        HpkeConfig::new(id, self.kem(), Kdf::Sha256, Aead::AesGcm128, public_key)
    }
}

impl std::fmt::Display for KeyKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::X25519 => "X25519",
            Self::XWing => "X-Wing",
        })
    }
}

/// A public key with its cipher suite.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HpkeConfig {
    /// The number by which ciphertexts name this key, among its owner's.
    pub id: u8,
    /// The key encapsulation mechanism, by its number in RFC 9180.
    pub kem_id: u16,
    /// The key derivation function, likewise.
    pub kdf_id: u16,
    /// The authenticated cipher, likewise.
    pub aead_id: u16,
    /// The key, as its mechanism encodes it.
    #[serde(with = "crate::id::bytes_or_text")]
    pub public_key: Vec<u8>,
}

impl HpkeConfig {
    /// A key for any suite.
    pub fn new(id: u8, kem: Kem, kdf: Kdf, aead: Aead, public_key: &[u8]) -> Self {
        Self {
            id,
            kem_id: kem as u16,
            kdf_id: kdf as u16,
            aead_id: aead as u16,
            public_key: public_key.into(),
        }
    }

    /// A key for the suite that every draft requires: X25519, HKDF-SHA256 and AES-128-GCM.
    pub fn x25519(id: u8, public_key: [u8; 32]) -> Self {
        KeyKind::X25519.config(id, &public_key)
    }

    /// The public key, if it is one for the suite of [`HpkeConfig::x25519`]. It may still be of low order.
    pub fn x25519_key(&self) -> Option<[u8; 32]> {
        let key = self.public_key.as_slice().try_into().ok()?;
        (*self == Self::x25519(self.id, key)).then_some(key)
    }

    /// Whether messages can be encrypted to this key. They cannot if its suite is unknown, or if it is malformed or of low order.
    pub fn is_usable(&self) -> bool {
        self.seal(&[], &[], &[]).is_some()
    }

    /// Encrypts in base mode, and returns an encoded [`Ciphertext`] if the key [is usable](Self::is_usable).
    pub fn seal(&self, info: &[u8], aad: &[u8], plaintext: &[u8]) -> Option<Vec<u8>> {
        let sealed = self.suite()?.base_mode_seal(&self.public_key, info, plaintext, aad).ok()?;
        let mut out = Vec::new();
        Ciphertext { config_id: self.id, enc: &sealed.encapped_key, payload: &sealed.ciphertext }
            .encode(&mut out);
        Some(out)
    }

    /// Decrypts a message with this key's `private` half, whatever configuration ID the message names.
    pub fn open(
        &self,
        private: &Secret,
        info: &[u8],
        aad: &[u8],
        sealed: &Ciphertext<'_>,
    ) -> Option<Vec<u8>> {
        self.suite()?.base_mode_open(private.expose(), sealed.enc, info, sealed.payload, aad).ok()
    }

    fn suite(&self) -> Option<hpke_dispatch::Config> {
        hpke_dispatch::Config::try_from_ids(self.aead_id, self.kdf_id, self.kem_id).ok()
    }

    /// Encodes an `HpkeConfigList`, whose first key is the most preferred.
    pub fn encode_list(configs: &[Self]) -> Vec<u8> {
        let mut items = Vec::new();
        for config in configs {
            items.push(config.id);
            items.extend([config.kem_id, config.kdf_id, config.aead_id].map(u16::to_be_bytes).as_flattened());
            items.put_opaque16(&config.public_key);
        }
        let mut out = Vec::new();
        out.put_opaque16(&items);
        out
    }

    /// Decodes an `HpkeConfigList`, which has at least one key, of any suite.
    pub fn decode_list(bytes: &[u8]) -> Result<Vec<Self>, Malformed> {
        Reader::list(non_empty(Reader::whole(bytes, Reader::opaque16)?)?, |reader| {
            Ok(Self {
                id: reader.u8()?,
                kem_id: reader.u16()?,
                kdf_id: reader.u16()?,
                aead_id: reader.u16()?,
                public_key: non_empty(reader.opaque16()?)?.into(),
            })
        })
    }
}

/// A message encrypted to one [`HpkeConfig`]: the drafts' `HpkeCiphertext`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ciphertext<'a> {
    /// The ID of the recipient's key.
    pub config_id: u8,
    /// The encapsulated key: with X25519, the sender's ephemeral public key.
    pub enc: &'a [u8],
    /// The encrypted message, with its tag.
    pub payload: &'a [u8],
}

impl<'a> Ciphertext<'a> {
    /// Decodes a ciphertext on its own, which is also the whole of an `AggregateShare`.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        Reader::whole(bytes, Self::read)
    }

    /// Appends the encoding to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.config_id);
        out.put_opaque16(self.enc);
        out.put_opaque32(self.payload);
    }

    /// The length of the encoding.
    #[inline]
    pub fn encoded_len(&self) -> usize {
        1 + (2 + self.enc.len()) + (4 + self.payload.len())
    }

    #[inline(always)]
    pub(crate) fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Self::read_unchecked(reader)?.checked()
    }

    /// Reads a ciphertext whose fields may be empty. Such a one cannot be decrypted.
    #[inline(always)]
    pub(crate) fn read_unchecked(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self { config_id: reader.u8()?, enc: reader.opaque16()?, payload: reader.opaque32()? })
    }

    /// Refuses empty fields, as the drafts do.
    #[inline(always)]
    pub(crate) fn checked(self) -> Result<Self, Malformed> {
        non_empty(self.enc).and(non_empty(self.payload)).map(|_| self)
    }
}
