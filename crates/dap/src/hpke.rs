//! HPKE public keys and ciphertexts, which both drafts encode alike.

use serde::{Deserialize, Serialize};

use crate::codec::{Malformed, Reader, Writer, non_empty};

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
    /// A key for the suite that both drafts require: X25519, HKDF-SHA256 and AES-128-GCM.
    pub fn x25519(id: u8, public_key: [u8; 32]) -> Self {
        Self { id, kem_id: 0x20, kdf_id: 1, aead_id: 1, public_key: public_key.into() }
    }

    /// The public key, if it is one for the suite of [`HpkeConfig::x25519`]. It may still be of low order.
    pub fn x25519_key(&self) -> Option<[u8; 32]> {
        let key = self.public_key.as_slice().try_into().ok()?;
        (*self == Self::x25519(self.id, key)).then_some(key)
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
