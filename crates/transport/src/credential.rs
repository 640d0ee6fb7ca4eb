//! A collector's secrets, in the JSON that Janus's collector also reads.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use dap::{Aead, Ciphertext, HpkeConfig, Kdf, Kem, Secret};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// A collector's secrets: the key that decrypts aggregate shares, and the bearer token that the Leader asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct CollectorCredential {
    id: u8,
    kem: Kem,
    kdf: Kdf,
    aead: Aead,
    public_key: Secret,
    private_key: Secret,
    #[serde(serialize_with = "write_token", deserialize_with = "read_token")]
    token: Secret,
}

impl Serialize for CollectorCredential {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

impl<'de> Deserialize<'de> for CollectorCredential {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let read = Self::deserialize(from)?;
        let (private, public) = read.kem.gen_keypair().into_parts();
        for (name, key, bytes) in [
            ("private_key", &read.private_key, private.len()),
            ("public_key", &read.public_key, public.len()),
        ] {
            if key.expose().len() != bytes {
                return Err(D::Error::custom(format!("{name}: with this kem, it has {bytes} bytes")));
            }
        }
        Ok(read)
    }
}

impl CollectorCredential {
    /// Draws a new token, and a key of the suite that every aggregator takes.
    pub fn generate() -> Self {
        Self::generate_for(Kem::X25519HkdfSha256, Aead::AesGcm128)
    }

    /// Draws a new token, and a key of this suite with HKDF-SHA256.
    pub fn generate_for(kem: Kem, aead: Aead) -> Self {
        let (private_key, public_key) = kem.gen_keypair().into_parts();
        Self {
            id: u8::from_ne_bytes(crate::random::bytes()),
            kem,
            kdf: Kdf::Sha256,
            aead,
            public_key: Secret::new(public_key),
            private_key: Secret::new(private_key),
            token: Secret::new(BASE64_URL_SAFE_NO_PAD.encode(crate::random::bytes::<32>())),
        }
    }

    /// Reads a credential's file.
    pub fn from_json(json: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice(json)
            .map_err(|error| Error::custom(crate::without_secrets(&error.to_string())))
    }

    /// The public key to which both aggregators encrypt their shares.
    pub fn hpke_config(&self) -> HpkeConfig {
        HpkeConfig::new(self.id, self.kem, self.kdf, self.aead, self.public_key.expose())
    }

    /// Decrypts an aggregate share.
    pub fn open(&self, info: &[u8], aad: &[u8], share: &Ciphertext<'_>) -> Option<Vec<u8>> {
        self.hpke_config().open(&self.private_key, info, aad, share)
    }

    /// The private key, as its mechanism encodes it.
    pub fn private_key(&self) -> &Secret {
        &self.private_key
    }

    /// The bearer token's ASCII text.
    pub fn token(&self) -> &Secret {
        &self.token
    }
}

fn read_token<'de, D: Deserializer<'de>>(from: D) -> Result<Secret, D::Error> {
    let token = Secret::new(String::deserialize(from)?);
    if token.expose().is_empty() || !token.expose().iter().all(u8::is_ascii_graphic) {
        return Err(D::Error::custom("a token is printable ASCII without spaces"));
    }
    Ok(token)
}

fn write_token<S: Serializer>(token: &Secret, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(str::from_utf8(token.expose()).expect("tokens are checked when read"))
}
