//! A collector's secrets, in the JSON that Janus's collector also reads.

use aws_lc_rs::agreement::{PrivateKey, X25519};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use dap::{HpkeConfig, Secret};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// A collector's secrets: the key that decrypts aggregate shares, and the bearer token that the Leader asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectorCredential {
    id: u8,
    kem: Kem,
    kdf: Kdf,
    aead: Aead,
    #[serde(deserialize_with = "read_key")]
    public_key: Secret,
    #[serde(deserialize_with = "read_key")]
    private_key: Secret,
    #[serde(serialize_with = "write_token", deserialize_with = "read_token")]
    token: Secret,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Kem {
    X25519HkdfSha256,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Kdf {
    Sha256,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Aead {
    AesGcm128,
}

impl CollectorCredential {
    /// Draws a new key and token.
    pub fn generate() -> Self {
        let private_key = Secret::new(rand::random::<[u8; 32]>());
        let public_key = PrivateKey::from_private_key(&X25519, private_key.expose())
            .expect("any 32 bytes are an X25519 key")
            .compute_public_key()
            .expect("every X25519 key has a public key");
        Self {
            id: rand::random(),
            kem: Kem::X25519HkdfSha256,
            kdf: Kdf::Sha256,
            aead: Aead::AesGcm128,
            public_key: Secret::new(public_key.as_ref()),
            private_key,
            token: Secret::new(BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>())),
        }
    }

    /// Reads a credential's file.
    pub fn from_json(json: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice(json)
            .map_err(|error| Error::custom(crate::without_secrets(&error.to_string())))
    }

    /// The public key to which both aggregators encrypt their shares.
    pub fn hpke_config(&self) -> HpkeConfig {
        HpkeConfig::x25519(self.id, self.public_key.expose().try_into().expect("keys are checked when read"))
    }

    /// The 32 bytes of the X25519 private key.
    pub fn private_key(&self) -> &Secret {
        &self.private_key
    }

    /// The bearer token's ASCII text.
    pub fn token(&self) -> &Secret {
        &self.token
    }
}

fn read_key<'de, D: Deserializer<'de>>(from: D) -> Result<Secret, D::Error> {
    let key = Secret::deserialize(from)?;
    if key.expose().len() == 32 { Ok(key) } else { Err(D::Error::custom("an X25519 key has 32 bytes")) }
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
